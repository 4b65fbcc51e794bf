package dev.koru.controller.api;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ActionRequest;
import dev.koru.api.ErrorCode;
import dev.koru.api.model.ModelUpload;
import dev.koru.controller.Controller;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.controller.testing.TestRelease;
import dev.koru.runtime.Port;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** No registration that fails, is interrupted or loses a race leaves a file on any controller, or removes a needed one. */
class UploadCleanupTest {
    private static final int IDLE_TIMEOUT_SECONDS = 600;

    private final ControllerCluster cluster = new ControllerCluster();
    private final TestRelease release = TestRelease.of("release", "a", "base", "b", "c");

    @BeforeEach
    void registerBase() {
        cluster.registerModel("base", false);
        cluster.runSeconds(2);
    }

    @Test
    void releaseThatDoesNotFitIsRefusedAsAWhole() throws IOException {
        cluster.getMachine(cluster.awaitLeader()).getDisk().setFreeBytes((64 << 20) + 700_000);

        assertFails(ErrorCode.TOO_LARGE, "leader's disk", this::uploadRelease);

        assertStoredFiles("base");
        cluster.registerModel("fix", false);
    }

    @Test
    void releaseWithAWrongLastFileIsDeleted() throws IOException {
        byte[] body = release.getBody();
        body[body.length - 1] ^= 1;

        assertFails(ErrorCode.INVALID, "digest", () -> cluster.uploadModel(release.getRegistration(), body));

        assertStoredFiles("base");
    }

    @Test
    void abortedReleaseIsDeleted() throws IOException {
        ModelUpload upload = writeRelease(400_000);
        cluster.runSeconds(2);

        upload.abort();

        assertStoredFiles("base");
    }

    @Test
    void releaseThatNoMajorityStoresIsDeleted() throws IOException {
        String leader = cluster.awaitLeader();
        cluster.getSimulation()
                .getNetwork()
                .partition(List.of(leader), ControllerCluster.listOthers(leader), Port.NODE_MODELS);

        assertFails(ErrorCode.UNAVAILABLE, "only 1 of 3", this::uploadRelease);

        cluster.getSimulation().getNetwork().heal();
        assertStoredFiles("base");
    }

    @Test
    void releaseThatLosesItsNameToAConcurrentOneIsDeleted() throws IOException {
        ModelUpload upload = writeRelease(0);
        TestRelease winner = TestRelease.of("release", "a", "d");
        cluster.uploadModel(winner.getRegistration(), winner.getBody());

        assertFails(ErrorCode.CONFLICT, "already", () -> cluster.await(upload.commit(cluster.createContext())));

        assertStoredFiles("base", "a", "d");
    }

    @Test
    void failureOfAConcurrentUploadOfTheSameReleaseSparesItsFiles() throws IOException {
        ModelUpload upload = writeRelease(0);
        writeRelease(400_000).abort();
        cluster.runSeconds(5);

        cluster.await(upload.commit(cluster.createContext()));

        assertStoredFiles("base", "a", "b", "c");
    }

    @Test
    void deletionOfAModelSparesTheFileThatAnUploadShares() throws IOException {
        ModelUpload upload = writeRelease(0);
        cluster.mutate((api, context) -> api.models().deleteModel(context, "base", new ActionRequest(null)));
        cluster.runSeconds(5);

        cluster.await(upload.commit(cluster.createContext()));

        assertStoredFiles("base", "a", "b", "c");
    }

    @Test
    void uploadOfAKilledLeaderExpires() throws IOException {
        writeRelease(400_000);
        cluster.runSeconds(2);
        String leader = cluster.awaitLeader();
        cluster.getMachine(leader).kill();
        cluster.startController(leader);

        cluster.runSeconds(IDLE_TIMEOUT_SECONDS + 10);

        assertStoredFiles("base");
    }

    @Test
    void restartDeletesTheFilesThatAnEarlierReleaseLeft() throws IOException {
        cluster.getMachine("c1").kill();
        Controller.openModelStore(cluster.getMachine("c1").getDisk().getRoot())
                .importModel(
                        ControllerCluster.getDigest("orphan"),
                        new ByteArrayInputStream(ControllerCluster.createContent("orphan")));

        cluster.startController("c1");

        assertStoredFiles("base");
    }

    private void uploadRelease() {
        cluster.uploadModel(release.getRegistration(), release.getBody());
    }

    private ModelUpload writeRelease(int omittedBytes) {
        ModelUpload upload = cluster.call(api -> api.models().openUpload(release.getRegistration()));
        byte[] body = Arrays.copyOf(release.getBody(), release.getBody().length - omittedBytes);
        for (int offset = 0; offset < body.length; offset += ModelUpload.MAX_CHUNK_BYTES) {
            cluster.await(upload.write(
                    Arrays.copyOfRange(body, offset, Math.min(body.length, offset + ModelUpload.MAX_CHUNK_BYTES))));
        }
        return upload;
    }

    private void assertStoredFiles(String... contentNames) throws IOException {
        cluster.runSeconds(5);
        for (String name : ControllerCluster.NAMES) {
            assertThat(cluster.getMachine(name)
                            .getDisk()
                            .getRoot()
                            .openDirectory("registry")
                            .listNames())
                    .as(name)
                    .containsExactlyInAnyOrderElementsOf(Stream.of(contentNames)
                            .map(ControllerCluster::getDigest)
                            .toList());
        }
    }
}
