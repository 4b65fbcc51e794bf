package dev.koru.simulator.evaluation;

import dev.koru.gate.Metric;
import dev.koru.gate.monitor.EventMonitor;
import dev.koru.gate.monitor.MonitoredCohort;
import dev.koru.gate.monitor.MonitoredRollout;
import dev.koru.simulator.fleet.FleetLayout.Site;
import dev.koru.simulator.fleet.HealthSink;
import dev.koru.simulator.scenario.MetricTable;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/** Feeds the production monitor. Layout indexes serve as the ids of sites, cohorts and robots. */
record MonitorSink(EventMonitor monitor) implements HealthSink {
    static final long CANDIDATE_MODEL_ID = 2;
    private static final long KNOWN_GOOD_MODEL_ID = 1;

    void configureMonitor(List<Site> sites, BitSet canaryCohorts, List<MonitoredRollout> rollouts) {
        List<MonitoredCohort> cohorts = sites.stream()
                .flatMap(site -> site.cohorts().stream())
                .map(cohort -> new MonitoredCohort(
                        cohort.index(),
                        cohort.siteIndex(),
                        getModelId(canaryCohorts.get(cohort.index())),
                        IntStream.range(cohort.firstRobot(), cohort.firstRobot() + cohort.robotCount())
                                .boxed()
                                .toList()))
                .toList();
        monitor.configure(cohorts, rollouts);
    }

    @Override
    public void advanceTime(long timeMillis) {
        monitor.advanceTime(timeMillis);
    }

    @Override
    public void setRobotState(int robotIndex, boolean working, boolean candidateRunning) {
        monitor.setRobotState(robotIndex, working, getModelId(candidateRunning));
    }

    @Override
    public void markSilent(int robotIndex) {
        monitor.markSilent(robotIndex);
    }

    @Override
    public void addIncident(int robotIndex, int metric) {
        monitor.addEvent(
                robotIndex,
                switch (metric) {
                    case MetricTable.TAKEOVER -> Metric.TAKEOVER;
                    case MetricTable.STUCK -> Metric.STUCK;
                    case MetricTable.SAFETY_STOP -> Metric.SAFETY_STOP;
                    default -> Metric.PICK_FAILURE;
                });
    }

    @Override
    public void addCrash(int robotIndex) {
        monitor.addEvent(robotIndex, Metric.CRASH);
    }

    private static long getModelId(boolean candidate) {
        return candidate ? CANDIDATE_MODEL_ID : KNOWN_GOOD_MODEL_ID;
    }
}
