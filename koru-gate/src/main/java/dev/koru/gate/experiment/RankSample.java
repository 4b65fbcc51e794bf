package dev.koru.gate.experiment;

import dev.koru.gate.design.Layout;
import dev.koru.gate.design.Tolerances;
import dev.koru.gate.experiment.Observations.Field;
import dev.koru.gate.proto.ArmSums;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * The change of one dense metric in each row of a period, against the row's own minutes before the draw and against its
 * site. Tests use only the ranks of the changes, so they need no model of the noise, and no cohort can dominate them.
 */
public final class RankSample {
    private static final double MIN_EXPECTED_EVENT_COUNT = 5;
    private static final double MIN_POOLED_EVENT_COUNT = 100;
    private static final double SCORE_SCALE = 4;

    /** The standard deviation of a score, which has a logistic distribution. */
    public static final double SCORE_DEVIATION = SCORE_SCALE * Math.PI / Math.sqrt(3);

    private static final double[] BET_SLOPES = {1, 3, 9, 27};

    private final Period period;
    private final Draw draw;
    private final MetricDefinition definition;
    private final int[] memberRows;
    private final double[] numerators;
    private final double[] denominators;
    private final double[] expectedNumerators;
    private final double[] weights;

    /** Reads the sums since {@code origin}. Only rows with a baseline whose cohort passes {@code cohortFilter} are ranked. */
    public RankSample(Period period, Origin origin, int metric, IntPredicate cohortFilter) {
        this.period = period;
        draw = period.getDraw();
        definition = period.getLayout().getMetric(metric);
        int rowCount = draw.getCohorts().length;
        numerators = new double[rowCount];
        denominators = new double[rowCount];
        expectedNumerators = new double[rowCount];
        weights = new double[rowCount];
        for (int row = 0; row < rowCount; row++) {
            double baselineDenominator = period.getRecentDenominator(metric, row);
            if (baselineDenominator > 0) {
                double baselineNumerator = period.getRecentNumerator(metric, row);
                numerators[row] = origin.getIncrease(Field.NUMERATOR, metric, row);
                denominators[row] = origin.getIncrease(Field.DENOMINATOR, metric, row);
                expectedNumerators[row] = denominators[row] * baselineNumerator / baselineDenominator;
                weights[row] = Math.sqrt(DenseArms.isMean(definition) ? baselineDenominator : baselineNumerator);
            }
        }
        memberRows = IntStream.range(0, rowCount)
                .filter(row -> expectedNumerators[row] > 0 && cohortFilter.test(draw.getCohorts()[row]))
                .toArray();
    }

    /** Returns whether the median cohort has enough events, or values of a share, for its rank to mean much. */
    public boolean hasEnoughEvents() {
        long richCount = Arrays.stream(memberRows)
                .filter(row -> (Tolerances.isShare(definition) ? denominators[row] : countEvents(row))
                        >= MIN_EXPECTED_EVENT_COUNT)
                .count();
        return 2 * richCount > memberRows.length;
    }

    /** Returns whether the drawn members have enough events together, although each may have few. */
    public boolean hasEnoughPooledEvents() {
        return Arrays.stream(memberRows)
                        .filter(row -> row < draw.getDrawnCount())
                        .mapToDouble(this::countEvents)
                        .sum()
                >= MIN_POOLED_EVENT_COUNT;
    }

    public int countCohorts(boolean canary) {
        return (int) streamArm(canary).count();
    }

    /** Returns the logit of each row's rank, for a test that the candidate is worse than {@code ratio} ({@code sign} 1), or better (-1). */
    public int[] computeScores(double ratio, int sign, RandomGenerator random) {
        return Arrays.stream(computeRanks(ratio, random))
                .mapToInt(rank -> sign * (int) Math.round(SCORE_SCALE * Math.log((0.5 + rank) / (0.5 - rank))))
                .toArray();
    }

    /** Returns the log payoffs of bets that the candidate is worse than {@code ratio} ({@code sign} 1), or better (-1). */
    public double[] computePayoffs(double ratio, int sign, RandomGenerator random) {
        double[] ranks = computeRanks(ratio, random);
        int direction = draw.isInverted() ? -sign : sign;
        return Arrays.stream(BET_SLOPES)
                .map(slope -> draw.computeLogPayoff(Arrays.stream(ranks)
                        .map(rank -> direction * slope * rank)
                        .toArray()))
                .toArray();
    }

    /** Returns the sums of the drawn members in one arm. */
    public ArmSums sumArm(boolean canary) {
        return ArmSums.newBuilder()
                .setNumerator(sumValues(canary, numerators))
                .setDenominator(sumValues(canary, denominators))
                .setExpectedNumerator(sumValues(canary, expectedNumerators))
                .build();
    }

    /** Returns the change of the canaries in each group that {@code scopeOfCohort} forms. */
    public List<Evidence.Contribution> listContributions(IntUnaryOperator scopeOfCohort) {
        Map<Integer, List<Integer>> groups = streamArm(true)
                .boxed()
                .collect(Collectors.groupingBy(
                        row -> scopeOfCohort.applyAsInt(draw.getCohorts()[row]), TreeMap::new, Collectors.toList()));
        return groups.entrySet().stream()
                .map(group -> {
                    double numerator = group.getValue().stream()
                            .mapToDouble(row -> numerators[row])
                            .sum();
                    double expected = group.getValue().stream()
                            .mapToDouble(row -> expectedNumerators[row])
                            .sum();
                    return Evidence.Contribution.newBuilder()
                            .setScope(period.getLayout().describeScope(group.getKey()))
                            .setEventCount(Math.round(numerator))
                            .setExpectedCount(expected)
                            .setRatio(numerator / expected)
                            .build();
                })
                .toList();
    }

    private double countEvents(int row) {
        return DenseArms.countEvents(definition, denominators[row], expectedNumerators[row]);
    }

    private IntStream streamArm(boolean canary) {
        return Arrays.stream(memberRows).filter(row -> row < draw.getDrawnCount() && draw.isCanary(row) == canary);
    }

    private double sumValues(boolean canary, double[] values) {
        return streamArm(canary).mapToDouble(row -> values[row]).sum();
    }

    /** Returns the midrank of each member, from -1/2 (best) to 1/2, after canceling {@code ratio}. Other rows get 0. */
    private double[] computeRanks(double ratio, RandomGenerator random) {
        double[] scores = computeChanges(ratio, random);
        // The score of no change is ranked too, so that a lone cohort has a rank.
        double[] sorted = DoubleStream.concat(
                        DoubleStream.of(0), Arrays.stream(memberRows).mapToDouble(row -> scores[row]))
                .sorted()
                .toArray();
        double[] ranks = new double[scores.length];
        for (int row : memberRows) {
            ranks[row] = (countBelow(sorted, scores[row]) + countBelow(sorted, Math.nextUp(scores[row])))
                            / (2.0 * sorted.length)
                    - 0.5;
        }
        return ranks;
    }

    private double[] computeChanges(double ratio, RandomGenerator random) {
        Layout layout = period.getLayout();
        double[] adjusted = numerators.clone();
        double[] siteNumerators = new double[layout.getSiteCount()];
        double[] siteExpected = new double[layout.getSiteCount()];
        int[] sites = Arrays.stream(draw.getCohorts())
                .map(cohort -> layout.getSite(cohort) - layout.getCohortCount())
                .toArray();
        // Division cannot cancel a ratio in counts that are mostly 0, so the arm that would have more is thinned.
        boolean thinned = Tolerances.isShare(definition)
                || (definition.getKind() == MetricDefinition.Kind.KIND_COMPLETIONS && !hasEnoughEvents());
        for (int row : memberRows) {
            double rowRatio = draw.isCanary(row) ? ratio : 1;
            adjusted[row] = thinned
                    ? CountSample.thinCount(numerators[row], Math.min(1, ratio) / rowRatio, random)
                    : numerators[row] / rowRatio;
            siteNumerators[sites[row]] += adjusted[row];
            siteExpected[sites[row]] += expectedNumerators[row];
        }
        double[] scores = new double[adjusted.length];
        for (int row : memberRows) {
            double siteLevel = (expectedNumerators[row] + Math.max(0, siteNumerators[sites[row]] - adjusted[row]))
                    / siteExpected[sites[row]];
            scores[row] = Tolerances.getHarmSign(definition)
                    * (Math.sqrt(adjusted[row] / (expectedNumerators[row] * siteLevel)) - 1)
                    * weights[row];
        }
        return scores;
    }

    private static int countBelow(double[] sorted, double value) {
        return SortedArrays.countLeading(sorted.length, index -> sorted[index] < value);
    }
}
