package dev.koru.api.access;

import dev.koru.api.MutationContext;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Access control operations. See {@link dev.koru.api.ControllerApi} for the threading and durability contract. */
public interface AccessApi {
    /**
     * Finds the token whose secret has the digest {@code secretSha256}, valid or not. Every replica finds the tokens in
     * its applied state, with or without a majority. Only the leader answers that a token does not exist.
     */
    CompletableFuture<Optional<TokenInfo>> findToken(String secretSha256);

    /** Describes a token once a majority has confirmed that it is not revoked. */
    CompletableFuture<TokenInfo> confirmToken(String name);

    CompletableFuture<TokenInfo> createToken(MutationContext context, TokenRequest request);

    /** Revokes a token. The last admin token without an expiry cannot be revoked. */
    CompletableFuture<TokenInfo> revokeToken(MutationContext context, String name);

    CompletableFuture<List<TokenInfo>> listTokens();

    CompletableFuture<List<IdentityProvider>> listProviders();

    /** Lists the providers that this replica has last applied. It needs no majority, and completes at once. */
    CompletableFuture<List<IdentityProvider>> listAppliedProviders();

    /** Adds a provider, or replaces the one with the same name. */
    CompletableFuture<IdentityProvider> setProvider(MutationContext context, IdentityProvider provider);

    /** Returns the remaining providers. */
    CompletableFuture<List<IdentityProvider>> deleteProvider(MutationContext context, String name);

    /** Lists saved mutations of every kind in log order. */
    CompletableFuture<List<AuditEntry>> listAuditEntries(AuditQuery query);
}
