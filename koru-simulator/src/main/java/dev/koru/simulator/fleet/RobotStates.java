package dev.koru.simulator.fleet;

import dev.koru.simulator.fleet.FleetLayout.Site;
import dev.koru.simulator.scenario.Nuisance;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Whether each robot of a site is working, connected and frozen, and which model it runs. Robot indexes are relative to the site. */
final class RobotStates {
    /** The switch time of a robot that has run its model since long before the simulation. */
    private static final double INITIAL_SWITCH_SECONDS = -1e12;

    private final int firstRobot;
    private final Timeline timeline;
    final SiteListener listener;
    private final boolean[] idle;
    private final boolean[] frozen;
    /** By component and robot, as is {@link #switchSeconds}. */
    private final boolean[][] onCandidate;

    private final double[][] switchSeconds;
    private final int[] linkFaultCounts;
    private final byte[] shutdownCounts;
    /** The number of reasons for which a robot does not work. Idling and each shutdown count as one. */
    private final short[] pauseCounts;
    /** A permutation of the robots in which the first {@code idleCount} are idle. */
    private final int[] idleFirstOrder;

    private final double idleRate;
    private final double resumeRate;
    private int idleCount;

    RobotStates(FleetModel model, Site site, Timeline timeline, SplittableRandom random, SiteListener listener) {
        this.firstRobot = site.firstRobot();
        this.timeline = timeline;
        this.listener = listener;
        idle = new boolean[site.robotCount()];
        frozen = new boolean[site.robotCount()];
        int componentCount = model.getScenario().listComponents().size();
        onCandidate = new boolean[componentCount][site.robotCount()];
        switchSeconds = new double[componentCount][site.robotCount()];
        Arrays.stream(switchSeconds).forEach(seconds -> Arrays.fill(seconds, INITIAL_SWITCH_SECONDS));
        shutdownCounts = new byte[site.robotCount()];
        pauseCounts = new short[site.robotCount()];
        linkFaultCounts = new int[site.robotCount()];
        idleFirstOrder = IntStream.range(0, site.robotCount()).toArray();
        Nuisance nuisance = model.getScenario().nuisance();
        boolean hasIdling = model.hasNuisance() && !nuisance.idling().meanIdle().isZero();
        idleRate = hasIdling ? 1 / Sampling.toSeconds(nuisance.idling().meanWorking()) : 0;
        resumeRate = hasIdling ? 1 / Sampling.toSeconds(nuisance.idling().meanIdle()) : 0;
        for (int position = 0; position < idle.length; position++) {
            if (random.nextDouble() * (idleRate + resumeRate) < idleRate) {
                pauseCounts[toggleIdle(position)]++;
            }
        }
    }

    boolean isWorking(int robot) {
        return pauseCounts[robot] == 0;
    }

    /** Returns whether the robot can have incidents and failures. */
    boolean isActive(int robot) {
        return isWorking(robot) && !frozen[robot];
    }

    boolean isCandidateRunning(int robot, int component) {
        return onCandidate[component][robot];
    }

    double getSwitchSeconds(int robot, int component) {
        return switchSeconds[component][robot];
    }

    void switchModel(int robot, int component, boolean toCandidate) {
        onCandidate[component][robot] = toCandidate;
        switchSeconds[component][robot] = timeline.getNowSeconds();
    }

    boolean isFrozen(int robot) {
        return frozen[robot];
    }

    boolean isLinkUp(int robot) {
        return linkFaultCounts[robot] == 0;
    }

    /** Returns the rate per second at which any robot starts or stops working. */
    double getTransitionRate() {
        return idleCount * resumeRate + (idle.length - idleCount) * idleRate;
    }

    /** Applies the transition that an {@code offset} below the transition rate selects. */
    void applyTransition(double offset) {
        double totalResumeRate = idleCount * resumeRate;
        int position = (int)
                (offset < totalResumeRate ? offset / resumeRate : idleCount + (offset - totalResumeRate) / idleRate);
        int robot = toggleIdle(Math.min(position, idle.length - 1));
        changePause(robot, idle[robot]);
    }

    /** Starts or ends one of the possibly overlapping reasons for which a robot does not work. */
    void changePause(int robot, boolean started) {
        if (started ? pauseCounts[robot]++ == 0 : --pauseCounts[robot] == 0) {
            listener.onWorkingChanged(timeline.getNowMillis(), firstRobot + robot, !started);
        }
    }

    void changeShutdown(int robot, boolean started) {
        changePause(robot, started);
        if (started ? shutdownCounts[robot]++ == 0 : --shutdownCounts[robot] == 0) {
            listener.onShutdownChanged(timeline.getNowMillis(), firstRobot + robot, started);
        }
    }

    void changeLinkFault(int robot, boolean started) {
        if (started ? linkFaultCounts[robot]++ == 0 : --linkFaultCounts[robot] == 0) {
            listener.onLinkChanged(timeline.getNowMillis(), firstRobot + robot, !started);
        }
    }

    void setFrozen(int robot, boolean isFrozen) {
        if (frozen[robot] != isFrozen) {
            frozen[robot] = isFrozen;
            listener.onFrozenChanged(timeline.getNowMillis(), firstRobot + robot, isFrozen);
        }
    }

    /** Takes the link down for {@code durationSeconds}. Overlapping link faults extend each other. */
    void cutLink(int robot, double durationSeconds) {
        changeLinkFault(robot, true);
        timeline.scheduleAction(durationSeconds, () -> changeLinkFault(robot, false));
    }

    private int toggleIdle(int position) {
        int robot = idleFirstOrder[position];
        int boundary = idle[robot] ? --idleCount : idleCount++;
        idleFirstOrder[position] = idleFirstOrder[boundary];
        idleFirstOrder[boundary] = robot;
        idle[robot] = !idle[robot];
        return robot;
    }
}
