package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.MutationContext;
import dev.koru.api.Validation;
import dev.koru.api.access.Role;
import dev.koru.api.trust.EmergencyKeyInfo;
import dev.koru.api.trust.EmergencyKeyRequest;
import dev.koru.api.trust.TrustApi;
import dev.koru.api.trust.TrustChainInfo;
import dev.koru.api.trust.TrustChange;
import dev.koru.api.trust.TrustStatus;
import dev.koru.api.trust.TrustVersion;
import dev.koru.cluster.NodeContext;
import dev.koru.controller.peer.NodeCaller;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.ChangeAccess;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.TokenRecord;
import dev.koru.controller.state.TrustControl;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.TrustChain;
import dev.koru.security.Certificates;
import dev.koru.security.RootChain;
import dev.koru.security.RootRole;
import dev.koru.security.TrustRoots;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Implements the rotation of root keys, and emergency keys. */
public final class TrustService implements TrustApi {
    private final NodeContext context;
    private final RequestExecutor requests;
    private final TrustInspector inspector;

    public TrustService(NodeContext context, RequestExecutor requests, NodeCaller nodes, PartitionCaller partitions) {
        this.context = context;
        this.requests = requests;
        inspector = new TrustInspector(nodes, partitions, requests.getBulkWorker());
    }

    @Override
    public CompletableFuture<TrustVersion> getVersion() {
        return CompletableFuture.completedFuture(
                new TrustVersion(context.trustRoots().getVersion()));
    }

    @Override
    public CompletableFuture<TrustChainInfo> getChain() {
        return requests.readState()
                .thenApply(state -> new TrustChainInfo(
                        getRoots(state).chain().formatBase64(),
                        TrustControl.listModelDigests(state),
                        TrustControl.listSigningKeys(state).stream()
                                .map(key -> Base64.getEncoder().encodeToString(key.toByteArray()))
                                .toList()));
    }

    @Override
    public CompletableFuture<TrustVersion> extendChain(MutationContext mutation, TrustChange change) {
        return readSupportedState().thenCompose(state -> {
            RootChain offered = EnrollmentService.parseField("chain", change.chain(), RootChain::parseBase64);
            TrustRoots before = getRoots(state);
            TrustVersion result = new TrustVersion(offered.getVersion());
            if (!offered.isEmpty() && RootChain.startsWith(before.chain().getMessage(), offered.getMessage())) {
                return CompletableFuture.completedFuture(result);
            }
            TrustRoots after = acceptSuccessor(before, offered);
            Set<RootRole> rotated = selectRoles(role -> !before.isTrustedKey(role, after.getCurrent(role)));
            Set<RootRole> retired = selectRoles(role ->
                    after.listRetired(role).size() > before.listRetired(role).size());
            Command.Builder command = requests.createCommand(
                            mutation,
                            retired.isEmpty() ? "trust.rotate" : "trust.retire",
                            selectRoles(role -> rotated.contains(role) || retired.contains(role)).stream()
                                    .map(RootRole::getName)
                                    .collect(Collectors.joining(",")),
                            "version " + offered.getVersion() + (change.force() ? ", forced" : ""))
                    .setChangeAccess(TrustControl.createChange(offered));
            return checkDependents(state, before, change.force() ? Set.of() : retired)
                    .thenCompose(checked ->
                            requests.checkAndSave(command, current -> checkEndorsements(current, offered, retired)))
                    .thenApply(saved -> result);
        });
    }

    @Override
    public CompletableFuture<TrustStatus> getStatus() {
        return readSupportedState().thenCompose(state -> {
            TrustRoots roots = getRoots(state);
            String issuer = Certificates.computeFingerprint(roots.operator());
            return inspector
                    .findDependents(state, roots)
                    .thenApply(dependents -> new TrustStatus(
                            roots.getVersion(),
                            Stream.of(RootRole.values())
                                    .map(role -> describeRoot(roots, role))
                                    .toList(),
                            dependents.nodes(),
                            dependents.robots(),
                            describeKeys(state)
                                    .filter(key ->
                                            !key.revoked() && !key.issuer().equals(issuer))
                                    .map(EmergencyKeyInfo::name)
                                    .toList(),
                            dependents.listObstacles(selectRoles(
                                    role -> roots.chain().findPreviousRoot(role).isPresent()))));
        });
    }

    @Override
    public CompletableFuture<EmergencyKeyInfo> createEmergencyKey(
            MutationContext mutation, EmergencyKeyRequest request) {
        TokenRecord.Builder key = TokenRecord.newBuilder()
                .setName(request.name())
                .setRole(Role.OPERATOR.name())
                // No secret has this digest.
                .setSecretSha256("emergency key " + request.name())
                .setEmergencyKeyIssuer(request.issuer());
        return readSupportedState()
                .thenCompose(state -> {
                    String current =
                            Certificates.computeFingerprint(getRoots(state).operator());
                    Validation.require(
                            request.issuer().equals(current),
                            "issuer is " + Validation.quote(request.issuer()) + ", but the current operator key is "
                                    + current);
                    return requests.saveCommand(requests.createCommand(
                                    mutation, "emergency_key.create", request.name(), "issuer " + current)
                            .setChangeAccess(ChangeAccess.newBuilder().setEmergencyKey(key)));
                })
                .thenApply(state -> getKey(state, request.name()));
    }

    @Override
    public CompletableFuture<EmergencyKeyInfo> revokeEmergencyKey(MutationContext mutation, String name) {
        return requests.checkAndSave(
                        requests.createCommand(mutation, "emergency_key.revoke", name, "")
                                .setRevokeToken(name),
                        state -> getKey(state, name))
                .thenApply(state -> getKey(state, name));
    }

    @Override
    public CompletableFuture<List<EmergencyKeyInfo>> listEmergencyKeys() {
        return requests.readState().thenApply(state -> describeKeys(state).toList());
    }

    private CompletableFuture<ControllerState> readSupportedState() {
        return requests.readState().thenApply(state -> {
            if (!FeatureLevels.supportsKeyRotation(state.getSettings())) {
                throw ApiException.conflict(
                        "key rotation and emergency keys need feature level 7, but the cluster has level "
                                + FeatureLevels.getCommittedLevel(state.getSettings()) + "; upgrade every node first");
            }
            return state;
        });
    }

    /** The node adopts a saved chain in the background, and is ahead of the log after a restore. */
    private TrustRoots getRoots(ControllerState state) {
        TrustRoots own = context.trustRoots();
        TrustChain saved = state.getSettings().getTrustChain();
        return saved.getDocumentsCount() > own.getVersion() ? own.acceptChain(RootChain.verifyChain(saved)) : own;
    }

    private static TrustRoots acceptSuccessor(TrustRoots roots, RootChain offered) {
        Validation.require(!offered.isEmpty(), "chain is empty");
        try {
            return roots.acceptChain(offered);
        } catch (IllegalArgumentException e) {
            throw ApiException.conflict(String.valueOf(e.getMessage()));
        }
    }

    private CompletableFuture<?> checkDependents(ControllerState state, TrustRoots roots, Set<RootRole> retired) {
        return retired.isEmpty()
                ? CompletableFuture.allOf()
                : inspector.findDependents(state, roots).thenAccept(dependents -> {
                    List<String> obstacles = dependents.listObstacles(retired);
                    if (!obstacles.isEmpty()) {
                        throw ApiException.conflict("the retirement would cut off nodes or robots: "
                                + String.join(". ", obstacles) + ". Pass --force to retire anyway");
                    }
                });
    }

    /** No force skips this, because robots would refuse their fallbacks. */
    private static void checkEndorsements(ControllerState state, RootChain chain, Set<RootRole> retired) {
        if (retired.contains(RootRole.OPERATOR)
                && !(TrustControl.listModelDigests(state).stream().allMatch(chain::endorsesModel)
                        && TrustControl.listSigningKeys(state).stream().allMatch(chain::endorsesSigningKey))) {
            throw ApiException.conflict(
                    "chain does not endorse every model and signing key; one was added meanwhile, so repeat the command");
        }
    }

    private static Set<RootRole> selectRoles(Predicate<RootRole> filter) {
        return Stream.of(RootRole.values()).filter(filter).collect(Collectors.toCollection(TreeSet::new));
    }

    private static TrustStatus.RootStatus describeRoot(TrustRoots roots, RootRole role) {
        return new TrustStatus.RootStatus(
                role.getName(),
                Certificates.computeFingerprint(roots.getCurrent(role)),
                roots.chain()
                        .findPreviousRoot(role)
                        .map(Certificates::computeFingerprint)
                        .orElse(null),
                roots.listRetired(role).stream()
                        .map(Certificates::computeFingerprint)
                        .toList());
    }

    private EmergencyKeyInfo getKey(ControllerState state, String name) {
        return describeKeys(state)
                .filter(key -> key.name().equals(name))
                .findFirst()
                .orElseThrow(
                        () -> ApiException.notFound("emergency key " + Validation.quote(name) + " does not exist"));
    }

    private Stream<EmergencyKeyInfo> describeKeys(ControllerState state) {
        List<String> retiredIssuers =
                describeRoot(getRoots(state), RootRole.OPERATOR).retired();
        return state.getTokensList().stream()
                .filter(TrustControl::isEmergencyKey)
                .map(key -> new EmergencyKeyInfo(
                        key.getName(),
                        Instant.ofEpochMilli(key.getOrigin().getEpochMillis()),
                        key.getOrigin().getActor(),
                        key.getEmergencyKeyIssuer(),
                        key.getRevoked(),
                        retiredIssuers.contains(key.getEmergencyKeyIssuer())));
    }
}
