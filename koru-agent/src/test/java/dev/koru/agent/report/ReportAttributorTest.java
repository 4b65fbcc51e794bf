package dev.koru.agent.report;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.MODEL_B;
import static dev.koru.agent.FakeCluster.ROLLOUT_ID;
import static dev.koru.agent.FakeCluster.createCanaryState;
import static dev.koru.agent.FakeCluster.createStableState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.koru.agent.SingleRobotFixture;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.Attribution;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.Summary;
import java.time.Duration;
import org.assertj.core.groups.Tuple;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReportAttributorTest extends SingleRobotFixture {
    private static final Attribution NONE = Attribution.getDefaultInstance();
    private static final Attribution CANDIDATE =
            Attribution.newBuilder().setCandidateRolloutId(ROLLOUT_ID).build();
    private static final Attribution AMBIGUOUS = CANDIDATE.toBuilder()
            .setAmbiguous(true)
            .setCandidateModelId(ModelDigests.toModelId(MODEL_B.getDigest()))
            .build();

    @Test
    void reportThatSpansASwitchIsAmbiguous() {
        activateUnpromotedCandidate();
        submitTakeover(10_000, null, null, false);
        assertSource(MODEL_B, AMBIGUOUS);
    }

    @Test
    void firstReportOfALoopThatReportsBeforeItSwitchesCountsForTheCandidate() {
        activateUnpromotedCandidate();
        cluster.runSeconds(1);
        submitTakeover(1500, null, null, false);
        assertSource(MODEL_B, CANDIDATE);
    }

    @Test
    void reportDuringAHookIsAmbiguous() {
        publishUnpromotedCandidate();
        cluster.runSeconds(3);
        submitTakeover(100, null, null, true);
        assertSource(MODEL_B, AMBIGUOUS);
    }

    @Test
    void digestDecidesDuringAHookAndAgainstTheRunningModel() {
        activateUnpromotedCandidate();
        submitTakeover(10_000, MODEL_A, null, true);
        assertSource(MODEL_A, NONE);
    }

    @Test
    void reportThatDeclaresASwitchInItsIntervalIsAmbiguous() {
        activateUnpromotedCandidate();
        cluster.runSeconds(20);
        submitTakeover(10_000, MODEL_B, 2000L, false);
        assertSource(MODEL_B, AMBIGUOUS);
    }

    @Test
    void reportThatNamesTheCandidateAfterItsWithdrawalKeepsItsRollout() {
        activateUnpromotedCandidate();
        cluster.publishState(createStableState(MODEL_A));
        robot.waitForModel(MODEL_A, 1);
        submitTakeover(100, MODEL_B, null, false);
        assertSource(MODEL_B, CANDIDATE);
    }

    @Test
    void promotedModelHasNoRolloutInAProbe() {
        activateUnpromotedCandidate();
        publishCandidate();
        cluster.runSeconds(3);
        submitTakeover(100, null, null, false);
        assertSource(MODEL_B, NONE);
    }

    /** The candidate crashes, and the known-good model runs {@code switchMillis} later. */
    @ParameterizedTest
    @CsvSource({
        "50, 300, 1000, 1, true",
        "5000, 300, 100, 1, true",
        "50, 300, 100, 1, false",
        "50, 300, 1000, 0, false",
        "50, 1500, 1000, 1, false"
    })
    void eventsThatCanHaveCausedACrashCountUnderTheCrashedModel(
            int switchMillis, int delayMillis, int intervalMillis, int takeoverCount, boolean expectedCandidate) {
        activateCandidate();
        robot.switchTime = Duration.ofMillis(switchMillis);
        robot.control.crash();
        cluster.simulation.runFor(Duration.ofMillis(delayMillis));

        long nowMillis = robot.eventLoop.getTimeMillis();
        robot.agent.submitReport(
                new HealthReport(intervalMillis, true, 0, 0, takeoverCount, 0, 0),
                new ReportContext(nowMillis - intervalMillis, nowMillis, null, null, false));
        cluster.runSeconds(3);

        long expectedModelId = ModelDigests.toModelId((expectedCandidate ? MODEL_B : MODEL_A).getDigest());
        assertThat(cluster.listSummaries())
                .filteredOn(summary -> summary.getReportCount() > 0)
                .extracting(Summary::getModelId)
                .containsExactly(expectedModelId);
        assertThat(cluster.listBlocks()).extracting(ReportBlock::getModelId).containsExactly(expectedModelId);
    }

    private void publishUnpromotedCandidate() {
        cluster.publishState(createCanaryState(MODEL_A, MODEL_B, ROLLOUT_ID).toBuilder()
                .setCandidateUnpromoted(true)
                .build());
    }

    private void activateUnpromotedCandidate() {
        publishUnpromotedCandidate();
        robot.waitForModel(MODEL_B, 1);
    }

    private void submitTakeover(
            int intervalMillis, @Nullable ModelManifest model, @Nullable Long runningMillis, boolean switching) {
        long nowMillis = robot.eventLoop.getTimeMillis();
        robot.agent.submitReport(
                new HealthReport(intervalMillis, true, 0, 0, 1, 0, 0),
                new ReportContext(
                        nowMillis - intervalMillis,
                        nowMillis,
                        model == null ? null : model.getDigest(),
                        runningMillis == null ? null : nowMillis - runningMillis,
                        switching));
        cluster.runSeconds(3);
    }

    private void assertSource(ModelManifest model, Attribution attribution) {
        Tuple expected = tuple(ModelDigests.toModelId(model.getDigest()), attribution);
        assertThat(cluster.listSummaries())
                .extracting(Summary::getModelId, Summary::getAttribution)
                .containsExactly(expected);
        assertThat(cluster.listBlocks())
                .extracting(ReportBlock::getModelId, ReportBlock::getAttribution)
                .containsExactly(expected);
    }
}
