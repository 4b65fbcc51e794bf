package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.access.IdentityProvider;
import dev.koru.cluster.NodeContext;
import dev.koru.consensus.LogStatus;
import dev.koru.controller.peer.NodeReplicas;
import dev.koru.controller.replica.LoggedTokens;
import dev.koru.controller.replica.Replica;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.Stamp;
import dev.koru.security.Signatures;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Authorizes the repairs that work without a leader. A saved revocation is in the logs of a majority, so the most advanced
 * log of any majority has it. Without one, only the node authority's signature suffices. Runs on the replica's event loop.
 */
record RepairAuthorizer(NodeContext context, Replica replica, List<NodeReplicas> cluster) {
    void checkRequest(String path, String actor, @Nullable String signature) {
        if (signature == null) {
            checkToken(actor);
        } else if (!Signatures.isAuthenticRepair(path, signature, context.trustRoots())) {
            throw ApiException.forbidden("authority_signature is not the node authority's signature of " + path);
        }
    }

    private void checkToken(String actor) {
        if (IdentityProvider.isExternalActor(actor)) {
            throw ApiException.forbidden(
                    "a repair needs an API token or authority_signature, because no leader confirms the rules of an identity provider");
        }
        if (LoggedTokens.mayBeRevoked(replica, actor)) {
            throw ApiException.unauthenticated();
        }
        LogStatus log = replica.getLogStatus();
        Stamp ownStamp = Stamp.newBuilder()
                .setGeneration(log.generation())
                .setEpoch(log.lastTerm())
                .setIndex(log.lastIndex())
                .build();
        cluster.stream()
                .filter(node -> Stamps.isOlder(ownStamp, node.getLastControllerStamp()))
                .reduce((first, second) ->
                        Stamps.isOlder(first.getLastControllerStamp(), second.getLastControllerStamp())
                                ? second
                                : first)
                .ifPresent(mostAdvanced -> {
                    throw ApiException.notLeader(
                            NodeSpecs.toSpec(mostAdvanced.node()).toUrl());
                });
        long answerCount = cluster.stream()
                .filter(node -> node.hasVotingController()
                        && log.getVoterNames().contains(node.node().getName()))
                .count();
        // A halted replica cannot read its unapplied entries.
        if (2 * answerCount <= log.getVoterNames().size() || log.participation() == LogStatus.Participation.HALTED) {
            throw new ApiException(
                    ErrorCode.NO_MAJORITY,
                    "no majority of the controllers answers to confirm the token, so the request needs authority_signature;"
                            + " 'koru node' adds it if the cluster directory has authority/");
        }
    }
}
