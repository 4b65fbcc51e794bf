package dev.koru.controller.api;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ActionRequest;
import dev.koru.api.ErrorCode;
import dev.koru.api.cluster.BackupFileQuery;
import dev.koru.api.cluster.ClusterApi;
import dev.koru.api.cluster.ClusterStatus;
import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.api.rollout.RolloutState;
import dev.koru.controller.Controller;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.controller.testing.Repairs;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterServiceTest {
    private final ControllerCluster cluster = ControllerCluster.createWithFleet();

    @Test
    void healthyClusterHasNoWarnings() {
        ClusterStatus status = cluster.call(api -> api.cluster().getStatus());

        assertThat(status.warnings()).isEmpty();
        assertThat(status.nodes())
                .extracting(ClusterStatus.NodeStatus::reachable)
                .containsOnly(true);
        assertThat(status.partitions().get(0).robotCount()).isEqualTo(400);
    }

    @Test
    void replacementOfLostControllerRestoresFaultTolerance() {
        cluster.getMachine("c1").kill();
        assertThat(cluster.call(api -> api.cluster().getStatus()).warnings())
                .anyMatch(warning -> warning.matches(".*koru node replace c1 c1-new --host \\S+ --base-port \\d+"));

        cluster.mutate(
                (api, context) -> api.cluster().replaceNode(context, "c1", ControllerCluster.createNodeSpec("c4")));
        cluster.startController("c4");
        cluster.runSeconds(20);

        assertThat(cluster.call(api -> api.cluster().getStatus()).warnings()).isEmpty();
        cluster.getMachine("c2").kill();
        assertThat(cluster.registerModel("v3", false).name()).isEqualTo("v3");
    }

    @Test
    void leaderCanRemoveItself() {
        String removed = cluster.awaitLeader();
        cluster.runSeconds(5);

        removeNode(removed);
        cluster.runSeconds(20);

        assertThat(cluster.awaitLeader()).isNotEqualTo(removed);
        assertThat(cluster.call(api -> api.cluster().getStatus()).warnings()).isEmpty();
    }

    @Test
    void replacedLeaderHandsOverBeforeItsReplacementRuns() {
        String replaced = cluster.awaitLeader();
        cluster.runSeconds(5);

        cluster.mutate(
                (api, context) -> api.cluster().replaceNode(context, replaced, ControllerCluster.createNodeSpec("c4")));
        cluster.runSeconds(5);

        assertThat(cluster.awaitLeader()).isNotEqualTo(replaced);
    }

    @Test
    void emptyDiskIsUnhealthyUntilItHasEveryModelFile() {
        String leader = cluster.awaitLeader();
        String follower = ControllerCluster.listOthers(leader).get(0);
        cluster.getMachine(follower).kill();
        cluster.getMachine(follower).getDisk().wipe();
        // The log fits, but downloads leave a larger reserve.
        cluster.getMachine(follower).getDisk().setFreeBytes(20 << 20);

        Controller controller = cluster.startController(follower);
        cluster.runSeconds(20);

        assertThat(controller.isReady()).isFalse();
        assertThat(listWarnings())
                .singleElement()
                .asString()
                .contains(follower + " is still copying the files of 2 models");
        cluster.getMachine(follower).getDisk().setFreeBytes(1 << 30);
        cluster.runUntil(controller::isReady);
        assertThat(listWarnings()).isEmpty();
    }

    @Test
    void warnsOfAnUnassignedModelThatNoControllerHas() throws IOException {
        cluster.runSeconds(5);
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).kill());
        for (String name : ControllerCluster.NAMES) {
            Controller.openModelStore(cluster.getMachine(name).getDisk().getRoot())
                    .deleteModel(ControllerCluster.getDigest("v2"));
            cluster.startController(name);
        }
        cluster.runSeconds(20);

        assertThat(listWarnings()).singleElement().asString().contains("model v2, so backups lack it");

        cluster.mutate((api, context) -> api.models().deleteModel(context, "v2", new ActionRequest(null)));
        cluster.runSeconds(5);
        assertThat(listWarnings()).isEmpty();
    }

    @Test
    void controllerThatCannotWriteItsLogIsUnhealthy() {
        String follower = ControllerCluster.listOthers(cluster.awaitLeader()).get(0);
        Controller controller = cluster.startController(follower);
        cluster.runUntil(controller::isReady);

        cluster.getMachine(follower).getDisk().breakFiles(path -> path.contains("segment-"));
        cluster.startRelease();
        cluster.runSeconds(2);

        assertThat(controller.isReady()).isFalse();
        assertThat(listWarnings()).singleElement().asString().contains(follower + ", the log cannot be written");
    }

    @Test
    void backupFileNeedsAMajorityButNoCopyOnTheLeader() throws IOException {
        String leader = cluster.awaitLeader();
        BackupFileQuery query = new BackupFileQuery(ControllerCluster.getDigest("v1"), 0);
        cluster.runSeconds(5);
        Controller.openModelStore(cluster.getMachine(leader).getDisk().getRoot())
                .deleteModel(query.digest());

        byte[] page = cluster.call(api -> api.cluster().readBackupFile(query));
        assertThat(page).isNotEmpty().isEqualTo(Arrays.copyOf(ControllerCluster.createContent("v1"), page.length));
        cluster.runSeconds(5);
        assertThat(Controller.openModelStore(
                                cluster.getMachine(leader).getDisk().getRoot())
                        .contains(query.digest()))
                .isTrue();

        String follower = ControllerCluster.listOthers(leader).get(0);
        cluster.isolateController(follower);
        cluster.runSeconds(5);
        assertFails(
                ErrorCode.NO_MAJORITY,
                "majority",
                () -> cluster.await(cluster.getApi(follower).cluster().readBackupFile(query)));
    }

    @Test
    void controllerIsNotReadyWithoutItsMajority() {
        String follower = ControllerCluster.listOthers(cluster.awaitLeader()).get(0);
        cluster.getMachine(follower).kill();
        Controller controller = cluster.startController(follower);
        cluster.runSeconds(5);
        assertThat(controller.isReady()).isTrue();

        cluster.isolateController(follower);
        cluster.runSeconds(5);

        assertThat(controller.isReady()).isFalse();
    }

    @Test
    void backupFileOfADeletedModelIsNotFound() {
        cluster.mutate((api, context) -> api.models().deleteModel(context, "v2", new ActionRequest(null)));
        cluster.runSeconds(5);

        BackupFileQuery query = new BackupFileQuery(ControllerCluster.getDigest("v2"), 0);
        assertFails(
                ErrorCode.NOT_FOUND,
                "no stored model",
                () -> cluster.call(api -> api.cluster().readBackupFile(query)));
    }

    @Test
    void refusesChangesThatEndangerTheCluster() {
        NodeSpec samePorts = new NodeSpec("c4", "c1", 7005, List.of(NodeRole.GATEWAY));
        assertFails(
                ErrorCode.CONFLICT,
                "overlaps",
                () -> cluster.mutate((api, context) -> api.cluster().addNode(context, samePorts)));
        assertFails(ErrorCode.CONFLICT, "no node with the ingest role", () -> removeNode(ControllerCluster.EDGE_NAME));
        assertFails(ErrorCode.NOT_FOUND, "does not exist", () -> removeNode("c9"));

        cluster.runSeconds(5);
        cluster.getMachine("c1").kill();
        assertFails(ErrorCode.CONFLICT, "model 'v1' is on only 1 of the 2", () -> removeNode("c2"));
    }

    @Test
    void controllerWithStalledLinksShowsTheLeadersThatItsPeerReaches() {
        String leader = cluster.awaitLeader();
        String stalled = ControllerCluster.listOthers(leader).get(0);
        cluster.getSimulation().getNetwork().block(leader, stalled);
        cluster.getSimulation().getNetwork().block(stalled, ControllerCluster.EDGE_NAME);
        cluster.runSeconds(5);

        ClusterStatus status = cluster.await(cluster.getApi(stalled).cluster().getStatus());

        assertThat(status.leader()).isEqualTo(leader);
        assertThat(status.partitions().get(0).leader()).isEqualTo(ControllerCluster.EDGE_NAME);
    }

    @Test
    void statusShowsTheCommandThatEndsTheWaitOfRestartedNode() {
        cluster.getMachine("c1").kill();
        cluster.startController("c2");
        cluster.runSeconds(10);
        ClusterApi api = cluster.getApi("c3").cluster();

        ClusterStatus status = cluster.await(api.getStatus());
        assertThat(status.majorityAvailable()).isFalse();
        assertThat(status.nodes().get(1).controllerState()).isEqualTo(ClusterStatus.ReplicaState.RECOVERING);
        assertThat(status.warnings())
                .anyMatch(warning ->
                        warning.contains("[c1]") && warning.endsWith("koru node override-restart-rule --yes"));

        cluster.await(api.overrideRestartRule(
                cluster.createContext(),
                "c2",
                Repairs.signRequest(ClusterEndpoints.OVERRIDE_RESTART_RULE.forName("c2"))));
        assertThat(cluster.startRelease().state()).isEqualTo(RolloutState.RUNNING);
    }

    @Test
    void statusWarnsWhileARestartedControllerLoadsItsLog() {
        String leader = cluster.awaitLeader();
        String follower = leader.equals("c1") ? "c2" : "c1";
        cluster.getMachine(follower).setWorkerDelay(Duration.ofMinutes(10));
        cluster.startController(follower);
        cluster.runSeconds(5);

        assertThat(cluster.await(cluster.getApi(leader).cluster().getStatus()).warnings())
                .anyMatch(warning -> warning.contains(follower) && warning.contains("counts toward no majority"));
    }

    private List<String> listWarnings() {
        return cluster.call(api -> api.cluster().getStatus()).warnings();
    }

    private void removeNode(String name) {
        cluster.mutate((api, context) -> api.cluster().removeNode(context, name));
    }
}
