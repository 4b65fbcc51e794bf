package dev.koru.simulator.cluster;

import java.util.HashMap;
import java.util.Map;

/** Counts the terms by which Raft groups have advanced since each was first observed with a leader. Thread-safe. */
final class ElectionCounter {
    private final Map<Integer, Long> termsByGroup = new HashMap<>();
    private long electionCount;

    synchronized void observeTerm(int groupId, long term) {
        long previousTerm = termsByGroup.getOrDefault(groupId, term);
        if (term > 0 && term >= previousTerm) {
            electionCount += term - previousTerm;
            termsByGroup.put(groupId, term);
        }
    }

    synchronized long getCount() {
        return electionCount;
    }
}
