package dev.koru.controller;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.koru.api.ErrorCode;
import dev.koru.api.access.EnrollmentRequest;
import dev.koru.api.access.RenewalRequest;
import dev.koru.api.access.RobotRevocation;
import dev.koru.api.fleet.Selector;
import dev.koru.api.model.BaselineRequest;
import dev.koru.api.model.RecallRequest;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.RolloutState;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.consensus.GroupAdmin;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.StateCodec;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.PartitionUpdate;
import dev.koru.runtime.Disk;
import dev.koru.security.Identity;
import dev.koru.security.Pem;
import dev.koru.testkit.SimulatedDisk;
import dev.koru.testkit.Simulation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControllerRestoreTest {
    private static final Instant TIME = Instant.parse("2030-01-01T00:00:00Z");

    private final ControllerCluster cluster = ControllerCluster.createWithFleet();

    @Test
    void recoveryCanBeRepeatedAfterAPowerLossAtAnyWrite() throws IOException {
        cluster.startRelease();
        cluster.runSeconds(1);
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).losePower());
        SimulatedDisk disk = cluster.getMachine("c1").getDisk();
        SimulatedDisk.Image image = disk.captureImage();

        Throwable failure;
        int operationCount = 0;
        do {
            cluster.getMachine("c1").kill();
            disk.restoreImage(image);
            disk.losePowerAfter(operationCount++);
            failure = catchThrowable(() -> Controller.recover(disk.getRoot(), "c1", TIME));
            disk.losePower();

            Controller.recover(disk.getRoot(), "c1", TIME);
        } while (failure != null);

        cluster.startController("c1");
        assertThat(cluster.getReleaseStatus().state()).isEqualTo(RolloutState.ROLLED_BACK);
    }

    @Test
    void recoveryOfAnEmptyLogIsRefusedAndWritesNoBackup() throws IOException {
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).kill());
        cluster.getMachine("c1").getDisk().wipe();
        cluster.startController("c1");
        cluster.runSeconds(1);
        cluster.getMachine("c1").kill();

        assertFails(ErrorCode.INVALID, "is empty", () -> Controller.recover(getDisk("c1"), "c1", TIME));

        assertThat(getDisk("c1").exists("controller-before-recovery.backup")).isFalse();
    }

    @Test
    void restoresInOneSecondGetDifferentGenerations() throws IOException {
        byte[] backup = createBackup();
        List<Long> generations = new ArrayList<>();

        for (String name : List.of("c1", "c2", "c3", "c1")) {
            restoreBackup(name, backup);
            generations.add(GroupAdmin.readGeneration(Replica.openLogDirectory(getDisk(name)), Replica.GROUP_NAME));
        }

        assertThat(generations).doesNotHaveDuplicates();
    }

    @Test
    void restoreKeepsTheNodesAndRevocationsOfTheNodesOwnLog() throws IOException {
        cluster.runSeconds(5);
        byte[] backup = createBackup();
        cluster.mutate(
                (api, context) -> api.cluster().replaceNode(context, "c3", ControllerCluster.createNodeSpec("c4")));
        cluster.mutate((api, context) -> api.models().recallModel(context, "v2", new RecallRequest(null, true)));
        cluster.runSeconds(5);
        cluster.getMachine(ControllerCluster.EDGE_NAME).kill();

        restoreBackup("c1", backup);
        cluster.startController("c1");

        assertThat(cluster.call(api -> api.cluster().getStatus()).nodes())
                .extracting(node -> node.node().name())
                .containsExactlyInAnyOrder("c1", "c2", "c4", ControllerCluster.EDGE_NAME);
        assertFails(ErrorCode.CONFLICT, "was recalled", () -> setBaseline("v2"));
    }

    @Test
    void removedControllerRestoresABackupThatListsIt() throws IOException {
        byte[] backup = createBackup();
        cluster.mutate(
                (api, context) -> api.cluster().replaceNode(context, "c1", ControllerCluster.createNodeSpec("c4")));
        cluster.runSeconds(5);

        restoreBackup("c1", backup);
        cluster.startController("c1");

        assertThat(cluster.call(api -> api.cluster().getStatus()).nodes())
                .extracting(node -> node.node().name())
                .containsExactlyInAnyOrder("c1", "c2", "c3", ControllerCluster.EDGE_NAME);
    }

    @Test
    void restoreReplacesALogOfALaterFeatureLevel() throws IOException {
        byte[] backup = createBackup();
        ControllerState.Builder unreadable = StateCodec.readState(new ByteArrayInputStream(backup)).toBuilder();
        unreadable.getSettingsBuilder().setFeatureLevel(FeatureLevels.MAX_SUPPORTED + 1);
        unreadable.getStampBuilder().setGeneration(2);
        cluster.getMachine("c1").kill();
        Controller.format(getDisk("c1"), "c1", unreadable.build());

        restoreBackup("c1", backup);
        cluster.startController("c1");

        assertThat(cluster.call(api -> api.cluster().getStatus()).leader()).isEqualTo("c1");
    }

    @Test
    void repeatedRestoreKeepsAnEnrollmentReset() throws IOException {
        setClocksAfterAuthorityCreation();
        String withdrawnPem = enrollRobot();
        cluster.runSeconds(5);
        byte[] backup = createBackup();
        cluster.mutate(
                (api, context) -> api.enrollment().resetEnrollment(context, new RobotRevocation("robot-7", null)));
        cluster.runSeconds(1);

        restoreBackup("c1", backup);
        restoreBackup("c1", backup);
        cluster.startController("c1");

        assertFails(ErrorCode.FORBIDDEN, "was replaced or reset", () -> renewCertificate(withdrawnPem));
    }

    @Test
    void restoreOfALaterBackupIgnoresTheKeysOfAnEarlierOne() throws IOException {
        setClocksAfterAuthorityCreation();
        String replacedPem = enrollRobot();
        cluster.runSeconds(5);
        byte[] earlierBackup = createBackup();
        enrollRobot();
        cluster.runSeconds(5);
        byte[] laterBackup = createBackup();
        cluster.getMachine("c1").kill();
        cluster.getMachine("c1").getDisk().wipe();

        restoreBackup("c1", earlierBackup);
        restoreBackup("c1", laterBackup);
        cluster.startController("c1");

        assertFails(ErrorCode.FORBIDDEN, "was replaced or reset", () -> renewCertificate(replacedPem));
    }

    @Test
    void controllersThatMissedARestoreRefuseChangesWhichGatewaysWouldIgnore() throws IOException {
        restoreBackup("c1", createBackup());
        cluster.startController("c1");
        cluster.awaitView();
        cluster.getMachine("c1").kill();
        cluster.getMachine("c1").getDisk().wipe();

        ControllerCluster.NAMES.forEach(cluster::startController);
        cluster.runSeconds(20);

        assertFails(
                ErrorCode.UNAVAILABLE,
                "later generation",
                () -> cluster.mutate((api, context) -> api.cluster().removeNode(context, "c1")));
        assertThat(cluster.call(api -> api.cluster().getStatus()).warnings())
                .anyMatch(warning -> warning.endsWith("koru cluster recover --controller"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void robotRenewsTheKeyThatItEnrolledAfterTheBackup(boolean isLogLost) throws IOException {
        setClocksAfterAuthorityCreation();
        String replacedPem = enrollRobot();
        cluster.runSeconds(5);
        byte[] backup = createBackup();
        cluster.runSeconds(5);
        String currentPem = enrollRobot();
        cluster.runSeconds(1);
        if (isLogLost) {
            cluster.getMachine("c1").kill();
            cluster.getMachine("c1").getDisk().wipe();
        }

        restoreBackup("c1", backup);
        cluster.startController("c1");

        assertThat(renewCertificate(renewCertificate(currentPem))).isNotEmpty();
        assertFails(ErrorCode.FORBIDDEN, "was replaced or reset", () -> renewCertificate(replacedPem));
        cluster.mutate(
                (api, context) -> api.enrollment().resetEnrollment(context, new RobotRevocation("robot-7", null)));
        assertFails(ErrorCode.FORBIDDEN, "was replaced or reset", () -> renewCertificate(currentPem));
    }

    /** Certificates get no earlier time than their authority's. */
    private void setClocksAfterAuthorityCreation() {
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name)
                .setWallClockOffset(Duration.between(Simulation.START_TIME, TIME.minusSeconds(3600))));
    }

    private String enrollRobot() {
        EnrollmentRequest request = new EnrollmentRequest(
                "robot-7", Pem.formatPublicKey(Identity.generateKeyPair().getPublic()));
        return cluster.mutate((api, context) -> api.enrollment().enrollRobot(context, request))
                .certificatePem();
    }

    private String renewCertificate(String pem) {
        return cluster.call(api -> api.enrollment().renewCertificate(new RenewalRequest(pem)))
                .certificatePem();
    }

    @Test
    void gateRollsBackAPromotedModelAfterARestoreAndItsBaseline() throws IOException {
        promoteRelease();
        restoreBackup("c1", createBackup());
        cluster.startController("c1");
        cluster.runSeconds(60);

        setBaseline("v2");
        assertThat(cluster.getReleaseStatus().watchedUntil()).isNotNull();
        cluster.getEdge()
                .setTakeoverFactors(cohortId ->
                        cluster.getEdge().getDesiredDigest(cohortId).equals(ControllerCluster.getDigest("v2"))
                                ? 30
                                : 1);

        cluster.awaitRelease(status -> status.state() == RolloutState.ROLLED_BACK);
    }

    @Test
    void baselineOfAnotherModelEndsTheWatch() throws IOException {
        promoteRelease();
        restoreBackup("c1", createBackup());
        cluster.startController("c1");
        assertThat(cluster.getReleaseStatus().watchedUntil()).isNotNull();

        setBaseline("v1");

        assertThat(cluster.getReleaseStatus().watchedUntil()).isNull();
    }

    @Test
    void gateIgnoresTheCountsOfASupersededPartition() {
        cluster.getEdge()
                .broadcast(ControllerRequest.newBuilder()
                        .setPartitionUpdate(PartitionUpdate.newBuilder().setGeneration(7)));

        cluster.runSeconds(30);

        assertThat(cluster.call(api -> api.cluster().getStatus())
                        .partitions()
                        .get(0)
                        .dataAgeMillis())
                .isGreaterThan(20_000);
    }

    private void promoteRelease() {
        RolloutStatus status = cluster.startRelease();
        while (status.state() != RolloutState.PROMOTED) {
            AdvanceRequest request = new AdvanceRequest(status.revision(), true, "test");
            status = cluster.mutate((api, context) -> api.rollouts().advanceRollout(context, "release", request));
        }
    }

    private void setBaseline(String model) {
        cluster.mutate(
                (api, context) -> api.models().setBaseline(context, model, BaselineRequest.of(Selector.ALL, false)));
    }

    private byte[] createBackup() {
        return cluster.call(api -> api.cluster().createBackup());
    }

    private void restoreBackup(String nodeName, byte[] backup) throws IOException {
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).kill());
        Controller.restore(getDisk(nodeName), nodeName, new ByteArrayInputStream(backup), TIME);
    }

    private Disk getDisk(String nodeName) {
        return cluster.getMachine(nodeName).getDisk().getRoot();
    }
}
