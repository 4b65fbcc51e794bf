package dev.koru.controller.service;

import dev.koru.controller.replica.Replica;
import dev.koru.runtime.Checksums;
import dev.koru.runtime.Disk;
import dev.koru.runtime.Environment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The latest generation that another node follows and this controller lacks. It is stored so that a recovery on this node
 * exceeds it, even if it stems from a clock that was ahead. Runs on the replica's event loop.
 */
public final class ObservedGeneration {
    private static final Logger LOG = LoggerFactory.getLogger(ObservedGeneration.class);
    private static final String FILE_NAME = "observed-generation";
    private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);

    private final Disk disk;
    private final Executor worker;
    private final Replica replica;
    private final NodeService service;
    private volatile long storedGeneration;

    private ObservedGeneration(Environment environment, Replica replica, NodeService service) {
        disk = environment.getDisk();
        worker = environment.createWorker("controller-observed-generation");
        this.replica = replica;
        this.service = service;
    }

    /** Thread-safe. */
    public static void start(Environment environment, Replica replica, NodeService service) {
        replica.getEventLoop()
                .scheduleRepeating(
                        CHECK_PERIOD, new ObservedGeneration(environment, replica, service)::checkHeartbeats);
    }

    /** Returns 0 if no generation is stored, or if the file is unreadable, which must not prevent a restore. */
    public static long readGeneration(Disk nodeDisk) {
        try {
            return nodeDisk.readFile(FILE_NAME)
                    .filter(content -> Checksums.isValidRecord(ByteBuffer.wrap(content), 0, Long.BYTES))
                    .map(content -> ByteBuffer.wrap(content).getLong())
                    .orElse(0L);
        } catch (IOException e) {
            return 0;
        }
    }

    private void checkHeartbeats() {
        long ownGeneration = replica.getState().getStamp().getGeneration();
        service.getRecentHeartbeats().values().stream()
                .mapToLong(heartbeat -> heartbeat.getViewStamp().getGeneration())
                .filter(generation -> generation > Math.max(Math.max(1, ownGeneration), storedGeneration))
                .max()
                .ifPresent(generation -> worker.execute(() -> writeGeneration(generation)));
    }

    private void writeGeneration(long generation) {
        try {
            if (generation > readGeneration(disk)) {
                byte[] content = new byte[Long.BYTES + Checksums.BYTES];
                Checksums.sealRecord(ByteBuffer.wrap(content).putLong(generation));
                disk.replaceFile(FILE_NAME, content);
            }
            storedGeneration = generation;
        } catch (IOException e) {
            LOG.warn("Cannot write {}: {}", FILE_NAME, e.toString());
        }
    }
}
