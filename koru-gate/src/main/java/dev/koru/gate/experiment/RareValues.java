package dev.koru.gate.experiment;

import dev.koru.gate.experiment.Observations.Field;
import java.time.Duration;
import java.util.Arrays;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A measured value that the cohorts of a period send too rarely for their ranks, in the tasks that its canaries have. */
public final class RareValues {
    private static final double MIN_ARM_VALUE_COUNT = 10;

    /** A stage does not wait for values that would take longer than this at the rate so far. */
    private static final long MAX_WAIT_MILLIS = Duration.ofDays(2).toMillis();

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

    private double sumValueCounts(boolean canary) {
        return Arrays.stream(rows)
                .filter(row -> period.getDraw().isCanary(row) == canary)
                .mapToDouble(this::countValues)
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
