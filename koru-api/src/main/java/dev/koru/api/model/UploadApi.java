package dev.koru.api.model;

import dev.koru.api.MutationContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Registers a model in steps that send each file once and can be resumed. See {@link dev.koru.api.ControllerApi} for the
 * threading and durability contract.
 */
public interface UploadApi {
    /**
     * Checks the registration, reserves disk space, and returns the bytes that the cluster lacks. A repetition resumes.
     *
     * @param listing empty for a model of one file
     */
    CompletableFuture<List<FileRange>> beginUpload(
            MutationContext context, ModelRegistration registration, byte[] listing);

    CompletableFuture<UploadContent> openContent(String modelDigest);

    /** Saves the registration once a majority has all files. Fails with {@code NOT_FOUND} if the leader lacks any. */
    CompletableFuture<ModelInfo> commitUpload(MutationContext context, ModelRegistration registration);

    CompletableFuture<List<PendingUpload>> listUploads();

    /** Deletes what the uploads with this name or digest have stored, and returns them. */
    CompletableFuture<List<PendingUpload>> cancelUpload(MutationContext context, String model);
}
