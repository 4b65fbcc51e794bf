package dev.koru.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The certificates of a node's HTTPS server at one time.
 *
 * <p>A node issues its own certificate, from an intermediate authority that is limited to the node's hosts. So the
 * certificate can be short-lived and is renewed without the root key, which stays with the operator.
 *
 * @param node chains to the cluster's node CA
 * @param company the content of {@code api.crt} and {@code api.key}, if present
 */
public record ApiCertificates(
        ServerCertificate node, @Nullable ServerCertificate company) {
    static final String AUTHORITY_FILE_NAME = "api-ca";
    private static final String COMPANY_FILE_NAME = "api";
    private static final Duration VALIDITY = Duration.ofDays(365);
    private static final Duration RENEWAL_AGE = Duration.ofDays(30);

    /**
     * Reads a credentials directory, unless {@code keyring} has keys under a later root. Without an intermediate authority, the node
     * presents its identity certificate. The chain also leads to every earlier root, so a rotation disconnects no client.
     */
    public static ApiCertificates load(Path directory, NodeKeyring keyring, Instant now) throws IOException {
        Identity identity = selectKey(directory, Credentials.IDENTITY_FILE_NAME, keyring.identities(), keyring)
                .orElse(keyring.identities().get(0));
        ServerCertificate node = new ServerCertificate(identity.privateKey(), List.of(identity.certificate()));
        Identity authority = selectKey(directory, AUTHORITY_FILE_NAME, keyring.apiAuthorities(), keyring)
                .orElse(null);
        if (authority != null) {
            // Verifiers apply name constraints to a common name that has the form of a host name, so this one has a
            // space.
            X509Certificate leaf = new CertificateAuthority(authority)
                    .issueCertificate("Koru API", node.getLeaf().getPublicKey(), node.listHosts(), now, VALIDITY);
            node = new ServerCertificate(node.privateKey(), List.of(leaf, authority.certificate()));
        }
        List<X509Certificate> chain = new ArrayList<>(node.chain());
        chain.addAll(keyring.trustRoots().chain().listCrossCertificates(chain.get(chain.size() - 1)));
        return new ApiCertificates(
                new ServerCertificate(node.privateKey(), List.copyOf(chain)),
                hasFiles(directory, COMPANY_FILE_NAME) ? loadFiles(directory, COMPANY_FILE_NAME) : null);
    }

    /** Returns a value that changes whenever {@link #load} should be repeated: with any file, and with each renewal period. */
    public static List<Long> computeVersion(Path directory, Instant now) {
        List<Long> version = new ArrayList<>(List.of(now.getEpochSecond() / RENEWAL_AGE.toSeconds()));
        for (String name : List.of(Credentials.IDENTITY_FILE_NAME, AUTHORITY_FILE_NAME, COMPANY_FILE_NAME)) {
            version.add(directory.resolve(name + ".crt").toFile().lastModified());
            version.add(directory.resolve(name + ".key").toFile().lastModified());
        }
        return version;
    }

    public Instant getFirstExpiry() {
        return Stream.concat(Stream.of(node), Stream.ofNullable(company))
                .map(certificate -> certificate.getLeaf().getNotAfter().toInstant())
                .min(Comparator.naturalOrder())
                .orElseThrow();
    }

    /** Prefers the newest root, and then the files, which a reissue replaces. */
    private static Optional<Identity> selectKey(
            Path directory, String name, List<Identity> rotatedKeys, NodeKeyring keyring) throws IOException {
        List<Identity> keys = new ArrayList<>(rotatedKeys);
        if (hasFiles(directory, name)) {
            ServerCertificate stored = loadFiles(directory, name);
            keys.add(0, new Identity(stored.privateKey(), stored.getLeaf()));
        }
        return keyring.trustRoots().listTrusted(RootRole.NODE).stream()
                .flatMap(root -> NodeKeyring.findIssuedKey(keys, root).stream())
                .findFirst()
                .or(() -> keys.stream().findFirst());
    }

    private static boolean hasFiles(Path directory, String name) {
        return Files.exists(directory.resolve(name + ".crt")) || Files.exists(directory.resolve(name + ".key"));
    }

    private static ServerCertificate loadFiles(Path directory, String name) throws IOException {
        return ServerCertificate.load(directory.resolve(name + ".crt"), directory.resolve(name + ".key"));
    }
}
