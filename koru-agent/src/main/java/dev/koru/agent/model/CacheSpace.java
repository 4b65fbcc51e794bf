package dev.koru.agent.model;

import dev.koru.runtime.EventLoop;
import dev.koru.transfer.ModelDownloader;
import dev.koru.transfer.ModelStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Keeps a site cache within its capacity and its disk. It evicts the least recently requested files, and never one that a
 * robot is reading: a new file waits instead, so a demand above the capacity cannot make the cache thrash. Thread-safe.
 */
final class CacheSpace implements ModelDownloader.SpaceAllocator {
    /** Longer than any delay between the requests of a robot that waits for a file. */
    private static final long IN_USE_MILLIS = 8000;

    record Usage(int fileCount, long sizeBytes, long capacityBytes, long evictedBytes) {}

    private static final class Entry {
        private long sizeBytes;
        private long requestMillis = Long.MIN_VALUE;
        private boolean growing;
    }

    private final ModelStore store;
    private final EventLoop clock;
    private final long capacityBytes;

    /** The least recently requested file first. */
    private final Map<String, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

    /** The admitted files that may not have their whole size on the disk yet. */
    private final Map<String, Entry> growingEntries = new LinkedHashMap<>();

    private long totalBytes;
    private long evictedBytes;

    /** Reads the sizes of the stored files, and therefore blocks. {@code savedOrder} has the least recently used first. */
    CacheSpace(ModelStore store, EventLoop clock, OptionalLong capacityBytes, List<String> savedOrder)
            throws IOException {
        this.store = store;
        this.clock = clock;
        for (String digest : store.listDigests()) {
            Entry entry = new Entry();
            entry.sizeBytes = store.findSize(digest).orElse(0) + store.getDownloadSize(digest);
            entries.put(digest, entry);
            totalBytes += entry.sizeBytes;
        }
        this.capacityBytes = capacityBytes.orElse((totalBytes + store.getAvailableBytes()) / 2);
        savedOrder.forEach(this::findEntry);
    }

    synchronized void recordRequest(String digest) {
        findEntry(digest).ifPresent(entry -> entry.requestMillis = clock.getTimeMillis());
    }

    /** Returns the least recently requested file first. */
    synchronized List<String> listDigests() {
        return List.copyOf(entries.keySet());
    }

    synchronized Usage getUsage() {
        return new Usage(entries.size(), totalBytes, capacityBytes, evictedBytes);
    }

    /** One thread calls it at a time. */
    @Override
    public boolean tryAllocateSpace(String digest, long sizeBytes) throws IOException {
        long diskShortfallBytes = store.countMissingBytes(digest, sizeBytes) - store.getAvailableBytes();
        for (Map.Entry<String, Entry> other : listGrowingEntries(digest).entrySet()) {
            long missingBytes = store.countMissingBytes(other.getKey(), other.getValue().sizeBytes);
            other.getValue().growing = missingBytes > 0;
            diskShortfallBytes += missingBytes;
        }
        Optional<List<String>> victims = admitFile(digest, sizeBytes, diskShortfallBytes);
        for (String victim : victims.orElse(List.of())) {
            store.deleteModel(victim);
        }
        return victims.isPresent();
    }

    private synchronized Map<String, Entry> listGrowingEntries(String excludedDigest) {
        growingEntries.values().removeIf(entry -> !entry.growing);
        Map<String, Entry> others = new LinkedHashMap<>(growingEntries);
        others.remove(excludedDigest);
        return others;
    }

    /** Returns the files to delete, or empty if those that are not in use are too few. */
    private synchronized Optional<List<String>> admitFile(String digest, long sizeBytes, long diskShortfallBytes)
            throws IOException {
        Entry admitted = findEntry(digest).orElseGet(Entry::new);
        long otherBytes = totalBytes - admitted.sizeBytes;
        long shortfallBytes = Math.max(diskShortfallBytes, otherBytes + sizeBytes - capacityBytes);
        if (shortfallBytes > otherBytes) {
            throw new IOException("the file has " + sizeBytes + " bytes, more than the cache or its disk can hold");
        }
        List<String> victims = new ArrayList<>();
        long freedBytes = 0;
        for (Map.Entry<String, Entry> candidate : entries.entrySet()) {
            if (freedBytes >= shortfallBytes) {
                break;
            }
            if (candidate.getKey().equals(digest)
                    || candidate.getValue().requestMillis > clock.getTimeMillis() - IN_USE_MILLIS) {
                return Optional.empty();
            }
            victims.add(candidate.getKey());
            freedBytes += candidate.getValue().sizeBytes;
        }
        if (freedBytes < shortfallBytes) {
            return Optional.empty();
        }
        victims.forEach(entries::remove);
        victims.forEach(growingEntries::remove);
        evictedBytes += freedBytes;
        totalBytes = otherBytes - freedBytes + sizeBytes;
        admitted.sizeBytes = sizeBytes;
        admitted.requestMillis = clock.getTimeMillis();
        admitted.growing = true;
        entries.put(digest, admitted);
        growingEntries.put(digest, admitted);
        return Optional.of(victims);
    }

    /** Makes the entry the most recently used one. */
    private Optional<Entry> findEntry(String digest) {
        return Optional.ofNullable(entries.get(digest));
    }
}
