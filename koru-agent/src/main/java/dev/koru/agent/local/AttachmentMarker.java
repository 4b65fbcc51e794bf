package dev.koru.agent.local;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells the next agent that a control process may still run a model. The marker is an empty file whose name ends in the
 * kernel's boot id, so it needs no data block and no fsync, and a reboot makes it void.
 */
public final class AttachmentMarker {
    private static final Logger LOG = LoggerFactory.getLogger(AttachmentMarker.class);
    private static final Path BOOT_ID_FILE = Path.of("/proc/sys/kernel/random/boot_id");

    private final Path basePath;
    private final Executor worker;

    /** The marker's path is {@code basePath}, a dot and the boot id. */
    public AttachmentMarker(Path basePath, Executor worker) {
        this.basePath = basePath.toAbsolutePath();
        this.worker = worker;
    }

    /** Returns true unless the control process of the previous agent, if any, is known to have ended. It blocks. */
    public boolean isSet() {
        try {
            return !Files.notExists(resolveFile());
        } catch (IOException e) {
            LOG.warn("Cannot read {}: {}", BOOT_ID_FILE, e.toString());
            return true;
        }
    }

    /** Updates the marker in the background, and deletes those of other boots. */
    public void setAttached(boolean attached) {
        worker.execute(() -> {
            try {
                Path file = resolveFile();
                if (attached) {
                    Files.write(file, new byte[0]);
                }
                try (DirectoryStream<Path> markers = Files.newDirectoryStream(
                        Objects.requireNonNull(basePath.getParent()), basePath.getFileName() + ".*")) {
                    for (Path marker : markers) {
                        if (!attached || !marker.equals(file)) {
                            Files.deleteIfExists(marker);
                        }
                    }
                }
            } catch (IOException | DirectoryIteratorException e) {
                LOG.warn("Cannot update {}: {}", basePath, e.toString());
            }
        });
    }

    private Path resolveFile() throws IOException {
        return Path.of(basePath + "." + Files.readString(BOOT_ID_FILE).strip());
    }
}
