package dev.koru.simulator.live;

import static java.util.Objects.requireNonNull;

import dev.koru.cluster.ClusterView;
import dev.koru.cluster.ComponentAssignments;
import dev.koru.controller.state.DesiredStates;
import dev.koru.protocol.wire.Assignments;
import dev.koru.simulator.fleet.FleetLayout;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The cohorts that each stage has drawn, as layout indexes. They are known once the stage has started. Thread-safe. */
final class Canaries {
    private record Stage(String rollout, int number) {}

    private final FleetLayout layout;
    private final Map<List<String>, Integer> indexesByLabels;
    private final Map<Stage, BitSet> cohortsByStage = new ConcurrentHashMap<>();
    private volatile BitSet latestCohorts = new BitSet();

    Canaries(FleetLayout layout) {
        this.layout = layout;
        indexesByLabels = layout.getCohorts().stream()
                .collect(Collectors.toMap(
                        cohort -> List.of(cohort.siteName(), cohort.hardwareRevision(), cohort.task()),
                        FleetLayout.Cohort::index));
    }

    /** Records the cohorts that have a candidate of {@code component} in {@code view}, unless an earlier view had the stage. */
    void recordStage(String rollout, int stage, ClusterView view, String component) {
        cohortsByStage.computeIfAbsent(new Stage(rollout, stage), absent -> {
            Assignments assignments = requireNonNull(
                    ComponentAssignments.splitAssignments(view.assignments()).get(component));
            latestCohorts = IntStream.range(0, view.fleet().getCohortsCount())
                    .filter(cohortId ->
                            DesiredStates.getState(assignments, cohortId).hasCandidate())
                    .mapToObj(view.fleet()::getCohorts)
                    .mapToInt(cohort -> requireNonNull(indexesByLabels.get(List.of(
                            view.fleet().getSites(cohort.getSiteId()).getName(),
                            cohort.getHardwareRevision(),
                            cohort.getTask()))))
                    .collect(BitSet::new, BitSet::set, BitSet::or);
            return latestCohorts;
        });
    }

    /** {@code stage} counts from 1. */
    BitSet getCohorts(String rollout, int stage) {
        return (BitSet)
                requireNonNull(cohortsByStage.get(new Stage(rollout, stage))).clone();
    }

    /** Returns the robots of the stage that started last. */
    BitSet getLatestRobots() {
        BitSet robots = new BitSet();
        latestCohorts.stream()
                .mapToObj(layout.getCohorts()::get)
                .forEach(cohort -> robots.set(cohort.firstRobot(), cohort.firstRobot() + cohort.robotCount()));
        return robots;
    }
}
