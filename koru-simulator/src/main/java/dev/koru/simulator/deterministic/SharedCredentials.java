package dev.koru.simulator.deterministic;

import dev.koru.agent.fencing.SignatureVerifier;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import dev.koru.security.RootRole;
import dev.koru.security.Signatures;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The keys of all seeds. Signatures are cached, because elliptic-curve operations would dominate a run. */
final class SharedCredentials {
    static final ClusterAuthority AUTHORITY = generateAuthority();
    static final Credentials NODE = generateUntil(
            () -> AUTHORITY.issueNodeCredentials("node", "node"),
            node -> hasUsualLength(node.identity().certificate()));
    static final SignatureVerifier VERIFIER = new SignatureVerifier(AUTHORITY.getTrustRoots());
    /** A signature has 70 to 72 bytes at random. One length keeps file sizes, and so torn writes, reproducible. */
    private static final int SIGNATURE_BYTES = 71;

    private static final int MIN_SERIAL_BITS = 120;

    private static final Map<List<Object>, String> SIGNATURES = new ConcurrentHashMap<>();

    private SharedCredentials() {}

    static String signModel(String digest) {
        return signModel(digest, AUTHORITY.operator());
    }

    static String signModel(String digest, Identity operator) {
        return SIGNATURES.computeIfAbsent(
                List.of(digest, operator),
                absent -> Base64.getEncoder()
                        .encodeToString(generateUntil(
                                        () -> Signatures.signModel(digest, operator),
                                        signature -> signature.size() == SIGNATURE_BYTES)
                                .toByteArray()));
    }

    /** Returns roots whose certificates have the same length in every process. */
    static ClusterAuthority generateAuthority() {
        return generateUntil(
                ClusterAuthority::create,
                authority -> Stream.of(RootRole.values())
                        .allMatch(role -> hasUsualLength(authority.getRoot(role).certificate())));
    }

    static boolean hasUsualLength(X509Certificate certificate) {
        return certificate.getSignature().length == SIGNATURE_BYTES
                && certificate.getSerialNumber().bitLength() >= MIN_SERIAL_BITS;
    }

    static <T> T generateUntil(Supplier<T> generator, Predicate<T> condition) {
        return Stream.generate(generator).filter(condition).findFirst().orElseThrow();
    }
}
