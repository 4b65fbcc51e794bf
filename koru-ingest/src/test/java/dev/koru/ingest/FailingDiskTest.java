package dev.koru.ingest;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.ReplicaStatus;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** A partition of the nodes a, b and c, of which a is the preferred leader. Time is virtual. */
class FailingDiskTest {
    private static final List<String> NODE_NAMES = List.of("a", "b", "c");

    /** With the 2 kB segments of {@link IngestCluster}, this seals about one segment a second. */
    private static final Duration BATCH_PERIOD = Duration.ofMillis(200);

    private static final int BLOCK_REPORT_COUNT = 150;

    private enum Fault {
        BELOW_RESERVE,
        FULL,
        SLOW,
        STALLED
    }

    private IngestCluster cluster;
    private int reportCount;

    @BeforeEach
    void startCluster() throws IOException {
        cluster = new IngestCluster(11);
        cluster.waitForStatus(
                status -> status.getFullyReplicated() && status.getLeaderName().equals("a"));
    }

    @ParameterizedTest
    @CsvSource({
        "BELOW_RESERVE, a",
        "BELOW_RESERVE, c",
        "FULL, a",
        "FULL, c",
        "SLOW, a",
        "SLOW, c",
        "STALLED, a",
        "STALLED, c"
    })
    void storesReportsBesideOneFailingDiskAndRepairsItLater(Fault fault, String nodeName) throws IOException {
        injectFault(fault, nodeName);
        storeBatches(100);

        assertThat(storeBatches(200)).isLessThan(Duration.ofMillis(300));

        repairDisk(fault, nodeName);
        cluster.waitForFullReplication();
        cluster.simulation.runFor(Duration.ofSeconds(5));
        for (String name : NODE_NAMES) {
            if (!name.equals(nodeName)) {
                cluster.getMachine(name).losePower();
                cluster.getDisk(name).getRoot().delete("ingest");
            }
        }
        recoverFrom(nodeName);
        cluster.verifyStoredReports(reportCount);
    }

    @Test
    void leavesTheReserveToTheLog() {
        storeBatches(300);
        injectFault(Fault.BELOW_RESERVE, "c");
        storeBatches(10);
        long expectedBytes = cluster.getStatus().getReplicas(2).getStoredBytes();

        storeBatches(200);

        assertThat(cluster.getStatus().getReplicas(2).getStoredBytes()).isEqualTo(expectedBytes);
        assertThat(cluster.getStatus().getFullyReplicated()).isFalse();
    }

    /** Only a has the files. If the others skipped them, its loss would lose acknowledged reports. */
    @Test
    void keepsUnwrittenSegmentsThatNoMajorityHasWritten() {
        List.of("b", "c").forEach(name -> cluster.getMachine(name).hangWorkers("ingest-segments"::equals));
        for (int robotId = 0; robotId < 4; robotId++) {
            cluster.storeReports(TestFleet.createReportFrame(robotId, 1, 1000));
        }

        cluster.simulation.runFor(Duration.ofSeconds(10));

        assertThat(cluster.getStatus().getReplicasList())
                .extracting(ReplicaStatus::getUnwrittenSegmentNumbersCount)
                .containsExactly(0, 4, 4);
    }

    @ParameterizedTest
    @EnumSource(names = {"BELOW_RESERVE", "FULL"})
    void stopsReportsWhileAnotherReplicaIsDown(Fault fault) {
        storeBatches(300);
        injectFault(fault, "c");
        storeBatches(20);
        cluster.getMachine("b").kill();

        cluster.waitForStatus(status -> status.getBulkLaneStopReason().startsWith("c: "));

        CompletableFuture<IngestResponse> response = cluster.createClient()
                .send(() -> IngestRequest.newBuilder()
                        .setReportBatch(TestFleet.createReportBatch(TestFleet.createReportFrame(1, 1, 5))));
        cluster.simulation.runFor(Duration.ofSeconds(5));
        assertThat(response).isNotDone();
    }

    private void injectFault(Fault fault, String nodeName) {
        switch (fault) {
            case BELOW_RESERVE -> cluster.getDisk(nodeName).setFreeBytes(IngestCluster.OPTIONS.reservedDiskBytes() - 1);
            case FULL -> cluster.getDisk(nodeName).setFreeBytes(0);
            case SLOW -> cluster.getMachine(nodeName).setWorkerDelay(Duration.ofSeconds(3));
            case STALLED -> cluster.getMachine(nodeName).setWorkerDelay(Duration.ofHours(1));
        }
    }

    private void repairDisk(Fault fault, String nodeName) throws IOException {
        cluster.getDisk(nodeName).setFreeBytes(1L << 30);
        cluster.getMachine(nodeName).setWorkerDelay(Duration.ofMillis(1));
        if (fault == Fault.STALLED) {
            // A stalled worker resumes only with its process.
            cluster.getMachine(nodeName).kill();
            cluster.startNode(nodeName);
        }
    }

    private void recoverFrom(String nodeName) throws IOException {
        cluster.getMachine(nodeName).kill();
        IngestNode.forceRecovery(cluster.getDisk(nodeName).getRoot(), nodeName, 0, 1_800_000_000L);
        for (String name : NODE_NAMES) {
            cluster.startNode(name);
        }
        cluster.waitForFullReplication();
    }

    /** Returns the longest time until an acknowledgement. */
    private Duration storeBatches(int batchCount) {
        long maxNanos = 0;
        for (int index = 0; index < batchCount; index++) {
            long startNanos = cluster.simulation.getNanoTime();
            cluster.storeReports(TestFleet.createReportFrame(0, reportCount + 1L, BLOCK_REPORT_COUNT));
            reportCount += BLOCK_REPORT_COUNT;
            maxNanos = Math.max(maxNanos, cluster.simulation.getNanoTime() - startNanos);
            cluster.simulation.runFor(BATCH_PERIOD);
        }
        return Duration.ofNanos(maxNanos);
    }
}
