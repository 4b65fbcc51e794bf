package dev.koru.agent.fencing;

import dev.koru.protocol.wire.ModelManifest;
import dev.koru.security.Signatures;
import dev.koru.security.TrustRoots;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Verifies the operator's signatures and caches the results. Thread-safe, so the agents of one process share it. */
public final class SignatureVerifier {
    private static final int MAX_CACHED_RESULTS = 256;

    private final TrustRoots trustRoots;
    private final Map<ModelManifest, Boolean> results = new ConcurrentHashMap<>();

    public SignatureVerifier(TrustRoots trustRoots) {
        this.trustRoots = trustRoots;
    }

    boolean isAuthentic(ModelManifest manifest) {
        if (results.size() > MAX_CACHED_RESULTS) {
            results.clear();
        }
        return results.computeIfAbsent(manifest, key -> Signatures.isAuthentic(key, trustRoots));
    }
}
