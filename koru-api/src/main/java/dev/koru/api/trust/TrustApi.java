package dev.koru.api.trust;

import dev.koru.api.MutationContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The rotation of root keys, and emergency keys. See {@link dev.koru.api.ControllerApi} for the threading and durability contract. */
public interface TrustApi {
    /** Answers from this node's own roots, without a majority. */
    CompletableFuture<TrustVersion> getVersion();

    CompletableFuture<TrustChainInfo> getChain();

    /** Saves the next version of the roots. Saving the current one again changes nothing. */
    CompletableFuture<TrustVersion> extendChain(MutationContext context, TrustChange change);

    /** Asks every node and every partition. */
    CompletableFuture<TrustStatus> getStatus();

    CompletableFuture<EmergencyKeyInfo> createEmergencyKey(MutationContext context, EmergencyKeyRequest request);

    CompletableFuture<EmergencyKeyInfo> revokeEmergencyKey(MutationContext context, String name);

    CompletableFuture<List<EmergencyKeyInfo>> listEmergencyKeys();
}
