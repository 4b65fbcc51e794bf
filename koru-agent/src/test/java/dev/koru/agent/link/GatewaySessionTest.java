package dev.koru.agent.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.FakeCluster;
import dev.koru.agent.SingleRobotFixture;
import dev.koru.protocol.Services;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricReading;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.RobotMessage;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GatewaySessionTest extends SingleRobotFixture {
    @Test
    void laterHelloCarriesTheSessionClockFromItsLeastDelayedReading() {
        List<Hello> hellos = new ArrayList<>();
        Environment gateway = cluster.simulation.addMachine("scripted").start();
        EventLoop gatewayLoop = gateway.createEventLoop("gateway");
        gateway.getNetwork()
                .listen(Services.ROBOT, List.of(gatewayLoop), connection -> new ConnectionListener<RobotMessage>() {
                    @Override
                    public void onMessage(RobotMessage message) {
                        hellos.add(message.getHello());
                        GatewayMessage.Builder answer = GatewayMessage.newBuilder();
                        answer.getDirectiveUpdateBuilder().setDirective(cluster.directive);
                        connection.send(answer.build());
                        answer.getAcknowledgementBuilder().setSessionMillis(1000);
                        gatewayLoop.schedule(Duration.ofSeconds(9), () -> connection.send(answer.build()));
                    }

                    @Override
                    public void onClose(String reason) {}
                });
        Environment agent = cluster.simulation.addMachine("agent").start();
        GatewaySession session = new GatewaySession(
                agent.createEventLoop("agent"),
                agent.getNetwork(),
                new NodeAddress("", "scripted", 0),
                new ResponseTimeout(),
                new PassiveOwner());
        cluster.runSeconds(1);

        session.sendHello(Hello.newBuilder().setStandby(true), List.of());
        cluster.runSeconds(10);
        session.sendHello(Hello.newBuilder(), List.of());
        cluster.runSeconds(1);

        assertThat(hellos.get(0).hasSessionMillis()).isFalse();
        assertThat(hellos.get(1).getSessionMillis()).isBetween(9900L, 10_000L);
    }

    @Test
    void messageThatCrossesALaterHelloIsNoRoundTrip() {
        Environment gateway = cluster.simulation.addMachine("scripted").start();
        EventLoop gatewayLoop = gateway.createEventLoop("gateway");
        gateway.getNetwork()
                .listen(Services.ROBOT, List.of(gatewayLoop), connection -> new ConnectionListener<RobotMessage>() {
                    @Override
                    public void onMessage(RobotMessage message) {
                        GatewayMessage.Builder answer = GatewayMessage.newBuilder();
                        answer.getDirectiveUpdateBuilder().setDirective(cluster.directive);
                        gatewayLoop.schedule(Duration.ofMillis(300), () -> connection.send(answer.build()));
                        gatewayLoop.schedule(Duration.ofMillis(1010), () -> connection.send(answer.build()));
                    }

                    @Override
                    public void onClose(String reason) {}
                });
        Environment agent = cluster.simulation.addMachine("agent").start();
        GatewaySession session = new GatewaySession(
                agent.createEventLoop("agent"),
                agent.getNetwork(),
                new NodeAddress("", "scripted", 0),
                new ResponseTimeout(),
                new PassiveOwner());
        cluster.runSeconds(1);

        session.sendHello(Hello.newBuilder().setStandby(true), List.of());
        cluster.runSeconds(1);
        session.sendHello(Hello.newBuilder(), List.of());
        cluster.runSeconds(1);

        assertThat(session.getShortestRoundTripMillis()).isGreaterThanOrEqualTo(299);
    }

    @Test
    void largeHeldOrdersAndABacklogShareTheFramesWithoutExceedingTheLimit() {
        for (int orderId = 1; orderId <= 12; orderId++) {
            cluster.revertOrders.add(FakeCluster.signOrder(RevertOrder.newBuilder()
                    .setOrderId(orderId)
                    .setClusterId(FakeCluster.CLUSTER_ID)
                    .setDigest(FakeCluster.MODEL_B.getDigest())
                    .setReason("r".repeat(12_000))));
        }
        cluster.sendDirective(cluster.directive);
        cluster.runSeconds(1);
        List<RevertOrder> orders = List.copyOf(cluster.revertOrders);
        cluster.revertOrders.clear();
        cluster.gateways.forEach(gateway -> gateway.machine.kill());
        for (int index = 0; index < 60; index++) {
            String prefix = "family_" + index % 2 + "_".repeat(50);
            robot.submitReports(
                    new HealthReport(100, true, 0, 0, 0, 0, 0)
                            .withReadings(IntStream.range(0, 60)
                                    .mapToObj(name -> MetricReading.ofCount(prefix + name, 0))
                                    .toList()),
                    1);
        }
        cluster.gateways.get(0).start();
        cluster.runSeconds(30);

        assertThat(cluster.frames).allMatch(frame -> frame.getSerializedSize() < RobotLimits.MAX_FRAME_BYTES);
        assertThat(cluster.gateways.get(0).carriedOrders).containsAll(orders);
        assertThat(robot.agent.getUnacknowledgedReportCount()).isZero();
    }

    private static final class PassiveOwner implements GatewaySession.Owner {
        @Override
        public void onOpen(GatewaySession session) {}

        @Override
        public void onMessage(GatewaySession session, GatewayMessage message, boolean wasHealthy) {}

        @Override
        public void onRoundTrip(GatewaySession session, long roundTripMillis) {}

        @Override
        public void onResponseOverdue(GatewaySession session) {}

        @Override
        public void onClose(GatewaySession session, String reason) {}
    }
}
