package dev.koru.controller.api;

import com.google.protobuf.ByteString;
import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.rollout.Evidence;
import dev.koru.api.rollout.RolloutPlan;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.StageSpec;
import dev.koru.controller.gate.GateConversions;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Lineages;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.StartValidator;
import dev.koru.controller.state.StoredJson;
import dev.koru.gate.history.FleetHistory;
import dev.koru.gate.plan.CohortProfile;
import dev.koru.gate.plan.GatePlan;
import dev.koru.gate.plan.GatePlanner;
import dev.koru.gate.plan.PlanEstimates;
import dev.koru.gate.plan.UnwatchedCohort;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.ModelManifest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns a specification into a rollout record. It can take seconds, so it runs on the bulk worker. */
final class RolloutPlanner {
    private final ControllerState state;
    private final FleetTable table;
    private final RolloutSpec spec;
    private final ModelManifest model;
    private final BitSet targets;

    /** Selects the target cohorts, and throws {@link ApiException} if the rollout could not start. */
    RolloutPlanner(ControllerState state, RolloutSpec spec, boolean retry) {
        this.state = state;
        this.spec = spec;
        table = state.getInventory().getTable();
        model = Models.getUsableModel(state, spec.model());
        Validation.require(table.getCohortsCount() > 0, "the inventory is empty; run 'koru fleet import' first");

        spec.freezeWindows().forEach(window -> Cohorts.checkSites(table, window.sites()));
        targets = Cohorts.selectCohorts(state.getInventory(), spec.selector());
        for (int cohortId = 0; cohortId < table.getCohortsCount(); cohortId++) {
            if (state.getInventory().getCohortRobotCounts(cohortId) == 0 || hasModel(cohortId)) {
                targets.clear(cohortId);
            }
        }
        Validation.require(
                !targets.isEmpty(),
                "the selector matches no robots, or they already run model '" + model.getName() + "'");
        StartValidator.checkStart(state, spec.name(), model.getDigest(), targets, retry, spec.takeOver());
    }

    RolloutRecord createRollout(FleetHistory history, long rolloutId, long seed) {
        GatePlan plan;
        try {
            plan = new GatePlanner(listProfiles(), history)
                    .drawPlan(
                            GateConversions.toGateStages(spec.stages()),
                            GateConversions.toGatedMetrics(spec.metrics()),
                            spec.allowUnwatched(),
                            seed);
        } catch (IllegalArgumentException e) {
            throw ApiException.invalid(String.valueOf(e.getMessage()));
        }
        RolloutRecord.Builder rollout = RolloutRecord.newBuilder()
                .setId(rolloutId)
                .setName(spec.name())
                .setModel(model)
                .setSpecJson(StoredJson.formatDocument(spec))
                .setGatePlan(ByteString.copyFrom(plan.toBytes()));
        for (StageSpec stage : spec.stages()) {
            BitSet added = Cohorts.toSet(plan.getCanaryCohortIds(rollout.getStagesCount()));
            added.andNot(Rollouts.getTargetCohorts(rollout));
            rollout.addStages(RolloutRecord.Stage.newBuilder()
                    .addAllAddedCohortIds(Cohorts.toList(added))
                    .setRequiresApproval(stage.requireApproval()));
        }
        return rollout.setPlanJson(
                        StoredJson.formatDocument(describePlan(plan, history, rollout.getStagesList(), seed)))
                .build();
    }

    private boolean hasModel(int cohortId) {
        return Lineages.isKnownGood(Lineages.getLineage(state.getLineages(), cohortId), model.getDigest());
    }

    private List<CohortProfile> listProfiles() {
        BitSet otherCanaries = new BitSet();
        Rollouts.listActive(state).forEach(active -> otherCanaries.or(Rollouts.getCanaryCohorts(active)));
        List<CohortProfile> profiles = new ArrayList<>();
        for (int cohortId = 0; cohortId < table.getCohortsCount(); cohortId++) {
            FleetTable.Cohort cohort = table.getCohorts(cohortId);
            int robotCount = state.getInventory().getCohortRobotCounts(cohortId);
            if (robotCount > 0) {
                profiles.add(new CohortProfile(
                        cohortId,
                        cohort.getSiteId(),
                        cohort.getHardwareRevision(),
                        cohort.getTask(),
                        robotCount,
                        targets.get(cohortId),
                        !otherCanaries.get(cohortId) && !hasModel(cohortId)));
            }
        }
        return profiles;
    }

    private RolloutPlan describePlan(GatePlan plan, FleetHistory history, List<RolloutRecord.Stage> stages, long seed) {
        PlanEstimates estimates = plan.computeEstimates(history);
        List<RolloutPlan.PlannedStage> plannedStages = IntStream.range(0, stages.size())
                .mapToObj(index -> describeStage(
                        index, stages.get(index), estimates.stages().get(index)))
                .toList();
        List<String> notes = new ArrayList<>();
        if (estimates.historyDays() > 0) {
            notes.add(String.format(
                    Locale.ROOT,
                    "Baselines cover %d day(s) of history. The plan allows for a drift of %.0f%% in a cohort's takeover rate.",
                    estimates.historyDays(),
                    100 * estimates.cohortDrift()));
        }
        notes.addAll(estimates.notes());
        return new RolloutPlan(
                spec.name(),
                model.getDigest(),
                seed,
                targets.cardinality(),
                Cohorts.countRobots(state.getInventory(), targets),
                plannedStages,
                plan.getUnwatchedCohorts().stream()
                        .map(this::describeUnwatchedCohort)
                        .toList(),
                estimates.falseRollbackRate(),
                notes);
    }

    private RolloutPlan.UnwatchedCohort describeUnwatchedCohort(UnwatchedCohort cohort) {
        return new RolloutPlan.UnwatchedCohort(
                cohort.cohortId(),
                Cohorts.formatName(table, cohort.cohortId()),
                cohort.reason().getDescription());
    }

    private static RolloutPlan.PlannedStage describeStage(
            int index, RolloutRecord.Stage stage, PlanEstimates.Stage estimate) {
        List<RolloutPlan.Detection> detections = estimate.detections().stream()
                .map(detection -> new RolloutPlan.Detection(
                        Evidence.Scope.valueOf(detection.scopeKind().name()),
                        detection.rateRatio(),
                        toSeconds(detection.expectedDelay())))
                .toList();
        Double durationSeconds = toSeconds(estimate.expectedDuration());
        Optional<Double> detectableRateRatio = detections.stream()
                .filter(detection -> detection.scope() == Evidence.Scope.FLEET
                        && detection.expectedDelaySeconds() != null
                        && (durationSeconds == null || detection.expectedDelaySeconds() <= durationSeconds))
                .map(RolloutPlan.Detection::rateRatio)
                .min(Comparator.naturalOrder());
        return new RolloutPlan.PlannedStage(
                index + 1,
                stage.getAddedCohortIdsList(),
                estimate.cohortCount(),
                estimate.robotCount(),
                estimate.siteCount(),
                durationSeconds,
                detectableRateRatio.orElse(null),
                detections);
    }

    private static @Nullable Double toSeconds(@Nullable Duration duration) {
        return duration == null ? null : duration.toMillis() / 1000.0;
    }
}
