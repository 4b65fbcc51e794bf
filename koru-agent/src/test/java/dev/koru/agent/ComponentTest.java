package dev.koru.agent;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.MODEL_B;
import static dev.koru.agent.FakeCluster.createCanaryState;
import static dev.koru.agent.FakeCluster.createManifest;
import static dev.koru.agent.FakeCluster.createStableState;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.koru.protocol.Components;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.GrantRequest;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.PromotionReport;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.Summary;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ComponentTest extends SingleRobotFixture {
    private static final String GRASPING = "grasping";
    private static final String NAVIGATION = "navigation";
    private static final ModelManifest GRASP_1 = createManifest(new byte[] {'g', 1});
    private static final ModelManifest GRASP_2 = createManifest(new byte[] {'g', 2});
    private static final ModelManifest NAVIGATE_1 = createManifest(new byte[] {'n', 1});
    private static final ModelManifest NAVIGATE_2 = createManifest(new byte[] {'n', 2});
    private static final ModelManifest BUILT_IN = ModelManifest.getDefaultInstance();
    private static final long GRASPING_ROLLOUT_ID = 21;
    private static final long NAVIGATION_ROLLOUT_ID = 22;

    @Test
    void rollbackOfOneComponentSwitchesNoOther() {
        activateAllCandidates();

        cluster.publishState(GRASPING, createStableState(GRASP_1, GRASP_2));
        cluster.runSeconds(300);

        assertSwitches(GRASPING, BUILT_IN, GRASP_1, GRASP_2, GRASP_1);
        assertSwitches(NAVIGATION, BUILT_IN, NAVIGATE_1, NAVIGATE_2);
        robot.assertSwitches(MODEL_A, MODEL_B);
        RobotStatus status = getLastStatus().getComponentStatusesOrThrow(GRASPING);
        assertThat(status.getRunningModelId()).isEqualTo(toModelId(GRASP_1));
        assertThat(status.getConfirmedStamp()).isEqualTo(cluster.directive.getStamp());
        assertThat(cluster.grantRequests)
                .extracting(GrantRequest::getComponent, GrantRequest::getDigest)
                .contains(tuple(GRASPING, GRASP_2.getDigest()), tuple(Components.MAIN, MODEL_B.getDigest()));
    }

    @Test
    void eachComponentHasItsOwnLease() {
        activateAllCandidates();

        cluster.unrenewedComponents.add(NAVIGATION);
        cluster.granting = false;
        cluster.runSeconds(120);

        assertSwitches(NAVIGATION, BUILT_IN, NAVIGATE_1, NAVIGATE_2, NAVIGATE_1);
        assertSwitches(GRASPING, BUILT_IN, GRASP_1, GRASP_2);
        robot.assertSwitches(MODEL_A, MODEL_B);
    }

    @Test
    void orderConcernsOnlyItsComponentAndOutlastsAPowerLoss() {
        Directive stale = cluster.directive;
        activateAllCandidates();
        RevertOrder order = createRecall(GRASPING, GRASP_2);

        cluster.revertOrders.addAll(List.of(order, createRecall(GRASPING, NAVIGATE_2)));
        cluster.sendDirective(stale);
        cluster.revertOrders.clear();
        cluster.runSeconds(1);
        assertSwitches(GRASPING, BUILT_IN, GRASP_1, GRASP_2, GRASP_1);
        assertSwitches(NAVIGATION, BUILT_IN, NAVIGATE_1, NAVIGATE_2);
        robot.cyclePower();
        cluster.runSeconds(60);

        assertSwitches(GRASPING, BUILT_IN, GRASP_1, GRASP_2, GRASP_1, GRASP_1);
        assertSwitches(NAVIGATION, BUILT_IN, NAVIGATE_1, NAVIGATE_2, NAVIGATE_1, NAVIGATE_2);
        assertThat(robot.getGateway().carriedOrders).contains(order);
        assertThat(cluster.lastHello.getComponentPromotionsList())
                .extracting(PromotionReport::getComponent, PromotionReport::getDigest)
                .containsExactly(tuple(GRASPING, GRASP_1.getDigest()), tuple(NAVIGATION, NAVIGATE_1.getDigest()));
    }

    @Test
    void crashCountsOnlyAgainstItsComponentAlsoAfterARestart() {
        activateAllCandidates();
        robot.disconnect();

        robot.componentControls.get(GRASPING).crash();
        cluster.runSeconds(1);
        assertSwitches(NAVIGATION, BUILT_IN, NAVIGATE_1, NAVIGATE_2);
        robot.cyclePower();
        cluster.simulation.getNetwork().heal();
        cluster.runSeconds(5);

        assertThat(cluster.listSummaries())
                .filteredOn(Summary::getCrashed)
                .extracting(Summary::getComponent, Summary::getModelId, Summary::getRolloutId)
                .containsOnly(tuple(GRASPING, toModelId(GRASP_2), GRASPING_ROLLOUT_ID));
    }

    @Test
    void reportCountsOnceAndNamesTheModelOfEveryComponent() {
        activateAllCandidates();

        robot.submitReports(SimulatedRobot.NORMAL_REPORT, 1);
        cluster.runSeconds(2);

        assertThat(cluster.listBlocks()).singleElement().satisfies(block -> {
            assertThat(block.getModelId()).isEqualTo(toModelId(MODEL_B));
            assertThat(block.getAttribution().getComponentModelsList())
                    .extracting(model -> model.getComponent(), model -> model.getModelId())
                    .containsExactly(tuple(GRASPING, toModelId(GRASP_2)), tuple(NAVIGATION, toModelId(NAVIGATE_2)));
        });
    }

    @Test
    void holdConcernsOnlyItsComponent() {
        activateAllCandidates();

        robot.agent.placeHold(Hold.newBuilder().setComponent(GRASPING).build());
        cluster.runSeconds(5);

        assertSwitches(GRASPING, BUILT_IN, GRASP_1, GRASP_2, GRASP_1);
        assertSwitches(NAVIGATION, BUILT_IN, NAVIGATE_1, NAVIGATE_2);
        robot.assertSwitches(MODEL_A, MODEL_B);
        assertThat(robot.agent.listHolds())
                .extracting(Hold::getComponent, Hold::getDigest)
                .containsExactly(tuple(GRASPING, GRASP_2.getDigest()));
    }

    @Test
    void downloadOfOneComponentDoesNotDelayTheRevertOfAnother() {
        publishBaselines();
        cluster.publishState(GRASPING, createCanaryState(GRASP_1, GRASP_2, GRASPING_ROLLOUT_ID));
        cluster.runSeconds(2);
        robot.fetchTime = manifest -> Duration.ofSeconds(manifest.equals(NAVIGATE_2) ? 3600 : 0);
        cluster.publishState(NAVIGATION, createCanaryState(NAVIGATE_1, NAVIGATE_2, NAVIGATION_ROLLOUT_ID));
        cluster.runSeconds(2);

        cluster.publishState(GRASPING, createStableState(GRASP_1, GRASP_2));
        cluster.simulation.runFor(Duration.ofMillis(100));

        assertThat(robot.componentControls.get(GRASPING).getRunningDigest()).isEqualTo(GRASP_1.getDigest());
        assertThat(robot.baseDigestsByModel.get(NAVIGATE_2.getDigest())).startsWith(NAVIGATE_1.getDigest());
    }

    @Test
    void storeKeepsTheModelsOfAllComponentsFromTheFirstDeletionAfterARestart() {
        activateAllCandidates();
        robot.retainedDigests = List.of();

        robot.cyclePower();
        cluster.simulation.runUntil(() -> !robot.retainedDigests.isEmpty(), Duration.ofSeconds(10));

        assertThat(robot.retainedDigests)
                .containsAll(listDigests(MODEL_A, MODEL_B, GRASP_1, GRASP_2, NAVIGATE_1, NAVIGATE_2));
    }

    @Test
    void clusterHearsNothingOfAComponentThatItHasNotNamed() {
        robot.agent.openComponent("typo");
        cluster.runSeconds(1);
        robot.componentControls.get("typo").crash();
        publishBaselines();

        assertThat(robot.agent.getStatus().getComponentStatusesMap()).containsKey("typo");
        assertThat(getLastStatus().getComponentStatusesMap()).containsOnlyKeys(GRASPING, NAVIGATION);
        assertThat(cluster.listSummaries()).noneMatch(Summary::getCrashed);
        robot.cyclePower();
        assertThat(robot.agent.getStatus().getComponentStatusesMap()).containsOnlyKeys(GRASPING, NAVIGATION);
    }

    @Test
    void unknownComponentsAreLimitedAndLeaveRoomForThoseOfTheCluster() {
        for (int index = 0; index < Components.MAX_COUNT; index++) {
            robot.agent.openComponent("typo" + index);
        }

        assertThatThrownBy(() -> robot.agent.openComponent("another")).hasMessageContaining("already has 8 components");
        publishBaselines();
        assertSwitches(GRASPING, BUILT_IN, GRASP_1);
    }

    @Test
    void newComponentIgnoresADirectiveThatTheRobotHasFencedOff() {
        cluster.publishState(GRASPING, createStableState(GRASP_1));
        Directive deposed = cluster.directive;
        SimulatedRobot other = new SimulatedRobot(cluster, "other");
        cluster.publishDirective(deposed.toBuilder().clearComponents());
        other.start();
        cluster.runSeconds(5);
        other.agent.openComponent(GRASPING);

        cluster.directive = deposed;
        cluster.sendDirective(deposed);
        cluster.runSeconds(5);

        assertThat(other.componentSwitches.get(GRASPING)).containsExactly("");
    }

    @Test
    void clusterWithoutComponentsGetsAStatusWithoutThem() {
        publishBaselines();
        assertThat(getLastStatus().getSupportsComponents()).isTrue();

        Directive.Builder restored = cluster.directive.toBuilder().clearComponents();
        restored.getStampBuilder().setGeneration(2);
        cluster.publishDirective(restored);
        cluster.runSeconds(5);

        assertThat(getLastStatus().getComponentStatusesMap()).isEmpty();
        assertThat(getLastStatus().getSupportsComponents()).isFalse();
        assertSwitches(GRASPING, BUILT_IN, GRASP_1);
    }

    @Test
    void lostStateDoesNotBringBackARevokedInstalledModel() throws IOException {
        robot.installedDigests.put(GRASPING, GRASP_1.getDigest());
        robot.cyclePower();
        cluster.publishState(GRASPING, createStableState(GRASP_2, GRASP_1));
        cluster.runSeconds(5);
        assertThat(robot.componentControls.get(GRASPING).getRunningDigest()).isEqualTo(GRASP_2.getDigest());

        robot.machine.losePower();
        robot.machine.start().getDisk().replaceFile("state", new byte[100]);
        robot.componentSwitches.clear();
        robot.start();
        cluster.runSeconds(10);

        assertSwitches(GRASPING, GRASP_2);
    }

    @Test
    void robotThatMovesToACohortWithoutTheComponentLeavesOnlyItsCandidate() {
        activateAllCandidates();

        cluster.publishState(GRASPING, DesiredState.getDefaultInstance());
        cluster.runSeconds(5);

        assertSwitches(GRASPING, BUILT_IN, GRASP_1, GRASP_2, GRASP_1);
    }

    private void publishBaselines() {
        cluster.publishState(GRASPING, createStableState(GRASP_1));
        cluster.publishState(NAVIGATION, createStableState(NAVIGATE_1));
        cluster.runSeconds(5);
    }

    private void activateAllCandidates() {
        publishBaselines();
        publishCandidate();
        cluster.publishState(GRASPING, createCanaryState(GRASP_1, GRASP_2, GRASPING_ROLLOUT_ID));
        cluster.publishState(NAVIGATION, createCanaryState(NAVIGATE_1, NAVIGATE_2, NAVIGATION_ROLLOUT_ID));
        cluster.runSeconds(5);
    }

    private RobotStatus getLastStatus() {
        return cluster.frames.stream()
                .filter(ReportFrame::hasStatus)
                .reduce((earlier, later) -> later)
                .orElseThrow()
                .getStatus();
    }

    private void assertSwitches(String component, ModelManifest... models) {
        assertThat(robot.componentSwitches.get(component)).isEqualTo(listDigests(models));
    }

    private static RevertOrder createRecall(String component, ModelManifest model) {
        return FakeCluster.signOrder(RevertOrder.newBuilder()
                .setOrderId(toModelId(model))
                .setClusterId(FakeCluster.CLUSTER_ID)
                .setDigest(model.getDigest())
                .setComponent(component));
    }

    private static List<String> listDigests(ModelManifest... models) {
        return Stream.of(models).map(ModelManifest::getDigest).toList();
    }

    private static long toModelId(ModelManifest model) {
        return ModelDigests.toModelId(model.getDigest());
    }
}
