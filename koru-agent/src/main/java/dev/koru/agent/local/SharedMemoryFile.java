package dev.koru.agent.local;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.koru.protocol.ModelDigests;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One message that outlives the process but not the kernel. No call waits for a disk, and a write of at most one page is
 * atomic. Failures are logged once. Confined to one thread.
 */
public final class SharedMemoryFile implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(SharedMemoryFile.class);

    private final Path path;
    private @Nullable FileChannel channel;
    private boolean failureLogged;

    public SharedMemoryFile(Path path) {
        this.path = path;
    }

    /** Returns the file that all processes with an equal {@code key} share. */
    public static SharedMemoryFile fromKey(String key) {
        return new SharedMemoryFile(
                Path.of("/dev/shm", "koru-agent-" + ModelDigests.computeDigest(key.getBytes(StandardCharsets.UTF_8))));
    }

    <T> Optional<T> readMessage(Parser<T> parser) {
        try {
            return Files.exists(path)
                    ? Optional.ofNullable(parser.parseDelimitedFrom(
                            Channels.newInputStream(openChannel().position(0))))
                    : Optional.empty();
        } catch (IOException e) {
            logFailure(e);
            return Optional.empty();
        }
    }

    void writeMessage(MessageLite message) {
        try {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            message.writeDelimitedTo(bytes);
            openChannel().write(ByteBuffer.wrap(bytes.toByteArray()), 0);
        } catch (IOException e) {
            logFailure(e);
        }
    }

    @Override
    public void close() throws IOException {
        if (channel != null) {
            channel.close();
        }
    }

    private FileChannel openChannel() throws IOException {
        if (channel == null) {
            FileChannel opened = FileChannel.open(
                    path,
                    Set.of(
                            StandardOpenOption.CREATE,
                            StandardOpenOption.READ,
                            StandardOpenOption.WRITE,
                            LinkOption.NOFOLLOW_LINKS),
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
            // Every user can create files in /dev/shm.
            if (!Files.getOwner(path).equals(Files.getOwner(Path.of("/proc/self")))) {
                opened.close();
                throw new IOException("the file belongs to another user");
            }
            channel = opened;
        }
        return channel;
    }

    private void logFailure(IOException failure) {
        if (!failureLogged) {
            failureLogged = true;
            LOG.warn("Cannot use {}, so a gap after a crash can include stored reports: {}", path, failure.toString());
        }
    }
}
