package dev.koru.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;

/** The part of a {@link ClusterAuthority} that certifies nodes. It needs no operator key, which may be offline. */
public record CertificateIssuer(CertificateAuthority nodes, CertificateAuthority robots, X509Certificate operator) {
    /** With the backdating, this is below Apple's limit of 825 days. */
    private static final Duration NODE_VALIDITY = Duration.ofDays(820);

    private static final String DIRECTORY_NAME = "authority";

    public static boolean existsIn(Path clusterDirectory) {
        return Files.exists(clusterDirectory.resolve(DIRECTORY_NAME));
    }

    public static CertificateIssuer load(Path clusterDirectory) throws IOException {
        Path directory = clusterDirectory.resolve(DIRECTORY_NAME);
        return new CertificateIssuer(
                new CertificateAuthority(Identity.load(directory, TrustRoots.NODE_FILE_NAME)),
                new CertificateAuthority(Identity.load(directory, TrustRoots.ROBOT_FILE_NAME)),
                Identity.loadCertificate(
                        Credentials.getOperatorDirectory(clusterDirectory), TrustRoots.OPERATOR_FILE_NAME));
    }

    public void save(Path clusterDirectory) throws IOException {
        Path directory = clusterDirectory.resolve(DIRECTORY_NAME);
        nodes.root().save(directory, TrustRoots.NODE_FILE_NAME);
        robots.root().save(directory, TrustRoots.ROBOT_FILE_NAME);
        getTrustRoots().save(Credentials.getOperatorDirectory(clusterDirectory));
    }

    /** Writes the credentials of a node that is reached under {@code hosts}. It keeps the node's key if there is one. */
    public void saveNodeCredentials(Path directory, String nodeName, List<String> hosts, boolean isController)
            throws IOException {
        Identity identity;
        // An interrupted call leaves a key without its certificate.
        if (Files.exists(directory.resolve(Credentials.IDENTITY_FILE_NAME + ".key"))
                && Files.exists(directory.resolve(Credentials.IDENTITY_FILE_NAME + ".crt"))) {
            Identity previous = Identity.load(directory, Credentials.IDENTITY_FILE_NAME);
            identity = new Identity(
                    previous.privateKey(),
                    nodes.issueCertificate(nodeName, previous.certificate().getPublicKey(), hosts, NODE_VALIDITY));
        } else {
            identity = nodes.issueIdentity(nodeName, hosts, NODE_VALIDITY);
        }
        nodes.issueHostAuthority("Koru API CA", hosts).root().save(directory, ApiCertificates.AUTHORITY_FILE_NAME);
        new Credentials(identity, getTrustRoots()).save(directory);
        if (isController) {
            robots.root().save(directory, TrustRoots.ROBOT_FILE_NAME);
        }
    }

    public TrustRoots getTrustRoots() {
        return new TrustRoots(nodes.root().certificate(), robots.root().certificate(), operator);
    }

    public Credentials issueNodeCredentials(String nodeName, String host) {
        return new Credentials(nodes.issueIdentity(nodeName, List.of(host), NODE_VALIDITY), getTrustRoots());
    }
}
