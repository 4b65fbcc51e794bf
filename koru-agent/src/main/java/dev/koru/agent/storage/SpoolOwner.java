package dev.koru.agent.storage;

import com.google.protobuf.ByteString;
import dev.koru.runtime.Disk;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Records which robot wrote the spool, because disk images are copied. A partition recognizes the copies of a report that
 * has a site. Those from before the first contact would each get the site of their robot, and count once for each.
 */
public final class SpoolOwner {
    private static final Logger LOG = LoggerFactory.getLogger(SpoolOwner.class);
    private static final String FILE_NAME = "spool-owner";

    private SpoolOwner() {}

    /** Names the owner of a spool from a release that did not record it. */
    public static void recordFormerOwner(Disk disk, String robotId) throws IOException {
        if (!disk.exists(FILE_NAME)) {
            writeOwner(disk, robotId);
        }
    }

    /**
     * Makes {@code robotId} the owner, after dropping another robot's undelivered signals, and renaming its spool if the
     * reports have no site.
     */
    public static void claimSpool(Disk disk, String robotId) throws IOException {
        List<ByteString> records = new RecordFile(disk, FILE_NAME)
                .readRecords()
                .map(RecordFile.Content::records)
                .orElse(List.of());
        String ownerId = records.isEmpty()
                ? robotId
                : OwnerRecord.parseFrom(records.get(0)).getRobotId();
        if (!ownerId.equals(robotId)) {
            dropSignals(disk);
        }
        if (!ownerId.equals(robotId) && disk.exists(SpoolFile.FILE_NAME) && !hasSite(disk)) {
            LOG.warn("The spool belongs to robot {}. It is renamed to spool.foreign, and will not be sent.", ownerId);
            disk.delete(SpoolFile.INDEX_FILE_NAME);
            disk.sync();
            disk.rename(SpoolFile.FILE_NAME, SpoolFile.FILE_NAME + ".foreign");
            disk.sync();
        }
        if (records.isEmpty() || !ownerId.equals(robotId)) {
            writeOwner(disk, robotId);
        }
    }

    /** Each copy would count the failures again, and become an owner of their boot, whose reports it would store again. */
    private static void dropSignals(Disk disk) throws IOException {
        StateFile file = new StateFile(disk);
        AgentState state = file.readState(false).orElse(AgentState.getDefaultInstance());
        if (state.getUndeliveredSignalsCount() > 0 || state.hasActivationLog()) {
            file.replaceRecords(List.of(state.toBuilder()
                    .clearUndeliveredSignals()
                    .clearActivationLog()
                    .build()));
        }
    }

    private static boolean hasSite(Disk disk) throws IOException {
        return new StateFile(disk)
                .readState(false)
                .filter(AgentState::hasSiteId)
                .isPresent();
    }

    private static void writeOwner(Disk disk, String robotId) throws IOException {
        new RecordFile(disk, FILE_NAME)
                .replaceRecords(
                        List.of(OwnerRecord.newBuilder().setRobotId(robotId).build()));
    }
}
