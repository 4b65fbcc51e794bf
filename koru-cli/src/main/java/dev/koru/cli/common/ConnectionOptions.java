package dev.koru.cli.common;

import dev.koru.api.Validation;
import dev.koru.api.client.ClientProfile;
import dev.koru.api.client.KoruClient;
import dev.koru.api.client.LearnedEndpoints;
import dev.koru.api.client.ServerTrust;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin that locates a cluster. Options override environment variables, which override {@code client.yaml}. */
public final class ConnectionOptions {
    @Mixin
    ClusterDirectoryOption clusterDirectory;

    @Option(
            names = "--endpoint",
            paramLabel = "URL",
            split = ",",
            defaultValue = "${env:KORU_ENDPOINTS}",
            description = "Controller URL, https://HOST:PORT (or KORU_ENDPOINTS).")
    @Nullable
    List<URI> endpoints;

    @Option(
            names = "--ca-certificate",
            paramLabel = "FILE",
            defaultValue = "${env:KORU_CA_CERTIFICATE}",
            description = "The cluster's node CA certificate (or KORU_CA_CERTIFICATE).")
    @Nullable
    Path caCertificateFile;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            defaultValue = "${env:KORU_TOKEN_FILE}",
            description = "File with the API token (or KORU_TOKEN_FILE, or the token itself in KORU_TOKEN).")
    @Nullable
    Path tokenFile;

    @Option(
            names = "--idempotency-key",
            paramLabel = "KEY",
            description = "Repeat a request whose outcome was unknown (default: a random key).")
    @Nullable
    String idempotencyKey;

    @Option(
            names = "--retry-seconds",
            paramLabel = "N",
            defaultValue = "10",
            description = "How long to retry while there is no leader (default: ${DEFAULT-VALUE}).")
    int retrySeconds;

    private @Nullable ClientProfile profile;

    public KoruClient connect() throws IOException {
        KoruClient client = KoruClient.connect(
                        getEndpoints(),
                        ServerTrust.read(
                                caCertificateFile != null
                                        ? caCertificateFile
                                        : Path.of(getProfile().caCertificateFile())),
                        readToken())
                .withRetryTimeout(Duration.ofSeconds(retrySeconds));
        if (endpoints == null) {
            client = client.withLearnedEndpoints(
                    new LearnedEndpoints(getClusterDirectory().resolve("learned-endpoints")));
        }
        return idempotencyKey == null ? client : client.withIdempotencyKey(idempotencyKey);
    }

    public Path getClusterDirectory() {
        return clusterDirectory.getDirectory();
    }

    public List<URI> getEndpoints() throws IOException {
        return endpoints != null ? endpoints : getProfile().endpoints();
    }

    /** Returns the content of {@code client.yaml}, without overrides. */
    public ClientProfile getProfile() throws IOException {
        if (profile == null) {
            Path file = getClusterDirectory().resolve(ClientProfile.FILE_NAME);
            Validation.require(
                    Files.exists(file),
                    file
                            + " does not exist; run 'koru cluster init', pass --cluster-directory, or pass --endpoint, --ca-certificate and --token-file");
            profile = ClientProfile.read(getClusterDirectory());
        }
        return profile;
    }

    private String readToken() throws IOException {
        if (tokenFile != null) {
            return ClientProfile.readToken(tokenFile);
        }
        String token = System.getenv("KORU_TOKEN");
        return token != null
                ? token.strip()
                : ClientProfile.readToken(Path.of(getProfile().tokenFile()));
    }
}
