package dev.koru.gate.offline;

import dev.koru.count.FleetCounts;
import dev.koru.gate.design.Planner;
import dev.koru.gate.rollout.Gate;
import dev.koru.gate.state.Conditions;
import dev.koru.gate.state.SavedRollout;
import dev.koru.protocol.wire.GateStep;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * Prints the CPU time of a controller's gate thread while takeovers rise tenfold on the candidate. The arguments are the cohort count,
 * the stage index, the seed and any of these words. With {@code observe}, the gate only observes the harm. With {@code cut}, a region
 * is lost 4 s before the onset. {@code cold} omits the warm-up for large fleets.
 */
public final class GateTickBenchmark {
    private static final int GAUGE_PERIOD_MILLIS = 100;
    private static final Conditions CONDITIONS = new Conditions(0, false, false, false, Set.of());
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final StormCluster cluster;
    private final RandomGenerator random;
    private final FleetCounts counts = new FleetCounts();
    private final OfflineRollout rollout = new OfflineRollout();

    /** The time for which a tick waits and runs on a single thread. */
    private double backlogMillis;

    // The CPU times of the current phase.
    private double updateMillis;
    private double gaugeMillis;

    private GateTickBenchmark(int cohortCount, long seed) {
        StormFleet fleet = new StormFleet(cohortCount, 310, 1, seed);
        random = new SplittableRandom(~seed);
        cluster = new StormCluster(fleet, rollout::isOnCandidate, random.nextLong());
        rollout.beginRollout(
                Planner.createPlan(StormFleet.SPEC, fleet.cohorts, fleet.createHistory(), seed),
                SavedRollout.createInitial());
    }

    public static void main(String[] arguments) {
        List<String> words = List.of(arguments).subList(3, arguments.length);
        GateWarmUp.runOneRollback();
        if (!words.contains("cold")) {
            GateWarmUp.runManyRollbacks();
        }
        for (int rolloutNumber = 1; rolloutNumber <= 2; rolloutNumber++) {
            System.out.println("Rollout " + rolloutNumber);
            new GateTickBenchmark(Integer.parseInt(arguments[0]), Long.parseLong(arguments[2]))
                    .runRollout(Integer.parseInt(arguments[1]), !words.contains("observe"), words.contains("cut"));
        }
    }

    private void runRollout(int stageIndex, boolean leader, boolean cut) {
        while (cluster.getTimeMillis() < StormFleet.START_MILLIS + 6000) {
            applyInput(cluster.runTick(1));
        }
        try (Gate gate = new Gate(rollout.getPlan(), counts, cluster.getTimeMillis())) {
            while (rollout.getSaved().stageIndex() < stageIndex) {
                rollout.applyStep(gate.forceAdvance(cluster.getTimeMillis(), CONDITIONS, random.nextLong()));
                gate.restore(rollout.getSaved(), cluster.getTimeMillis());
            }
            runPhase("switch", gate, 1, 10_000, true);
            runPhase("quiet", gate, 1, 20_000, true);
            if (cut) {
                cluster.cutRegion();
                runPhase("cut", gate, 1, 4000, true);
            }
            runPhase("harm", gate, 10, leader ? 60_000 : 8_000, leader);
        }
    }

    /** Ends early at a rollback. */
    private void runPhase(String name, Gate gate, double ratio, long durationMillis, boolean leader) {
        long startMillis = cluster.getTimeMillis();
        List<Double> tickMillis = new ArrayList<>();
        updateMillis = 0;
        gaugeMillis = 0;
        double maxBacklogMillis = 0;
        while (cluster.getTimeMillis() < startMillis + durationMillis && !rollout.hasEnded()) {
            StormCluster.Input input = cluster.runTick(ratio);
            double beforeMillis = readCpuMillis();
            Optional<GateStep> step = runGateTick(gate, input, leader);
            double cpuMillis = readCpuMillis() - beforeMillis;
            backlogMillis = Math.max(0, backlogMillis - StormCluster.TICK_MILLIS) + cpuMillis;
            maxBacklogMillis = Math.max(maxBacklogMillis, backlogMillis);
            if (step.isPresent()) {
                rollout.applyStep(step.get());
                gate.restore(rollout.getSaved(), cluster.getTimeMillis());
                double restoreMillis = readCpuMillis() - beforeMillis - cpuMillis;
                System.out.printf(
                        "  step at %d ms: %.0f ms, late by %.0f ms, restored in %.0f ms; withdraws %d cohorts, rollbacks %s%n",
                        cluster.getTimeMillis() - startMillis,
                        cpuMillis,
                        backlogMillis,
                        restoreMillis,
                        step.get().getOldArmCohortIdsCount(),
                        step.get().getRollbacksList().stream()
                                .map(rollback -> rollback.getEvidence().getRule())
                                .toList());
                backlogMillis += restoreMillis;
            }
            tickMillis.add(cpuMillis);
        }
        double[] sorted =
                tickMillis.stream().mapToDouble(Double::doubleValue).sorted().toArray();
        double elapsedMillis = (double) (cluster.getTimeMillis() - startMillis);
        System.out.printf(
                "%s: %.2f cores, of which updates %.2f and gauges %.2f; ticks: median %.2f ms, p99 %.1f ms, slowest %.0f ms, latest %.0f ms%n",
                name,
                tickMillis.stream().mapToDouble(Double::doubleValue).sum() / elapsedMillis,
                updateMillis / elapsedMillis,
                gaugeMillis / elapsedMillis,
                sorted[sorted.length / 2],
                sorted[sorted.length * 99 / 100],
                sorted[sorted.length - 1],
                maxBacklogMillis);
    }

    private Optional<GateStep> runGateTick(Gate gate, StormCluster.Input input, boolean leader) {
        applyInput(input);
        if (leader) {
            return gate.decide(cluster.getTimeMillis(), CONDITIONS, random.nextLong());
        }
        gate.observe(cluster.getTimeMillis());
        return Optional.empty();
    }

    private void applyInput(StormCluster.Input input) {
        counts.advanceTime(cluster.getTimeMillis());
        input.counters().forEach(counters -> counts.addCounters(counters, 0));
        double startMillis = readCpuMillis();
        input.update().ifPresent(update -> counts.applyUpdate(input.partitionId(), update, cluster.getTimeMillis()));
        double updatedMillis = readCpuMillis();
        updateMillis += updatedMillis - startMillis;
        input.gauges().forEach(gauges -> counts.setGatewayGauges("gateway", gauges));
        if (cluster.getTimeMillis() % GAUGE_PERIOD_MILLIS == 0) {
            counts.setDelayedPartitions(input.delayedPartitionIds(), cohortId -> false);
        }
        gaugeMillis += readCpuMillis() - updatedMillis;
    }

    private static double readCpuMillis() {
        return (double) THREADS.getCurrentThreadCpuTime() / 1e6;
    }
}
