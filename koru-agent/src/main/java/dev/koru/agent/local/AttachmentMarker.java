package dev.koru.agent.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the next agent that a control process may still run a model. The marker is a symbolic link whose target is the
 * kernel's boot id, so it needs no data block and no fsync, and a reboot makes it void.
 */
public final class AttachmentMarker {
    private static final Logger LOG = LoggerFactory.getLogger(AttachmentMarker.class);
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

    private final Path link;
    private final Executor worker;

    public AttachmentMarker(Path link, Executor worker) {
        this.link = link;
        this.worker = worker;
    }

    /** Returns true unless the control process of the previous agent, if any, is known to have ended. It blocks. */
    public boolean isSet() {
        try {
            return Files.readSymbolicLink(link).equals(readBootId());
        } catch (NoSuchFileException absent) {
            return false;
        } catch (IOException e) {
            LOG.warn("Cannot read {}: {}", link, e.toString());
            return true;
        }
    }

    /** Updates the marker in the background. */
    public void setAttached(boolean attached) {
        worker.execute(() -> {
            try {
                if (!attached) {
                    Files.deleteIfExists(link);
                } else if (!isSet()) {
                    Files.deleteIfExists(link);
                    Files.createSymbolicLink(link, readBootId());
                }
            } catch (IOException e) {
                LOG.warn("Cannot update {}: {}", link, e.toString());
            }
        });
    }

    private static Path readBootId() throws IOException {
        return Path.of(Files.readString(BOOT_ID_FILE).strip());
    }
}
