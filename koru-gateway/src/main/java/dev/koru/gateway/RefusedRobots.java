package dev.koru.gateway;

import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.StableIds;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.Stamp;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;

/**
 * A robot that is retired, revoked or missing after a restore can still be running, so its rejection follows a directive with its last cohort's
 * revocations. That directive names no model to enter or download, and agents of every release obey it.
 */
final class RefusedRobots {
    private RefusedRobots() {}

    /** Returns empty if the sender of {@code hello} has the revocations already, or would reject this view's stamp. */
    static Optional<Directive> findDirective(FleetView view, String robotName, Hello hello) {
        Stamp highestStamp = hello.getHighestStamp();
        OptionalInt cohortId = view.findLastCohortId(robotName);
        if (cohortId.isEmpty() && hello.hasPromotion() && view.getGeneration() > 1) {
            cohortId =
                    StableIds.findCohortIds(
                                    view.getClusterView().fleet(),
                                    List.of(hello.getPromotion().getStableCohortId()))
                            .stream()
                            .mapToInt(Integer::intValue)
                            .findFirst();
        }
        if (cohortId.isEmpty() || view.isOlderThan(highestStamp)) {
            return Optional.empty();
        }
        CombinedState state = view.getCombinedState(cohortId.getAsInt(), DirectiveTracker.supportsComponents(hello));
        if (!Stamps.isOlder(highestStamp, view.getStatesStamp())
                && state.getOrders().isEmpty()) {
            return Optional.empty();
        }
        int robotId = view.findRobotId(robotName);
        return Optional.of(state.completeDirective(
                view.beginDirective(cohortId.getAsInt()),
                own -> selectRevocations(RevocationExemptions.applyToRobot(own.getMasked(), robotId))));
    }

    private static DesiredState selectRevocations(DesiredState desired) {
        List<Long> allowedModelIds = Stream.concat(
                        Stream.of(desired.getKnownGood()), desired.getFallbacksList().stream())
                .map(model -> ModelDigests.toModelId(model.getDigest()))
                .toList();
        return DesiredState.newBuilder()
                .addAllRevokedDigests(desired.getRevokedDigestsList())
                .addAllFormerRevokedModelIds(desired.getFormerRevokedModelIdsList().stream()
                        .filter(modelId -> !allowedModelIds.contains(modelId))
                        .toList())
                .build();
    }
}
