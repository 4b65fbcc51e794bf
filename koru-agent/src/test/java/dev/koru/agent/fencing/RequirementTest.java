package dev.koru.agent.fencing;

import static dev.koru.agent.FakeCluster.createCanaryState;
import static dev.koru.agent.FakeCluster.createStableState;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.FakeCluster;
import dev.koru.agent.SingleRobotFixture;
import dev.koru.agent.control.MemoryControlProcess;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Requirements;
import dev.koru.protocol.wire.ComponentState;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.security.Signatures;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The second model of grasping requires the second of perception. */
class RequirementTest extends SingleRobotFixture {
    private static final String GRASPING = "grasping";
    private static final String PERCEPTION = "perception";
    private static final ModelManifest SEE_1 = createModel(PERCEPTION, 1, Map.of());
    private static final ModelManifest SEE_2 = createModel(PERCEPTION, 2, Map.of());
    private static final ModelManifest GRASP_1 = createModel(GRASPING, 1, Map.of());
    private static final ModelManifest GRASP_2 = createModel(GRASPING, 2, Map.of(PERCEPTION, 2));

    @ParameterizedTest
    @ValueSource(strings = {"order", "hold", "probe", "rollback"})
    void dependentLeavesItsModelBeforeTheRequiredOneIsReplaced(String cause) {
        promoteBoth();
        robot.componentSwitchTimes.put(GRASPING, Duration.ofSeconds(5));

        revertPerception(cause);
        runChecked(1);
        assertThat(getRunningDigest(PERCEPTION)).isNull();
        runChecked(5);

        assertRunning(SEE_1, GRASP_1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"order", "hold", "probe", "rollback"})
    void preloadedDependentDoesNotStopTheRequiredComponent(String cause) {
        cluster.publishState(PERCEPTION, createPromotedState(SEE_2, SEE_1));
        cluster.publishState(GRASPING, createStableState(GRASP_1));
        runChecked(5);
        cluster.granting = false;
        cluster.publishState(GRASPING, createCanaryState(GRASP_1, GRASP_2, 2));
        runChecked(2);
        assertThat(getStatus(GRASPING).getCondition()).isEqualTo(RobotStatus.Condition.CONDITION_AWAITING_GRANT);
        robot.componentSwitches.get(PERCEPTION).clear();

        revertPerception(cause);
        cluster.granting = true;
        runChecked(10);

        assertThat(robot.componentSwitches.get(PERCEPTION)).containsExactly(SEE_1.getDigest());
        assertRunning(SEE_1, GRASP_1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"order", "hold", "probe", "rollback"})
    void dependentFallbackOfAnIndependentCandidateDoesNotStopTheRequiredComponent(String cause) {
        promoteBoth();
        ModelManifest independent = createModel(GRASPING, 3, Map.of());
        cluster.publishState(
                GRASPING,
                createCanaryState(GRASP_2, independent, 3).toBuilder()
                        .addAllFallbacks(createPromotedState(GRASP_2, GRASP_1).getFallbacksList())
                        .build());
        runChecked(5);
        assertRunning(SEE_2, independent);
        robot.componentSwitchTimes.put(GRASPING, Duration.ofSeconds(3));
        robot.componentSwitches.get(PERCEPTION).clear();

        revertPerception(cause);
        runChecked(10);

        assertThat(robot.componentSwitches.get(PERCEPTION)).containsExactly(SEE_1.getDigest());
    }

    @Test
    void dependentReturnsOnceTheRequiredModelIsKnownGoodAgain() {
        promoteBoth();
        revertPerception("probe");
        runChecked(5);
        assertThat(getStatus(GRASPING).getCondition()).isEqualTo(RobotStatus.Condition.CONDITION_INCOMPATIBLE);
        assertThat(getStatus(GRASPING).getCause()).isEqualTo("a model of grasping requires perception>=2");

        // The lease of a candidate can end without the agent.
        cluster.publishState(PERCEPTION, createCanaryState(SEE_1, SEE_2, 1));
        runChecked(5);
        assertRunning(SEE_2, GRASP_1);
        cluster.publishState(PERCEPTION, createPromotedState(SEE_2, SEE_1));
        runChecked(5);

        assertRunning(SEE_2, GRASP_2);
    }

    @Test
    void dependentCandidateLosesItsLeaseWithTheRequiredModel() {
        cluster.publishState(PERCEPTION, createPromotedState(SEE_2, SEE_1));
        cluster.publishState(GRASPING, createCanaryState(GRASP_1, GRASP_2, 2));
        runChecked(5);
        assertRunning(SEE_2, GRASP_2);
        robot.componentSwitchTimes.put(GRASPING, Duration.ofSeconds(3));

        revertPerception("hold");
        runChecked(30);

        assertRunning(SEE_1, GRASP_1);
        assertThat(cluster.listSummaries()).noneMatch(summary -> summary.getCrashed() || summary.getSelfReverted());
    }

    @Test
    void dependentWaitsForTheDownloadOfTheRequiredModel() {
        robot.fetchTime = model -> Duration.ofSeconds(model.equals(SEE_2) ? 20 : 0);

        cluster.publishState(PERCEPTION, createPromotedState(SEE_2, SEE_1));
        cluster.publishState(GRASPING, createPromotedState(GRASP_2, GRASP_1));
        runChecked(15);
        assertThat(getRunningDigest(GRASPING)).isEmpty();
        runChecked(10);

        assertRunning(SEE_2, GRASP_2);
    }

    @Test
    void olderCandidateDoesNotRunBesideADependent() {
        promoteBoth();

        cluster.publishState(PERCEPTION, createCanaryState(SEE_2, SEE_1, 3));
        runChecked(10);

        assertRunning(SEE_2, GRASP_2);
    }

    @Test
    void dependentWithoutACompatibleFallbackStopsAlsoAfterAReboot() {
        cluster.publishState(PERCEPTION, createPromotedState(SEE_2, SEE_1));
        cluster.publishState(GRASPING, createStableState(GRASP_2));
        runChecked(5);
        robot.disconnect();

        revertPerception("hold");
        runChecked(2);
        robot.cyclePower();
        runChecked(5);

        assertThat(getRunningDigest(PERCEPTION)).isEqualTo(SEE_1.getDigest());
        assertThat(getRunningDigest(GRASPING)).isNull();
        assertThat(getStatus(GRASPING).getCondition()).isEqualTo(RobotStatus.Condition.CONDITION_OUT_OF_SERVICE);
        assertThat(getStatus(GRASPING).getCause()).contains("requires perception>=2");
    }

    @Test
    void installedPairNeedsNoSwitchAtTheFirstDirectiveOrAReboot() {
        robot.installedDigests.putAll(Map.of(GRASPING, GRASP_2.getDigest(), PERCEPTION, SEE_2.getDigest()));
        robot.cyclePower();
        runChecked(5);

        cluster.publishDirective(cluster.directive.toBuilder()
                .addComponents(
                        ComponentState.newBuilder().setComponent(GRASPING).setDesired(createStableState(GRASP_2)))
                .addComponents(
                        ComponentState.newBuilder().setComponent(PERCEPTION).setDesired(createStableState(SEE_2))));
        runChecked(5);
        robot.cyclePower();
        runChecked(5);

        assertThat(robot.componentSwitches.get(GRASPING)).isEqualTo(List.of(GRASP_2.getDigest(), GRASP_2.getDigest()));
    }

    private void promoteBoth() {
        cluster.publishState(PERCEPTION, createPromotedState(SEE_2, SEE_1));
        cluster.publishState(GRASPING, createPromotedState(GRASP_2, GRASP_1));
        runChecked(5);
        assertRunning(SEE_2, GRASP_2);
    }

    private void revertPerception(String cause) {
        switch (cause) {
            case "hold" ->
                robot.agent.placeHold(Hold.newBuilder().setComponent(PERCEPTION).build());
            case "probe" ->
                cluster.publishState(
                        PERCEPTION,
                        createStableState(SEE_1).toBuilder().setPrefetch(SEE_2).build());
            case "rollback" -> cluster.publishState(PERCEPTION, createStableState(SEE_1, SEE_2));
            default -> {
                cluster.revertOrders.add(FakeCluster.signOrder(RevertOrder.newBuilder()
                        .setOrderId(1)
                        .setClusterId(FakeCluster.CLUSTER_ID)
                        .setDigest(SEE_2.getDigest())
                        .setComponent(PERCEPTION)));
                cluster.sendDirective(cluster.directive);
            }
        }
    }

    /** Runs the simulation, and checks the combination every 10 ms. A switch takes at least 50 ms. */
    private void runChecked(int seconds) {
        for (int step = 0; step < 100 * seconds; step++) {
            cluster.simulation.runFor(Duration.ofMillis(10));
            if (GRASP_2.getDigest().equals(getRunningDigest(GRASPING))) {
                assertThat(getRunningDigest(PERCEPTION)).isIn(SEE_2.getDigest(), null);
            }
        }
    }

    private void assertRunning(ModelManifest perception, ModelManifest grasping) {
        assertThat(getRunningDigest(PERCEPTION)).isEqualTo(perception.getDigest());
        assertThat(getRunningDigest(GRASPING)).isEqualTo(grasping.getDigest());
    }

    private String getRunningDigest(String component) {
        MemoryControlProcess control = robot.componentControls.get(component);
        return control == null ? null : control.getRunningDigest();
    }

    private RobotStatus getStatus(String component) {
        return robot.agent.getStatus().getComponentStatusesOrThrow(component);
    }

    private static DesiredState createPromotedState(ModelManifest knownGood, ModelManifest fallback) {
        return createStableState(knownGood).toBuilder().addFallbacks(fallback).build();
    }

    private static ModelManifest createModel(String component, int version, Map<String, Integer> requiredVersions) {
        ModelManifest.Builder model = ModelManifest.newBuilder()
                .setDigest(ModelDigests.computeDigest((component + version).getBytes(StandardCharsets.UTF_8)))
                .setComponent(component)
                .setVersion(version)
                .putAllRequiredVersions(requiredVersions);
        return model.setSignature(Signatures.signModel(
                        Requirements.formatSignedText(model.build()), FakeCluster.AUTHORITY.operator()))
                .build();
    }
}
