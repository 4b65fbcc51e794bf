package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.MutationContext;
import dev.koru.api.Validation;
import dev.koru.api.access.AccessApi;
import dev.koru.api.access.AuditEntry;
import dev.koru.api.access.AuditQuery;
import dev.koru.api.access.IdentityProvider;
import dev.koru.api.access.Role;
import dev.koru.api.access.TokenInfo;
import dev.koru.api.access.TokenRequest;
import dev.koru.api.client.OpenIdClient;
import dev.koru.api.fleet.Selector;
import dev.koru.api.json.Json;
import dev.koru.controller.proto.ChangeAccess;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.StoredIdentityProvider;
import dev.koru.controller.proto.TokenRecord;
import dev.koru.controller.replica.TokenCache;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.StoredDocuments;
import dev.koru.controller.state.TrustControl;
import dev.koru.protocol.Components;
import dev.koru.protocol.FeatureLevels;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Implements tokens, identity providers and the audit log. */
public final class AccessService implements AccessApi {
    /** Saves each request with a JWT the decoding of the providers. */
    private record DecodedProviders(List<StoredIdentityProvider> stored, List<IdentityProvider> providers) {}

    private final RequestExecutor requests;
    private final TokenCache tokenCache;
    private volatile DecodedProviders decodedProviders = new DecodedProviders(List.of(), List.of());

    public AccessService(RequestExecutor requests, TokenCache tokenCache) {
        this.requests = requests;
        this.tokenCache = tokenCache;
    }

    /** Only the leader can deny that a token exists, because another replica may not have applied its creation yet. */
    @Override
    public CompletableFuture<Optional<TokenInfo>> findToken(String secretSha256) {
        Predicate<TokenRecord> hasSecret = token -> token.getSecretSha256().equals(secretSha256);
        Optional<TokenInfo> applied =
                selectTokens(tokenCache.getTokens(), hasSecret).findFirst();
        return applied.isPresent()
                ? CompletableFuture.completedFuture(applied)
                : requests.readState()
                        .thenApply(state ->
                                selectTokens(state.getTokensList(), hasSecret).findFirst());
    }

    @Override
    public CompletableFuture<TokenInfo> confirmToken(String name) {
        return requests.readState()
                .thenApply(state -> selectTokens(
                                state.getTokensList(), token -> token.getName().equals(name) && !token.getRevoked())
                        .findFirst()
                        .orElseThrow(ApiException::unauthenticated));
    }

    @Override
    public CompletableFuture<TokenInfo> createToken(MutationContext context, TokenRequest request) {
        TokenRecord.Builder token = TokenRecord.newBuilder()
                .setName(request.name())
                .setRole(request.role().name())
                .setSecretSha256(request.secretSha256());
        String detail = "role " + Json.formatEnum(request.role());
        if (request.expiresAt() != null) {
            token.setExpiryEpochMillis(request.expiresAt().toEpochMilli());
            detail += ", expires at " + request.expiresAt();
        }
        Selector selector = request.selector();
        if (selector != null) {
            StoredDocuments.writeDocument(selector, token.getSelectorBuilder());
            detail += ", selector " + StoredDocuments.formatAuditDetail(selector);
        }
        if (!request.components().isEmpty()) {
            token.addAllComponents(request.components());
            detail += ", components " + request.components();
        }
        Command.Builder command = requests.createCommand(context, "token.create", request.name(), detail)
                .setCreateToken(token);
        CompletableFuture<ControllerState> saved =
                requests.checkAndSave(command, state -> checkRequest(state, request));
        // The audit record omits the digest, so the idempotency check cannot tell requests apart by it.
        return saved.thenApply(state -> selectTokens(
                        state.getTokensList(),
                        existing -> existing.getName().equals(request.name())
                                && existing.getSecretSha256().equals(request.secretSha256()))
                .findFirst()
                .orElseThrow(() -> ApiException.conflict(
                        "token '" + request.name() + "' was created under this idempotency key with another secret")));
    }

    @Override
    public CompletableFuture<TokenInfo> revokeToken(MutationContext context, String name) {
        return requests.saveCommand(requests.createCommand(context, "token.revoke", name, "")
                        .setRevokeToken(name))
                .thenApply(state -> selectTokens(
                                state.getTokensList(), token -> token.getName().equals(name))
                        .findFirst()
                        .orElseThrow());
    }

    @Override
    public CompletableFuture<List<TokenInfo>> listTokens() {
        return requests.readState()
                .thenApply(state -> selectTokens(state.getTokensList(), token -> !TrustControl.isEmergencyKey(token))
                        .toList());
    }

    @Override
    public CompletableFuture<List<IdentityProvider>> listProviders() {
        return requests.readState()
                .thenApply(state -> readProviders(state.getAccess().getIdentityProvidersList()));
    }

    @Override
    public CompletableFuture<List<IdentityProvider>> listAppliedProviders() {
        List<StoredIdentityProvider> stored = tokenCache.getProviders();
        DecodedProviders decoded = decodedProviders;
        if (!decoded.stored.equals(stored)) {
            decoded = new DecodedProviders(stored, readProviders(stored));
            decodedProviders = decoded;
        }
        return CompletableFuture.completedFuture(decoded.providers);
    }

    @Override
    public CompletableFuture<IdentityProvider> setProvider(MutationContext context, IdentityProvider provider) {
        Command.Builder command = requests.createCommand(
                        context, "identity_provider.set", provider.name(), StoredDocuments.formatAuditDetail(provider))
                .setChangeAccess(ChangeAccess.newBuilder()
                        .setSetIdentityProvider(
                                StoredDocuments.writeDocument(provider, StoredIdentityProvider.newBuilder())));
        return requests.checkAndSave(command, state -> {
                    checkProviderSupport(state);
                    provider.rules().forEach(rule -> checkComponentNames(rule.components()));
                    Optional.ofNullable(provider.caCertificatePem()).ifPresent(OpenIdClient::parseTrust);
                })
                .thenApply(saved -> provider);
    }

    @Override
    public CompletableFuture<List<IdentityProvider>> deleteProvider(MutationContext context, String name) {
        Command.Builder command = requests.createCommand(context, "identity_provider.delete", name, "")
                .setChangeAccess(ChangeAccess.newBuilder().setDeleteIdentityProvider(name));
        return requests.checkAndSave(command, AccessService::checkProviderSupport)
                .thenApply(state -> readProviders(state.getAccess().getIdentityProvidersList()));
    }

    @Override
    public CompletableFuture<List<AuditEntry>> listAuditEntries(AuditQuery query) {
        return requests.readState().thenApply(state -> new AuditReader(state).listEntries(query));
    }

    static List<IdentityProvider> readProviders(List<StoredIdentityProvider> stored) {
        return stored.stream()
                .map(provider -> StoredDocuments.readDocument(provider, IdentityProvider.class))
                .toList();
    }

    private static void checkProviderSupport(ControllerState state) {
        if (!FeatureLevels.supportsIdentityProviders(state.getSettings())) {
            throw ApiException.conflict("an identity provider needs feature level 7; upgrade every node first");
        }
    }

    private static void checkRequest(ControllerState state, TokenRequest request) {
        if ((request.role() == Role.APPROVER || !request.components().isEmpty())
                && !FeatureLevels.supportsTeamTokens(state.getSettings())) {
            throw ApiException.conflict(
                    "the role approver and a token with components need feature level 7; upgrade every node first");
        }
        checkComponentNames(request.components());
        Selector selector = request.selector();
        if (selector != null) {
            // Selecting refuses a value that no cohort has, which is most likely misspelled.
            Cohorts.selectCohorts(state.getInventory(), selector);
        }
    }

    /** A component need not exist yet, because its team registers the first model. */
    private static void checkComponentNames(List<String> components) {
        Validation.requireRange("the number of components", components.size(), 0, Components.MAX_COUNT);
        components.forEach(component -> Validation.require(
                Components.isValidName(component),
                "a component must have " + Components.NAME_RULE + ", but is " + Validation.quote(component)));
    }

    private static Stream<TokenInfo> selectTokens(List<TokenRecord> tokens, Predicate<TokenRecord> filter) {
        return tokens.stream()
                .filter(filter)
                .map(token -> new TokenInfo(
                        token.getName(),
                        Role.valueOf(token.getRole()),
                        Instant.ofEpochMilli(token.getOrigin().getEpochMillis()),
                        token.getOrigin().getActor(),
                        token.hasExpiryEpochMillis() ? Instant.ofEpochMilli(token.getExpiryEpochMillis()) : null,
                        token.getRevoked(),
                        token.hasSelector() ? StoredDocuments.readDocument(token.getSelector(), Selector.class) : null,
                        token.getComponentsList()));
    }
}
