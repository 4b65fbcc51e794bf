package dev.koru.controller.api;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ErrorCode;
import dev.koru.api.access.Enrollment;
import dev.koru.api.access.EnrollmentRequest;
import dev.koru.api.access.RenewalRequest;
import dev.koru.api.access.TokenInfo;
import dev.koru.api.rollout.RolloutState;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.api.trust.EmergencyKeyInfo;
import dev.koru.api.trust.EmergencyKeyRequest;
import dev.koru.api.trust.TrustChange;
import dev.koru.api.trust.TrustStatus;
import dev.koru.api.trust.TrustVersion;
import dev.koru.cluster.ClusterView;
import dev.koru.controller.Controller;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.security.Certificates;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Identity;
import dev.koru.security.OrderSignatures;
import dev.koru.security.Pem;
import dev.koru.security.RootRole;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TrustServiceTest {
    private static final ClusterAuthority FIRST = ControllerCluster.AUTHORITY;
    private static final ClusterAuthority ROTATED = FIRST.rotateRoots(RootRole.OPERATOR);

    private final ControllerCluster cluster = ControllerCluster.createWithFleet();

    @BeforeEach
    void awaitFeatureLevel() {
        setRobotStatuses();
        cluster.runUntil(() ->
                FeatureLevels.supportsKeyRotation(cluster.getEdge().getView().settings()));
    }

    @Test
    void retirementWaitsForConnectedRobotsAndRefusesToStrandOldAgents() {
        saveChain(ROTATED, false);
        ClusterAuthority retired = retireOperator();
        setRobotStatuses(createRow(0, 2, true), createRow(1, 1, true), createRow(2, 1, false), createRow(3, 0, false));

        assertThat(cluster.call(api -> api.trust().getStatus()).robots())
                .isEqualTo(new TrustStatus.RobotKeyStatus(1, 1, 1, 396, 1, List.of("robot-3")));
        assertFails(ErrorCode.CONFLICT, "cannot follow (1, such as robot-3)", () -> saveChain(retired, false));
        setRobotStatuses(createRow(1, 1, true));
        assertFails(ErrorCode.CONFLICT, "have not fetched the new roots yet (1)", () -> saveChain(retired, false));
        setRobotStatuses(createRow(1, 2, true), createRow(2, 1, false));
        assertThat(listWarnings()).anyMatch(warning -> warning.contains("previous operator key is still trusted"));
        assertThat(saveChain(retired, false).version()).isEqualTo(3);
        assertThat(listWarnings()).noneMatch(warning -> warning.contains("still trusted"));
    }

    @Test
    void retirementOfTheNodeRootWaitsForEveryNodesKeys() {
        ClusterAuthority rotated = FIRST.rotateRoots(RootRole.NODE);
        saveChain(rotated, false);

        assertFails(
                ErrorCode.CONFLICT,
                "node c2 lacks its new keys",
                () -> saveChain(rotated.retireRoots(Set.of(RootRole.NODE), List.of(), List.of()), false));
    }

    @Test
    void evenAForcedRetirementMustEndorseEveryModel() {
        saveChain(ROTATED, false);
        ClusterAuthority retired = retireOperator();
        cluster.registerModel("v3", false);

        assertFails(ErrorCode.CONFLICT, "does not endorse every model", () -> saveChain(retired, true));
    }

    @Test
    void onlyAnEnrolledKeyIsRenewedFromAReplacedRobotRoot() {
        String enrolled = cluster.mutate((api, context) -> api.enrollment()
                        .enrollRobot(
                                context,
                                new EnrollmentRequest(
                                        "robot-7",
                                        Pem.formatPublicKey(
                                                Identity.generateKeyPair().getPublic()))))
                .certificatePem();
        String forged = Pem.formatCertificate(
                FIRST.issueRobotCredentials("robot-8").identity().certificate());

        saveChain(FIRST.rotateRoots(RootRole.ROBOT), false);

        assertThat(renewCertificate(enrolled).trustChain()).isNotEmpty();
        assertFails(ErrorCode.FORBIDDEN, "has no enrollment of its key", () -> renewCertificate(forged));
    }

    @Test
    void leaderRejectsAndSettlesTheRetiredKeysOrderFromAnOutdatedGateway() {
        RolloutStatus rollout = cluster.startRelease();
        saveChain(ROTATED, false);
        saveChain(retireOperator(), true);
        RevertOrder order = OrderSignatures.signAsOperator(
                RevertOrders.createSuspension(
                        ControllerCluster.CLUSTER_ID,
                        ControllerCluster.getDigest("v2"),
                        HexFormat.fromHexDigitsToLong(rollout.id()),
                        ""),
                FIRST.operator());

        cluster.getEdge().broadcast(ControllerRequest.newBuilder().setRevertOrder(order));

        cluster.runUntil(() -> cluster.getEdge()
                .getView()
                .revocations()
                .getSettledOrderIdsList()
                .contains(order.getOrderId()));
        assertThat(cluster.getReleaseStatus().state()).isEqualTo(RolloutState.RUNNING);
        assertThat(cluster.listDecisions()).last().matches(page -> page.reason().contains("retired operator key"));
    }

    @Test
    void restoreOfAnOlderBackupDoesNotReinstateARetiredKey() throws IOException {
        byte[] backup = cluster.call(api -> api.cluster().createBackup());
        saveChain(ROTATED, false);
        saveChain(retireOperator(), true);
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).losePower());

        Controller.restore(
                cluster.getMachine("c1").getDisk().getRoot(), "c1", new ByteArrayInputStream(backup), Instant.EPOCH);
        cluster.startController("c1");

        assertFails(
                ErrorCode.INVALID, "not this cluster's operator signature", () -> cluster.registerModel("v3", false));
        assertFails(
                ErrorCode.CONFLICT, "does not continue", () -> saveChain(FIRST.rotateRoots(RootRole.OPERATOR), true));
        cluster.runSeconds(5);
        ClusterView view = cluster.awaitView();
        assertThat(view.stamp().getGeneration()).isGreaterThan(1);
        assertThat(view.settings().getTrustChain().getDocumentsCount()).isEqualTo(3);
    }

    @Test
    void emergencyKeyIsNoTokenAndKeepsItsNameOnceRevoked() {
        createEmergencyKey(FIRST);
        saveChain(ROTATED, false);
        assertThat(cluster.call(api -> api.trust().getStatus()).outdatedEmergencyKeys())
                .containsExactly("alice");
        assertFails(ErrorCode.INVALID, "the current operator key is", () -> createEmergencyKey(FIRST));
        createEmergencyKey(ROTATED);
        assertThat(cluster.call(api -> api.trust().getStatus()).outdatedEmergencyKeys())
                .isEmpty();
        assertThat(cluster.callForList(api -> api.access().listTokens()))
                .extracting(TokenInfo::name)
                .doesNotContain("alice");

        cluster.mutate((api, context) -> api.trust().revokeEmergencyKey(context, "alice"));

        assertThat(cluster.awaitView().revocations().getTokenNamesList()).containsExactly("alice");
        assertFails(ErrorCode.CONFLICT, "already used", () -> createEmergencyKey(ROTATED));
    }

    private EmergencyKeyInfo createEmergencyKey(ClusterAuthority issuer) {
        EmergencyKeyRequest request = new EmergencyKeyRequest(
                "alice", Certificates.computeFingerprint(issuer.operator().certificate()));
        return cluster.mutate((api, context) -> api.trust().createEmergencyKey(context, request));
    }

    private List<String> listWarnings() {
        return cluster.call(api -> api.cluster().getStatus()).warnings();
    }

    private Enrollment renewCertificate(String certificatePem) {
        return cluster.call(api -> api.enrollment().renewCertificate(new RenewalRequest(certificatePem)));
    }

    private ClusterAuthority retireOperator() {
        return ROTATED.retireRoots(
                Set.of(RootRole.OPERATOR),
                cluster.call(api -> api.trust().getChain()).modelDigests(),
                List.of());
    }

    private TrustVersion saveChain(ClusterAuthority authority, boolean force) {
        TrustVersion saved = cluster.mutate((api, context) -> api.trust()
                .extendChain(context, new TrustChange(authority.chain().formatBase64(), force)));
        cluster.runSeconds(1);
        return saved;
    }

    private void setRobotStatuses(RobotStatusPage.Robot... rows) {
        cluster.getEdge()
                .setQueryHandler(request -> IngestResponse.newBuilder()
                        .setRobotStatusPage(RobotStatusPage.newBuilder().addAllRobots(List.of(rows))));
    }

    private static RobotStatusPage.Robot createRow(int robotId, int trustVersion, boolean connected) {
        return RobotStatusPage.Robot.newBuilder()
                .setRobotId(robotId)
                .setConnected(connected)
                .setStatus(RobotStatus.newBuilder().setTrustVersion(trustVersion))
                .build();
    }
}
