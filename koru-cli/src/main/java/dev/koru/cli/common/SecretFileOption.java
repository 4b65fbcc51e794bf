package dev.koru.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.access.TokenSecrets;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.function.Function;
import picocli.CommandLine.Option;

/** The {@code --secret-file} mixin. Secrets go to a file, never to the terminal or a pipeline's log. */
public final class SecretFileOption {
    @Option(
            names = "--secret-file",
            paramLabel = "FILE",
            required = true,
            description = "File to create for the generated secret. With --idempotency-key, an existing one is used.")
    Path file;

    public Path getFile() {
        return file;
    }

    /** Like {@link #registerSecret(ConnectionOptions, String, Function)}, for the secret of a token or webhook. */
    public <T> T registerSecret(ConnectionOptions connection, Function<String, T> registration) throws IOException {
        return registerSecret(connection, TokenSecrets.generateSecret(), secret -> {
            Validation.require(
                    TokenSecrets.isGeneratedSecret(secret),
                    file + " already exists, and has no secret from this command");
            return registration.apply(secret);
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
