package dev.koru.transfer;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.FileEncoding;
import dev.koru.protocol.wire.ModelChunk;
import dev.koru.protocol.wire.ModelChunkRequest;
import dev.koru.transfer.codec.BlockCodec;
import dev.koru.transfer.codec.BlockDecoder;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Converts between the chunks of a file and their smallest form on the wire, with the bases in a store. Methods block. */
final class ChunkEncoder {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkEncoder.class);

    private ChunkEncoder() {}

    /** Returns the fields of the response that carry {@code data}, which is part of a file of {@code sizeBytes}. */
    static ModelChunk encodeChunk(ModelStore store, ModelChunkRequest request, long sizeBytes, ByteString data) {
        ModelChunk.Builder chunk =
                ModelChunk.newBuilder().setSizeBytes(sizeBytes).setData(data);
        if (request.getEncoding() == FileEncoding.FILE_ENCODING_BLOCKS
                && data.size() >= BlockCodec.MIN_BLOCK_BYTES
                && BlockCodec.isAvailable()) {
            Optional<byte[]> encoded =
                    BlockCodec.encodeBlock(data.toByteArray(), readBases(store, request, sizeBytes, data.size()));
            encoded.ifPresent(bytes -> chunk.setEncoding(FileEncoding.FILE_ENCODING_BLOCKS)
                    .setData(UnsafeByteOperations.unsafeWrap(bytes)));
        }
        return chunk.build();
    }

    /**
     * Returns the {@code byteCount} bytes of the file that {@code chunk} stands for, which are valid until the next use of
     * {@code decoder}. The base is not verified beforehand.
     */
    static ByteBuffer decodeChunk(
            BlockDecoder decoder, ModelStore store, ModelChunk chunk, String baseDigest, int byteCount)
            throws IOException {
        if (chunk.getEncoding() == FileEncoding.FILE_ENCODING_IDENTITY) {
            return chunk.getData().asReadOnlyByteBuffer();
        }
        return ByteBuffer.wrap(decoder.decodeBlock(chunk.getData(), byteCount, (shift, block) -> {
            if (baseDigest.isEmpty()) {
                throw new IOException("the chunk needs a base, but the request named none");
            }
            store.readUnverified(baseDigest, chunk.getOffset() + shift, block);
        }));
    }

    /** The files are aligned at their starts and at their ends, so a header of another length costs nothing. */
    private static List<BlockCodec.BaseBlock> readBases(
            ModelStore store, ModelChunkRequest request, long sizeBytes, int byteCount) {
        String digest = request.getBaseDigest();
        List<BlockCodec.BaseBlock> bases = new ArrayList<>();
        try {
            OptionalLong baseBytes = ModelDigests.isValid(digest) ? store.findSize(digest) : OptionalLong.empty();
            if (baseBytes.isPresent()) {
                for (long shift : LongStream.of(0, baseBytes.getAsLong() - sizeBytes)
                        .distinct()
                        .toArray()) {
                    byte[] bytes =
                            readPadded(store, digest, baseBytes.getAsLong(), request.getOffset() + shift, byteCount);
                    bases.add(new BlockCodec.BaseBlock(shift, bytes));
                }
            }
        } catch (IOException e) {
            LOG.warn("Cannot read the base {} of a delta: {}", digest, e.toString());
        }
        return bases;
    }

    /** The bytes outside the file are zeros. */
    private static byte[] readPadded(ModelStore store, String digest, long fileBytes, long offset, int byteCount)
            throws IOException {
        byte[] block = new byte[byteCount];
        if (offset > -byteCount && offset < fileBytes) {
            long start = Math.max(0, offset);
            long end = Math.min(fileBytes, offset + byteCount);
            store.readChunk(digest, start, (int) (end - start)).copyTo(block, (int) (start - offset));
        }
        return block;
    }
}
