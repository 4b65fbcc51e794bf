package dev.koru.controller.migration;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.protobuf.Message;
import dev.koru.api.json.Json;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.StoredPlan;
import dev.koru.controller.proto.StoredSpec;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Enrollments;
import dev.koru.controller.state.Lineages;
import dev.koru.controller.state.MessageTrees;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.Withdrawal;
import dev.koru.protocol.FeatureLevels;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Migrates the state from earlier feature levels. */
public final class Upgrades {
    /** Level 1 stored the default, all metrics, as this list. */
    private static final List<String> FIRST_LEVEL_DEFAULT_METRICS =
            List.of("takeover", "stuck", "safety_stop", "pick_failure");

    // Level 1 had neither setting.
    private static final Duration FIRST_LEVEL_WATCH = Duration.ofDays(7);
    private static final int FIRST_LEVEL_MAX_SWITCHES = 60;

    private Upgrades() {}

    /** Returns {@code state} with a committed feature level of at least {@code level}. */
    public static ControllerState raiseLevel(ControllerState state, int level) {
        int committedLevel = FeatureLevels.getCommittedLevel(state.getSettings());
        if (level <= committedLevel) {
            return state;
        }
        ControllerState.Builder raised = state.toBuilder();
        if (committedLevel == FeatureLevels.FIRST) {
            raised.setAccess(Enrollments.restoreFromAuditLog(state));
            restoreRevocations(raised);
            for (int index = 0; index < state.getRolloutsCount(); index++) {
                raised.setRollouts(index, migrateRollout(state, state.getRollouts(index)));
            }
        }
        if (committedLevel < FeatureLevels.SIXTH && level >= FeatureLevels.SIXTH) {
            // Earlier levels gave no new cohort the returned recall of an unregistered model.
            for (String digest : state.getRevocations().getRecalledDigestsList()) {
                Lineages.changeAllCohorts(raised, lineage -> Lineages.revokeModel(lineage, digest));
            }
        }
        return raised.setSettings(state.getSettings().toBuilder().setFeatureLevel(level))
                .build();
    }

    public static StoredSpec getSpec(RolloutRecord rollout) {
        if (rollout.hasSpec()) {
            return rollout.getSpec();
        }
        StoredSpec.Builder spec = mergeJson(rollout.getSpecJson(), StoredSpec.newBuilder())
                .setProbes(true)
                .setWatchSeconds(FIRST_LEVEL_WATCH.toSeconds())
                .setMaxSwitches(FIRST_LEVEL_MAX_SWITCHES);
        return (spec.getMetricsList().equals(FIRST_LEVEL_DEFAULT_METRICS) ? spec.clearMetrics() : spec).build();
    }

    public static StoredPlan getPlan(RolloutRecord rollout) {
        return rollout.hasPlan()
                ? rollout.getPlan()
                : mergeJson(rollout.getPlanJson(), StoredPlan.newBuilder()).build();
    }

    private static <B extends Message.Builder> B mergeJson(String json, B builder) {
        try {
            return MessageTrees.mergeTree(Json.MAPPER.readTree(json), builder);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Level 1 selected the canaries of all stages at the start, and its gate had other formats. */
    private static RolloutRecord.Builder migrateRollout(ControllerState state, RolloutRecord rollout) {
        RolloutRecord.Builder migrated = rollout.toBuilder()
                .addAllTargetCohortIds(Cohorts.toList(Rollouts.getTargetCohorts(rollout)))
                .setCanaryRobotCount(Cohorts.countRobots(state.getInventory(), Rollouts.getCanaryCohorts(rollout)))
                .setSpec(getSpec(rollout))
                .setPlan(getPlan(rollout))
                .clearSpecJson()
                .clearPlanJson()
                .clearGatePlan()
                .clearGateCheckpoint();
        if (Rollouts.isActive(rollout)) {
            migrated.setWatchMillis(FIRST_LEVEL_WATCH.toMillis());
            migrated.getStagesBuilderList().stream()
                    .skip(rollout.getStageIndex() + 1L)
                    .forEach(RolloutRecord.Stage.Builder::clearAddedCohortIds);
        }
        return migrated;
    }

    /** Level 1 kept 32 revocations per cohort. The decisions and the registry have the others. */
    private static void restoreRevocations(ControllerState.Builder state) {
        Map<String, BitSet> cohortsByDigest = new LinkedHashMap<>();
        for (DecisionRecord decision : state.getDecisionsList()) {
            if (Withdrawal.KINDS.contains(decision.getKind())) {
                cohortsByDigest
                        .computeIfAbsent(
                                state.getRollouts(decision.getRolloutIndex())
                                        .getModel()
                                        .getDigest(),
                                absent -> new BitSet())
                        .or(Cohorts.toSet(decision.getCohortIdsList()));
            }
        }
        for (String digest : Models.listRecalledDigests(state)) {
            cohortsByDigest
                    .computeIfAbsent(digest, absent -> new BitSet())
                    .set(0, state.getLineages().getCohortLineageIndexesCount());
        }
        cohortsByDigest.forEach((digest, cohortIds) -> Lineages.changeCohorts(
                state,
                cohortIds::get,
                lineage -> Lineages.hasModel(lineage, digest) ? lineage : Lineages.revokeModel(lineage, digest)));
    }
}
