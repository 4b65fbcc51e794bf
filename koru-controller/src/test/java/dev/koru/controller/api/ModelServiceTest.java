package dev.koru.controller.api;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static dev.koru.controller.testing.ControllerCluster.createContent;
import static dev.koru.controller.testing.ControllerCluster.createRegistration;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ErrorCode;
import dev.koru.api.model.ModelRegistration;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.runtime.Port;
import dev.koru.security.ClusterAuthority;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class ModelServiceTest {
    private final ControllerCluster cluster = new ControllerCluster();

    @Test
    void registrationNeedsTheFileOnMajority() {
        String leader = cluster.awaitLeader();
        cluster.getSimulation()
                .getNetwork()
                .partition(List.of(leader), ControllerCluster.listOthers(leader), Port.NODE_MODELS);

        assertFails(ErrorCode.UNAVAILABLE, "only 1 of 3 controllers", () -> cluster.registerModel("v1", false));
        assertThat(cluster.callForList(api -> api.models().listModels())).isEmpty();

        cluster.getSimulation().getNetwork().heal();
        cluster.registerModel("v1", false);
        assertThat(ControllerCluster.NAMES).filteredOn(this::hasIntactCopy).hasSizeGreaterThan(1);
    }

    @Test
    void restartedControllerRepairsCorruptFile() {
        cluster.registerModel("v1", false);
        cluster.runSeconds(5);
        cluster.getMachine("c1").kill();
        cluster.getMachine("c1").getDisk().corruptFile(path -> path.endsWith(ControllerCluster.getDigest("v1")));
        assertThat(hasIntactCopy("c1")).isFalse();

        cluster.startController("c1");
        cluster.runSeconds(10);

        assertThat(hasIntactCopy("c1")).isTrue();
    }

    @Test
    void refusesWrongContentSizeAndSignature() {
        ModelRegistration valid = createRegistration("v1", false, ControllerCluster.AUTHORITY.operator());
        ModelRegistration foreign =
                createRegistration("v1", false, ClusterAuthority.create().operator());

        assertFails(
                ErrorCode.INVALID,
                "expected digest " + valid.digest(),
                () -> cluster.uploadModel(valid, createContent("v2")));
        assertFails(ErrorCode.INVALID, "has 10 bytes", () -> cluster.uploadModel(valid, new byte[10]));
        assertFails(ErrorCode.INVALID, "longer than size_bytes", () -> cluster.uploadModel(valid, new byte[400_000]));
        assertFails(ErrorCode.INVALID, "signature", () -> cluster.uploadModel(foreign, createContent("v1")));
        assertThat(cluster.callForList(api -> api.models().listModels())).isEmpty();
    }

    private boolean hasIntactCopy(String nodeName) {
        try {
            return cluster.getMachine(nodeName)
                    .getDisk()
                    .getRoot()
                    .openDirectory("registry")
                    .readFile(ControllerCluster.getDigest("v1"))
                    .filter(content -> Arrays.equals(content, createContent("v1")))
                    .isPresent();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
