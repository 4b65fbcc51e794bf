package dev.koru.controller.api;

import dev.koru.api.MutationContext;
import dev.koru.api.Validation;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.ModelRegistration;
import dev.koru.api.model.ModelUpload;
import dev.koru.controller.model.ModelReceiver;
import dev.koru.controller.model.UploadTracker;
import dev.koru.controller.model.UploadWriter;
import dev.koru.protocol.wire.ModelManifest;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A registration whose listing and files arrive in one stream. It cannot be resumed, so any failure discards it. */
final class SingleRequestUpload implements ModelUpload {
    private final UploadService service;
    private final UploadWriter writer;
    private final ModelRegistration registration;
    private final UploadTracker.Request request;
    private final ByteArrayOutputStream listing = new ByteArrayOutputStream();
    private ModelManifest manifest;
    private @Nullable ModelReceiver receiver;
    private long receivedBytes;

    SingleRequestUpload(
            UploadService service,
            UploadWriter writer,
            ModelRegistration registration,
            ModelManifest signed,
            UploadTracker.Request request) {
        this.service = service;
        this.writer = writer;
        this.registration = registration;
        this.request = request;
        manifest = signed;
    }

    /** A model of one file is announced before its content arrives. */
    CompletableFuture<ModelUpload> start() {
        return write(new byte[0]).thenApply(written -> this);
    }

    @Override
    public CompletableFuture<Void> write(byte[] chunk) {
        return runStep(() -> {
            receivedBytes += chunk.length;
            Validation.require(
                    receivedBytes <= registration.sizeBytes(),
                    "the content is longer than size_bytes, which is " + registration.sizeBytes());
            request.recordProgress();
            int listingPartBytes = Math.min(chunk.length, registration.listingBytes() - listing.size());
            listing.write(chunk, 0, listingPartBytes);
            if (listing.size() < registration.listingBytes()) {
                return CompletableFuture.allOf();
            }
            byte[] content = listingPartBytes == 0 ? chunk : Arrays.copyOfRange(chunk, listingPartBytes, chunk.length);
            return announceOnce()
                    .thenCompose(announced -> CompletableFuture.allOf(service.accessDisk(() -> {
                        Objects.requireNonNull(receiver).appendChunk(content);
                        return true;
                    })));
        });
    }

    @Override
    public CompletableFuture<ModelInfo> commit(MutationContext context) {
        return runStep(() -> {
                    Validation.require(
                            receivedBytes == registration.sizeBytes(),
                            "the content has " + receivedBytes + " bytes, but size_bytes is "
                                    + registration.sizeBytes());
                    return service.saveRegistration(context, registration, manifest, request);
                })
                .whenComplete((model, failure) -> request.finish(true));
    }

    @Override
    public void abort() {
        request.finish(false);
    }

    private CompletableFuture<Void> announceOnce() {
        if (receiver != null) {
            return CompletableFuture.allOf();
        }
        return service.announceModel(manifest, listing.toByteArray(), CompletableFuture::completedFuture)
                .thenAccept(upload -> {
                    manifest = upload.manifest();
                    receiver = new ModelReceiver(writer, upload.files());
                });
    }

    private <T> CompletableFuture<T> runStep(Supplier<CompletableFuture<T>> step) {
        return CompletableFuture.allOf().thenCompose(started -> step.get()).whenComplete((result, failure) -> {
            if (failure != null) {
                abort();
            }
        });
    }
}
