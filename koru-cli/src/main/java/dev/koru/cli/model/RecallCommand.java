package dev.koru.cli.model;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.ItemList;
import dev.koru.api.endpoint.ModelEndpoints;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.RecallRequest;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.ReasonOption;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "recall", description = "Revoke a model and return its cohorts to their previous model.")
final class RecallCommand extends ApiCommand {
    @Parameters(arity = "0..1", paramLabel = "MODEL", description = "Name or digest.")
    @Nullable
    String model;

    @Option(
            names = "--file-digest",
            paramLabel = "SHA256",
            description = "Instead of MODEL, recall every model that has this file, in all components.")
    @Nullable
    String fileDigest;

    @Option(names = "--confirm", description = "Proceed even if robots would stop or lose their last fallback.")
    boolean confirm;

    @Mixin
    ReasonOption reason;

    @Override
    protected void execute(KoruClient client) {
        Validation.require((model == null) != (fileDigest == null), "expected either MODEL or --file-digest");
        if (model != null) {
            output.printResult(recallModel(client, model), RecallCommand::describeRecall);
        } else if (fileDigest != null) {
            output.printResult(
                    new ItemList<>(recallFile(client, fileDigest)),
                    list -> list.items().stream()
                            .map(RecallCommand::describeRecall)
                            .collect(Collectors.joining("\n")));
        }
    }

    /** Recalls the oldest model first, so that no robot falls back to one with the file. A failure does not spare the others. */
    private List<ModelInfo> recallFile(KoruClient client, String digest) {
        Validation.requireDigest("--file-digest", digest);
        List<ModelInfo> holders =
                client.call(ModelEndpoints.LIST_FILE_MODELS.forName(digest)).items();
        if (holders.isEmpty()) {
            throw ApiException.notFound("no registered model has a file with digest " + digest);
        }
        List<ModelInfo> recalled = new ArrayList<>();
        List<ApiException> failures = new ArrayList<>();
        for (ModelInfo holder : holders) {
            try {
                recalled.add(
                        holder.recalled()
                                ? holder
                                : recallModel(
                                        client.withIdempotencyKey(
                                                UUID.randomUUID().toString()),
                                        holder.name()));
            } catch (ApiException e) {
                output.printProgress("Model " + holder.name() + ": " + e.getMessage());
                failures.add(e);
            }
        }
        if (failures.isEmpty()) {
            return recalled;
        }
        throw recalled.isEmpty()
                ? failures.get(0)
                : failures.get(0)
                        .withEarlierEffect("the models "
                                + recalled.stream().map(ModelInfo::name).toList() + " are recalled");
    }

    private ModelInfo recallModel(KoruClient client, String nameOrDigest) {
        return client.call(
                ModelEndpoints.RECALL_MODEL.forName(nameOrDigest), new RecallRequest(reason.getText(), confirm));
    }

    private static String describeRecall(ModelInfo recalled) {
        return "Recalled model " + recalled.name();
    }
}
