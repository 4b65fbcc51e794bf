package dev.koru.simulator.evaluation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/**
 * Open bugs of the gate, each with a file in {@code scenarios/gate}. Only a failure in {@code assertAll} is expected.
 * A test ends as soon as it has failed. Its trials must include several that show the bug, so that it still fails
 * after a change of the random draws.
 */
class GateKnownIssuesTest {
    private static final int TRIAL_COUNT = 100;

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void tenfoldHarmInAQuietCohortDoesNotEscape() {
        assertNoEscape("quiet-cohort-x10");
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void tenfoldHarmInACohortWithOneTakeoverAnHourDoesNotEscape() {
        assertNoEscapeInRegression("quiet-cohort-x10", TRIAL_COUNT);
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void harmAtTheOnlySiteDoesNotEscape() {
        assertNoEscape("only-site");
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void harmToOneRobotInSevenDoesNotEscape() {
        assertNoEscape("mild-rise");
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void harmAtTheOnlySiteOf600RobotsDoesNotEscape() {
        assertNoEscape("only-site-600");
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void harmToOneRobotInSevenOf2000DoesNotEscape() {
        assertNoEscape("mild-rise-2000");
    }

    /** The bug shows in about 3% of the trials, so this test needs more of them to fail reliably. */
    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void restartLoopIsRolledBackWithinNineMinutes() {
        assertNoEscapeInRegression("restart-loop", 1000);
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void riseOfARareMetricDoesNotEscape() {
        assertNoEscape("rare-metric");
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void leakInOneTaskDoesNotEscape() {
        assertNoEscape("task-leak");
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void orderlyShutdownDoesNotEscape() {
        assertNoEscape("shutdown");
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void lossOfEveryLinkDoesNotEscape() {
        assertNoEscape("outage");
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void tenfoldHarmInOneCohortIsRevertedWithinThirtySeconds() {
        assertTimelyRevert("cohort-x10");
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void threefoldHarmInTheFleetIsRevertedWithinThirtySeconds() {
        assertTimelyRevert("fleet-x3");
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void undeclaredBadFirstMinuteRollsBackAtMostOnePercent() {
        assertAtMostTrials(
                TRIAL_COUNT / 100,
                "bad-first-minute",
                result -> !result.rollbacks().isEmpty());
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void obstructionsInCohortsOfThreeHoldNoStageForTwoDays() {
        assertNoHold("tiny-cohort-obstructions");
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void smallFleetPassesEachStageWithinAWeek() {
        assertNoHold("small-fleet");
    }

    private static void assertNoHold(String scenarioName) {
        assertAtMostTrials(
                0,
                scenarioName,
                result -> !result.promoted() && result.rollbacks().isEmpty());
    }

    private static void assertNoEscape(String scenarioName) {
        assertAtMostTrials(0, scenarioName, result -> getHarm(result).escaped());
    }

    private static void assertNoEscapeInRegression(String scenarioName, int trialCount) {
        List<Long> violatingSeeds = SeededTrials.listViolatingSeeds(
                "regressions/" + scenarioName,
                trialCount,
                0,
                result -> getHarm(result).escaped());
        assertAll(() -> assertThat(violatingSeeds).isEmpty());
    }

    private static void assertTimelyRevert(String scenarioName) {
        assertAtMostTrials(0, scenarioName, result -> getHarm(result).revertSeconds() > 30);
    }

    private static void assertAtMostTrials(int maxCount, String scenarioName, Predicate<TrialResult> violation) {
        List<Long> violatingSeeds =
                SeededTrials.listViolatingSeeds("known-issues/" + scenarioName, TRIAL_COUNT, maxCount, violation);
        assertAll(() -> assertThat(violatingSeeds)
                .as("seeds of %s with a violation", scenarioName)
                .hasSizeLessThanOrEqualTo(maxCount));
    }

    private static TrialResult.Harm getHarm(TrialResult result) {
        return Objects.requireNonNull(result.harm(), "the scenario harmed no robot");
    }
}
