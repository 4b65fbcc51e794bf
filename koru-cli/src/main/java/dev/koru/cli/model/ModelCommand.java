package dev.koru.cli.model;

import dev.koru.api.ActionRequest;
import dev.koru.api.Validation;
import dev.koru.api.client.KoruClient;
import dev.koru.api.client.RequestBody;
import dev.koru.api.endpoint.ModelEndpoints;
import dev.koru.api.fleet.Selector;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.ModelRegistration;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.ProgressBar;
import dev.koru.cli.common.ReasonOption;
import dev.koru.cli.common.TextFormats;
import dev.koru.cli.common.TextTable;
import dev.koru.protocol.ModelDigests;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import dev.koru.security.Signatures;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code koru model} command group. */
@Command(
        name = "model",
        description = "Register, list and recall models.",
        subcommands = {
            ModelCommand.Register.class,
            ModelCommand.ListModels.class,
            ModelCommand.Baseline.class,
            ModelCommand.Recall.class
        })
public final class ModelCommand {
    @Command(name = "register", description = "Sign a model file with the operator key and store it in the cluster.")
    static final class Register extends ApiCommand {
        @Parameters(paramLabel = "FILE", description = "The model file.")
        Path file;

        @Option(
                names = "--name",
                paramLabel = "NAME",
                required = true,
                description = "Name by which rollouts refer to the model.")
        String name;

        @Option(names = "--known-good", description = "Make it the known-good model of every cohort that has none.")
        boolean knownGood;

        @Override
        protected void execute(KoruClient client) throws IOException {
            Identity operator =
                    Credentials.loadOperator(connection.getClusterDirectory()).identity();
            RequestBody content = ProgressBar.trackFile(file, "Uploading", output);
            Validation.requireRange(
                    "the size in bytes of " + file, content.sizeBytes(), 1, ModelRegistration.MAX_SIZE_BYTES);
            String digest;
            try (InputStream input =
                    ProgressBar.trackFile(file, "Hashing  ", output).source().open()) {
                digest = ModelDigests.computeDigest(input);
            }
            String signature = Base64.getEncoder()
                    .encodeToString(Signatures.signModel(digest, operator).toByteArray());
            output.printResult(
                    client.upload(
                            ModelEndpoints.REGISTER_MODEL,
                            new ModelRegistration(name, digest, content.sizeBytes(), signature, knownGood),
                            content),
                    model -> "Registered model " + model.name() + " with digest " + model.digest());
        }
    }

    @Command(name = "list", description = "List the registered models.")
    static final class ListModels extends ApiCommand {
        @Override
        protected void execute(KoruClient client) {
            TextTable<ModelInfo> table = new TextTable<ModelInfo>()
                    .addColumn("NAME", ModelInfo::name)
                    .addColumn("DIGEST", model -> TextFormats.formatDigest(model.digest()))
                    .addColumn("BYTES", ModelInfo::sizeBytes)
                    .addColumn("REGISTERED", ModelInfo::registeredAt)
                    .addColumn("BY", ModelInfo::registeredBy)
                    .addColumn("RECALLED", ModelInfo::recalled);
            output.printResult(client.call(ModelEndpoints.LIST_MODELS), table::formatItems);
        }
    }

    @Command(name = "baseline", description = "Make a model the known-good model of selected cohorts that have none.")
    static final class Baseline extends ApiCommand {
        @Parameters(paramLabel = "MODEL", description = "Name or digest.")
        String model;

        @Option(names = "--site", paramLabel = "SITE", description = "Only this site. Repeatable.")
        List<String> sites = new ArrayList<>();

        @Option(names = "--hardware", paramLabel = "REVISION", description = "Only this hardware revision. Repeatable.")
        List<String> hardwareRevisions = new ArrayList<>();

        @Option(names = "--task", paramLabel = "TASK", description = "Only this task. Repeatable.")
        List<String> tasks = new ArrayList<>();

        @Override
        protected void execute(KoruClient client) {
            output.printResult(
                    client.call(
                            ModelEndpoints.SET_BASELINE.forName(model), new Selector(sites, hardwareRevisions, tasks)),
                    baseline -> "The selected cohorts without a known-good model now have " + baseline.name());
        }
    }

    @Command(name = "recall", description = "Revoke a model and return its cohorts to their previous model.")
    static final class Recall extends ApiCommand {
        @Parameters(paramLabel = "MODEL", description = "Name or digest.")
        String model;

        @Mixin
        ReasonOption reason;

        @Override
        protected void execute(KoruClient client) {
            output.printResult(
                    client.call(ModelEndpoints.RECALL_MODEL.forName(model), new ActionRequest(reason.getText())),
                    recalled -> "Recalled model " + recalled.name());
        }
    }
}
