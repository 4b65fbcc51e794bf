package dev.koru.agent.local;

import dev.koru.agent.Agent;
import dev.koru.agent.fencing.HoldResult;
import dev.koru.api.Validation;
import dev.koru.protocol.Components;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.Hold;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.util.HexFormat;
import java.util.Set;
import java.util.TreeSet;

/** Places the hold of one request, and answers once it is durable or the disk is overdue. Confined to the agent's event loop. */
final class HoldResponder {
    private static final long SAVE_TIMEOUT_MILLIS = 10_000;

    private HoldResponder() {}

    static void placeHold(Agent agent, EventLoop eventLoop, SocketClient client, String component, String reason) {
        Validation.require(
                Components.findStatus(agent.getStatus(), component).isPresent(),
                "the agent has no component " + Validation.quote(component) + listComponents(agent));
        HoldResult result = agent.placeHold(Hold.newBuilder()
                .setSource(Hold.Source.SOURCE_ROBOT_COMMAND)
                .setComponent(component)
                .setReason(reason)
                .build());
        if (result.outcome() == HoldResult.Outcome.NOT_ASSIGNED) {
            throw new IllegalArgumentException("the robot runs no model that it could leave" + listComponents(agent));
        }
        DeadlineTimer timeout =
                new DeadlineTimer(eventLoop, () -> client.send(createResponse(agent, component, result, false)));
        timeout.setDelay(SAVE_TIMEOUT_MILLIS);
        agent.saveHolds(component, () -> {
            if (timeout.isPending()) {
                timeout.cancel();
                client.send(createResponse(agent, component, result, true));
            }
        });
    }

    private static String listComponents(Agent agent) {
        Set<String> names =
                new TreeSet<>(agent.getStatus().getComponentStatusesMap().keySet());
        return names.isEmpty() ? "" : ". Its components beside main are " + String.join(", ", names);
    }

    private static ControlResponse.Held createResponse(
            Agent agent, String component, HoldResult result, boolean saved) {
        long heldModelId = ModelDigests.toModelId(result.hold().getDigest());
        long fallbackModelId = Components.findStatus(agent.getStatus(), component)
                .orElseThrow()
                .getKnownGoodModelId();
        return new ControlResponse.Held(
                HexFormat.of().toHexDigits(result.hold().getHoldId()),
                result.outcome() == HoldResult.Outcome.HELD,
                saved,
                HexFormat.of().toHexDigits(heldModelId),
                agent.findModelName(heldModelId).orElse(null),
                HexFormat.of().toHexDigits(fallbackModelId),
                agent.findModelName(fallbackModelId).orElse(null));
    }
}
