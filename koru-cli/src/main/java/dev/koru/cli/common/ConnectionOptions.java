package dev.koru.cli.common;

import dev.koru.api.client.ConnectionSettings;
import dev.koru.api.client.KoruClient;
import dev.koru.api.client.LearnedEndpoints;
import java.io.IOException;
import java.net.URI;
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

    public KoruClient connect() throws IOException {
        ConnectionSettings settings =
                new ConnectionSettings(getClusterDirectory(), endpoints, caCertificateFile, tokenFile);
        KoruClient client = KoruClient.connect(settings.readEndpoints(), settings.readTrust(), settings.readToken())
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
}
