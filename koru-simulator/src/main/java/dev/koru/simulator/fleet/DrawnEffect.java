package dev.koru.simulator.fleet;

import dev.koru.simulator.fleet.FleetLayout.Cohort;
import dev.koru.simulator.scenario.Disturbance;
import dev.koru.simulator.scenario.Disturbance.Scope;
import dev.koru.simulator.scenario.Evaluation;
import dev.koru.simulator.scenario.ScenarioException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The effect that {@code evaluation.drawn_harm} gives one run.
 *
 * @param cohorts the cohorts of the harmed scope
 */
record DrawnEffect(Disturbance disturbance, List<Cohort> cohorts) {
    private static final int MAX_ATTEMPT_COUNT = 1_000;
    private static final int MAX_STAGE_ONSET_SECONDS = 600;
    private static final int MIN_WATCH_ONSET_SECONDS = 1_800;
    /** Five days of a watch of seven, which leaves two days for detection. */
    private static final double MAX_WATCH_ONSET_SHARE = 5 / 7.0;

    private static final Duration OUTAGE_LEAD = Duration.ofMinutes(1);

    /** Returns the uplink outage that starts shortly before this effect, if the scenario has one. */
    Optional<Disturbance> findOutage(FleetModel model) {
        return findOutageDuration(model).map(duration -> disturbance.createUplinkOutage(OUTAGE_LEAD, duration));
    }

    private static Optional<Duration> findOutageDuration(FleetModel model) {
        return Optional.ofNullable(model.getScenario().evaluation().drawnHarm()).map(Evaluation.DrawnHarm::offlineFor);
    }

    static Optional<DrawnEffect> drawEffect(FleetModel model) {
        return Optional.ofNullable(model.getScenario().evaluation().drawnHarm())
                .map(range -> drawEffect(model, range, Sampling.createRandom(model.getRunSeed(), "drawn harm", 0)));
    }

    /** Each kind of scope is equally likely, and so is each scope of a kind, however small. */
    private static DrawnEffect drawEffect(FleetModel model, Evaluation.DrawnHarm range, SplittableRandom random) {
        FleetLayout layout = model.getLayout();
        Scope scope =
                range.resolveScopes().get(random.nextInt(range.resolveScopes().size()));
        List<String> labels = model.getScenario().fleet().listLabels();
        List<Cohort> representatives = scope == Scope.LABEL ? List.of() : layout.listRepresentatives(scope);
        for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
            String label = scope == Scope.LABEL ? labels.get(random.nextInt(labels.size())) : null;
            List<Cohort> cohorts = label != null
                    ? layout.listLabeledCohorts(label)
                    : layout.listScope(scope, representatives.get(random.nextInt(representatives.size())));
            int metric = random.nextInt(model.getMetrics().getEventMetricCount());
            double meanRate = computeMeanRate(model, cohorts, metric);
            if (meanRate > 0) {
                double ratio = Sampling.drawLogUniform(random, range.minFactor(), range.maxFactor());
                Target target = new Target(scope, label, drawMetrics(model, range, cohorts, metric));
                return new DrawnEffect(drawDisturbance(model, range, target, ratio, meanRate, random), cohorts);
            }
        }
        throw new ScenarioException("evaluation.drawn_harm cannot occur, because the fleet has no incidents");
    }

    private record Target(Scope scope, @Nullable String label, List<String> metrics) {}

    private static double computeMeanRate(FleetModel model, List<Cohort> cohorts, int metric) {
        return cohorts.stream()
                .mapToDouble(cohort -> model.computeMeanRate(cohort, metric))
                .filter(rate -> rate > 0)
                .average()
                .orElse(0);
    }

    /** Adds metrics that {@code cohorts} report to {@code firstMetric}. The other draws do not depend on their number. */
    private static List<String> drawMetrics(
            FleetModel model, Evaluation.DrawnHarm range, List<Cohort> cohorts, int firstMetric) {
        SplittableRandom random = Sampling.createRandom(model.getRunSeed(), "drawn metrics", 0);
        int metricCount = random.nextInt(range.resolveMinMetricCount(), range.resolveMaxMetricCount() + 1);
        IntStream otherMetrics = Arrays.stream(
                        Sampling.drawPermutation(random, model.getMetrics().getEventMetricCount()))
                .filter(metric -> metric != firstMetric && computeMeanRate(model, cohorts, metric) > 0)
                .limit(metricCount - 1);
        return IntStream.concat(IntStream.of(firstMetric), otherMetrics)
                .mapToObj(metric -> model.getMetrics().getMetric(metric).name())
                .toList();
    }

    /**
     * Of eight effects, three start with the rollout, three during a stage with controls, one at 100% and one in the
     * watch. Half of the effects on one metric add the same rate to each robot at all hours. The others multiply each
     * robot's rates.
     */
    private static Disturbance drawDisturbance(
            FleetModel model,
            Evaluation.DrawnHarm range,
            Target target,
            double ratio,
            double meanRate,
            SplittableRandom random) {
        int stageCount = model.getScenario().countEvaluatedStages();
        double maxWatchOnset = MAX_WATCH_ONSET_SHARE
                * (double) model.getScenario().evaluation().watchDuration().toSeconds();
        int phase = range.startsInWatch() ? 7 : random.nextInt(8);
        int stage = phase < 3 ? 1 : phase < 6 ? 1 + random.nextInt(Math.max(1, stageCount - 1)) : stageCount;
        long onsetSeconds = phase >= 3 && phase < 6 ? random.nextInt(MAX_STAGE_ONSET_SECONDS) : 0;
        if (phase == 7 && maxWatchOnset > MIN_WATCH_ONSET_SECONDS) {
            onsetSeconds = (long) Sampling.drawLogUniform(random, MIN_WATCH_ONSET_SECONDS, maxWatchOnset);
        }
        boolean added = (random.nextBoolean() && target.metrics().size() == 1)
                || model.getTrace().isPresent();
        return Disturbance.createRateChange(
                target.metrics(),
                added ? 1 : ratio,
                added ? Math.min(1, (ratio - 1) * meanRate) * 3_600 : 0,
                target.scope(),
                target.label(),
                stage,
                Duration.ofSeconds(onsetSeconds));
    }
}
