package dev.koru.gate.experiment;

import dev.koru.gate.experiment.Observations.Field;
import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A measured value that the cohorts of a period send too rarely for their ranks, in the tasks that its canaries have. */
public final class RareValues {
    private static final double MIN_ARM_VALUE_COUNT = 10;

    /** A stage does not wait for values that would take longer than this at the rate so far. */
    private static final long MAX_WAIT_MILLIS = Duration.ofDays(2).toMillis();

    /** An arm does not send the value if it has too few where the other arm's rate predicts this many. */
    private static final double MAX_PREDICTED_VALUE_COUNT = 50;

    private final Period period;
    private final Origin origin;
    private final int metric;
    private final int[] rows;

    /** Reads the rows whose cohort passes {@code cohortFilter}, and whose task has sent the value and has both arms. */
    public RareValues(Period period, Origin origin, int metric, IntPredicate cohortFilter) {
        this.period = period;
        this.origin = origin;
        this.metric = metric;
        Draw draw = period.getDraw();
        int[] allRows = IntStream.range(0, draw.getDrawnCount())
                .filter(row -> cohortFilter.test(draw.getCohorts()[row]))
                .toArray();
        Set<String> canaryTasks = collectTasks(allRows, draw::isCanary);
        Set<String> controlTasks = collectTasks(allRows, row -> !draw.isCanary(row));
        Set<String> sendingTasks = collectTasks(allRows, row -> countValuesWithRecent(row) > 0);
        rows = Arrays.stream(allRows)
                .filter(row -> canaryTasks.contains(getTask(row))
                        && controlTasks.contains(getTask(row))
                        && sendingTasks.contains(getTask(row)))
                .toArray();
    }

    /** Returns whether an arm has too few values for a comparison, and will get them at the rate of {@code elapsedMillis}. */
    public boolean awaitsValues(long elapsedMillis) {
        long canaryCount =
                Arrays.stream(rows).filter(period.getDraw()::isCanary).count();
        double armShare = (double) Math.min(canaryCount, rows.length - canaryCount) / Math.max(1, rows.length);
        double valueCount =
                Arrays.stream(rows).mapToDouble(this::countValuesWithRecent).sum();
        return !hasEnoughValues()
                && !lacksMetric(true)
                && !lacksMetric(false)
                && valueCount * armShare * (double) MAX_WAIT_MILLIS > MIN_ARM_VALUE_COUNT * (double) elapsedMillis;
    }

    /** Returns the median ratio of the canaries to the worst control, if that is beyond {@code limitRatio}. */
    public OptionalDouble findExcessRatio(double limitRatio) {
        return hasEnoughValues()
                ? UnrankedValues.findExcessRatio(
                        period,
                        origin,
                        metric,
                        limitRatio,
                        Arrays.stream(rows).filter(row -> countValues(row) > 0).toArray())
                : OptionalDouble.empty();
    }

    private boolean hasEnoughValues() {
        return Math.min(sumValueCounts(true), sumValueCounts(false)) >= MIN_ARM_VALUE_COUNT;
    }

    /** Returns whether an arm would never get its values, as if only one model sends them or its robots have no such sensor. */
    private boolean lacksMetric(boolean canary) {
        double otherCount = sumValueCounts(!canary);
        return sumValueCounts(canary) < MIN_ARM_VALUE_COUNT
                && otherCount >= MIN_ARM_VALUE_COUNT
                && otherCount * sumArm(canary, origin::getWorkingSeconds)
                        > MAX_PREDICTED_VALUE_COUNT * sumArm(!canary, origin::getWorkingSeconds);
    }

    private double sumValueCounts(boolean canary) {
        return sumArm(canary, this::countValues);
    }

    private double sumArm(boolean canary, IntToDoubleFunction valueByRow) {
        return Arrays.stream(rows)
                .filter(row -> period.getDraw().isCanary(row) == canary)
                .mapToDouble(valueByRow)
                .sum();
    }

    private double countValues(int row) {
        return origin.getIncrease(Field.DENOMINATOR, metric, row);
    }

    private double countValuesWithRecent(int row) {
        return countValues(row) + period.getRecentDenominator(metric, row);
    }

    private Set<String> collectTasks(int[] allRows, IntPredicate filter) {
        return Arrays.stream(allRows).filter(filter).mapToObj(this::getTask).collect(Collectors.toSet());
    }

    private String getTask(int row) {
        return period.getLayout()
                .getPlan()
                .getCohorts(period.getDraw().getCohorts()[row])
                .getTask();
    }
}
