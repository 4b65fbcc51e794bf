package dev.koru.security;

import dev.koru.runtime.LocalDisk;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.EnumMap;
import java.util.Map;
import java.util.Optional;

/**
 * Replaces the root keys in a cluster directory. A new key is stored before the cluster hears of it, and takes the place of
 * the current one only once the cluster has saved it. Every method can be repeated after a crash.
 */
public record RootKeyFiles(Path clusterDirectory) {
    private static final String NEXT_SUFFIX = "-next";
    private static final String PREVIOUS_SUFFIX = "-previous";

    public TrustRoots loadTrustRoots() throws IOException {
        return TrustRoots.load(Credentials.getOperatorDirectory(clusterDirectory));
    }

    /** Returns the key that an interrupted rotation has left, or else stores a new one. */
    public Identity prepareNextKey(RootRole role) throws IOException {
        Optional<Identity> prepared = findKey(role, NEXT_SUFFIX);
        if (prepared.isPresent()) {
            return prepared.get();
        }
        Identity next = CertificateAuthority.create(
                        Identity.getSubjectName(loadTrustRoots().getCurrent(role)))
                .root();
        next.save(getDirectory(role), getFileName(role, NEXT_SUFFIX));
        return next;
    }

    /**
     * Brings the directory to the chain that the cluster has saved, and deletes the retired keys.
     *
     * @throws IllegalArgumentException if the chain does not continue that of the directory, or has a key that the directory lacks
     */
    public TrustRoots adoptChain(RootChain saved) throws IOException {
        TrustRoots roots = loadTrustRoots().acceptChain(saved);
        Map<RootRole, Identity> replacements = new EnumMap<>(RootRole.class);
        for (RootRole role : RootRole.values()) {
            findKey(role, NEXT_SUFFIX)
                    .filter(next -> Certificates.hasSameKey(next.certificate(), roots.getCurrent(role)))
                    .ifPresent(next -> replacements.put(role, next));
            if (!replacements.containsKey(role)
                    && !Certificates.hasSameKey(
                            Identity.loadCertificate(getDirectory(role), getFileName(role, "")),
                            roots.getCurrent(role))) {
                throw new IllegalArgumentException(
                        clusterDirectory + " lacks the " + role.getName() + " key of trust version "
                                + roots.getVersion() + "; use the cluster directory from which that key was rotated");
            }
        }
        for (Map.Entry<RootRole, Identity> replacement : replacements.entrySet()) {
            replaceKey(replacement.getKey(), replacement.getValue());
        }
        roots.save(Credentials.getOperatorDirectory(clusterDirectory));
        for (RootRole role : RootRole.values()) {
            if (replacements.containsKey(role)) {
                deleteKey(role, NEXT_SUFFIX);
            }
            if (roots.chain().findPreviousRoot(role).isEmpty()) {
                deleteKey(role, PREVIOUS_SUFFIX);
            }
        }
        return roots;
    }

    /** Returns the key of the root that {@code chain} still trusts besides the current one. */
    Optional<Identity> findPreviousKey(RootRole role, RootChain chain) throws IOException {
        Optional<X509Certificate> root = chain.findPreviousRoot(role);
        return root.isEmpty()
                ? Optional.empty()
                : findKey(role, PREVIOUS_SUFFIX).filter(key -> Certificates.hasSameKey(key.certificate(), root.get()));
    }

    private void replaceKey(RootRole role, Identity next) throws IOException {
        Identity current = Identity.load(getDirectory(role), getFileName(role, ""));
        // The key file is replaced first, so an interrupted call has saved the previous key once that differs.
        if (!current.privateKey().equals(next.privateKey())) {
            current.save(getDirectory(role), getFileName(role, PREVIOUS_SUFFIX));
        }
        next.save(getDirectory(role), getFileName(role, ""));
    }

    /** The certificate is written last and deleted first, so it marks a complete pair of files. */
    private Optional<Identity> findKey(RootRole role, String suffix) throws IOException {
        return LocalDisk.pathExists(getDirectory(role).resolve(getFileName(role, suffix) + ".crt"))
                ? Optional.of(Identity.load(getDirectory(role), getFileName(role, suffix)))
                : Optional.empty();
    }

    private void deleteKey(RootRole role, String suffix) throws IOException {
        Files.deleteIfExists(getDirectory(role).resolve(getFileName(role, suffix) + ".crt"));
        Files.deleteIfExists(getDirectory(role).resolve(getFileName(role, suffix) + ".key"));
    }

    private Path getDirectory(RootRole role) {
        return role == RootRole.OPERATOR
                ? Credentials.getOperatorDirectory(clusterDirectory)
                : CertificateIssuer.getDirectory(clusterDirectory);
    }

    private static String getFileName(RootRole role, String suffix) {
        return (role == RootRole.OPERATOR ? Credentials.IDENTITY_FILE_NAME : role.getName()) + suffix;
    }
}
