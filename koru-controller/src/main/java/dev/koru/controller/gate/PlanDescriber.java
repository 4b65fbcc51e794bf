package dev.koru.controller.gate;

import dev.koru.api.rollout.Evidence;
import dev.koru.api.rollout.RolloutPlan;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.gate.design.Forecast;
import dev.koru.gate.proto.GatePlan;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.MetricDefinition;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds the API's description of a plan. */
public final class PlanDescriber {
    private PlanDescriber() {}

    /** {@code firstCanaryIds} are the cohorts of the first stage. Later stages draw theirs when they begin. */
    public static RolloutPlan describePlan(RolloutRecord rollout, GatePlan plan, List<Integer> firstCanaryIds) {
        Forecast forecast = Forecast.fromPlan(plan);
        List<RolloutPlan.PlannedStage> stages = IntStream.range(
                        0, forecast.stages().size())
                .mapToObj(index -> describeStage(
                        plan,
                        index,
                        forecast.stages().get(index),
                        index == 0 ? Cohorts.toSet(firstCanaryIds) : new BitSet()))
                .toList();
        return new RolloutPlan(
                rollout.getName(),
                rollout.getModel().getDigest(),
                plan.getSeed(),
                plan.getCohortsCount(),
                countRobots(plan.getCohortsList()),
                plan.getSpec().getMetricsList().stream()
                        .map(MetricDefinition::getName)
                        .toList(),
                stages,
                List.of(),
                forecast.testsLeftToWatch().stream()
                        .map(test -> describeTest(test, null))
                        .toList(),
                plan.getSpec().getFalseRollbackBudget(),
                Stream.concat(
                                plan.getSpec().getCriticalEventsList().stream()
                                        .map(event ->
                                                "The rollout stops once the candidate has %d of %s, however late they arrive."
                                                        .formatted(
                                                                event.getCount(),
                                                                event.getMetric()
                                                                        .getName())),
                                forecast.notes().stream())
                        .toList(),
                null,
                null);
    }

    private static RolloutPlan.PlannedStage describeStage(
            GatePlan plan, int index, Forecast.Stage stage, BitSet drawnIds) {
        List<GatePlan.Cohort> drawn = plan.getCohortsList().stream()
                .filter(cohort -> drawnIds.get(cohort.getId()))
                .toList();
        Duration duration = stage.expectedDuration();
        // The forecast does not apply to silence, which is first if the rollout tests no reported incidents.
        List<Forecast.Detection> detections =
                plan.getSpec().getMetrics(0).getId() == BuiltInMetrics.SILENCE ? List.of() : stage.detections();
        Optional<Double> detectableRatio = detections.stream()
                .filter(detection -> detection.expectedDelay().compareTo(duration) <= 0)
                .map(Forecast.Detection::rateRatio)
                .min(Comparator.naturalOrder());
        return new RolloutPlan.PlannedStage(
                index + 1,
                Cohorts.toList(drawnIds),
                drawn.isEmpty() ? stage.cohortCount() : drawn.size(),
                drawn.isEmpty() ? stage.robotCount() : countRobots(drawn),
                drawn.isEmpty() ? Math.min(stage.cohortCount(), countSites(plan.getCohortsList())) : countSites(drawn),
                duration.toMillis() / 1000.0,
                detectableRatio.orElse(null),
                detections.stream()
                        .map(detection -> new RolloutPlan.Detection(
                                Evidence.Scope.FLEET,
                                detection.rateRatio(),
                                detection.expectedDelay().toMillis() / 1000.0))
                        .toList(),
                stage.limits().stream()
                        .map(limit -> describeTest(limit.test(), limit.ratio()))
                        .toList());
    }

    private static RolloutPlan.PlannedTest describeTest(Forecast.Test test, @Nullable Double limit) {
        return new RolloutPlan.PlannedTest(
                test.metricName(),
                EvidenceDescriber.convertKind(test.scope()),
                test.scope().getName(),
                limit);
    }

    private static int countRobots(List<GatePlan.Cohort> cohorts) {
        return cohorts.stream().mapToInt(GatePlan.Cohort::getRobotCount).sum();
    }

    private static int countSites(List<GatePlan.Cohort> cohorts) {
        return (int)
                cohorts.stream().mapToInt(GatePlan.Cohort::getSiteId).distinct().count();
    }
}
