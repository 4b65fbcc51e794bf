package dev.koru.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.access.TokenSecrets;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Function;
import picocli.CommandLine.Option;

/** The {@code --secret-file} mixin. Secrets go to a file, never to the terminal or a pipeline's log. */
public final class SecretFileOption {
    @Option(
            names = "--secret-file",
            paramLabel = "FILE",
            required = true,
            description = "File to create for the generated secret. A repetition with --idempotency-key uses it.")
    Path file;

    public Path getFile() {
        return file;
    }

    /**
     * Like {@link #registerSecret(ConnectionOptions, String, Function)}, for the secret of a token or webhook. The secret is
     * bound to the idempotency key, so that the file of another request is never taken for that of a repetition.
     */
    public <Q, R> R registerSecret(
            ConnectionOptions connection,
            KoruClient client,
            Endpoint<Q, R> endpoint,
            Function<String, Q> requestFactory)
            throws IOException {
        String key = Objects.requireNonNullElseGet(
                connection.idempotencyKey, () -> UUID.randomUUID().toString());
        KoruClient keyedClient = client.withIdempotencyKey(key);
        return registerSecret(connection, TokenSecrets.generateSecret(key), secret -> {
            Validation.require(
                    TokenSecrets.isGeneratedSecret(secret, key),
                    file + " already exists, and was not created with the idempotency key " + Validation.quote(key));
            return keyedClient.call(endpoint, requestFactory.apply(secret));
        });
    }

    /**
     * Saves {@code newSecret}, then passes it to {@code registration}. The file is deleted if the request is refused. A
     * repetition with an idempotency key passes the secret in the existing file instead, and never deletes it.
     */
    public <T> T registerSecret(ConnectionOptions connection, String newSecret, Function<String, T> registration)
            throws IOException {
        if (connection.idempotencyKey != null && Files.isRegularFile(file)) {
            return registration.apply(Files.readString(file));
        }
        OutputFiles.createFile(file, stream -> stream.write(newSecret.getBytes(UTF_8)));
        try {
            return registration.apply(newSecret);
        } catch (ApiException e) {
            if (e.code().isRefusal()) {
                Files.delete(file);
            }
            throw e;
        }
    }

    /** Returns when the secret was saved, which is the same for each repetition of the command. */
    public Instant readCreationTime() {
        try {
            return Files.getLastModifiedTime(file).toInstant();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
