package dev.koru.controller.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import dev.koru.api.fleet.Cohort;
import dev.koru.api.fleet.ComponentQuery;
import dev.koru.api.fleet.Selector;
import dev.koru.api.model.BaselineRequest;
import dev.koru.api.model.ComponentInfo;
import dev.koru.api.model.ModelRegistration;
import dev.koru.api.robot.RobotCounts;
import dev.koru.api.robot.RobotCountsQuery;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutApi;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.ObservedModels;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ComponentApiTest {
    private final ControllerCluster cluster = ControllerCluster.createWithFleet();

    @BeforeEach
    void registerGrasping() {
        registerModel("g1", "grasping", true);
        registerModel("g2", "grasping", false);
        registerModel("g3", "grasping", false);
    }

    @Test
    void rolloutsOverlapOnlyWithinAComponent() {
        cluster.startRelease();

        assertThat(startRollout("grip", "g2").component()).isEqualTo("grasping");
        assertThatThrownBy(() -> startRollout("next", "g3"))
                .hasMessageStartingWith(RolloutApi.OVERLAP_MESSAGE + " 'grip'");
        assertThat(cluster.callForList(api -> api.models().listComponents()))
                .extracting(ComponentInfo::name, ComponentInfo::activeRollouts, ComponentInfo::knownGoodModels)
                .containsExactly(
                        tuple("main", List.of("release"), List.of(new ComponentInfo.KnownGoodModel("v1", 400))),
                        tuple("grasping", List.of("grip"), List.of(new ComponentInfo.KnownGoodModel("g1", 400))));
    }

    @Test
    void aRollbackChangesOnlyTheViewOfItsComponent() {
        cluster.startRelease();
        startRollout("grip", "g2");
        Assignments before = cluster.awaitView().assignments();

        cluster.mutate(
                (api, context) -> api.rollouts().rollBack(context, "grip", new RollbackRequest(List.of(), null)));

        Assignments after = cluster.awaitView().assignments();
        assertThat(after.toBuilder().clearComponentAssignments().build())
                .isEqualTo(before.toBuilder().clearComponentAssignments().build());
        assertThat(before.getComponentAssignmentsOrThrow("grasping").getStatesList())
                .anyMatch(DesiredState::hasCandidate);
        assertThat(after.getComponentAssignmentsOrThrow("grasping").getStatesList())
                .noneMatch(DesiredState::hasCandidate)
                .anyMatch(desired -> desired.getRevokedDigestsList().contains(ControllerCluster.getDigest("g2")));
        assertThat(cluster.callForList(api -> api.fleet().listCohorts(new ComponentQuery("grasping"))))
                .extracting(Cohort::desiredModel)
                .containsOnly(ControllerCluster.getDigest("g1"));
    }

    @Test
    void leavesOutTheCohortsWhoseAgentsAllPredateComponents() {
        // The checks of a start must not apply to the omitted cohorts, which have no model of "navigation".
        Cohort last = cluster.callForList(api -> api.fleet().listCohorts()).get(39);
        registerModel("n1", "navigation", false);
        registerModel("n2", "navigation", false);
        cluster.mutate((api, context) -> api.models()
                .setBaseline(
                        context,
                        "n1",
                        new BaselineRequest(
                                List.of(),
                                List.of(),
                                List.of(),
                                List.of(),
                                List.of(new Selector.Exclusion(
                                        List.of(last.site()),
                                        List.of(last.hardwareRevision()),
                                        List.of(last.task()),
                                        List.of())),
                                true)));
        ObservedModels.Builder all = ObservedModels.newBuilder();
        IntStream.range(0, 40)
                .forEach(
                        cohortId -> all.addCountsBuilder().setCohortId(cohortId).setConnectedRobotCount(10));
        ObservedModels upgraded = ObservedModels.newBuilder()
                .addAllCounts(all.getCountsList().subList(0, 37))
                .build();
        cluster.getEdge()
                .setObservedModels(
                        all.putComponentModels("navigation", upgraded).build());
        cluster.runSeconds(2);

        assertThat(startRollout("drive", "n2").targetCohortCount()).isEqualTo(37);
        assertThat(cluster.call(api -> api.rollouts().getPlan("drive")).notes())
                .anyMatch(note -> note.startsWith("30 robots") && note.contains("predate components"));
        assertThat(cluster.startRelease().targetCohortCount()).isEqualTo(40);
        assertThat(cluster.callForList(api -> api.robots().countRobots(new RobotCountsQuery(null, "navigation"))))
                .extracting(RobotCounts::neverConnectedCount)
                .containsOnly(0);
    }

    @Test
    void theSignatureMustCoverTheRequirements() {
        ModelRegistration plain =
                ControllerCluster.createRegistration("n1", false, ControllerCluster.AUTHORITY.operator());
        ModelRegistration declared = new ModelRegistration(
                "n1",
                plain.digest(),
                plain.sizeBytes(),
                plain.signature(),
                false,
                false,
                0,
                "navigation",
                null,
                "grasping>=1");

        assertThatThrownBy(() -> cluster.uploadModel(declared, ControllerCluster.createContent("n1")))
                .hasMessageContaining("signature");
    }

    @Test
    void namesTheCauseOfABadComponent() {
        assertThatThrownBy(() -> registerModel("n1", "Navigation", false))
                .hasMessageContaining("component must have 1 to 32 lowercase");
        assertThatThrownBy(() -> registerModel("g2", "navigation", false))
                .hasMessageContaining("already registered for component 'grasping'");
        assertThatThrownBy(() -> cluster.call(api -> api.fleet().listCohorts(new ComponentQuery("gasping"))))
                .hasMessageContaining("the components are [main, grasping]");
    }

    private void registerModel(String name, String component, boolean baseline) {
        cluster.uploadModel(
                ControllerCluster.createRegistration(name, baseline, ControllerCluster.AUTHORITY.operator())
                        .withComponent(component),
                ControllerCluster.createContent(name));
    }

    private RolloutStatus startRollout(String name, String model) {
        return cluster.startRollout(
                RolloutSpec.of(name, model, List.of(ControllerCluster.FIRST_STAGE, ControllerCluster.LAST_STAGE), 1L));
    }
}
