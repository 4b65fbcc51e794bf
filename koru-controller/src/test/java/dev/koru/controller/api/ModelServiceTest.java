package dev.koru.controller.api;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static dev.koru.controller.testing.ControllerCluster.createContent;
import static dev.koru.controller.testing.ControllerCluster.createRegistration;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ActionRequest;
import dev.koru.api.ErrorCode;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.ModelRegistration;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ReleaseFile;
import dev.koru.runtime.Port;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Signatures;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.stream.Stream;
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
                ErrorCode.INVALID, "expected " + valid.digest(), () -> cluster.uploadModel(valid, createContent("v2")));
        assertFails(ErrorCode.INVALID, "has 10 bytes", () -> cluster.uploadModel(valid, new byte[10]));
        assertFails(ErrorCode.INVALID, "longer than size_bytes", () -> cluster.uploadModel(valid, new byte[400_000]));
        assertFails(ErrorCode.INVALID, "signature", () -> cluster.uploadModel(foreign, createContent("v1")));
        assertThat(cluster.callForList(api -> api.models().listModels())).isEmpty();
    }

    @Test
    void fileIsDeletedWithTheLastModelThatHasIt() {
        registerRelease("graph", "weights");
        cluster.registerModel("v1", false);
        deleteModel("v1");
        assertThat(ControllerCluster.NAMES).allMatch(this::hasIntactCopy);
        deleteModel("release");
        assertThat(ControllerCluster.NAMES).noneMatch(this::hasIntactCopy);

        assertThat(registerRelease("graph", "weights").deleted()).isFalse();
        cluster.runSeconds(5);
        assertThat(ControllerCluster.NAMES).allMatch(this::hasIntactCopy);
    }

    @Test
    void refusesReleaseWithCollidingOrEscapingPaths() {
        assertFails(
                ErrorCode.INVALID,
                "more than one file at the path 'graph'",
                () -> registerRelease("graph", "graph/weights"));
        assertFails(ErrorCode.INVALID, "not the listing of a release", () -> registerRelease("graph", "../weights"));
    }

    /** Registers a release whose files all have the content of "v1". */
    private ModelInfo registerRelease(String... paths) {
        List<ReleaseFile> files = Stream.of(paths)
                .map(path -> ReleaseFile.newBuilder()
                        .setPath(path)
                        .setDigest(ControllerCluster.getDigest("v1"))
                        .setSizeBytes(createContent("v1").length)
                        .build())
                .toList();
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        content.writeBytes(Releases.formatListing(files));
        int listingBytes = content.size();
        files.forEach(file -> content.writeBytes(createContent("v1")));
        String digest = Releases.computeDigest(files);
        String signature = Base64.getEncoder()
                .encodeToString(Signatures.signModel(digest, ControllerCluster.AUTHORITY.operator())
                        .toByteArray());
        return cluster.uploadModel(
                new ModelRegistration("release", digest, content.size(), signature, false, false, listingBytes),
                content.toByteArray());
    }

    private void deleteModel(String name) {
        cluster.mutate((api, context) -> api.models().deleteModel(context, name, new ActionRequest(null)));
        cluster.runSeconds(5);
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
