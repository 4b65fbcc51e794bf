package dev.koru.simulator.fleet;

import dev.koru.gate.monitor.PartitionMonitor;
import dev.koru.simulator.fleet.FleetLayout.Site;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for agents, gateways and ingest in virtual time: runs a set of sites and tells a {@link HealthSink} what
 * their reports would show. One thread drives it.
 *
 * <p>A signal arrives at the end of the second in which it occurs. An incident on a disconnected robot arrives when the
 * link returns, unless it is older than the silence timeout by then. A robot that crashes stays on the old model.
 */
public final class ReportFeed {
    /** Sites run ahead to the next multiple of this period, so a stage can start only at such a time. */
    public static final int WINDOW_SECONDS = 30;

    private static final int SILENCE_TIMEOUT_SECONDS = (int) (PartitionMonitor.SILENCE_TIMEOUT_MILLIS / 1_000);

    private final FleetLayout layout;
    private final List<Site> sites;
    private final List<SiteSimulation> simulations = new ArrayList<>();
    private final long startMillis;
    private final HealthSink sink;
    private final SignalBuffer buffer = new SignalBuffer(WINDOW_SECONDS);
    private final SiteListener delivery = new Delivery();
    private final BitSet working = new BitSet();
    private final BitSet onCandidate = new BitSet();
    private final BitSet crashed = new BitSet();
    /** Per robot, how many of "link down" and "frozen" hold. */
    private final byte[] gapCauseCounts;

    private final int[] gapStartSeconds;
    private final ArrayDeque<GapSignal> gapStarts = new ArrayDeque<>();
    private final ArrayDeque<GapSignal> unsentIncidents = new ArrayDeque<>();
    private int elapsedSeconds;

    /** The start of a gap if {@code metric} is null, and otherwise an incident during a gap. */
    private record GapSignal(
            int second, int robotIndex, @Nullable Integer metric) {}

    /** Starts {@code sites} at {@code startMillis} on the sink's clock and reports the state of each robot. */
    public ReportFeed(FleetModel model, List<Site> sites, long startMillis, HealthSink sink) {
        this.layout = model.getLayout();
        this.sites = sites;
        this.startMillis = startMillis;
        this.sink = sink;
        gapCauseCounts = new byte[layout.getRobotCount()];
        gapStartSeconds = new int[layout.getRobotCount()];
        sink.advanceTime(startMillis);
        for (Site site : sites) {
            SiteSimulation simulation = model.startSite(site.index(), buffer);
            simulations.add(simulation);
            for (int robot = site.firstRobot(); robot < site.firstRobot() + site.robotCount(); robot++) {
                working.set(robot, simulation.isWorking(robot));
                reportState(robot);
            }
        }
    }

    public int getElapsedSeconds() {
        return elapsedSeconds;
    }

    /** Switches all robots of {@code canaryCohorts} to the candidate at once and starts {@code script}. */
    public void startStage(StageScript script, BitSet canaryCohorts) {
        if (elapsedSeconds % WINDOW_SECONDS != 0) {
            throw new IllegalStateException("a stage cannot start at second " + elapsedSeconds);
        }
        for (int index = 0; index < sites.size(); index++) {
            Site site = sites.get(index);
            simulations.get(index).startStage(script);
            for (int robot = site.firstRobot(); robot < site.firstRobot() + site.robotCount(); robot++) {
                if (canaryCohorts.get(layout.getCohortOfRobot(robot).index()) && !crashed.get(robot)) {
                    simulations.get(index).setCandidateRunning(robot, true);
                    onCandidate.set(robot);
                    reportState(robot);
                }
            }
        }
    }

    /** Reports every robot as idle. The feed must not be advanced afterwards. */
    public void stopRobots() {
        for (Site site : sites) {
            for (int robot = site.firstRobot(); robot < site.firstRobot() + site.robotCount(); robot++) {
                sink.setRobotState(robot, false, onCandidate.get(robot));
            }
        }
    }

    public void advanceSeconds(long secondCount) {
        for (long second = 0; second < secondCount; second++) {
            advanceOneSecond();
        }
    }

    public void advanceOneSecond() {
        if (elapsedSeconds % WINDOW_SECONDS == 0) {
            buffer.startWindow(elapsedSeconds);
            for (SiteSimulation simulation : simulations) {
                simulation.advanceTo((elapsedSeconds + WINDOW_SECONDS) * 1_000L);
            }
        }
        sink.advanceTime(startMillis + ++elapsedSeconds * 1_000L);
        while (isExpired(unsentIncidents.peek())) {
            unsentIncidents.remove();
        }
        buffer.drainSecond(elapsedSeconds - 1, delivery);
        while (isExpired(gapStarts.peek())) {
            GapSignal gap = gapStarts.remove();
            int robot = gap.robotIndex();
            if (gapCauseCounts[robot] > 0 && gapStartSeconds[robot] == gap.second()) {
                sink.markSilent(robot);
            }
        }
    }

    /** Schedules the once-per-stage nuisance, which history has too. */
    void startStageNuisance() {
        simulations.forEach(simulation -> simulation.startStageNuisance(-1));
    }

    private boolean isExpired(@Nullable GapSignal signal) {
        return signal != null && elapsedSeconds - signal.second() >= SILENCE_TIMEOUT_SECONDS;
    }

    private void reportState(int robot) {
        if (gapCauseCounts[robot] == 0) {
            sink.setRobotState(robot, working.get(robot), onCandidate.get(robot));
        }
    }

    private void changeGapCause(int robot, boolean started) {
        gapCauseCounts[robot] = (byte) (gapCauseCounts[robot] + (started ? 1 : -1));
        if (started && gapCauseCounts[robot] == 1) {
            gapStartSeconds[robot] = elapsedSeconds;
            gapStarts.add(new GapSignal(elapsedSeconds, robot, null));
        } else if (gapCauseCounts[robot] == 0) {
            reportState(robot);
            for (Iterator<GapSignal> iterator = unsentIncidents.iterator(); iterator.hasNext(); ) {
                GapSignal incident = iterator.next();
                if (incident.robotIndex() == robot) {
                    iterator.remove();
                    sink.addIncident(robot, Objects.requireNonNull(incident.metric()));
                }
            }
        }
    }

    private final class Delivery implements SiteListener {
        @Override
        public void onIncident(long timeMillis, int robotIndex, int metric) {
            if (gapCauseCounts[robotIndex] == 0) {
                sink.addIncident(robotIndex, metric);
            } else {
                unsentIncidents.add(new GapSignal(elapsedSeconds, robotIndex, metric));
            }
        }

        @Override
        public void onWorkingChanged(long timeMillis, int robotIndex, boolean isWorking) {
            working.set(robotIndex, isWorking);
            reportState(robotIndex);
        }

        @Override
        public void onLinkChanged(long timeMillis, int robotIndex, boolean linkUp) {
            changeGapCause(robotIndex, !linkUp);
        }

        @Override
        public void onFrozenChanged(long timeMillis, int robotIndex, boolean frozen) {
            changeGapCause(robotIndex, frozen);
        }

        @Override
        public void onCrash(long timeMillis, int robotIndex) {
            if (crashed.get(robotIndex)) {
                return;
            }
            crashed.set(robotIndex);
            if (gapCauseCounts[robotIndex] == 0) {
                sink.addCrash(robotIndex);
            }
            Site site =
                    layout.getSites().get(layout.getCohortOfRobot(robotIndex).siteIndex());
            simulations.get(sites.indexOf(site)).setCandidateRunning(robotIndex, false);
            onCandidate.clear(robotIndex);
            reportState(robotIndex);
        }
    }
}
