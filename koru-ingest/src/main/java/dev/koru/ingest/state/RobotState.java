package dev.koru.ingest.state;

import dev.koru.ingest.proto.RobotSnapshot;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.SummaryBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One robot's deduplication state, totals and connection. */
final class RobotState {
    static final int NO_COHORT = -1;
    /** A boot is never forgotten, so the frames of further boots are refused. */
    static final int MAX_BOOT_COUNT = 65_536;

    /** Excludes the ranges of archived boots. */
    static final int MAX_RANGE_COUNT = 16_384;

    /** The archive has no statuses, and frames of consecutive boots can overtake each other. */
    private static final int UNARCHIVED_BOOT_COUNT = 2;

    /** Shared by all robots that have not reported yet, and never modified. */
    private static final ReportCounters NO_REPORTS = new ReportCounters();

    final String name;

    int id;
    int cohortId = NO_COHORT;

    private final List<BootState> boots = new ArrayList<>(0);
    private BootArchive archive = BootArchive.EMPTY;
    private ReportCounters counters = NO_REPORTS;
    private @Nullable BootState currentBoot;
    private int rangeCount;
    private long blockCount;
    private long lastSeenMillis;
    private long gatewayBootId;
    private boolean connectionOpen;

    RobotState(String name) {
        this.name = name;
    }

    static RobotState fromSnapshot(RobotSnapshot snapshot) {
        RobotState robot = new RobotState(snapshot.getName());
        if (snapshot.getBlockCount() > 0) {
            robot.counters = new ReportCounters();
            robot.counters.setCounts(snapshot.getCounts());
        }
        robot.blockCount = snapshot.getBlockCount();
        robot.archive = new BootArchive(snapshot.getArchivedBoots());
        robot.lastSeenMillis = snapshot.getLastSeenMillis();
        robot.gatewayBootId = snapshot.getGatewayBootId();
        robot.connectionOpen = snapshot.getConnectionOpen();
        for (RobotSnapshot.Boot bootSnapshot : snapshot.getBootsList()) {
            BootState boot = new BootState(bootSnapshot);
            robot.boots.add(boot);
            robot.rangeCount += boot.storedSequences.getRangeCount();
            if (snapshot.hasCurrentBootId() && boot.id == snapshot.getCurrentBootId()) {
                robot.currentBoot = boot;
            }
        }
        return robot;
    }

    /** Returns the state of {@code bootId}, creating it if necessary, or null at {@link #MAX_BOOT_COUNT}. */
    @Nullable
    BootState useBoot(long bootId) {
        return currentBoot != null && currentBoot.id == bootId ? currentBoot : findOrAddBoot(bootId);
    }

    /** Reads one field of each object that a frame updates. The result has no meaning. */
    long touchState() {
        return counters.reportCount
                + (currentBoot == null ? 0 : currentBoot.id + currentBoot.storedSequences.getRangeCount());
    }

    boolean canStoreRange(BootState boot, long first, long last) {
        return rangeCount < MAX_RANGE_COUNT || boot.storedSequences.overlapsRange(first - 1, last + 1);
    }

    ReportCounters getCounters() {
        return counters;
    }

    void addBlock(BootState boot, long first, long last, ReportCounters blockCounters) {
        if (blockCount == 0) {
            counters = new ReportCounters();
        }
        counters.addCounters(blockCounters);
        rangeCount -= boot.storedSequences.getRangeCount();
        boot.storedSequences.addRange(first, last);
        rangeCount += boot.storedSequences.getRangeCount();
        blockCount++;
    }

    /** Frames from different gateways can overtake each other, so the one that arrived last describes the connection. */
    void recordFrame(SummaryBatch.Frame frame, BootState boot, long frameGatewayBootId, long arrivalMillis) {
        if (frame.hasStatus()
                && (boot.status == null || frame.getStatus().getSequence() >= boot.status.getSequence())) {
            boot.status = frame.getStatus();
        }
        boolean sameGateway = frameGatewayBootId == gatewayBootId;
        if (frame.getDisconnected()) {
            connectionOpen &= !(sameGateway && boot.equals(currentBoot));
        } else if (currentBoot == null || sameGateway || arrivalMillis >= lastSeenMillis) {
            currentBoot = boot;
            lastSeenMillis = arrivalMillis;
            gatewayBootId = frameGatewayBootId;
            connectionOpen = true;
        }
    }

    boolean isConnected(GatewayWatermarks gateways) {
        return connectionOpen && gateways.isLive(gatewayBootId);
    }

    @Nullable
    RobotStatus getStatus() {
        return currentBoot == null ? null : currentBoot.status;
    }

    OptionalLong getLastSeenMillis() {
        return currentBoot == null ? OptionalLong.empty() : OptionalLong.of(lastSeenMillis);
    }

    List<RobotSnapshot.Boot> listBoots() {
        return Stream.concat(
                        IntStream.range(0, archive.getBootCount()).mapToObj(archive::getBoot),
                        boots.stream().map(BootState::toSnapshot))
                .toList();
    }

    RobotSnapshot toSnapshot() {
        RobotSnapshot.Builder snapshot = RobotSnapshot.newBuilder()
                .setName(name)
                .setArchivedBoots(archive.records())
                .setCounts(counters.toCounts())
                .setBlockCount(blockCount)
                .setLastSeenMillis(lastSeenMillis)
                .setGatewayBootId(gatewayBootId)
                .setConnectionOpen(connectionOpen);
        boots.forEach(boot -> snapshot.addBoots(boot.toSnapshot()));
        if (currentBoot != null) {
            snapshot.setCurrentBootId(currentBoot.id);
        }
        return snapshot.build();
    }

    private @Nullable BootState findOrAddBoot(long bootId) {
        for (int index = boots.size() - 1; index >= 0; index--) {
            if (boots.get(index).id == bootId) {
                return boots.get(index);
            }
        }
        int archiveIndex = archive.findBoot(bootId);
        BootState boot;
        if (archiveIndex >= 0) {
            boot = new BootState(archive.getBoot(archiveIndex));
            archive = archive.withoutBoot(archiveIndex);
        } else if (boots.size() + archive.getBootCount() < MAX_BOOT_COUNT) {
            boot = new BootState(RobotSnapshot.Boot.newBuilder().setId(bootId).build());
        } else {
            return null;
        }
        boots.add(boot);
        rangeCount += boot.storedSequences.getRangeCount();
        archiveBoots();
        return boot;
    }

    private void archiveBoots() {
        for (int index = boots.size() - UNARCHIVED_BOOT_COUNT - 1; index >= 0; index--) {
            BootState boot = boots.get(index);
            if (!boot.equals(currentBoot) && BootArchive.canArchive(boot)) {
                archive = archive.withBoot(boot);
                rangeCount -= boot.storedSequences.getRangeCount();
                boots.remove(index);
            }
        }
    }
}
