package dev.koru.simulator.live;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.simulator.measurement.ActionRecord;
import dev.koru.simulator.measurement.RolloutRecord;
import dev.koru.simulator.measurement.RolloutResult;
import dev.koru.simulator.scenario.LiveRun;
import dev.koru.simulator.scenario.ScenarioLoader;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExpectationsTest {
    private static final LiveRun SETTINGS = ScenarioLoader.parse("""
            live:
              expected_outcomes: [rolled_back]
              actions: [{kind: kill, target: leader, at: evidence}]
            """).live();

    @Test
    void faultBetweenTheEvidenceAndTheLastRevertPasses() {
        assertThat(listUnmet(1000L, 1005L, 300L)).isEmpty();
    }

    @Test
    void faultThatWasNeverTriggeredFails() {
        assertThat(listUnmet(null, null, null)).singleElement().asString().contains("kill at evidence did not run");
    }

    @Test
    void faultAfterTheLastRevertFails() {
        assertThat(listUnmet(1000L, 1005L, null)).singleElement().asString().contains("after the last revert");
        assertThat(listUnmet(1000L, 1400L, 300L)).singleElement().asString().contains("after the last revert");
    }

    private static List<String> listUnmet(Long evidenceMillis, Long faultMillis, Long evidenceToRevertMillis) {
        LiveRun.Outcome outcome = LiveRun.Outcome.ROLLED_BACK;
        List<ActionRecord> actions = List.of(new ActionRecord(SETTINGS.actions().get(0), faultMillis));
        return Expectations.listUnmet(
                SETTINGS,
                new RolloutRecord(
                        "release",
                        1,
                        LiveRun.Release.SCRIPTED,
                        outcome,
                        0L,
                        new BitSet(),
                        evidenceMillis,
                        robotIndex -> Long.MAX_VALUE,
                        null,
                        actions),
                new RolloutResult(
                        "release",
                        outcome,
                        2000L,
                        evidenceToRevertMillis,
                        200L,
                        null,
                        null,
                        null,
                        10,
                        0,
                        1,
                        0,
                        0,
                        null,
                        null));
    }
}
