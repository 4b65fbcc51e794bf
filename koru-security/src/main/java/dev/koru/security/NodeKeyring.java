package dev.koru.security;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.protocol.wire.NodeKeys;
import dev.koru.protocol.wire.TrustChain;
import dev.koru.runtime.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The keys of one node under the roots that it has known. A rotation adds keys in one file, {@link #FILE_NAME}, and leaves the
 * other files of the credentials directory unchanged.
 *
 * @param identities in the order of preference among those of one root, as are the other lists
 * @param apiAuthorities those from rotations only. See {@link ApiCertificates}
 * @param robotAuthorities empty unless the node is a controller
 */
public record NodeKeyring(
        TrustRoots trustRoots,
        List<Identity> identities,
        List<Identity> apiAuthorities,
        List<Identity> robotAuthorities) {
    /** Holds the serialized {@link NodeKeys}. */
    public static final String FILE_NAME = "rotated-keys";

    public static NodeKeyring fromCredentials(Credentials credentials, List<Identity> robotAuthorities) {
        return new NodeKeyring(credentials.trustRoots(), List.of(credentials.identity()), List.of(), robotAuthorities);
    }

    public static NodeKeyring load(Path credentialsDirectory, boolean isController) throws IOException {
        NodeKeyring keyring = fromCredentials(
                Credentials.load(credentialsDirectory),
                isController ? List.of(Identity.load(credentialsDirectory, TrustRoots.ROBOT_FILE_NAME)) : List.of());
        Path file = credentialsDirectory.resolve(FILE_NAME);
        try {
            return LocalDisk.pathExists(file)
                    ? keyring.addStoredKeys(NodeKeys.parseFrom(Files.readAllBytes(file)))
                    : keyring;
        } catch (InvalidProtocolBufferException | IllegalArgumentException e) {
            throw new IOException(
                    file + " is damaged or does not fit the other credentials; delete it: " + e.getMessage(), e);
        }
    }

    /** See {@link TrustRoots#acceptChain}. */
    public NodeKeyring acceptChain(TrustChain chain) {
        return new NodeKeyring(
                trustRoots.acceptChain(RootChain.verifyChain(chain)), identities, apiAuthorities, robotAuthorities);
    }

    /** Adds the result of {@link #encodeKeys} from the node's own disk. */
    public NodeKeyring addStoredKeys(NodeKeys stored) {
        return acceptChain(stored.getChain()).appendKeys(stored);
    }

    /**
     * Adds keys that arrive over the network. Only the holder of the current root keys can create them.
     *
     * @throws IllegalArgumentException if a key is not for this node, or not under a current root
     */
    public NodeKeyring installKeys(NodeKeys offered) {
        String nodeName = identities.get(0).getName();
        boolean isValid = decodeKeys(offered.getIdentitiesList())
                        .allMatch(key -> key.getName().equals(nodeName) && isCertified(key))
                && decodeKeys(offered.getApiAuthoritiesList())
                        .allMatch(key -> key.certificate().getBasicConstraints() == 0 && isCertified(key))
                && decodeKeys(offered.getRobotAuthoritiesList())
                        .allMatch(key -> !robotAuthorities.isEmpty() && isCurrentRobotRoot(key));
        if (!isValid) {
            throw new IllegalArgumentException("the keys are not those of node " + nodeName
                    + " under the current roots of trust version " + trustRoots.getVersion());
        }
        return appendKeys(offered);
    }

    /** Omits the keys under retired roots. */
    public NodeKeys encodeKeys() {
        Predicate<Identity> isTrusted = key -> trustRoots.listTrusted(RootRole.NODE).stream()
                .anyMatch(root -> Certificates.isSignedBy(key.certificate(), root));
        return NodeKeys.newBuilder()
                .setChain(trustRoots.chain().getMessage())
                .addAllIdentities(identities.stream()
                        .filter(isTrusted)
                        .map(NodeKeyring::encodeKey)
                        .toList())
                .addAllApiAuthorities(apiAuthorities.stream()
                        .filter(isTrusted)
                        .map(NodeKeyring::encodeKey)
                        .toList())
                .addAllRobotAuthorities(robotAuthorities.stream()
                        .filter(key -> trustRoots.isTrustedKey(RootRole.ROBOT, key.certificate()))
                        .map(NodeKeyring::encodeKey)
                        .toList())
                .build();
    }

    /** A node without a trusted identity presents its first one, which its peers refuse. */
    public Credentials selectCredentials() {
        if (trustRoots.chain().isEmpty()) {
            return new Credentials(identities.get(0), trustRoots);
        }
        Optional<Identity> previous =
                trustRoots.chain().findPreviousRoot(RootRole.NODE).flatMap(root -> findIssuedKey(identities, root));
        return new Credentials(
                findIssuedKey(identities, trustRoots.node()).or(() -> previous).orElse(identities.get(0)),
                trustRoots,
                previous.orElse(null));
    }

    /** Returns the current robot authority, or the previous one until the node has the current one's key. */
    public Optional<CertificateAuthority> findRobotAuthority() {
        return trustRoots.listTrusted(RootRole.ROBOT).stream()
                .flatMap(root ->
                        robotAuthorities.stream().filter(key -> Certificates.hasSameKey(key.certificate(), root)))
                .findFirst()
                .map(CertificateAuthority::new);
    }

    public boolean hasCurrentKeys() {
        return findIssuedKey(identities, trustRoots.node()).isPresent()
                && (robotAuthorities.isEmpty() || robotAuthorities.stream().anyMatch(this::isCurrentRobotRoot));
    }

    static Optional<Identity> findIssuedKey(List<Identity> keys, X509Certificate root) {
        return keys.stream()
                .filter(key -> Certificates.isSignedBy(key.certificate(), root))
                .findFirst();
    }

    static NodeKeys.Key encodeKey(Identity key) {
        return NodeKeys.Key.newBuilder()
                .setPrivateKey(ByteString.copyFrom(key.privateKey().getEncoded()))
                .setCertificate(Certificates.encodeCertificate(key.certificate()))
                .build();
    }

    private boolean isCertified(Identity key) {
        return Certificates.isSignedBy(key.certificate(), trustRoots.node());
    }

    private boolean isCurrentRobotRoot(Identity key) {
        return Certificates.hasSameKey(key.certificate(), trustRoots.robot());
    }

    private NodeKeyring appendKeys(NodeKeys added) {
        return new NodeKeyring(
                trustRoots,
                appendKeys(identities, added.getIdentitiesList()),
                appendKeys(apiAuthorities, added.getApiAuthoritiesList()),
                appendKeys(robotAuthorities, added.getRobotAuthoritiesList()));
    }

    private static List<Identity> appendKeys(List<Identity> keys, List<NodeKeys.Key> added) {
        return Stream.concat(keys.stream(), decodeKeys(added).filter(Identity::hasMatchingKey))
                .distinct()
                .toList();
    }

    private static Stream<Identity> decodeKeys(List<NodeKeys.Key> keys) {
        return keys.stream()
                .map(key -> new Identity(
                        Pem.decodePrivateKey(key.getPrivateKey().toByteArray()),
                        Certificates.decodeCertificate(key.getCertificate())));
    }
}
