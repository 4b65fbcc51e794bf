package dev.koru.gate.plan;

import dev.koru.gate.Metric;
import dev.koru.gate.Scope;
import dev.koru.gate.stats.Bets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Divides the probability of a false rollback among stages, metrics, scopes and effect sizes. */
final class ErrorBudget {
    static final double TOTAL = 0.0025;

    /** The first stage has the fewest events per second, so budget shortens its delay the most. Others weigh 1. */
    private static final double FIRST_STAGE_WEIGHT = 15;

    private static final double FINAL_STAGE_WEIGHT = 0.05;
    private static final double TAKEOVER_SHARE = 0.7;
    private static final double FLEET_SHARE = 0.5;
    private static final double COHORT_SHARE = 0.13;

    private static final double[] ROLLBACK_LOG_EFFECTS = {0.22, 0.65, 1.15, 2.25};
    private static final double[] ROLLBACK_PRIORS = {0.03, 0.3, 0.3, 0.37};

    /** The probability that a model at the limit passes an advance test. */
    private static final double FLEET_ADVANCE_LEVEL = 0.003;

    private static final double CLASS_ADVANCE_LEVEL = 0.025;
    /** Multiples of the log limit. An unchanged model needs a little less than 1, because of the margin for drift. */
    private static final double[] ADVANCE_EFFECT_SCALES = {0.45, 0.85, 1.6};

    private static final double[] ADVANCE_PRIORS = {0.2, 0.75, 0.05};

    private static final double LIMIT_STEP = 1.05;
    private static final double[] HISTORY_LOG_EFFECTS = {0.3, 0.9, 2};
    private static final double[] HISTORY_PRIORS = {0.3, 0.4, 0.3};

    private ErrorBudget() {}

    /** Returns the error probability of one test, given that {@code scopeCount} scopes share its kind's budget. */
    static double computeLevel(List<StageSpec> stages, int stage, Metric metric, Scope.Kind kind, int scopeCount) {
        double totalWeight = 0;
        for (int i = 0; i < stages.size(); i++) {
            totalWeight += getStageWeight(stages, i);
        }
        double metricShare = metric == Metric.TAKEOVER
                ? TAKEOVER_SHARE
                : (1 - TAKEOVER_SHARE) * (metric.isBehavioral() ? 0.25 : 0.125);
        double kindShare = switch (kind) {
            case FLEET -> FLEET_SHARE;
            case HARDWARE_REVISION, TASK -> 1 - FLEET_SHARE - COHORT_SHARE;
            case COHORT -> COHORT_SHARE;
        };
        return TOTAL * getStageWeight(stages, stage) / totalWeight * metricShare * kindShare / Math.max(1, scopeCount);
    }

    static Bets createRollbackBets(double level, double variance) {
        return Bets.create(1, ROLLBACK_LOG_EFFECTS, ROLLBACK_PRIORS, level, Bets.ROLLBACK_MARGIN_SCALE * variance);
    }

    static Bets createAdvanceBets(double limit, double variance, boolean fleet) {
        double[] logEffects = Arrays.stream(ADVANCE_EFFECT_SCALES)
                .map(scale -> -scale * StrictMath.log(limit))
                .toArray();
        return Bets.create(
                limit, logEffects, ADVANCE_PRIORS, fleet ? FLEET_ADVANCE_LEVEL : CLASS_ADVANCE_LEVEL, variance);
    }

    /** Returns a limit of at least {@code minLimit} that a good model passes at {@code deviationCount} standard deviations of drift. */
    static double findSufficientLimit(double minLimit, double variance, double deviationCount, boolean fleet) {
        double driftRatio = Math.exp(deviationCount * Math.sqrt(variance));
        for (double limit = minLimit; limit < StageSpec.MAX_LIMIT; limit *= LIMIT_STEP) {
            Bets bets = createAdvanceBets(limit, variance, fleet);
            if (IntStream.range(0, bets.getCount()).anyMatch(bet -> bets.computePoissonScore(bet, driftRatio, 1) > 0)) {
                return limit;
            }
        }
        return StageSpec.MAX_LIMIT;
    }

    /** Creates bets against the hypothesis that a rate is at most {@code limit} times its history. */
    static Bets createHistoryBets(double limit, double level) {
        return Bets.create(limit, HISTORY_LOG_EFFECTS, HISTORY_PRIORS, level, 0);
    }

    private static double getStageWeight(List<StageSpec> stages, int stage) {
        if (stages.get(stage).releasesHoldback()) {
            return FINAL_STAGE_WEIGHT;
        }
        return stage == 0 ? FIRST_STAGE_WEIGHT : 1;
    }
}
