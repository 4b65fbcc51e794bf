package dev.koru.security;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** The root keys of a cluster, stored under {@code authority} and {@code operator} in the cluster directory. */
public record ClusterAuthority(CertificateAuthority nodes, CertificateAuthority robots, Identity operator) {
    public static final Duration ROBOT_VALIDITY = Duration.ofDays(365);

    public static ClusterAuthority create() {
        return new ClusterAuthority(
                CertificateAuthority.create("Koru node CA"),
                CertificateAuthority.create("Koru robot CA"),
                CertificateAuthority.create("Koru operator").root());
    }

    public static ClusterAuthority load(Path clusterDirectory) throws IOException {
        CertificateIssuer issuer = CertificateIssuer.load(clusterDirectory);
        return new ClusterAuthority(
                issuer.nodes(),
                issuer.robots(),
                Credentials.loadOperator(clusterDirectory).identity());
    }

    public void save(Path clusterDirectory) throws IOException {
        getIssuer().save(clusterDirectory);
        operator.save(Credentials.getOperatorDirectory(clusterDirectory), Credentials.IDENTITY_FILE_NAME);
    }

    public CertificateIssuer getIssuer() {
        return new CertificateIssuer(nodes, robots, operator.certificate());
    }

    /** Returns new root certificates for the same keys. */
    public ClusterAuthority reissueRoots() {
        return new ClusterAuthority(
                nodes.reissueRoot(),
                robots.reissueRoot(),
                new CertificateAuthority(operator).reissueRoot().root());
    }

    public TrustRoots getTrustRoots() {
        return getIssuer().getTrustRoots();
    }

    public Credentials getOperatorCredentials() {
        return new Credentials(operator, getTrustRoots());
    }

    public Credentials issueNodeCredentials(String nodeName, String host) {
        return getIssuer().issueNodeCredentials(nodeName, host);
    }

    public Credentials issueRobotCredentials(String robotName) {
        return new Credentials(robots.issueIdentity(robotName, List.of(), ROBOT_VALIDITY), getTrustRoots());
    }
}
