package dev.koru.agent.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Storage in checksummed files. Acknowledgements are not written: acknowledged blocks stay in the spool file until
 * its next compaction, and the cluster deduplicates them if a crash makes the agent send them again.
 */
public final class DiskStorage implements AgentStorage {

    private static final String ADDRESS_FILE_NAME = "addresses";
    private static final Logger LOG = LoggerFactory.getLogger(DiskStorage.class);
    private static final int COMPACTION_SLACK_BYTES = 64 * 1024;
    private static final long MIN_CLOCK_STEP_MILLIS = 2000;

    private final Environment environment;
    private final EventLoop eventLoop;
    private final String clockId;
    private final RecordWriter<MessageLite> stateWriter;
    private final RecordWriter<SpoolRecord> spoolWriter;
    private final RecordFile addressFile;
    private final RecordWriter<MessageLite> addressWriter;
    private final Optional<AgentState> initialState;
    private final StateFile stateFile;
    private final SpoolFile spoolFile;
    private final Executor worker;
    private final long maxSpoolBytes;

    /** Empty if the spool had a read error. */
    private Optional<Queue<SpoolBlock>> initialBlocks = Optional.empty();

    private boolean stateUnread;
    private boolean spoolCompacted;
    private long spoolBytes;

    /** The wall clock minus the agent's clock at the last compaction. */
    private long spoolEpochOffsetMillis;

    /** Creates the storage of an agent whose clock starts anew with each run. */
    public DiskStorage(Environment environment, EventLoop eventLoop, Executor worker) throws IOException {
        this(environment, eventLoop, worker, "", Long.MAX_VALUE);
    }

    /**
     * Reads the files in the environment's data directory on the calling thread. Writes run on {@code worker}.
     *
     * @param clockId equal in all runs that share the clock of {@code eventLoop}. Only other runs' reports are dated by the wall clock
     * @param maxSpoolBytes the heap that the saved blocks may occupy. The oldest beyond it become gaps
     */
    public DiskStorage(
            Environment environment, EventLoop eventLoop, Executor worker, String clockId, long maxSpoolBytes)
            throws IOException {
        this.clockId = clockId;
        this.environment = environment;
        this.eventLoop = eventLoop;

        this.worker = worker;
        this.maxSpoolBytes = maxSpoolBytes;
        stateFile = new StateFile(environment.getDisk());
        spoolFile = new SpoolFile(environment.getDisk());
        stateWriter = new RecordWriter<>(stateFile, eventLoop, worker);
        spoolWriter = new RecordWriter<>(spoolFile, eventLoop, worker);
        addressFile = new RecordFile(environment.getDisk(), ADDRESS_FILE_NAME);
        addressWriter = new RecordWriter<>(addressFile, eventLoop, worker);
        long epochOffsetMillis = getEpochOffsetMillis();
        SpoolFile.Content spool = spoolFile.readBlocks(record -> getEndTime(record, epochOffsetMillis), maxSpoolBytes);
        boolean hadContact = addressFile.readRecords().isPresent()
                || spool.blocks().stream().anyMatch(block -> !block.site().equals(SpoolBlock.Site.UNKNOWN));
        initialState = readState(hadContact).map(state -> convertTimes(state, epochOffsetMillis));
        if (!spool.readError()) {
            initialBlocks = Optional.of(convertBlocks(spool, epochOffsetMillis));
        }
    }

    @Override
    public Optional<String> findFailure() {
        return stateWriter.findFailure().or(spoolWriter::findFailure);
    }

    @Override
    public Optional<AgentState> loadState() {
        return initialState;
    }

    @Override
    public boolean hasUnreadState() {
        return stateUnread;
    }

    @Override
    public void saveState(AgentState state, Runnable onDurable) {
        AgentState.Builder saved = state.toBuilder();
        for (ClockReading.Builder time : listClockReadings(saved)) {
            time.setClockId(clockId).setEpochMillis(time.getClockMillis() + getEpochOffsetMillis());
        }
        stateWriter.replaceRecords(List.of(saved.build()), onDurable);
    }

    @Override
    public void loadBlocks(Consumer<Queue<SpoolBlock>> onLoaded, Consumer<Queue<SpoolBlock>> onRecovered) {
        initialBlocks.ifPresentOrElse(onLoaded, () -> {
            // The error may be transient, and the first write would replace the file.
            spoolWriter.pauseWrites("cannot read the spool file");
            recoverSpool(onRecovered);
        });
    }

    @Override
    public boolean appendBlock(SpoolBlock block, long unacknowledgedBytes, Runnable onDurable) {
        spoolBytes += block.getSizeBytes();
        // The first compaction creates the file, or removes a torn tail.
        // After a step of the wall clock, a compaction redates the earlier blocks for the next boot.
        if (!spoolCompacted
                || Math.abs(getEpochOffsetMillis() - spoolEpochOffsetMillis) > MIN_CLOCK_STEP_MILLIS
                || spoolBytes > unacknowledgedBytes + unacknowledgedBytes / 4 + COMPACTION_SLACK_BYTES) {
            return false;
        }
        spoolWriter.appendRecord(toRecord(block), onDurable);
        return true;
    }

    @Override
    public void replaceBlocks(List<SpoolBlock> blocks, Runnable onDurable) {
        spoolCompacted = true;
        spoolEpochOffsetMillis = getEpochOffsetMillis();
        spoolBytes = blocks.stream().mapToLong(SpoolBlock::getSizeBytes).sum();
        spoolWriter.replaceRecords(blocks.stream().map(this::toRecord).toList(), onDurable);
    }

    /** Reads the addresses that the cluster last sent, on the calling thread. */
    public ClusterAddresses loadAddresses() throws IOException {
        return ClusterAddresses.parseFrom(addressFile
                .readRecords()
                .flatMap(content -> content.records().stream().findFirst())
                .orElse(ByteString.EMPTY));
    }

    public void saveAddresses(ClusterAddresses addresses) {
        addressWriter.replaceRecords(List.of(addresses), () -> {});
    }

    /** While the disk fails, the agent has no known-good model, and must not replace the only record of the revoked ones. */
    private Optional<AgentState> readState(boolean hadContact) throws IOException {
        try {
            return stateFile.readState(hadContact);
        } catch (StateFile.DiskFailureException e) {
            LOG.error("The robot is out of service until the disk works: {}", e.getMessage());
            stateWriter.pauseWrites("cannot read the state file, nor write to the data directory");
            stateUnread = true;
            scheduleStateRead();
            return Optional.of(AgentState.getDefaultInstance());
        }
    }

    private void scheduleStateRead() {
        eventLoop.schedule(
                RecordWriter.RETRY_DELAY,
                () -> BlockingCall.submit(
                        worker,
                        eventLoop,
                        () -> stateFile.readState(true),
                        state -> environment.halt(
                                new IOException("the disk works again, and the agent must restart to load its state")),
                        cause -> scheduleStateRead()));
    }

    private void recoverSpool(Consumer<Queue<SpoolBlock>> onRecovered) {
        long epochOffsetMillis = getEpochOffsetMillis();
        BlockingCall.submit(
                worker,
                eventLoop,
                () -> spoolFile.recoverBlocks(record -> getEndTime(record, epochOffsetMillis), maxSpoolBytes),
                spool -> {
                    onRecovered.accept(convertBlocks(spool, epochOffsetMillis));
                    spoolWriter.resumeWrites();
                },
                cause -> eventLoop.schedule(RecordWriter.RETRY_DELAY, () -> recoverSpool(onRecovered)));
    }

    private boolean isCurrentClock(String savedClockId) {
        return !clockId.isEmpty() && clockId.equals(savedClockId);
    }

    private AgentState convertTimes(AgentState state, long epochOffsetMillis) {
        AgentState.Builder converted = state.toBuilder();
        for (ClockReading.Builder time : listClockReadings(converted)) {
            if (!isCurrentClock(time.getClockId())) {
                long clockMillis = time.getEpochMillis() - epochOffsetMillis;
                time.clear().setClockMillis(clockMillis).setConverted(true);
            }
        }
        return converted.build();
    }

    private static List<ClockReading.Builder> listClockReadings(AgentState.Builder state) {
        List<ClockReading.Builder> times = new ArrayList<>();
        if (state.hasSignalTime()) {
            times.add(state.getSignalTimeBuilder());
        }
        if (state.hasActivationTime()) {
            times.add(state.getActivationTimeBuilder());
        }
        return times;
    }

    private long getEndTime(SpoolRecord record, long epochOffsetMillis) {
        return isCurrentClock(record.getClockId())
                ? record.getEndClockMillis() + epochOffsetMillis
                : record.getEndEpochMillis();
    }

    /** Moves the blocks out of {@code spool}, with their times on the agent's clock. */
    private Queue<SpoolBlock> convertBlocks(SpoolFile.Content spool, long epochOffsetMillis) {
        if (spool.lostCount() > 0) {
            LOG.error(
                    "The spool lacks {} reports. Those that the cluster has not stored become a gap.",
                    spool.lostCount());
        }
        // A wall clock that is behind would put blocks in the future. They keep their distances instead.
        long offsetMillis = spool.blocks().stream()
                .mapToLong(block -> block.endMillis() - eventLoop.getTimeMillis())
                .reduce(epochOffsetMillis, Math::max);
        spool.blocks().replaceAll(block -> block.withEndMillis(block.endMillis() - offsetMillis));
        Queue<SpoolBlock> blocks = new ArrayDeque<>(spool.blocks());
        spool.blocks().clear();
        return blocks;
    }

    private SpoolRecord toRecord(SpoolBlock block) {
        SpoolRecord record = block.toRecord(getEpochOffsetMillis());
        return clockId.isEmpty()
                ? record
                : record.toBuilder()
                        .setClockId(clockId)
                        .setEndClockMillis(block.endMillis())
                        .build();
    }

    private long getEpochOffsetMillis() {
        return environment.getWallTime().toEpochMilli() - eventLoop.getTimeMillis();
    }
}
