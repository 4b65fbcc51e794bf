package dev.koru.controller.api;

import com.google.protobuf.ByteString;
import dev.koru.api.ActionRequest;
import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.PageQuery;
import dev.koru.api.Validation;
import dev.koru.api.fleet.ModelChange;
import dev.koru.api.model.BaselineRequest;
import dev.koru.api.model.LabelRequest;
import dev.koru.api.model.ModelApi;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.ModelRegistration;
import dev.koru.api.model.ModelUpload;
import dev.koru.api.model.RecallRequest;
import dev.koru.cluster.NodeContext;
import dev.koru.controller.gate.PartitionTracker;
import dev.koru.controller.model.ModelCopies;
import dev.koru.controller.model.ModelReceiver;
import dev.koru.controller.model.UploadArea;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.LabelModel;
import dev.koru.controller.proto.ModelRecord;
import dev.koru.controller.proto.RegisterModel;
import dev.koru.controller.proto.SetBaseline;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.DuplicateReleases;
import dev.koru.controller.state.ModelChanges;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.SigningKeys;
import dev.koru.controller.state.StoredDocuments;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.Cancellable;
import dev.koru.security.TrustRoots;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Implements the model registry operations. */
public final class ModelService implements ModelApi {
    private static final Duration DISK_CHECK_PERIOD = Duration.ofSeconds(1);

    private final RequestExecutor requests;
    private final TrustRoots trustRoots;
    private final UploadArea uploads;
    private final ModelCopies copies;
    private final Executor uploadWorker;
    private final Supplier<String> diskProblem;
    private final BaselineCheck baselines;
    private final RecallCheck recalls;

    public ModelService(
            NodeContext context,
            RequestExecutor requests,
            UploadArea uploads,
            ModelCopies copies,
            PartitionTracker tracker) {
        baselines = new BaselineCheck(requests, tracker);
        recalls = new RecallCheck(tracker);
        this.requests = requests;
        this.uploads = uploads;
        this.copies = copies;
        trustRoots = context.trustRoots();
        diskProblem = context.diskHealth()::getProblem;
        uploadWorker = context.environment().createWorker("controller-model-upload");
    }

    @Override
    public CompletableFuture<ModelUpload> openUpload(ModelRegistration registration) {
        return requests.readState().thenCompose(state -> {
            String problem = diskProblem.get();
            if (!problem.isEmpty()) {
                // A leader that cannot write an entry transfers its leadership, so the client's retry reaches another
                // disk.
                requests.saveCommand(Commands.createCommand(Commands.SYSTEM_ACTOR));
                throw createDiskError(problem);
            }
            ModelManifest manifest = SigningKeys.identifySigner(state, createManifest(registration), trustRoots);
            Models.checkUniqueness(state, manifest);
            return accessDisk(() ->
                    new Registration(registration, new ModelReceiver(uploads, manifest, registration.listingBytes())));
        });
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
                .thenCompose(state -> baselines.findChanges(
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

    private ModelManifest createManifest(ModelRegistration registration) {
        Validation.require(!ModelDigests.isValid(registration.name()), "name must not have the form of a digest");
        ModelManifest.Builder manifest = ModelManifest.newBuilder()
                .setName(registration.name())
                .setDigest(registration.digest())
                .setSizeBytes(registration.sizeBytes());
        try {
            manifest.setSignature(ByteString.copyFrom(Base64.getDecoder().decode(registration.signature())));
        } catch (IllegalArgumentException e) {
            throw ApiException.invalid("signature is not valid Base64");
        }

        return manifest.build();
    }

    private <T> CompletableFuture<T> accessDisk(BlockingCall<T> operation) {
        CompletableFuture<T> result = CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return operation.call();
                    } catch (IOException e) {
                        throw createDiskError(e.getMessage());
                    }
                },
                uploadWorker);
        // A large model can take minutes to verify, so a fixed timeout cannot detect a hung disk.
        Cancellable watchdog = requests.getReplica().getEventLoop().scheduleRepeating(DISK_CHECK_PERIOD, () -> {
            if (!diskProblem.get().isEmpty()) {
                result.completeExceptionally(createDiskError(diskProblem.get()));
            }
        });
        return result.whenComplete((value, failure) -> watchdog.cancel());
    }

    private static ApiException createDiskError(@Nullable String cause) {
        return new ApiException(ErrorCode.UNAVAILABLE, "the controller cannot store the upload: " + cause);
    }

    private static CompletableFuture<ModelInfo> describeResult(
            String model, CompletableFuture<ControllerState> mutation) {
        return mutation.thenApply(state -> describeModel(Models.getModel(state, model)));
    }

    private static ModelInfo describeModel(ModelRecord model) {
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
                manifest.getFilesList().stream()
                        .map(file -> new ModelInfo.ModelFile(
                                file.getPath(),
                                file.getHardwareRevision().isEmpty() ? null : file.getHardwareRevision(),
                                file.getDigest(),
                                file.getSizeBytes()))
                        .toList());
    }

    /** A blocking step of an upload. */
    private interface UploadStep {
        void run() throws IOException;
    }

    private final class Registration implements ModelUpload {
        private final ModelRegistration request;
        private final ModelReceiver receiver;

        Registration(ModelRegistration request, ModelReceiver receiver) {
            this.request = request;
            this.receiver = receiver;
        }

        @Override
        public CompletableFuture<Void> write(byte[] chunk) {
            return runStep(() -> receiver.appendChunk(chunk));
        }

        @Override
        public CompletableFuture<ModelInfo> commit(MutationContext context) {
            return describeResult(
                    request.digest(),
                    accessDisk(receiver::finishContent)
                            .whenComplete((manifest, failure) -> abort())
                            .thenCompose(manifest -> saveRegistration(context, manifest)));
        }

        private CompletableFuture<ControllerState> saveRegistration(MutationContext context, ModelManifest manifest) {
            String detail = manifest.getDigest() + (request.baseline() ? " as a baseline" : "");
            Command.Builder command = requests.createCommand(context, "model.register", manifest.getName(), detail)
                    .setConfirmed(request.confirm())
                    .setRegisterModel(
                            RegisterModel.newBuilder().setManifest(manifest).setBaseline(request.baseline()));
            return requests.readState()
                    .thenAccept(state -> DuplicateReleases.checkFileOrder(state, manifest))
                    .thenCompose(checked -> requests.saveCommand(
                            Commands.createCommand(context.actor()).setAnnounceModel(manifest)))
                    .thenCompose(announced -> copies.awaitMajority(manifest))
                    .thenCompose(replicated -> baselines.checkAndSave(command, state -> {}));
        }

        @Override
        public void abort() {
            runStep(receiver::deleteTemporaryFile);
        }

        private CompletableFuture<Void> runStep(UploadStep step) {
            return CompletableFuture.allOf(accessDisk(() -> {
                step.run();
                return true;
            }));
        }
    }
}
