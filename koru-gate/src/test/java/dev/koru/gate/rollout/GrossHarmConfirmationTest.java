package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static dev.koru.gate.rollout.SimulatedFleet.multiplyTakeovers;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.gate.count.FleetCounts;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A promoted model on 864 robots, whose takeovers jump at every site. */
class GrossHarmConfirmationTest {
    private static final Duration CUT_TIMEOUT = Duration.ofSeconds(5);

    private final SimulatedFleet fleet = new SimulatedFleet(12, 6);

    GrossHarmConfirmationTest() {
        fleet.importHistory(age -> 1);
        fleet.startWatch(createSpec());
    }

    @ParameterizedTest
    @ValueSource(doubles = {8, 12, 16})
    void keepsAGoodModelThroughASurgeOnBothModels(double factor) {
        fleet.setBehavior(robot -> robot.takeoverFactor = factor);
        fleet.runFor(Duration.ofMinutes(10));
        fleet.setBehavior(robot -> {});
        fleet.runFor(Duration.ofMinutes(30));
        fleet.assertNoRollback();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void rollsBackHarmThatEndsSoonAfterTheSwitch(int carryOverSeconds) {
        fleet.setBehavior(robot ->
                robot.takeoverFactor = robot.onCandidate || robot.secondsSinceAssignment < carryOverSeconds ? 15 : 1);
        assertThat(fleet.runUntil(() -> fleet.listCandidateCohortIds().isEmpty(), CUT_TIMEOUT))
                .isTrue();
        fleet.runUntil(
                () -> fleet.gate.hasEnded() || !fleet.listCandidateCohortIds().isEmpty(), Duration.ofSeconds(65));
        assertThat(fleet.listRollbacks())
                .extracting(rollback -> rollback.getEvidence().getRule())
                .containsExactly(Evidence.Rule.RULE_GROSS_HARM);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newLeaderRollsBackOnlyIfTheRiseHasEnded(boolean shared) {
        FleetCounts counts = new FleetCounts();
        counts.applyUpdate(0, fleet.gate.getSummaries().createUpdate(0), fleet.nowMillis);
        Gate successor = new Gate(fleet.gate.getPlan(), counts, fleet.nowMillis);
        successor.restore(fleet.gate.getSaved(), fleet.nowMillis);
        fleet.setBehavior(robot -> robot.takeoverFactor = shared || robot.onCandidate ? 12 : 1);
        boolean rolledBack = false;

        for (int second = 0; second < 50 && !rolledBack; second++) {
            fleet.runFor(Duration.ofSeconds(1));
            counts.applyUpdate(0, fleet.gate.getSummaries().createUpdate(0), fleet.nowMillis);
            successor.observe(fleet.nowMillis);
            if (!fleet.gate.hasEnded()) {
                successor.restore(fleet.gate.getSaved(), fleet.nowMillis);
            }
            rolledBack = second >= 8
                    && successor.decide(fleet.nowMillis, fleet.gate.getConditions(), 1).stream()
                            .anyMatch(step -> step.getRollbacksCount() > 0);
        }

        assertThat(rolledBack).isEqualTo(!shared);
    }

    @Test
    void rollsBackIfNoRobotObeysTheProbe() {
        fleet.switchSeconds = 3600;
        fleet.setBehavior(robot -> robot.working = true);
        fleet.runFor(Duration.ofMinutes(5));
        fleet.setBehavior(multiplyTakeovers(15).andThen(robot -> robot.working = true));
        assertThat(fleet.awaitRollback(Duration.ofSeconds(70)).getCohortIdsList())
                .isEmpty();
    }

    @Test
    void ordersTheRollbackIfTheProbeCannotBeSaved() {
        FleetCounts counts = new FleetCounts();
        counts.applyUpdate(0, fleet.gate.getSummaries().createUpdate(0), fleet.nowMillis);
        Gate leader = new Gate(fleet.gate.getPlan(), counts, fleet.nowMillis);
        leader.restore(fleet.gate.getSaved(), fleet.nowMillis);
        fleet.setBehavior(multiplyTakeovers(15));
        Optional<GateStep> step = Optional.empty();
        for (int second = 0; second < CUT_TIMEOUT.toSeconds() && step.isEmpty(); second++) {
            fleet.runFor(Duration.ofSeconds(1));
            counts.applyUpdate(0, fleet.gate.getSummaries().createUpdate(0), fleet.nowMillis);
            step = leader.decide(fleet.nowMillis, fleet.gate.getConditions(), 1);
        }
        assertThat(step.orElseThrow().getRollbacksList()).isEmpty();

        leader.observe(fleet.nowMillis + 100);
        assertThat(leader.listRollbacks(fleet.nowMillis + 100)).isEmpty();
        leader.observe(fleet.nowMillis + 1500);
        assertThat(leader.listRollbacks(fleet.nowMillis + 500)).isNotEmpty();
    }
}
