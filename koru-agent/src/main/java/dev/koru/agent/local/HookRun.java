package dev.koru.agent.local;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One supervisor or watchdog, with all hooks and programs that it starts.
 *
 * @param id 19 decimal digits, which all of those processes inherit
 * @param startTicks a lower bound of their start times in {@code /proc}
 */
record HookRun(String id, long startTicks, HookRunner.FailurePolicy failurePolicy) {
    /** A tick is 10 ms, which is also the resolution of {@code /proc/uptime}. */
    private static final long START_MARGIN_TICKS = 100;

    static HookRun create(HookRunner.FailurePolicy failurePolicy) throws IOException {
        String uptimeSeconds = Files.readString(Path.of("/proc/uptime")).split(" ", 2)[0];
        return new HookRun(
                Long.toString(ThreadLocalRandom.current().nextLong(1L << 62, Long.MAX_VALUE)),
                Math.max(0, Long.parseLong(uptimeSeconds.replace(".", "")) - START_MARGIN_TICKS),
                failurePolicy);
    }
}
