package dev.koru.gate.design;

import dev.koru.gate.proto.GatePlan;
import dev.koru.gate.proto.GateSpec;
import dev.koru.protocol.wire.Scope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a plan implies for a good model, for {@code rollout plan}. The gate sets each stage's length and limits again when
 * the stage begins, from what it has seen by then.
 *
 * @param notes sentences for the operator
 */
public record Forecast(List<Stage> stages, List<Test> testsLeftToWatch, List<String> notes) {
    private static final List<Double> FORECAST_RATIOS = List.of(2.0, 3.0, 10.0);

    /** The looks lose about this many nats of evidence to their number and to the coarseness of their scores. */
    private static final double LOOK_PENALTY = 3;

    /** The rate rule loses this many to its priors. */
    private static final double RATE_PENALTY = 1.5;

    /** It gains about this many from a canary whose rate a local disturbance can explain. */
    private static final double MAX_CANARY_EVIDENCE = 4;

    public record Stage(
            int cohortCount,
            int robotCount,
            Duration expectedDuration,
            List<Limit> limits,
            List<Detection> detections) {}

    /** One metric in one pooled scope. */
    public record Test(Scope scope, String metricName) {}

    /** The stage passes once the candidate's ratio over the old model is shown to be better than {@code ratio}. */
    public record Limit(Test test, double ratio) {}

    /** The typical time until the stage's tests show that the first metric rose by {@code rateRatio} on all canaries. */
    public record Detection(double rateRatio, Duration expectedDelay) {}

    public static Forecast fromPlan(GatePlan plan) {
        Layout layout = new Layout(plan);
        Baselines baselines = new Baselines(layout);
        // Less than a day of history understates the usual work.
        double[] workingCounts = plan.getCohortsList().stream()
                .mapToDouble(cohort ->
                        plan.getHistoryDayCount() > 1 ? cohort.getUsualWorkingCount() : cohort.getRobotCount())
                .toArray();
        List<Stage> stages = IntStream.range(0, plan.getSpec().getStagesCount())
                .mapToObj(index -> forecastStage(layout, baselines, workingCounts, index))
                .toList();
        Set<Test> certified = stages.stream()
                .flatMap(stage -> stage.limits().stream())
                .map(Limit::test)
                .collect(Collectors.toSet());
        List<Test> uncertified = Arrays.stream(layout.listPooledScopes())
                .boxed()
                .flatMap(scope -> IntStream.range(0, layout.getIncidentMetricCount())
                        .filter(metric -> !layout.isAvailability(metric) && !isAwaited(layout, baselines, metric))
                        .mapToObj(metric -> describeTest(layout, scope, metric)))
                .filter(test -> !certified.contains(test))
                .toList();
        return new Forecast(
                stages,
                uncertified,
                Stream.concat(listNotes(plan, stages).stream(), describeAwaitedLimits(layout, baselines))
                        .toList());
    }

    /** Returns whether a stage will set the limits of {@code metric} once it has events. */
    private static boolean isAwaited(Layout layout, Baselines baselines, int metric) {
        return IntStream.range(0, layout.getSpec().getStagesCount())
                .mapToObj(index -> new StageSchedule(layout, index))
                .anyMatch(schedule -> schedule.streamCertifiedMetrics().anyMatch(certified -> certified == metric)
                        && !schedule.hasEvents(baselines, layout.getFleetScope(), metric));
    }

    private static Stream<String> describeAwaitedLimits(Layout layout, Baselines baselines) {
        String names = IntStream.range(0, layout.getIncidentMetricCount())
                .filter(metric -> isAwaited(layout, baselines, metric))
                .mapToObj(metric -> layout.getMetric(metric).getName())
                .collect(Collectors.joining(", "));
        return names.isEmpty()
                ? Stream.empty()
                : Stream.of("The history has no event of " + names
                        + ". A stage that states a limit waits for a first event, and then sets that metric's limits.");
    }

    private static Stage forecastStage(Layout layout, Baselines baselines, double[] workingCounts, int index) {
        StageSchedule schedule = new StageSchedule(layout, index);
        List<Limit> limits = new ArrayList<>();
        schedule.listLimits(baselines, workingCounts)
                .forEach(limit ->
                        limits.add(new Limit(describeTest(layout, limit.scope(), limit.metric()), limit.ratio())));
        long millis = layout.getSpec().getWarmUpMillis()
                + Math.max(
                        schedule.getSoakMillis(),
                        schedule.computePeriodMillis(baselines, workingCounts)
                                * (limits.isEmpty() ? 1 : StageSchedule.HORIZON_PERIOD_COUNT));
        for (int metric : schedule.isNarrow() && schedule.addsCanaries() ? layout.listDenseMetrics() : new int[0]) {
            limits.add(new Limit(
                    describeTest(layout, layout.getFleetScope(), metric),
                    Tolerances.getLimitRatio(layout.getMetric(metric), index == 0)));
        }
        long robotCount =
                (long) layout.streamCohorts().map(layout::getRobotCount).sum()
                        * schedule.getCanaryCount()
                        / layout.getCohortCount();
        return new Stage(
                schedule.getCanaryCount(),
                (int) robotCount,
                Duration.ofMillis(millis),
                limits,
                schedule.isLast() ? List.of() : listDetections(layout, baselines, workingCounts, index));
    }

    private static List<Detection> listDetections(
            Layout layout, Baselines baselines, double[] workingCounts, int index) {
        StageSchedule schedule = new StageSchedule(layout, index);
        ErrorBudget budget = new ErrorBudget(layout);
        boolean usesRateRule = schedule.hasFewCanaries() && schedule.isNarrow();
        int canaryCount = schedule.getCanaryCount()
                - (index == 0 || usesRateRule ? 0 : new StageSchedule(layout, index - 1).getCanaryCount());
        double share = (double) canaryCount / layout.getCohortCount();
        double neededEvidence = usesRateRule
                ? RATE_PENALTY - Math.log(budget.getRateLevel(index, layout.getFleetScope(), 0))
                : LOOK_PENALTY - Math.log(budget.getLookLevel(index, layout.getFleetScope(), 0));
        double fleetRate = layout.streamCohorts()
                .mapToDouble(cohort ->
                        baselines.getRate(0, cohort) * baselines.getDebouncedRatio(0, cohort) * workingCounts[cohort])
                .sum();
        if (canaryCount == 0
                || fleetRate == 0
                || canaryCount * (usesRateRule ? MAX_CANARY_EVIDENCE : -Math.log(share)) < neededEvidence) {
            return List.of();
        }
        return FORECAST_RATIOS.stream()
                .map(ratio -> {
                    double level = 1 + share * (ratio - 1);
                    double evidencePerSecond = fleetRate * (share * ratio * Math.log(ratio) - level * Math.log(level));
                    return new Detection(
                            ratio,
                            Duration.ofMillis(layout.getSpec().getWarmUpMillis()
                                    + Math.round(1000 * Math.max(1, neededEvidence / evidencePerSecond))));
                })
                .toList();
    }

    private static Test describeTest(Layout layout, int scope, int metric) {
        return new Test(layout.describeScope(scope), layout.getMetric(metric).getName());
    }

    private static List<String> listNotes(GatePlan plan, List<Stage> stages) {
        GateSpec spec = plan.getSpec();
        List<String> notes = new ArrayList<>();
        notes.add(
                plan.getHistoryDayCount() == 0
                        ? "There is no history, so durations assume one incident per robot-hour. The gate learns baselines from the controls, and sets the limits from them."
                        : "Baselines cover " + plan.getHistoryDayCount()
                                + (plan.getHistoryDayCount() == 1 ? " day" : " days") + " of history.");
        if (spec.getShadow()) {
            notes.add("In shadow mode the gate reports alarms, and neither advances, probes nor rolls back.");
        } else if (spec.getProbesOff()) {
            notes.add(
                    "Probes are off. A rise that no stage's controls can confirm pages an operator, unless it is gross and spans four sites.");
        } else {
            notes.add("To confirm a suspicion, a probe switches cohorts between the two models, at most "
                    + spec.getSwitchLimit() + " times per cohort in 7 days.");
        }
        if (stages.size() > 1 && stages.get(0).detections().isEmpty()) {
            notes.add(
                    "Stage 1 has so few canaries that it rolls back only a large rise directly. Probes and later stages decide about the rest.");
        }
        if (stages.size() > 1 && spec.getProbesOff() && !new StageSchedule(new Layout(plan), 0).isLargeFleet()) {
            notes.add(
                    "A fleet of under 100 cohorts is certified by swapping its arms, which is off together with probes. Its certification rests on the baselines instead, so drift can pass a model at the limit.");
        }
        if (stages.size() > 1) {
            notes.add(
                    "A limit that the spec does not state is left to the watch if it takes three times as long as planned and its evidence favors the candidate. The fleet's limit on "
                            + spec.getMetrics(0).getName() + " never is.");
        }
        notes.add("After the promotion, the watch continues for "
                + Duration.ofMillis(spec.getWatchMillis()).toHours() + " h.");
        return notes;
    }
}
