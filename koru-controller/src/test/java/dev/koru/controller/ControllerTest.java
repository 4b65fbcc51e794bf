package dev.koru.controller;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.ApiException;
import dev.koru.api.ControllerApi;
import dev.koru.api.ErrorCode;
import dev.koru.api.access.AuditEntry;
import dev.koru.api.access.AuditQuery;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.fleet.Selector;
import dev.koru.api.model.BaselineRequest;
import dev.koru.api.model.RecallRequest;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.RolloutState;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.controller.testing.Repairs;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ControllerTest {
    private static final Instant RECOVERY_TIME = Instant.parse("2030-01-01T00:00:00Z");

    private final ControllerCluster cluster = ControllerCluster.createWithFleet();

    @Test
    void refusesAdvanceWithoutMajorityAndNeverSavesIt() {
        long revision = cluster.startRelease().revision();
        String leader = cluster.awaitLeader();
        ControllerCluster.NAMES.forEach(cluster::isolateController);

        assertFails(
                ErrorCode.NO_MAJORITY,
                "cannot reach a majority",
                () -> cluster.await(cluster.getApi(leader)
                        .rollouts()
                        .advanceRollout(
                                cluster.createContext(), "release", new AdvanceRequest(revision, true, "test"))));

        cluster.getSimulation().getNetwork().heal();
        assertThat(cluster.listDecisions()).hasSize(1);
    }

    @Test
    void followerDirectsClientToLeader() {
        String leader = cluster.awaitLeader();
        ControllerApi follower =
                cluster.getApi(ControllerCluster.listOthers(leader).get(0));

        assertThatThrownBy(() -> cluster.await(follower.rollouts().listRollouts()))
                .isInstanceOfSatisfying(
                        ApiException.class,
                        failure ->
                                assertThat(failure.leaderUrl()).hasHost(leader).hasPort(7000));
    }

    @Test
    void historySurvivesCompactionAndTheLossOfEveryDiskInTurn() {
        cluster.startRelease();
        cluster.await(cluster.requestRollback(cluster.awaitLeader()));
        List<InventoryRow> rows = IntStream.range(0, 90_000)
                .mapToObj(index -> new InventoryRow("r".repeat(100) + index, "large", "rev-0", "pick"))
                .toList();
        cluster.getMachine(ControllerCluster.EDGE_NAME).kill();
        cluster.mutate((api, context) -> api.fleet().importInventory(context, new InventoryImport(rows, false)));
        List<Decision> expectedDecisions = cluster.listDecisions();
        List<AuditEntry> expectedAudit = cluster.call(api -> api.access().listAuditEntries(new AuditQuery(0, null)));

        for (String name : ControllerCluster.NAMES) {
            cluster.getMachine(name).kill();
            cluster.getMachine(name).getDisk().wipe();
            cluster.runUntil(cluster.startController(name)::isReady);
            cluster.runSeconds(5);
        }

        assertThat(cluster.listDecisions()).isEqualTo(expectedDecisions);
        assertThat(cluster.callForList(api -> api.access().listAuditEntries(new AuditQuery(0, null))))
                .isEqualTo(expectedAudit);
        assertThat(cluster.call(api -> api.fleet().getSummary()).robotCount()).isEqualTo(90_400);
    }

    @Test
    void restoreDoesNotReactivateModelsWhoseRollbackWasLost() throws IOException {
        cluster.startRelease();
        byte[] backup = cluster.call(api -> api.cluster().createBackup());
        cluster.await(cluster.requestRollback(cluster.awaitLeader()));
        cluster.mutate((api, context) -> api.models().recallModel(context, "v1", new RecallRequest(null, true)));
        cluster.awaitView();
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).kill());

        Controller.restore(
                cluster.getMachine("c1").getDisk().getRoot(), "c1", new ByteArrayInputStream(backup), RECOVERY_TIME);
        ControllerCluster.NAMES.forEach(cluster::startController);
        cluster.runSeconds(5);
        for (String name : ControllerCluster.listOthers("c1")) {
            assertThat(cluster.call(api -> api.cluster().getStatus()).warnings())
                    .anyMatch(warning -> warning.endsWith("koru node rejoin " + name + " --yes"));
            cluster.mutate((api, context) -> api.cluster().rejoinNode(context, name, Repairs.signRejoin(name)));
        }
        cluster.runSeconds(30);

        assertThat(cluster.getEdge().getReceivedViews())
                .filteredOn(view -> view.stamp().getGeneration() > 1)
                .flatExtracting(view -> view.assignments().getStatesList())
                .isNotEmpty()
                .noneMatch(desired -> desired.hasCandidate() || desired.hasKnownGood());
        cluster.getMachine("c1").kill();
        assertThat(cluster.getReleaseStatus().stamp().generation()).isEqualTo(RECOVERY_TIME.getEpochSecond());
    }

    @Test
    void restoreFromMidRolloutRevokesTheModelOnlyOnARollback() throws IOException {
        cluster.startRelease();
        restoreOnFirstNode(cluster.call(api -> api.cluster().createBackup()));
        assertThat(cluster.awaitView().assignments().getStatesList())
                .noneMatch(desired -> desired.hasCandidate() || desired.getRevokedDigestsCount() > 0);

        cluster.await(cluster.requestRollback("c1"));

        assertThat(cluster.awaitView().assignments().getStatesList())
                .allMatch(desired -> desired.getRevokedDigestsList().contains(ControllerCluster.getDigest("v2")));
        assertFails(
                ErrorCode.CONFLICT,
                "has revoked this one",
                () -> cluster.mutate((api, context) ->
                        api.models().setBaseline(context, "v2", BaselineRequest.of(Selector.ALL, false))));
    }

    @Test
    void rolloutDoesNotReuseTheIdOfOneThatARestoreHasErased() throws IOException {
        byte[] backup = cluster.call(api -> api.cluster().createBackup());
        String erasedId = cluster.startRelease().id();
        restoreOnFirstNode(backup);
        cluster.mutate(
                (api, context) -> api.models().setBaseline(context, "v1", BaselineRequest.of(Selector.ALL, false)));

        assertThat(cluster.startRelease().id()).isNotEqualTo(erasedId);
    }

    private void restoreOnFirstNode(byte[] backup) throws IOException {
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).kill());
        Controller.restore(
                cluster.getMachine("c1").getDisk().getRoot(), "c1", new ByteArrayInputStream(backup), RECOVERY_TIME);
        cluster.startController("c1");
    }

    @Test
    void restoreOntoEmptyDisksAsksForTheModelFiles() throws IOException {
        byte[] backup = cluster.call(api -> api.cluster().createBackup());
        for (String name : ControllerCluster.NAMES) {
            cluster.getMachine(name).kill();
            cluster.getMachine(name).getDisk().wipe();
        }

        Controller.restore(
                cluster.getMachine("c1").getDisk().getRoot(), "c1", new ByteArrayInputStream(backup), RECOVERY_TIME);
        ControllerCluster.NAMES.forEach(cluster::startController);
        cluster.mutate(
                (api, context) -> api.models().setBaseline(context, "v1", BaselineRequest.of(Selector.ALL, false)));
        cluster.runSeconds(20);

        assertThat(cluster.call(api -> api.cluster().getStatus()).warnings())
                .satisfiesExactly(
                        warning -> assertThat(warning).endsWith("--name v1"),
                        warning -> assertThat(warning).contains("model v2, so backups lack it"));
        cluster.registerModel("v1", false);
        cluster.registerModel("v2", false);
        assertThat(cluster.call(api -> api.cluster().getStatus()).warnings()).isEmpty();
    }

    @Test
    void forcedRecoveryContinuesOnTheLastSurvivor() throws IOException {
        cluster.startRelease();
        cluster.runSeconds(1);
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).kill());

        Controller.recover(cluster.getMachine("c2").getDisk().getRoot(), "c2", RECOVERY_TIME);
        cluster.startController("c2");

        assertThat(cluster.getReleaseStatus().state()).isEqualTo(RolloutState.ROLLED_BACK);
        assertThat(cluster.call(api -> api.cluster().getStatus()).warnings())
                .anyMatch(warning -> warning.contains("koru model baseline"));

        cluster.mutate(
                (api, context) -> api.models().setBaseline(context, "v1", BaselineRequest.of(Selector.ALL, false)));
        assertThat(cluster.awaitView().assignments().getStatesList())
                .extracting(desired -> desired.getKnownGood().getName())
                .containsOnly("v1");
    }

    @Test
    void metersFollowTheSavedState() {
        cluster.startRelease();
        cluster.runSeconds(2);
        MeterRegistry registry = cluster.getRegistry(cluster.awaitLeader());

        assertThat(registry.get("koru.controller.leader").gauge().value()).isEqualTo(1);
        assertThat(registry.get("koru.controller.canary.robots").gauge().value())
                .isEqualTo(100);
        assertThat(registry.get("koru.controller.decisions")
                        .tag("kind", "start")
                        .functionCounter()
                        .count())
                .isEqualTo(1);
    }
}
