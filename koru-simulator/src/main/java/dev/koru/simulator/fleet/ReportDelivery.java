package dev.koru.simulator.fleet;

import dev.koru.count.PartitionCounter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns the robots' states and events into the signals of a {@link HealthSink}. What occurs during a gap in a robot's
 * reports arrives when the gap ends. Not thread-safe.
 */
final class ReportDelivery {
    static final int WORKING = 1;
    static final int ON_CANDIDATE = 2;
    static final int LINK_DOWN = 4;
    static final int FROZEN = 8;
    static final int SHUT_DOWN = 16;
    /** The robot's reports wait in a congested network. */
    static final int STALLED = 32;

    private static final int NOT_SENDING = LINK_DOWN | FROZEN | SHUT_DOWN;
    private static final int IN_GAP = NOT_SENDING | STALLED;
    private static final int SILENCE_TIMEOUT_SECONDS = (int) (PartitionCounter.SILENCE_TIMEOUT_MILLIS / 1_000);

    private final SecondScheduler scheduler;
    private final HealthSink sink;
    private final CohortSampler sampler;
    private final byte[] flags;
    private final @Nullable Gap[] gaps;

    SiteNetworkListener siteNetwork = SiteNetworkListener.NONE;

    private static final class Gap {
        final List<Runnable> signals = new ArrayList<>();
        /** While this is false, the sink assumes that the robot keeps working. */
        boolean defersWork;

        int updateSeconds;
        int oldModelWorkingSeconds;
        int candidateWorkingSeconds;
    }

    ReportDelivery(int robotCount, SecondScheduler scheduler, HealthSink sink, CohortSampler sampler) {
        this.scheduler = scheduler;
        this.sink = sink;
        this.sampler = sampler;
        flags = new byte[robotCount];
        gaps = new Gap[robotCount];
    }

    void startRobot(int robot, boolean working) {
        flags[robot] = (byte) (working ? WORKING : 0);
        sampler.changeRobot(robot, 1, working ? 1 : 0, working);
        sink.setRobotState(robot, working, false);
    }

    boolean hasAnyFlag(int robot, int mask) {
        return (flags[robot] & mask) != 0;
    }

    void setFlag(int robot, int flag, boolean value) {
        int previous = flags[robot];
        int current = value ? previous | flag : previous & ~flag;
        Gap gap = findGap(robot);
        if (gap != null) {
            accumulateLateWork(robot, gap);
        }
        flags[robot] = (byte) current;
        describeRobot(robot);
        sampler.changeRobot(
                robot,
                countSending(current) - countSending(previous),
                countWorking(current) - countWorking(previous),
                countWorking(current) > 0);
        if ((current & IN_GAP) == 0) {
            sink.setRobotState(robot, (current & WORKING) != 0, (current & ON_CANDIDATE) != 0);
            if (gap != null) {
                endGap(robot, gap);
            }
        } else if (gap == null) {
            startGap(robot, flag);
        }
    }

    void describeRobot(int robot) {
        siteNetwork.onRobotState(
                robot,
                hasAnyFlag(robot, ON_CANDIDATE) && !hasAnyFlag(robot, FROZEN | SHUT_DOWN),
                hasAnyFlag(robot, WORKING));
    }

    void refreshDenseFactors(int robot) {
        sampler.refreshFactors(robot, countWorking(flags[robot]) > 0);
    }

    void addIncident(int robot, int metric) {
        boolean onCandidate = hasAnyFlag(robot, ON_CANDIDATE);
        if (onCandidate) {
            siteNetwork.onCandidateIncident(robot, metric);
        }
        if (!hasAnyFlag(robot, NOT_SENDING)) {
            sampler.countEvent(robot, metric);
        }
        if (hasAnyFlag(robot, IN_GAP)) {
            int second = scheduler.getNowSeconds();
            sendSignal(robot, () -> sink.addIncident(robot, metric, onCandidate, scheduler.getNowSeconds() - second));
        } else {
            sink.addIncident(robot, metric, onCandidate, 0);
        }
    }

    void addCrash(int robot, boolean onCandidate) {
        sendSignal(robot, () -> sink.addCrash(robot, onCandidate));
    }

    void addRestart(int robot) {
        boolean onCandidate = hasAnyFlag(robot, ON_CANDIDATE);
        sendSignal(robot, () -> sink.addRestart(robot, onCandidate));
    }

    private void sendSignal(int robot, Runnable signal) {
        Gap gap = findGap(robot);
        if (gap == null) {
            signal.run();
        } else {
            gap.signals.add(signal);
        }
    }

    private @Nullable Gap findGap(int robot) {
        return hasAnyFlag(robot, IN_GAP) ? gaps[robot] : null;
    }

    private void startGap(int robot, int cause) {
        Gap gap = new Gap();
        gaps[robot] = gap;
        gap.updateSeconds = scheduler.getNowSeconds();
        boolean working = hasAnyFlag(robot, WORKING);
        boolean onCandidate = hasAnyFlag(robot, ON_CANDIDATE);
        if (cause == STALLED) {
            // A stall releases the events of many robots at once, so all of their working time must come with them.
            sink.setRobotState(robot, false, onCandidate);
            gap.defersWork = true;
        }
        scheduler.scheduleAction(cause == SHUT_DOWN ? 1 : SILENCE_TIMEOUT_SECONDS, () -> {
            if (gap.equals(gaps[robot])) {
                accumulateLateWork(robot, gap);
                gap.defersWork = true;
                if (cause == STALLED) {
                    sink.setRobotState(robot, working, onCandidate);
                }
                sink.markSilent(robot, cause == SHUT_DOWN);
            }
        });
    }

    private void endGap(int robot, Gap gap) {
        gaps[robot] = null;
        gap.signals.forEach(Runnable::run);
        if (gap.oldModelWorkingSeconds > 0) {
            sink.addLateWork(robot, false, gap.oldModelWorkingSeconds);
        }
        if (gap.candidateWorkingSeconds > 0) {
            sink.addLateWork(robot, true, gap.candidateWorkingSeconds);
        }
    }

    private void accumulateLateWork(int robot, Gap gap) {
        if (gap.defersWork && hasAnyFlag(robot, WORKING) && !hasAnyFlag(robot, FROZEN)) {
            int seconds = scheduler.getNowSeconds() - gap.updateSeconds;
            boolean onCandidate = hasAnyFlag(robot, ON_CANDIDATE);
            int endSeconds = scheduler.getNowSeconds();
            gap.signals.add(
                    () -> sink.addWorkPeriod(robot, onCandidate, seconds, scheduler.getNowSeconds() - endSeconds));
            if (onCandidate) {
                gap.candidateWorkingSeconds += seconds;
            } else {
                gap.oldModelWorkingSeconds += seconds;
            }
        }
        gap.updateSeconds = scheduler.getNowSeconds();
    }

    private static int countSending(int state) {
        return (state & NOT_SENDING) == 0 ? 1 : 0;
    }

    private static int countWorking(int state) {
        return (state & (NOT_SENDING | WORKING)) == WORKING ? 1 : 0;
    }
}
