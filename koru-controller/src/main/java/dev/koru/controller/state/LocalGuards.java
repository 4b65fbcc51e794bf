package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.rollout.GuardSpec;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.StoredGuard;
import dev.koru.controller.proto.StoredSpec;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.HoldLimits;
import dev.koru.protocol.wire.LocalGuard;
import java.util.List;
import java.util.stream.Stream;

/** Derives the guards that the robots of a rollout evaluate. */
public final class LocalGuards {
    private LocalGuards() {}

    /** Throws {@link ApiException} unless robots can evaluate {@code guards}. */
    public static void checkGuards(ControllerStateOrBuilder state, List<GuardSpec> guards) {
        if (!FeatureLevels.supportsHolds(state.getSettings())) {
            throw ApiException.conflict("local_guards needs feature level 7; upgrade every node first");
        }
        for (GuardSpec guard : guards) {
            Validation.require(
                    Metrics.getEventDefinition(state, guard.metric()).getId() != BuiltInMetrics.SILENCE,
                    "a local guard cannot count the metric 'silence', which only the servers observe");
            long minSeconds = (guard.count() - 1) * HoldLimits.MIN_INCIDENT_GAP_MILLIS / 1000;
            Validation.require(
                    guard.metric().equals(HoldLimits.FAILURE_METRIC) || guard.windowSeconds() >= minSeconds,
                    "the local guard of '%s' could never fire: count %d needs window_seconds of at least %d, because events are debounced"
                            .formatted(guard.metric(), guard.count(), minSeconds));
        }
    }

    /** Returns the policy's guards, and the specification's or else the default ones. */
    static List<LocalGuard> listGuards(ControllerStateOrBuilder state, RolloutRecord rollout) {
        if (!FeatureLevels.supportsHolds(state.getSettings()) || !Rollouts.isMonitored(rollout)) {
            return List.of();
        }
        StoredSpec spec = rollout.getSpec();
        return Stream.concat(
                        state.getAccess().getPolicy().getLocalGuardsList().stream(),
                        spec.hasLocalGuards() ? spec.getLocalGuards().getElementsList().stream() : streamDefaults(spec))
                .distinct()
                .map(guard -> LocalGuard.newBuilder()
                        .setDigest(rollout.getModel().getDigest())
                        .setMetric(guard.getMetric())
                        .setCount(guard.getCount())
                        .setWindowSeconds(guard.getWindowSeconds())
                        .build())
                .toList();
    }

    /** In shadow mode, nothing acts by itself unless the operator has stated it. */
    private static Stream<StoredGuard> streamDefaults(StoredSpec spec) {
        return Stream.concat(
                        Stream.of(HoldLimits.FAILURE_METRIC),
                        spec.getCriticalEventsList().stream().map(StoredSpec.CriticalEvent::getMetric))
                .filter(metric -> !spec.getShadow())
                .map(metric -> StoredGuard.newBuilder()
                        .setMetric(metric)
                        .setCount(GuardSpec.DEFAULT_COUNT)
                        .setWindowSeconds(GuardSpec.DEFAULT_WINDOW_SECONDS)
                        .build());
    }
}
