package dev.koru.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The root keys of a cluster, stored under {@code authority} and {@code operator} in the cluster directory. */
public record ClusterAuthority(CertificateAuthority nodes, CertificateAuthority robots, Identity operator) {
    public static final Duration ROBOT_VALIDITY = Duration.ofDays(365);
    /** With the backdating, this is below Apple's limit of 825 days. */
    private static final Duration NODE_VALIDITY = Duration.ofDays(820);

    private static final String DIRECTORY_NAME = "authority";

    public static ClusterAuthority create() {
        return new ClusterAuthority(
                CertificateAuthority.create("Koru node CA"),
                CertificateAuthority.create("Koru robot CA"),
                CertificateAuthority.create("Koru operator").root());
    }

    public static ClusterAuthority load(Path clusterDirectory) throws IOException {
        Path directory = clusterDirectory.resolve(DIRECTORY_NAME);
        return new ClusterAuthority(
                new CertificateAuthority(Identity.load(directory, TrustRoots.NODE_FILE_NAME)),
                new CertificateAuthority(Identity.load(directory, TrustRoots.ROBOT_FILE_NAME)),
                Credentials.loadOperator(clusterDirectory).identity());
    }

    public void save(Path clusterDirectory) throws IOException {
        Path directory = clusterDirectory.resolve(DIRECTORY_NAME);
        nodes.root().save(directory, TrustRoots.NODE_FILE_NAME);
        robots.root().save(directory, TrustRoots.ROBOT_FILE_NAME);
        getOperatorCredentials().save(Credentials.getOperatorDirectory(clusterDirectory));
    }

    /** Returns new root certificates for the same keys. */
    public ClusterAuthority reissueRoots() {
        return new ClusterAuthority(
                nodes.reissueRoot(),
                robots.reissueRoot(),
                new CertificateAuthority(operator).reissueRoot().root());
    }

    /** Writes the credentials of a node that is reached under {@code hosts}. It keeps the node's key if there is one. */
    public void saveNodeCredentials(Path directory, String nodeName, List<String> hosts, boolean isController)
            throws IOException {
        Identity identity;
        if (Files.exists(directory.resolve(Credentials.IDENTITY_FILE_NAME + ".key"))) {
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
        return new TrustRoots(nodes.root().certificate(), robots.root().certificate(), operator.certificate());
    }

    public Credentials getOperatorCredentials() {
        return new Credentials(operator, getTrustRoots());
    }

    public Credentials issueNodeCredentials(String nodeName, String host) {
        return new Credentials(nodes.issueIdentity(nodeName, List.of(host), NODE_VALIDITY), getTrustRoots());
    }

    public Credentials issueRobotCredentials(String robotName) {
        return new Credentials(robots.issueIdentity(robotName, List.of(), ROBOT_VALIDITY), getTrustRoots());
    }
}
