package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SeedReplayTest {
    @Test
    void replaysSeedsExactly() {
        LongStream.rangeClosed(101, 105)
                .parallel()
                .forEach(seed -> assertThat(SeedRun.runSeed(seed))
                        .isEqualTo(SeedRun.runSeed(seed))
                        .matches(result -> result.eventCount() > 0));
    }
}
