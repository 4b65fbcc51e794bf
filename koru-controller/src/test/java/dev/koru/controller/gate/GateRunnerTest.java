package dev.koru.controller.gate;

import static dev.koru.controller.testing.ControllerCluster.FIRST_STAGE;
import static dev.koru.controller.testing.ControllerCluster.LAST_STAGE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.koru.api.fleet.Cohort;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.Selector;
import dev.koru.api.report.EventCounts;
import dev.koru.api.report.HistoryRow;
import dev.koru.api.rollout.ApprovalRequest;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.rollout.Evidence;
import dev.koru.api.rollout.Explanation;
import dev.koru.api.rollout.FreezeWindow;
import dev.koru.api.rollout.PauseRequest;
import dev.koru.api.rollout.RolloutPlan;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutState;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.api.rollout.StageSpec;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.controller.testing.EdgeNode;
import dev.koru.controller.testing.Inventories;
import dev.koru.count.proto.CountUpdate;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.PartitionUpdate;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GateRunnerTest {
    private final ControllerCluster cluster = ControllerCluster.createWithFleet();
    private final EdgeNode edge = cluster.getEdge();

    @Test
    void promotesGoodModelThroughEveryStage() {
        cluster.startRelease();
        assertThat(edge.listCanaries()).hasSize(10);

        cluster.awaitRelease(status -> !status.state().isActive());

        assertThat(listDecisionsExceptSwaps())
                .extracting(Decision::kind)
                .containsExactly(DecisionKind.START, DecisionKind.ADVANCE, DecisionKind.PROMOTE);
        assertThat(listDecisionsExceptSwaps().get(1).evidence()).isNotEmpty();
        assertThat(cluster.callForList(api -> api.fleet().listCohorts()))
                .extracting(Cohort::knownGoodModel)
                .containsOnly(ControllerCluster.getDigest("v2"));
    }

    @Test
    void rollsBackBadModelAndSavesTheEvidence() {
        cluster.startRelease();
        List<Integer> canaries = edge.listCanaries();
        edge.harmCanaries();

        cluster.runUntil(() -> edge.listCanaries().isEmpty());

        Decision rollback = cluster.listDecisions().get(1);
        assertThat(rollback.kind()).isEqualTo(DecisionKind.ROLLBACK);
        assertThat(rollback.actor()).isEqualTo("gate");
        assertThat(rollback.cohortIds()).isEqualTo(canaries);
        assertThat(rollback.evidence()).extracting(Evidence::metric).containsExactly("takeover");
        assertThat(explainRelease().evidence()).isEqualTo(rollback.evidence());
        assertThat(edge.getView().getDesiredState(canaries.get(0)).getRevokedDigestsList())
                .containsExactly(ControllerCluster.getDigest("v2"));
    }

    @Test
    void rollsBackOnlyTheHarmedCohort() {
        startPausedRelease();
        int cohortId = edge.listCanaries().get(0);
        edge.setTakeoverFactors(id -> id == cohortId && edge.isCanary(id) ? 12 : 1);

        cluster.awaitRelease(status -> status.rolledBackCohortCount() > 0);

        assertThat(edge.listCanaries()).hasSize(9).doesNotContain(cohortId);
        assertThat(cluster.listDecisions())
                .filteredOn(decision -> decision.kind() == DecisionKind.COHORT_ROLLBACK)
                .flatExtracting(Decision::evidence)
                .extracting(Evidence::scope)
                .containsExactly(Evidence.Scope.COHORT);
    }

    @Test
    void probeConfirmsHarmAfterPromotionDespiteLeaderFailure() {
        promoteRelease();
        edge.setTakeoverFactors(id -> id < Inventories.COHORTS_PER_SITE && runsNewModel(id) ? 12 : 1);
        awaitDecision(DecisionKind.PROBE_START);
        assertThat(explainRelease().probes()).isNotEmpty();

        cluster.getMachine(cluster.awaitLeader()).kill();
        cluster.awaitRelease(status -> status.rolledBackCohortCount() > 0);

        assertThat(cluster.listDecisions())
                .filteredOn(decision -> decision.kind() == DecisionKind.COHORT_ROLLBACK)
                .flatExtracting(Decision::cohortIds)
                .isNotEmpty()
                .allMatch(id -> id < Inventories.COHORTS_PER_SITE && !runsNewModel(id));
    }

    @Test
    void probeClearsRiseThatBothModelsHave() {
        promoteRelease();
        edge.setTakeoverFactors(id -> id < Inventories.COHORTS_PER_SITE ? 12 : 1);

        awaitDecision(DecisionKind.PROBE_CLEAR);

        assertThat(cluster.getReleaseStatus().rolledBackCohortCount()).isZero();
    }

    @Test
    void replicaWithoutMajoritySendsRevertOrder() {
        cluster.startRelease();
        cluster.runSeconds(10);
        String leader = cluster.awaitLeader();
        ControllerCluster.NAMES.stream()
                .filter(name -> !name.equals(leader))
                .limit(1)
                .forEach(name -> cluster.getMachine(name).kill());
        cluster.getMachine(leader).kill();

        edge.harmCanaries();
        cluster.runSeconds(60);

        assertThat(edge.getReceivedOrders())
                .anyMatch(order -> order.getDigest().equals(ControllerCluster.getDigest("v2"))
                        && order.getStableCohortIdsCount() == 0);
    }

    @Test
    void wallClocksThatJumpAheadDoNotEndTheWatch() {
        promoteRelease();
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).setWallClockOffset(Duration.ofDays(365)));
        cluster.runSeconds(30);
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).losePower());
        ControllerCluster.NAMES.forEach(cluster::startController);
        cluster.runSeconds(120);
        assertThat(cluster.listDecisions()).extracting(Decision::kind).doesNotContain(DecisionKind.WATCH_END);

        edge.setTakeoverFactors(id -> runsNewModel(id) ? 30 : 1);
        awaitDecision(DecisionKind.ROLLBACK);

        assertThat(cluster.listDecisions())
                .filteredOn(decision -> decision.kind() == DecisionKind.ROLLBACK)
                .singleElement()
                .satisfies(rollback -> assertThat(
                                rollback.evidence().get(0).series().get(0).endAt())
                        .isBetween(rollback.savedAt().minusSeconds(3600), rollback.savedAt()));
    }

    @Test
    void wallClocksThatAreBehindAfterRestartDoNotSuspendTheTests() {
        cluster.startRelease();
        for (String name : ControllerCluster.NAMES) {
            cluster.getMachine(name).losePower();
            cluster.getMachine(name).setWallClockOffset(Duration.ofDays(-365));
        }
        ControllerCluster.NAMES.forEach(cluster::startController);

        cluster.awaitRelease(status -> status.stage() == 2);
        edge.setTakeoverFactors(id -> runsNewModel(id) ? 30 : 1);
        cluster.awaitRelease(status -> status.state() == RolloutState.ROLLED_BACK);
    }

    @Test
    void newLeaderRollsBackFromScoresThatItReceivedAsFollower() {
        cluster.startRelease();
        ControllerCluster.NAMES.forEach(cluster::isolateController);
        edge.harmCanaries();
        cluster.runSeconds(60);
        edge.setPublishing(false);
        assertThat(edge.listCanaries()).isNotEmpty();

        cluster.getSimulation().getNetwork().heal();

        assertThat(cluster.awaitRelease(status -> !status.state().isActive()).state())
                .isEqualTo(RolloutState.ROLLED_BACK);
    }

    @Test
    void keepsEvidenceAfterAllReplicasRestart() {
        startPausedRelease();
        cluster.runSeconds(60);
        edge.setTakeoverFactors(id -> 0);
        cluster.runSeconds(15);
        Evidence expected = explainRelease().evidence().get(0);
        assertThat(expected.controlEventCount()).isPositive();

        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).losePower());
        ControllerCluster.NAMES.forEach(cluster::startController);
        cluster.awaitRelease(status -> status.dataAgeMillis() != null);

        assertThat(explainRelease().evidence().get(0))
                .usingRecursiveComparison()
                .comparingOnlyFields(
                        "metric",
                        "canaryEventCount",
                        "canaryRawEventCount",
                        "controlEventCount",
                        "controlRawEventCount",
                        "advanceEvidence")
                .isEqualTo(expected);
    }

    @Test
    void staleDataNeverAdvances() {
        startReleaseWithApproval(null);
        awaitPassingGate();
        edge.setPublishing(false);
        cluster.runSeconds(10);

        approveRelease();
        cluster.runSeconds(30);
        assertThat(cluster.getReleaseStatus().stage()).isEqualTo(1);

        edge.setPublishing(true);
        cluster.awaitRelease(status -> status.stage() == 2);
    }

    @Test
    void scoresThatWereDelayedInTransitAreStale() {
        startReleaseWithApproval(null);
        awaitPassingGate();
        // The delay grows gradually, so that the connections do not time out.
        for (int delaySeconds = 2; delaySeconds <= 14; delaySeconds += 2) {
            cluster.getSimulation()
                    .getNetwork()
                    .setLatency(ControllerCluster.EDGE_NAME, Duration.ofSeconds(delaySeconds));
            cluster.runSeconds(30);
        }
        List<Evidence> earlierEvidence = explainRelease().evidence();

        approveRelease();
        cluster.runSeconds(30);

        assertThat(explainRelease().evidence()).as("scores still arrive").isNotEqualTo(earlierEvidence);
        assertThat(cluster.getReleaseStatus().stage()).isEqualTo(1);
    }

    @Test
    void waitsForApprovalAndReportsTimeoutOnce() {
        startReleaseWithApproval(5L);
        awaitPassingGate();
        cluster.runSeconds(5);
        RolloutStatus held = cluster.getReleaseStatus();
        assertThat(held).matches(status -> status.stage() == 1 && status.awaitingApproval() && status.overdue());

        approveRelease();

        cluster.awaitRelease(status -> status.stage() == 2);
        assertThat(listDecisionsExceptSwaps())
                .extracting(Decision::kind)
                .containsExactly(DecisionKind.START, DecisionKind.NOTICE, DecisionKind.APPROVE, DecisionKind.ADVANCE);
    }

    @Test
    void freezeWindowDelaysAdvanceButNotRollback() {
        LocalTime now = LocalTime.ofInstant(
                cluster.call(api -> api.models().listModels()).get(1).registeredAt(), ZoneOffset.UTC);
        FreezeWindow window =
                new FreezeWindow(List.of("site-3"), ZoneOffset.UTC, List.of(), now.plusSeconds(8), now.plusHours(2));
        cluster.startRollout(createSpec(false, List.of(window)));
        awaitPassingGate();
        cluster.runSeconds(5);
        assertThat(cluster.getReleaseStatus().stage()).isEqualTo(1);
        assertThat(explainRelease().reasons()).anyMatch(reason -> reason.contains("site-3 is in a freeze window"));

        edge.harmCanaries();

        cluster.awaitRelease(status -> status.state() == RolloutState.ROLLED_BACK);
    }

    @Test
    void shadowModeRecordsVerdictOnceWithoutActing() {
        cluster.startRollout(createSpec(true, List.of()));
        edge.harmCanaries();
        cluster.runSeconds(60);
        cluster.getMachine(cluster.awaitLeader()).kill();
        cluster.runSeconds(20);

        assertThat(edge.listCanaries()).hasSize(10);
        assertThat(explainRelease().verdict()).isEqualTo(Explanation.Verdict.ROLL_BACK);
        assertThat(cluster.listDecisions())
                .filteredOn(decision -> decision.reason().contains("The gate would roll this back"))
                .extracting(decision -> decision.evidence().get(0))
                .extracting(Evidence::rule, Evidence::scope, Evidence::scopeName, Evidence::metric)
                .isNotEmpty()
                .doesNotHaveDuplicates();
    }

    @Test
    void ignoresMalformedCounts() {
        cluster.startRelease();
        for (ByteString counts : List.of(ByteString.EMPTY, ByteString.copyFromUtf8("malformed"))) {
            edge.broadcast(ControllerRequest.newBuilder()
                    .setPartitionUpdate(PartitionUpdate.newBuilder().setCounts(counts)));
        }
        edge.harmCanaries();

        cluster.awaitRelease(status -> status.state() == RolloutState.ROLLED_BACK);
    }

    @Test
    void ignoresTheAgeOfAPartitionThatAFailedSplitLeft() {
        cluster.startRelease();
        edge.broadcast(ControllerRequest.newBuilder()
                .setPartitionUpdate(PartitionUpdate.newBuilder()
                        .setPartitionId(1)
                        .setDataAgeMillis(60_000)
                        .setCounts(CountUpdate.newBuilder()
                                .setFormatVersion(1)
                                .build()
                                .toByteString())));

        cluster.awaitRelease(status -> status.state() == RolloutState.PROMOTED);
    }

    @Test
    void startsWithTheCanariesOfItsPlanAfterTheHistoryHasChanged() {
        cluster.mutate((api, context) ->
                api.fleet().importInventory(context, new InventoryImport(Inventories.createRows(30, 10), false, true)));
        cluster.awaitView();
        List<StageSpec> stages = List.of(FIRST_STAGE, LAST_STAGE);
        RolloutPlan plan =
                cluster.call(api -> api.rollouts().planRollout(RolloutSpec.of("release", "v2", stages, null)));
        List<HistoryRow> history = cluster.callForList(api -> api.fleet().listCohorts()).stream()
                .flatMap(cohort -> IntStream.range(0, 7)
                        .mapToObj(day -> new HistoryRow(
                                cohort.site(),
                                cohort.hardwareRevision(),
                                cohort.task(),
                                Instant.ofEpochSecond(day * 86_400L),
                                86_400,
                                864_000,
                                new EventCounts(100L * cohort.id(), 0, 0, 0, 0))))
                .toList();
        cluster.mutate((api, context) -> api.reports().importHistory(context, history));

        cluster.startRollout(RolloutSpec.of("release", "v2", stages, plan.seed()));

        assertThat(edge.listCanaries())
                .containsExactlyInAnyOrderElementsOf(plan.stages().get(0).addedCohortIds());
    }

    private static RolloutSpec createSpec(boolean shadow, List<FreezeWindow> windows) {
        return new RolloutSpec(
                "release", "v2", Selector.ALL, List.of(FIRST_STAGE, LAST_STAGE), List.of(), 1L, shadow, false, windows);
    }

    private void startPausedRelease() {
        cluster.startRelease();
        cluster.mutate((api, context) -> api.rollouts().pauseRollout(context, "release", new PauseRequest(null, null)));
    }

    private void startReleaseWithApproval(Long timeoutSeconds) {
        StageSpec stage = new StageSpec(25, false, 10L, timeoutSeconds, true, 4.0, 6.0);
        cluster.startRollout(RolloutSpec.of("release", "v2", List.of(stage, LAST_STAGE), 1L));
    }

    private void approveRelease() {
        ApprovalRequest request = new ApprovalRequest(cluster.getReleaseStatus().revision(), null);
        cluster.mutate((api, context) -> api.rollouts().approveStage(context, "release", request));
    }

    private void promoteRelease() {
        cluster.startRelease();
        cluster.awaitRelease(status -> status.state() == RolloutState.PROMOTED);
        cluster.runSeconds(120);
    }

    private boolean runsNewModel(int cohortId) {
        return edge.getDesiredDigest(cohortId).equals(ControllerCluster.getDigest("v2"));
    }

    private void awaitDecision(DecisionKind kind) {
        cluster.awaitRelease(status -> cluster.listDecisions().stream().anyMatch(decision -> decision.kind() == kind));
    }

    private List<Decision> listDecisionsExceptSwaps() {
        return cluster.listDecisions().stream()
                .filter(decision -> decision.kind() != DecisionKind.SWAP_START && decision.kind() != DecisionKind.DRAW)
                .toList();
    }

    private void awaitPassingGate() {
        cluster.awaitRelease(status -> explainRelease().verdict() == Explanation.Verdict.ADVANCE);
    }

    private Explanation explainRelease() {
        return cluster.call(api -> api.rollouts().explainRollout("release"));
    }
}
