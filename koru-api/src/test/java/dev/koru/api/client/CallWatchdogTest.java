package dev.koru.api.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CallWatchdogTest {
    private final AtomicInteger abortCount = new AtomicInteger();

    @Test
    void abortsOnceAfterTheSilenceTimeoutSinceTheLastProgress() {
        CallWatchdog watchdog = new CallWatchdog(Duration.ofSeconds(10), () -> false, abortCount::incrementAndGet);
        countSeconds(watchdog, 9);
        watchdog.recordProgress();
        countSeconds(watchdog, 9);
        assertThat(abortCount).hasValue(0);

        countSeconds(watchdog, 5);

        assertThat(abortCount).hasValue(1);
        assertThat(watchdog.findAbortReason()).contains("the server has not responded for 10 s");
    }

    @Test
    void limitsAStalledWriteButNotTheWaitForAResponse() {
        CallWatchdog writing = new CallWatchdog(Duration.ofHours(1), () -> true, abortCount::incrementAndGet);
        CallWatchdog reading = new CallWatchdog(Duration.ofHours(1), () -> true, abortCount::incrementAndGet);
        reading.recordEndOfRequest();

        countSeconds(writing, 120);
        countSeconds(reading, 120);

        assertThat(writing.findAbortReason()).contains("the server has not read from the request for 120 s");
        assertThat(reading.findAbortReason()).isEmpty();
    }

    private static void countSeconds(CallWatchdog watchdog, int seconds) {
        IntStream.range(0, seconds).forEach(second -> watchdog.countSecond());
    }
}
