package dev.koru.cli.model;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.ModelEndpoints;
import dev.koru.api.model.LabelRequest;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.ModelRegistration;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.ComponentOption;
import dev.koru.protocol.Components;
import dev.koru.protocol.Requirements;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.security.Credentials;
import dev.koru.security.Pem;
import dev.koru.security.Signatures;
import dev.koru.server.storage.S3Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.PrivateKey;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "register", description = "Sign a model file and store it in the cluster.")
final class RegisterCommand extends ApiCommand {
    @Parameters(
            paramLabel = "PATH",
            arity = "0..*",
            description =
                    "The model file, or the files and directories of a release. Each is local, or s3://BUCKET/KEY.")
    List<String> paths = new ArrayList<>();

    @Option(
            names = "--hardware",
            paramLabel = "REVISION=PATH",
            description = "A file or directory of the release for one hardware revision. Repeatable.")
    List<String> hardwarePaths = new ArrayList<>();

    @Option(
            names = "--exclude",
            paramLabel = "GLOB",
            description = "Omit the files and directories whose name or relative path matches. Repeatable.")
    List<String> excludedGlobs = new ArrayList<>();

    @Option(
            names = "--label",
            paramLabel = "KEY=VALUE",
            description = "A label, such as a commit or ticket. Repeatable.")
    List<String> labels = new ArrayList<>();

    @Option(
            names = "--name",
            paramLabel = "NAME",
            required = true,
            description = "Name by which rollouts refer to the model.")
    String name;

    @Mixin
    ComponentOption component;

    @Option(
            names = "--model-version",
            paramLabel = "N",
            description = "The positive number by which models of other components can require this one.")
    @Nullable
    Integer version;

    @Option(
            names = "--requires",
            paramLabel = "COMPONENT>=N",
            description = "Run only beside this version of another component, or a later one. Repeatable.")
    List<String> requirements = new ArrayList<>();

    @Option(names = "--known-good", description = "Make it the known-good model of every cohort that has none.")
    boolean knownGood;

    @Option(names = "--confirm", description = "With --known-good, proceed even if robots report another model.")
    boolean confirm;

    @Option(
            names = "--signing-key",
            paramLabel = "FILE",
            defaultValue = "${env:KORU_SIGNING_KEY_FILE}",
            description = "PEM private key to sign with (or KORU_SIGNING_KEY_FILE; default: the operator key).")
    @Nullable
    Path signingKeyFile;

    @Override
    protected void execute(KoruClient client) throws IOException {
        PrivateKey signingKey = signingKeyFile == null
                ? Credentials.loadOperator(connection.getClusterDirectory())
                        .getCompatibleIdentity()
                        .privateKey()
                : Pem.parsePrivateKey(Files.readString(signingKeyFile));
        Validation.requireName("name", name);
        LabelRequest labelRequest = new LabelRequest(labels);
        ModelManifest.Builder signed = createDeclaration();
        ModelContent content = ModelContent.read(listSources(), excludedGlobs, output);
        String signature = Base64.getEncoder()
                .encodeToString(Signatures.signModel(
                                Requirements.formatSignedText(
                                        signed.setDigest(content.getDigest()).build()),
                                signingKey)
                        .toByteArray());
        ModelRegistration registration = new ModelRegistration(
                name,
                content.getDigest(),
                content.getSizeBytes(),
                signature,
                knownGood,
                confirm,
                content.getListing().length,
                component.getName(),
                version,
                requirements.isEmpty() ? null : String.join(",", requirements));
        ModelInfo registered = new ModelUploader(client, registration, content, output).registerModel();
        if (content.needsListingFile()) {
            output.printProgress("The release has an empty file or a listing above 8 KiB, so agents of feature level 6"
                    + " cannot download it. Upgrade them before its rollout.");
        }
        if (!labels.isEmpty()) {
            try {
                registered = client.withIdempotencyKey(UUID.randomUUID().toString())
                        .call(ModelEndpoints.LABEL_MODEL.forName(name), labelRequest);
            } catch (ApiException e) {
                throw e.withEarlierEffect("model " + name + " is registered; 'koru model label' sets its labels");
            }
        }
        output.printResult(
                registered,
                model -> "Registered model " + model.name()
                        + (component.getName() == null ? "" : " of component " + model.component()) + " with digest "
                        + model.digest());
    }

    private ModelManifest.Builder createDeclaration() {
        try {
            return ModelManifest.newBuilder()
                    .setComponent(Objects.requireNonNullElse(component.getName(), Components.MAIN))
                    .setVersion(Objects.requireNonNullElse(version, 0))
                    .putAllRequiredVersions(Requirements.parseRequirements(String.join(",", requirements)));
        } catch (IllegalArgumentException e) {
            throw ApiException.invalid("--requires: " + e.getMessage() + ". Quote it in a shell");
        }
    }

    private List<ModelContent.Source> listSources() {
        Validation.require(!paths.isEmpty() || !hardwarePaths.isEmpty(), "expected a PATH or --hardware");
        List<ModelContent.Source> sources = new ArrayList<>();
        for (String path : paths) {
            sources.add(new ModelContent.Source(openLocation(path), ""));
        }
        for (String entry : hardwarePaths) {
            String[] parts = entry.split("=", 2);
            Validation.require(
                    parts.length == 2 && !parts[0].isEmpty() && !parts[1].isEmpty(),
                    "--hardware must be REVISION=PATH, but is " + Validation.quote(entry));
            sources.add(new ModelContent.Source(openLocation(parts[1]), parts[0]));
        }
        return sources;
    }

    private static Location openLocation(String path) {
        return S3Address.isS3Url(path) ? S3Location.open(path) : new LocalLocation(Path.of(path));
    }
}
