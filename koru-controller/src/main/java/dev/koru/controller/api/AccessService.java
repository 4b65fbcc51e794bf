package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.Validation;
import dev.koru.api.access.AccessApi;
import dev.koru.api.access.AuditEntry;
import dev.koru.api.access.AuditQuery;
import dev.koru.api.access.Enrollment;
import dev.koru.api.access.EnrollmentRequest;
import dev.koru.api.access.RenewalRequest;
import dev.koru.api.access.RobotRevocation;
import dev.koru.api.access.Role;
import dev.koru.api.access.TokenInfo;
import dev.koru.api.access.TokenRequest;
import dev.koru.api.fleet.Robot;
import dev.koru.api.json.Json;
import dev.koru.controller.proto.AuditRecord;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Operation;
import dev.koru.controller.proto.TokenRecord;
import dev.koru.controller.replica.TokenCache;
import dev.koru.controller.state.AuditLog;
import dev.koru.controller.state.Commands;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.Topology;
import dev.koru.security.CertificateAuthority;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Identity;
import dev.koru.security.Pem;
import dev.koru.security.TrustRoots;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Implements tokens, robot certificates and the audit log. */
public final class AccessService implements AccessApi {
    private final RequestExecutor requests;
    private final TokenCache tokenCache;
    private final TrustRoots trustRoots;
    private final CertificateAuthority robotAuthority;
    private final RobotIndex robotIndex = new RobotIndex();

    public AccessService(
            RequestExecutor requests,
            TokenCache tokenCache,
            TrustRoots trustRoots,
            CertificateAuthority robotAuthority) {
        this.requests = requests;
        this.tokenCache = tokenCache;
        this.trustRoots = trustRoots;
        this.robotAuthority = robotAuthority;
    }

    /** Only the leader can deny that a token exists, because another replica may not have applied its creation yet. */
    @Override
    public CompletableFuture<Optional<TokenInfo>> findToken(String secretSha256) {
        Predicate<TokenRecord> hasSecret = token -> token.getSecretSha256().equals(secretSha256);
        Optional<TokenInfo> applied =
                selectTokens(tokenCache.getTokens(), hasSecret).findFirst();
        return applied.isPresent()
                ? CompletableFuture.completedFuture(applied)
                : requests.readState()
                        .thenApply(state ->
                                selectTokens(state.getTokensList(), hasSecret).findFirst());
    }

    @Override
    public CompletableFuture<TokenInfo> confirmToken(String name) {
        return requests.readState()
                .thenApply(state -> selectTokens(
                                state.getTokensList(), token -> token.getName().equals(name) && !token.getRevoked())
                        .findFirst()
                        .orElseThrow(ApiException::unauthenticated));
    }

    @Override
    public CompletableFuture<TokenInfo> createToken(MutationContext context, TokenRequest request) {
        TokenRecord.Builder token = TokenRecord.newBuilder()
                .setName(request.name())
                .setRole(request.role().name())
                .setSecretSha256(request.secretSha256());
        String detail = "role " + Json.formatEnum(request.role());
        if (request.expiresAt() != null) {
            token.setExpiryEpochMillis(request.expiresAt().toEpochMilli());
            detail += ", expires at " + request.expiresAt();
        }
        return saveToken(
                request.name(),
                requests.createCommand(context, "token.create", request.name(), detail)
                        .setCreateToken(token));
    }

    @Override
    public CompletableFuture<TokenInfo> revokeToken(MutationContext context, String name) {
        return saveToken(
                name, requests.createCommand(context, "token.revoke", name, "").setRevokeToken(name));
    }

    @Override
    public CompletableFuture<List<TokenInfo>> listTokens() {
        return requests.readState()
                .thenApply(state ->
                        selectTokens(state.getTokensList(), token -> true).toList());
    }

    /** Every attempt issues a certificate and is audited, so the command has no idempotency key to look up. */
    @Override
    public CompletableFuture<Enrollment> enrollRobot(MutationContext context, EnrollmentRequest request) {
        return requests.readState().thenCompose(state -> {
            PublicKey key = parsePem("public_key_pem", request.publicKeyPem(), Pem::parsePublicKey);
            checkRobot(state, request.robotId());
            String detail = "public key SHA-256 " + ModelDigests.computeDigest(key.getEncoded());
            return requests.saveCommand(Commands.createCommand(context.actor())
                            .setOperation(Commands.createOperation(AuditLog.ENROLL_ACTION, request.robotId(), detail)))
                    .thenApply(saved -> issueCertificate(saved, request.robotId(), key));
        });
    }

    @Override
    public CompletableFuture<Enrollment> renewCertificate(RenewalRequest request) {
        // The request has no token, so the certificate is verified before it may cause any work on the replica.
        return CompletableFuture.supplyAsync(
                        () -> verifyCertificate(request.certificatePem()), requests.getBulkWorker())
                .thenCompose(certificate -> requests.readState()
                        .thenApply(state -> issueCertificate(
                                state, Identity.getSubjectName(certificate), certificate.getPublicKey())));
    }

    @Override
    public CompletableFuture<Robot> revokeRobot(MutationContext context, RobotRevocation request) {
        Command.Builder command = requests.createDecision(context, "robot.revoke", request.robotId(), request.reason())
                .setRevokeRobot(request.robotId());
        return requests.readState()
                .thenApply(state -> robotIndex.getRobot(state, request.robotId()))
                .thenCompose(robot -> requests.saveCommand(command)
                        .thenApply(saved -> new Robot(robot.id(), robot.robotId(), robot.cohortId(), true)));
    }

    @Override
    public CompletableFuture<List<AuditEntry>> listAuditEntries(AuditQuery query) {
        return requests.readState()
                .thenApply(state -> AuditLog.streamRecords(state)
                        .filter(record -> record.getSequence() > query.afterSequence())
                        .limit(Objects.requireNonNullElse(query.limit(), Integer.MAX_VALUE))
                        .map(AccessService::describeAuditRecord)
                        .toList());
    }

    private X509Certificate verifyCertificate(String pem) {
        X509Certificate certificate = parsePem("certificate_pem", pem, Pem::parseCertificate);
        try {
            certificate.verify(trustRoots.robot().getPublicKey());
            certificate.checkValidity(Date.from(requests.getWallTime()));
        } catch (GeneralSecurityException e) {
            throw new ApiException(
                    ErrorCode.FORBIDDEN, "the certificate has expired or is not a robot certificate of this cluster");
        }
        return certificate;
    }

    private Enrollment issueCertificate(ControllerState state, String robotName, PublicKey key) {
        checkRobot(state, robotName);
        return new Enrollment(
                robotName,
                state.getSettings().getClusterId(),
                Pem.formatCertificate(
                        robotAuthority.issueCertificate(robotName, key, List.of(), ClusterAuthority.ROBOT_VALIDITY)),
                Pem.formatCertificate(trustRoots.node()),
                Pem.formatCertificate(trustRoots.robot()),
                Pem.formatCertificate(trustRoots.operator()),
                state.getTopology().getNodesList().stream()
                        .filter(Topology.Node::getGateway)
                        .map(node -> node.getHost() + ":" + node.getBasePort())
                        .toList());
    }

    private void checkRobot(ControllerState state, String robotName) {
        if (robotIndex.getRobot(state, robotName).revoked()) {
            throw new ApiException(
                    ErrorCode.FORBIDDEN,
                    "robot " + Validation.quote(robotName) + " is revoked; enroll the machine under a new robot id");
        }
    }

    private static <T> T parsePem(String field, String pem, Function<String, T> parser) {
        try {
            return parser.apply(pem);
        } catch (IllegalArgumentException | IllegalStateException e) {
            throw ApiException.invalid(field + " is malformed: " + e.getMessage());
        }
    }

    private CompletableFuture<TokenInfo> saveToken(String name, Command.Builder command) {
        return requests.saveCommand(command)
                .thenApply(state -> selectTokens(
                                state.getTokensList(), token -> token.getName().equals(name))
                        .findFirst()
                        .orElseThrow());
    }

    private static Stream<TokenInfo> selectTokens(List<TokenRecord> tokens, Predicate<TokenRecord> filter) {
        return tokens.stream()
                .filter(filter)
                .map(token -> new TokenInfo(
                        token.getName(),
                        Role.valueOf(token.getRole()),
                        Instant.ofEpochMilli(token.getOrigin().getEpochMillis()),
                        token.getOrigin().getActor(),
                        token.hasExpiryEpochMillis() ? Instant.ofEpochMilli(token.getExpiryEpochMillis()) : null,
                        token.getRevoked()));
    }

    private static AuditEntry describeAuditRecord(AuditRecord record) {
        Operation operation = record.getOperation();
        return new AuditEntry(
                record.getSequence(),
                Decisions.toApiStamp(record.getStamp()),
                Instant.ofEpochMilli(record.getOrigin().getEpochMillis()),
                record.getOrigin().getActor(),
                operation.getAction(),
                operation.getTarget(),
                operation.getDetail());
    }
}
