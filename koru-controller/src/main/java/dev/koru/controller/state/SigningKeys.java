package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.controller.proto.AccessState;
import dev.koru.controller.proto.AccessStateOrBuilder;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ControllerStateOrBuilder;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.Origin;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.SigningKeyRecord;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.SigningKey;
import dev.koru.security.Signatures;
import dev.koru.security.TrustRoots;
import java.util.BitSet;
import java.util.stream.Stream;

/** The keys that may sign models besides the operator key. */
public final class SigningKeys {
    private static final int MAX_KEY_COUNT = 256;

    private SigningKeys() {}

    public static SigningKeyRecord getKey(AccessStateOrBuilder access, String name) {
        return access.getSigningKeys(getIndex(access, name));
    }

    /** Returns {@code manifest} with the signing key that made its signature, or unchanged if the operator key did. */
    public static ModelManifest identifySigner(ControllerState state, ModelManifest manifest, TrustRoots trustRoots) {
        ModelManifest signed = Stream.concat(
                        Stream.of(manifest),
                        state.getAccess().getSigningKeysList().stream()
                                .map(record -> manifest.toBuilder()
                                        .setSigningKey(record.getKey())
                                        .build()))
                .filter(candidate -> Signatures.hasTrustedSignature(candidate, trustRoots))
                .findFirst()
                .orElseThrow(() -> ApiException.invalid(
                        "signature is not this cluster's operator signature of the digest, nor that of a signing key"));
        checkSigner(state, signed);
        return signed;
    }

    /** Throws {@link ApiException} if a revoked key signed {@code model}. */
    public static void checkSigner(ControllerState state, ModelManifest model) {
        if (isSignerRevoked(state, model)) {
            throw ApiException.forbidden(
                    "model '%s' is signed with the revoked key '%s'; register it again with another key"
                            .formatted(model.getName(), model.getSigningKey().getName()));
        }
    }

    /** Pauses each running rollout of a model that a revoked key signed, so that the model reaches no further cohort. */
    static void pauseRollouts(Transaction transaction) {
        ControllerState.Builder state = transaction.getState();
        for (int index = 0; index < state.getRolloutsCount(); index++) {
            RolloutRecord rollout = state.getRollouts(index);
            if (rollout.getState() == RolloutRecord.State.RUNNING
                    && rollout.getModel().hasSigningKey()
                    && isSignerRevoked(state, getRegisteredManifest(state, rollout))) {
                transaction
                        .withReason("The model is signed with a revoked key.")
                        .saveDecision(
                                index,
                                rollout.toBuilder().setState(RolloutRecord.State.PAUSED),
                                DecisionRecord.Kind.PAUSE,
                                new BitSet());
            }
        }
    }

    /** A later registration can replace the signature with which the rollout started. */
    public static ModelManifest getRegisteredManifest(ControllerStateOrBuilder state, RolloutRecord rollout) {
        return Models.getModel(state, rollout.getModel().getDigest()).getManifest();
    }

    public static boolean isSignerRevoked(ControllerStateOrBuilder state, ModelManifest model) {
        return model.hasSigningKey()
                && getKey(state.getAccess(), model.getSigningKey().getName()).getRevoked();
    }

    static void createKey(AccessState.Builder access, SigningKey key, Origin origin) {
        for (SigningKeyRecord existing : access.getSigningKeysList()) {
            if (existing.getKey().getName().equals(key.getName())
                    || existing.getKey().getPublicKey().equals(key.getPublicKey())) {
                throw ApiException.conflict(
                        "signing key '" + existing.getKey().getName() + "' has the same name or public key");
            }
        }
        if (access.getSigningKeysCount() >= MAX_KEY_COUNT) {
            throw ApiException.conflict("the cluster has reached the limit of " + MAX_KEY_COUNT + " signing keys");
        }
        access.addSigningKeys(SigningKeyRecord.newBuilder().setKey(key).setOrigin(origin));
    }

    static void revokeKey(AccessState.Builder access, String name) {
        access.setSigningKeys(
                getIndex(access, name), getKey(access, name).toBuilder().setRevoked(true));
    }

    private static int getIndex(AccessStateOrBuilder access, String name) {
        return Lists.findIndex(
                        access.getSigningKeysList(),
                        record -> record.getKey().getName().equals(name))
                .orElseThrow(() -> ApiException.notFound("signing key " + Validation.quote(name) + " does not exist"));
    }
}
