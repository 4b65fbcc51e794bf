package dev.koru.controller.api;

import com.google.protobuf.ByteString;
import dev.koru.api.ActionRequest;
import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.Validation;
import dev.koru.api.fleet.Selector;
import dev.koru.api.model.ModelApi;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.ModelRegistration;
import dev.koru.api.model.ModelUpload;
import dev.koru.cluster.NodeContext;
import dev.koru.controller.model.ModelCopies;
import dev.koru.controller.model.UploadArea;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ModelRecord;
import dev.koru.controller.proto.RegisterModel;
import dev.koru.controller.proto.SetBaseline;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.StoredJson;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.runtime.BlockingCall;
import dev.koru.security.Signatures;
import dev.koru.security.TrustRoots;
import java.io.IOException;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** Implements the model registry operations. */
public final class ModelService implements ModelApi {
    private final RequestExecutor requests;
    private final TrustRoots trustRoots;
    private final UploadArea uploads;
    private final ModelCopies copies;
    private final Executor uploadWorker;

    public ModelService(NodeContext context, RequestExecutor requests, UploadArea uploads, ModelCopies copies) {
        this.requests = requests;
        this.uploads = uploads;
        this.copies = copies;
        trustRoots = context.trustRoots();
        uploadWorker = context.environment().createWorker("controller-model-upload");
    }

    @Override
    public CompletableFuture<ModelUpload> openUpload(ModelRegistration registration) {
        return requests.readState().thenCompose(state -> {
            ModelManifest manifest = createManifest(registration);
            Models.checkUniqueness(state, manifest);
            return accessDisk(() -> new Registration(manifest, registration.baseline(), uploads.beginUpload(manifest)));
        });
    }

    @Override
    public CompletableFuture<List<ModelInfo>> listModels() {
        return requests.readState()
                .thenApply(state -> state.getModelsList().stream()
                        .map(ModelService::describeModel)
                        .toList());
    }

    @Override
    public CompletableFuture<ModelInfo> setBaseline(MutationContext context, String model, Selector selector) {
        Command.Builder command =
                requests.createCommand(context, "model.baseline", model, StoredJson.formatDocument(selector));
        return describeResult(
                model,
                requests.checkAndSave(
                        command,
                        state -> command.setSetBaseline(SetBaseline.newBuilder()
                                .setDigest(Models.getUsableModel(state, model).getDigest())
                                .addAllCohortIds(Cohorts.toList(Cohorts.selectCohorts(
                                        state.getInventory().getTable(), selector))))));
    }

    @Override
    public CompletableFuture<ModelInfo> recallModel(MutationContext context, String model, ActionRequest request) {
        return describeResult(
                model,
                requests.saveCommand(requests.createDecision(context, "model.recall", model, request.reason())
                        .setConfirmed(true)
                        .setRecallModel(model)));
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
        Validation.require(
                Signatures.isAuthentic(manifest.build(), trustRoots),
                "signature is not this cluster's operator signature of the digest");
        return manifest.build();
    }

    private <T> CompletableFuture<T> accessDisk(BlockingCall<T> operation) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return operation.call();
                    } catch (IOException e) {
                        throw new ApiException(
                                ErrorCode.UNAVAILABLE, "the controller cannot store the upload: " + e.getMessage());
                    }
                },
                uploadWorker);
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
                model.getRecalled());
    }

    /** A blocking step of an upload. */
    private interface UploadStep {
        void run() throws IOException;
    }

    private final class Registration implements ModelUpload {
        private final ModelManifest manifest;
        private final boolean baseline;
        private final UploadArea.Upload upload;

        Registration(ModelManifest manifest, boolean baseline, UploadArea.Upload upload) {
            this.manifest = manifest;
            this.baseline = baseline;
            this.upload = upload;
        }

        @Override
        public CompletableFuture<Void> write(byte[] chunk) {
            return runStep(() -> upload.appendChunk(chunk));
        }

        @Override
        public CompletableFuture<ModelInfo> commit(MutationContext context) {
            Command.Builder announcement =
                    Commands.createCommand(context.actor()).setAnnounceModel(manifest);
            String detail = manifest.getDigest() + (baseline ? " as a baseline" : "");
            return describeResult(
                    manifest.getDigest(),
                    runStep(upload::moveToStore)
                            .thenCompose(stored -> requests.saveCommand(announcement))
                            .thenCompose(announced -> copies.awaitMajority(manifest))
                            .thenCompose(replicated -> requests.saveCommand(
                                    requests.createCommand(context, "model.register", manifest.getName(), detail)
                                            .setRegisterModel(RegisterModel.newBuilder()
                                                    .setManifest(manifest)
                                                    .setBaseline(baseline)))));
        }

        @Override
        public void abort() {
            runStep(upload::deleteFile);
        }

        private CompletableFuture<Void> runStep(UploadStep step) {
            return CompletableFuture.allOf(accessDisk(() -> {
                step.run();
                return true;
            }));
        }
    }
}
