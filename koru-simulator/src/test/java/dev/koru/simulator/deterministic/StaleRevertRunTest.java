package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StaleRevertRunTest {
    /**
     * Each mutation that names this test fails 4 to 6% of the seeds, and any change of timings changes which. So there are
     * 200, and the first failure ends the test. {@link SeedRunTest} has seeds 1 to 100.
     */
    @Test
    void revertsTheRobotsThatTheRequestCoversInTheMajoritysState() {
        Optional<String> firstFailure = LongStream.rangeClosed(101, 300)
                .parallel()
                .boxed()
                .flatMap(seed -> assertDoesNotThrow(() -> StaleRevertRun.runSeed(seed), "seed " + seed).stream()
                        .map(failure -> "seed " + seed + ": " + failure))
                .findAny();

        assertThat(firstFailure).isEmpty();
    }
}
