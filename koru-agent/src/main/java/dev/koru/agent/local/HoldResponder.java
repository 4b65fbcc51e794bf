package dev.koru.agent.local;

import dev.koru.agent.Agent;
import dev.koru.agent.fencing.HoldResult;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.Hold;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.util.HexFormat;

/** Places the hold of one request, and answers once it is durable or the disk is overdue. Confined to the agent's event loop. */
final class HoldResponder {
    private static final long SAVE_TIMEOUT_MILLIS = 10_000;

    private HoldResponder() {}

    static void placeHold(Agent agent, EventLoop eventLoop, SocketClient client, ControlRequest.PlaceHold request) {
        HoldResult result = agent.placeHold(Hold.newBuilder()
                .setSource(Hold.Source.SOURCE_ROBOT_COMMAND)
                .setReason(request.reason())
                .build());
        if (result.outcome() == HoldResult.Outcome.NOT_ASSIGNED) {
            throw new IllegalArgumentException("the robot runs no model that it could leave");
        }
        DeadlineTimer timeout = new DeadlineTimer(eventLoop, () -> client.send(createResponse(agent, result, false)));
        timeout.setDelay(SAVE_TIMEOUT_MILLIS);
        agent.saveHolds("", () -> {
            if (timeout.isPending()) {
                timeout.cancel();
                client.send(createResponse(agent, result, true));
            }
        });
    }

    private static ControlResponse.Held createResponse(Agent agent, HoldResult result, boolean saved) {
        long heldModelId = ModelDigests.toModelId(result.hold().getDigest());
        long fallbackModelId = agent.getStatus().getKnownGoodModelId();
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
