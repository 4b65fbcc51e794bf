package dev.koru.simulator.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Fixed bugs of the gate, each with a file in {@code scenarios/gate/regressions}. */
class GateRegressionTest {
    @Test
    void shockInOneCanaryRollsBackAtMostOnePercent() {
        assertRareFalseRollbacks("canary-shock");
    }

    @Test
    void surgeAfterThePromotionRarelyRollsBack() {
        assertThat(SeededTrials.listViolatingSeeds("regressions/fleet-surge", 40, 2, TrialResult::hasFalseRollback))
                .hasSizeLessThanOrEqualTo(2);
    }

    @Test
    void overwhelmingSurgeAfterThePromotionRollsBackAtMostOnePercent() {
        assertRareFalseRollbacks("overwhelming-surge");
    }

    @Test
    void tenfoldHarmInAQuietCohortRarelyEscapes() {
        assertAtMostEscapes("quiet-cohort-x10", 24, 3);
    }

    @Test
    void lostWorkingTimeAtOneSiteDoesNotEscape() {
        assertAtMostEscapes("site-idle", 10, 0);
    }

    @Test
    void probeOfAnOutageDoesNotHideOtherHarm() {
        assertThat(SeededTrials.listViolatingSeeds(
                        "regressions/harm-after-outage",
                        8,
                        0,
                        result -> Objects.requireNonNull(result.harm()).revertSeconds() > 600))
                .isEmpty();
    }

    /** A probe can take the canaries off the candidate before they have restarted twice. */
    @Test
    void restartLoopIsNearlyAlwaysRolledBackWithinNineMinutes() {
        assertAtMostEscapes("restart-loop", 100, 12);
    }

    private static void assertAtMostEscapes(String scenarioName, int trialCount, int maxCount) {
        assertThat(SeededTrials.listViolatingSeeds(
                        "regressions/" + scenarioName,
                        trialCount,
                        maxCount,
                        result -> Objects.requireNonNull(result.harm()).escaped()))
                .hasSizeLessThanOrEqualTo(maxCount);
    }

    private static void assertRareFalseRollbacks(String scenarioName) {
        assertThat(SeededTrials.listViolatingSeeds(
                        "regressions/" + scenarioName, 100, 1, TrialResult::hasFalseRollback))
                .hasSizeLessThanOrEqualTo(1);
    }
}
