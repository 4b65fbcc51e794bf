package dev.koru.agent.site;

import dev.koru.agent.storage.SiteNodeState;
import dev.koru.count.StoredFormat;
import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.Disk;
import dev.koru.runtime.EventLoop;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps a site node's plan and holds through a restart. A failed write is repeated, and stops nothing. Confined to the event loop. */
final class SiteStateFile {
    private static final Logger LOG = LoggerFactory.getLogger(SiteStateFile.class);
    private static final String FILE_NAME = "state";
    private static final int FORMAT_VERSION = 1;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(5);

    private final Disk disk;
    private final Executor worker;
    private final EventLoop eventLoop;
    private @Nullable SiteNodeState pendingState;
    private boolean writing;
    private @Nullable String failure;

    SiteStateFile(Disk disk, Executor worker, EventLoop eventLoop) {
        this.disk = disk;
        this.worker = worker;
        this.eventLoop = eventLoop;
    }

    /** Blocks. An unreadable file gives an empty state: the robots keep their holds, and a controller sends the plan again. */
    SiteNodeState loadState() {
        try {
            Optional<byte[]> content = disk.readFile(FILE_NAME);
            return content.isEmpty() ? SiteNodeState.getDefaultInstance() : decodeState(content.get());
        } catch (IOException | IllegalArgumentException e) {
            failure = "cannot read the saved baselines and holds: " + e.getMessage();
            LOG.error("The site node {}", failure);
            return SiteNodeState.getDefaultInstance();
        }
    }

    void saveState(SiteNodeState.Builder state) {
        pendingState = state.setFormatVersion(FORMAT_VERSION).build();
        writePendingState();
    }

    boolean isSaved() {
        return pendingState == null && !writing;
    }

    Optional<String> findFailure() {
        return Optional.ofNullable(failure);
    }

    private void writePendingState() {
        SiteNodeState state = pendingState;
        if (state == null || writing) {
            return;
        }
        writing = true;
        pendingState = null;
        BlockingCall.submit(
                worker,
                eventLoop,
                () -> {
                    byte[] body = state.toByteArray();
                    disk.replaceFile(
                            FILE_NAME,
                            ByteBuffer.allocate(Integer.BYTES + body.length)
                                    .putInt(computeChecksum(ByteBuffer.wrap(body)))
                                    .put(body)
                                    .array());
                    return true;
                },
                written -> {
                    writing = false;
                    failure = null;
                    writePendingState();
                },
                cause -> {
                    writing = false;
                    failure = "cannot save the baselines and holds: " + cause.getMessage();
                    LOG.error("The site node {}", failure);
                    pendingState = pendingState == null ? state : pendingState;
                    eventLoop.schedule(RETRY_DELAY, this::writePendingState);
                });
    }

    private static SiteNodeState decodeState(byte[] content) throws IOException {
        ByteBuffer buffer = ByteBuffer.wrap(content);
        if (content.length < Integer.BYTES || buffer.getInt() != computeChecksum(buffer.duplicate())) {
            throw new IOException("the file '" + FILE_NAME + "' has a wrong checksum");
        }
        SiteNodeState state = SiteNodeState.parseFrom(buffer);
        StoredFormat.checkVersion("site node state", state.getFormatVersion(), FORMAT_VERSION);
        return state;
    }

    private static int computeChecksum(ByteBuffer body) {
        CRC32C checksum = new CRC32C();
        checksum.update(body);
        return (int) checksum.getValue();
    }
}
