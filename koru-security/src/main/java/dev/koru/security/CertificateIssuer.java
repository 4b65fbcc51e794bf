package dev.koru.security;

import dev.koru.protocol.wire.NodeKeys;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link ClusterAuthority} that certifies nodes. It needs no operator key, which may be offline.
 *
 * @param previousNodes the node authority that {@code nodes} has replaced, until it is retired
 */
public record CertificateIssuer(
        CertificateAuthority nodes,
        CertificateAuthority robots,
        X509Certificate operator,
        RootChain chain,
        @Nullable CertificateAuthority previousNodes) {
    /** With the backdating, this is below Apple's limit of 825 days. */
    private static final Duration NODE_VALIDITY = Duration.ofDays(820);

    private static final String API_AUTHORITY_NAME = "Koru API CA";

    /** Creates the issuer of a cluster that has never rotated a root. */
    public CertificateIssuer(CertificateAuthority nodes, CertificateAuthority robots, X509Certificate operator) {
        this(nodes, robots, operator, RootChain.EMPTY, null);
    }

    public static boolean existsIn(Path clusterDirectory) {
        return Files.exists(getDirectory(clusterDirectory));
    }

    public static CertificateIssuer load(Path clusterDirectory) throws IOException {
        Path directory = getDirectory(clusterDirectory);
        RootKeyFiles keyFiles = new RootKeyFiles(clusterDirectory);
        TrustRoots roots = keyFiles.loadTrustRoots();
        CertificateIssuer issuer = new CertificateIssuer(
                new CertificateAuthority(Identity.load(directory, TrustRoots.NODE_FILE_NAME)),
                new CertificateAuthority(Identity.load(directory, TrustRoots.ROBOT_FILE_NAME)),
                roots.operator(),
                roots.chain(),
                keyFiles.findPreviousKey(RootRole.NODE, roots.chain())
                        .map(CertificateAuthority::new)
                        .orElse(null));
        if (!isKeyOf(issuer.nodes, roots.node()) || !isKeyOf(issuer.robots, roots.robot())) {
            throw new IllegalArgumentException("the keys in " + directory + " are not those of trust version "
                    + roots.getVersion() + " in " + Credentials.getOperatorDirectory(clusterDirectory)
                    + "; repeat an interrupted 'koru trust rotate'");
        }
        return issuer;
    }

    static Path getDirectory(Path clusterDirectory) {
        return clusterDirectory.resolve("authority");
    }

    public void save(Path clusterDirectory) throws IOException {
        Path directory = getDirectory(clusterDirectory);
        nodes.root().save(directory, TrustRoots.NODE_FILE_NAME);
        robots.root().save(directory, TrustRoots.ROBOT_FILE_NAME);
        getTrustRoots().save(Credentials.getOperatorDirectory(clusterDirectory));
    }

    /**
     * Writes the credentials of a node that is reached under {@code hosts}. It keeps the node's key, unless a replaced root has
     * certified that.
     */
    public void saveNodeCredentials(Path directory, String nodeName, List<String> hosts, boolean isController)
            throws IOException {
        // An interrupted call leaves a key without its certificate, or with that of the previous key.
        Optional<Identity> existing = Files.exists(directory.resolve(Credentials.IDENTITY_FILE_NAME + ".key"))
                        && Files.exists(directory.resolve(Credentials.IDENTITY_FILE_NAME + ".crt"))
                ? Optional.of(Identity.load(directory, Credentials.IDENTITY_FILE_NAME))
                : Optional.empty();
        Identity identity = existing.filter(key ->
                        Certificates.isSignedBy(key.certificate(), nodes.root().certificate()))
                .map(key -> new Identity(
                        key.privateKey(),
                        nodes.issueCertificate(nodeName, key.certificate().getPublicKey(), hosts, NODE_VALIDITY)))
                .orElseGet(() -> nodes.issueIdentity(nodeName, hosts, NODE_VALIDITY));
        nodes.issueHostAuthority(API_AUTHORITY_NAME, hosts).root().save(directory, ApiCertificates.AUTHORITY_FILE_NAME);
        new Credentials(identity, getTrustRoots()).save(directory);
        if (isController) {
            robots.root().save(directory, TrustRoots.ROBOT_FILE_NAME);
        }
        if (previousNodes != null) {
            Identity previous = previousNodes.issueIdentity(nodeName, hosts, NODE_VALIDITY);
            SecretFiles.write(
                    directory.resolve(NodeKeyring.FILE_NAME),
                    NodeKeys.newBuilder()
                            .addIdentities(NodeKeyring.encodeKey(previous))
                            .build()
                            .toByteArray());
        }
    }

    /** Returns new keys under the current roots, for {@link NodeKeyring#installKeys}. */
    public NodeKeys issueNodeKeys(String nodeName, List<String> hosts, boolean isController) {
        NodeKeys.Builder keys = NodeKeys.newBuilder()
                .addIdentities(NodeKeyring.encodeKey(nodes.issueIdentity(nodeName, hosts, NODE_VALIDITY)))
                .addApiAuthorities(NodeKeyring.encodeKey(
                        nodes.issueHostAuthority(API_AUTHORITY_NAME, hosts).root()));
        return (isController ? keys.addRobotAuthorities(NodeKeyring.encodeKey(robots.root())) : keys).build();
    }

    public TrustRoots getTrustRoots() {
        return new TrustRoots(nodes.root().certificate(), robots.root().certificate(), operator, chain);
    }

    public Credentials issueNodeCredentials(String nodeName, String host) {
        return new Credentials(nodes.issueIdentity(nodeName, List.of(host), NODE_VALIDITY), getTrustRoots());
    }

    private static boolean isKeyOf(CertificateAuthority authority, X509Certificate root) {
        return Certificates.hasSameKey(authority.root().certificate(), root)
                && authority.root().hasMatchingKey();
    }
}
