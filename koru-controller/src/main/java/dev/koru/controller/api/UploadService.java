package dev.koru.controller.api;

import com.google.protobuf.ByteString;
import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.Validation;
import dev.koru.api.model.FileRange;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.ModelRegistration;
import dev.koru.api.model.ModelUpload;
import dev.koru.api.model.PendingUpload;
import dev.koru.api.model.UploadApi;
import dev.koru.api.model.UploadContent;
import dev.koru.cluster.NodeContext;
import dev.koru.controller.gate.PartitionTracker;
import dev.koru.controller.model.ModelCopies;
import dev.koru.controller.model.ReleaseListings;
import dev.koru.controller.model.UploadTracker;
import dev.koru.controller.model.UploadWriter;
import dev.koru.controller.policy.Policies;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ModelRecord;
import dev.koru.controller.proto.RegisterModel;
import dev.koru.controller.state.AuditLog;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.DuplicateReleases;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.SigningKeys;
import dev.koru.protocol.Components;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Releases;
import dev.koru.protocol.Requirements;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ReleaseFile;
import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.Cancellable;
import dev.koru.security.Signatures;
import dev.koru.security.TrustRoots;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Registers models. An upload first announces its model in the decision log, which keeps its files on every controller
 * until the registration is saved or {@link UploadTracker} withdraws the announcement.
 */
public final class UploadService implements UploadApi {
    private static final Duration DISK_CHECK_PERIOD = Duration.ofSeconds(1);

    /** For a model of one file, {@code files} has that file. */
    record AnnouncedUpload(ModelManifest manifest, List<ReleaseFile> files, List<FileRange> missingRanges) {}

    private final RequestExecutor requests;
    private final Supplier<TrustRoots> trustRoots;
    private final UploadWriter writer;
    private final UploadTracker tracker;
    private final ModelCopies copies;
    private final Supplier<String> diskProblem;
    private final BaselineCheck baselines;

    public UploadService(
            NodeContext context,
            RequestExecutor requests,
            UploadWriter writer,
            UploadTracker tracker,
            ModelCopies copies,
            PartitionTracker partitions) {
        this.requests = requests;
        this.writer = writer;
        this.tracker = tracker;
        this.copies = copies;
        baselines = new BaselineCheck(requests, partitions);
        trustRoots = context::trustRoots;
        diskProblem = context.diskHealth()::getProblem;
    }

    @Override
    public CompletableFuture<List<FileRange>> beginUpload(
            MutationContext context, ModelRegistration registration, byte[] listing) {
        return checkRegistration(registration)
                .thenCompose(signed -> trackRequest(
                        registration.digest(),
                        request -> announceModel(
                                signed,
                                listing,
                                manifest -> checkCommand(createCommand(context, registration, manifest)))))
                .thenApply(AnnouncedUpload::missingRanges);
    }

    @Override
    public CompletableFuture<UploadContent> openContent(String modelDigest) {
        return requests.readState()
                .thenCompose(state -> accessDisk(() -> {
                    Optional<ModelManifest> model = Models.findKeptModel(state, modelDigest);
                    return model.isEmpty() ? Optional.<Map<String, Long>>empty() : writer.findFileSizes(model.get());
                }))
                .thenApply(sizes -> new Content(sizes, tracker.beginRequest(modelDigest)));
    }

    @Override
    public CompletableFuture<ModelInfo> commitUpload(MutationContext context, ModelRegistration registration) {
        return checkRegistration(registration)
                .thenCompose(signed -> requests.readState().thenCompose(state -> {
                    ModelManifest.Builder manifest = Models.findKeptModel(state, registration.digest())
                            .orElseThrow(() -> createIncompleteError(registration))
                            .toBuilder()
                            .clearSigningKey()
                            .clearComponent()
                            .clearVersion()
                            .clearRequiredVersions()
                            .mergeFrom(signed.toBuilder().clearSizeBytes().build());
                    return accessDisk(() -> writer.countMissingBytes(manifest.build()))
                            .thenCompose(missingBytes -> {
                                if (missingBytes > 0) {
                                    throw createIncompleteError(registration);
                                }
                                return trackRequest(
                                        registration.digest(),
                                        request -> saveRegistration(context, registration, manifest.build(), request));
                            });
                }));
    }

    @Override
    public CompletableFuture<List<PendingUpload>> listUploads() {
        return requests.readState()
                .thenCompose(state -> accessDisk(() -> {
                    List<PendingUpload> uploads = new ArrayList<>();
                    for (ModelManifest model : state.getAnnouncedModelsList()) {
                        uploads.add(new PendingUpload(
                                model.getName(),
                                model.getDigest(),
                                model.getSizeBytes(),
                                Math.min(model.getSizeBytes(), writer.countMissingBytes(model)),
                                tracker.isActive(model.getDigest())));
                    }
                    return uploads;
                }));
    }

    @Override
    public CompletableFuture<List<PendingUpload>> cancelUpload(MutationContext context, String model) {
        return listUploads().thenApply(uploads -> {
            List<PendingUpload> matches = uploads.stream()
                    .filter(upload ->
                            upload.name().equals(model) || upload.digest().equals(model))
                    .toList();
            if (matches.isEmpty()) {
                throw ApiException.notFound("no upload of model " + Validation.quote(model) + " is pending");
            }
            ControllerState state = requests.getReplica().getState();
            requireUpgrade(state, "an upload can be cancelled");
            matches.forEach(upload -> Models.findKeptModel(state, upload.digest())
                    .ifPresent(manifest ->
                            Policies.checkComponent(state, RequestExecutor.createUnkeyedCommand(context), manifest)));
            matches.forEach(upload -> tracker.abandonUpload(upload.digest()));
            return matches;
        });
    }

    /** Fails if this controller lacks the listing of a stored release, because the result would then be incomplete. */
    CompletableFuture<List<ModelRecord>> findModelsWithFile(ControllerState state, String fileDigest) {
        return accessDisk(() -> {
            List<ModelRecord> holders = new ArrayList<>();
            for (ModelRecord model : state.getModelsList()) {
                ModelManifest manifest = model.getManifest();
                Map<String, Long> sizesByDigest = model.getDeleted()
                        ? Releases.getFileSizes(manifest)
                        : writer.findFileSizes(manifest)
                                .orElseThrow(() -> new ApiException(
                                        ErrorCode.UNAVAILABLE,
                                        "the leader has not received the listing of release '" + manifest.getName()
                                                + "' yet"));
                if (sizesByDigest.containsKey(fileDigest)) {
                    holders.add(model);
                }
            }
            return holders;
        });
    }

    /** Begins a registration whose content arrives in one request. */
    CompletableFuture<ModelUpload> openUpload(ModelRegistration registration) {
        return checkRegistration(registration)
                .thenCompose(signed -> new SingleRequestUpload(
                                this, writer, registration, signed, tracker.beginRequest(registration.digest()))
                        .start());
    }

    /** Announces a model that {@code check} accepts, and reserves its disk space. */
    CompletableFuture<AnnouncedUpload> announceModel(
            ModelManifest signed, byte[] listing, Function<ModelManifest, CompletableFuture<?>> check) {
        List<ReleaseFile> files = listing.length == 0
                ? List.of(ReleaseFile.newBuilder()
                        .setDigest(signed.getDigest())
                        .setSizeBytes(signed.getSizeBytes())
                        .build())
                : ReleaseListings.readFiles(signed, listing);
        ModelManifest manifest = listing.length == 0 ? signed : Releases.describeRelease(signed, files);
        return requests.readState()
                .thenCompose(state -> {
                    DuplicateReleases.checkFileOrder(state, manifest);
                    if (Releases.hasListingFile(manifest)) {
                        requireUpgrade(
                                state, "a release with an empty file or a listing above 8 KiB can be registered");
                    }
                    return check.apply(manifest);
                })
                .thenCompose(checked -> requests.saveCommand(
                        Commands.createCommand(Commands.SYSTEM_ACTOR).setAnnounceModel(manifest)))
                .thenCompose(announced -> accessDisk(() -> writer.prepareUpload(manifest, listing)))
                .thenApply(missingRanges -> new AnnouncedUpload(manifest, files, missingRanges));
    }

    CompletableFuture<ModelInfo> saveRegistration(
            MutationContext context,
            ModelRegistration registration,
            ModelManifest manifest,
            UploadTracker.Request request) {
        Command.Builder command = createCommand(context, registration, manifest);
        return requests.readState()
                .thenCompose(state -> {
                    command.getRegisterModelBuilder()
                            .setRequiresAnnouncement(FeatureLevels.supportsResumableUploads(state.getSettings()));
                    return copies.awaitMajority(state, manifest, request::recordProgress);
                })
                .thenCompose(replicated -> baselines.checkAndSave(
                        command,
                        state -> Validation.require(
                                Signatures.isAuthentic(manifest, trustRoots.get()),
                                "the signer was retired during the upload; register the model again")))
                .thenApply(state -> ModelService.describeModel(Models.getModel(state, manifest.getDigest())));
    }

    <T> CompletableFuture<T> accessDisk(BlockingCall<T> operation) {
        CompletableFuture<T> result = CompletableFuture.supplyAsync(
                () -> {
                    try {
                        return operation.call();
                    } catch (IOException e) {
                        throw createDiskError(e.getMessage());
                    }
                },
                writer.getWorker());
        // A large model can take minutes to verify, so a fixed timeout cannot detect a hung disk.
        Cancellable watchdog = requests.getReplica().getEventLoop().scheduleRepeating(DISK_CHECK_PERIOD, () -> {
            if (!diskProblem.get().isEmpty()) {
                result.completeExceptionally(createDiskError(diskProblem.get()));
            }
        });
        return result.whenComplete((value, failure) -> watchdog.cancel());
    }

    /** Returns the manifest of {@code registration} with its signer, and without the files of a release. */
    private CompletableFuture<ModelManifest> checkRegistration(ModelRegistration registration) {
        return requests.readState().thenApply(state -> {
            String problem = diskProblem.get();
            if (!problem.isEmpty()) {
                // A leader that cannot write an entry transfers its leadership, so the client's retry reaches another
                // disk.
                requests.saveCommand(Commands.createCommand(Commands.SYSTEM_ACTOR));
                throw createDiskError(problem);
            }
            ModelManifest manifest = SigningKeys.identifySigner(state, createManifest(registration), trustRoots.get());
            Models.checkUniqueness(state, manifest);
            return manifest;
        });
    }

    /** Refuses before the upload what would be refused after it. */
    private CompletableFuture<?> checkCommand(Command.Builder command) {
        return requests.readState().thenCompose(state -> {
            if (AuditLog.containsRequest(state, command)) {
                return CompletableFuture.completedFuture(command);
            }
            Policies.checkCommand(state, command.build());
            return baselines.checkCommand(state, command);
        });
    }

    /** A refusal discards the upload. A failure that the client retries keeps it. */
    private <T> CompletableFuture<T> trackRequest(
            String modelDigest, Function<UploadTracker.Request, CompletableFuture<T>> operation) {
        UploadTracker.Request request = tracker.beginRequest(modelDigest);
        return CompletableFuture.completedFuture(request)
                .thenCompose(operation)
                .whenComplete((result, failure) -> request.finish(failure == null
                        || ApiException.classifyFailure(failure).code().isRetryable()));
    }

    private Command.Builder createCommand(
            MutationContext context, ModelRegistration registration, ModelManifest manifest) {
        String detail = manifest.getDigest()
                + (manifest.getComponent().isEmpty() ? "" : " of component " + manifest.getComponent())
                + (registration.baseline() ? " as a baseline" : "");
        return requests.createCommand(context, "model.register", manifest.getName(), detail)
                .setConfirmed(registration.confirm())
                .setRegisterModel(
                        RegisterModel.newBuilder().setManifest(manifest).setBaseline(registration.baseline()));
    }

    private static ModelManifest createManifest(ModelRegistration registration) {
        Validation.require(!ModelDigests.isValid(registration.name()), "name must not have the form of a digest");
        String component = Objects.requireNonNullElse(registration.component(), Components.MAIN_DISPLAY_NAME);
        Validation.require(
                Components.isValidName(component),
                "component must have " + Components.NAME_RULE + ", but is " + Validation.quote(component));
        ModelManifest.Builder manifest = ModelManifest.newBuilder()
                .setName(registration.name())
                .setComponent(Components.toWireName(component))
                .setDigest(registration.digest())
                .setSizeBytes(registration.sizeBytes());
        try {
            manifest.setVersion(Objects.requireNonNullElse(registration.version(), 0))
                    .putAllRequiredVersions(
                            Requirements.parseRequirements(Objects.requireNonNullElse(registration.requires(), "")));
        } catch (IllegalArgumentException e) {
            throw ApiException.invalid(String.valueOf(e.getMessage()));
        }
        Validation.require(
                !manifest.containsRequiredVersions(manifest.getComponent()),
                "a model cannot require its own component");
        try {
            manifest.setSignature(ByteString.copyFrom(Base64.getDecoder().decode(registration.signature())));
        } catch (IllegalArgumentException e) {
            throw ApiException.invalid("signature is not valid Base64");
        }
        return manifest.build();
    }

    private static void requireUpgrade(ControllerState state, String operation) {
        if (!FeatureLevels.supportsResumableUploads(state.getSettings())) {
            throw ApiException.conflict(operation + " only once every node is upgraded");
        }
    }

    private static ApiException createIncompleteError(ModelRegistration registration) {
        return ApiException.notFound(
                "the leader lacks files of model '" + registration.name() + "'; begin the upload again");
    }

    private static ApiException createDiskError(@Nullable String cause) {
        return new ApiException(ErrorCode.UNAVAILABLE, "the controller cannot store the upload: " + cause);
    }

    private final class Content implements UploadContent {
        /** Empty if the upload has ended. */
        private final Optional<Map<String, Long>> sizesByDigest;

        private final UploadTracker.Request request;

        Content(Optional<Map<String, Long>> sizesByDigest, UploadTracker.Request request) {
            this.sizesByDigest = sizesByDigest;
            this.request = request;
        }

        @Override
        public CompletableFuture<Result> writeChunk(String fileDigest, long offset, byte[] chunk) {
            if (sizesByDigest.isEmpty()) {
                return CompletableFuture.completedFuture(Result.OUTDATED);
            }
            request.recordProgress();
            return accessDisk(() -> {
                long sizeBytes = sizesByDigest.get().getOrDefault(fileDigest, -1L);
                Validation.require(sizeBytes >= 0, "the model has no file with digest " + fileDigest);
                Validation.require(
                        offset + chunk.length <= sizeBytes, "file " + fileDigest + " has only " + sizeBytes + " bytes");
                return writer.writeChunk(fileDigest, sizeBytes, offset, chunk);
            });
        }

        @Override
        public void close() {
            request.finish(true);
        }
    }
}
