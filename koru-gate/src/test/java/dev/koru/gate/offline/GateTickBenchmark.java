package dev.koru.gate.offline;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.count.CountedCohort;
import dev.koru.count.FleetCounts;
import dev.koru.count.PartitionCounter;
import dev.koru.count.proto.CountUpdate;
import dev.koru.gate.design.Planner;
import dev.koru.gate.rollout.Gate;
import dev.koru.gate.state.Conditions;
import dev.koru.gate.state.SavedRollout;
import dev.koru.protocol.wire.GateStep;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Prints the CPU time of a controller's gate thread while takeovers rise tenfold on the candidate. One of 16 partitions publishes in
 * each tick of 5 ms. The arguments are the cohort count, the stage index and the seed. With a fourth, the gate only observes the harm.
 */
public final class GateTickBenchmark {
    private static final int PARTITION_COUNT = 16;
    private static final int TICK_MILLIS = 5;
    private static final int SUMMARY_MILLIS = 2000;
    private static final double DROPOUTS_PER_SECOND = 0.2 / 3600;
    private static final double DROPOUTS_PER_INCIDENT = 0.02;
    private static final Conditions CONDITIONS = new Conditions(0, false, false, false, Set.of());
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

    private final StormFleet fleet;
    private final RandomGenerator random;
    private final PartitionCounter[] partitions = new PartitionCounter[PARTITION_COUNT];
    private final long[] publishedVersions = new long[PARTITION_COUNT];
    private final long[] reconnectMillis;
    private final FleetCounts counts = new FleetCounts();
    private final OfflineRollout rollout = new OfflineRollout();
    private long nowMillis = StormFleet.START_MILLIS;

    private GateTickBenchmark(int cohortCount, long seed) {
        fleet = new StormFleet(cohortCount, 310, 1, seed);
        random = new SplittableRandom(~seed);
        reconnectMillis = new long[fleet.cohortIdByRobot.length];
        Map<Integer, List<Integer>> robotIds = IntStream.range(0, reconnectMillis.length)
                .boxed()
                .collect(Collectors.groupingBy(robotId -> fleet.cohortIdByRobot[robotId]));
        for (int index = 0; index < PARTITION_COUNT; index++) {
            int partitionId = index;
            partitions[index] = new PartitionCounter();
            partitions[index].advanceWatermark(nowMillis);
            partitions[index].configure(
                    robotIds.entrySet().stream()
                            .filter(entry -> getPartitionId(entry.getKey()) == partitionId)
                            .map(entry -> new CountedCohort(entry.getKey(), CountedCohort.ANY_MODEL, entry.getValue()))
                            .toList(),
                    List.of());
        }
        rollout.beginRollout(
                Planner.createPlan(StormFleet.SPEC, fleet.cohorts, fleet.createHistory(), seed),
                SavedRollout.createInitial());
    }

    public static void main(String[] arguments) throws InvalidProtocolBufferException {
        // Like a server's warm-up, this loads the classes. The first rollout then has little compiled code.
        for (int cohortCount : new int[] {400, Integer.parseInt(arguments[0]), Integer.parseInt(arguments[0])}) {
            System.out.println(cohortCount + " cohorts");
            new GateTickBenchmark(cohortCount, Long.parseLong(arguments[2]))
                    .runRollout(Integer.parseInt(arguments[1]), arguments.length == 3);
        }
    }

    private void runRollout(int stageIndex, boolean leader) throws InvalidProtocolBufferException {
        while (nowMillis < StormFleet.START_MILLIS + 20_000) {
            applyUpdate(runFleetTick(1));
        }
        try (Gate gate = new Gate(rollout.getPlan(), counts, nowMillis)) {
            while (rollout.getSaved().stageIndex() < stageIndex) {
                rollout.applyStep(gate.forceAdvance(nowMillis, CONDITIONS, random.nextLong()));
                gate.restore(rollout.getSaved(), nowMillis);
            }
            runPhase("switch", gate, 1, 10_000, true);
            runPhase("quiet", gate, 1, 20_000, true);
            runPhase("harm", gate, 10, leader ? 60_000 : 8_000, leader);
        }
    }

    /** Ends early at a rollback. A step is late by the time for which its tick waits and runs on a single thread. */
    private void runPhase(String name, Gate gate, double ratio, long durationMillis, boolean leader)
            throws InvalidProtocolBufferException {
        long startMillis = nowMillis;
        List<Double> tickMillis = new ArrayList<>();
        double updateMillis = 0;
        double backlogMillis = 0;
        while (nowMillis < startMillis + durationMillis && !rollout.hasEnded()) {
            byte[] update = runFleetTick(ratio);
            double beforeMillis = readCpuMillis();
            applyUpdate(update);
            updateMillis += readCpuMillis() - beforeMillis;
            Optional<GateStep> step = Optional.empty();
            if (leader) {
                step = gate.decide(nowMillis, CONDITIONS, random.nextLong());
            } else {
                gate.observe(nowMillis);
            }
            double cpuMillis = readCpuMillis() - beforeMillis;
            backlogMillis = Math.max(0, backlogMillis - TICK_MILLIS) + cpuMillis;
            if (step.isPresent()) {
                rollout.applyStep(step.get());
                gate.restore(rollout.getSaved(), nowMillis);
                double restoreMillis = readCpuMillis() - beforeMillis - cpuMillis;
                System.out.printf(
                        "  step at %d ms: %.0f ms, late by %.0f ms, restored in %.0f ms; withdraws %d cohorts, rollbacks %s%n",
                        nowMillis - startMillis,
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
        System.out.printf(
                "%s: %.2f cores, of which updates %.2f; ticks: median %.2f ms, p99 %.1f ms, slowest %.0f ms%n",
                name,
                tickMillis.stream().mapToDouble(Double::doubleValue).sum() / (double) (nowMillis - startMillis),
                updateMillis / (double) (nowMillis - startMillis),
                sorted[sorted.length / 2],
                sorted[sorted.length * 99 / 100],
                sorted[sorted.length - 1]);
    }

    private void applyUpdate(byte[] update) throws InvalidProtocolBufferException {
        counts.applyUpdate(getPublishingPartitionId(), CountUpdate.parseFrom(update), nowMillis);
    }

    /** Sends the summaries of one tick, and returns the update of one partition. */
    private byte[] runFleetTick(double ratio) {
        nowMillis += TICK_MILLIS;
        for (int robotId = (int) (nowMillis % SUMMARY_MILLIS / TICK_MILLIS);
                robotId < reconnectMillis.length;
                robotId += SUMMARY_MILLIS / TICK_MILLIS) {
            if (nowMillis >= reconnectMillis[robotId]) {
                sendSummary(robotId, ratio);
            }
        }
        int partitionId = getPublishingPartitionId();
        partitions[partitionId].advanceWatermark(nowMillis);
        CountUpdate update = partitions[partitionId].createUpdate(publishedVersions[partitionId]);
        publishedVersions[partitionId] = partitions[partitionId].getVersion();
        return update.toByteArray();
    }

    private void sendSummary(int robotId, double ratio) {
        int cohortId = fleet.cohortIdByRobot[robotId];
        boolean onCandidate = rollout.isOnCandidate(cohortId);
        double rate = fleet.rates[cohortId];
        int takeoverCount = drawEvent(onCandidate ? ratio * rate : rate);
        partitions[getPartitionId(cohortId)].addSummary(
                robotId,
                onCandidate ? StormFleet.CANDIDATE_MODEL_ID : StormFleet.OLD_MODEL_ID,
                nowMillis,
                SUMMARY_MILLIS,
                SUMMARY_MILLIS,
                takeoverCount,
                drawEvent(rate),
                drawEvent(rate),
                drawEvent(rate),
                drawEvent(300.0 / 3600),
                0);
        if (drawEvent(DROPOUTS_PER_SECOND) > 0 || (takeoverCount > 0 && random.nextDouble() < DROPOUTS_PER_INCIDENT)) {
            reconnectMillis[robotId] = nowMillis + 40_000;
        }
    }

    private int drawEvent(double rate) {
        return random.nextDouble() < rate * SUMMARY_MILLIS / 1000 ? 1 : 0;
    }

    private int getPartitionId(int cohortId) {
        return fleet.cohorts.get(cohortId).siteId() % PARTITION_COUNT;
    }

    private int getPublishingPartitionId() {
        return (int) (nowMillis / TICK_MILLIS % PARTITION_COUNT);
    }

    private static double readCpuMillis() {
        return (double) THREADS.getCurrentThreadCpuTime() / 1e6;
    }
}
