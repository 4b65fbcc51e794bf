package dev.koru.agent.fencing;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.MODEL_B;
import static dev.koru.agent.FakeCluster.ROLLOUT_ID;
import static dev.koru.agent.FakeCluster.createStableState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.FakeCluster;
import dev.koru.agent.FakeGateway;
import dev.koru.agent.SingleRobotFixture;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.OrderSignatures;
import dev.koru.security.RootRole;
import dev.koru.security.Signatures;
import java.time.Duration;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RevertOrderTest extends SingleRobotFixture {
    private static final RevertOrder ORDER = FakeCluster.signOrder(RevertOrder.newBuilder()
            .setOrderId(1)
            .setClusterId(FakeCluster.CLUSTER_ID)
            .setDigest(MODEL_B.getDigest())
            .setRolloutId(ROLLOUT_ID));
    private static final DesiredState PROMOTED = createStableState(MODEL_B).toBuilder()
            .setRolloutId(ROLLOUT_ID)
            .addFallbacks(MODEL_A)
            .build();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void revertsDespiteAStaleDirectiveAndStaysRevertedAfterAPowerLoss(boolean promoted) {
        Directive stale = cluster.directive;
        activateCandidate();
        if (promoted) {
            cluster.publishState(PROMOTED);
        }
        cluster.runSeconds(2);

        sendOrder(ORDER, stale);
        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A);
        robot.cyclePower();
        cluster.runSeconds(60);

        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A, MODEL_A);
        robot.assertCondition(RobotStatus.Condition.CONDITION_SUSPENDED);
        assertThat(robot.getGateway().carriedOrders).contains(ORDER);
        assertThat(cluster.listSummaries()).noneMatch(summary -> summary.getCrashed() || summary.getSelfReverted());
    }

    @Test
    void keepsObeyingAnOrderAfterItsSignerIsRetired() {
        activateCandidate();
        sendOrder(ORDER, cluster.directive);
        List<String> digests = Stream.of(MODEL_A, MODEL_B)
                .map(Signatures::computeEndorsedDigest)
                .toList();
        robot.verifier = new SignatureVerifier(FakeCluster.AUTHORITY
                .rotateRoots(RootRole.values())
                .retireRoots(EnumSet.allOf(RootRole.class), digests, List.of())
                .getTrustRoots());

        robot.cyclePower();
        cluster.runSeconds(60);

        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A, MODEL_A);
        robot.assertCondition(RobotStatus.Condition.CONDITION_SUSPENDED);
    }

    @Test
    void acceptsARejectedModelOnceItTrustsTheSigner() {
        ClusterAuthority rotated = FakeCluster.AUTHORITY.rotateRoots(RootRole.OPERATOR);
        robot.verifier = new SignatureVerifier(FakeCluster.AUTHORITY.getTrustRoots());
        robot.cyclePower();
        cluster.publishState(createStableState(MODEL_B.toBuilder()
                .setSignature(Signatures.signModel(MODEL_B.getDigest(), rotated.operator()))
                .build()));
        cluster.runSeconds(20);
        robot.assertCondition(RobotStatus.Condition.CONDITION_MODEL_REJECTED);

        robot.verifier.setTrustRoots(rotated.getTrustRoots());
        cluster.runSeconds(20);

        robot.assertSwitches(MODEL_A, MODEL_A, MODEL_B);
    }

    @Test
    void laterOrdersDoNotEvictTheEffectiveOne() {
        activateCandidate();
        sendOrder(ORDER, cluster.directive);
        cluster.revertOrders.clear();
        for (int orderId = 2; orderId <= 65; orderId++) {
            cluster.revertOrders.add(
                    FakeCluster.signOrder(ORDER.toBuilder().setOrderId(orderId).setRolloutId(ROLLOUT_ID + orderId)));
        }

        cluster.sendDirective(cluster.directive);
        cluster.runSeconds(10);

        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A);
    }

    @Test
    void promotionDoesNotUndoAnOrder() {
        activateCandidate();
        sendOrder(ORDER, cluster.directive);
        cluster.publishState(PROMOTED);
        cluster.runSeconds(60);

        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A);
    }

    @Test
    void heldOrderAppliesOnlyWhileItsRolloutIsTheLatestPromotionOfTheModel() {
        activateCandidate();
        cluster.publishState(PROMOTED);
        cluster.runSeconds(2);
        cluster.publishState(PROMOTED.toBuilder().setRolloutId(ROLLOUT_ID + 1).build());
        cluster.runSeconds(2);

        sendOrder(ORDER, cluster.directive);
        sendOrder(
                FakeCluster.signOrder(ORDER.toBuilder().setOrderId(2).setRolloutId(ROLLOUT_ID + 2)), cluster.directive);
        robot.assertSwitches(MODEL_A, MODEL_B);

        cluster.publishState(PROMOTED.toBuilder().setRolloutId(ROLLOUT_ID + 2).build());
        cluster.runSeconds(2);
        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A);
    }

    @Test
    void stopsInsteadOfEnteringAFallbackWithAnUnsavedRecall() {
        activateCandidate();
        cluster.publishState(PROMOTED);
        cluster.runSeconds(5);

        sendOrder(
                FakeCluster.signOrder(
                        ORDER.toBuilder().setOrderId(2).clearRolloutId().setDigest(MODEL_A.getDigest())),
                cluster.directive);
        sendOrder(ORDER, cluster.directive);

        assertThat(robot.switchedDigests).containsExactly(MODEL_A.getDigest(), MODEL_B.getDigest(), null);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void recallSkipsARevokedFallback(boolean revoked) {
        promoteWithFallback(revoked);
        // Later directives of a connection omit the revocations that were sent.
        cluster.publishState(PROMOTED);
        cluster.runSeconds(1);

        sendOrder(FakeCluster.signOrder(ORDER.toBuilder().clearRolloutId()), cluster.directive);
        cluster.runSeconds(30);

        assertThat(robot.switchedDigests)
                .containsExactly(MODEL_A.getDigest(), MODEL_B.getDigest(), revoked ? null : MODEL_A.getDigest());
    }

    @Test
    void unsavedRollbackKeepsTheRobotOnItsRevokedLastFallback() {
        promoteWithFallback(true);

        sendOrder(FakeCluster.signOrder(ORDER.toBuilder().setIssueEpochMillis(1)), cluster.directive);
        cluster.sendDirective(cluster.directive);
        cluster.runSeconds(30);

        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A);
    }

    @Test
    void robotLeavesTheRevokedFallbackOnceTheRollbackIsRejected() {
        promoteWithFallback(true);
        sendOrder(ORDER, cluster.directive);
        cluster.granting = false;

        cluster.settledOrderIds.add(ORDER.getOrderId());
        cluster.sendDirective(cluster.directive);
        cluster.runSeconds(1);

        assertThat(robot.switchedDigests)
                .containsExactly(MODEL_A.getDigest(), MODEL_B.getDigest(), MODEL_A.getDigest(), null);
    }

    @Test
    void ignoresOrdersOfOtherRolloutsCohortsAndClusters() {
        activateCandidate();
        sendOrder(FakeCluster.signOrder(ORDER.toBuilder().setRolloutId(ROLLOUT_ID - 1)), cluster.directive);
        sendOrder(FakeCluster.signOrder(ORDER.toBuilder().setOrderId(2).addStableCohortIds(5)), cluster.directive);
        sendOrder(FakeCluster.signOrder(ORDER.toBuilder().setOrderId(3).setClusterId("other")), cluster.directive);
        robot.assertSwitches(MODEL_A, MODEL_B);

        sendOrder(FakeCluster.signOrder(ORDER.toBuilder().setOrderId(4).clearRolloutId()), cluster.directive);
        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A);
    }

    @Test
    void onlyACurrentDirectiveReleasesAnOrder() {
        Directive stale = cluster.directive;
        activateCandidate();
        sendOrder(ORDER, cluster.directive);
        cluster.settledOrderIds.add(ORDER.getOrderId());
        cluster.sendDirective(stale);
        cluster.runSeconds(5);
        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A);

        cluster.sendDirective(cluster.directive);
        robot.waitForModel(MODEL_B, 2);
    }

    @Test
    void orderFromTheStandbyIsCarriedToTheActiveGateway() {
        activateCandidate();
        FakeGateway active = robot.getGateway();
        cluster.revertOrders.add(ORDER);
        cluster.gateways.stream()
                .filter(gateway -> gateway != active)
                .forEach(gateway -> gateway.broadcastDirective(cluster.directive));
        cluster.simulation.runFor(Duration.ofMillis(10));
        robot.assertSwitches(MODEL_A, MODEL_B, MODEL_A);

        cluster.runSeconds(10);
        assertThat(active.carriedOrders).containsExactly(ORDER);
    }

    @Test
    void ignoresOrdersThatNoNodeOrOperatorSigned() {
        activateCandidate();

        sendOrder(ORDER.toBuilder().setReason("altered").build(), cluster.directive);
        sendOrder(
                OrderSignatures.signAsNode(
                        ORDER.toBuilder(),
                        FakeCluster.AUTHORITY.issueRobotCredentials("other").identity()),
                cluster.directive);

        robot.assertSwitches(MODEL_A, MODEL_B);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsAnOrderAfterARestoreOnlyIfItsModelIsRevoked(boolean saved) {
        activateCandidate();
        sendOrder(ORDER, cluster.directive);
        cluster.settledOrderIds.add(ORDER.getOrderId());
        cluster.publishState(saved ? createStableState(MODEL_A, MODEL_B) : createStableState(MODEL_A));
        cluster.runSeconds(5);
        robot.cyclePower();
        cluster.runSeconds(20);
        cluster.settledOrderIds.clear();
        cluster.gateways.forEach(gateway -> gateway.carriedOrders.clear());

        Directive.Builder restored = cluster.directive.toBuilder().clearDesired();
        restored.getStampBuilder().setGeneration(2);
        cluster.publishDirective(restored);
        cluster.runSeconds(5);

        assertThat(robot.getGateway().carriedOrders).isEqualTo(saved ? List.of(ORDER) : List.of());
    }

    /** A rolled-back downgrade leaves its model as a revoked fallback. */
    private void promoteWithFallback(boolean revokesFallback) {
        activateCandidate();
        cluster.publishState(PROMOTED);
        cluster.runSeconds(5);
        if (revokesFallback) {
            cluster.publishState(
                    PROMOTED.toBuilder().addRevokedDigests(MODEL_A.getDigest()).build());
            cluster.runSeconds(5);
        }
    }

    private void sendOrder(RevertOrder order, Directive directive) {
        cluster.revertOrders.add(order);
        cluster.sendDirective(directive);
        cluster.revertOrders.clear();
        cluster.simulation.runFor(Duration.ofMillis(100));
    }
}
