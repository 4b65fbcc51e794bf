package dev.koru.security;

import dev.koru.runtime.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The root certificates that one node, robot or operator trusts. The operator root also verifies models and suspend orders.
 *
 * @param node the current node root, as {@code robot} and {@code operator} are the current ones of their roles
 * @param chain has the previous and the retired roots
 */
public record TrustRoots(X509Certificate node, X509Certificate robot, X509Certificate operator, RootChain chain) {
    public static final String NODE_FILE_NAME = RootRole.NODE.getName();
    public static final String ROBOT_FILE_NAME = RootRole.ROBOT.getName();
    public static final String OPERATOR_FILE_NAME = RootRole.OPERATOR.getName();

    private static final String CHAIN_FILE_NAME = "trust-chain";

    /** Creates the roots of a cluster that has never rotated one. */
    public TrustRoots(X509Certificate node, X509Certificate robot, X509Certificate operator) {
        this(node, robot, operator, RootChain.EMPTY);
    }

    /** The chain prevails over the certificate files, which an interrupted {@link #save} leaves behind it. */
    public static TrustRoots load(Path directory) throws IOException {
        Path chainFile = directory.resolve(CHAIN_FILE_NAME);
        return new TrustRoots(
                        Identity.loadCertificate(directory, NODE_FILE_NAME),
                        Identity.loadCertificate(directory, ROBOT_FILE_NAME),
                        Identity.loadCertificate(directory, OPERATOR_FILE_NAME))
                .withChain(
                        LocalDisk.pathExists(chainFile)
                                ? RootChain.parseBase64(Files.readString(chainFile))
                                : RootChain.EMPTY);
    }

    /** Each certificate file has the current root, followed by the previous one until that is retired. */
    public void save(Path directory) throws IOException {
        if (!chain.isEmpty()) {
            SecretFiles.write(directory.resolve(CHAIN_FILE_NAME), chain.formatBase64() + "\n");
        }
        for (RootRole role : RootRole.values()) {
            SecretFiles.write(
                    directory.resolve(role.getName() + ".crt"),
                    listTrusted(role).stream().map(Pem::formatCertificate).collect(Collectors.joining()));
        }
    }

    public int getVersion() {
        return chain.getVersion();
    }

    public X509Certificate getCurrent(RootRole role) {
        return switch (role) {
            case NODE -> node;
            case ROBOT -> robot;
            case OPERATOR -> operator;
        };
    }

    /** Returns the root that is trusted even by those who have not followed the latest rotation. */
    public X509Certificate getOldestTrusted(RootRole role) {
        return chain.findPreviousRoot(role).orElse(getCurrent(role));
    }

    /** Returns the current root, and then the previous one unless it is retired. */
    public List<X509Certificate> listTrusted(RootRole role) {
        return Stream.concat(Stream.of(getCurrent(role)), chain.findPreviousRoot(role).stream())
                .toList();
    }

    public List<X509Certificate> listRetired(RootRole role) {
        return chain.listRoots(role).stream()
                .filter(root -> !isTrustedKey(role, root))
                .toList();
    }

    /** Returns whether {@code certificate} has the key of a trusted root. */
    public boolean isTrustedKey(RootRole role, X509Certificate certificate) {
        return listTrusted(role).stream().anyMatch(root -> Certificates.hasSameKey(root, certificate));
    }

    /** Returns whether {@code certificate} has the key of a trusted or retired root. */
    public boolean isKnownKey(RootRole role, X509Certificate certificate) {
        return isTrustedKey(role, certificate)
                || listRetired(role).stream().anyMatch(root -> Certificates.hasSameKey(root, certificate));
    }

    /**
     * Returns the roots after {@code offered}, or these roots if it is an earlier part of their chain.
     *
     * @throws IllegalArgumentException if {@code offered} is another cluster's, or contradicts a version that is already accepted
     */
    public TrustRoots acceptChain(RootChain offered) {
        if (RootChain.startsWith(chain.getMessage(), offered.getMessage())) {
            return this;
        }
        if (chain.isEmpty()
                ? !offered.hasVersionWith(node, operator)
                : !RootChain.startsWith(offered.getMessage(), chain.getMessage())) {
            throw new IllegalArgumentException("the trust chain of version " + offered.getVersion()
                    + " does not continue the trusted version " + getVersion());
        }
        return withChain(offered);
    }

    private TrustRoots withChain(RootChain next) {
        Function<RootRole, X509Certificate> selectRoot = role -> next.findRoot(role)
                .map(RootChain.Root::current)
                .filter(root -> !Certificates.hasSameKey(root, getCurrent(role)))
                .orElse(getCurrent(role));
        return new TrustRoots(
                selectRoot.apply(RootRole.NODE),
                selectRoot.apply(RootRole.ROBOT),
                selectRoot.apply(RootRole.OPERATOR),
                next);
    }
}
