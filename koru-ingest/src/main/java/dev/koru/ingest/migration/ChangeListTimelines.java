package dev.koru.ingest.migration;

import dev.koru.protocol.wire.RobotStatusPage.ModelChange;
import java.util.List;

/** The timeline rules before {@link PartitionFeature#TIMELINE_RUNS}. Each edits {@code changes}, and returns whether it did. */
public final class ChangeListTimelines {
    private static final long MAX_SKEW_SECONDS = 5;

    private ChangeListTimelines() {}

    public static boolean addStatus(List<ModelChange> changes, ModelChange status) {
        if (!changes.isEmpty() && changes.get(changes.size() - 1).getModelId() == status.getModelId()) {
            return false;
        }
        changes.add(status);
        return true;
    }

    /** A change without a connection was recorded only at the reconnection. */
    public static boolean addLateReport(List<ModelChange> changes, long epochSeconds, long modelId) {
        int nextIndex = (int) changes.stream()
                .takeWhile(change -> change.getEpochSeconds() <= epochSeconds)
                .count();
        if (nextIndex == changes.size()
                || (nextIndex > 0 && explainsReport(changes.get(nextIndex - 1), epochSeconds, modelId))) {
            return false;
        }
        int cohortId = changes.get(Math.max(0, nextIndex - 1)).getCohortId();
        if (changes.get(nextIndex).getModelId() == modelId) {
            changes.remove(nextIndex);
        }
        changes.add(
                nextIndex,
                ModelChange.newBuilder()
                        .setEpochSeconds(epochSeconds)
                        .setModelId(modelId)
                        .setCohortId(cohortId)
                        .build());
        return true;
    }

    private static boolean explainsReport(ModelChange change, long epochSeconds, long modelId) {
        return change.getModelId() == modelId || epochSeconds - change.getEpochSeconds() <= MAX_SKEW_SECONDS;
    }
}
