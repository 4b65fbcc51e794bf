package dev.koru.simulator.robot;

import dev.koru.runtime.Disk;
import dev.koru.runtime.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;

/**
 * Stores only the header and the size of each {@link GeneratedModel}, so that a robot's memory does not limit its models. It refuses
 * a write of other bytes to such a file. All other files are stored as they are.
 */
public record GeneratedModelDisk(Disk disk) implements Disk {
    private static final int RECORD_BYTES = GeneratedModel.HEADER_BYTES + Long.BYTES;

    /** A model's file begins with its digest, and the spool's files have shorter names. */
    private static final int MIN_MODEL_NAME_LENGTH = 64;

    private record Content(GeneratedModel model, long sizeBytes) {}

    @Override
    public DiskFile openFile(String name) throws IOException {
        DiskFile file = disk.openFile(name);
        return name.length() < MIN_MODEL_NAME_LENGTH ? file : new ModelFile(file);
    }

    @Override
    public Disk openDirectory(String name) throws IOException {
        return disk.openDirectory(name);
    }

    @Override
    public boolean exists(String name) throws IOException {
        return disk.exists(name);
    }

    @Override
    public List<String> listNames() throws IOException {
        return disk.listNames();
    }

    @Override
    public void rename(String sourceName, String targetName) throws IOException {
        disk.rename(sourceName, targetName);
    }

    @Override
    public void delete(String name) throws IOException {
        disk.delete(name);
    }

    @Override
    public void sync() throws IOException {
        disk.sync();
    }

    @Override
    public long getFreeBytes() throws IOException {
        return disk.getFreeBytes();
    }

    private record ModelFile(DiskFile file) implements DiskFile {
        @Override
        public void read(long position, ByteBuffer target) throws IOException {
            Optional<Content> content = findContent();
            if (content.isEmpty()) {
                file.read(position, target);
            } else if (position + target.remaining() > content.get().sizeBytes()) {
                throw new EOFException("the file ends before offset " + (position + target.remaining()));
            } else {
                content.get().model().readBytes(position, target);
            }
        }

        @Override
        public void write(long position, ByteBuffer source) throws IOException {
            Optional<Content> content = position == 0 && file.getSize() == 0
                    ? GeneratedModel.parseHeader(source).map(model -> new Content(model, 0))
                    : findContent();
            if (content.isEmpty()) {
                file.write(position, source);
                return;
            }
            ByteBuffer expected = ByteBuffer.allocate(source.remaining());
            content.get().model().readBytes(position, expected);
            if (position > content.get().sizeBytes() || !expected.flip().equals(source)) {
                throw new IOException("the bytes at offset " + position + " do not continue the generated model");
            }
            source.position(source.limit());
            writeRecord(content.get().model(), Math.max(content.get().sizeBytes(), position + expected.limit()));
        }

        @Override
        public long getSize() throws IOException {
            return findContent().map(Content::sizeBytes).orElse(file.getSize());
        }

        @Override
        public void truncate(long size) throws IOException {
            Optional<Content> content = findContent();
            if (content.isEmpty() || size == 0) {
                file.truncate(size);
            } else {
                writeRecord(content.get().model(), Math.min(size, content.get().sizeBytes()));
            }
        }

        @Override
        public void sync() throws IOException {
            file.sync();
        }

        @Override
        public void close() throws IOException {
            file.close();
        }

        private Optional<Content> findContent() throws IOException {
            if (file.getSize() != RECORD_BYTES) {
                return Optional.empty();
            }
            ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES);
            file.read(0, record);
            return GeneratedModel.parseHeader(record.flip())
                    .map(model -> new Content(model, record.getLong(GeneratedModel.HEADER_BYTES)));
        }

        private void writeRecord(GeneratedModel model, long sizeBytes) throws IOException {
            ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES);
            model.readBytes(0, record);
            file.write(0, record.putLong(GeneratedModel.HEADER_BYTES, sizeBytes).flip());
        }
    }
}
