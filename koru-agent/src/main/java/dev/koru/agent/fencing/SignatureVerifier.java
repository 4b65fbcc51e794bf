package dev.koru.agent.fencing;

import com.google.protobuf.MessageLite;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.security.OrderSignatures;
import dev.koru.security.Signatures;
import dev.koru.security.TrustRoots;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** Verifies the signatures of models and revert orders, and caches the results. Thread-safe, so the agents of one process share it. */
public final class SignatureVerifier {
    private static final int MAX_CACHED_RESULTS = 256;

    private record State(TrustRoots trustRoots, Map<MessageLite, Boolean> results) {}

    private volatile State state;

    public SignatureVerifier(TrustRoots trustRoots) {
        state = new State(trustRoots, new ConcurrentHashMap<>());
    }

    /** Applies to what arrives from now on. A robot keeps the models and orders that it has verified. */
    public void setTrustRoots(TrustRoots trustRoots) {
        state = new State(trustRoots, new ConcurrentHashMap<>());
    }

    boolean isAuthentic(ModelManifest manifest) {
        return verifyOnce(manifest, trustRoots -> Signatures.isAuthentic(manifest, trustRoots));
    }

    boolean isAuthentic(RevertOrder order) {
        return verifyOnce(order, trustRoots -> OrderSignatures.isAuthentic(order, trustRoots));
    }

    private boolean verifyOnce(MessageLite message, Predicate<TrustRoots> verification) {
        State current = state;
        Map<MessageLite, Boolean> results = current.results;
        if (results.size() > MAX_CACHED_RESULTS) {
            results.clear();
        }
        return results.computeIfAbsent(message, absent -> verification.test(current.trustRoots));
    }
}
