package dev.koru.ingest.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.ingest.proto.StoredModelChanges;
import dev.koru.protocol.wire.RobotStatusPage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** When one robot changed its model, to the second. Immutable, so a snapshot shares it. */
record ModelTimeline(ByteString encoded) {
    static final ModelTimeline EMPTY = new ModelTimeline(ByteString.EMPTY);
    static final int MAX_CHANGE_COUNT = 128;

    /** The times of a status and of the reports around it can differ by this much. */
    private static final long MAX_SKEW_SECONDS = 5;

    List<RobotStatusPage.ModelChange> listChanges() {
        StoredModelChanges stored;
        try {
            stored = StoredModelChanges.parseFrom(encoded);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the stored model changes are malformed", e);
        }
        List<RobotStatusPage.ModelChange> changes = new ArrayList<>();
        long epochSeconds = 0;
        for (int index = 0; index < stored.getElapsedSecondsCount(); index++) {
            epochSeconds += stored.getElapsedSeconds(index);
            changes.add(createChange(
                    epochSeconds, stored.getModelIds(stored.getModelIndexes(index)), stored.getCohortIds(index)));
        }
        return changes;
    }

    Optional<RobotStatusPage.ModelChange> findChangeBefore(long epochMillis) {
        return listChanges().stream()
                .takeWhile(change -> change.getEpochSeconds() <= Math.floorDiv(epochMillis, 1000))
                .reduce((earlier, later) -> later);
    }

    ModelTimeline withCurrentModel(long epochSeconds, long modelId, int cohortId) {
        List<RobotStatusPage.ModelChange> changes = listChanges();
        if (!changes.isEmpty() && changes.get(changes.size() - 1).getModelId() == modelId) {
            return this;
        }
        changes.add(createChange(epochSeconds, modelId, cohortId));
        return fromChanges(changes);
    }

    /** Corrects the past with a late report. A change without a connection was recorded only at the reconnection. */
    ModelTimeline withPastModel(long epochSeconds, long modelId) {
        List<RobotStatusPage.ModelChange> changes = listChanges();
        int nextIndex = (int) changes.stream()
                .takeWhile(change -> change.getEpochSeconds() <= epochSeconds)
                .count();
        if (nextIndex == changes.size()
                || (nextIndex > 0 && explainsReport(changes.get(nextIndex - 1), epochSeconds, modelId))) {
            return this;
        }
        int cohortId = changes.get(Math.max(0, nextIndex - 1)).getCohortId();
        if (changes.get(nextIndex).getModelId() == modelId) {
            changes.remove(nextIndex);
        }
        changes.add(nextIndex, createChange(epochSeconds, modelId, cohortId));
        return fromChanges(changes);
    }

    private static boolean explainsReport(RobotStatusPage.ModelChange change, long epochSeconds, long modelId) {
        return change.getModelId() == modelId || epochSeconds - change.getEpochSeconds() <= MAX_SKEW_SECONDS;
    }

    private static ModelTimeline fromChanges(List<RobotStatusPage.ModelChange> changes) {
        StoredModelChanges.Builder stored = StoredModelChanges.newBuilder();
        Map<Long, Integer> modelIndexes = new LinkedHashMap<>();
        long previousSeconds = 0;
        for (RobotStatusPage.ModelChange change :
                changes.subList(Math.max(0, changes.size() - MAX_CHANGE_COUNT), changes.size())) {
            stored.addElapsedSeconds(change.getEpochSeconds() - previousSeconds)
                    .addCohortIds(change.getCohortId())
                    .addModelIndexes(modelIndexes.computeIfAbsent(change.getModelId(), absent -> modelIndexes.size()));
            previousSeconds = change.getEpochSeconds();
        }
        return new ModelTimeline(
                stored.addAllModelIds(modelIndexes.keySet()).build().toByteString());
    }

    private static RobotStatusPage.ModelChange createChange(long epochSeconds, long modelId, int cohortId) {
        return RobotStatusPage.ModelChange.newBuilder()
                .setEpochSeconds(epochSeconds)
                .setModelId(modelId)
                .setCohortId(cohortId)
                .build();
    }
}
