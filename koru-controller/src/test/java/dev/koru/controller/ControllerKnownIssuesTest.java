package dev.koru.controller;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.access.EnrollmentRequest;
import dev.koru.api.access.Role;
import dev.koru.api.access.TokenInfo;
import dev.koru.api.access.TokenRequest;
import dev.koru.api.access.TokenSecrets;
import dev.koru.api.fleet.Selector;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutState;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.api.rollout.StageSpec;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.security.Identity;
import dev.koru.security.Pem;
import dev.koru.testkit.Simulation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Open bugs after restores, and with wrong wall clocks. Only a failure in {@code assertAll} is expected. */
class ControllerKnownIssuesTest {
    private static final Instant RESTORE_TIME = Instant.parse("2030-01-01T00:00:00Z");
    private static final long WATCH_SECONDS = 1800;

    private final ControllerCluster cluster = ControllerCluster.createWithFleet();

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void writeThatTheLoserOfTwoRestoresConfirmedSurvives() throws IOException {
        byte[] backup = createBackup();
        restoreBackup(backup);
        Controller.restore(
                cluster.getMachine("c2").getDisk().getRoot(),
                "c2",
                new ByteArrayInputStream(backup),
                RESTORE_TIME.plusSeconds(10));
        TokenRequest token = new TokenRequest("late", Role.VIEWER, TokenSecrets.computeDigest("late"), null, null);
        cluster.mutate((api, context) -> api.access().createToken(context, token));

        cluster.startController("c2");
        cluster.runSeconds(10);

        List<TokenInfo> tokens = cluster.await(cluster.getApi("c2").access().listTokens());
        assertAll(() -> assertThat(tokens).extracting(TokenInfo::name).contains("late"));
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void robotThatEnrolledAfterTheBackupAndNeverConnectedCannotBeEnrolledAgain() throws IOException {
        // Certificates get no earlier time than their authority's.
        setWallClockOffsets(Duration.between(Simulation.START_TIME, RESTORE_TIME.minusSeconds(3600)));
        TokenRequest token =
                new TokenRequest("factory", Role.ENROLLER, TokenSecrets.computeDigest("factory"), null, null);
        cluster.mutate((api, context) -> api.access().createToken(context, token));
        byte[] backup = createBackup();
        enrollRobotWithNewKey();
        assertFails(ErrorCode.CONFLICT, "enrolled with another key", this::enrollRobotWithNewKey);
        restoreBackup(backup);

        Throwable refusal = catchThrowable(this::enrollRobotWithNewKey);

        assertAll(() -> assertThat(refusal).as("refusal of a second key").isNotNull());
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void criticalEventFromBeforeThePromotionCountsAfterARestartOfAllNodesWithWallClocksAhead() {
        startRelease();
        cluster.runSeconds(300);
        promoteRelease();
        cluster.getEdge().replaceReferenceClock();
        restartControllers(Duration.ofMinutes(10));

        cluster.getEdge().reportLateCrash(0, Duration.ofMinutes(2).toMillis());
        cluster.runSeconds(10);

        RolloutState state = cluster.getReleaseStatus().state();
        assertAll(() -> assertThat(state).isEqualTo(RolloutState.ROLLED_BACK));
    }

    private void startRelease() {
        cluster.startRollout(new RolloutSpec(
                "release",
                "v2",
                Selector.ALL,
                List.of(StageSpec.of(10, false, 3600L), StageSpec.of(100, false, 3600L)),
                List.of(),
                1L,
                false,
                false,
                List.of(),
                0,
                false,
                WATCH_SECONDS,
                null,
                List.of(new RolloutSpec.CriticalEvent("crash", 1)),
                false,
                null));
    }

    private void promoteRelease() {
        RolloutStatus status = cluster.getReleaseStatus();
        while (status.state() != RolloutState.PROMOTED) {
            AdvanceRequest request = new AdvanceRequest(status.revision(), true, "test");
            status = cluster.mutate((api, context) -> api.rollouts().advanceRollout(context, "release", request));
        }
        cluster.runSeconds(5);
    }

    private void enrollRobotWithNewKey() {
        EnrollmentRequest request = new EnrollmentRequest(
                "robot-7", Pem.formatPublicKey(Identity.generateKeyPair().getPublic()));
        cluster.call(api -> api.enrollment().enrollRobot(new MutationContext("factory", "key"), request));
    }

    private void restartControllers(Duration wallClockOffset) {
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).kill());
        setWallClockOffsets(wallClockOffset);
        ControllerCluster.NAMES.forEach(cluster::startController);
        cluster.runSeconds(10);
    }

    private void setWallClockOffsets(Duration offset) {
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).setWallClockOffset(offset));
    }

    private byte[] createBackup() {
        return cluster.call(api -> api.cluster().createBackup());
    }

    /** Restores {@code backup} on an empty disk. The other controllers stay down. */
    private void restoreBackup(byte[] backup) throws IOException {
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).kill());
        cluster.getMachine("c1").getDisk().wipe();
        Controller.restore(
                cluster.getMachine("c1").getDisk().getRoot(), "c1", new ByteArrayInputStream(backup), RESTORE_TIME);
        cluster.startController("c1");
        cluster.awaitLeader();
    }
}
