package dev.koru.controller.model;

import dev.koru.api.Validation;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ReleaseFile;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Splits the content of a registration into its files, and stores each as soon as it is complete. Methods block, and
 * throw {@link ApiException} if the content does not match the manifest.
 */
public final class ModelReceiver {
    private final UploadArea area;
    private final int listingBytes;
    private final long totalBytes;
    private final ByteArrayOutputStream listing = new ByteArrayOutputStream();
    private final Deque<ModelManifest> pendingFiles = new ArrayDeque<>();
    private ModelManifest manifest;
    private UploadArea.@Nullable Upload upload;
    private long receivedBytes;

    /** The offset at which the listing or the current file ends. */
    private long partEndOffset;

    /** The size of {@code manifest} includes {@code listingBytes}, which is 0 for a model of one file. */
    public ModelReceiver(UploadArea area, ModelManifest manifest, int listingBytes) throws IOException {
        this.area = area;
        this.manifest = manifest;
        this.listingBytes = listingBytes;
        totalBytes = manifest.getSizeBytes();
        partEndOffset = listingBytes;
        if (listingBytes == 0) {
            beginFile(manifest);
        }
    }

    public void appendChunk(byte[] chunk) throws IOException {
        Validation.require(
                receivedBytes + chunk.length <= totalBytes,
                "the content is longer than size_bytes, which is " + totalBytes);
        for (int offset = 0; offset < chunk.length; ) {
            if (receivedBytes == partEndOffset) {
                finishPart();
                beginFile(pendingFiles.remove());
            }
            byte[] part = Arrays.copyOfRange(
                    chunk, offset, offset + (int) Math.min(chunk.length - offset, partEndOffset - receivedBytes));
            if (upload == null) {
                listing.writeBytes(part);
            } else {
                upload.appendChunk(part);
            }
            offset += part.length;
            receivedBytes += part.length;
        }
    }

    /** Stores the last file, and returns the manifest with the files of a release. */
    public ModelManifest finishContent() throws IOException {
        Validation.require(
                receivedBytes == totalBytes,
                "the content has " + receivedBytes + " bytes, but size_bytes is " + totalBytes);
        finishPart();
        return manifest;
    }

    public void deleteTemporaryFile() throws IOException {
        if (upload != null) {
            upload.deleteFile();
        }
    }

    private void beginFile(ModelManifest file) throws IOException {
        upload = area.beginUpload(file);
        partEndOffset += file.getSizeBytes();
    }

    private void finishPart() throws IOException {
        if (upload == null) {
            readListing();
        } else {
            upload.moveToStore();
        }
    }

    private void readListing() {
        List<ReleaseFile> files = Releases.parseListing(listing.toByteArray());
        Validation.require(!files.isEmpty(), "the first " + listingBytes + " bytes are not the listing of a release");
        Validation.require(
                Releases.computeDigest(files).equals(manifest.getDigest()),
                "the listing does not have the digest " + manifest.getDigest());
        long fileBytes = files.stream().mapToLong(ReleaseFile::getSizeBytes).sum();
        Validation.require(
                listingBytes + fileBytes == totalBytes,
                "the listing and its files have " + (listingBytes + fileBytes) + " bytes, but size_bytes is "
                        + totalBytes);
        for (ReleaseFile file : files) {
            Validation.require(file.getSizeBytes() > 0, "file " + Validation.quote(file.getPath()) + " is empty");
            Validation.require(
                    files.stream().filter(other -> collides(file, other)).count() == 1,
                    "a robot would receive more than one file at the path " + Validation.quote(file.getPath()));
            pendingFiles.add(ModelManifest.newBuilder()
                    .setDigest(file.getDigest())
                    .setSizeBytes(file.getSizeBytes())
                    .build());
        }
        manifest =
                manifest.toBuilder().setSizeBytes(fileBytes).addAllFiles(files).build();
    }

    private static boolean collides(ReleaseFile file, ReleaseFile other) {
        return (other.getPath() + "/").startsWith(file.getPath() + "/")
                && (file.getHardwareRevision().isEmpty()
                        || other.getHardwareRevision().isEmpty()
                        || file.getHardwareRevision().equals(other.getHardwareRevision()));
    }
}
