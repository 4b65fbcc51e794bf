package dev.koru.consensus.core;

import dev.koru.consensus.wire.Configuration;
import dev.koru.consensus.wire.Entry;
import dev.koru.consensus.wire.LogBatch;
import dev.koru.consensus.wire.SnapshotMetadata;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The entries after a compacted prefix, in memory. Snapshots bound its size, so the segment files are read only at
 * startup. Not thread-safe.
 */
public final class RaftLog {
    /** Approximates the heap use of an entry beyond its command. */
    private static final int ENTRY_OVERHEAD_BYTES = 96;

    private record Slot(Entry entry, long cumulativeBytes) {}

    /** Slot 0 holds only the term of the entry at {@code baseIndex}. */
    private final List<Slot> slots = new ArrayList<>();

    private final NavigableMap<Long, Configuration> configurations = new TreeMap<>();
    private long baseIndex;
    private long snapshotIndex;
    private long durableIndex;
    private long commitIndex;

    public RaftLog() {
        resetTo(0, 0);
    }

    /** Returns the index before the first available entry. */
    public long getBaseIndex() {
        return baseIndex;
    }

    public long getSnapshotIndex() {
        return snapshotIndex;
    }

    public long getCommitIndex() {
        return commitIndex;
    }

    public long getLastIndex() {
        return baseIndex + slots.size() - 1;
    }

    public Entry getEntry(long index) {
        return getSlot(index).entry();
    }

    public long getTerm(long index) {
        return getEntry(index).getTerm();
    }

    /** Returns the latest configuration, which takes effect without being committed (section 4.1). */
    public Configuration getConfiguration() {
        return getConfigurationAt(getLastIndex());
    }

    public Configuration getConfigurationAt(long index) {
        Map.Entry<Long, Configuration> latest = configurations.floorEntry(index);
        return latest == null ? Configuration.getDefaultInstance() : latest.getValue();
    }

    /** Returns the size of the available entries after {@code afterIndex} through {@code lastIndex}. */
    public long countBytes(long afterIndex, long lastIndex) {
        return getSlot(Math.max(lastIndex, baseIndex)).cumulativeBytes()
                - getSlot(Math.max(afterIndex, baseIndex)).cumulativeBytes();
    }

    public long appendEntry(Entry entry) {
        long previousBytes = getSlot(getLastIndex()).cumulativeBytes();
        slots.add(new Slot(entry, previousBytes + entry.getCommand().size() + ENTRY_OVERHEAD_BYTES));
        if (entry.hasConfiguration()) {
            configurations.put(getLastIndex(), entry.getConfiguration());
        }
        return getLastIndex();
    }

    /** Replays a stored batch. A batch that does not continue the log was written after a snapshot. */
    public void replayBatch(LogBatch batch) {
        commitIndex = 0;
        if (containsEntry(batch.getPreviousIndex(), batch.getPreviousTerm())) {
            truncateAfter(batch.getPreviousIndex());
        } else {
            resetTo(batch.getPreviousIndex(), batch.getPreviousTerm());
        }
        batch.getEntriesList().forEach(this::appendEntry);
        durableIndex = getLastIndex();
        commitIndex = batch.getCommitIndex();
    }

    /** Records a durable snapshot, and discards the whole log unless it contains the snapshot's last entry. */
    public void acceptSnapshot(SnapshotMetadata snapshot) {
        if (!containsEntry(snapshot.getIndex(), snapshot.getTerm())) {
            resetTo(snapshot.getIndex(), snapshot.getTerm());
        }
        snapshotIndex = snapshot.getIndex();
        configurations.headMap(snapshotIndex).clear();
        configurations.put(snapshotIndex, snapshot.getConfiguration());
        durableIndex = Math.max(durableIndex, snapshotIndex);
        commitThrough(snapshotIndex);
    }

    long getDurableIndex() {
        return durableIndex;
    }

    EntryId getLastId() {
        return new EntryId(getTerm(getLastIndex()), getLastIndex());
    }

    public long getConfigurationIndex() {
        return configurations.isEmpty() ? 0 : configurations.lastKey();
    }

    boolean containsEntry(long index, long term) {
        return index >= baseIndex && index <= getLastIndex() && getTerm(index) == term;
    }

    /** Returns the last index up to {@code maxIndex} with a term up to {@code maxTerm}, or else the base index. */
    long findLastIndex(long maxIndex, long maxTerm) {
        long index = Math.max(baseIndex, Math.min(maxIndex, getLastIndex()));
        while (index > baseIndex && getTerm(index) > maxTerm) {
            index--;
        }
        return index;
    }

    /** Returns the entries after {@code afterIndex}, ending with the one that reaches {@code targetBytes}. */
    List<Entry> listEntries(long afterIndex, long targetBytes) {
        List<Entry> entries = new ArrayList<>();
        for (long index = afterIndex; index < getLastIndex() && countBytes(afterIndex, index) < targetBytes; index++) {
            entries.add(getEntry(index + 1));
        }
        return entries;
    }

    void commitThrough(long index) {
        commitIndex = Math.max(commitIndex, index);
    }

    /** Has no effect if the entry was overwritten while it was being synced. */
    void markDurable(EntryId entryId) {
        if (containsEntry(entryId.index(), entryId.term())) {
            durableIndex = Math.max(durableIndex, entryId.index());
        }
    }

    void truncateAfter(long index) {
        if (index < commitIndex) {
            throw new IllegalStateException("Cannot truncate to index " + index + " below commitIndex " + commitIndex);
        }
        slots.subList(Math.toIntExact(index - baseIndex + 1), slots.size()).clear();
        configurations.tailMap(index, false).clear();
        durableIndex = Math.min(durableIndex, index);
    }

    /** Discards the entries that the snapshot covers, except the last {@code retainedBytes}. */
    void compactPrefix(long retainedBytes) {
        long newBaseIndex = baseIndex;
        while (countBytes(newBaseIndex, snapshotIndex) > retainedBytes) {
            newBaseIndex++;
        }
        Slot base = createBaseSlot(getTerm(newBaseIndex), getSlot(newBaseIndex).cumulativeBytes());
        slots.subList(0, Math.toIntExact(newBaseIndex - baseIndex)).clear();
        slots.set(0, base);
        baseIndex = newBaseIndex;
    }

    private void resetTo(long index, long term) {
        slots.clear();
        slots.add(createBaseSlot(term, 0));
        configurations.clear();
        baseIndex = index;
        durableIndex = index;
    }

    private Slot getSlot(long index) {
        return slots.get(Math.toIntExact(index - baseIndex));
    }

    private static Slot createBaseSlot(long term, long cumulativeBytes) {
        return new Slot(Entry.newBuilder().setTerm(term).build(), cumulativeBytes);
    }
}
