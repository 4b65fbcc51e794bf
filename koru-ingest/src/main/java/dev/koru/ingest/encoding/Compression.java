package dev.koru.ingest.encoding;

import com.github.luben.zstd.Zstd;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;

/** Compression of whole byte strings with zstd. */
public final class Compression {
    private static final int LEVEL = 1;

    private Compression() {}

    public static ByteString compress(ByteString content) {
        return compress(content.toByteArray(), content.size());
    }

    static ByteString compress(byte[] content, int sizeBytes) {
        byte[] frame = new byte[Math.toIntExact(Zstd.compressBound(sizeBytes))];
        long frameBytes = Zstd.compressByteArray(frame, 0, frame.length, content, 0, sizeBytes, LEVEL);
        return UnsafeByteOperations.unsafeWrap(frame, 0, Math.toIntExact(frameBytes));
    }

    public static byte[] decompress(ByteString compressed) {
        byte[] frame = compressed.toByteArray();
        return Zstd.decompress(frame, Math.toIntExact(Zstd.getFrameContentSize(frame)));
    }
}
