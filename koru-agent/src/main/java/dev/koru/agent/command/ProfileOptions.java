package dev.koru.agent.command;

import dev.koru.api.client.ConnectionSettings;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The mixin that overrides the values of {@code client.yaml}, for the enrollment and the operator's commands. */
public final class ProfileOptions {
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

    public ConnectionSettings toSettings(Path clusterDirectory) {
        return new ConnectionSettings(clusterDirectory, endpoints, caCertificateFile, tokenFile);
    }
}
