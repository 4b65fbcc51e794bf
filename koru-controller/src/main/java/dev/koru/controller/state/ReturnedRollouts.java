package dev.koru.controller.state;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.api.ApiException;
import dev.koru.controller.migration.ControllerFeature;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.RolloutSummary;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.MonitoredRollout;
import dev.koru.protocol.wire.MonitoredRollouts;
import dev.koru.protocol.wire.ViewUpdate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The summaries of monitored rollouts that views carry across a restore. */
public final class ReturnedRollouts {
    private ReturnedRollouts() {}

    /** Returns the entry of {@code rollout} in a view, with its id and summary. */
    public static MonitoredRollout.Builder summarizeRollout(ControllerState state, RolloutRecord rollout) {
        return ControllerFeature.RECONSTRUCTED_ROLLOUTS.isSupportedBy(state)
                ? createEntry(RolloutSummary.newBuilder()
                        .setId(rollout.getId())
                        .setDigest(rollout.getModel().getDigest())
                        .setSpec(rollout.getSpec())
                        .setStartGeneration(rollout.getStartGeneration())
                        .build())
                : MonitoredRollout.newBuilder().setRolloutId(rollout.getId());
    }

    /** Returns what a restore keeps from the state that it replaces, which may itself await a baseline. */
    static MonitoredRollouts summarizeSurvivor(ControllerState survivor) {
        MonitoredRollouts.Builder rollouts = MonitoredRollouts.newBuilder();
        survivor.getReturnedRolloutsList().forEach(summary -> rollouts.addRollouts(createEntry(summary)));
        Rollouts.listMonitored(survivor).forEach(rollout -> rollouts.addRollouts(summarizeRollout(survivor, rollout)));
        return rollouts.build();
    }

    /** Keeps the summaries of the rollouts that {@code superseded} has and {@code state} lacks. */
    static void recordView(ControllerState.Builder state, ViewUpdate superseded) {
        if (!superseded.hasRollouts()) {
            return;
        }
        Map<Long, RolloutSummary> summariesById = new LinkedHashMap<>();
        state.getReturnedRolloutsList().forEach(summary -> summariesById.put(summary.getId(), summary));
        List<MonitoredRollout> monitored = superseded.getRollouts().getRolloutsList();
        for (DesiredState desired : superseded.getAssignments().getStatesList()) {
            long rolloutId = desired.getKnownGoodRolloutId();
            if (rolloutId != 0 && monitored.stream().noneMatch(rollout -> rollout.getRolloutId() == rolloutId)) {
                summariesById.put(
                        rolloutId,
                        RolloutSummary.newBuilder()
                                .setId(rolloutId)
                                .setDigest(desired.getKnownGood().getDigest())
                                .build());
            }
        }
        monitored.stream()
                .filter(rollout -> !rollout.getSummary().isEmpty())
                .forEach(rollout -> summariesById.put(rollout.getRolloutId(), parseSummary(rollout)));
        state.getRolloutsList().forEach(rollout -> summariesById.remove(rollout.getId()));
        state.clearReturnedRollouts().addAllReturnedRollouts(summariesById.values());
    }

    private static MonitoredRollout.Builder createEntry(RolloutSummary summary) {
        return MonitoredRollout.newBuilder()
                .setRolloutId(summary.getId())
                .setDigest(summary.getDigest())
                .setSummary(summary.toByteString());
    }

    private static RolloutSummary parseSummary(MonitoredRollout rollout) {
        try {
            return RolloutSummary.parseFrom(rollout.getSummary());
        } catch (InvalidProtocolBufferException e) {
            throw ApiException.invalid("the summary of rollout '" + rollout.getName() + "' is malformed");
        }
    }
}
