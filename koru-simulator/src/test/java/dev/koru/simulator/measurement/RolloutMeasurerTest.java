package dev.koru.simulator.measurement;

import static dev.koru.simulator.history.HistoryFixture.CANDIDATE;
import static dev.koru.simulator.history.HistoryFixture.OLD_MODEL;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.rollout.DecisionKind;
import dev.koru.simulator.fleet.FleetLayout;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.history.DecisionLog;
import dev.koru.simulator.history.History;
import dev.koru.simulator.history.HistoryFixture;
import dev.koru.simulator.scenario.LiveRun;
import dev.koru.simulator.scenario.ScenarioLoader;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RolloutMeasurerTest {
    private static final long ONSET_MILLIS = 20_000;
    private static final long APPEND_MILLIS = 29_990;

    private final HistoryFixture history = new HistoryFixture();
    private long evidenceMillis = 29_900;

    @BeforeEach
    void rollBackAnActiveCandidate() {
        history.activateCandidate(100);
        history.saveDecision(30_000, DecisionKind.ROLLBACK, 2, 12);
    }

    @Test
    void measuresToTheStartOrTheEndOfTheRevert() {
        history.addEvent(30_050).setSwitchStartedModelId(OLD_MODEL);
        history.addEvent(30_250).setSwitchCompletedModelId(OLD_MODEL);
        RolloutResult result = measureRollout();
        assertThat(result.onsetToRevertMs()).isEqualTo(10_250);
        assertThat(result.evidenceToRevertMs()).isEqualTo(150);
        assertThat(result.savedToRevertMs()).isEqualTo(60);
        assertThat(result.savedToRevertPercentilesMs()).isEqualTo(new RolloutResult.Percentiles(60, 60, 60));
    }

    @Test
    void countsARevertThatAnOrderCausedBeforeTheCommit() {
        history.receiveOrder(29_950);
        history.addEvent(29_950).setSwitchStartedModelId(OLD_MODEL);

        assertThat(measureRollout().evidenceToRevertMs()).isEqualTo(50);
        assertThat(measureRollout().savedToRevertMs()).isEqualTo(-40);
    }

    @Test
    void splitsTheTimeAtTheIssueAndTheDeliveryOfTheOrder() {
        history.addEvent(29_960)
                .setGatewayName("gateway-2")
                .setStandby(true)
                .getOrderBuilder()
                .setModelId(CANDIDATE)
                .setIssueEpochMillis(29_920);
        history.addEvent(29_975).setSwitchStartedModelId(OLD_MODEL);

        RevertPhases phases = requireNonNull(measureRollout().phases());

        assertThat(phases.onsetToEvidenceMs()).isEqualTo(9_900);
        assertThat(phases.evidenceToOrderMs()).isEqualTo(20);
        assertThat(phases.orderToSavedMs()).isEqualTo(70);
        assertThat(phases.orderToRevertMs().last()).isEqualTo(55);
        assertThat(phases.gateways()).containsOnlyKeys("gateway-2");
        assertThat(phases.lastRobots())
                .containsExactly(
                        new RevertPhases.LastRobot("robot-0000000", "site-000", "7@host", "gateway-2", true, 40L, 55));
    }

    @Test
    void countsAReturnAndEndsAtTheRollbackIfAProbeHasWithdrawnTheModel() {
        history.addEvent(22_000).setSwitchStartedModelId(OLD_MODEL);
        history.addEvent(22_000).setSwitchCompletedModelId(OLD_MODEL);
        history.activateCandidate(25_000);
        history.addEvent(28_000).setSwitchStartedModelId(OLD_MODEL);
        history.addEvent(28_000).setSwitchCompletedModelId(OLD_MODEL);

        RolloutResult result = measureRollout();

        assertThat(result.exposure())
                .isEqualTo(new HarmExposure(
                        new Distribution(1, 2_000, 2_000, 2_000, 2_000, 2_000, 2_000),
                        new Distribution(1, 300, 300, 300, 300, 300, 300),
                        1,
                        3_000,
                        5));
        assertThat(result.onsetToRevertMs()).isEqualTo(APPEND_MILLIS - ONSET_MILLIS);
    }

    @Test
    void hasNoFirstRevertOfARobotThatWasWithdrawnBeforeTheOnset() {
        history.addEvent(10_000).setSwitchStartedModelId(OLD_MODEL);
        history.addEvent(10_000).setSwitchCompletedModelId(OLD_MODEL);
        history.activateCandidate(25_000);
        history.addEvent(28_000).setSwitchStartedModelId(OLD_MODEL);

        assertThat(measureRollout().exposure()).isNull();
    }

    @Test
    void selectsNearestRanks() {
        assertThat(Distribution.summarizeValues(LongStream.rangeClosed(1, 2_000).map(value -> 2_001 - value)))
                .isEqualTo(new Distribution(2_000, 1, 1_000, 1_800, 1_980, 1_998, 2_000));
    }

    @Test
    void ignoresAReferenceAlarmBeforeTheOnset() {
        evidenceMillis = ONSET_MILLIS - 1;
        assertThat(measureRollout().evidenceToRevertMs()).isNull();
    }

    @Test
    void aRobotThatNeverRevertsCountsUntilTheEndOfTheRun() {
        assertThat(measureRollout().savedToRevertMs()).isEqualTo(1_000_000 - APPEND_MILLIS);
    }

    @Test
    void anOfflineRobotIsCountedApart() {
        history.addEvent(25_000).setLinkUp(false);
        RolloutResult result = measureRollout();
        assertThat(result.savedToRevertMs()).isNull();
        assertThat(result.unreachableRobotCount()).isEqualTo(1);
    }

    @Test
    void countsAGrantOfTheDeposedLeader() {
        history.receiveGrant(29_000, 31_000);
        RolloutResult result = measureRollout();
        assertThat(result.staleGrantRobotCount()).isEqualTo(1);
        assertThat(result.staleGrantUnawareRobotCount()).isEqualTo(1);
    }

    private RolloutResult measureRollout() {
        RolloutRecord rollout = new RolloutRecord(
                "release",
                CANDIDATE,
                LiveRun.Release.SCRIPTED,
                LiveRun.Outcome.ROLLED_BACK,
                ONSET_MILLIS,
                BitSet.valueOf(new long[] {1}),
                evidenceMillis,
                robotIndex -> 21_700,
                null,
                List.of());
        FleetLayout layout =
                FleetModel.create(ScenarioLoader.parse("fleet: {robots: 1}"), 1).getLayout();
        History recorded = history.createHistory();
        return RolloutMeasurer.measureRollouts(
                        List.of(rollout),
                        recorded,
                        new DecisionLog(recorded),
                        new RobotLocator(layout, new TreeMap<>(Map.of(0, "7@host"))),
                        wallTime -> wallTime.equals(Instant.EPOCH) ? APPEND_MILLIS : wallTime.toEpochMilli())
                .get(0);
    }
}
