package dev.koru.controller.api;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ActionRequest;
import dev.koru.api.ErrorCode;
import dev.koru.api.model.FileRange;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.PendingUpload;
import dev.koru.api.model.UploadContent;
import dev.koru.controller.Controller;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.controller.testing.TestRelease;
import dev.koru.runtime.Disk;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UploadServiceTest {
    private static final int FILE_BYTES = 300_000;

    private final ControllerCluster cluster = new ControllerCluster();
    private final TestRelease release = TestRelease.of("release", "a", "b", "a", "c");

    @Test
    void asksOnlyForFilesThatTheClusterLacksIntact() throws IOException {
        cluster.registerModel("b", false);
        cluster.registerModel("c", false);
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name)
                .getDisk()
                .corruptFile(path -> path.endsWith(ControllerCluster.getDigest("c"))));

        assertThat(beginUpload(release)).containsExactly(createRange("a", 0), createRange("c", 0));
    }

    @Test
    void newLeaderResumesWithinAFile() {
        beginUpload(release);
        writeRange(release, createRange("a", 0));
        writeRange(release, new FileRange(ControllerCluster.getDigest("b"), 0, 299_000));
        cluster.runSeconds(5);

        cluster.getMachine(cluster.awaitLeader()).kill();
        List<FileRange> missingRanges = beginUpload(release);

        assertThat(missingRanges).hasSize(2).endsWith(createRange("c", 0));
        assertThat(missingRanges.get(0).offset()).isGreaterThan(FILE_BYTES / 2);
        missingRanges.forEach(range -> writeRange(release, range));
        assertThat(commitUpload(release).fileCount()).isEqualTo(4);
    }

    @Test
    void refusesAGapAWrongFileAndAnIncompleteCommit() {
        beginUpload(release);

        assertThat(writeRange(release, createRange("a", 10))).isEqualTo(UploadContent.Result.OUTDATED);
        assertThat(writeChunk(release, ControllerCluster.getDigest("a"), 0, new byte[FILE_BYTES]))
                .isEqualTo(UploadContent.Result.WRONG_DIGEST);
        assertFails(
                ErrorCode.INVALID,
                "has no file",
                () -> writeChunk(release, ControllerCluster.getDigest("other"), 0, new byte[1]));
        assertFails(ErrorCode.NOT_FOUND, "begin the upload again", () -> commitUpload(release));
    }

    @Test
    void cancellationDeletesAnInterruptedUpload() throws IOException {
        beginUpload(release);
        writeRange(release, createRange("a", 0));
        cluster.runSeconds(20);
        assertThat(cluster.callForList(api -> api.uploads().listUploads()))
                .containsExactly(
                        new PendingUpload("release", release.getDigest(), 4 * FILE_BYTES, 2 * FILE_BYTES, false));

        cluster.callForList(api -> api.uploads().cancelUpload(cluster.createContext(), "release"));
        cluster.runSeconds(2);

        assertFileCount(0);
    }

    @Test
    void activeUploadKeepsItsSpaceAndAnInterruptedOneYieldsIt() {
        cluster.getMachine(cluster.awaitLeader()).getDisk().setFreeBytes((64 << 20) + 4 * FILE_BYTES);
        TestRelease other = TestRelease.of("other", "d", "e", "f");
        beginUpload(release);
        assertFails(ErrorCode.TOO_LARGE, "other uploads", () -> beginUpload(other));
        writeRange(release, createRange("a", 0));
        writeRange(release, createRange("b", 0));
        cluster.runSeconds(20);

        assertFails(ErrorCode.UNAVAILABLE, "deleting interrupted uploads", () -> beginUpload(other));
        cluster.runSeconds(1);

        assertThat(beginUpload(other)).hasSize(3);
    }

    @Test
    void releaseWithAListingFileIsReplicatedRepairedAndDeleted() throws IOException {
        TestRelease large = new TestRelease(
                "large",
                IntStream.range(0, 300)
                        .mapToObj(index -> "x".repeat(index).getBytes(StandardCharsets.UTF_8))
                        .toList());
        beginUpload(large).forEach(range -> writeRange(large, range));
        assertThat(commitUpload(large).fileCount()).isEqualTo(300);
        cluster.runSeconds(5);
        assertFileCount(301);

        cluster.getMachine("c1").kill();
        Controller.openModelStore(cluster.getMachine("c1").getDisk().getRoot()).deleteModel(large.getDigest());
        Controller restarted = cluster.startController("c1");
        openRegistry("c2").delete(large.listFiles().get(7).getDigest());
        cluster.runUntil(restarted::isReady);
        cluster.runSeconds(65);
        assertFileCount(301);

        cluster.mutate((api, context) -> api.models().deleteModel(context, "large", new ActionRequest(null)));
        cluster.runSeconds(2);
        assertFileCount(0);
    }

    private List<FileRange> beginUpload(TestRelease uploaded) {
        return cluster.callForList(api ->
                api.uploads().beginUpload(cluster.createContext(), uploaded.getRegistration(), uploaded.getListing()));
    }

    private UploadContent.Result writeRange(TestRelease uploaded, FileRange range) {
        byte[] content = uploaded.getContent(range.digest());
        return writeChunk(
                uploaded, range.digest(), range.offset(), Arrays.copyOfRange(content, (int) range.offset(), (int)
                        (range.offset() + range.sizeBytes())));
    }

    private UploadContent.Result writeChunk(TestRelease uploaded, String fileDigest, long offset, byte[] chunk) {
        try (UploadContent content = cluster.call(api -> api.uploads().openContent(uploaded.getDigest()))) {
            return cluster.await(content.writeChunk(fileDigest, offset, chunk));
        }
    }

    private ModelInfo commitUpload(TestRelease uploaded) {
        return cluster.mutate((api, context) -> api.uploads().commitUpload(context, uploaded.getRegistration()));
    }

    private static FileRange createRange(String contentName, long offset) {
        return new FileRange(ControllerCluster.getDigest(contentName), offset, FILE_BYTES - offset);
    }

    private Disk openRegistry(String nodeName) throws IOException {
        return cluster.getMachine(nodeName).getDisk().getRoot().openDirectory("registry");
    }

    private void assertFileCount(int expectedCount) throws IOException {
        for (String name : ControllerCluster.NAMES) {
            assertThat(openRegistry(name).listNames()).as(name).hasSize(expectedCount);
        }
    }
}
