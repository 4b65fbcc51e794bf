package dev.koru.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What one node, robot or operator needs for mutual TLS.
 *
 * @param previousIdentity a node's or the operator's identity under a root that is replaced, but not retired
 */
public record Credentials(
        Identity identity, TrustRoots trustRoots, @Nullable Identity previousIdentity) {
    public static final String IDENTITY_FILE_NAME = "identity";

    /** The certificate name that may create an admin token. It is no valid node name, so no server's key suffices. */
    public static final String AUTHORITY_PEER_NAME = "cluster authority";

    public Credentials(Identity identity, TrustRoots trustRoots) {
        this(identity, trustRoots, null);
    }

    public static Credentials load(Path directory) throws IOException {
        return new Credentials(Identity.load(directory, IDENTITY_FILE_NAME), TrustRoots.load(directory));
    }

    /** Loads the operator's credentials, whose key signs models and suspend orders, or those of an emergency key. */
    public static Credentials loadOperator(Path clusterDirectory) throws IOException {
        Credentials operator = load(getOperatorDirectory(clusterDirectory));
        return new Credentials(
                operator.identity,
                operator.trustRoots,
                new RootKeyFiles(clusterDirectory)
                        .findPreviousKey(RootRole.OPERATOR, operator.trustRoots.chain())
                        .orElse(null));
    }

    /** Returns false while the operator key is offline. */
    public static boolean hasOperatorKey(Path clusterDirectory) {
        return Files.exists(getOperatorDirectory(clusterDirectory).resolve(IDENTITY_FILE_NAME + ".key"));
    }

    public static Path getOperatorDirectory(Path clusterDirectory) {
        return clusterDirectory.resolve("operator");
    }

    /** Returns the identity for everything that robots verify. They accept it before and after they follow a rotation. */
    public Identity getCompatibleIdentity() {
        return Objects.requireNonNullElse(previousIdentity, identity);
    }

    /** Omits the previous identity. */
    public void save(Path directory) throws IOException {
        identity.save(directory, IDENTITY_FILE_NAME);
        trustRoots.save(directory);
    }
}
