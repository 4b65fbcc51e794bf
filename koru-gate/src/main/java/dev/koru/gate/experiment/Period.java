package dev.koru.gate.experiment;

import dev.koru.count.MetricSums;
import dev.koru.gate.design.Baselines;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.NumberTables;
import dev.koru.gate.design.StageSchedule;
import dev.koru.gate.experiment.Observations.Field;
import dev.koru.gate.proto.PeriodRecord;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.OptionalDouble;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** A draw with the baselines of its rows. They are frozen first: a later baseline depends on the draw. Immutable. */
public final class Period {
    private static final int WORKING_COUNT = 0;
    private static final int FIRST_METRIC_COLUMN = 1;

    // The columns of one metric. A dense metric has its baseline times its recent denominator as its rate.
    private static final int RATE = 0;
    private static final int RECENT_DENOMINATOR = 1;
    private static final int BASELINE_EVENT_COUNT = 2;
    private static final int DEBOUNCED_PERCENT = 3;
    private static final int METRIC_COLUMN_COUNT = 4;

    private static final double MIN_ATTEMPT_COUNT = 400;

    /** Canaries over controls. Exposure is attempts for a failure metric that has them, and otherwise working time. */
    public record ExposureRatios(double workingTime, double exposure) {
        private static final double MAX_EQUAL_RATIO = 1.05;

        /** Returns the share of an arm's events that remains when the busier arm is thinned to the other's exposure. */
        public double getKeptShare(boolean canary) {
            double share = canary ? 1 / exposure : exposure;
            return share > 0 && share * MAX_EQUAL_RATIO <= 1 ? share : 1;
        }
    }

    /** The expected counted events per working robot-second. */
    public interface Rates {
        double getRate(int metric, int cohort);
    }

    private final Layout layout;
    private final Draw draw;
    private final long drawMillis;
    private final double[][] columns;

    public Period(Observations observations, Baselines baselines, Rates rates, Draw draw) {
        layout = observations.getLayout();
        this.draw = draw;
        drawMillis = observations.getTimeMillis();
        int[] cohorts = draw.getCohorts();
        columns = new double[FIRST_METRIC_COLUMN + METRIC_COLUMN_COUNT * layout.getMetricCount()][cohorts.length];
        for (int row = 0; row < cohorts.length; row++) {
            int cohort = cohorts[row];
            MetricSums sums = observations.getCohort(cohort).getSums();
            columns[WORKING_COUNT][row] = observations.getWorkingCount(cohort);
            for (int metric = 0; metric < layout.getMetricCount(); metric++) {
                int metricId = layout.getMetricId(metric);
                double denominator = sums.getRecentDenominator(metricId);
                double rate = layout.isDense(metric)
                        ? observations.getDenseBaselines(metric).getRecentValue(cohort) * denominator
                        : rates.getRate(metric, cohort);
                if (denominator == 0 && layout.isDense(metric) && sums.getDenominator(metricId) > 0) {
                    // A controller that started while the cohort was idle has its totals, but no recent sums.
                    denominator = sums.getDenominator(metricId)
                            * Math.min(
                                    1,
                                    MetricSums.RECENT_MILLIS
                                            / 1000
                                            * layout.getRobotCount(cohort)
                                            / Math.max(
                                                    1,
                                                    observations
                                                            .getCohort(cohort)
                                                            .getWorkingSeconds()));
                    rate = observations.getDenseBaselines(metric).getUsualValue(cohort) * denominator;
                }
                getColumn(metric, RECENT_DENOMINATOR)[row] = (float) denominator;
                getColumn(metric, RATE)[row] = (float) rate;
                if (!layout.isDense(metric)) {
                    getColumn(metric, BASELINE_EVENT_COUNT)[row] = baselines.getEventCount(metric, cohort);
                    getColumn(metric, DEBOUNCED_PERCENT)[row] =
                            Math.rint(100 * baselines.getDebouncedRatio(metric, cohort));
                }
            }
        }
    }

    public Period(Layout layout, PeriodRecord record) {
        this.layout = layout;
        draw = Draw.fromRecord(record);
        drawMillis = record.getDrawMillis();
        columns = NumberTables.decodeColumns(record.getFrozenValues());
    }

    public PeriodRecord toRecord() {
        return draw.toRecord()
                .setDrawMillis(drawMillis)
                .setFrozenValues(NumberTables.encodeColumns(columns, draw.getCohorts().length))
                .build();
    }

    public Draw getDraw() {
        return draw;
    }

    public long getDrawMillis() {
        return drawMillis;
    }

    /** Returns the number of robots that worked at the time of the draw. */
    public double getWorkingCount(int row) {
        return columns[WORKING_COUNT][row];
    }

    public double getCountedRate(int metric, int row) {
        return getColumn(metric, RATE)[row];
    }

    public double getDebouncedRate(int metric, int row) {
        return getCountedRate(metric, row) * getColumn(metric, DEBOUNCED_PERCENT)[row] / 100;
    }

    /** Returns the canaries' working time over the controls', each per robot that worked at the draw. */
    private double computeWorkRatio(IntToDoubleFunction workingSeconds) {
        // An idle cohort has no expected events, and must not cause thinning of the others.
        return compareArms(workingSeconds, row -> workingSeconds.applyAsDouble(row) > 0 ? getWorkingCount(row) : 0, 0)
                .orElse(1);
    }

    /** Returns the same for the attempts of a failure metric; empty if there are too few. */
    private OptionalDouble computeAttemptRatio(int metric, Origin origin) {
        return layout.getMetric(metric).getKind() == MetricDefinition.Kind.KIND_FAILURES
                ? computeDenominatorRatio(metric, origin, MIN_ATTEMPT_COUNT)
                : OptionalDouble.empty();
    }

    /** Compares the arms' exposure to {@code metric}. More attempts since {@code origin} explain more failures. Fewer
     * never count against the canaries: not every failure follows an attempt, and the throughput test judges lost attempts. */
    public ExposureRatios compareExposure(int metric, Origin origin, IntToDoubleFunction workingSeconds) {
        double workRatio = computeWorkRatio(workingSeconds);
        return new ExposureRatios(
                workRatio,
                Math.max(workRatio, computeAttemptRatio(metric, origin).orElse(0)));
    }

    /**
     * Returns the canaries' denominator since {@code origin} over the one that the controls predict for them; empty if
     * that prediction is at most {@code minCount}.
     */
    public OptionalDouble computeDenominatorRatio(int metric, Origin origin, double minCount) {
        return compareArms(
                row -> origin.getIncrease(Field.DENOMINATOR, metric, row),
                row -> getRecentDenominator(metric, row),
                minCount);
    }

    /** Returns whether a canary reported a dense metric in the minutes before the draw. */
    public boolean hasCanaryBaseline(int metric) {
        return IntStream.range(0, draw.getDrawnCount())
                .anyMatch(row -> draw.isCanary(row) && getRecentDenominator(metric, row) > 0);
    }

    Layout getLayout() {
        return layout;
    }

    double getVariance(int metric, int row) {
        return StageSchedule.DRIFT_VARIANCE
                + 1 / (getColumn(metric, BASELINE_EVENT_COUNT)[row] + Baselines.PRIOR_EVENT_COUNT);
    }

    double getRecentNumerator(int metric, int row) {
        return getColumn(metric, RATE)[row];
    }

    double getRecentDenominator(int metric, int row) {
        return getColumn(metric, RECENT_DENOMINATOR)[row];
    }

    private OptionalDouble compareArms(
            IntToDoubleFunction amounts, IntToDoubleFunction levels, double minExpectedAmount) {
        double[] armAmounts = new double[2];
        double[] armLevels = new double[2];
        for (int row = 0; row < draw.getDrawnCount(); row++) {
            int arm = draw.isCanary(row) ? 1 : 0;
            armAmounts[arm] += amounts.applyAsDouble(row);
            armLevels[arm] += levels.applyAsDouble(row);
        }
        double expectedAmount = armLevels[0] > 0 ? armLevels[1] * armAmounts[0] / armLevels[0] : 0;
        return expectedAmount > minExpectedAmount
                ? OptionalDouble.of(armAmounts[1] / expectedAmount)
                : OptionalDouble.empty();
    }

    private double[] getColumn(int metric, int column) {
        return columns[FIRST_METRIC_COLUMN + metric * METRIC_COLUMN_COUNT + column];
    }
}
