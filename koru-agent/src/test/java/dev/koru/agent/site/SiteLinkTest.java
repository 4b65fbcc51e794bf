package dev.koru.agent.site;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.koru.agent.FakeCluster;
import dev.koru.agent.fencing.HoldResult;
import dev.koru.protocol.Services;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricReading;
import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.SiteHolds;
import dev.koru.protocol.wire.SiteReport;
import dev.koru.protocol.wire.SiteReport.HoldOutcome;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.security.CertificateAuthority;
import dev.koru.security.Identity;
import dev.koru.security.OrderSignatures;
import dev.koru.security.SiteKey;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A robot's link to a node that sends whatever the test chooses. */
class SiteLinkTest implements SiteLinks.Robot {
    private static final SiteKey KEY = SiteKey.generate();
    private static final int SITE_ID = 5;
    private static final Hold HOLD = Hold.newBuilder()
            .setHoldId(1)
            .setStableSiteId(SITE_ID)
            .setSource(Hold.Source.SOURCE_SITE_DETECTOR)
            .setDigest(FakeCluster.MODEL_B.getDigest())
            .build();

    private final Simulation simulation = new Simulation(1);
    private final List<Connection<SiteHolds>> connections = new ArrayList<>();
    private final List<SiteReport> reports = new ArrayList<>();
    private final List<Hold> placedHolds = new ArrayList<>();
    private final EventLoop robotLoop;
    private final SiteLinks links;

    SiteLinkTest() {
        Environment node = simulation.addMachine("node").start();
        node.getNetwork().listen(Services.SITE, List.of(node.createEventLoop("node")), connection -> {
            connections.add(connection);
            return new ConnectionListener<SiteReport>() {
                @Override
                public void onMessage(SiteReport report) {
                    reports.add(report);
                }

                @Override
                public void onClose(String reason) {}
            };
        });
        Environment robot = simulation.addMachine("robot").start();
        robotLoop = robot.createEventLoop("agent");
        links = new SiteLinks(robotLoop, robot.getNetwork(), this);
        setKey(KEY.computeDigest());
    }

    static Stream<Hold> listForgedHolds() {
        Hold signed = KEY.signHold(HOLD.toBuilder());
        return Stream.of(
                HOLD,
                SiteKey.generate().signHold(HOLD.toBuilder()),
                SiteKey.generate().signHold(HOLD.toBuilder()).toBuilder()
                        .setPublicKey(signed.getPublicKey())
                        .build(),
                signed.toBuilder().setDigest(FakeCluster.MODEL_A.getDigest()).build(),
                signed.toBuilder()
                        .setSignature(KEY.signSync(
                                signed.toBuilder().clearSignature().build().toByteString()))
                        .build(),
                signed.toBuilder().setSignature(ByteString.copyFromUtf8("x")).build(),
                KEY.signHold(HOLD.toBuilder().setStableSiteId(SITE_ID + 1)),
                KEY.signHold(HOLD.toBuilder().clearDigest()),
                KEY.signHold(HOLD.toBuilder().clearHoldId()),
                KEY.signHold(HOLD.toBuilder().setSource(Hold.Source.SOURCE_ROBOT_COMMAND)),
                KEY.signHold(HOLD.toBuilder().setReason("x".repeat(1000))));
    }

    @Test
    void placesASignedHoldAndSaysSo() {
        sendHold(KEY.signHold(HOLD.toBuilder()));

        assertThat(placedHolds).singleElement().matches(hold -> hold.getDigest().equals(HOLD.getDigest()));
        assertThat(listOutcomes()).containsExactly(HoldOutcome.Kind.KIND_HELD);
    }

    @ParameterizedTest
    @MethodSource("listForgedHolds")
    void rejectsAnyOtherHold(Hold hold) {
        sendHold(hold);

        assertThat(placedHolds).isEmpty();
        assertThat(listOutcomes()).containsExactly(HoldOutcome.Kind.KIND_REJECTED);
    }

    @Test
    void closesItsConnectionWhenTheKeyIsRevoked() {
        setKey("");
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(connections).singleElement().matches(connection -> !connection.isOpen());
    }

    @Test
    void reconnectsToASilentNode() {
        simulation.runFor(Duration.ofSeconds(10));

        assertThat(connections).map(Connection::isOpen).containsExactly(false, true);
    }

    @Test
    void copiesRecentEventsUnderTheirOwnModels() {
        robotLoop.execute(() -> {
            long nowMillis = robotLoop.getTimeMillis();
            links.addReport(new HealthReport(10, true, 0, 1, 0, 0, 0), nowMillis - 60_000, () -> List.of(1L));
            links.addReport(new HealthReport(10, true, 0, 0, 1, 0, 0), nowMillis, () -> List.of(1L));
            links.addReport(
                    new HealthReport(10, true, 0, 0, 0, 0, 0, List.of(MetricReading.ofCount("collision", 2))),
                    nowMillis,
                    () -> List.of(2L));
        });
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(reports.stream().filter(report -> report.getEventNamesCount() > 0))
                .map(report -> report.getModelIdsList() + " " + report.getEventNamesList())
                .containsExactly("[1] [takeover]", "[2] [collision]");
    }

    @Test
    void siteKeyCannotSignAnOrder() {
        Identity thief = new Identity(
                KEY.privateKey(),
                CertificateAuthority.create("Koru node CA")
                        .issueCertificate("node", KEY.publicKey(), List.of("node"), Duration.ofDays(1)));
        RevertOrder.Builder recall = RevertOrder.newBuilder()
                .setOrderId(1)
                .setClusterId(FakeCluster.CLUSTER_ID)
                .setDigest(HOLD.getDigest());

        assertThat(List.of(
                        OrderSignatures.signAsNode(recall.clone(), thief),
                        OrderSignatures.signAsOperator(recall.clone(), thief)))
                .noneMatch(order -> OrderSignatures.isAuthentic(order, FakeCluster.AUTHORITY.getTrustRoots()));
    }

    @Override
    public boolean isOffline() {
        return true;
    }

    @Override
    public List<SiteReport.Model> listRunningModels() {
        return List.of();
    }

    @Override
    public boolean isOwnSite(Hold hold) {
        return hold.getStableSiteId() == SITE_ID;
    }

    @Override
    public HoldResult placeHold(Hold hold) {
        placedHolds.add(hold);
        return new HoldResult(HoldResult.Outcome.HELD, hold);
    }

    private void setKey(String keyDigest) {
        robotLoop.execute(() -> links.setCaches(List.of(ClusterAddresses.Address.newBuilder()
                .setName("node")
                .setHost("node")
                .setKeyDigest(keyDigest)
                .build())));
        simulation.runFor(Duration.ofSeconds(1));
    }

    private void sendHold(Hold hold) {
        Connection<SiteHolds> connection = connections.get(0);
        connection
                .getEventLoop()
                .execute(() ->
                        connection.send(SiteHolds.newBuilder().addHolds(hold).build()));
        simulation.runFor(Duration.ofSeconds(1));
    }

    private List<HoldOutcome.Kind> listOutcomes() {
        return reports.get(reports.size() - 1).getOutcomesList().stream()
                .map(HoldOutcome::getKind)
                .toList();
    }
}
