package dev.koru.simulator.deterministic;

import dev.koru.count.FleetCounts;
import dev.koru.count.ModelCounts;
import dev.koru.protocol.ModelDigests;
import java.util.List;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** Sums a controller's counts over the cohorts of a {@link VirtualFleet}. */
final class GateCountReader {
    /** More than the first import and all moves create. */
    static final int MAX_COHORT_COUNT = 64;

    private GateCountReader() {}

    /** Returns the events on {@code candidate}, the installed model and no model, however late they arrived. */
    static long countEvents(FleetCounts counts, VirtualModel candidate, int metricId) {
        return Math.round(sumModels(
                counts, candidate, model -> (double) (model.getRawCount(metricId) + model.getStaleCount(metricId))));
    }

    static double sumModels(FleetCounts counts, VirtualModel candidate, ToDoubleFunction<ModelCounts> getter) {
        List<Long> modelIds = List.of(
                0L,
                ModelDigests.toModelId(VirtualModel.INSTALLED.getDigest()),
                ModelDigests.toModelId(candidate.getDigest()));
        return IntStream.range(0, MAX_COHORT_COUNT)
                .mapToObj(counts::getCohort)
                .flatMap(cohort -> modelIds.stream().map(cohort::getModel))
                .mapToDouble(getter)
                .sum();
    }
}
