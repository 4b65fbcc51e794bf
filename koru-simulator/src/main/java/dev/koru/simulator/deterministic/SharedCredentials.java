package dev.koru.simulator.deterministic;

import dev.koru.agent.fencing.SignatureVerifier;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Credentials;
import dev.koru.security.Signatures;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The keys of all seeds. Signatures are cached, because elliptic-curve operations would dominate a run. */
final class SharedCredentials {
    static final ClusterAuthority AUTHORITY = ClusterAuthority.create();
    static final Credentials NODE = AUTHORITY.issueNodeCredentials("node", "node");
    static final SignatureVerifier VERIFIER = new SignatureVerifier(AUTHORITY.getTrustRoots());
    /** A signature has 70 to 72 bytes at random. One length keeps file sizes, and so torn writes, reproducible. */
    private static final int SIGNATURE_BYTES = 71;

    private static final Map<String, String> SIGNATURES = new ConcurrentHashMap<>();

    private SharedCredentials() {}

    static String signModel(String digest) {
        return SIGNATURES.computeIfAbsent(
                digest,
                absent -> Base64.getEncoder()
                        .encodeToString(Stream.generate(() -> Signatures.signModel(digest, AUTHORITY.operator()))
                                .filter(signature -> signature.size() == SIGNATURE_BYTES)
                                .findFirst()
                                .orElseThrow()
                                .toByteArray()));
    }
}
