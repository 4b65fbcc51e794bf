package dev.koru.controller.api;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.access.AccessApi;
import dev.koru.api.access.Enrollment;
import dev.koru.api.access.EnrollmentRequest;
import dev.koru.api.access.RenewalRequest;
import dev.koru.api.access.RobotRevocation;
import dev.koru.api.access.Role;
import dev.koru.api.access.TokenInfo;
import dev.koru.api.access.TokenRequest;
import dev.koru.api.access.TokenSecrets;
import dev.koru.api.fleet.Cohort;
import dev.koru.api.fleet.FleetSummary;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.controller.testing.Inventories;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Identity;
import dev.koru.security.Pem;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

class AccessServiceTest {
    private final ControllerCluster cluster = ControllerCluster.createWithFleet();
    private final PublicKey robotKey = Identity.generateKeyPair().getPublic();

    @Test
    void knownTokenIsFoundWithoutMajority() {
        ControllerCluster.NAMES.forEach(cluster::isolateController);
        cluster.runSeconds(5);

        assertThat(cluster.await(cluster.getApi("c1")
                        .access()
                        .findToken(TokenSecrets.computeDigest(ControllerCluster.ADMIN_SECRET))))
                .map(TokenInfo::role)
                .contains(Role.ADMIN);
    }

    @Test
    void adminTokenCanBeRevokedOnlyAfterItsSuccessorExists() {
        assertFails(ErrorCode.CONFLICT, "last admin token", this::revokeAdminToken);
        assertFails(ErrorCode.CONFLICT, "reserved", () -> createAdminToken("gate"));
        assertThat(cluster.call(api -> api.access().findToken(TokenSecrets.computeDigest("gate")))
                        .map(TokenInfo::name))
                .isEmpty();
        createAdminToken("successor");

        assertThat(revokeAdminToken().revoked()).isTrue();

        assertFails(ErrorCode.UNAUTHENTICATED, "was revoked", () -> createAdminToken("another"));
    }

    @Test
    void expiringAdminTokenCannotReplaceThePermanentOne() {
        Instant expiresAt = Instant.parse("2100-01-01T00:00:00Z");
        assertThat(createAdminToken("temporary", expiresAt).expiresAt()).isEqualTo(expiresAt);
        assertFails(ErrorCode.CONFLICT, "last admin token that does not expire", this::revokeAdminToken);
    }

    @Test
    void operatorCannotWidenAStageByMovingRobotsIntoACanaryCohort() {
        cluster.mutate((api, context) -> api.access()
                .createToken(
                        context,
                        new TokenRequest(
                                "operator", Role.OPERATOR, TokenSecrets.computeDigest("operator"), null, null)));
        cluster.startRelease();
        Cohort canary = cluster.callForList(api -> api.fleet().listCohorts())
                .get(cluster.getEdge().listCanaries().get(0));
        IntFunction<FleetSummary> moveRobots = count -> cluster.call(api -> api.fleet()
                .importInventory(
                        new MutationContext("operator", "move-" + count),
                        new InventoryImport(
                                Inventories.createRows(10, 10).stream()
                                        .limit(count)
                                        .map(row -> new InventoryRow(
                                                row.robotId(), canary.site(), canary.hardwareRevision(), canary.task()))
                                        .toList(),
                                false,
                                true)));

        assertFails(
                ErrorCode.FORBIDDEN,
                "needs a token in override_tokens",
                () -> assertThat(moveRobots.apply(400)).isNull());
        assertThat(moveRobots.apply(25).robotCount()).isEqualTo(400);
    }

    @Test
    void refusesAnExpiryInThePast() {
        assertFails(ErrorCode.INVALID, "is in the past", () -> createAdminToken("expired", Instant.ofEpochMilli(1)));
    }

    @Test
    void restartedReplicaKnowsRotatedTokensWithoutMajority() {
        createAdminToken("successor");
        revokeAdminToken();
        cluster.runSeconds(2);
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).losePower());

        AccessApi access = cluster.startController("c1").getApi().access();
        cluster.runSeconds(5);

        assertThat(cluster.await(access.findToken(TokenSecrets.computeDigest(ControllerCluster.ADMIN_SECRET))))
                .map(TokenInfo::revoked)
                .contains(true);
        assertThat(cluster.await(access.findToken(TokenSecrets.computeDigest("successor"))))
                .map(TokenInfo::revoked)
                .contains(false);
    }

    @Test
    void enrollsAndRenewsRobotUntilItIsRevoked() throws GeneralSecurityException {
        String pem = enrollRobot("robot-7", Pem.formatPublicKey(robotKey)).certificatePem();
        setWallTime(Pem.parseCertificate(pem).getNotAfter().toInstant().minusSeconds(3600));
        X509Certificate renewed = Pem.parseCertificate(renewCertificate(pem).certificatePem());
        renewed.verify(ControllerCluster.AUTHORITY.getTrustRoots().robot().getPublicKey());
        assertThat(Identity.getSubjectName(renewed)).isEqualTo("robot-7");
        assertThat(renewed.getPublicKey()).isEqualTo(robotKey);

        cluster.mutate(
                (api, context) -> api.enrollment().revokeRobot(context, new RobotRevocation("robot-7", "stolen")));

        assertThat(cluster.awaitView().revocations().getRobotNamesList()).containsExactly("robot-7");
        assertFails(ErrorCode.FORBIDDEN, "is revoked", () -> renewCertificate(pem));
        assertFails(ErrorCode.FORBIDDEN, "is revoked", () -> enrollRobot("robot-7", Pem.formatPublicKey(robotKey)));
    }

    @Test
    void enrollmentFollowsInventoryChanges() {
        String key = Pem.formatPublicKey(robotKey);
        assertFails(ErrorCode.NOT_FOUND, "not in the inventory", () -> enrollRobot("Aa", key));

        InventoryImport replacement =
                new InventoryImport(List.of(new InventoryRow("Aa", "site-0", "rev-0", "pick")), true, true);
        cluster.mutate((api, context) -> api.fleet().importInventory(context, replacement));

        assertThat(enrollRobot("Aa", key).robotId()).isEqualTo("Aa");
        assertFails(ErrorCode.NOT_FOUND, "not in the inventory", () -> enrollRobot("robot-7", key));
        // "BB" has the hash code of "Aa".
        assertFails(ErrorCode.NOT_FOUND, "not in the inventory", () -> enrollRobot("BB", key));
    }

    @Test
    void refusesForeignCertificatesAndRenewsExpiredOnes() {
        X509Certificate own = ControllerCluster.AUTHORITY
                .issueRobotCredentials("robot-7")
                .identity()
                .certificate();
        X509Certificate foreign = ClusterAuthority.create()
                .issueRobotCredentials("robot-7")
                .identity()
                .certificate();

        setWallTime(foreign.getNotAfter().toInstant().minusSeconds(3600));
        assertFails(
                ErrorCode.FORBIDDEN,
                "not a robot certificate of this cluster",
                () -> renewCertificate(Pem.formatCertificate(foreign)));
        setWallTime(own.getNotAfter().toInstant().plusSeconds(3600));
        assertThat(Pem.parseCertificate(
                                renewCertificate(Pem.formatCertificate(own)).certificatePem())
                        .getNotAfter())
                .isAfter(own.getNotAfter().toInstant().plus(Duration.ofDays(360)));
    }

    @Test
    void leaderWithAResetClockIssuesAValidCertificate() {
        Instant trueTime = Instant.now().plus(Duration.ofDays(1000));
        setWallTime(trueTime);
        createAdminToken("witness");
        setWallTime(Instant.EPOCH.plusSeconds(86_400));

        String pem = enrollRobot("robot-7", Pem.formatPublicKey(robotKey)).certificatePem();

        assertThat(Pem.parseCertificate(pem).getNotAfter()).isAfter(trueTime.plus(Duration.ofDays(360)));
    }

    @Test
    void enrollerTokenExpiresAndCannotTakeOverAnEnrolledRobot() {
        TokenInfo token = cluster.mutate((api, context) -> api.access()
                .createToken(
                        context,
                        new TokenRequest("factory", Role.ENROLLER, TokenSecrets.computeDigest("factory"), null, null)));
        Function<PublicKey, Enrollment> enrollment = key -> cluster.call(api -> api.enrollment()
                .enrollRobot(
                        new MutationContext("factory", "key"),
                        new EnrollmentRequest("robot-7", Pem.formatPublicKey(key))));
        PublicKey otherKey = Identity.generateKeyPair().getPublic();

        assertThat(token.expiresAt()).isEqualTo(token.createdAt().plus(Duration.ofDays(30)));
        String firstPem = enrollment.apply(robotKey).certificatePem();
        assertThat(enrollment.apply(robotKey).robotId()).isEqualTo("robot-7");
        assertFails(
                ErrorCode.CONFLICT,
                "enrolled with another key",
                () -> assertThat(enrollment.apply(otherKey)).isNull());

        cluster.mutate(
                (api, context) -> api.enrollment().resetEnrollment(context, new RobotRevocation("robot-7", null)));
        assertThat(enrollment.apply(otherKey).robotId()).isEqualTo("robot-7");
        assertFails(ErrorCode.FORBIDDEN, "was replaced or reset", () -> renewCertificate(firstPem));
    }

    @Test
    void refusesUnknownRobotAndMalformedKey() {
        assertFails(
                ErrorCode.NOT_FOUND,
                "not in the inventory",
                () -> enrollRobot("stranger", Pem.formatPublicKey(robotKey)));
        assertFails(
                ErrorCode.INVALID,
                "public_key_pem",
                () -> enrollRobot("robot-7", "-----BEGIN PUBLIC KEY-----\n!\n-----END PUBLIC KEY-----\n"));
    }

    private void setWallTime(Instant time) {
        Instant simulatedTime =
                cluster.call(api -> api.models().listModels()).get(0).registeredAt();
        ControllerCluster.NAMES.forEach(
                name -> cluster.getMachine(name).setWallClockOffset(Duration.between(simulatedTime, time)));
    }

    private void createAdminToken(String name) {
        createAdminToken(name, null);
    }

    private TokenInfo createAdminToken(String name, Instant expiresAt) {
        return cluster.mutate((api, context) -> api.access()
                .createToken(
                        context,
                        new TokenRequest(name, Role.ADMIN, TokenSecrets.computeDigest(name), expiresAt, null)));
    }

    private TokenInfo revokeAdminToken() {
        return cluster.mutate((api, context) -> api.access().revokeToken(context, "admin"));
    }

    private Enrollment enrollRobot(String name, String publicKeyPem) {
        return cluster.mutate(
                (api, context) -> api.enrollment().enrollRobot(context, new EnrollmentRequest(name, publicKeyPem)));
    }

    private Enrollment renewCertificate(String pem) {
        return cluster.call(api -> api.enrollment().renewCertificate(new RenewalRequest(pem)));
    }
}
