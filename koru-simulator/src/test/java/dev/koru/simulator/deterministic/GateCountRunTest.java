package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class GateCountRunTest {
    /** {@link SeedRunTest} has the multiples of 5. */
    @Test
    void gateCountsWhatTheRobotsSubmitted() {
        List<String> failures = LongStream.rangeClosed(1, 29)
                .filter(seed -> seed % 5 != 0)
                .parallel()
                .boxed()
                .flatMap(seed -> assertDoesNotThrow(() -> GateCountRun.runSeed(seed), "seed " + seed).stream()
                        .map(failure -> "seed " + seed + ": " + failure))
                .toList();

        assertThat(failures).isEmpty();
    }
}
