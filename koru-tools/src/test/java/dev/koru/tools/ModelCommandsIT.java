package dev.koru.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.client.KoruClient;
import dev.koru.api.model.ModelRegistration;
import dev.koru.protocol.ModelDigests;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import dev.koru.security.Signatures;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs the {@code model} commands against server processes. */
class ModelCommandsIT {
    @RegisterExtension
    static final ClusterExtension cluster = new ClusterExtension();

    @Test
    void refusesATamperedModelAndAForeignSignature() throws IOException {
        KoruClient client = cluster.getDirectory().connect();
        String digest = ModelDigests.computeDigest("signed".getBytes(UTF_8));
        Function<Identity, ModelRegistration> signModel = signer -> new ModelRegistration(
                "tampered",
                digest,
                6,
                Base64.getEncoder()
                        .encodeToString(Signatures.signModel(digest, signer).toByteArray()),
                false);
        Identity operator =
                Credentials.loadOperator(cluster.getDirectory().root()).identity();
        Path file = cluster.resolvePath("tampered.bin");
        assertThatThrownBy(() ->
                        client.models().registerModel(signModel.apply(operator), Files.writeString(file, "edited")))
                .hasMessageContaining("digest");
        assertThatThrownBy(() -> client.models()
                        .registerModel(
                                signModel.apply(ClusterAuthority.create().operator()),
                                Files.writeString(file, "signed")))
                .hasMessageContaining("signature");
        assertThat(cluster.runCommand("model list", 0).output())
                .contains("base")
                .doesNotContain("tampered");
    }
}
