package dev.koru.security;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The root keys of a cluster, stored under {@code authority} and {@code operator} in the cluster directory. */
public record ClusterAuthority(
        CertificateAuthority nodes, CertificateAuthority robots, Identity operator, RootChain chain) {
    public static final Duration ROBOT_VALIDITY = Duration.ofDays(365);

    /** The certificate name of every operator key. It is no valid name of an emergency key. */
    public static final String OPERATOR_NAME = "Koru operator";

    /** Nothing checks the dates of an emergency key. It ends with its revocation, or with its root. */
    private static final Duration EMERGENCY_KEY_VALIDITY = Duration.ofDays(20 * 365);

    /** Creates the authority of a cluster that has never rotated a root. */
    public ClusterAuthority(CertificateAuthority nodes, CertificateAuthority robots, Identity operator) {
        this(nodes, robots, operator, RootChain.EMPTY);
    }

    /** Returns the credentials with which the person {@code name} can suspend rollouts, and do nothing else. */
    public static Credentials issueEmergencyKey(Credentials operator, String name) {
        return new Credentials(
                new CertificateAuthority(operator.identity()).issueIdentity(name, List.of(), EMERGENCY_KEY_VALIDITY),
                operator.trustRoots());
    }

    public static ClusterAuthority create() {
        return new ClusterAuthority(
                CertificateAuthority.create("Koru node CA"),
                CertificateAuthority.create("Koru robot CA"),
                CertificateAuthority.create(OPERATOR_NAME).root());
    }

    public static ClusterAuthority load(Path clusterDirectory) throws IOException {
        CertificateIssuer issuer = CertificateIssuer.load(clusterDirectory);
        return new ClusterAuthority(
                issuer.nodes(),
                issuer.robots(),
                Credentials.loadOperator(clusterDirectory).identity(),
                issuer.chain());
    }

    public void save(Path clusterDirectory) throws IOException {
        getIssuer().save(clusterDirectory);
        operator.save(Credentials.getOperatorDirectory(clusterDirectory), Credentials.IDENTITY_FILE_NAME);
    }

    public CertificateIssuer getIssuer() {
        return new CertificateIssuer(nodes, robots, operator.certificate(), chain, null);
    }

    public Identity getRoot(RootRole role) {
        return switch (role) {
            case NODE -> nodes.root();
            case ROBOT -> robots.root();
            case OPERATOR -> operator;
        };
    }

    /** Returns new root certificates for the same keys. */
    public ClusterAuthority reissueRoots() {
        return new ClusterAuthority(
                nodes.reissueRoot(),
                robots.reissueRoot(),
                new CertificateAuthority(operator).reissueRoot().root(),
                chain);
    }

    /** Returns the next version, in which each of {@code replacements} is the current root, and the replaced one is still trusted. */
    public ClusterAuthority rotateRoots(Map<RootRole, Identity> replacements) {
        return new ClusterAuthority(
                new CertificateAuthority(replacements.getOrDefault(RootRole.NODE, nodes.root())),
                new CertificateAuthority(replacements.getOrDefault(RootRole.ROBOT, robots.root())),
                replacements.getOrDefault(RootRole.OPERATOR, operator),
                TrustDocuments.rotateRoots(this, replacements));
    }

    /** Like the other overload, with new keys that exist only in memory. */
    public ClusterAuthority rotateRoots(RootRole... roles) {
        return rotateRoots(Stream.of(roles).collect(Collectors.toMap(role -> role, create()::getRoot)));
    }

    /**
     * Returns the next version, without the previous roots of {@code roles}. If the operator's is among them, the models with
     * {@code modelDigests}, from {@link Signatures#computeEndorsedDigest}, and the {@code signingKeys} stay authentic.
     */
    public ClusterAuthority retireRoots(Set<RootRole> roles, List<String> modelDigests, List<ByteString> signingKeys) {
        return new ClusterAuthority(
                nodes, robots, operator, TrustDocuments.retireRoots(this, roles, modelDigests, signingKeys));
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
