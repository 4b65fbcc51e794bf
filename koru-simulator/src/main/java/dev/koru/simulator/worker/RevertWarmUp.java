package dev.koru.simulator.worker;

import com.google.protobuf.ByteString;
import dev.koru.agent.fencing.SignatureVerifier;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.RobotMessage;
import dev.koru.protocol.wire.Stamp;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.Environment;
import dev.koru.runtime.NodeAddress;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.OrderSignatures;
import dev.koru.security.Signatures;
import dev.koru.simulator.robot.LinkModel;
import dev.koru.simulator.robot.RobotHost;
import dev.koru.simulator.robot.SimulatedRobot;
import dev.koru.simulator.wire.RobotHistory;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.List;

/**
 * Sends revert orders to one extra robot in virtual time, so that the JVM loads and compiles that code. A real robot loads it on
 * its own processor. In a worker, thousands of robots would wait for the first one, and then run interpreted code in turn.
 */
final class RevertWarmUp {
    private static final String CLUSTER_ID = "warm-up";
    private static final ByteString INSTALLED_MODEL = ByteString.copyFromUtf8("installed");
    private static final long ROLLOUT_ID = 1;

    private final Simulation simulation = new Simulation(1);
    private final ClusterAuthority authority;
    private final DesiredState control;
    private final ModelManifest candidate;
    private final RevertOrder order;
    private long stampIndex;

    RevertWarmUp(ClusterAuthority authority) {
        this.authority = authority;
        control = DesiredState.newBuilder()
                .setKnownGood(createManifest(INSTALLED_MODEL))
                .build();
        candidate = createManifest(ByteString.copyFromUtf8("candidate"));
        order = OrderSignatures.signAsNode(
                RevertOrders.createSuspension(CLUSTER_ID, candidate.getDigest(), ROLLOUT_ID, "warm-up"),
                authority.issueNodeCredentials("gateway", "gateway").identity());
    }

    /** Returns the history of the robot. */
    RobotHistory runRollbacks(int rollbackCount) {
        OrderSignatures.warmUpVerification(authority.getTrustRoots());
        Environment gateway = simulation.addMachine("gateway").start();
        gateway.getNetwork()
                .listen(
                        Services.ROBOT,
                        List.of(gateway.createEventLoop("gateway")),
                        connection -> new ConnectionListener<RobotMessage>() {
                            @Override
                            public void onMessage(RobotMessage message) {
                                for (int index = 0; message.hasHello() && index < rollbackCount; index++) {
                                    sendRollback(connection);
                                }
                            }

                            @Override
                            public void onClose(String reason) {}
                        });

        SimulatedRobot robot = new SimulatedRobot(
                new SimulatedRobot.Config(
                        "robot",
                        List.of(new NodeAddress("gateway", "gateway", 0)),
                        INSTALLED_MODEL,
                        new SignatureVerifier(authority.getTrustRoots()),
                        Duration.ZERO,
                        LinkModel.IDEAL,
                        false),
                simulation::getTimeMillis,
                new RobotHost() {});
        Environment environment = simulation.addMachine("robot").start();
        robot.start(environment, environment.createEventLoop("robot"));
        simulation.runFor(Duration.ofSeconds(1));
        return robot.getHistory();
    }

    private void sendRollback(Connection<GatewayMessage> connection) {
        DirectiveUpdate.Builder orderUpdate = DirectiveUpdate.newBuilder().addRevertOrders(order);
        for (DirectiveUpdate.Builder update : List.of(
                createUpdate(control.toBuilder().setCandidate(candidate).setRolloutId(ROLLOUT_ID)),
                orderUpdate,
                orderUpdate,
                createUpdate(control.toBuilder().addRevokedDigests(candidate.getDigest()))
                        .addSettledOrderIds(order.getOrderId()))) {
            connection.send(
                    GatewayMessage.newBuilder().setDirectiveUpdate(update).build());
        }
    }

    private DirectiveUpdate.Builder createUpdate(DesiredState.Builder desired) {
        return DirectiveUpdate.newBuilder()
                .setDirective(Directive.newBuilder()
                        .setClusterId(CLUSTER_ID)
                        .setStamp(Stamp.newBuilder().setGeneration(1).setIndex(++stampIndex))
                        .setDesired(desired));
    }

    private ModelManifest createManifest(ByteString content) {
        String digest = ModelDigests.computeDigest(content.toByteArray());
        return ModelManifest.newBuilder()
                .setDigest(digest)
                .setSizeBytes(content.size())
                .setSignature(Signatures.signModel(digest, authority.operator()))
                .build();
    }
}
