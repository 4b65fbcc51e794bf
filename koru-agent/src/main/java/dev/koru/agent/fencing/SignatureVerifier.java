package dev.koru.agent.fencing;

import com.google.protobuf.MessageLite;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.security.OrderSignatures;
import dev.koru.security.Signatures;
import dev.koru.security.TrustRoots;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/** Verifies the signatures of models and revert orders, and caches the results. Thread-safe, so the agents of one process share it. */
public final class SignatureVerifier {
    private static final int MAX_CACHED_RESULTS = 256;

    private final TrustRoots trustRoots;
    private final Map<MessageLite, Boolean> results = new ConcurrentHashMap<>();

    public SignatureVerifier(TrustRoots trustRoots) {
        this.trustRoots = trustRoots;
    }

    boolean isAuthentic(ModelManifest manifest) {
        return verifyOnce(manifest, () -> Signatures.isAuthentic(manifest, trustRoots));
    }

    boolean isAuthentic(RevertOrder order) {
        return verifyOnce(order, () -> OrderSignatures.isAuthentic(order, trustRoots));
    }

    private boolean verifyOnce(MessageLite message, BooleanSupplier verification) {
        if (results.size() > MAX_CACHED_RESULTS) {
            results.clear();
        }
        return results.computeIfAbsent(message, absent -> verification.getAsBoolean());
    }
}
