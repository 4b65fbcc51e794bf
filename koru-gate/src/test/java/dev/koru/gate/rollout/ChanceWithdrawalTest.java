package dev.koru.gate.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The start of a stage makes harm likelier, but a few chance events must not withdraw a good model. */
class ChanceWithdrawalTest {
    private static final int SITE_COUNT = 4;

    @ParameterizedTest
    @ValueSource(doubles = {1, 6})
    void rarelyWithdrawsAGoodModelAtTheStartOfItsStages(double hourlyTakeoverCount) {
        List<Integer> withdrawnCounts = LongStream.range(0, 200)
                .mapToObj(seed -> countWithdrawnCohorts(seed, hourlyTakeoverCount))
                .toList();

        assertThat(withdrawnCounts).filteredOn(count -> count > 0).hasSizeLessThanOrEqualTo(4);
        assertThat(withdrawnCounts).allMatch(count -> 2 * count < SITE_COUNT * SimulatedFleet.COHORTS_PER_SITE);
    }

    /** Overrides all stages at once, which adds up their priors, and runs for a minute. */
    private static int countWithdrawnCohorts(long seed, double hourlyTakeoverCount) {
        SimulatedFleet fleet = new SimulatedFleet(SITE_COUNT, seed);
        fleet.hourlyTakeoverCount = hourlyTakeoverCount;
        fleet.importHistory(age -> 1);
        fleet.runFor(Duration.ofSeconds(10));
        fleet.gate.start(SimulatedFleet.createSpec().build(), seed);
        while (!fleet.gate.getSaved().promoted()) {
            fleet.runFor(Duration.ofSeconds(1));
            fleet.gate.forceAdvance();
        }
        fleet.runFor(Duration.ofMinutes(1));
        return fleet.listNotices(GateStep.Notice.Kind.KIND_PROBE_STARTED).stream()
                .mapToInt(GateStep.Notice::getCohortIdsCount)
                .sum();
    }
}
