package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.report.HealthReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Critical events count by what the agent knew about their model. */
class CriticalAttributionTest extends LargeFleetFixture {
    private static final HealthReport SAFETY_STOP = new HealthReport(0, true, 0, 1, 0, 0, 0);
    private static final String SWITCH_MESSAGE = "while robots switched models";

    private final VirtualModel model = startHeldRollout(
            List.of(new RolloutSpec.CriticalEvent("safety_stop", 1), new RolloutSpec.CriticalEvent("crash", 1)));
    private final VirtualRobot canary = fleet.listRobots().stream()
            .filter(robot -> robot.isRunning(model.getDigest()))
            .findFirst()
            .orElseThrow();

    CriticalAttributionTest() throws IOException {}

    @Test
    void ambiguousEventHoldsTheStageAndPagesUntilAnOperatorAdvances() {
        canary.getRobot().submitAmbiguousReport(SAFETY_STOP);
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(listHolds()).contains(SWITCH_MESSAGE);
        assertThat(listPages()).hasSize(1);
        assertThat(sumModels(model, counts -> (double) counts.getRawCount(BuiltInMetrics.SAFETY_STOP)))
                .isZero();

        operator.advance(operator.findActiveRollout().orElseThrow());
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(listHolds()).doesNotContain(SWITCH_MESSAGE);
        assertThat(listPages()).hasSize(1);

        canary.getRobot().submitAmbiguousReport(SAFETY_STOP);
        simulation.runFor(Duration.ofSeconds(5));
        assertThat(listHolds()).contains(SWITCH_MESSAGE);
        assertThat(listPages()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void spooledEventCountsAlthoughTheWallClockDatesItAfterThePromotion(boolean crash) {
        canary.getRobot().setLinkUp(false);
        simulation.runFor(Duration.ofSeconds(20));
        if (crash) {
            canary.getRobot().crashControlProcess();
        } else {
            canary.getRobot().submitReport(SAFETY_STOP);
        }
        simulation.runFor(Duration.ofSeconds(5));
        canary.crash(true);
        operator.promoteActiveRollout();
        simulation.runFor(Duration.ofSeconds(30));
        assertThat(client.readLog()).extracting(Decision::kind).contains(DecisionKind.PROMOTE);

        canary.getMachine().reboot();
        canary.getMachine().setWallClockOffset(Duration.ofHours(-1));
        canary.start();
        canary.getRobot().setLinkUp(true);

        simulation.runUntil(() -> countRobotsOn(model) == 0, Duration.ofMinutes(2));
    }

    @Test
    void eventAfterThePromotionDoesNotCount() {
        operator.promoteActiveRollout();
        simulation.runFor(Duration.ofSeconds(5));
        canary.getRobot().submitReport(SAFETY_STOP);
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(client.readLog()).extracting(Decision::kind).doesNotContain(DecisionKind.ROLLBACK);
    }

    private String listHolds() {
        return client.call(api -> api.rollouts().explainRollout(model.getName()))
                .toString();
    }

    private List<Decision> listPages() {
        return client.readLog().stream()
                .filter(decision -> decision.kind() == DecisionKind.PAGE
                        && decision.reason().contains(SWITCH_MESSAGE))
                .toList();
    }
}
