package dev.koru.server;

import dev.koru.cluster.DiskHealth;
import dev.koru.runtime.Disk;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects a disk that has stopped answering, which an idle node would otherwise never notice. Thread-safe. */
final class DiskProbe implements DiskHealth {
    private static final Logger LOG = LoggerFactory.getLogger(DiskProbe.class);
    private static final String FILE_NAME = "disk-probe";
    private static final Duration PERIOD = Duration.ofSeconds(5);

    /** Counting periods instead of time keeps a pause of the process from being attributed to the disk. */
    private static final int MAX_UNANSWERED_PERIODS = 2;

    private final AtomicInteger periodsSinceRequest = new AtomicInteger();
    private volatile String failure = "";

    void start(Environment environment, EventLoop eventLoop, MeterRegistry registry) {
        Gauge.builder("koru.disk.problem", () -> getProblem().isEmpty() ? 0 : 1)
                .description("1 if the data directory does not accept writes")
                .register(registry);
        Executor worker = environment.createWorker("disk-probe");
        eventLoop.scheduleRepeating(PERIOD, () -> {
            int periodCount = periodsSinceRequest.getAndIncrement();
            if (periodCount == 0) {
                worker.execute(() -> writeFile(environment.getDisk()));
            } else if (periodCount == MAX_UNANSWERED_PERIODS) {
                LOG.error("The disk hangs: {}", getProblem());
            }
        });
    }

    @Override
    public boolean isHung() {
        return periodsSinceRequest.get() > MAX_UNANSWERED_PERIODS;
    }

    @Override
    public String getProblem() {
        return isHung()
                ? "a write has not completed within " + PERIOD.toSeconds() * MAX_UNANSWERED_PERIODS + " s"
                : failure;
    }

    private void writeFile(Disk disk) {
        try {
            disk.replaceFile(FILE_NAME, new byte[1]);
            failure = "";
        } catch (IOException e) {
            failure = e.toString();
        }
        periodsSinceRequest.set(0);
    }
}
