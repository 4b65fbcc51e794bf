package dev.koru.gate.stage;

import dev.koru.gate.design.Tolerances;
import dev.koru.gate.experiment.CountSample;
import dev.koru.gate.experiment.Draw;
import dev.koru.gate.experiment.Observations.Field;
import dev.koru.gate.experiment.Origin;
import dev.koru.gate.experiment.Period;
import dev.koru.gate.proto.BetRecord;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.RolloutContext;
import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One metric's counts since the origin of a period, by row. */
final class PeriodCounts {
    private final RolloutContext context;
    private final Period period;
    private final int metric;
    private final double[] counts;
    private final double[] candidateCounts;
    private final double[] expectedCounts;
    private final Period.ExposureRatios exposureRatios;
    private final int[] washoutCountsByCohort;

    PeriodCounts(RolloutContext context, Period period, Origin origin, int metric) {
        this.context = context;
        this.period = period;
        this.metric = metric;
        int rowCount = period.getDraw().getDrawnCount();
        counts = IntStream.range(0, rowCount)
                .mapToDouble(row -> origin.getIncrease(Field.COUNTED, metric, row))
                .toArray();
        candidateCounts = IntStream.range(0, rowCount)
                .mapToDouble(row -> origin.getIncrease(Field.CANDIDATE_COUNTED, metric, row))
                .toArray();
        double[] seconds = IntStream.range(0, rowCount)
                .mapToDouble(origin::getWorkingSeconds)
                .toArray();
        expectedCounts = IntStream.range(0, rowCount)
                .mapToDouble(row -> period.getCountedRate(metric, row) * seconds[row])
                .toArray();
        exposureRatios = period.compareExposure(metric, origin, row -> seconds[row]);
        washoutCountsByCohort = new int[context.layout.getCohortCount()];
        int washoutFlags = EventLog.COUNTED | EventLog.IN_WASHOUT;
        context.eventLog.visitEvents(
                metric,
                origin.getTimeMillis(),
                (timeMillis, cohort, flags) ->
                        washoutCountsByCohort[cohort] += (flags & washoutFlags) == washoutFlags ? 1 : 0);
    }

    /** Omits the canaries' events in a washout. */
    CountSample createHarmSample(int scope, RandomGenerator random) {
        Draw draw = period.getDraw();
        CountSample sample = createSample(
                scope,
                row -> Math.max(
                        0, counts[row] - (draw.isCanary(row) ? washoutCountsByCohort[draw.getCohorts()[row]] : 0)),
                random);
        sample.cancelRatio(Tolerances.getToleratedRatio(context.layout.getMetric(metric)), random);
        return sample;
    }

    /** Thins the events on the candidate, so that a ratio of exactly the test's limit looks like no effect. */
    CountSample createCertificationSample(BetRecord test, RandomGenerator random) {
        return createSample(
                test.getScope(),
                row -> Math.max(0, counts[row] - candidateCounts[row])
                        + CountSample.thinCount(candidateCounts[row], 1 / test.getLimit(), random),
                random);
    }

    private CountSample createSample(int scope, IntToDoubleFunction observed, RandomGenerator random) {
        CountSample sample =
                new CountSample(period, metric, context.selectTested(scope), observed, row -> expectedCounts[row]);
        sample.equalizeWork(exposureRatios, random);
        return sample;
    }
}
