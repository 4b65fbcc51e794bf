package dev.koru.controller.model;

import com.google.protobuf.UnsafeByteOperations;
import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.Validation;
import dev.koru.api.model.FileRange;
import dev.koru.api.model.UploadContent;
import dev.koru.cluster.NodeContext;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.Disk;
import dev.koru.transfer.DigestMismatchException;
import dev.koru.transfer.Listings;
import dev.koru.transfer.ModelStore;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the files of announced models into the leader's store. Methods block; call them on {@link #getWorker}. */
public final class UploadWriter {
    private static final Logger LOG = LoggerFactory.getLogger(UploadWriter.class);

    /** Releases up to feature level 6 kept temporary files there. */
    private static final String FORMER_DIRECTORY_NAME = "uploads";

    /** Disk space that an upload must leave for the decision log. */
    private static final long LOG_RESERVE_BYTES = 64L << 20;

    private final NodeContext context;
    private final ModelStore store;
    private final ModelReplicator replicator;
    private final UploadTracker tracker;

    public UploadWriter(NodeContext context, ModelStore store, ModelReplicator replicator, UploadTracker tracker) {
        this.context = context;
        this.store = store;
        this.replicator = replicator;
        this.tracker = tracker;
        try {
            context.environment().getDisk().delete(FORMER_DIRECTORY_NAME);
        } catch (IOException e) {
            LOG.warn("Cannot delete directory {}: {}", FORMER_DIRECTORY_NAME, e.toString());
        }
    }

    public Executor getWorker() {
        return replicator.getRegistryWorker();
    }

    /**
     * Verifies the files of {@code model} that are stored, and returns what the others lack.
     *
     * @throws ApiException if the disk has no room for all of that
     */
    public List<FileRange> prepareUpload(ModelManifest model, byte[] listing) throws IOException {
        if (Releases.hasListingFile(model) && !store.verifyModel(model.getDigest())) {
            store.importModel(model.getDigest(), new ByteArrayInputStream(listing));
        }
        replicator.getIndex().readListings();
        List<FileRange> missingRanges = new ArrayList<>();
        for (Map.Entry<String, Long> file : Listings.readFileSizes(store, model).entrySet()) {
            String digest = file.getKey();
            if (store.verifyModel(digest)) {
                Validation.require(
                        store.findSize(digest).orElse(-1) == file.getValue(),
                        "the file with digest " + digest + " does not have " + file.getValue() + " bytes");
            } else {
                long offset = Math.min(store.getDownloadSize(digest), file.getValue());
                missingRanges.add(new FileRange(digest, offset, file.getValue() - offset));
            }
        }
        checkSpace(model, missingRanges.stream().mapToLong(FileRange::sizeBytes).sum());
        return missingRanges;
    }

    /** Returns the sizes of the files of an announced model, or empty if this controller lacks its listing. */
    public Optional<Map<String, Long>> findFileSizes(ModelManifest model) throws IOException {
        return Releases.hasListingFile(model) && !store.verifyModel(model.getDigest())
                ? Optional.empty()
                : Optional.of(Listings.readFileSizes(store, model));
    }

    /** Returns what this controller lacks of an announced model. */
    public long countMissingBytes(ModelManifest model) throws IOException {
        Optional<Map<String, Long>> sizes = findFileSizes(model);
        return sizes.isEmpty() ? model.getSizeBytes() + 1 : store.countMissingBytes(sizes.get());
    }

    public UploadContent.Result writeChunk(String digest, long sizeBytes, long offset, byte[] chunk)
            throws IOException {
        try {
            return replicator.getIndex().findFile(digest).isPresent()
                            && store.writeChunk(digest, sizeBytes, offset, UnsafeByteOperations.unsafeWrap(chunk))
                    ? UploadContent.Result.STORED
                    : UploadContent.Result.OUTDATED;
        } catch (DigestMismatchException e) {
            return UploadContent.Result.WRONG_DIGEST;
        }
    }

    /** The uploads that began earlier have their space first. */
    private void checkSpace(ModelManifest model, long missingBytes) throws IOException {
        long freeBytes = context.environment().getDisk().getFreeBytes();
        long reservedBytes = getReserveBytes(freeBytes);
        long reclaimableBytes = 0;
        List<String> idleDigests = new ArrayList<>();
        for (ModelManifest other : replicator.getIndex().getState().getAnnouncedModelsList()) {
            if (other.getDigest().equals(model.getDigest())) {
                break;
            } else if (tracker.isActive(other.getDigest())) {
                reservedBytes += countMissingBytes(other);
            } else {
                reclaimableBytes += Math.max(0, other.getSizeBytes() - countMissingBytes(other));
                idleDigests.add(other.getDigest());
            }
        }
        if (missingBytes == 0 || missingBytes + reservedBytes <= freeBytes) {
            return;
        }
        if (missingBytes + reservedBytes <= freeBytes + reclaimableBytes
                && FeatureLevels.supportsResumableUploads(
                        replicator.getIndex().getState().getSettings())) {
            idleDigests.forEach(tracker::abandonUpload);
            throw new ApiException(ErrorCode.UNAVAILABLE, "the leader is deleting interrupted uploads to make room");
        }
        throw new ApiException(
                ErrorCode.TOO_LARGE,
                "the upload needs %d bytes on the leader's disk, which has %d free and keeps %d of them for reports, decisions and other uploads"
                        .formatted(missingBytes, freeBytes, reservedBytes));
    }

    /** An upload must not stop the reports of this node. If they have stopped already, a fix can still be registered. */
    private long getReserveBytes(long freeBytes) {
        boolean storesReports =
                context.directory().getNodeNames(Topology.Node::getIngest).contains(context.nodeName());
        return LOG_RESERVE_BYTES
                + (storesReports && freeBytes >= Disk.REPORT_RESERVE_BYTES ? Disk.REPORT_RESERVE_BYTES : 0);
    }
}
