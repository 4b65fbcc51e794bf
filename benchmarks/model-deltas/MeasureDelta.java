import com.google.protobuf.UnsafeByteOperations;
import dev.koru.runtime.LocalDisk;
import dev.koru.transfer.ModelStore;
import dev.koru.transfer.codec.BlockCodec;
import dev.koru.transfer.codec.BlockDecoder;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Encodes a file as a server does, or applies the result as an agent does: it decodes, hashes, writes and fsyncs. Prints the
 * wall time and the CPU time of all threads, in seconds. Arguments: encode BASE NEW DELTA, or apply BASE SIZE_BYTES DIGEST DELTA DIRECTORY.
 */
public final class MeasureDelta {
    public static void main(String[] arguments) throws IOException {
        long startNanos = System.nanoTime();
        double startCpuSeconds = getCpuSeconds();
        try (RandomAccessFile base = new RandomAccessFile(arguments[1], "r")) {
            if (arguments[0].equals("encode")) {
                encodeFile(base, arguments[2], Path.of(arguments[3]));
            } else {
                applyDelta(base, Long.parseLong(arguments[2]), arguments[3], Path.of(arguments[4]), Path.of(arguments[5]));
            }
        }
        System.out.println((System.nanoTime() - startNanos) / 1e9 + " " + (getCpuSeconds() - startCpuSeconds));
    }

    private static double getCpuSeconds() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos() / 1e9;
    }

    private static void encodeFile(RandomAccessFile base, String newName, Path delta) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(newName, "r");
                DataOutputStream output = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(delta)))) {
            for (long offset = 0; offset < file.length(); offset += ModelStore.CHUNK_BYTES) {
                byte[] block = readBlock(file, offset, new byte[(int) Math.min(ModelStore.CHUNK_BYTES, file.length() - offset)]);
                List<BlockCodec.BaseBlock> bases = new ArrayList<>();
                for (long shift : LongStream.of(0, base.length() - file.length()).distinct().toArray()) {
                    bases.add(new BlockCodec.BaseBlock(shift, readBlock(base, offset + shift, new byte[block.length])));
                }
                byte[] data = BlockCodec.encodeBlock(block, bases).orElse(block);
                output.writeInt(data.length);
                output.write(data);
            }
        }
    }

    private static void applyDelta(RandomAccessFile base, long sizeBytes, String digest, Path delta, Path directory)
            throws IOException {
        ModelStore store = ModelStore.openDespiteErrors(LocalDisk.open(directory));
        BlockDecoder decoder = new BlockDecoder();
        try (DataInputStream input = new DataInputStream(new BufferedInputStream(Files.newInputStream(delta)))) {
            for (long offset = 0; offset < sizeBytes; offset += ModelStore.CHUNK_BYTES) {
                long blockOffset = offset;
                int blockBytes = (int) Math.min(ModelStore.CHUNK_BYTES, sizeBytes - offset);
                byte[] data = new byte[input.readInt()];
                input.readFully(data);
                byte[] block = data.length == blockBytes
                        ? data
                        : decoder.decodeBlock(
                                UnsafeByteOperations.unsafeWrap(data),
                                blockBytes,
                                (shift, target) -> readBlock(base, blockOffset + shift, target));
                store.writeChunk(digest, sizeBytes, offset, ByteBuffer.wrap(block));
            }
        }
        if (!store.contains(digest)) {
            throw new IOException("the result does not have the digest " + digest);
        }
    }

    private static byte[] readBlock(RandomAccessFile file, long offset, byte[] block) throws IOException {
        long start = Math.max(0, offset);
        long end = Math.min(file.length(), offset + block.length);
        if (end - start < block.length) {
            Arrays.fill(block, (byte) 0);
        }
        if (start < end) {
            file.seek(start);
            file.readFully(block, (int) (start - offset), (int) (end - start));
        }
        return block;
    }
}
