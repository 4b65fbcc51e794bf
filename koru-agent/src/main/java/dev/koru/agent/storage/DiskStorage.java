package dev.koru.agent.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Storage in checksummed files. Acknowledgements are not written: acknowledged blocks stay in the spool file until
 * its next compaction, and the cluster deduplicates them if a crash makes the agent send them again.
 */
public final class DiskStorage implements AgentStorage {
    static final String STATE_FILE_NAME = "state";

    private static final String ADDRESS_FILE_NAME = "addresses";
    private static final Logger LOG = LoggerFactory.getLogger(DiskStorage.class);
    private static final int COMPACTION_SLACK_BYTES = 64 * 1024;

    private final Environment environment;
    private final EventLoop eventLoop;
    private final String clockId;
    private final RecordWriter<MessageLite> stateWriter;
    private final RecordWriter<SpoolRecord> spoolWriter;
    private final RecordFile addressFile;
    private final RecordWriter<MessageLite> addressWriter;
    private final Optional<AgentState> initialState;
    private List<SpoolBlock> initialBlocks = new ArrayList<>();
    private boolean spoolCompacted;
    private long spoolBytes;

    /** Creates the storage of an agent whose clock starts anew with each run. */
    public DiskStorage(Environment environment, EventLoop eventLoop, Executor worker) throws IOException {
        this(environment, eventLoop, worker, "");
    }

    /**
     * Reads the files in the environment's data directory on the calling thread. Writes run on {@code worker}.
     *
     * @param clockId equal in all runs that share the clock of {@code eventLoop}. Only other runs' reports are dated by the wall clock
     */
    public DiskStorage(Environment environment, EventLoop eventLoop, Executor worker, String clockId)
            throws IOException {
        this.clockId = clockId;
        this.environment = environment;
        this.eventLoop = eventLoop;

        RecordFile stateFile = new RecordFile(environment.getDisk(), STATE_FILE_NAME);
        SpoolFile spoolFile = new SpoolFile(environment.getDisk());
        stateWriter = new RecordWriter<>(stateFile, eventLoop, worker);
        spoolWriter = new RecordWriter<>(spoolFile, eventLoop, worker);
        addressFile = new RecordFile(environment.getDisk(), ADDRESS_FILE_NAME);
        addressWriter = new RecordWriter<>(addressFile, eventLoop, worker);
        initialState = readState(stateFile);
        long epochOffsetMillis = getEpochOffsetMillis();
        for (SpoolBlock block : spoolFile.readBlocks(record -> !clockId.isEmpty() && clockId.equals(record.getClockId())
                ? record.getEndClockMillis() + epochOffsetMillis
                : record.getEndEpochMillis())) {
            initialBlocks.add(
                    block.withEndMillis(Math.min(eventLoop.getTimeMillis(), block.endMillis() - epochOffsetMillis)));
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
    public void saveState(AgentState state, Runnable onDurable) {
        stateWriter.replaceRecords(List.of(state), onDurable);
    }

    @Override
    public List<SpoolBlock> loadBlocks() {
        List<SpoolBlock> blocks = initialBlocks;
        initialBlocks = List.of();
        return blocks;
    }

    @Override
    public boolean appendBlock(SpoolBlock block, long unacknowledgedBytes, Runnable onDurable) {
        spoolBytes += block.getSizeBytes();
        // The first compaction creates the file, or removes a torn tail.
        if (!spoolCompacted || spoolBytes > unacknowledgedBytes + unacknowledgedBytes / 4 + COMPACTION_SLACK_BYTES) {
            return false;
        }
        spoolWriter.appendRecord(toRecord(block), onDurable);
        return true;
    }

    @Override
    public void replaceBlocks(List<SpoolBlock> blocks, Runnable onDurable) {
        spoolCompacted = true;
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

    static Optional<AgentState> readState(RecordFile file) throws IOException {
        Optional<List<ByteString>> records = file.readRecords().map(RecordFile.Content::records);
        if (records.isEmpty()) {
            return Optional.empty();
        }
        if (records.get().isEmpty()) {
            // Any model on the disk may have been revoked, so none is known-good until the next grant.
            LOG.error("The state file is corrupt. The robot is out of service until it receives a grant.");
            return Optional.of(AgentState.getDefaultInstance());
        }
        return Optional.of(AgentState.parseFrom(records.get().get(0)));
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
