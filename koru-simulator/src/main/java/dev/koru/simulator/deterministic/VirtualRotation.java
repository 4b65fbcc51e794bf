package dev.koru.simulator.deterministic;

import dev.koru.agent.fencing.SignatureVerifier;
import dev.koru.api.cluster.ClusterStatus;
import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.trust.TrustChainInfo;
import dev.koru.api.trust.TrustChange;
import dev.koru.cluster.NodeDirectory;
import dev.koru.cluster.RolloutSuspender;
import dev.koru.controller.api.NodeSpecs;
import dev.koru.controller.peer.NodeCaller;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.protocol.wire.NodeKeys;
import dev.koru.protocol.wire.Topology;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import dev.koru.security.NodeKeyring;
import dev.koru.security.RootChain;
import dev.koru.security.RootRole;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Rotates and retires every root, one step at a time between the other commands and faults of a run. The simulated network has
 * no TLS, so this covers the chain, the nodes' keys and all signatures, but not the renewal of robot certificates.
 */
final class VirtualRotation {
    private static final Logger LOG = LoggerFactory.getLogger(VirtualRotation.class);
    private static final long MAX_FOLLOW_MILLIS = 10_000;
    private static final ClusterAuthority ROTATED = generateRotation();
    private static final NodeKeys NODE_KEYS = generateNodeKeys();

    private enum Step {
        ROTATE,
        INSTALL,
        RETIRE,
        CONFIRM,
        DONE
    }

    private final Simulation simulation;
    private final VirtualCluster cluster;
    private final VirtualClient client;
    private final VirtualOperator operator;
    private final SignatureVerifier robotVerifier = new SignatureVerifier(SharedCredentials.AUTHORITY.getTrustRoots());
    private ClusterAuthority authority = SharedCredentials.AUTHORITY;
    private int robotVersion = 1;
    private Step step = Step.ROTATE;

    VirtualRotation(Simulation simulation, VirtualCluster cluster, VirtualClient client, VirtualOperator operator) {
        this.simulation = simulation;
        this.cluster = cluster;
        this.client = client;
        this.operator = operator;
    }

    SignatureVerifier getRobotVerifier() {
        return robotVerifier;
    }

    /** Tries the next step, and returns whether every node has learned of the retirement. Throws {@link ApiException}. */
    boolean tryAdvance() {
        LOG.info("The rotation is at step {}", step);
        switch (step) {
            case ROTATE -> {
                saveChain(ROTATED);
                step = Step.INSTALL;
            }
            case INSTALL -> {
                if (tryInstallKeys() && robotVersion == authority.chain().getVersion()) {
                    operator.setOperatorKey(ROTATED.operator());
                    step = Step.RETIRE;
                }
            }
            case RETIRE -> {
                // An attempt with an unknown outcome may have been saved.
                TrustChainInfo info = client.call(api -> api.trust().getChain());
                RootChain saved = RootChain.parseBase64(info.chain());
                saveChain(
                        saved.getVersion() > ROTATED.chain().getVersion()
                                ? new ClusterAuthority(ROTATED.nodes(), ROTATED.robots(), ROTATED.operator(), saved)
                                : ROTATED.retireRoots(EnumSet.allOf(RootRole.class), info.modelDigests(), List.of()));
                step = Step.CONFIRM;
            }
            case CONFIRM -> step = tryInstallKeys() ? Step.DONE : step;
            case DONE -> {}
        }
        return step == Step.DONE;
    }

    /** Orders the suspension of {@code rollout} with the retired operator key. If that works, the rollout cannot be promoted. */
    void suspendWithRetiredKey(String rollout) {
        RolloutSuspender current = operator.getSuspender();
        new RolloutSuspender(current.network(), current.eventLoop(), SharedCredentials.AUTHORITY.operator())
                .suspend(cluster.listGatewayAddresses(), rollout, "retired key");
        simulation.runFor(Duration.ofSeconds(7));
    }

    /** Simulated robots report no trust version, so a retirement needs force. */
    private void saveChain(ClusterAuthority next) {
        client.mutate((api, context) ->
                api.trust().extendChain(context, new TrustChange(next.chain().formatBase64(), true)));
        authority = next;
        cluster.setSpareNodeKeys(
                NODE_KEYS.toBuilder().setChain(next.chain().getMessage()).build());
        simulation.schedule(Duration.ofMillis(simulation.getRandom().nextLong(MAX_FOLLOW_MILLIS)), () -> {
            robotVerifier.setTrustRoots(authority.getTrustRoots());
            robotVersion = authority.chain().getVersion();
        });
    }

    /** Returns whether every node of the topology has the latest version, and its keys under it. */
    private boolean tryInstallKeys() {
        List<NodeSpec> members =
                client
                        .call(api -> api.trust()
                                .getChain()
                                .thenCompose(onLeader -> api.cluster().getStatus()))
                        .nodes()
                        .stream()
                        .map(ClusterStatus.NodeStatus::node)
                        .toList();
        NodeCaller nodes = new NodeCaller(
                operator.getSuspender().network(),
                new NodeDirectory(Topology.newBuilder()
                        .addAllNodes(
                                members.stream().map(NodeSpecs::toTopologyNode).toList())
                        .build()),
                operator.getSuspender().eventLoop());
        int confirmedCount = 0;
        for (NodeSpec member : members) {
            NodeKeys keys = member.roles().contains(NodeRole.CONTROLLER)
                    ? NODE_KEYS
                    : NODE_KEYS.toBuilder().clearRobotAuthorities().build();
            List<ControllerResponse> responses = simulation.awaitResult(
                    nodes.sendRequests(
                            member.name(),
                            Services.CONTROLLER,
                            List.of(ControllerRequest.newBuilder()
                                    .setNodeKeys(keys)
                                    .build())),
                    Duration.ofSeconds(10));
            if (responses.stream()
                    .map(ControllerResponse::getTrustState)
                    .anyMatch(state -> state.getHasCurrentKeys()
                            && state.getTrustVersion() == authority.chain().getVersion())) {
                confirmedCount++;
            }
        }
        return confirmedCount == members.size();
    }

    private static ClusterAuthority generateRotation() {
        ClusterAuthority roots = SharedCredentials.generateAuthority();
        Map<RootRole, Identity> replacements =
                Stream.of(RootRole.values()).collect(Collectors.toMap(role -> role, roots::getRoot));
        return SharedCredentials.generateUntil(
                () -> SharedCredentials.AUTHORITY.rotateRoots(replacements),
                rotated -> SharedCredentials.hasUsualLength(rotated.chain()
                        .listCrossCertificates(roots.nodes().root().certificate())
                        .get(0)));
    }

    /** A simulated node has no HTTPS server, and so needs no API authority. */
    private static NodeKeys generateNodeKeys() {
        Credentials node = SharedCredentials.generateUntil(
                () -> ROTATED.issueNodeCredentials("node", "node"),
                issued -> SharedCredentials.hasUsualLength(issued.identity().certificate()));
        return NodeKeyring.fromCredentials(node, List.of(ROTATED.robots().root())).encodeKeys().toBuilder()
                .clearChain()
                .build();
    }
}
