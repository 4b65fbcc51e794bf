package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.FleetCounts;
import dev.koru.gate.state.RolloutContext;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Time for which only a wall clock vouches, after a restart of all nodes. */
class UnverifiedTimeTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void warmUpEndsOnlyWithVerifiedTime(boolean verified) {
        SimulatedFleet fleet = new SimulatedFleet(2, 1);
        fleet.start(createSpec(0.5).setWarmUpMillis(Duration.ofMinutes(20).toMillis()));
        fleet.runFor(Duration.ofMinutes(10));
        long jumpMillis = Duration.ofMinutes(55).toMillis();
        FleetCounts counts = new FleetCounts();
        counts.advanceTime(fleet.nowMillis + jumpMillis);
        counts.setUnverifiedMillis(verified ? 0 : jumpMillis);

        RolloutContext context = new RolloutContext(fleet.gate.getPlan(), counts);
        context.assignments.restore(
                fleet.gate.getSaved(),
                context.records.replaceRecords(fleet.gate.getSaved().records()));

        assertThat(context.assignments.isInWashout(
                        fleet.listCandidateCohortIds().get(0)))
                .isEqualTo(!verified);
    }
}
