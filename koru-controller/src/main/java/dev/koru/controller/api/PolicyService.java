package dev.koru.controller.api;

import com.google.protobuf.ByteString;
import dev.koru.api.MutationContext;
import dev.koru.api.Validation;
import dev.koru.api.policy.Policy;
import dev.koru.api.policy.PolicyApi;
import dev.koru.api.policy.SigningKeyInfo;
import dev.koru.api.policy.SigningKeyRequest;
import dev.koru.controller.policy.Policies;
import dev.koru.controller.proto.ChangeAccess;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ModelRecord;
import dev.koru.controller.proto.SigningKeyRecord;
import dev.koru.controller.proto.StoredPolicy;
import dev.koru.controller.state.AccessControl;
import dev.koru.controller.state.Enrollments;
import dev.koru.controller.state.LocalGuards;
import dev.koru.controller.state.Metrics;
import dev.koru.controller.state.SigningKeys;
import dev.koru.controller.state.StoredDocuments;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.SigningKey;
import dev.koru.security.Pem;
import dev.koru.security.Signatures;
import dev.koru.security.TrustRoots;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Implements the policy and the signing keys. */
public final class PolicyService implements PolicyApi {
    private final RequestExecutor requests;
    private final Supplier<TrustRoots> trustRoots;

    public PolicyService(RequestExecutor requests, Supplier<TrustRoots> trustRoots) {
        this.requests = requests;
        this.trustRoots = trustRoots;
    }

    @Override
    public CompletableFuture<Policy> getPolicy() {
        return requests.readState().thenApply(Policies::getPolicy);
    }

    @Override
    public CompletableFuture<Policy> setPolicy(MutationContext context, Policy policy) {
        Command.Builder command = requests.createCommand(
                        context, "policy.set", "policy", StoredDocuments.formatAuditDetail(policy))
                .setChangeAccess(ChangeAccess.newBuilder()
                        .setPolicy(StoredDocuments.writeDocument(policy, StoredPolicy.newBuilder())));
        return requests.checkAndSave(command, state -> checkNames(state, policy))
                .thenApply(saved -> policy);
    }

    @Override
    public CompletableFuture<SigningKeyInfo> createSigningKey(MutationContext context, SigningKeyRequest request) {
        return requests.readState()
                .thenCompose(state -> {
                    byte[] publicKey = EnrollmentService.parseField(
                                    "public_key_pem", request.publicKeyPem(), Pem::parsePublicKey)
                            .getEncoded();
                    SigningKey key = SigningKey.newBuilder()
                            .setName(request.name())
                            .setPublicKey(ByteString.copyFrom(publicKey))
                            .setSignature(ByteString.copyFrom(EnrollmentService.<byte[]>parseField(
                                    "signature", request.signature(), Base64.getDecoder()::decode)))
                            .build();
                    Validation.require(
                            Signatures.isAuthentic(key, trustRoots.get()),
                            "signature is not this cluster's operator signature of the key");
                    return requests.saveCommand(requests.createCommand(
                                    context,
                                    "signing_key.create",
                                    request.name(),
                                    Enrollments.DETAIL_PREFIX + ModelDigests.computeDigest(publicKey))
                            .setChangeAccess(ChangeAccess.newBuilder().setCreateSigningKey(key)));
                })
                .thenApply(state -> describeKey(state, request.name()));
    }

    @Override
    public CompletableFuture<SigningKeyInfo> revokeSigningKey(MutationContext context, String name) {
        return requests.saveCommand(requests.createCommand(context, "signing_key.revoke", name, "")
                        .setChangeAccess(ChangeAccess.newBuilder().setRevokeSigningKey(name)))
                .thenApply(state -> describeKey(state, name));
    }

    @Override
    public CompletableFuture<List<SigningKeyInfo>> listSigningKeys() {
        return requests.readState()
                .thenApply(state -> state.getAccess().getSigningKeysList().stream()
                        .map(record -> describeKey(state, record.getKey().getName()))
                        .toList());
    }

    private static void checkNames(ControllerState state, Policy policy) {
        policy.requiredMetrics().forEach(name -> Metrics.getDefinition(state, name));
        if (!policy.localGuards().isEmpty()) {
            LocalGuards.checkGuards(state, policy.localGuards());
        }
        Stream.concat(policy.overrideTokens().stream(), policy.shadowTokens().stream())
                .forEach(name -> Validation.require(
                        AccessControl.findToken(state, name).isPresent()
                                || AccessService.readProviders(state.getAccess().getIdentityProvidersList()).stream()
                                        .anyMatch(provider -> name.startsWith(provider.formatActor(""))),
                        "token " + Validation.quote(name) + " does not exist"));
    }

    private static SigningKeyInfo describeKey(ControllerState state, String name) {
        SigningKeyRecord record = SigningKeys.getKey(state.getAccess(), name);
        return new SigningKeyInfo(
                name,
                Instant.ofEpochMilli(record.getOrigin().getEpochMillis()),
                record.getOrigin().getActor(),
                record.getRevoked(),
                state.getModelsList().stream()
                        .map(ModelRecord::getManifest)
                        .filter(model -> model.getSigningKey().getName().equals(name))
                        .map(ModelManifest::getName)
                        .toList());
    }
}
