package dev.koru.controller.service;

import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.Generations;
import dev.koru.controller.state.PartitionRecoveries;
import dev.koru.controller.state.RecoveryControl;
import dev.koru.controller.state.ReportedPromotions;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.protocol.wire.PartitionUpdate;
import dev.koru.protocol.wire.PromotionReports;
import dev.koru.protocol.wire.ViewUpdate;
import dev.koru.security.Credentials;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Saves what gateways, partitions and operators supply after a loss. Runs on the replica's event loop. */
public final class RecoveryHandler {

    private final Replica replica;
    private CompletableFuture<?> pendingRecovery = CompletableFuture.allOf();

    RecoveryHandler(Replica replica) {
        this.replica = replica;
    }

    void recoverRevocations(ViewUpdate superseded) {
        proposeIfDue(state -> RecoveryControl.createCommand(state, superseded));
    }

    void savePromotions(NodeSession session, PromotionReports reports) {
        ControllerState state = replica.getState();
        if (!replica.canAppend()) {
            return;
        }
        ReportedPromotions.createCommand(state, reports)
                .map(replica::propose)
                .orElseGet(() -> CompletableFuture.completedFuture(state))
                .thenRun(() -> session.sendResponse(ControllerResponse.newBuilder()
                        .setSavedPromotionReports(reports)
                        .build()));
    }

    void checkPartition(PartitionUpdate update) {
        proposeIfDue(
                state -> PartitionRecoveries.createCommand(state, update.getPartitionId(), update.getGeneration()));
    }

    void createAdminToken(NodeSession session, String secretSha256) {
        Command command = Generations.createAdminTokenCommand(secretSha256);
        CompletableFuture<String> savedName = session.getPeerName().equals(Credentials.AUTHORITY_PEER_NAME)
                ? replica.confirmAndPropose(command)
                        .handle((state, failure) ->
                                failure == null ? command.getCreateToken().getName() : "")
                : CompletableFuture.completedFuture("");
        savedName.thenAccept(name -> session.sendResponse(
                ControllerResponse.newBuilder().setAdminTokenName(name).build()));
    }

    /** The senders repeat their messages, so a skipped or failed proposal is made again. */
    private void proposeIfDue(Function<ControllerState, Optional<Command>> commandFactory) {
        if (replica.isLeader() && pendingRecovery.isDone()) {
            commandFactory.apply(replica.getState()).ifPresent(command -> pendingRecovery = replica.propose(command));
        }
    }
}
