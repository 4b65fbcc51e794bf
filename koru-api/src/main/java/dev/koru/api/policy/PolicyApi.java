package dev.koru.api.policy;

import dev.koru.api.MutationContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The policy and the signing keys. See {@link dev.koru.api.ControllerApi} for the threading and durability contract. */
public interface PolicyApi {
    CompletableFuture<Policy> getPolicy();

    /** Replaces the policy. Rollouts that have started keep their specifications. */
    CompletableFuture<Policy> setPolicy(MutationContext context, Policy policy);

    CompletableFuture<SigningKeyInfo> createSigningKey(MutationContext context, SigningKeyRequest request);

    /** Refuses further registrations, baselines and rollouts of the models that the key signed. */
    CompletableFuture<SigningKeyInfo> revokeSigningKey(MutationContext context, String name);

    CompletableFuture<List<SigningKeyInfo>> listSigningKeys();
}
