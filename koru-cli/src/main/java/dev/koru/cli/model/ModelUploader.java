package dev.koru.cli.model;

import dev.koru.api.ApiException;
import dev.koru.api.CountingInputStream;
import dev.koru.api.ErrorCode;
import dev.koru.api.client.KoruClient;
import dev.koru.api.client.RequestBody;
import dev.koru.api.endpoint.ModelEndpoints;
import dev.koru.api.endpoint.NoParameters;
import dev.koru.api.model.FileRange;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.ModelRegistration;
import dev.koru.api.model.PendingUpload;
import dev.koru.api.model.UploadResult;
import dev.koru.cli.common.OutputOptions;
import dev.koru.cli.common.ProgressBar;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;

/**
 * Sends the bytes of a model that the cluster lacks, and registers it. After a failover it asks the new leader what is
 * missing. If it fails, it has the cluster delete what it has sent.
 */
final class ModelUploader {
    /** A request that fails is sent again from its start. */
    private static final long MAX_REQUEST_BYTES = 64L << 20;

    private static final int MAX_REQUEST_FILE_COUNT = 1000;
    private static final int MAX_ROUNDS_WITHOUT_PROGRESS = 3;

    private final KoruClient client;
    private final ModelRegistration registration;
    private final ModelContent content;
    private final OutputOptions output;
    private boolean begun;
    private boolean mayBeRegistered;
    private long minMissingBytes = Long.MAX_VALUE;
    private int remainingRoundCount;

    ModelUploader(KoruClient client, ModelRegistration registration, ModelContent content, OutputOptions output) {
        this.client = client;
        this.registration = registration;
        this.content = content;
        this.output = output;
    }

    ModelInfo registerModel() throws IOException {
        try {
            return repeatRounds();
        } catch (ApiException | IOException e) {
            cancelUpload();
            if (e instanceof ApiException failure && failure.code() != ErrorCode.INTERNAL) {
                throw classifyOutcome(failure);
            }
            throw e;
        }
    }

    private ModelInfo repeatRounds() throws IOException {
        while (true) {
            try {
                return runRound();
            } catch (ApiException e) {
                if (!begun
                        || !(e.code().isRetryable() || e.code() == ErrorCode.NOT_FOUND)
                        || --remainingRoundCount <= 0) {
                    throw e;
                }
                output.printProgress("Resuming the upload: " + e.getMessage());
            }
        }
    }

    private ModelInfo runRound() throws IOException {
        Optional<List<FileRange>> missingRanges = beginUpload();
        if (missingRanges.isEmpty()) {
            return uploadInOneRequest();
        }
        long missingBytes = sumSizes(missingRanges.get());
        if (!begun && missingBytes < sumSizes(content.listRanges())) {
            output.printProgress("Uploading " + missingBytes + " bytes; the cluster has the rest");
        }
        begun = true;
        if (missingBytes < minMissingBytes) {
            minMissingBytes = missingBytes;
            remainingRoundCount = MAX_ROUNDS_WITHOUT_PROGRESS;
        }
        sendRanges(missingRanges.get());
        content.checkUnchanged();
        try {
            return client.call(ModelEndpoints.COMMIT_UPLOAD, registration);
        } catch (ApiException e) {
            mayBeRegistered |= !e.code().isRefusal();
            // The client has retried a refused commit already.
            remainingRoundCount = e.code().isRefusal() && e.code().isRetryable() ? 0 : remainingRoundCount;
            throw e;
        }
    }

    /** Returns empty if the server has feature level 6, which lacks the endpoint. */
    private Optional<List<FileRange>> beginUpload() {
        try {
            return Optional.of(
                    client.upload(ModelEndpoints.BEGIN_UPLOAD, registration, RequestBody.ofBytes(content.getListing()))
                            .items());
        } catch (ApiException e) {
            if (e.code() != ErrorCode.NOT_FOUND) {
                throw e;
            }
            return Optional.empty();
        }
    }

    private void sendRanges(List<FileRange> ranges) throws IOException {
        LongConsumer progress = ProgressBar.create("Uploading", sumSizes(ranges), output);
        Deque<FileRange> remainingRanges = new ArrayDeque<>(ranges);
        long sentBytes = 0;
        while (!remainingRanges.isEmpty()) {
            List<FileRange> batch = takeBatch(remainingRanges);
            long startBytes = sentBytes;
            long batchBytes = sumSizes(batch);
            UploadResult result = client.upload(
                    ModelEndpoints.WRITE_UPLOAD.forName(registration.digest()),
                    new NoParameters(),
                    createBody(
                            new byte[0],
                            batch,
                            true,
                            readBytes -> progress.accept(startBytes + Math.min(batchBytes, readBytes))));
            if (result.rejectedDigest() != null) {
                content.checkDigest(result.rejectedDigest());
            }
            if (!result.stored()) {
                throw new ApiException(ErrorCode.UNAVAILABLE, "the leader lacks bytes that were sent earlier");
            }
            sentBytes += batchBytes;
        }
    }

    private static List<FileRange> takeBatch(Deque<FileRange> ranges) {
        List<FileRange> batch = new ArrayList<>();
        long freeBytes = MAX_REQUEST_BYTES;
        while (!ranges.isEmpty() && freeBytes > 0 && batch.size() < MAX_REQUEST_FILE_COUNT) {
            FileRange range = ranges.remove();
            long byteCount = Math.min(freeBytes, range.sizeBytes());
            if (byteCount < range.sizeBytes()) {
                ranges.addFirst(
                        new FileRange(range.digest(), range.offset() + byteCount, range.sizeBytes() - byteCount));
            }
            batch.add(new FileRange(range.digest(), range.offset(), byteCount));
            freeBytes -= byteCount;
        }
        return batch;
    }

    private ModelInfo uploadInOneRequest() throws IOException {
        if (content.needsListingFile()) {
            throw ApiException.conflict("a release with an empty file or a listing above 8 KiB can be registered only"
                    + " once every node is upgraded");
        }
        LongConsumer progress = ProgressBar.create("Uploading", registration.sizeBytes(), output);
        try {
            return client.upload(
                    ModelEndpoints.REGISTER_MODEL,
                    registration,
                    createBody(content.getListing(), content.listRanges(), false, progress));
        } catch (ApiException e) {
            mayBeRegistered |= !e.code().isRefusal();
            content.checkUnchanged();
            throw e;
        }
    }

    private RequestBody createBody(byte[] prefix, List<FileRange> ranges, boolean hasHeaders, LongConsumer progress) {
        long headerBytes = hasHeaders
                ? ranges.stream()
                        .mapToLong(range -> range.formatHeader().length)
                        .sum()
                : 0;
        return new RequestBody(prefix.length + headerBytes + sumSizes(ranges), () -> {
            List<InputStream> parts = new ArrayList<>(List.of(new ByteArrayInputStream(prefix)));
            for (FileRange range : ranges) {
                parts.add(new ByteArrayInputStream(hasHeaders ? range.formatHeader() : new byte[0]));
                parts.add(content.openRange(range));
            }
            return new CountingInputStream(new SequenceInputStream(Collections.enumeration(parts)), progress);
        });
    }

    private void cancelUpload() {
        if (!begun) {
            return;
        }
        try {
            client.withRetryTimeout(Duration.ZERO).call(ModelEndpoints.CANCEL_UPLOAD.forName(registration.digest()));
        } catch (ApiException e) {
            if (e.code().isRetryable()) {
                output.printProgress(
                        "The same command resumes the upload within " + PendingUpload.IDLE_TIMEOUT.toMinutes()
                                + " minutes. Afterwards the cluster deletes its files.");
            }
        }
    }

    /** Only a commit can have registered the model, whatever became of the other requests. */
    private ApiException classifyOutcome(ApiException failure) {
        if (mayBeRegistered && failure.code().isRefusal()) {
            return failure.withEarlierEffect("model " + registration.name() + " may be registered");
        }
        return mayBeRegistered || (failure.code().isRefusal() && failure.code() != ErrorCode.NOT_FOUND)
                ? failure
                : new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "the upload failed, and nothing was registered: " + failure.getMessage());
    }

    private static long sumSizes(List<FileRange> ranges) {
        return ranges.stream().mapToLong(FileRange::sizeBytes).sum();
    }
}
