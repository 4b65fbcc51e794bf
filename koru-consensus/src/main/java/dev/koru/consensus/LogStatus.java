package dev.koru.consensus;

import java.util.List;
import java.util.Optional;

/**
 * One replica's view of its group. It can be stale, so use it for routing and display, never for fencing.
 *
 * @param isLeader true between {@link StateMachine#onLeadershipGained} and {@link StateMachine#onLeadershipLost}
 * @param awaitedNodes the peers that a {@link Participation#RECOVERING} replica has not heard from
 * @param haltReason why a {@link Participation#HALTED} replica has stopped; empty otherwise
 * @param isLoading whether the replica is reading its files for the first time, so that the other values are unknown
 * @param storageProblem why the replica cannot read or write its log or its snapshots; empty if it can
 */
public record LogStatus(
        boolean isLeader,
        Optional<String> leaderName,
        long generation,
        long term,
        long lastIndex,
        long lastTerm,
        long commitIndex,
        long appliedIndex,
        long snapshotIndex,
        Participation participation,
        List<String> awaitedNodes,
        List<Member> members,
        String haltReason,
        boolean isLoading,
        String storageProblem) {

    /** The start of the halt reason of a superseded replica. The later generation follows it. */
    public static final String SUPERSEDED_REASON = "a member was restored or recovered into generation ";

    /** Whether a replica counts toward majorities. */
    public enum Participation {
        /** It is not a voter: it waits to be added, catches up as a learner, or was removed. */
        JOINING,
        /** It is a voter that has restarted and has not satisfied the restart rule yet. */
        RECOVERING,
        ACTIVE,
        /** It cannot read its log, or a later generation has superseded it. It keeps its files and needs an operator. */
        HALTED
    }

    /**
     * A member in the latest configuration. A node appears twice while a new disk replaces its previous one.
     *
     * @param isHealthy whether the member responds and is not recovering; always false unless this replica leads
     * @param matchIndex the last index that is durable on the member; always 0 unless this replica leads
     */
    public record Member(String nodeName, long diskId, boolean isVoter, boolean isHealthy, long matchIndex) {}

    /** Returns the sorted node names of the voters. */
    public List<String> getVoterNames() {
        return members.stream()
                .filter(Member::isVoter)
                .map(Member::nodeName)
                .distinct()
                .sorted()
                .toList();
    }
}
