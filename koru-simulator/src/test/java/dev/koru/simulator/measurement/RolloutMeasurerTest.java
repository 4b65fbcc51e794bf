package dev.koru.simulator.measurement;

import static dev.koru.simulator.history.HistoryFixture.CANDIDATE;
import static dev.koru.simulator.history.HistoryFixture.OLD_MODEL;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.rollout.DecisionKind;
import dev.koru.simulator.history.DecisionLog;
import dev.koru.simulator.history.History;
import dev.koru.simulator.history.HistoryFixture;
import dev.koru.simulator.scenario.LiveRun;
import java.util.List;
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
                evidenceMillis,
                null,
                List.of());
        History recorded = history.createHistory();
        return RolloutMeasurer.measureRollouts(
                        List.of(rollout), recorded, new DecisionLog(recorded), wallTime -> APPEND_MILLIS)
                .get(0);
    }
}
