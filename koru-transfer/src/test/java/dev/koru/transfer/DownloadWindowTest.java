package dev.koru.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DownloadWindowTest {
    private static final int ROUND_TRIP_MILLIS = 100;

    private final DownloadWindow window = new DownloadWindow();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void jitterDoesNotStarveABackgroundDownload(int seed) {
        Random random = new Random(seed);

        for (int index = 0; index < 1000; index++) {
            recordChunk(random.nextInt(50) + random.nextInt(50));
        }

        assertThat(window.getChunkBytes()).isGreaterThan(32 * 1024);
    }

    @ParameterizedTest
    @ValueSource(ints = {50, 500})
    void standingQueuePausesABackgroundDownload(int queueMillis) {
        recordChunk(0);

        for (int index = 0; index < 100; index++) {
            recordChunk(queueMillis);
        }

        assertThat(window.getSendTimeMillis()).isGreaterThan(1000);
    }

    @Test
    void backgroundDownloadSendsARequestWithinAMinuteOnALinkThatStaysBusy() {
        for (int index = 0; index < 100; index++) {
            recordChunk(index == 0 ? 0 : 500);
        }

        long nowMillis = 0;
        while (!window.tryStartRequest(nowMillis, 500, true)) {
            nowMillis = window.getSendTimeMillis();
        }

        assertThat(nowMillis).isBetween(20_000L, 50_000L);
    }

    /** The canaries' own bytes need 40 s. */
    @ParameterizedTest
    @CsvSource({
        "50, 80, 5, 130, 0",
        "50, 80, 5, 130, 20000",
        "10, 200, 12, 120, 0",
        "500, 30, 20, 500, 0",
        "2, 100, 2, 20, 0",
        "10, 80, 5, 1000, 0",
        "10, 80, 5, 1000, 40000"
    })
    void canariesComeFirstAndTheOthersThenFillTheLink(
            int megabitsPerSecond, int roundTripMillis, int canaryCount, int otherCount, int canaryDelayMillis) {
        for (int seed = 0; seed < 5; seed++) {
            SharedLink link = new SharedLink(megabitsPerSecond, roundTripMillis, seed);
            link.addDownloads(otherCount, Long.MAX_VALUE, true);
            link.runFor(canaryDelayMillis);
            link.addDownloads(canaryCount, megabitsPerSecond * 5_000_000L / canaryCount, false);

            assertThat(link.runCanaries()).isLessThan(1.3);
            assertThat(link.runFor(60_000)).isGreaterThan(0.9);
            assertThat(link.getMaxQueueMillis()).isLessThan(1000);
        }
    }

    private void recordChunk(int delayMillis) {
        int sizeBytes = window.getChunkBytes();
        window.addRequest(sizeBytes);
        window.recordLatency(sizeBytes, ROUND_TRIP_MILLIS + delayMillis, 0, true);
        window.removeRequest(sizeBytes, 0);
    }
}
