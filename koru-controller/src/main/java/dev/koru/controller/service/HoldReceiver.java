package dev.koru.controller.service;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.HoldRecorder;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.protocol.wire.HoldReports;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Saves the holds that gateways report, with one pending log entry per gateway. Runs on the replica's event loop. */
final class HoldReceiver {
    private final Replica replica;
    private final Set<String> pendingGatewayNames = new HashSet<>();

    HoldReceiver(Replica replica) {
        this.replica = replica;
    }

    /** The gateway repeats {@code reports} until it has an answer. */
    void saveHolds(NodeSession session, HoldReports reports) {
        if (!replica.canAppend() || !pendingGatewayNames.add(session.getPeerName())) {
            return;
        }
        ControllerState state = replica.getState();
        var unused = HoldRecorder.createCommand(state, reports)
                .map(replica::propose)
                .orElseGet(() -> CompletableFuture.completedFuture(state))
                .whenComplete((saved, failure) -> {
                    pendingGatewayNames.remove(session.getPeerName());
                    if (failure == null) {
                        session.sendResponse(ControllerResponse.newBuilder()
                                .setSavedHoldBatchId(reports.getBatchId())
                                .build());
                    }
                });
    }
}
