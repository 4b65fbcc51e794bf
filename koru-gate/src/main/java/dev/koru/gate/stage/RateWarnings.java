package dev.koru.gate.stage;

import dev.koru.gate.design.ErrorBudget;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.StageSchedule;
import dev.koru.gate.detector.canary.ArmCounts;
import dev.koru.gate.detector.canary.RateComparison;
import dev.koru.gate.detector.canary.RateRule;
import dev.koru.gate.state.OriginCounts;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.StageState;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Prolongs a stage whose tests have passed while its data cannot exclude harm in the first metric. A rollback needs far more
 * evidence than a wait, and without the wait such harm would reach the next stage before its test decides.
 */
final class RateWarnings {
    /** The fleet holds the first stage above this log likelihood ratio. Classes and cohorts are many, and do so above 0. */
    private static final double FLEET_THRESHOLD = -2;

    /** With fewer expected events, a good model may not reach FLEET_THRESHOLD, and 0 applies. */
    private static final double MIN_EXPECTED_COUNT = 20;

    /** The thresholds rise by this much for each factor of e in the length of the stage, so that a good model's wait is short. */
    private static final double THRESHOLD_GROWTH = 2;

    private static final int MAX_WAIT_FACTOR = 12;

    /** Among more canaries, one is always above its threshold. */
    private static final int MAX_CANARY_COUNT = 50;

    /** A tenfold rise has about this ratio in a quiet cohort, whose baseline is mostly that of its neighbors. */
    private static final double EXCLUDED_RATIO = 6;

    // A lone canary holds any stage above this log likelihood ratio for this rate ratio.
    private static final double MILD_RATIO = 3;
    private static final double MAX_MILD_EVIDENCE = 1;

    private static final long RECENT_MILLIS = 600_000;

    private final RolloutContext context;
    private final Layout layout;
    private final RateRule rateRule;

    RateWarnings(RolloutContext context, RateRule rateRule) {
        this.context = context;
        this.rateRule = rateRule;
        layout = context.layout;
    }

    /** Returns the canaries of the scopes that hold the stage. */
    IntStream streamCanaries() {
        StageState stage = context.stage;
        StageSchedule schedule = stage.getSchedule();
        long plannedMillis = Math.max(stage.getRecord().getPeriodMillis(), schedule.getSoakMillis());
        if (schedule.isLast()
                || layout.isAvailability(0)
                || !stage.getRecord().getScored()
                || stage.getElapsedMillis() < schedule.getSoakMillis()
                || stage.getElapsedMillis() > MAX_WAIT_FACTOR * plannedMillis) {
            return IntStream.empty();
        }
        double thresholdIncrease =
                THRESHOLD_GROWTH * Math.log(Math.max(1, (double) stage.getElapsedMillis() / (double) plannedMillis));
        IntStream scopes =
                stage.getIndex() == 0 ? streamFirstStageScopes(thresholdIncrease) : streamAgedScopes(thresholdIncrease);
        return IntStream.concat(scopes, streamUnclearedCanaries())
                .flatMap(context::streamEligible)
                .filter(context.assignments::isCanary);
    }

    /**
     * Returns the first stage's canaries whose events in all stages so far show a rise or, before 100%, do not exclude a
     * tenfold one. A quiet canary has too few events in any one stage, and a probe that clears removes none of them.
     */
    private IntStream streamUnclearedCanaries() {
        long rolloutStartMillis = context.stage.getRecord().getRolloutStartMillis();
        int[] canaries =
                layout.streamCohorts().filter(context::isFirstStageCanary).toArray();
        if (canaries.length == 0 || canaries.length > MAX_CANARY_COUNT) {
            return IntStream.empty();
        }
        // A stated soak limits the stage to what that time can show.
        boolean certifies = context.stage.getIndex() == layout.getSpec().getStagesCount() - 2
                && !context.stage.getSchedule().getStage().hasSoakMillis();
        RateComparison comparison = context.eventLog.startsAfter(rolloutStartMillis)
                ? compareSavedCounts(0, cohort -> true)
                : rateRule.compareRates(
                                0,
                                Math.max(rolloutStartMillis, context.eventLog.getCompleteSinceMillis(0)),
                                cohort -> true)
                        .orElseThrow();
        return Arrays.stream(canaries)
                .filter(cohort -> comparison.getExpectedCount(cohort) > 0
                        && (comparison.computePlainEvidence(cohort, MILD_RATIO)
                                        > MAX_MILD_EVIDENCE + Math.log(canaries.length)
                                || (certifies && mayHaveLargeRise(comparison, cohort))));
    }

    private static boolean mayHaveLargeRise(RateComparison comparison, int cohort) {
        return new ArmCounts(comparison.getObservedCount(cohort), comparison.getExpectedCount(cohort))
                        .computeEvidence(EXCLUDED_RATIO, 1)
                > Math.log(ErrorBudget.CERTIFICATION_LEVEL);
    }

    private IntStream streamFirstStageScopes(double thresholdIncrease) {
        StageSchedule schedule = context.stage.getSchedule();
        // A certifying stage has limits of its own.
        IntStream pooled = schedule.isCertifying() ? IntStream.empty() : Arrays.stream(layout.listPooledScopes());
        IntStream cohorts = schedule.isNarrow() && schedule.getCanaryCount() <= MAX_CANARY_COUNT
                ? layout.streamCohorts().filter(context.assignments::isCanary)
                : IntStream.empty();
        return compareRates(rateRule.getStartMillis(), cohort -> true)
                .map(comparison -> IntStream.concat(pooled, cohorts)
                        .filter(scope -> comparison.computePlainEvidence(scope, rateRule.getMinRatio(scope))
                                > thresholdIncrease
                                        + (scope == layout.getFleetScope()
                                                        && comparison.getExpectedCount(scope) >= MIN_EXPECTED_COUNT
                                                ? FLEET_THRESHOLD
                                                : 0)))
                .orElseGet(IntStream::empty);
    }

    /** A restart can flatter a certifying stage's own canaries for a while, so those of earlier stages must agree with them. */
    private IntStream streamAgedScopes(double thresholdIncrease) {
        StageSchedule schedule = context.stage.getSchedule();
        if (!schedule.isCertifying() || context.stage.isSwapping()) {
            return IntStream.empty();
        }
        long minAgeMillis = context.stage.getElapsedMillis() + RECENT_MILLIS / 2;
        double limit = Math.max(
                schedule.getRequiredLimit().ratio(), schedule.getStage().getFleetLimit());
        return compareRates(
                        context.getTimeMillis() - RECENT_MILLIS,
                        cohort -> context.assignments.getMillisSinceSwitch(cohort) > minAgeMillis)
                .filter(comparison ->
                        comparison.computePlainEvidence(layout.getFleetScope(), limit) > thresholdIncrease)
                .stream()
                .mapToInt(comparison -> layout.getFleetScope());
    }

    /** Returns the comparison since {@code startMillis}, or that of the whole stage if a restart has erased events since then. */
    private Optional<RateComparison> compareRates(long startMillis, IntPredicate filter) {
        return context.eventLog.startsAfter(startMillis)
                ? Optional.of(compareSavedCounts(context.stage.getIndex(), filter))
                : rateRule.compareRates(0, startMillis, filter);
    }

    private RateComparison compareSavedCounts(int firstStageIndex, IntPredicate filter) {
        return new RateComparison(context, OriginCounts.sinceStage(context, 0, firstStageIndex), filter);
    }
}
