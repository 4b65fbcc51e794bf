package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.StageSpec;
import dev.koru.controller.gate.GatePlans;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.StoredSpec;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.Lineages;
import dev.koru.controller.state.LocalGuards;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.StartValidator;
import dev.koru.controller.state.StoredDocuments;
import dev.koru.count.history.FleetHistory;
import dev.koru.gate.proto.GatePlan;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.ModelManifest;
import java.util.BitSet;
import java.util.List;

/** Turns a specification into a rollout record. It can take seconds, so it runs on the bulk worker. */
final class RolloutPlanner {
    private final ControllerState state;
    private final FleetTable table;
    private final RolloutSpec spec;
    private final ModelManifest model;
    private final BitSet targets;
    private final BitSet omitted;

    /** Selects the target cohorts, and throws {@link ApiException} if the rollout could not start. */
    RolloutPlanner(ControllerState state, RolloutSpec spec, boolean retry, BitSet unsupportedCohortIds) {
        this(state, spec, retry, spec.takeOver(), unsupportedCohortIds);
    }

    RolloutPlanner(
            ControllerState state,
            RolloutSpec spec,
            boolean retry,
            boolean allowsOverlap,
            BitSet unsupportedCohortIds) {
        this.state = state;
        this.spec = spec;
        table = state.getInventory().getTable();
        model = Models.getUsableModel(state, spec.model());
        if (spec.component() != null) {
            ComponentStates.checkModel(state, model, spec.component());
        }
        Validation.require(table.getCohortsCount() > 0, "the inventory is empty; run 'koru fleet import' first");

        StageSpec lastStage = spec.stages().get(spec.stages().size() - 1);
        Validation.require(
                lastStage.maxFleetRateRatio() == null && lastStage.maxClassRateRatio() == null,
                "the last stage has no controls, so it cannot test max_fleet_rate_ratio or max_class_rate_ratio; state the limit in an earlier stage");
        if (spec.localGuards() != null) {
            LocalGuards.checkGuards(state, spec.localGuards());
        }
        for (StageSpec stage : spec.stages()) {
            if (!stage.labels().isEmpty()) {
                if (!FeatureLevels.supportsStageLabels(state.getSettings())) {
                    throw ApiException.conflict("the labels of a stage need feature level 7; upgrade every node first");
                }
                Cohorts.checkSelector(state.getInventory(), stage.toSelector());
            }
        }
        spec.freezeWindows().forEach(window -> Cohorts.checkSites(table, window.sites()));
        targets = Cohorts.selectCohorts(state.getInventory(), spec.selector());
        for (int cohortId = 0; cohortId < table.getCohortsCount(); cohortId++) {
            if (state.getInventory().getCohortRobotCounts(cohortId) == 0 || hasModel(cohortId)) {
                targets.clear(cohortId);
            }
        }
        Cohorts.findCacheCohorts(state).stream()
                .filter(cohortId -> !Releases.supportsRevision(
                                model, table.getCohorts(cohortId).getHardwareRevision())
                        || Lineages.getLineage(state.getLineages(), cohortId).getPromotionsCount() == 0)
                .forEach(targets::clear);
        Validation.require(
                !targets.isEmpty(),
                "the selector matches no robots, or they already run model '" + model.getName() + "'");
        omitted = Cohorts.intersect(targets, unsupportedCohortIds);
        targets.andNot(omitted);
        if (targets.isEmpty()) {
            throw ApiException.conflict("the agents of all target cohorts predate components; upgrade them first");
        }
        StartValidator.checkStart(state, spec.name(), model.getDigest(), targets, retry, allowsOverlap);
    }

    /** Returns the note on the cohorts that are no targets because of their agents, if there are any. */
    List<String> listNotes() {
        return omitted.isEmpty()
                ? List.of()
                : List.of(
                        Cohorts.describeSet(state.getInventory(), omitted)
                                + ", are left out, because their agents predate components. Roll the model out again after their upgrade.");
    }

    BitSet getTargets() {
        return targets;
    }

    GatePlan createPlan(FleetHistory history, long seed) {
        return GatePlans.createPlan(state, spec, model.getDigest(), targets, history, seed);
    }

    /** Returns the fields that need no plan. */
    RolloutRecord.Builder createRecord() {
        return RolloutRecord.newBuilder()
                .setName(spec.name())
                .setModel(model)
                .setSpec(StoredDocuments.writeDocument(spec, StoredSpec.newBuilder()))
                .addAllTargetCohortIds(Cohorts.toList(targets));
    }

    RolloutRecord createRollout(GatePlan plan, FleetHistory history, long rolloutId) {
        RolloutRecord.Builder rollout = createRecord()
                .setId(rolloutId)
                .setGatePlan(plan.toByteString())
                .setWatchMillis(plan.getSpec().getWatchMillis());
        spec.stages()
                .forEach(stage -> rollout.addStages(
                        RolloutRecord.Stage.newBuilder().setRequiresApproval(stage.requireApproval())));
        return rollout.addAllDefaultGuards(LocalGuards.fitDefaults(state, rollout.getSpec(), plan, history))
                .build();
    }

    private boolean hasModel(int cohortId) {
        return Lineages.isKnownGood(Lineages.getLineage(state.getLineages(), cohortId), model.getDigest());
    }
}
