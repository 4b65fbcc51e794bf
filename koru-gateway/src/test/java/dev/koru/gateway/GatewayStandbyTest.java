package dev.koru.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.IngestRequest;
import org.junit.jupiter.api.Test;

class GatewayStandbyTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final GatewayFixture.Robot robot = fixture.connectStandby("canary");

    @Test
    void deliversARollback() {
        fixture.publishView(false);
        fixture.runForMillis(300);

        assertThat(robot.getDirectiveUpdates())
                .extracting(update -> update.getDirective().getDesired().hasCandidate())
                .containsExactly(true, false);
    }

    @Test
    void staysOpenWithAHeartbeatEvery30Seconds() {
        fixture.runForMillis(100_000);

        assertThat(robot.connection.isOpen()).isTrue();
        assertThat(robot.getAcknowledgements()).hasSize(3);
    }

    @Test
    void answersAFrameWithItsHealthAndForwardsNothing() {
        robot.sendEverySecond(1, 1);
        fixture.hasMajority = false;
        fixture.runForMillis(2000);
        robot.sendEverySecond(2, 2);

        assertThat(robot.getAcknowledgements())
                .extracting(Acknowledgement::getDegraded)
                .containsExactly(false, true);
        assertThat(robot.getAcknowledgements()).allMatch(heartbeat -> heartbeat.getLeaseNonce() == 0);
        assertThat(fixture.ingestRequests).noneMatch(IngestRequest::hasReportBatch);
    }

    @Test
    void isEvictedNearTheConnectionLimitUnlikeAnActiveConnection() {
        GatewayFixture.Robot control = fixture.connectRobot("control");
        fixture.gatewayMachine.setExcessConnectionCount(100);
        fixture.runForMillis(1500);

        assertThat(robot.getRejections()).singleElement().asString().contains("open-file limit");
        assertThat(control.connection.isOpen()).isTrue();
    }

    @Test
    void isEvictedAlthoughItRequestsTheHealthOfADegradedGateway() {
        fixture.hasMajority = false;
        robot.sendEverySecond(1, 3);
        fixture.gatewayMachine.setExcessConnectionCount(100);
        robot.sendEverySecond(4, 5);

        assertThat(robot.connection.isOpen()).isFalse();
    }

    @Test
    void becomesActiveWithTheCurrentDirectiveFirst() {
        robot.messages.clear();
        fixture.publishView(false);
        fixture.runForMillis(10);
        robot.sendHello(Hello.newBuilder());
        robot.sendEverySecond(1, 3);
        robot.waitForHeartbeat();

        assertThat(robot.messages.get(0).getDirectiveUpdate().getDirective().getStamp())
                .isEqualTo(GatewayFixture.createStamp(2));
        assertThat(robot.getAcknowledgements())
                .extracting(Acknowledgement::getSummarySequence)
                .endsWith(3L);
    }

    @Test
    void discardsAnActivationThatWaitedInTheSocketDuringAPause() {
        fixture.gatewayMachine.pause();
        robot.sendHello(Hello.newBuilder());
        robot.sendEverySecond(1, 5);
        fixture.gatewayMachine.resume();
        fixture.runForMillis(2000);

        assertThat(fixture.ingestRequests).noneMatch(request -> request.hasReportBatch());
        assertThat(robot.connection.isOpen()).isFalse();
    }

    @Test
    void repeatsTheDirectiveOnceItHasReachedTheStampOfTheSecondHello() {
        robot.sendHello(Hello.newBuilder().setHighestStamp(GatewayFixture.createStamp(2)));
        fixture.publishView(true);
        fixture.runForMillis(300);

        assertThat(robot.getDirectiveUpdates())
                .extracting(update -> update.getDirective().getStamp().getIndex())
                .containsExactly(1L, 1L, 2L);
    }

    @Test
    void sessionClockStartsWhenADelayedActivationWasSent() {
        fixture.runForMillis(14_000);
        robot.sendHello(Hello.newBuilder().setSessionMillis(4000));
        robot.sendFrame(GatewayFixture.Robot.createFrame(1).setSessionMillis(0));
        robot.waitForHeartbeat();

        assertThat(robot.getAcknowledgements())
                .last()
                .satisfies(acknowledgement ->
                        assertThat(acknowledgement.getSessionMillis()).isBetween(10_000L, 12_000L));
    }
}
