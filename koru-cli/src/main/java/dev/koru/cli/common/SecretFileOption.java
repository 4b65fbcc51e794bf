package dev.koru.cli.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.koru.api.ApiException;
import dev.koru.api.access.TokenSecrets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import picocli.CommandLine.Option;

/** The {@code --secret-file} mixin. Secrets go to a file, never to the terminal or a pipeline's log. */
public final class SecretFileOption {
    @Option(
            names = "--secret-file",
            paramLabel = "FILE",
            required = true,
            description = "File to create for the generated secret.")
    Path file;

    public Path getFile() {
        return file;
    }

    /** Saves a new secret, then passes it to {@code registration}. The file is deleted if the request is refused. */
    public <T> T registerSecret(Function<String, T> registration) throws IOException {
        return registerSecret(TokenSecrets.generateSecret(), registration);
    }

    /** Like {@link #registerSecret(Function)}, for a secret that the caller has generated. */
    public <T> T registerSecret(String secret, Function<String, T> registration) throws IOException {
        OutputFiles.createFile(file, stream -> stream.write(secret.getBytes(UTF_8)));
        try {
            return registration.apply(secret);
        } catch (ApiException e) {
            if (e.code().isRefusal()) {
                Files.delete(file);
            }
            throw e;
        }
    }
}
