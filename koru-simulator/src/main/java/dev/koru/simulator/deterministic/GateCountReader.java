package dev.koru.simulator.deterministic;

import dev.koru.count.CohortCounts;
import dev.koru.count.FleetCounts;
import dev.koru.count.ModelCounts;
import dev.koru.protocol.ModelDigests;
import java.util.Arrays;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Sums a controller's counts over the cohorts of a {@link VirtualFleet}. */
final class GateCountReader {
    /** More than the first import and all moves create. */
    static final int MAX_COHORT_COUNT = 64;

    private GateCountReader() {}

    /** Returns the events on {@code candidate}, the installed model and no model, however late they arrived. */
    static long countEvents(FleetCounts counts, VirtualModel candidate, int metricId) {
        return Arrays.stream(countEventsByCohort(counts, candidate, metricId)).sum();
    }

    /** Returns the same by cohort id. */
    static long[] countEventsByCohort(FleetCounts counts, VirtualModel candidate, int metricId) {
        return IntStream.range(0, MAX_COHORT_COUNT)
                .mapToLong(id -> streamModels(counts.getCohort(id), candidate)
                        .mapToLong(model -> model.getRawCount(metricId) + model.getStaleCount(metricId))
                        .sum())
                .toArray();
    }

    static double sumModels(FleetCounts counts, VirtualModel candidate, ToDoubleFunction<ModelCounts> getter) {
        return IntStream.range(0, MAX_COHORT_COUNT)
                .mapToObj(counts::getCohort)
                .flatMap(cohort -> streamModels(cohort, candidate))
                .mapToDouble(getter)
                .sum();
    }

    private static Stream<ModelCounts> streamModels(CohortCounts cohort, VirtualModel candidate) {
        return Stream.of(
                        0L,
                        ModelDigests.toModelId(VirtualModel.INSTALLED.getDigest()),
                        ModelDigests.toModelId(candidate.getDigest()))
                .map(cohort::getModel);
    }
}
