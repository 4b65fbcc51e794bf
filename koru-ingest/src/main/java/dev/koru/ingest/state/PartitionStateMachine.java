package dev.koru.ingest.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.koru.consensus.LogPosition;
import dev.koru.consensus.SnapshotWriter;
import dev.koru.consensus.StateMachine;
import dev.koru.gate.history.FleetHistory;
import dev.koru.ingest.encoding.Compression;
import dev.koru.ingest.proto.PartitionConfiguration;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.ingest.proto.SegmentRows;
import dev.koru.ingest.segment.OpenSegment;
import dev.koru.ingest.segment.SegmentSink;
import dev.koru.protocol.wire.MonitoredRollout;
import dev.koru.protocol.wire.ReportBatch;
import dev.koru.protocol.wire.SummaryBatch;
import java.io.Flushable;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** Applies the entries of a partition's log. It runs on the partition's event loop, and reads no clock of its own. */
public final class PartitionStateMachine implements StateMachine<ApplyResult> {
    public static final int ENTRY_FORMAT_VERSION = 1;
    /** The open segment is sealed at each multiple of this on the log clock, so that archives and stream tables stay current. */
    private static final long SEAL_PERIOD_MILLIS = Duration.ofMinutes(10).toMillis();

    /** Receives the events of the log on the partition's event loop. */
    public interface Listener {
        /** Runs after each command and after each snapshot installation. */
        default void onStateChanged() {}

        default void onLeadershipGained() {}

        default void onLeadershipLost() {}
    }

    private final SegmentSink segments;

    private final GatePlanCache plans;
    private final Listener listener;
    private PartitionState state = PartitionState.createEmpty();
    private LogPosition position = new LogPosition(0, 0, 0);

    public PartitionStateMachine(SegmentSink segments, GatePlanCache plans, Listener listener) {
        this.plans = plans;
        this.segments = segments;

        this.listener = listener;
    }

    /** Returns read access to the current state, valid until the current task ends. */
    public PartitionQueries getQueries() {
        return new PartitionQueries(state);
    }

    public LogPosition getPosition() {
        return position;
    }

    @Override
    public ApplyResult apply(LogPosition entryPosition, ByteString command) {
        PartitionEntry entry = parseEntry(command);
        position = entryPosition;
        advanceClock(Math.max(state.clockMillis, entry.getClockMillis()));
        ApplyResult result;
        try {
            result = applyBody(entry);
        } catch (InvalidProtocolBufferException e) {
            result = ApplyResult.createEmpty("the batch is malformed: " + e.getMessage());
        }
        if (state.openSegment.getSizeBytes() >= entry.getSealThresholdBytes()) {
            sealSegment(true);
        }
        state.robots.refreshSnapshots();
        listener.onStateChanged();
        return result;
    }

    @Override
    public SnapshotWriter captureSnapshot() {
        Flushable sealedSegments = segments.capturePendingWrites();
        SnapshotWriter stateWriter = state.captureSnapshot();
        return output -> {
            // The snapshot lets the log discard the entries from which these segments could be rebuilt.
            sealedSegments.flush();
            stateWriter.writeTo(output);
        };
    }

    @Override
    public Runnable readSnapshot(LogPosition snapshotPosition, InputStream input) throws IOException {
        PartitionState restored = PartitionState.readSnapshot(input);
        return () -> {
            state = restored;
            position = snapshotPosition;
            segments.setCatalog(state.catalog);
            listener.onStateChanged();
        };
    }

    @Override
    public void onLeadershipGained(long term) {
        listener.onLeadershipGained();
    }

    @Override
    public void onLeadershipLost() {
        listener.onLeadershipLost();
    }

    private ApplyResult applyBody(PartitionEntry entry) throws InvalidProtocolBufferException {
        return switch (entry.getBodyCase()) {
            case SUMMARY_BATCH ->
                new SummaryApplier(
                                state,
                                entry.getSummaryBatch(),
                                SummaryBatch.parseFrom(entry.getSummaryBatch().getBody()))
                        .applyBatch();
            case REPORT_BATCH ->
                new ReportApplier(
                                state,
                                entry.getReportBatch(),
                                parseWithoutCopying(
                                        ReportBatch.parser(),
                                        entry.getReportBatch().getBody()),
                                entry.getEpochMillis())
                        .applyBatch();
            case CONFIGURATION ->
                applyConfiguration(PartitionConfiguration.parseFrom(Compression.decompress(entry.getConfiguration())));
            case HISTORY_IMPORT -> importHistory(Compression.decompress(entry.getHistoryImport()));
            case BODY_NOT_SET -> ApplyResult.APPLIED;
        };
    }

    private void advanceClock(long clockMillis) {
        if (clockMillis / SEAL_PERIOD_MILLIS != state.clockMillis / SEAL_PERIOD_MILLIS) {
            sealSegment(false);
        }
        boolean stalled = clockMillis - state.clockMillis > PartitionState.MAX_DELAY_MILLIS;
        if (stalled || position.term() != state.term) {
            state.gateways.extendDeadlines(clockMillis);
        }
        state.clockMillis = clockMillis;
        state.term = position.term();
        if (state.gateways.removeSilentGateways(clockMillis) || stalled) {
            state.maskSilence();
        }
        long cutoffMillis = clockMillis - TimeUnit.DAYS.toMillis(state.configuration.getRetentionDays());
        if (state.catalog.hasPeriodBefore(cutoffMillis)) {
            state.catalog = state.catalog.withoutPeriodsBefore(cutoffMillis);
            segments.setCatalog(state.catalog);
        }
    }

    private ApplyResult applyConfiguration(PartitionConfiguration change) {
        PartitionConfiguration previous = state.configuration;
        PartitionConfiguration.Builder merged = change.toBuilder();
        if (change.hasInventory()) {
            state.indexInventory(change.getInventory());
        } else {
            merged.setInventory(previous.getInventory());
        }
        for (MonitoredRollout.Builder rollout : merged.getRolloutsBuilderList()) {
            if (rollout.getGatePlan().isEmpty()) {
                rollout.setGatePlan(getQueries()
                        .findRollout(rollout.getRolloutId())
                        .orElseThrow()
                        .getGatePlan());
            }
        }
        state.configuration = merged.build();
        MonitorConfigurer.configureMonitor(state.monitor, plans, previous, state.configuration);
        return ApplyResult.APPLIED;
    }

    private ApplyResult importHistory(byte[] encoded) {
        FleetHistory history;
        try {
            history = FleetHistory.fromBytes(encoded);
        } catch (IllegalArgumentException e) {
            return ApplyResult.createEmpty("history_import is malformed: " + e.getMessage());
        }
        state.monitor.importHistory(history);
        return ApplyResult.APPLIED;
    }

    private void sealSegment(boolean keepsStreams) {
        OpenSegment sealed = state.openSegment;
        state.openSegment = sealed.createSuccessor(keepsStreams);
        if (!sealed.hasRows()) {
            return;
        }
        SegmentRows rows = sealed.captureRows();
        long segmentNumber = state.catalog.nextSegmentNumber();
        state.catalog = state.catalog.withSegment(rows, position.generation(), state.clockMillis);
        segments.addSegment(state.catalog.findSegment(segmentNumber).orElseThrow(), rows);
        segments.setCatalog(state.catalog);
    }

    /** An entry that this version cannot read halts the replica, because skipping it would make replicas diverge. */
    private static PartitionEntry parseEntry(ByteString command) {
        try {
            PartitionEntry entry = parseWithoutCopying(PartitionEntry.parser(), command);
            if (entry.getFormatVersion() != ENTRY_FORMAT_VERSION) {
                throw new IllegalStateException("the log entry has format version " + entry.getFormatVersion()
                        + ", expected " + ENTRY_FORMAT_VERSION);
            }
            return entry;
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the log entry is malformed", e);
        }
    }

    private static <T> T parseWithoutCopying(Parser<T> parser, ByteString bytes) throws InvalidProtocolBufferException {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        return parser.parseFrom(input);
    }
}
