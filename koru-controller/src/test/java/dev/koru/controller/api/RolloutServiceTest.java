package dev.koru.controller.api;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.access.AuditEntry;
import dev.koru.api.access.AuditQuery;
import dev.koru.api.fleet.Cohort;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.fleet.Selector;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionQuery;
import dev.koru.api.rollout.RetryRequest;
import dev.koru.api.rollout.RolloutPlan;
import dev.koru.api.rollout.RolloutProgress;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutState;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.protocol.wire.RobotStatusQuery;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RolloutServiceTest {
    private final ControllerCluster cluster = ControllerCluster.createWithFleet();

    @Test
    void planChangesNothingAndMatchesTheStart() {
        RolloutSpec spec = createSpec("release", "v2", List.of());
        RolloutPlan plan = cluster.call(api -> api.rollouts().planRollout(spec));
        assertThat(cluster.listDecisions()).isEmpty();

        cluster.startRollout(spec);

        RolloutPlan savedPlan = cluster.call(api -> api.rollouts().getPlan("release"));
        assertThat(cluster.getEdge().listCanaries())
                .isEqualTo(plan.stages().get(0).addedCohortIds())
                .isEqualTo(savedPlan.stages().get(0).addedCohortIds());
    }

    @Test
    void planIncludesCohortWithoutControlsOrHistory() {
        InventoryImport newSite =
                new InventoryImport(List.of(new InventoryRow("solo", "new-site", "rev-0", "pick")), false);
        cluster.mutate((api, context) -> api.fleet().importInventory(context, newSite));

        RolloutPlan plan = cluster.call(api -> api.rollouts().planRollout(createSpec("release", "v2", List.of())));

        assertThat(plan.unwatchedCohorts()).isEmpty();
        assertThat(plan.stages())
                .last()
                .extracting(RolloutPlan.PlannedStage::cohortCount)
                .isEqualTo(41);
    }

    @Test
    void undefinedMetricIsRefused() {
        RolloutSpec spec = new RolloutSpec(
                "release", "v2", Selector.ALL, List.of(), List.of("takeovers"), 1L, false, false, List.of());

        assertThatThrownBy(() -> cluster.startRollout(spec)).hasMessageContainingAll("takeovers", "koru metric list");
    }

    @Test
    void invalidSpecificationNamesTheCause() {
        assertFails(
                ErrorCode.NOT_FOUND,
                "model 'v9' is not registered",
                () -> cluster.startRollout(createSpec("release", "v9", List.of())));
        assertFails(
                ErrorCode.INVALID,
                "no task 'weld'",
                () -> cluster.startRollout(createSpec("release", "v2", List.of("weld"))));
        assertFails(
                ErrorCode.INVALID,
                "already run model 'v1'",
                () -> cluster.startRollout(createSpec("release", "v1", List.of())));
        assertThat(cluster.listDecisions()).isEmpty();
    }

    @Test
    void selectorsAllowConcurrentRollouts() {
        cluster.registerModel("v3", false);

        cluster.startRollout(createSpec("pick", "v2", List.of("pick")));
        cluster.startRollout(createSpec("tote", "v3", List.of("tote")));

        List<Cohort> canaries = cluster.call(api -> api.fleet().listCohorts()).stream()
                .filter(cohort -> cohort.rollout() != null)
                .toList();
        assertThat(canaries)
                .allMatch(cohort -> cohort.task().equals(cohort.rollout()))
                .extracting(Cohort::task)
                .contains("pick", "tote");
        DecisionQuery query = new DecisionQuery(null, canaries.get(0).id(), 0, null);
        assertThat(cluster.callForList(api -> api.rollouts().listDecisions(query)))
                .extracting(Decision::rollout)
                .containsExactly(canaries.get(0).task());
    }

    @Test
    void movedRobotFollowsTheDecisionOfItsNewCohort() {
        cluster.startRelease();
        Cohort canary = cluster.call(api -> api.fleet().listCohorts())
                .get(cluster.getEdge().listCanaries().get(0));
        int movedRobotId = 10 * canary.id();
        List<InventoryRow> rows = List.of(
                new InventoryRow("robot-" + movedRobotId, "new-site", canary.hardwareRevision(), canary.task()),
                new InventoryRow("newcomer", canary.site(), canary.hardwareRevision(), canary.task()));

        cluster.mutate((api, context) -> api.fleet().importInventory(context, new InventoryImport(rows, false, true)));

        FleetTable fleet = cluster.awaitView().fleet();
        assertThat(cluster.getEdge().isCanary(fleet.getRobotCohortIds(movedRobotId)))
                .isFalse();
        assertThat(cluster.getEdge()
                        .isCanary(fleet.getRobotCohortIds(
                                fleet.getRobotNamesList().indexOf("newcomer"))))
                .isTrue();
    }

    @Test
    void retriedStartSucceedsOnNewLeaderWithoutSecondRollout() {
        MutationContext context = cluster.createContext();
        RolloutStatus first =
                cluster.call(api -> api.rollouts().startRollout(context, createSpec("release", "v2", List.of())));
        cluster.getMachine(cluster.awaitLeader()).kill();

        RolloutStatus second =
                cluster.call(api -> api.rollouts().startRollout(context, createSpec("release", "v2", List.of())));

        assertThat(second.id()).isEqualTo(first.id());
    }

    @Test
    void advanceOfHeldStageNeedsAuditedOverride() {
        long revision = cluster.startRelease().revision();
        assertFails(
                ErrorCode.CONFLICT,
                "needs an override",
                () -> advanceRelease(new AdvanceRequest(revision, false, null)));

        assertThat(advanceRelease(new AdvanceRequest(revision, true, "urgent fix"))
                        .stage())
                .isEqualTo(2);

        assertThat(cluster.callForList(api -> api.access().listAuditEntries(new AuditQuery(0, null))))
                .last()
                .extracting(AuditEntry::actor, AuditEntry::action, AuditEntry::detail)
                .containsExactly("admin", "rollout.override", "urgent fix");
    }

    @Test
    void retryStartsNewRolloutOnlyAfterRollback() {
        RolloutStatus original = cluster.startRelease();
        assertFails(ErrorCode.CONFLICT, "nothing to retry", this::retryRelease);
        cluster.await(cluster.requestRollback(cluster.awaitLeader()));

        RolloutStatus retry = retryRelease();

        assertThat(retry.id()).isNotEqualTo(original.id());
        assertThat(retry.stages()).isEqualTo(original.stages());
        assertThat(cluster.getReleaseStatus().state()).isEqualTo(RolloutState.ROLLED_BACK);
    }

    @Test
    void progressNamesRobotsThatHaveNotReverted() {
        cluster.startRelease();
        int cohortId = cluster.getEdge().listCanaries().get(0);
        cluster.await(cluster.requestRollback(cluster.awaitLeader()));
        RobotStatusPage.Robot.Builder offline =
                RobotStatusPage.Robot.newBuilder().setRobotId(10 * cohortId).setCohortId(cohortId);
        cluster.getEdge()
                .setQueryHandler(request -> IngestResponse.newBuilder()
                        .setRobotStatusPage(
                                RobotStatusPage.newBuilder().addRobots(offline).setMatchCount(1)));

        RolloutProgress progress = cluster.call(api -> api.rollouts().getProgress("release"));

        assertThat(progress)
                .extracting(
                        RolloutProgress::robotCount,
                        RolloutProgress::desiredCandidateCount,
                        RolloutProgress::observedCandidateCount,
                        RolloutProgress::unrevertedCount)
                .containsExactly(100, 0, 1, 1);
        assertThat(progress.divergentRobots())
                .singleElement()
                .extracting(
                        RolloutProgress.DivergentRobot::robotId,
                        RolloutProgress.DivergentRobot::desiredModel,
                        RolloutProgress.DivergentRobot::condition)
                .containsExactly("robot-" + 10 * cohortId, ControllerCluster.getDigest("v1"), "offline");
    }

    @Test
    void progressRequiresTheStampOfTheRollback() {
        cluster.startRelease();
        List<Integer> canaries = cluster.getEdge().listCanaries();
        cluster.await(cluster.requestRollback(cluster.awaitLeader()));
        List<RobotStatusQuery.Rollback> rollbacks = new ArrayList<>();
        cluster.getEdge().setQueryHandler(request -> {
            rollbacks.addAll(request.getRobotStatusQuery().getUnconfirmedRollbacksList());
            return IngestResponse.newBuilder();
        });

        cluster.call(api -> api.rollouts().getProgress("release"));

        assertThat(rollbacks).isNotEmpty().allSatisfy(rollback -> {
            assertThat(rollback.getCohortIdsList()).isEqualTo(canaries);
            assertThat(rollback.getStamp().getIndex())
                    .isEqualTo(cluster.listDecisions().get(1).stamp().index());
        });
    }

    @Test
    void unavailablePartitionBlocksStartButNotRollback() {
        cluster.startRollout(createSpec("release", "v2", List.of("pick")));
        cluster.getMachine(ControllerCluster.EDGE_NAME).kill();

        assertFails(
                ErrorCode.UNAVAILABLE,
                "partition 0",
                () -> cluster.startRollout(createSpec("other", "v2", List.of("tote"))));
        assertThat(cluster.await(cluster.requestRollback(cluster.awaitLeader())).state())
                .isEqualTo(RolloutState.ROLLED_BACK);
    }

    @Test
    void connectedRobotWithAFrozenControlProcessStaysPending() {
        cluster.startRelease();
        cluster.await(cluster.requestRollback(cluster.awaitLeader()));
        cluster.getEdge()
                .setQueryHandler(request -> IngestResponse.newBuilder()
                        .setRobotStatusPage(RobotStatusPage.newBuilder()
                                .setMatchCount(request.getRobotStatusQuery().hasConnected() ? 0 : 1)));

        assertThat(cluster.call(api -> api.rollouts().getProgress("release")).countPendingReverts())
                .isEqualTo(1);
    }

    private RolloutStatus advanceRelease(AdvanceRequest request) {
        return cluster.mutate((api, context) -> api.rollouts().advanceRollout(context, "release", request));
    }

    private RolloutStatus retryRelease() {
        return cluster.mutate((api, context) ->
                api.rollouts().retryRollout(context, "release", new RetryRequest("again", null, null)));
    }

    private static RolloutSpec createSpec(String name, String model, List<String> tasks) {
        return new RolloutSpec(
                name,
                model,
                new Selector(List.of(), List.of(), tasks),
                List.of(),
                List.of(),
                1L,
                false,
                false,
                List.of());
    }
}
