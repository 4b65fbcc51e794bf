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

    void confirmReports(long durableSequence) {
        Map.Entry<Long, Long> newest = reportCountsBySequence.floorEntry(durableSequence);
        if (newest != null) {
            client.send(new ControlResponse.Saved(newest.getValue()));
            reportCountsBySequence.headMap(durableSequence, true).clear();
        }
    }
}
