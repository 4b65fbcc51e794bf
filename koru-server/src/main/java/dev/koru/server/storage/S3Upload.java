package dev.koru.server.storage;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;
import software.amazon.awssdk.utils.Md5Utils;

/**
 * A multipart upload of unknown size, with one part in memory. Closing it before {@link #completeUpload} discards the
 * parts, and so does an interruption of the process. Not thread-safe.
 */
final class S3Upload extends OutputStream {
    private static final int FIRST_PART_BYTES = 8 << 20;

    /** The parts double in size after this many, so that the 10,000 that S3 allows hold about 480 GiB. */
    private static final int PARTS_PER_SIZE = 2000;

    private final S3Store store;
    private final S3Address address;
    private final String uploadId;
    private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    private final List<CompletedPart> parts = new ArrayList<>();
    private long sizeBytes;
    private volatile boolean ended;

    S3Upload(S3Store store, S3Address address) throws IOException {
        this.store = store;
        this.address = address;
        uploadId = store.sendRequest(
                        "write",
                        address,
                        s3 -> s3.createMultipartUpload(
                                request -> request.bucket(address.bucket()).key(address.key())))
                .uploadId();
        Runtime.getRuntime().addShutdownHook(new Thread(this::closeAtExit));
    }

    @Override
    public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        buffer.write(bytes, offset, length);
        sizeBytes += length;
        if (buffer.size() >= FIRST_PART_BYTES << (parts.size() / PARTS_PER_SIZE)) {
            uploadPart();
        }
    }

    /** Returns the size of the object. Fails if the object exists by now. */
    long completeUpload() throws IOException {
        if (parts.isEmpty() || buffer.size() > 0) {
            uploadPart();
        }
        store.sendRequest(
                "write",
                address,
                s3 -> s3.completeMultipartUpload(request -> request.bucket(address.bucket())
                        .key(address.key())
                        .uploadId(uploadId)
                        .ifNoneMatch("*")
                        .multipartUpload(upload -> upload.parts(parts))));
        ended = true;
        return sizeBytes;
    }

    @Override
    public void close() throws IOException {
        if (!ended) {
            ended = true;
            store.sendRequest(
                    "abort the upload of",
                    address,
                    s3 -> s3.abortMultipartUpload(request ->
                            request.bucket(address.bucket()).key(address.key()).uploadId(uploadId)));
        }
    }

    private void closeAtExit() {
        try {
            close();
        } catch (IOException e) {
            System.err.println(e.getMessage());
        }
    }

    private void uploadPart() throws IOException {
        byte[] content = buffer.toByteArray();
        int partNumber = parts.size() + 1;
        UploadPartResponse response = store.sendRequest(
                "write",
                address,
                s3 -> s3.uploadPart(
                        request -> request.bucket(address.bucket())
                                .key(address.key())
                                .uploadId(uploadId)
                                .partNumber(partNumber)
                                .contentMD5(Md5Utils.md5AsBase64(content)),
                        RequestBody.fromBytes(content)));
        parts.add(CompletedPart.builder()
                .partNumber(partNumber)
                .eTag(response.eTag())
                .build());
        buffer.reset();
    }
}
