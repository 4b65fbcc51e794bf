package dev.koru.controller.api;

import dev.koru.api.ActionRequest;
import dev.koru.api.MutationContext;
import dev.koru.api.PageQuery;
import dev.koru.api.fleet.ModelChange;
import dev.koru.api.model.BaselineRequest;
import dev.koru.api.model.ComponentInfo;
import dev.koru.api.model.LabelRequest;
import dev.koru.api.model.ModelApi;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.ModelRegistration;
import dev.koru.api.model.ModelUpload;
import dev.koru.api.model.RecallRequest;
import dev.koru.controller.gate.PartitionTracker;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.LabelModel;
import dev.koru.controller.proto.ModelRecord;
import dev.koru.controller.proto.SetBaseline;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.ModelChanges;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.StoredDocuments;
import dev.koru.protocol.Components;
import dev.koru.protocol.Releases;
import dev.koru.protocol.Requirements;
import dev.koru.protocol.wire.ModelManifest;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Implements the model registry operations. */
public final class ModelService implements ModelApi {
    private final RequestExecutor requests;
    private final UploadService uploads;
    private final BaselineCheck baselines;
    private final RecallCheck recalls;

    public ModelService(RequestExecutor requests, UploadService uploads, PartitionTracker tracker) {
        baselines = new BaselineCheck(requests, tracker);
        recalls = new RecallCheck(tracker);
        this.requests = requests;
        this.uploads = uploads;
    }

    @Override
    public CompletableFuture<ModelUpload> openUpload(ModelRegistration registration) {
        return uploads.openUpload(registration);
    }

    @Override
    public CompletableFuture<List<ModelInfo>> listModels(PageQuery page) {
        return requests.readState()
                .thenApply(state ->
                        page.selectPage(state.getModelsList(), name -> Models.getIndex(state, name)).stream()
                                .map(ModelService::describeModel)
                                .toList());
    }

    @Override
    public CompletableFuture<List<ComponentInfo>> listComponents() {
        return requests.readState().thenApply(ComponentDescriber::describeComponents);
    }

    @Override
    public CompletableFuture<List<ModelInfo>> listModelsWithFile(String fileDigest) {
        return requests.readState()
                .thenCompose(state -> uploads.findModelsWithFile(state, fileDigest))
                .thenApply(models ->
                        models.stream().map(ModelService::describeModel).toList());
    }

    @Override
    public CompletableFuture<ModelInfo> setBaseline(MutationContext context, String model, BaselineRequest request) {
        Command.Builder command = requests.createCommand(
                        context, "model.baseline", model, StoredDocuments.formatAuditDetail(request.toSelector()))
                .setConfirmed(request.confirm());
        return describeResult(
                model,
                baselines.checkAndSave(
                        command, state -> command.setSetBaseline(createBaseline(state, model, request))));
    }

    @Override
    public CompletableFuture<List<ModelChange>> previewBaseline(String model, BaselineRequest request) {
        return requests.readState()
                .thenCompose(state -> baselines.previewChanges(
                        state,
                        Commands.createCommand(Commands.SYSTEM_ACTOR)
                                .setSetBaseline(createBaseline(state, model, request))))
                .thenApply(ModelChanges::listChanges);
    }

    @Override
    public CompletableFuture<ModelInfo> labelModel(MutationContext context, String model, LabelRequest request) {
        return describeResult(
                model,
                requests.saveCommand(requests.createCommand(
                                context, "model.label", model, String.join(", ", request.labels()))
                        .setLabelModel(LabelModel.newBuilder().setModel(model).addAllLabels(request.labels()))));
    }

    @Override
    public CompletableFuture<ModelInfo> deleteModel(MutationContext context, String model, ActionRequest request) {
        return describeResult(
                model,
                requests.saveCommand(requests.createDecision(context, "model.delete", model, request.reason())
                        .setDeleteModel(model)));
    }

    @Override
    public CompletableFuture<ModelInfo> recallModel(MutationContext context, String model, RecallRequest request) {
        Command command = requests.createDecision(context, "model.recall", model, request.reason())
                .setConfirmed(request.confirm())
                .setRecallModel(model)
                .build();
        return describeResult(model, requests.startOnReplica(() -> {
            recalls.checkCommand(requests.getReplica().getReverter().getLoggedState(command), command);
            return new RevertRequest(requests.getReplica(), command).execute();
        }));
    }

    private static SetBaseline.Builder createBaseline(ControllerState state, String model, BaselineRequest request) {
        return SetBaseline.newBuilder()
                .setDigest(Models.getUsableModel(state, model).getDigest())
                .addAllCohortIds(Cohorts.toList(Cohorts.selectCohorts(state.getInventory(), request.toSelector())));
    }

    private static CompletableFuture<ModelInfo> describeResult(
            String model, CompletableFuture<ControllerState> mutation) {
        return mutation.thenApply(state -> describeModel(Models.getModel(state, model)));
    }

    static ModelInfo describeModel(ModelRecord model) {
        ModelManifest manifest = model.getManifest();
        return new ModelInfo(
                manifest.getName(),
                manifest.getDigest(),
                manifest.getSizeBytes(),
                Instant.ofEpochMilli(model.getOrigin().getEpochMillis()),
                model.getOrigin().getActor(),
                model.getBaseline(),
                model.getRecalled(),
                model.getDeleted(),
                model.getLabelsList(),
                Math.max(
                        1,
                        Releases.hasListingFile(manifest) ? manifest.getListedFileCount() : manifest.getFilesCount()),
                manifest.getFilesList().stream()
                        .filter(file -> !Releases.hasListingFile(manifest))
                        .map(file -> new ModelInfo.ModelFile(
                                file.getPath(),
                                file.getHardwareRevision().isEmpty() ? null : file.getHardwareRevision(),
                                file.getDigest(),
                                file.getSizeBytes()))
                        .toList(),
                Components.toDisplayName(manifest.getComponent()),
                manifest.getVersion() == 0 ? null : manifest.getVersion(),
                Requirements.formatRequirements(manifest));
    }
}
