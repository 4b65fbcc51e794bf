package dev.koru.gate.offline;

import com.google.protobuf.ByteString;
import dev.koru.count.StoredFormat;
import dev.koru.gate.proto.GatePlan;
import dev.koru.gate.proto.TotalsRecord;
import dev.koru.gate.rollout.Gate;
import dev.koru.gate.rollout.WatchExtension;
import dev.koru.gate.state.SavedRollout;
import dev.koru.protocol.wire.GateStep;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** The saved state of one rollout, to which steps apply as they do in the decision log. */
final class OfflineRollout {
    private final BitSet candidateArm = new BitSet();
    private final BitSet oldArm = new BitSet();
    private GatePlan plan = GatePlan.getDefaultInstance();
    private SavedRollout saved = SavedRollout.createInitial();
    private boolean ended;

    GatePlan getPlan() {
        return plan;
    }

    SavedRollout getSaved() {
        return saved;
    }

    boolean hasEnded() {
        return ended;
    }

    boolean isOnCandidate(int cohortId) {
        return !saved.rolledBackCohortIds().get(cohortId)
                && !saved.excludedCohortIds().get(cohortId)
                && (candidateArm.get(cohortId) || (saved.canaryCohortIds().get(cohortId) && !oldArm.get(cohortId)));
    }

    void beginRollout(GatePlan newPlan, SavedRollout newSaved) {
        plan = newPlan;
        saved = newSaved;
        ended = false;
        candidateArm.clear();
        oldArm.clear();
    }

    void applyStep(GateStep step) {
        BitSet rolledBack = (BitSet) saved.rolledBackCohortIds().clone();
        for (GateStep.Rollback rollback : step.getRollbacksList()) {
            rollback.getCohortIdsList().forEach(rolledBack::set);
            if (rollback.getCohortIdsCount() == 0) {
                plan.getCohortsList().forEach(cohort -> rolledBack.set(cohort.getId()));
                ended = true;
            }
        }
        BitSet canaries = (BitSet) saved.canaryCohortIds().clone();
        step.getAdvance().getAddedCohortIdsList().forEach(canaries::set);
        step.getCandidateArmCohortIdsList().forEach(cohortId -> setArm(cohortId, true, false));
        step.getOldArmCohortIdsList().forEach(cohortId -> setArm(cohortId, false, true));
        step.getClearedArmCohortIdsList().forEach(cohortId -> setArm(cohortId, false, false));
        ended |= step.getEndWatch();
        saved = new SavedRollout(
                saved.stepCount() + 1,
                mergeRecords(saved.records(), step.getRecordsMap(), key -> true),
                step.hasAdvance() ? step.getAdvance().getStageIndex() : saved.stageIndex(),
                canaries,
                saved.promoted() || step.getPromote(),
                rolledBack,
                saved.excludedCohortIds());
    }

    void extendWatch(WatchExtension extension) {
        plan = extension.plan();
        applyStep(extension.step().toBuilder()
                .setAdvance(GateStep.Advance.newBuilder()
                        .setStageIndex(saved.stageIndex())
                        .addAllAddedCohortIds(extension.cohortIds()))
                .build());
    }

    void setExcludedCohorts(BitSet cohortIds) {
        saved = copyRollout(saved, saved.records(), cohortIds);
    }

    /** Takes everything from {@code followed} but the totals of its origins, so that both gates look at the same times. */
    void followRollout(SavedRollout followed) {
        Map<String, ByteString> ownOrigins = mergeRecords(Map.of(), saved.records(), Gate::isOriginKey);
        ownOrigins.replaceAll((key, own) ->
                Gate.isTotalsKey(key) ? copyOriginTime(followed.records().getOrDefault(key, own), own) : own);
        saved = copyRollout(
                followed,
                mergeRecords(ownOrigins, followed.records(), key -> !Gate.isOriginKey(key)),
                followed.excludedCohortIds());
    }

    void saveOrigins(GateStep step) {
        saved = copyRollout(
                saved,
                mergeRecords(
                        saved.records(),
                        step.getRecordsMap(),
                        key -> Gate.isOriginKey(key)
                                && !step.hasAdvance()
                                && !step.getRecordsOrThrow(key).isEmpty()),
                saved.excludedCohortIds());
    }

    private static ByteString copyOriginTime(ByteString source, ByteString target) {
        return parseTotals(target).toBuilder()
                .setTimeMillis(parseTotals(source).getTimeMillis())
                .build()
                .toByteString();
    }

    private static TotalsRecord parseTotals(ByteString bytes) {
        return StoredFormat.parseMessage("origin record", TotalsRecord.parser(), bytes);
    }

    private static SavedRollout copyRollout(
            SavedRollout source, Map<String, ByteString> records, BitSet excludedCohortIds) {
        return new SavedRollout(
                source.stepCount(),
                records,
                source.stageIndex(),
                source.canaryCohortIds(),
                source.promoted(),
                source.rolledBackCohortIds(),
                excludedCohortIds);
    }

    private static Map<String, ByteString> mergeRecords(
            Map<String, ByteString> records, Map<String, ByteString> changes, Predicate<String> keyFilter) {
        Map<String, ByteString> merged = new HashMap<>(records);
        changes.forEach((key, value) -> {
            if (keyFilter.test(key)) {
                merged.compute(key, (unusedKey, unusedValue) -> value.isEmpty() ? null : value);
            }
        });
        return merged;
    }

    private void setArm(int cohortId, boolean candidate, boolean old) {
        candidateArm.set(cohortId, candidate);
        oldArm.set(cohortId, old);
    }
}
