package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.rollout.GuardSpec;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.StoredGuard;
import dev.koru.controller.proto.StoredSpec;
import dev.koru.count.history.FleetHistory;
import dev.koru.gate.proto.GatePlan;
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
                        state.getAccess().getPolicy().getLocalGuardsList().stream()
                                .map(LocalGuards::convertGuard),
                        spec.hasLocalGuards()
                                ? spec.getLocalGuards().getElementsList().stream()
                                        .map(LocalGuards::convertGuard)
                                : streamDefaults(rollout))
                .distinct()
                .map(guard -> guard.toBuilder()
                        .setDigest(rollout.getModel().getDigest())
                        .build())
                .toList();
    }

    /** Returns the default guards for the record of a new rollout. */
    public static List<LocalGuard> fitDefaults(
            ControllerStateOrBuilder state, StoredSpec spec, GatePlan plan, FleetHistory history) {
        return streamDefaultMetrics(spec)
                .filter(metric -> FeatureLevels.supportsHolds(state.getSettings()))
                .map(metric ->
                        DefaultGuards.fitGuard(Metrics.getDefinition(state, metric), plan.getCohortsList(), history))
                .toList();
    }

    /** Returns a sentence for the default guard of each critical metric. */
    public static List<String> describeDefaults(RolloutRecord rollout) {
        return rollout.getDefaultGuardsList().stream()
                .filter(guard -> guard.getFloodEventCount() > 0)
                .map(guard ->
                        "The default local guard holds a robot at %d events of %s within %d s, or %d incidents within %d s."
                                .formatted(
                                        guard.getFloodEventCount(),
                                        guard.getMetric(),
                                        HoldLimits.FLOOD_WINDOW_MILLIS / 1000,
                                        guard.getCount(),
                                        guard.getWindowSeconds()))
                .toList();
    }

    /** A rollout from before feature level 7, or one that was reconstructed, has no fitted guards. */
    private static Stream<LocalGuard> streamDefaults(RolloutRecord rollout) {
        return rollout.getDefaultGuardsCount() > 0
                ? rollout.getDefaultGuardsList().stream()
                : streamDefaultMetrics(rollout.getSpec()).map(DefaultGuards::createGuard);
    }

    /** In shadow mode, nothing acts by itself unless the operator has stated it. */
    private static Stream<String> streamDefaultMetrics(StoredSpec spec) {
        return Stream.concat(
                        Stream.of(HoldLimits.FAILURE_METRIC),
                        spec.getCriticalEventsList().stream().map(StoredSpec.CriticalEvent::getMetric))
                .filter(metric -> !spec.getShadow() && !spec.hasLocalGuards())
                .distinct();
    }

    private static LocalGuard convertGuard(StoredGuard guard) {
        return LocalGuard.newBuilder()
                .setMetric(guard.getMetric())
                .setCount(guard.getCount())
                .setWindowSeconds(guard.getWindowSeconds())
                .build();
    }
}
