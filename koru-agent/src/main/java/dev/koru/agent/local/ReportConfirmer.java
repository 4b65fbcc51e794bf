package dev.koru.agent.local;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Tells one client how many of its reports are durable. Confined to the agent's event loop. */
final class ReportConfirmer {
    /** Beyond it the oldest entry is dropped. The counts are cumulative, so a later entry confirms its reports. */
    private static final int MAX_PENDING_ENTRIES = 4096;

    private final SocketClient client;
    private final NavigableMap<Long, Long> reportCountsBySequence = new TreeMap<>();
    private long reportCount;
    private int unsavedGapCount;

    ReportConfirmer(SocketClient client) {
        this.client = client;
    }

    /** Adds reports, the last of which the agent numbered {@code lastSequence}. */
    void addReports(int addedCount, long lastSequence) {
        reportCount += addedCount;
        reportCountsBySequence.put(lastSequence, reportCount);
        if (reportCountsBySequence.size() > MAX_PENDING_ENTRIES) {
            reportCountsBySequence.pollFirstEntry();
        }
    }

    /** Adds a gap that has no sequence numbers of the agent. Nothing is confirmed until the result runs, once the gap is durable. */
    Runnable addNumberedGap(int addedCount, long lastSequence) {
        unsavedGapCount++;
        addReports(addedCount, lastSequence);
        return () -> {
            unsavedGapCount--;
            confirmReports(lastSequence);
        };
    }

    void confirmReports(long durableSequence) {
        Map.Entry<Long, Long> newest = reportCountsBySequence.floorEntry(durableSequence);
        if (newest != null && unsavedGapCount == 0) {
            client.send(new ControlResponse.Saved(newest.getValue()));
            reportCountsBySequence.headMap(durableSequence, true).clear();
        }
    }
}
