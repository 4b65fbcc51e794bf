package dev.koru.gate.offline;

import dev.koru.count.history.FleetHistory;
import dev.koru.count.history.HistoryRow;
import dev.koru.gate.design.GateCohort;
import dev.koru.gate.proto.GateSpec;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A fleet like that of the storm scenarios: uneven cohorts with uneven rates. */
final class StormFleet {
    static final long OLD_MODEL_ID = 1;
    static final long CANDIDATE_MODEL_ID = 2;
    static final long START_MILLIS = 20_000 * FleetHistory.DAY_MILLIS;
    static final GateSpec SPEC =
            GateSpec.newBuilder().setCandidateModelId(CANDIDATE_MODEL_ID).build();

    private static final double MEDIAN_ROBOT_COUNT = 14;

    final List<GateCohort> cohorts;
    final int[] cohortIdByRobot;

    /** By cohort id, the events of each metric per robot-second. */
    final double[] rates;

    StormFleet(int cohortCount, int siteCount, double hourlyRate, long seed) {
        RandomGenerator random = new SplittableRandom(seed);
        cohorts = IntStream.range(0, cohortCount)
                .mapToObj(id -> new GateCohort(
                        id,
                        id * siteCount / cohortCount,
                        "revision-" + id % 3,
                        "task-" + id % 4,
                        (int) Math.max(1, Math.round(MEDIAN_ROBOT_COUNT * Math.exp(random.nextGaussian(0, 0.6)))),
                        List.of()))
                .toList();
        cohortIdByRobot = cohorts.stream()
                .flatMapToInt(cohort -> IntStream.generate(cohort::id).limit(cohort.robotCount()))
                .toArray();
        rates = new double[cohortCount];
        Arrays.setAll(rates, id -> hourlyRate * Math.exp(random.nextGaussian(-0.125, 0.5)) / 3600);
    }

    FleetHistory createHistory() {
        return FleetHistory.fromRows(cohorts.stream()
                .map(cohort -> {
                    double seconds = 86_400.0 * cohort.robotCount();
                    long count = Math.round(seconds * rates[cohort.id()]);
                    return new HistoryRow(cohort.id(), 0, seconds, count, count, count, count, 0, 0);
                })
                .toList());
    }
}
