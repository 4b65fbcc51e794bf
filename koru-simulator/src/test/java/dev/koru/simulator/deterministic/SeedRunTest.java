package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SeedRunTest {
    @Test
    void keepsThePromisesUnderRandomFaults() {
        List<SeedResult> results = LongStream.rangeClosed(1, 100)
                .parallel()
                .mapToObj(SeedRun::runSeed)
                .toList();

        assertThat(results).filteredOn(result -> !result.failures().isEmpty()).isEmpty();
        assertThat(results.stream().mapToInt(SeedResult::faultCount).sum()).isGreaterThan(1000);
        assertThat(results.stream().mapToInt(SeedResult::probeCount).sum()).isGreaterThan(10);
    }

    /** An operator advances to the last stage during a probe of the whole fleet. */
    @Test
    void recordsCohortsThatJoinAnOpenProbe() {
        assertThat(SeedRun.runSeed(73001527).failures()).isEmpty();
    }
}
