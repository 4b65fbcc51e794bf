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
        ModelManifest release = FakeCluster.createManifest(Releases.formatListing(files)).toBuilder()
                .addAllFiles(files)
                .build();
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

    @Test
    void recallVerifiesThePreviousModelWithoutDelayingTheRevert() {
        promoteCandidate();
        robot.fetchedDigests.clear();
        robot.fetchTime = manifest -> Duration.ofHours(1);
        cluster.publishState(createStableState(MODEL_A, MODEL_B));
        robot.waitForModel(MODEL_A, 1);

        assertThat(robot.fetchedDigests).containsExactly(MODEL_A.getDigest());
    }
}
