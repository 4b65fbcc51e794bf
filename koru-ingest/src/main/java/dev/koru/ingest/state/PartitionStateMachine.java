package dev.koru.ingest.state;

import com.google.protobuf.ByteString;
import dev.koru.consensus.LogPosition;
import dev.koru.consensus.SnapshotWriter;
import dev.koru.consensus.StateMachine;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.ingest.proto.SegmentRows;
import dev.koru.ingest.segment.OpenSegment;
import dev.koru.ingest.segment.SegmentId;
import dev.koru.ingest.segment.SegmentSink;
import dev.koru.protocol.FeatureLevels;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Applies the entries of a partition's log. It runs on the partition's event loop, and reads no clock of its own. */
public final class PartitionStateMachine implements StateMachine<ApplyResult> {

    /** The open segment is sealed at each multiple of this on the log clock, so that archives and stream tables stay current. */
    private static final long SEAL_PERIOD_MILLIS = Duration.ofMinutes(10).toMillis();

    /** Receives the events of the log on the partition's event loop. */
    public interface Listener {
        /** Runs after each command and after each snapshot installation. */
        default void onStateChanged() {}

        default void onLeadershipGained() {}

        default void onLeadershipLost() {}

        default boolean hasCopiedSegments() {
            return true;
        }
    }

    private final SegmentSink segments;

    private final Listener listener;
    private final EntryParser parser = new EntryParser();
    private PartitionState state = PartitionState.createEmpty();
    private LogPosition position = new LogPosition(0, 0, 0);
    private boolean supersededWithoutChanges;

    public PartitionStateMachine(SegmentSink segments, Listener listener) {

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
        PartitionEntry entry = EntryParser.parseEntry(command);
        EntryParser.Change change = parser.parseChange(entry);
        position = entryPosition;
        state.beginEntry(entry);
        advanceClock(Math.max(state.clockMillis, entry.getClockMillis()));
        ApplyResult result = change.applyTo(state);
        state.deferredBlocks.scoreExpiredBlocks(state, state.clockMillis);
        if (state.splits.hasReceivedHandoff()) {
            state = state.splits.openHandoff();
        }
        if (state.openSegment.isFull(entry.getSealThresholdBytes())) {
            sealSegment(true);
        }
        listener.onStateChanged();
        return result;
    }

    @Override
    public SnapshotWriter captureSnapshot() {
        // The snapshot lets the log discard the entries from which these segments could be rebuilt.
        return state.captureSnapshot(segments.capturePendingWrites());
    }

    @Override
    public Runnable readSnapshot(LogPosition snapshotPosition, InputStream input) throws IOException {
        PartitionState restored = PartitionState.readSnapshot(input);
        return () -> {
            state = restored;
            position = snapshotPosition;
            state.unwrittenSegments.forEach(segment -> segments.addSegment(
                    new SegmentId(
                            segment.getNumber(),
                            segment.getGeneration(),
                            segment.getClockHour(),
                            segment.getDirectoryName()),
                    segment.getRows()));
            state.unwrittenSegments = List.of();
            segments.setCatalog(state.catalog);
            listener.onStateChanged();
        };
    }

    /** Returns true if a later generation has halted the replica, and its unapplied entries only advance the log clock. */
    public boolean isSupersededWithoutChanges() {
        return supersededWithoutChanges;
    }

    @Override
    public void onSuperseded(List<ByteString> unappliedCommands) {
        supersededWithoutChanges = unappliedCommands.stream().noneMatch(EntryParser::hasBody);
    }

    /** A snapshot only lists the sealed segments. */
    @Override
    public boolean isReadyToVote() {
        return listener.hasCopiedSegments();
    }

    @Override
    public void onLeadershipGained(long term) {
        listener.onLeadershipGained();
    }

    @Override
    public void onLeadershipLost() {
        listener.onLeadershipLost();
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
        state.components.forEachCounter(counter -> {
            counter.setLateCounting(state.supportsLateCounts());
            counter.setDoublePeriodSupport(state.supportsDoublePeriod());
            counter.advanceTime(clockMillis);
        });
        if (state.gateways.removeSilentGateways(clockMillis) || stalled) {
            state.maskSilence();
        }
        long cutoffMillis = clockMillis - TimeUnit.DAYS.toMillis(state.configuration.getRetentionDays());
        if (state.catalog.hasPeriodBefore(cutoffMillis)) {
            state.catalog = state.catalog.withoutPeriodsBefore(cutoffMillis);
            segments.setCatalog(state.catalog);
        }
    }

    private void sealSegment(boolean keepsStreams) {
        OpenSegment sealed = state.openSegment;
        state.openSegment = sealed.createSuccessor(keepsStreams);
        if (!sealed.hasRows()) {
            return;
        }
        SegmentRows rows = sealed.captureRows().toBuilder()
                .setIndexed(FeatureLevels.supportsIndexedSegments(state.featureLevel))
                .build();
        long segmentNumber = state.catalog.nextSegmentNumber();
        state.catalog = state.catalog.withSegment(rows, position.generation(), state.clockMillis);
        segments.addSegment(state.catalog.findSegment(segmentNumber).orElseThrow(), rows);
        segments.setCatalog(state.catalog);
    }
}
