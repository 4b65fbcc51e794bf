package dev.koru.controller.model;

import dev.koru.controller.proto.ChangePins;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.Commands;
import dev.koru.runtime.Environment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Ends the pins that have expired by the leader's wall clock. Without a leader, their leases end them. Runs on the replica's event loop. */
public final class PinDriver {
    private static final Duration REVIEW_PERIOD = Duration.ofSeconds(1);

    private final Environment environment;
    private final Replica replica;
    private CompletableFuture<?> proposal = CompletableFuture.allOf();

    public PinDriver(Environment environment, Replica replica) {
        this.environment = environment;
        this.replica = replica;
    }

    /** Thread-safe. */
    public void start() {
        replica.getEventLoop().scheduleRepeating(REVIEW_PERIOD, this::removeExpiredPin);
    }

    private void removeExpiredPin() {
        ControllerState state = replica.getState();
        if (state.getPinsCount() == 0 || !replica.canAppend() || !proposal.isDone()) {
            return;
        }
        state.getPinsList().stream()
                .filter(pin -> environment.getWallTime().toEpochMilli() >= pin.getExpiryEpochMillis())
                .findFirst()
                .ifPresent(pin -> proposal = replica.propose(Commands.createCommand(Commands.SYSTEM_ACTOR)
                        .setOperation(Commands.createOperation(
                                "robot.unpin",
                                state.getInventory().getTable().getRobotNames(pin.getRobotId()),
                                "the pin has expired"))
                        .setChangePins(ChangePins.newBuilder().addRemoved(pin))
                        .build()));
    }
}
