package dev.koru.api.client;

import dev.koru.api.Validation;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a command reaches a cluster. Each value that is present, from an option or its variable, overrides that of
 * {@code client.yaml} in {@code clusterDirectory}. The file is read only for the others.
 */
public record ConnectionSettings(
        Path clusterDirectory,
        @Nullable List<URI> endpoints,
        @Nullable Path caCertificateFile,
        @Nullable Path tokenFile) {
    public List<URI> readEndpoints() throws IOException {
        return endpoints != null ? endpoints : readProfile().endpoints();
    }

    public ServerTrust readTrust() throws IOException {
        return ServerTrust.read(
                caCertificateFile != null
                        ? caCertificateFile
                        : Path.of(readProfile().caCertificateFile()));
    }

    /** Returns whether an option or a variable gives the token. */
    public boolean hasExplicitToken() {
        return tokenFile != null || System.getenv("KORU_TOKEN") != null;
    }

    /** Without {@code tokenFile}, the variable {@code KORU_TOKEN} precedes {@code client.yaml}. */
    public String readToken() throws IOException {
        if (tokenFile != null) {
            return ClientProfile.readToken(tokenFile);
        }
        String token = System.getenv("KORU_TOKEN");
        return token != null
                ? token.strip()
                : ClientProfile.readToken(Path.of(readProfile().tokenFile()));
    }

    private ClientProfile readProfile() throws IOException {
        Path file = clusterDirectory.resolve(ClientProfile.FILE_NAME);
        Validation.require(
                Files.exists(file),
                file
                        + " does not exist; run 'koru cluster init', pass --cluster-directory, or pass --endpoint, --ca-certificate and --token-file");
        return ClientProfile.read(clusterDirectory);
    }
}
