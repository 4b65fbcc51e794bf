package dev.koru.simulator.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Fixed bugs of the gate, each with a file in {@code scenarios/gate/regressions}. */
class GateRegressionTest {
    @Test
    void shockInOneCanaryRollsBackAtMostOnePercent() {
        assertRareFalseRollbacks("canary-shock");
    }

    private static void assertRareFalseRollbacks(String scenarioName) {
        assertThat(SeededTrials.listViolatingSeeds(
                        "regressions/" + scenarioName, 100, 1, TrialResult::hasFalseRollback))
                .hasSizeLessThanOrEqualTo(1);
    }
}
