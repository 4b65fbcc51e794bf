package dev.koru.controller.state;

import com.google.protobuf.ByteString;
import dev.koru.api.ApiException;
import dev.koru.controller.proto.ChangeAccess;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ModelRecord;
import dev.koru.controller.proto.TokenRecord;
import dev.koru.protocol.wire.TrustChain;
import dev.koru.security.RootChain;
import dev.koru.security.Signatures;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Applies the commands on root keys and emergency keys. */
public final class TrustControl {
    private TrustControl() {}

    public static ChangeAccess createChange(RootChain chain) {
        return ChangeAccess.newBuilder().setTrustChain(chain.getMessage()).build();
    }

    public static boolean isEmergencyKey(TokenRecord token) {
        return !token.getEmergencyKeyIssuer().isEmpty();
    }

    /** Returns the endorsed digests of the models that a robot may still need, also after a restore. */
    public static List<String> listModelDigests(ControllerState state) {
        Set<String> recalled = Set.copyOf(Models.listRecalledDigests(state));
        return Stream.concat(
                        state.getModelsList().stream().map(ModelRecord::getManifest),
                        state.getAnnouncedModelsList().stream())
                .filter(model -> !recalled.contains(model.getDigest()))
                .map(Signatures::computeEndorsedDigest)
                .distinct()
                .toList();
    }

    public static List<ByteString> listSigningKeys(ControllerState state) {
        return state.getAccess().getSigningKeysList().stream()
                .filter(record -> !record.getRevoked())
                .map(record -> record.getKey().getPublicKey())
                .toList();
    }

    /** Of two concurrent changes, only the first continues the saved chain. */
    static void extendChain(Transaction transaction, TrustChain chain) {
        ControllerState.Builder state = transaction.getState();
        TrustChain saved = state.getSettings().getTrustChain();
        if (!RootChain.startsWith(chain, saved)) {
            throw ApiException.conflict(
                    "the chain does not continue the saved trust version " + saved.getDocumentsCount());
        }
        state.setSettings(state.getSettings().toBuilder().setTrustChain(chain));
    }

    /** Certifying an unrevoked key again, as after a rotation, only updates its issuer. */
    static void saveEmergencyKey(Transaction transaction, TokenRecord key) {
        ControllerState.Builder state = transaction.getState();
        Lists.findIndex(
                        state.getTokensList(),
                        token -> token.getName().equals(key.getName()) && isEmergencyKey(token) && !token.getRevoked())
                .ifPresentOrElse(
                        index -> state.setTokens(
                                index,
                                state.getTokens(index).toBuilder().setEmergencyKeyIssuer(key.getEmergencyKeyIssuer())),
                        () -> AccessControl.createToken(transaction, key));
    }

    /** Only a gateway that had not learned of the retirement can have accepted such an order. */
    static void checkOrderSigner(Command command) {
        if (command.getHasRetiredSigner()) {
            throw ApiException.forbidden("the order is signed with a retired operator key");
        }
    }
}
