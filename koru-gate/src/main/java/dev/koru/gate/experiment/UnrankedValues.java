package dev.koru.gate.experiment;

import dev.koru.gate.design.Tolerances;
import dev.koru.gate.experiment.Observations.Field;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.Arrays;
import java.util.OptionalDouble;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * Judges a measured value on the cohorts that a {@link RankSample} omits, because their baseline is 0 or they have none.
 * Cohorts differ without any harm, so a canary is compared with the worst such control.
 */
public final class UnrankedValues {
    private static final double MIN_VALUE_COUNT = 5;

    /** The ratio that stands for a rise from 0. */
    private static final double MAX_RATIO = 100;

    private UnrankedValues() {}

    /** Returns the median ratio of those canaries if most of them are beyond {@code limitRatio}. */
    public static OptionalDouble findExcessRatio(
            Period period, Origin origin, int metric, double limitRatio, IntPredicate cohortFilter) {
        MetricDefinition definition = period.getLayout().getMetric(metric);
        if (definition.getKind() != MetricDefinition.Kind.KIND_VALUES) {
            return OptionalDouble.empty();
        }
        Draw draw = period.getDraw();
        int[] rows = IntStream.range(0, draw.getDrawnCount())
                .filter(row -> period.getRecentNumerator(metric, row) == 0
                        && origin.getIncrease(Field.DENOMINATOR, metric, row) >= MIN_VALUE_COUNT
                        && cohortFilter.test(draw.getCohorts()[row]))
                .toArray();
        return findExcessRatio(period, origin, metric, limitRatio, rows);
    }

    /** Does the same for {@code rows}, each of which has a value. */
    static OptionalDouble findExcessRatio(Period period, Origin origin, int metric, double limitRatio, int[] rows) {
        Draw draw = period.getDraw();
        int sign = Tolerances.getHarmSign(period.getLayout().getMetric(metric));
        IntToDoubleFunction values = row ->
                origin.getIncrease(Field.NUMERATOR, metric, row) / origin.getIncrease(Field.DENOMINATOR, metric, row);
        OptionalDouble worstControl = Arrays.stream(rows)
                .filter(row -> !draw.isCanary(row))
                .mapToDouble(row -> sign * values.applyAsDouble(row))
                .max();
        double reference = Math.abs(worstControl.orElse(0));
        // Without controls, a value that only the candidate sends has nothing to be compared with.
        double[] harmScores = Arrays.stream(rows)
                .filter(row -> draw.isCanary(row)
                        && (worstControl.isPresent() || period.getRecentDenominator(metric, row) > 0))
                .mapToDouble(row -> sign * computeRatio(values.applyAsDouble(row), reference))
                .sorted()
                .toArray();
        if (harmScores.length == 0) {
            return OptionalDouble.empty();
        }
        double median = harmScores[(harmScores.length - 1) / 2];
        return median > sign * limitRatio ? OptionalDouble.of(Math.abs(median)) : OptionalDouble.empty();
    }

    private static double computeRatio(double value, double reference) {
        return value == reference ? 1 : Math.max(1 / MAX_RATIO, Math.min(MAX_RATIO, value / reference));
    }
}
