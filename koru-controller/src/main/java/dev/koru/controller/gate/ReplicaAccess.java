package dev.koru.controller.gate;

import dev.koru.api.ApiException;
import dev.koru.controller.peer.Futures;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.replica.Replica;
import dev.koru.runtime.EventLoop;
import java.util.concurrent.CompletableFuture;

/** Lets the gates' event loop use the replica. Futures complete on the gates' loop. */
final class ReplicaAccess {
    private final Replica replica;
    private final EventLoop gateLoop;
    private volatile boolean appending;
    private volatile boolean actingOnAlarms;

    ReplicaAccess(Replica replica, EventLoop gateLoop) {
        this.replica = replica;
        this.gateLoop = gateLoop;
    }

    /** Call it on the replica's event loop. */
    void captureRole() {
        appending = replica.canAppend();
        actingOnAlarms = replica.mayActOnAlarm();
    }

    boolean canAppend() {
        return appending;
    }

    boolean mayActOnAlarm() {
        return actingOnAlarms;
    }

    /** Fails instead of holding {@code command} for a takeover wait, so that an advance rests on current data. */
    CompletableFuture<ControllerState> propose(Command command) {
        return Futures.startOn(
                        replica.getEventLoop(),
                        () -> replica.canAppend()
                                ? replica.propose(command)
                                : CompletableFuture.<ControllerState>failedFuture(
                                        ApiException.conflict("this replica is no longer the leader")))
                .whenCompleteAsync((state, failure) -> {}, gateLoop);
    }

    void revert(Command command) {
        replica.getEventLoop().execute(() -> replica.revert(command));
    }
}
