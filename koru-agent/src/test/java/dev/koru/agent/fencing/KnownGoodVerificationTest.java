package dev.koru.agent.fencing;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.MODEL_B;
import static dev.koru.agent.FakeCluster.ROLLOUT_ID;
import static dev.koru.agent.FakeCluster.createCanaryState;
import static dev.koru.agent.FakeCluster.createStableState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.FakeCluster;
import dev.koru.agent.SingleRobotFixture;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ReleaseFile;
import dev.koru.protocol.wire.RobotStatus;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A fetch verifies the stored file, and downloads the model again if that is damaged. */
class KnownGoodVerificationTest extends SingleRobotFixture {
    @Test
    void fetchesTheKnownGoodModelOnceAfterAStart() {
        cluster.publishState(createStableState(MODEL_A, MODEL_B));
        cluster.runSeconds(600);

        assertThat(robot.fetchedDigests).containsExactly(MODEL_A.getDigest());
    }

    @Test
    void fetchesAFailingKnownGoodModelAtMostEveryTenMinutes() {
        robot.fetchedDigests.clear();
        for (int crashCount = 0; crashCount < 70; crashCount++) {
            robot.control.crash();
            cluster.runSeconds(10);
        }

        assertThat(robot.fetchedDigests).containsExactly(MODEL_A.getDigest(), MODEL_A.getDigest());
    }

    @Test
    void candidateWaitsUntilItsRevertTargetIsRepaired() {
        robot.fetchTime = manifest -> Duration.ofSeconds(manifest.equals(MODEL_A) ? 60 : 0);
        publishCandidate();
        cluster.runSeconds(59);

        robot.assertSwitches(MODEL_A);
        robot.assertCondition(RobotStatus.Condition.CONDITION_DOWNLOADING);
        robot.waitForModel(MODEL_B, 2);
    }

    @Test
    void freezeWindowDoesNotPreventTheRepairOfTheModelThatItHolds() {
        cluster.publishState(createStableState(MODEL_B).toBuilder()
                .addFallbacks(MODEL_A)
                .setFrozen(true)
                .build());
        cluster.runSeconds(5);
        robot.fetchedDigests.clear();

        robot.control.crash();
        cluster.runSeconds(5);

        assertThat(robot.fetchedDigests).startsWith(MODEL_A.getDigest());
        assertThat(robot.control.getRunningDigest()).isEqualTo(MODEL_A.getDigest());
    }

    @Test
    void freezeWindowDoesNotHoldADamagedModelThatTheClusterNoLongerOffers() {
        cluster.publishState(
                createStableState(MODEL_B).toBuilder().setFrozen(true).build());
        robot.switchTime = Duration.ofHours(1);
        robot.start();
        cluster.runSeconds(5);
        robot.switchTime = Duration.ZERO;

        robot.control.reportDamage(MODEL_A.getDigest());

        robot.waitForModel(MODEL_B, 5);
    }

    @ParameterizedTest
    @CsvSource({"false, b, true", "true, b, true", "false, c, false", "true, c, false"})
    void releaseIsLoadedAgainIfAnotherHardwareRevisionHasOtherFiles(
            boolean candidate, String revision, boolean reloaded) {
        ModelManifest release = createRelease();
        cluster.publishDirective(cluster.directive.toBuilder()
                .setHardwareRevision("a")
                .setDesired(candidate ? createCanaryState(MODEL_A, release, ROLLOUT_ID) : createStableState(release)));
        cluster.runSeconds(5);
        robot.switchedDigests.clear();
        robot.fetchTime = manifest -> Duration.ofSeconds(10);

        cluster.publishDirective(cluster.directive.toBuilder().setHardwareRevision(revision));
        cluster.runSeconds(9);
        assertThat(release.getDigest().equals(robot.control.getRunningDigest())).isEqualTo(!reloaded);
        cluster.runSeconds(30);

        assertThat(robot.control.getRunningDigest()).isEqualTo(release.getDigest());
        assertThat(robot.switchedDigests).hasSize(reloaded ? 2 : 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void outdatedReleaseIsStagedAgainAfterAnOfflineRestartOrAMoveBack(boolean restarts) {
        ModelManifest release = createRelease();
        cluster.publishDirective(
                cluster.directive.toBuilder().setHardwareRevision("a").setDesired(createStableState(release)));
        robot.waitForModel(release, 5);
        robot.fetchTime = manifest -> Duration.ofSeconds(20);
        cluster.publishDirective(cluster.directive.toBuilder().setHardwareRevision("b"));
        cluster.runSeconds(5);

        if (restarts) {
            robot.disconnect();
            robot.start();
        } else {
            cluster.publishDirective(cluster.directive.toBuilder().setHardwareRevision("a"));
        }
        cluster.runSeconds(10);

        assertThat(robot.control.getRunningDigest()).isNull();
        cluster.simulation.getNetwork().heal();
        robot.waitForModel(release, 60);
    }

    @Test
    void robotLeavesAReleaseThatItsNewHardwareRevisionLacks() {
        ModelManifest release = createRelease();
        cluster.publishDirective(cluster.directive.toBuilder()
                .setHardwareRevision("b")
                .setDesired(createStableState(release).toBuilder().addFallbacks(MODEL_A)));
        robot.waitForModel(release, 5);

        cluster.publishDirective(cluster.directive.toBuilder()
                .setHardwareRevision("c")
                .setStableCohortId(9)
                .clearDesired());

        robot.waitForModel(MODEL_A, 1);
    }

    @Test
    void fallbackWhoseFilesWereReplacedIsNotRetained() {
        ModelManifest release = createRelease();
        cluster.publishDirective(
                cluster.directive.toBuilder().setHardwareRevision("a").setDesired(createStableState(release)));
        robot.waitForModel(release, 5);
        cluster.publishState(createStableState(MODEL_B).toBuilder()
                .addFallbacks(release)
                .setWatched(true)
                .build());
        robot.waitForModel(MODEL_B, 5);
        cluster.runSeconds(5);
        assertThat(robot.control.getAssignment().retainedDigest()).isEqualTo(release.getDigest());

        cluster.publishDirective(cluster.directive.toBuilder().setHardwareRevision("b"));
        cluster.runSeconds(30);

        assertThat(robot.control.getAssignment().retainedDigest()).isNull();
    }

    @Test
    void recallVerifiesThePreviousModelWithoutDelayingTheRevert() {
        promoteCandidate();
        robot.fetchedDigests.clear();
        robot.fetchTime = manifest -> Duration.ofHours(1);
        cluster.publishState(createStableState(MODEL_A, MODEL_B));
        robot.waitForModel(MODEL_A, 1);

        assertThat(robot.fetchedDigests).containsExactly(MODEL_A.getDigest());
    }

    /** Only hardware revision b has a file of its own. */
    private static ModelManifest createRelease() {
        List<ReleaseFile> files = List.of(
                ReleaseFile.newBuilder()
                        .setPath("common")
                        .setDigest(MODEL_A.getDigest())
                        .build(),
                ReleaseFile.newBuilder()
                        .setPath("weights")
                        .setDigest(MODEL_B.getDigest())
                        .setHardwareRevision("b")
                        .build());
        return FakeCluster.createManifest(Releases.formatListing(files)).toBuilder()
                .addAllFiles(files)
                .build();
    }
}
