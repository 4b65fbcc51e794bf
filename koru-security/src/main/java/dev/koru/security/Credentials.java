package dev.koru.security;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** What one node, robot or operator needs for mutual TLS. */
public record Credentials(Identity identity, TrustRoots trustRoots) {
    public static final String IDENTITY_FILE_NAME = "identity";

    public static Credentials load(Path directory) throws IOException {
        return new Credentials(Identity.load(directory, IDENTITY_FILE_NAME), TrustRoots.load(directory));
    }

    /** Loads the operator's credentials, whose key signs models and suspend orders. */
    public static Credentials loadOperator(Path clusterDirectory) throws IOException {
        return load(getOperatorDirectory(clusterDirectory));
    }

    /** Returns false while the operator key is offline. */
    public static boolean hasOperatorKey(Path clusterDirectory) {
        return Files.exists(getOperatorDirectory(clusterDirectory).resolve(IDENTITY_FILE_NAME + ".key"));
    }

    static Path getOperatorDirectory(Path clusterDirectory) {
        return clusterDirectory.resolve("operator");
    }

    public void save(Path directory) throws IOException {
        identity.save(directory, IDENTITY_FILE_NAME);
        trustRoots.save(directory);
    }
}
