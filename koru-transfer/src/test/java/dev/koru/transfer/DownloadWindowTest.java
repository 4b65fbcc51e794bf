package dev.koru.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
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

    private void recordChunk(int delayMillis) {
        int sizeBytes = window.getChunkBytes();
        window.addRequest(sizeBytes);
        window.recordLatency(sizeBytes, ROUND_TRIP_MILLIS + delayMillis, 0, true);
        window.removeRequest(sizeBytes, 0);
    }
}
