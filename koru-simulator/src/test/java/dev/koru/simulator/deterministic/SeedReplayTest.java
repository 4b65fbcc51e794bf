package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeedReplayTest {
    @ParameterizedTest
    @ValueSource(longs = {101, 102, 103, 104, 105})
    void replaysASeedExactly(long seed) {
        assertThat(SeedRun.runSeed(seed)).isEqualTo(SeedRun.runSeed(seed)).matches(result -> result.eventCount() > 0);
    }
}
