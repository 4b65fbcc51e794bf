package dev.koru.cli.model;

import dev.koru.api.ActionRequest;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.ItemList;
import dev.koru.api.endpoint.ModelEndpoints;
import dev.koru.api.fleet.Selector;
import dev.koru.api.model.BaselineRequest;
import dev.koru.api.model.ComponentInfo;
import dev.koru.api.model.LabelRequest;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.PendingUpload;
import dev.koru.cli.common.ApiCommand;
import dev.koru.cli.common.ComponentOption;
import dev.koru.cli.common.DownloadText;
import dev.koru.cli.common.PageOptions;
import dev.koru.cli.common.PreviewOptions;
import dev.koru.cli.common.ReasonOption;
import dev.koru.cli.common.SelectorOptions;
import dev.koru.cli.common.TextFormats;
import dev.koru.cli.common.TextTable;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code koru model} command group. */
@Command(
        name = "model",
        description = "Register, list, recall and delete models.",
        subcommands = {
            RegisterCommand.class,
            ModelCommand.ListModels.class,
            ModelCommand.ListComponents.class,
            ModelCommand.Baseline.class,
            PrefetchCommand.class,
            ModelCommand.Downloads.class,
            ModelCommand.Label.class,
            RecallCommand.class,
            ModelCommand.Delete.class,
            ModelCommand.ListUploads.class,
            ModelCommand.CancelUpload.class
        })
public final class ModelCommand {
    @Command(name = "list", description = "List the registered models.")
    static final class ListModels extends ApiCommand {
        @Mixin
        PageOptions page;

        @Override
        protected void execute(KoruClient client) {
            TextTable<ModelInfo> table = new TextTable<ModelInfo>()
                    .addColumn("NAME", ModelInfo::name)
                    .addColumn("DIGEST", model -> TextFormats.formatDigest(model.digest()))
                    .addColumn("BYTES", ModelInfo::sizeBytes)
                    .addColumn("REGISTERED", ModelInfo::registeredAt)
                    .addColumn("BY", ModelInfo::registeredBy)
                    .addColumn("RECALLED", ModelInfo::recalled)
                    .addColumn("DELETED", ModelInfo::deleted)
                    .addColumn("LABELS", model -> String.join(" ", model.labels()));
            ItemList<ModelInfo> models = client.call(ModelEndpoints.LIST_MODELS, page.toQuery());
            ComponentOption.addColumn(table, models.items(), ModelInfo::component);
            if (models.items().stream()
                    .anyMatch(model ->
                            model.version() != null || !model.requires().isEmpty())) {
                table.addColumn("VERSION", ModelInfo::version)
                        .addColumn("REQUIRES", model -> String.join(" ", model.requires()));
            }
            output.printResult(models, table::formatItems);
        }
    }

    @Command(name = "baseline", description = "Make a model the known-good model of selected cohorts that have none.")
    static final class Baseline extends ModelTargetCommand {

        @Mixin
        SelectorOptions cohorts;

        @Mixin
        PreviewOptions preview;

        @Override
        protected void execute(KoruClient client) {
            Selector selector = cohorts.toSelector();
            BaselineRequest request = new BaselineRequest(
                    selector.sites(),
                    selector.hardwareRevisions(),
                    selector.tasks(),
                    selector.labels(),
                    selector.exclude(),
                    preview.isConfirmed());
            if (preview.isDryRun()) {
                output.printResult(
                        client.call(ModelEndpoints.PREVIEW_BASELINE.forName(model), request),
                        changes -> PreviewOptions.formatChanges(changes.items()));
            } else {
                output.printResult(
                        client.call(ModelEndpoints.SET_BASELINE.forName(model), request),
                        baseline -> "The selected cohorts without a known-good model now have " + baseline.name());
            }
        }
    }

    @Command(name = "downloads", description = "Show how far each site's robots are with the download of a model.")
    static final class Downloads extends ModelTargetCommand {
        @Override
        protected void execute(KoruClient client) {
            output.printResult(
                    client.call(ModelEndpoints.GET_DOWNLOADS.forName(model)),
                    downloads -> DownloadText.formatProgress(downloads.total()) + "\n"
                            + TextFormats.formatSection(
                                    "Sites",
                                    downloads.sites().stream()
                                            .map(site -> site.site() + ": " + DownloadText.formatProgress(site))
                                            .toList()));
        }
    }

    @Command(name = "label", description = "Set labels of a model, such as a commit or ticket.")
    static final class Label extends ModelTargetCommand {
        @Parameters(
                index = "1..*",
                arity = "1..*",
                paramLabel = "KEY=VALUE",
                description = "Replaces the labels with this key.")
        List<String> labels;

        @Override
        protected void execute(KoruClient client) {
            output.printResult(
                    client.call(ModelEndpoints.LABEL_MODEL.forName(model), new LabelRequest(labels)),
                    labelled -> "Model " + labelled.name() + " has the labels " + String.join(" ", labelled.labels()));
        }
    }

    @Command(name = "delete", description = "Delete the files of a model that no cohort runs or falls back to.")
    static final class Delete extends ModelTargetCommand {
        @Mixin
        ReasonOption reason;

        @Override
        protected void execute(KoruClient client) {
            output.printResult(
                    client.call(ModelEndpoints.DELETE_MODEL.forName(model), new ActionRequest(reason.getText())),
                    deleted -> "Deleted model " + deleted.name());
        }
    }

    @Command(name = "uploads", description = "List the registrations that are in progress or were interrupted.")
    static final class ListUploads extends ApiCommand {
        @Override
        protected void execute(KoruClient client) {
            TextTable<PendingUpload> table = new TextTable<PendingUpload>()
                    .addColumn("NAME", PendingUpload::name)
                    .addColumn("DIGEST", upload -> TextFormats.formatDigest(upload.digest()))
                    .addColumn("BYTES", PendingUpload::sizeBytes)
                    .addColumn("MISSING", PendingUpload::missingBytes)
                    .addColumn("ACTIVE", PendingUpload::active);
            output.printResult(client.call(ModelEndpoints.LIST_UPLOADS), table::formatItems);
        }
    }

    @Command(name = "cancel-upload", description = "Delete the files of an interrupted registration.")
    static final class CancelUpload extends ModelTargetCommand {
        @Override
        protected void execute(KoruClient client) {
            output.printResult(
                    client.call(ModelEndpoints.CANCEL_UPLOAD.forName(model)),
                    uploads -> uploads.items().stream().anyMatch(PendingUpload::active)
                            ? "Cancelled the upload of " + model + ". If its client still runs, it begins again."
                            : "Cancelled the upload of " + model);
        }
    }

    abstract static class ModelTargetCommand extends ApiCommand {
        @Parameters(index = "0", paramLabel = "MODEL", description = "Name or digest.")
        String model;
    }

    @Command(name = "components", description = "List the robots' independently released models.")
    static final class ListComponents extends ApiCommand {
        @Override
        protected void execute(KoruClient client) {
            TextTable<ComponentInfo> table = new TextTable<ComponentInfo>()
                    .addColumn("COMPONENT", ComponentInfo::name)
                    .addColumn(
                            "KNOWN-GOOD",
                            component -> component.knownGoodModels().stream()
                                    .map(model -> model.name() + ": " + model.robotCount())
                                    .collect(Collectors.joining(", ")))
                    .addColumn("ACTIVE", component -> String.join(" ", component.activeRollouts()))
                    .addColumn("WATCHED", component -> String.join(" ", component.watchedRollouts()));
            output.printResult(client.call(ModelEndpoints.LIST_COMPONENTS), table::formatItems);
        }
    }
}
