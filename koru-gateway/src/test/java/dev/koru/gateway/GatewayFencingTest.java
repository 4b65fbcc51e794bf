package dev.koru.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.GrantRefusal;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.Robot;
import dev.koru.protocol.wire.Summary;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GatewayFencingTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final GatewayFixture.Robot robot = fixture.connectRobot("canary");

    @Test
    void grantsOnlyOnARoundThatBeganAfterTheNonceArrived() {
        robot.sendEverySecond(1, 1);
        fixture.hasMajority = false;
        fixture.runForMillis(500);
        long earlierRound = fixture.controllerRequests.stream()
                .mapToLong(request -> request.getConfirmationRequest().getRequestId())
                .max()
                .orElseThrow();
        robot.requestGrant();

        fixture.confirmRound(earlierRound);
        fixture.runForMillis(100);
        assertThat(robot.messages).noneMatch(GatewayMessage::hasGrant);

        fixture.confirmRound(earlierRound + 1);
        fixture.runForMillis(100);
        assertThat(robot.getMessages(
                        GatewayMessage::hasGrant, message -> message.getGrant().getNonce()))
                .containsExactly(9L);
    }

    @Test
    void staysHealthyForOneTakeoverWaitWithoutGrantingOrRenewing() {
        robot.sendEverySecond(1, 1);
        fixture.hasMajority = false;
        robot.sendEverySecond(2, 2);
        fixture.sendLeaderHeartbeat();
        robot.requestGrant();
        robot.sendEverySecond(3, 4);
        assertThat(robot.getAcknowledgements())
                .noneMatch(Acknowledgement::getDegraded)
                .allMatch(acknowledgement -> acknowledgement.getLeaseNonce() <= 1);
        assertThat(robot.messages).noneMatch(GatewayMessage::hasGrant);

        fixture.sendLeaderHeartbeat();
        robot.sendEverySecond(5, 6);
        assertThat(robot.getAcknowledgements()).last().matches(Acknowledgement::getDegraded);
    }

    @Test
    void refusesACandidateThatWasRolledBackWhileTheRequestWaited() {
        robot.sendEverySecond(1, 1);
        fixture.hasMajority = false;
        robot.requestGrant();
        fixture.publishView(false);
        fixture.hasMajority = true;
        fixture.runForMillis(500);

        assertThat(robot.getRefusalReasons()).containsExactly(GrantRefusal.Reason.REASON_NOT_DESIRED);
    }

    @Test
    void refusesACandidateToARobotWhoseSummariesDoNotReachTheGate() {
        robot.requestGrant();

        assertThat(robot.getRefusalReasons()).containsExactly(GrantRefusal.Reason.REASON_NOT_MONITORED);
    }

    @Test
    void refusesACandidateToARobotThatSendsOnlyASignal() {
        robot.sendFrame(ReportFrame.newBuilder()
                .setLeaseNonce(1)
                .addSummaries(Summary.newBuilder().setSequence(1).setStopped(true)));
        fixture.runForMillis(1000);

        robot.requestGrant();

        assertThat(robot.getRefusalReasons()).containsExactly(GrantRefusal.Reason.REASON_NOT_MONITORED);
    }

    @Test
    void refusesACandidateToARobotThatOnlyRepeatsAnExpiredSummary() {
        robot.sendFrame(ReportFrame.newBuilder()
                .setLeaseNonce(1)
                .addSummaries(Summary.newBuilder()
                        .setSequence(1)
                        .setIntervalMillis(1000)
                        .setAgeMillis(60_000)));
        fixture.runForMillis(1000);

        robot.requestGrant();

        assertThat(robot.getRefusalReasons()).containsExactly(GrantRefusal.Reason.REASON_NOT_MONITORED);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void renewsLeasesOnlyWithBothAMajorityAndAReachableGate(boolean hasMajority) {
        robot.sendEverySecond(1, 3);
        fixture.hasMajority = hasMajority;
        fixture.gateReachable = !hasMajority;
        robot.sendEverySecond(4, 10);

        assertThat(robot.getAcknowledgements())
                .extracting(Acknowledgement::getLeaseNonce)
                .contains(3L)
                .allMatch(nonce -> nonce <= 3);
        assertThat(robot.getAcknowledgements()).last().matches(Acknowledgement::getDegraded);
    }

    @Test
    void sendsADirectiveOnlyToTheRobotsThatItChanges() {
        GatewayFixture.Robot control = fixture.connectRobot("control");
        fixture.publishView(false);
        fixture.runForMillis(10);

        assertThat(robot.getDirectiveUpdates())
                .extracting(update -> update.getDirective().getDesired().hasCandidate())
                .containsExactly(true, false);
        assertThat(control.getDirectiveUpdates()).hasSize(1);
    }

    @Test
    void repeatsAnUnchangedDirectiveAfterCatchingUpWithTheRobot() {
        GatewayFixture.Robot control = fixture.new Robot("control", GatewayFixture.createStamp(2));
        fixture.publishView(true);
        fixture.runForMillis(300);

        assertThat(control.getDirectiveUpdates())
                .extracting(update -> update.getDirective().getStamp().getIndex())
                .containsExactly(1L, 2L);
    }
}
