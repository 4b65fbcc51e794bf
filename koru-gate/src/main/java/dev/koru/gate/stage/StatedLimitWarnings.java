package dev.koru.gate.stage;

import dev.koru.gate.design.StageSchedule;
import dev.koru.gate.design.StageSchedule.Limit;
import dev.koru.gate.detector.canary.RateComparison;
import dev.koru.gate.state.OriginCounts;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.StageState;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Applies a stated limit to the classes and metrics whose events are too rare to certify it. They cannot show that a model is
 * within the limit, but a model that is far beyond it can still show that.
 */
final class StatedLimitWarnings {
    /** A good model reaches the threshold in some test with at most this probability. */
    private static final double LEVEL = 0.05;

    private static final double[] LIMIT_MULTIPLES = {1, 2, 4};

    /** Further events of a rare metric can take weeks, so the stage then leaves it to the watch. */
    private static final long MAX_WAIT_MILLIS = Duration.ofDays(2).toMillis();

    private final RolloutContext context;
    private final StageState stage;

    StatedLimitWarnings(RolloutContext context) {
        this.context = context;
        stage = context.stage;
    }

    /** Returns the uncertified limits that the counts of the stage point to, once its certification has ended. */
    List<Limit> listExceededLimits() {
        if (!stage.getRecord().getScored()
                || !stage.getSchedule().hasStatedLimit()
                || stage.getElapsedMillis() > stage.getSchedule().getSoakMillis() + MAX_WAIT_MILLIS) {
            return List.of();
        }
        List<Limit> limits = stage.getSchedule()
                .streamCertifiedMetrics()
                .boxed()
                .flatMap(this::streamUncertifiedLimits)
                .toList();
        return limits.stream()
                .map(Limit::metric)
                .distinct()
                .flatMap(metric -> {
                    RateComparison comparison = new RateComparison(
                            context, OriginCounts.sinceStage(context, metric, stage.getIndex()), cohort -> true);
                    return limits.stream()
                            .filter(limit ->
                                    limit.metric() == metric && isExceeded(comparison, limit, limits.size() / LEVEL));
                })
                .toList();
    }

    /** Few events can prove only a large ratio, so the test also bets on multiples of the limit. */
    private static boolean isExceeded(RateComparison comparison, Limit limit, double minLikelihoodRatio) {
        return Arrays.stream(LIMIT_MULTIPLES)
                        .map(multiple ->
                                Math.exp(comparison.computePlainEvidence(limit.scope(), multiple * limit.ratio())))
                        .average()
                        .orElseThrow()
                > minLikelihoodRatio;
    }

    private Stream<Limit> streamUncertifiedLimits(int metric) {
        StageSchedule schedule = stage.getSchedule();
        return Arrays.stream(context.layout.listPooledScopes())
                .filter(scope -> schedule.isStated(scope)
                        && stage.getRecord().getCertificationsList().stream()
                                .noneMatch(test -> test.getScope() == scope && test.getMetric() == metric))
                .mapToObj(scope -> new Limit(
                        scope,
                        metric,
                        scope == context.layout.getFleetScope()
                                ? schedule.getStage().getFleetLimit()
                                : schedule.getStage().getClassLimit()));
    }
}
