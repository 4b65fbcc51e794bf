package dev.koru.cli.common;

import dev.koru.agent.command.ProfileOptions;
import dev.koru.api.client.ConnectionSettings;
import dev.koru.api.client.KoruClient;
import dev.koru.api.client.LearnedEndpoints;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The mixin that locates a cluster. Options override environment variables, which override {@code client.yaml}. */
public final class ConnectionOptions {
    @Mixin
    ClusterDirectoryOption clusterDirectory;

    @Mixin
    ProfileOptions profile;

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
        ConnectionSettings settings = profile.toSettings(getClusterDirectory());
        Path loginFile = LoginSession.getFile(getClusterDirectory());
        return settings.hasExplicitToken() || !Files.exists(loginFile)
                ? connectWithToken(settings.readToken())
                : connectWithToken(null).withTokenSupplier(() -> LoginSession.readToken(loginFile));
    }

    /** Ignores the token of the options and the cluster directory. */
    public KoruClient connectWithToken(@Nullable String token) throws IOException {
        ConnectionSettings settings = profile.toSettings(getClusterDirectory());
        KoruClient client = KoruClient.connect(settings.readEndpoints(), settings.readTrust(), token)
                .withRetryTimeout(Duration.ofSeconds(retrySeconds));
        if (settings.endpoints() == null) {
            client = client.withLearnedEndpoints(
                    new LearnedEndpoints(getClusterDirectory().resolve("learned-endpoints")));
        }
        return idempotencyKey == null ? client : client.withIdempotencyKey(idempotencyKey);
    }

    public Path getClusterDirectory() {
        return clusterDirectory.getDirectory();
    }
}
