package dev.koru.testkit;

import com.google.protobuf.ByteString;
import dev.koru.runtime.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.random.RandomGenerator;

/** A file with an undo log of its unsynced changes. */
final class SimulatedFile implements DiskFile {
    private static final int SECTOR_BYTES = 512;

    /** A write of {@code data}, or a truncation to {@code position} if {@code data} is empty. */
    private record Change(int position, ByteString data, ByteString previousData, int previousSize) {}

    private final SimulatedDisk disk;
    private final Deque<Change> unsyncedChanges = new ArrayDeque<>();
    private byte[] content;
    private int size;
    private boolean isBroken;

    SimulatedFile(SimulatedDisk disk, byte[] content) {
        this.disk = disk;
        this.content = content;
        this.size = content.length;
    }

    @Override
    public void read(long position, ByteBuffer target) throws IOException {
        disk.injectError();
        checkSectors();
        if (position + target.remaining() > size) {
            throw new EOFException("the file has " + size + " bytes");
        }
        target.put(content, (int) position, target.remaining());
    }

    @Override
    public void write(long position, ByteBuffer source) throws IOException {
        checkSectors();
        long growthBytes = position + source.remaining() - size;
        long excessBytes = growthBytes > 0 ? Math.max(0, growthBytes - disk.getFreeBytes()) : 0;
        if (source.remaining() > excessBytes) {
            applyChange(
                    Math.toIntExact(position), ByteString.copyFrom(source, (int) (source.remaining() - excessBytes)));
        }
        if (excessBytes > 0) {
            throw new IOException("No space left on device");
        }
    }

    @Override
    public long getSize() throws IOException {
        disk.injectError();
        return size;
    }

    long getUsedBytes() {
        return size;
    }

    @Override
    public void truncate(long newSize) throws IOException {
        if (newSize < size) {
            applyChange((int) newSize, ByteString.EMPTY);
        }
    }

    @Override
    public void sync() throws IOException {
        disk.beginOperation();
        unsyncedChanges.clear();
    }

    @Override
    public void close() {}

    void setBroken(boolean broken) {
        isBroken = broken;
    }

    SimulatedFile copyTo(SimulatedDisk targetDisk) {
        return new SimulatedFile(targetDisk, Arrays.copyOf(content, size));
    }

    /** Ignores trailing zeros, which in a preallocated file are unused. */
    void flipBit(RandomGenerator random) {
        int usedSize = size;
        while (usedSize > 1 && content[usedSize - 1] == 0) {
            usedSize--;
        }
        content[random.nextInt(usedSize)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }

    void losePower(RandomGenerator random) {
        unsyncedChanges.descendingIterator().forEachRemaining(change -> {
            copyIn(change.position, change.previousData);
            resize(change.previousSize);
        });
        for (Change change : unsyncedChanges) {
            switch (random.nextInt(4)) {
                case 0 -> redoChange(change);
                case 1 -> tearWrite(change, random);
                default -> {}
            }
        }
        unsyncedChanges.clear();
    }

    private void checkSectors() throws IOException {
        if (isBroken) {
            throw new IOException("simulated bad sector");
        }
    }

    private void applyChange(int position, ByteString data) throws IOException {
        disk.beginOperation();
        int start = Math.min(position, size);
        int end = data.isEmpty() ? size : Math.min(position + data.size(), size);
        Change change = new Change(position, data, ByteString.copyFrom(content, start, end - start), size);
        unsyncedChanges.add(change);
        redoChange(change);
    }

    private void redoChange(Change change) {
        if (change.data.isEmpty()) {
            resize(Math.min(size, change.position));
        } else {
            copyIn(change.position, change.data);
        }
    }

    /** Keeps most sectors of a random prefix. */
    private void tearWrite(Change change, RandomGenerator random) {
        int prefixBytes = random.nextInt(change.data.size() + 1);
        for (int offset = 0; offset < prefixBytes; offset += SECTOR_BYTES) {
            if (random.nextInt(4) > 0) {
                copyIn(
                        change.position + offset,
                        change.data.substring(offset, Math.min(prefixBytes, offset + SECTOR_BYTES)));
            }
        }
    }

    private void copyIn(int position, ByteString data) {
        resize(Math.max(size, position + data.size()));
        data.copyTo(content, position);
    }

    private void resize(int newSize) {
        if (newSize > content.length) {
            content = Arrays.copyOf(content, Math.max(newSize, content.length * 2));
        } else if (newSize < size) {
            Arrays.fill(content, newSize, size, (byte) 0);
        }
        size = newSize;
    }
}
