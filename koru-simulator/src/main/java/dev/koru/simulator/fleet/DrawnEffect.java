package dev.koru.simulator.fleet;

import dev.koru.simulator.fleet.FleetLayout.Cohort;
import dev.koru.simulator.scenario.Disturbance;
import dev.koru.simulator.scenario.Disturbance.Scope;
import dev.koru.simulator.scenario.Evaluation;
import dev.koru.simulator.scenario.ScenarioException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;

/**
 * The effect that {@code evaluation.drawn_harm} gives one run.
 *
 * @param member a cohort of the harmed scope
 */
record DrawnEffect(Disturbance disturbance, Cohort member) {
    private static final int MAX_ATTEMPT_COUNT = 1_000;
    private static final int MAX_STAGE_ONSET_SECONDS = 600;
    private static final int MIN_WATCH_ONSET_SECONDS = 1_800;
    /** Five days of a watch of seven, which leaves two days for detection. */
    private static final double MAX_WATCH_ONSET_SHARE = 5 / 7.0;

    static Optional<DrawnEffect> drawEffect(FleetModel model) {
        return Optional.ofNullable(model.getScenario().evaluation().drawnHarm())
                .map(range -> drawEffect(model, range, Sampling.createRandom(model.getRunSeed(), "drawn harm", 0)));
    }

    /** Each kind of scope is equally likely, and so is each scope of a kind, however small. */
    private static DrawnEffect drawEffect(FleetModel model, Evaluation.DrawnHarm range, SplittableRandom random) {
        Scope scope = Scope.values()[random.nextInt(Scope.values().length)];
        List<Cohort> representatives = model.getLayout().listRepresentatives(scope);
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            Cohort member = representatives.get(random.nextInt(representatives.size()));
            int metric = random.nextInt(model.getMetrics().getEventMetricCount());
            double meanRate = model.getLayout().listScope(scope, member).stream()
                    .mapToDouble(cohort -> model.computeMeanRate(cohort, metric))
                    .filter(rate -> rate > 0)
                    .average()
                    .orElse(0);
            if (meanRate > 0) {
                double ratio = Sampling.drawLogUniform(random, range.minFactor(), range.maxFactor());
                return new DrawnEffect(drawDisturbance(model, scope, metric, ratio, meanRate, random), member);
            }
        }
        throw new ScenarioException("evaluation.drawn_harm cannot occur, because the fleet has no incidents");
    }

    /**
     * Of eight effects, three start with the rollout, three during a stage with controls, one at 100% and one in the
     * watch. Half multiply each robot's rate. The others add the same rate to each robot at all hours.
     */
    private static Disturbance drawDisturbance(
            FleetModel model, Scope scope, int metric, double ratio, double meanRate, SplittableRandom random) {
        int stageCount = model.getScenario().countEvaluatedStages();
        double maxWatchOnset = MAX_WATCH_ONSET_SHARE
                * (double) model.getScenario().evaluation().watchDuration().toSeconds();
        int phase = random.nextInt(8);
        int stage = phase < 3 ? 1 : phase < 6 ? 1 + random.nextInt(Math.max(1, stageCount - 1)) : stageCount;
        long onsetSeconds = phase >= 3 && phase < 6 ? random.nextInt(MAX_STAGE_ONSET_SECONDS) : 0;
        if (phase == 7 && maxWatchOnset > MIN_WATCH_ONSET_SECONDS) {
            onsetSeconds = (long) Sampling.drawLogUniform(random, MIN_WATCH_ONSET_SECONDS, maxWatchOnset);
        }
        boolean added = random.nextBoolean() || model.getTrace().isPresent();
        return Disturbance.createRateChange(
                model.getMetrics().getMetric(metric).name(),
                added ? 1 : ratio,
                added ? Math.min(1, (ratio - 1) * meanRate) * 3_600 : 0,
                scope,
                stage,
                Duration.ofSeconds(onsetSeconds));
    }
}
