package dev.koru.security;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The root keys of a cluster, stored under {@code authority} and {@code operator} in the cluster directory. */
public record ClusterAuthority(CertificateAuthority nodes, CertificateAuthority robots, Identity operator) {
    public static final Duration ROBOT_VALIDITY = Duration.ofDays(365);
    private static final Duration NODE_VALIDITY = Duration.ofDays(10 * 365);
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
