package dev.koru.consensus;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One replica of a Raft group. Call it only on the event loop of the group, except {@link #getStatus}. Futures complete
 * on that event loop; a refusal can be complete on return.
 *
 * @param <R> the result of a command
 */
public interface ReplicatedLog<R> {
    int MAX_COMMAND_BYTES = 16 << 20;

    /**
     * Appends {@code command} on the leader. The future completes once the entry is durable on a majority and applied
     * here. It fails with {@link RefusedException} if the command will never be applied, and with
     * {@link OutcomeUnknownException} if leadership ended first.
     */
    CompletableFuture<R> propose(ByteString command);

    /**
     * Confirms leadership with a round of heartbeats that starts after this call (read-index). Concurrent calls share a
     * round. The future completes with the last applied position, which includes every entry that was committed before
     * the call, or fails with {@link RefusedException}.
     */
    CompletableFuture<LogPosition> confirmLeadership();

    /**
     * Declares which nodes should be the voters. While this replica leads, it adds missing nodes as learners, promotes
     * them once they have caught up, and then removes the others. The value is neither stored nor replicated, so set it
     * on every replica. Without a value the set of nodes stays unchanged.
     */
    void setDesiredNodes(List<String> nodeNames);

    /**
     * Sets whether the election timeout is as long as after the longest pause of a leader, 900 to 1,200 ms. The first long pause then
     * causes no election, and the failover of a silent leader takes 600 ms longer. The value is neither stored nor replicated.
     */
    void setPauseTolerance(boolean enabled);

    /**
     * Starts a leadership transfer. Proposals are refused until it succeeds or an election timeout elapses.
     *
     * @return false if this replica is not the leader or {@code nodeName} is not another active, reachable voter
     */
    boolean transferLeadership(String nodeName);

    /**
     * Lets this replica count toward majorities without satisfying the restart rule. Only an operator may request this:
     * if the disk was replaced by an older copy, committed entries can be lost.
     *
     * @param witnessed an entry that is known to be committed. The replica supports no candidate of its generation without it.
     */
    void overrideRestartRule(LogPosition witnessed);

    /** Like the other overload, for a group whose entries no other process sees. */
    default void overrideRestartRule() {
        overrideRestartRule(new LogPosition(0, 0, 0));
    }

    /**
     * Renames the files to {@code discarded-*} and rejoins as a new member, if this replica's generation is below {@code
     * generation}. Only an operator may request this: entries that the later generation lacks are lost.
     */
    void rejoinGroup(long generation);

    /** Returns the commands in this replica's log that it has not applied, in order. They may or may not be committed. */
    List<ByteString> listUnappliedCommands();

    /** Returns how long this replica has run since it last led or heard from a leader. Its own pauses do not count. */
    Duration getLeaderSilence();

    /**
     * Tells the followers whether to take over the leader's work outside the log, until the next call or the end of the term. It
     * does nothing unless this replica leads.
     */
    void setDelegating(boolean delegating);

    /** Returns the leader's last known argument of {@link #setDelegating}, or false on the leader itself. */
    boolean isLeaderDelegating();

    /** Returns the latest status. Thread-safe. */
    LogStatus getStatus();
}
