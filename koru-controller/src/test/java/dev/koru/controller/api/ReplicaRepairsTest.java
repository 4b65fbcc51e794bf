package dev.koru.controller.api;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.access.Role;
import dev.koru.api.access.TokenRequest;
import dev.koru.api.access.TokenSecrets;
import dev.koru.api.cluster.ClusterApi;
import dev.koru.api.cluster.ClusterStatus;
import dev.koru.api.cluster.RepairRequest;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.api.rollout.RolloutState;
import dev.koru.controller.Controller;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.controller.testing.Repairs;
import dev.koru.security.Signatures;
import dev.koru.testkit.SimulatedDisk;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplicaRepairsTest {
    private final ControllerCluster cluster = ControllerCluster.createWithFleet();

    @Test
    void oneOverrideRestoresTheMajorityOfTwoRestartedNodes() {
        cluster.startRelease();
        restartWithoutThirdNode();

        overrideAllNodes();

        assertThat(cluster.getReleaseStatus().state()).isEqualTo(RolloutState.RUNNING);
    }

    @Test
    void overrideIsRefusedIfANodeHasSeenALaterDecision() {
        List<SimulatedDisk> disks = ControllerCluster.listOthers("c3").stream()
                .map(name -> cluster.getMachine(name).getDisk())
                .toList();
        var oldCopies = disks.stream().map(SimulatedDisk::captureImage).toList();
        cluster.startRelease();
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).kill());
        IntStream.range(0, 2).forEach(index -> disks.get(index).restoreImage(oldCopies.get(index)));
        restartWithoutThirdNode();

        assertFails(ErrorCode.CONFLICT, "node edge has seen the decision", this::overrideAllNodes);
    }

    @Test
    void overrideIsRefusedIfTheOnlyDiskThatAnswersLacksAWitnessedDecision() {
        SimulatedDisk disk = cluster.getMachine("c1").getDisk();
        SimulatedDisk.Image oldCopy = disk.captureImage();
        cluster.startRelease();
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).kill());
        disk.restoreImage(oldCopy);
        cluster.startController("c1");
        cluster.runSeconds(5);

        assertFails(ErrorCode.CONFLICT, "which the disks of [c1] lack", this::overrideAllNodes);
    }

    @Test
    void repairsRefuseSignaturesOfOtherKeysAndRequests() {
        restartWithoutThirdNode();
        ClusterApi api = cluster.getApi("c1").cluster();
        RepairRequest operatorRequest = new RepairRequest(Signatures.signRepair(
                ClusterEndpoints.OVERRIDE_ALL_RESTART_RULES.path(), ControllerCluster.AUTHORITY.operator()));

        for (RepairRequest request : List.of(new RepairRequest("?"), operatorRequest, Repairs.signRejoin("c1"))) {
            assertFails(
                    ErrorCode.FORBIDDEN,
                    "authority_signature",
                    () -> cluster.await(api.overrideRestartRule(cluster.createContext(), null, request)));
            assertFails(
                    ErrorCode.FORBIDDEN,
                    "authority_signature",
                    () -> cluster.await(api.rejoinNode(cluster.createContext(), "c2", request)));
        }

        cluster.runSeconds(5);
        assertThat(cluster.await(api.getStatus()).majorityAvailable()).isFalse();
    }

    @Test
    void unsignedOverrideNeedsATokenThatTheMostAdvancedLogOfAMajorityAccepts() {
        cluster.mutate((api, context) -> api.access()
                .createToken(
                        context,
                        new TokenRequest("former", Role.ADMIN, TokenSecrets.computeDigest("former"), null, null)));
        cluster.runSeconds(1);
        cluster.getMachine("c1").kill();
        cluster.mutate((api, context) -> api.access().revokeToken(context, "former"));
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).kill());

        cluster.startController("c1");
        cluster.runSeconds(5);
        assertFails(ErrorCode.NO_MAJORITY, "needs authority_signature", () -> sendUnsignedOverride("c1", "former"));

        cluster.startController("c2");
        cluster.runSeconds(5);
        assertFails(ErrorCode.NOT_LEADER, "not the leader", () -> sendUnsignedOverride("c1", "former"));
        assertFails(ErrorCode.UNAUTHENTICATED, "", () -> sendUnsignedOverride("c2", "former"));

        sendUnsignedOverride("c2", "admin");
        assertThat(cluster.awaitLeader()).isEqualTo("c2");
    }

    private void sendUnsignedOverride(String nodeName, String actor) {
        cluster.await(cluster.getApi(nodeName)
                .cluster()
                .overrideRestartRule(new MutationContext(actor, "key"), null, RepairRequest.UNSIGNED));
    }

    @Test
    void rejoinIsRefusedUntilTheRestoredNodeHasLoadedItsLog() throws IOException {
        byte[] backup = cluster.call(api -> api.cluster().createBackup());
        cluster.getMachine("c1").kill();
        Controller.restore(
                cluster.getMachine("c1").getDisk().getRoot(), "c1", new ByteArrayInputStream(backup), Instant.EPOCH);
        assertFails(ErrorCode.UNAVAILABLE, "nodes [c1] are starting", this::rejoinSecondNode);

        cluster.getMachine("c1").setWorkerDelay(Duration.ofSeconds(5));
        cluster.startController("c1");
        assertFails(ErrorCode.UNAVAILABLE, "nodes [c1] are starting", this::rejoinSecondNode);

        cluster.getMachine("c1").setWorkerDelay(Duration.ZERO);
        cluster.getMachine("c3").kill();
        cluster.runSeconds(20);
        rejoinSecondNode();
        cluster.runSeconds(20);
        assertThat(cluster.call(api -> api.cluster().getStatus()).nodes().get(1).controllerState())
                .isEqualTo(ClusterStatus.ReplicaState.FOLLOWER);
    }

    private void rejoinSecondNode() {
        cluster.await(
                cluster.getApi("c2").cluster().rejoinNode(cluster.createContext(), "c2", Repairs.signRejoin("c2")));
    }

    private void restartWithoutThirdNode() {
        cluster.getMachine("c3").kill();
        ControllerCluster.listOthers("c3").forEach(cluster::startController);
        cluster.runSeconds(5);
        assertThat(cluster.await(cluster.getApi("c1").cluster().getStatus()).majorityAvailable())
                .isFalse();
    }

    private void overrideAllNodes() {
        cluster.await(cluster.getApi("c1")
                .cluster()
                .overrideRestartRule(
                        cluster.createContext(),
                        null,
                        Repairs.signRequest(ClusterEndpoints.OVERRIDE_ALL_RESTART_RULES)));
    }
}
