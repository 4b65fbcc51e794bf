package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.Validation;
import dev.koru.api.access.Enrollment;
import dev.koru.api.access.EnrollmentApi;
import dev.koru.api.access.EnrollmentGateways;
import dev.koru.api.access.EnrollmentRequest;
import dev.koru.api.access.RenewalRequest;
import dev.koru.api.access.RobotRevocation;
import dev.koru.api.fleet.Robot;
import dev.koru.cluster.NodeTrust;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.ChangeAccess;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.GatewayAddresses;
import dev.koru.controller.state.AuditLog;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.Enrollments;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.RobotStatusQuery;
import dev.koru.protocol.wire.Topology;
import dev.koru.security.CertificateAuthority;
import dev.koru.security.Certificates;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Identity;
import dev.koru.security.NodeKeyring;
import dev.koru.security.Pem;
import dev.koru.security.RootRole;
import dev.koru.security.TrustRoots;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Implements the certificates of robots. */
public final class EnrollmentService implements EnrollmentApi {
    private static final Logger LOG = LoggerFactory.getLogger(EnrollmentService.class);

    private final RequestExecutor requests;
    private final PartitionCaller partitions;
    private final NodeTrust trust;
    private final RobotIndex robotIndex = new RobotIndex();

    private record VerifiedCertificate(X509Certificate certificate, boolean hasCurrentIssuer) {}

    public EnrollmentService(RequestExecutor requests, PartitionCaller partitions, NodeTrust trust) {
        this.partitions = partitions;
        this.requests = requests;
        this.trust = trust;
    }

    /** Every attempt issues a certificate and is audited, so the command has no idempotency key to look up. */
    @Override
    public CompletableFuture<Enrollment> enrollRobot(MutationContext context, EnrollmentRequest request) {
        return requests.readState()
                .thenCompose(state -> checkLostKey(state, context, request.robotId()))
                .thenCompose(state -> {
                    PublicKey key = parseField("public_key_pem", request.publicKeyPem(), Pem::parsePublicKey);
                    String keyDigest = ModelDigests.computeDigest(key.getEncoded());
                    ChangeAccess.Enroll.Builder enrollment = ChangeAccess.Enroll.newBuilder()
                            .setRobotId(
                                    getUnrevokedRobot(state, request.robotId()).id())
                            .setKeyFingerprint(Enrollments.toFingerprint(keyDigest));
                    return requests.saveCommand(RequestExecutor.createUnkeyedCommand(context)
                                    .setOperation(Commands.createOperation(
                                            AuditLog.ENROLL_ACTION,
                                            request.robotId(),
                                            Enrollments.DETAIL_PREFIX + keyDigest))
                                    .setChangeAccess(ChangeAccess.newBuilder().setEnroll(enrollment)))
                            .thenApply(saved -> issueCertificate(saved, request.robotId(), key));
                });
    }

    @Override
    public CompletableFuture<Enrollment> renewCertificate(RenewalRequest request) {
        // The request has no token, so the certificate is verified before it may cause any work on the replica.
        return CompletableFuture.supplyAsync(
                        () -> verifyCertificate(request.certificatePem()), requests.getBulkWorker())
                .thenCompose(verified -> requests.readState()
                        .thenCompose(state -> verified.hasCurrentIssuer
                                ? recoverEnrollment(state, verified.certificate)
                                : CompletableFuture.completedFuture(checkEnrolled(state, verified.certificate)))
                        .thenApply(state -> issueCertificate(
                                state,
                                Identity.getSubjectName(verified.certificate),
                                verified.certificate.getPublicKey())));
    }

    @Override
    public CompletableFuture<Robot> revokeRobot(MutationContext context, RobotRevocation request) {
        Command.Builder command = requests.createDecision(context, "robot.revoke", request.robotId(), request.reason());
        return changeRobot(request.robotId(), robot -> command.setRevokeRobot(robot.robotId()));
    }

    @Override
    public CompletableFuture<Robot> resetEnrollment(MutationContext context, RobotRevocation request) {
        Command.Builder command =
                requests.createDecision(context, Enrollments.RESET_ACTION, request.robotId(), request.reason());
        return changeRobot(
                request.robotId(),
                robot -> command.setChangeAccess(ChangeAccess.newBuilder().setResetEnrollmentRobotId(robot.id())));
    }

    @Override
    public CompletableFuture<EnrollmentGateways> getGateways() {
        return requests.readState().thenApply(state -> new EnrollmentGateways(listGateways(state)));
    }

    @Override
    public CompletableFuture<EnrollmentGateways> setGateways(MutationContext context, EnrollmentGateways request) {
        return requests.saveCommand(requests.createCommand(
                                context, "enrollment.set_gateways", "enrollment", String.join(", ", request.gateways()))
                        .setChangeAccess(ChangeAccess.newBuilder()
                                .setEnrollmentGateways(
                                        GatewayAddresses.newBuilder().addAllAddresses(request.gateways()))))
                .thenApply(state -> new EnrollmentGateways(listGateways(state)));
    }

    static <T> T parseField(String field, String value, Function<String, T> parser) {
        try {
            return parser.apply(value);
        } catch (IllegalArgumentException | IllegalStateException e) {
            throw ApiException.invalid(field + " is malformed: " + e.getMessage());
        }
    }

    private CompletableFuture<Robot> changeRobot(String robotName, Function<Robot, Command.Builder> commandFactory) {
        return requests.readState()
                .thenCompose(state -> requests.saveCommand(
                        commandFactory.apply(robotIndex.getCurrentOrRetiredRobot(state, robotName))))
                .thenApply(saved -> robotIndex.getCurrentOrRetiredRobot(saved, robotName));
    }

    /** A robot that has connected has a key, even if a restore has lost its enrollment. Returns {@code state}. */
    private CompletableFuture<ControllerState> checkLostKey(
            ControllerState state, MutationContext context, String robotName) {
        int robotId = getUnrevokedRobot(state, robotName).id();
        if (!Enrollments.mayReplaceLostKey(state, robotId, RequestExecutor.createUnkeyedCommand(context))) {
            return CompletableFuture.completedFuture(state);
        }
        return partitions
                .sendToAll(
                        state,
                        IngestRequest.newBuilder()
                                .setRobotStatusQuery(RobotStatusQuery.newBuilder()
                                        .addRobotIds(robotId)
                                        .setEverConnected(true)))
                .thenApply(responses -> {
                    if (responses.stream()
                            .anyMatch(response -> response.getRobotStatusPage().getMatchCount() > 0)) {
                        throw ApiException.conflict(
                                "robot " + Validation.quote(robotName)
                                        + " has connected with a key whose enrollment a restore has lost; if that key is lost, an admin can run 'koru enrollment reset'");
                    }
                    return state;
                });
    }

    /** Saves the key of {@code certificate} if a restore has lost its enrollment. */
    private CompletableFuture<ControllerState> recoverEnrollment(ControllerState state, X509Certificate certificate) {
        String robotName = Identity.getSubjectName(certificate);
        int robotId = getUnrevokedRobot(state, robotName).id();
        String keyDigest = ModelDigests.computeDigest(certificate.getPublicKey().getEncoded());
        long fingerprint = Enrollments.toFingerprint(keyDigest);
        long issueMillis = certificate
                .getNotBefore()
                .toInstant()
                .plus(CertificateAuthority.BACKDATING)
                .toEpochMilli();
        boolean isSaved =
                Enrollments.isEnrolled(state, robotId) && Enrollments.isRenewable(state, robotId, fingerprint);
        if (isSaved || !Enrollments.wasIssuedInLostHistory(state, robotId, issueMillis)) {
            return CompletableFuture.completedFuture(state);
        }
        return requests.saveCommand(Commands.createCommand(Commands.SYSTEM_ACTOR)
                .setOperation(Commands.createOperation(
                        AuditLog.ENROLL_ACTION, robotName, Enrollments.DETAIL_PREFIX + keyDigest))
                .setChangeAccess(ChangeAccess.newBuilder()
                        .setEnroll(ChangeAccess.Enroll.newBuilder()
                                .setRobotId(robotId)
                                .setKeyFingerprint(fingerprint)
                                .setIssueEpochMillis(issueMillis))));
    }

    /** An expired certificate is accepted, so that a robot returns from storage with its old key. */
    private VerifiedCertificate verifyCertificate(String pem) {
        X509Certificate certificate = parseField("certificate_pem", pem, Pem::parseCertificate);
        TrustRoots roots = trust.getKeyring().trustRoots();
        boolean hasCurrentIssuer = Certificates.isSignedBy(certificate, roots.robot());
        if (!hasCurrentIssuer
                && Stream.concat(
                                roots.chain().findPreviousRoot(RootRole.ROBOT).stream(),
                                roots.listRetired(RootRole.ROBOT).stream())
                        .noneMatch(root -> Certificates.isSignedBy(certificate, root))) {
            throw ApiException.forbidden("the certificate is not a robot certificate of this cluster");
        }
        return new VerifiedCertificate(certificate, hasCurrentIssuer);
    }

    /** A replaced root may have leaked, so only the saved enrollment vouches for a key that it has certified. Returns {@code state}. */
    private ControllerState checkEnrolled(ControllerState state, X509Certificate certificate) {
        String robotName = Identity.getSubjectName(certificate);
        if (!Enrollments.isEnrolled(state, getUnrevokedRobot(state, robotName).id())) {
            throw ApiException.forbidden(
                    "the certificate of robot " + Validation.quote(robotName)
                            + " is under a replaced root, and the cluster has no enrollment of its key; enroll the robot again");
        }
        return state;
    }

    private Enrollment issueCertificate(ControllerState state, String robotName, PublicKey key) {
        long fingerprint = Enrollments.toFingerprint(ModelDigests.computeDigest(key.getEncoded()));
        if (!Enrollments.isRenewable(state, getUnrevokedRobot(state, robotName).id(), fingerprint)) {
            throw ApiException.forbidden("the key of robot " + Validation.quote(robotName)
                    + " was replaced or reset; enroll the robot again");
        }
        NodeKeyring keyring = trust.getKeyring();
        TrustRoots roots = keyring.trustRoots();
        CertificateAuthority robotAuthority = keyring.findRobotAuthority()
                .orElseThrow(() -> new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "the leader lacks the current robot-ca key; repeat 'koru trust rotate robot-ca'"));
        return new Enrollment(
                robotName,
                state.getSettings().getClusterId(),
                Pem.formatCertificate(robotAuthority.issueCertificate(
                        robotName,
                        key,
                        List.of(),
                        getIssueTime(state, robotAuthority),
                        ClusterAuthority.ROBOT_VALIDITY)),
                Pem.formatCertificate(roots.getOldestTrusted(RootRole.NODE)),
                Pem.formatCertificate(roots.getOldestTrusted(RootRole.ROBOT)),
                Pem.formatCertificate(roots.getOldestTrusted(RootRole.OPERATOR)),
                listGateways(state),
                roots.chain().isEmpty() ? null : roots.chain().formatBase64());
    }

    /** A leader whose clock is behind would issue expired certificates, so a later time that the cluster has seen prevails. */
    private Instant getIssueTime(ControllerState state, CertificateAuthority robotAuthority) {
        Instant now = requests.getWallTime();
        Instant issueTime = Collections.max(List.of(
                now,
                AuditLog.getLatestTime(state),
                robotAuthority.root().certificate().getNotBefore().toInstant()));
        if (issueTime.isAfter(now.plus(CertificateAuthority.BACKDATING))) {
            LOG.warn(
                    "The wall clock shows {}, but the cluster has already seen {}; the certificate gets the later time",
                    now,
                    issueTime);
        }
        return issueTime;
    }

    private Robot getUnrevokedRobot(ControllerState state, String robotName) {
        Robot robot = robotIndex.getRobot(state, robotName);
        if (robot.revoked()) {
            throw ApiException.forbidden(
                    "robot " + Validation.quote(robotName) + " is revoked; enroll the machine under a new robot id");
        }
        return robot;
    }

    private static List<String> listGateways(ControllerState state) {
        List<String> configured = state.getAccess().getEnrollmentGateways().getAddressesList();
        return configured.isEmpty()
                ? state.getTopology().getNodesList().stream()
                        .filter(Topology.Node::getGateway)
                        .map(node -> node.getHost() + ":" + node.getBasePort())
                        .toList()
                : List.copyOf(configured);
    }
}
