package dev.koru.agent.fencing;

import com.google.protobuf.MessageLite;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.SuspendOrder;
import dev.koru.security.Signatures;
import dev.koru.security.TrustRoots;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/** Verifies the operator's signatures and caches the results. Thread-safe, so the agents of one process share it. */
public final class SignatureVerifier {
    private static final int MAX_CACHED_RESULTS = 256;

    private final TrustRoots trustRoots;
    private final Map<MessageLite, Boolean> results = new ConcurrentHashMap<>();

    public SignatureVerifier(TrustRoots trustRoots) {
        this.trustRoots = trustRoots;
    }

    boolean isAuthentic(ModelManifest manifest) {
        return computeResult(manifest, () -> Signatures.isAuthentic(manifest, trustRoots));
    }

    boolean isAuthentic(SuspendOrder order) {
        return computeResult(order, () -> Signatures.isAuthentic(order, trustRoots));
    }

    private boolean computeResult(MessageLite message, BooleanSupplier verification) {
        if (results.size() > MAX_CACHED_RESULTS) {
            results.clear();
        }
        return results.computeIfAbsent(message, key -> verification.getAsBoolean());
    }
}
