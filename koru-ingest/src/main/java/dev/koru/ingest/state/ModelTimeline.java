package dev.koru.ingest.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.ingest.migration.ChangeListTimelines;
import dev.koru.ingest.proto.StoredModelChanges;
import dev.koru.protocol.wire.RobotStatusPage;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongToIntFunction;
import java.util.function.Predicate;

/** When one robot changed its model, to the second. Immutable, so a snapshot shares it. */
record ModelTimeline(ByteString encoded) {
    static final ModelTimeline EMPTY = new ModelTimeline(ByteString.EMPTY);
    static final int MAX_CHANGE_COUNT = 128;

    /** The times of a status and of the reports around it can differ by this much. */
    static final long MAX_SKEW_SECONDS = 5;

    static ModelTimeline fromRuns(ModelRuns runs) {
        return new ModelTimeline(runs.toStored().toByteString());
    }

    List<RobotStatusPage.ModelChange> listChanges() {
        return decodeRuns().listChanges(0, modelId -> 0);
    }

    /** Returns one time for each element of {@link #listChanges}. */
    List<Long> listLastEvidenceSeconds() {
        return decodeRuns().listLastSeconds();
    }

    /** Returns the timeline after {@code edit}. */
    ModelTimeline withRuns(Consumer<ModelRuns> edit) {
        ModelRuns runs = decodeRuns();
        edit.accept(runs);
        return fromRuns(runs);
    }

    /** Dates an incident. One that cut the robot's power follows the last evidence of its model. */
    Optional<RobotStatusPage.ModelChange> findChangeBefore(long epochMillis) {
        return findChangeBefore(epochMillis, modelId -> 0);
    }

    /** In the second of a change, the incident has the previous model if that has a higher {@code priority}. */
    Optional<RobotStatusPage.ModelChange> findChangeBefore(long epochMillis, LongToIntFunction priority) {
        return decodeRuns().listChanges(MAX_SKEW_SECONDS, priority).stream()
                .takeWhile(change -> change.getEpochSeconds() <= Math.floorDiv(epochMillis, 1000))
                .reduce((earlier, later) -> later);
    }

    /** Returns true if there is evidence of one model on both sides of {@code epochMillis}. */
    boolean isObserved(long epochMillis) {
        return decodeRuns().isObserved(Math.floorDiv(epochMillis, 1000));
    }

    /** Returns the timeline after {@code edit}, a rule of {@link ChangeListTimelines}. */
    ModelTimeline withChanges(Predicate<List<RobotStatusPage.ModelChange>> edit) {
        List<RobotStatusPage.ModelChange> changes = listChanges();
        if (!edit.test(changes)) {
            return this;
        }
        return new ModelTimeline(encodeChanges(
                        changes.subList(Math.max(0, changes.size() - MAX_CHANGE_COUNT), changes.size()))
                .build()
                .toByteString());
    }

    ModelRuns decodeRuns() {
        try {
            return new ModelRuns(StoredModelChanges.parseFrom(encoded));
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the stored model changes are malformed", e);
        }
    }

    private static StoredModelChanges.Builder encodeChanges(List<RobotStatusPage.ModelChange> changes) {
        StoredModelChanges.Builder stored = StoredModelChanges.newBuilder();
        long previousSeconds = 0;
        for (RobotStatusPage.ModelChange change : changes) {
            appendChange(stored, change.getEpochSeconds() - previousSeconds, change.getModelId(), change.getCohortId());
            previousSeconds = change.getEpochSeconds();
        }
        return stored;
    }

    /** {@code elapsedSeconds} is the time since the previous change, or since the epoch. */
    static void appendChange(StoredModelChanges.Builder stored, long elapsedSeconds, long modelId, int cohortId) {
        int modelIndex = 0;
        while (modelIndex < stored.getModelIdsCount() && stored.getModelIds(modelIndex) != modelId) {
            modelIndex++;
        }
        if (modelIndex == stored.getModelIdsCount()) {
            stored.addModelIds(modelId);
        }
        stored.addElapsedSeconds(elapsedSeconds).addCohortIds(cohortId).addModelIndexes(modelIndex);
    }

    static RobotStatusPage.ModelChange createChange(long epochSeconds, long modelId, int cohortId) {
        return RobotStatusPage.ModelChange.newBuilder()
                .setEpochSeconds(epochSeconds)
                .setModelId(modelId)
                .setCohortId(cohortId)
                .build();
    }
}
