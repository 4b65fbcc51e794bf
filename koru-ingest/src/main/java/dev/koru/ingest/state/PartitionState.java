package dev.koru.ingest.state;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.koru.consensus.SnapshotWriter;
import dev.koru.gate.monitor.PartitionMonitor;
import dev.koru.ingest.proto.PartitionConfiguration;
import dev.koru.ingest.proto.PartitionInventory;
import dev.koru.ingest.proto.PartitionSnapshot;
import dev.koru.ingest.proto.RobotSnapshot;
import dev.koru.ingest.segment.OpenSegment;
import dev.koru.ingest.segment.SegmentCatalog;
import dev.koru.protocol.wire.Batch;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The data of a partition and its snapshot format. */
final class PartitionState {
    /** A delay in our own pipeline above this can make robots reconnect, so their silence is not evidence. */
    static final long MAX_DELAY_MILLIS = 2000;

    private static final long SILENCE_MASK_MILLIS = 20_000;
    private static final int SNAPSHOT_FORMAT_VERSION = 1;

    final RobotTable robots = new RobotTable();
    final ReportCounters totals = new ReportCounters();
    final GatewayWatermarks gateways;
    final PartitionMonitor monitor;
    PartitionConfiguration configuration;
    SegmentCatalog catalog;
    OpenSegment openSegment;
    long clockMillis;
    long term;

    private PartitionState(PartitionSnapshot snapshot, PartitionMonitor monitor, OpenSegment openSegment) {
        this.monitor = monitor;
        this.openSegment = openSegment;
        gateways = new GatewayWatermarks(snapshot);
        configuration = snapshot.getConfiguration();
        catalog = new SegmentCatalog(snapshot.getPeriodsList(), snapshot.getNextSegmentNumber());
        clockMillis = snapshot.getClockMillis();
        term = snapshot.getTerm();
    }

    static PartitionState createEmpty() {
        return new PartitionState(PartitionSnapshot.getDefaultInstance(), new PartitionMonitor(), new OpenSegment());
    }

    static PartitionState readSnapshot(InputStream input) throws IOException {
        PartitionSnapshot snapshot = PartitionSnapshot.parseDelimitedFrom(input);
        if (snapshot.getFormatVersion() != SNAPSHOT_FORMAT_VERSION) {
            throw new IOException("the partition snapshot has format version " + snapshot.getFormatVersion()
                    + ", expected " + SNAPSHOT_FORMAT_VERSION);
        }
        PartitionState state = new PartitionState(
                snapshot,
                PartitionMonitor.fromSnapshot(snapshot.getMonitor().toByteArray()),
                OpenSegment.fromRows(snapshot.getOpenSegment()));
        for (int index = 0; index < snapshot.getRobotCount(); index++) {
            RobotState robot = RobotState.fromSnapshot(RobotSnapshot.parseDelimitedFrom(input));
            state.robots.addRobot(robot);
            state.totals.addCounters(robot.getCounters());
        }
        state.robots.assignIds(state.configuration.getInventory());
        return state;
    }

    SnapshotWriter captureSnapshot() {
        List<RobotSnapshot> robotSnapshots =
                robots.getAllRobots().stream().map(RobotState::toSnapshot).toList();
        PartitionSnapshot.Builder builder = PartitionSnapshot.newBuilder()
                .setFormatVersion(SNAPSHOT_FORMAT_VERSION)
                .setClockMillis(clockMillis)
                .setTerm(term)
                .setConfiguration(configuration)
                .setMonitor(UnsafeByteOperations.unsafeWrap(monitor.createSnapshot()))
                .addAllPeriods(catalog.periods())
                .setNextSegmentNumber(catalog.nextSegmentNumber())
                .setOpenSegment(openSegment.captureRows())
                .setRobotCount(robotSnapshots.size());
        gateways.writeTo(builder);
        PartitionSnapshot snapshot = builder.build();
        return output -> {
            CodedOutputStream messages = CodedOutputStream.newInstance(output, 64 * 1024);
            messages.writeMessageNoTag(snapshot);
            for (RobotSnapshot robot : robotSnapshots) {
                messages.writeMessageNoTag(robot);
            }
            messages.flush();
        };
    }

    /** Returns true if the ids in {@code batch} mean the same as in the configuration. */
    boolean hasGeneration(Batch batch) {
        return batch.getGeneration() == configuration.getStamp().getGeneration();
    }

    @Nullable
    RobotState findRobot(Batch batch, int robotId) {
        return hasGeneration(batch) ? robots.findRobot(robotId) : null;
    }

    /** Returns the empty string for a site that is not in the inventory, as after a restore from an earlier backup. */
    String getSiteName(int siteId) {
        PartitionInventory inventory = configuration.getInventory();
        return siteId >= 0 && siteId < inventory.getSiteNamesCount() ? inventory.getSiteNames(siteId) : "";
    }

    void maskSilence() {
        monitor.maskSilence(clockMillis + SILENCE_MASK_MILLIS);
    }
}
