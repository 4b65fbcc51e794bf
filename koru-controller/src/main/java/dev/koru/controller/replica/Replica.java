package dev.koru.controller.replica;

import com.google.protobuf.ByteString;
import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.cluster.NodeContext;
import dev.koru.consensus.LogOptions;
import dev.koru.consensus.LogPosition;
import dev.koru.consensus.LogStatus;
import dev.koru.consensus.RaftHost;
import dev.koru.consensus.ReplicatedLog;
import dev.koru.controller.policy.Policies;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Origin;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.Disk;
import dev.koru.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's replica of the decision log. Unless a method is marked thread-safe, call it on the event loop. Futures
 * complete there, and fail with {@link ApiException}.
 */
public final class Replica {
    public static final String GROUP_NAME = "controller";
    private static final String DIRECTORY_NAME = "controller";
    private static final Duration CATCH_UP_CHECK_PERIOD = Duration.ofMillis(100);

    /** Three heartbeats. Followers that act while they have a leader would raise the rate of false rollbacks by a third. */
    private static final Duration LEADER_LOSS_TIMEOUT = Duration.ofMillis(150);
    /** After a leader has failed, other nodes report it as reachable for less than this. */
    private static final Duration ISOLATION_TIMEOUT = Duration.ofSeconds(5);
    /** A partition publishes at least once a second. */
    private static final long LEADERLESS_COUNTS_VALIDITY_MILLIS = 3000;

    /** How long a heartbeat from a later generation blocks mutations. */
    private static final long LATER_GENERATION_TIMEOUT_MILLIS = 3000;

    /** Four heartbeats. */
    private static final long LATER_LEADER_TIMEOUT_MILLIS = 1000;

    private final NodeContext context;
    private final EventLoop eventLoop;
    private final DecisionStateMachine stateMachine = new DecisionStateMachine(new Events());
    private final Proposer proposer;
    private final List<Consumer<ControllerState>> listeners = new ArrayList<>();

    private final Reverter reverter;
    private Runnable leadershipListener = () -> {};
    private Consumer<ControllerState> storedStateListener = state -> {};
    private Stamp newestViewStamp = Stamp.getDefaultInstance();
    private boolean storedStateOffered;
    private volatile long laterLeaderEndMillis = Long.MIN_VALUE;
    private @Nullable ReplicatedLog<Optional<ApiException>> openLog;
    private Stamp publishedStamp = Stamp.getDefaultInstance();
    private List<String> desiredNodeNames = List.of();
    private long laterGeneration;
    private long laterGenerationEndMillis = Long.MIN_VALUE;
    /** The view of a node that reaches a leader, until counts arrive that no leader gets. */
    private Stamp leaderViewStamp = Stamp.getDefaultInstance();
    /** The newest view that does not list this replica. */
    private Stamp removalStamp = Stamp.getDefaultInstance();

    private long leaderlessCountsUntilMillis = Long.MIN_VALUE;
    private boolean leader;

    private volatile boolean caughtUp;

    public Replica(NodeContext context, EventLoop eventLoop) {
        this.context = context;
        this.eventLoop = eventLoop;
        proposer = new Proposer(this::appendCommand, eventLoop);
        reverter = new Reverter(context, this);
    }

    /** Opens the group. Call it from any thread, after the listeners are added and before any other use. */
    public void start(RaftHost host) {
        eventLoop.execute(() -> {
            openLog = host.openGroup(GROUP_NAME, eventLoop, stateMachine, LogOptions.DEFAULT);
            eventLoop.scheduleRepeating(CATCH_UP_CHECK_PERIOD, this::publishState);
            reverter.start();
        });
    }

    public static Disk openLogDirectory(Disk nodeDisk) throws IOException {
        return nodeDisk.openDirectory(DIRECTORY_NAME);
    }

    /** Passes committed states to {@code listener} once the replica has caught up. Intermediate states can be skipped. */
    public void addListener(Consumer<ControllerState> listener) {
        listeners.add(listener);
    }

    /** Passes the state of the log to {@code listener} if this replica has restarted, and gets counts that no leader gets. */
    public void setStoredStateListener(Consumer<ControllerState> listener) {
        storedStateListener = listener;
    }

    /** Runs {@code listener} whenever this replica becomes the leader, before it confirms a grant. */
    public void setLeadershipListener(Runnable listener) {
        leadershipListener = listener;
    }

    /**
     * Returns whether this replica leads, acts for the leader, has counts that it lacks, or has lost contact with it. One
     * that was removed, or that is cut off while a majority has moved on, would judge an outdated stage.
     */
    public boolean mayActOnAlarm() {
        if (leader || isLeaderDelegating()) {
            return true;
        }
        if (Stamps.isOlder(getState().getStamp(), removalStamp)) {
            return false;
        }
        if (receivesLeaderlessCounts()) {
            return caughtUp ? desiredNodeNames.contains(context.nodeName()) : storedStateOffered;
        }
        Duration silence = getLeaderSilence();
        return silence.compareTo(LEADER_LOSS_TIMEOUT) >= 0
                && desiredNodeNames.contains(context.nodeName())
                && (silence.compareTo(ISOLATION_TIMEOUT) < 0
                        || !Stamps.isOlder(getState().getStamp(), leaderViewStamp));
    }

    private boolean receivesLeaderlessCounts() {
        return eventLoop.getTimeMillis() < leaderlessCountsUntilMillis;
    }

    /** Records that another node reaches a leader, and has the view at {@code stamp}. */
    public void recordLeaderView(Stamp stamp) {
        if (Stamps.isOlder(getState().getStamp(), stamp) && !receivesLeaderlessCounts()) {
            leaderViewStamp = stamp;
        }
        long generation = getLogStatus().generation();
        if (generation > 0 && stamp.getGeneration() > generation) {
            laterLeaderEndMillis = eventLoop.getTimeMillis() + LATER_LEADER_TIMEOUT_MILLIS;
        }
    }

    /** Returns whether this replica has no leader, while another node reaches one and follows a restore or recovery that the log lacks. Thread-safe. */
    public boolean hasRunningSuccessor() {
        return eventLoop.getTimeMillis() < laterLeaderEndMillis
                && getLogStatus().leaderName().isEmpty();
    }

    /** Records that the view at {@code stamp} does not list this replica. No leader sends it its removal if it was cut off then. */
    public void recordRemoval(Stamp stamp) {
        removalStamp = Stamps.isOlder(removalStamp, stamp) ? stamp : removalStamp;
    }

    /** Records counts from a node that reaches no leader. No leader can act on them, so this replica must, however outdated. */
    public void recordLeaderlessCounts() {
        leaderlessCountsUntilMillis = eventLoop.getTimeMillis() + LEADERLESS_COUNTS_VALIDITY_MILLIS;
        leaderViewStamp = Stamp.getDefaultInstance();
        if (!caughtUp && !storedStateOffered && mayJudgeStoredState()) {
            storedStateOffered = true;
            storedStateListener.accept(getState());
        }
    }

    /** Returns whether no leader is to be expected soon, and no node has seen an entry that the log lacks. The disk may be old. */
    private boolean mayJudgeStoredState() {
        LogStatus log = getLogStatus();
        return log.leaderName().isEmpty()
                && getLeaderSilence().compareTo(ISOLATION_TIMEOUT) >= 0
                && log.appliedIndex() >= log.commitIndex()
                && newestViewStamp.getGeneration() == log.generation()
                && newestViewStamp.getEpoch() <= log.lastTerm()
                && newestViewStamp.getIndex() <= log.lastIndex()
                && getState().getTopology().getNodesList().stream()
                        .anyMatch(node -> node.getController() && node.getName().equals(context.nodeName()));
    }

    /** Does nothing unless this replica leads, and {@code nodeName} is another active voter. */
    public void transferLeadership(String nodeName) {
        getLog().transferLeadership(nodeName);
    }

    /** Sets whether the followers act on their alarms. It does nothing unless this replica leads. */
    public void setDelegating(boolean delegating) {
        getLog().setDelegating(delegating);
    }

    /** Returns false on the leader itself. */
    public boolean isLeaderDelegating() {
        return getLog().isLeaderDelegating();
    }

    public Reverter getReverter() {
        return reverter;
    }

    /**
     * Sends a rollback or recall to the robots at once, and has whichever replica leads save it. Returns the first state that
     * has settled the order, however long that takes. Equal commands share one order, also between replicas.
     */
    public CompletableFuture<ControllerState> revert(Command command) {
        try {
            return reverter.issueOrder(command)
                    .map(issued -> issued.pending().settlement())
                    .orElseGet(() -> propose(command));
        } catch (ApiException e) {
            return CompletableFuture.failedFuture(e);
        }
    }

    /** Thread-safe. */
    public EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Returns the applied state, which can be stale. Thread-safe. */
    public ControllerState getState() {
        return stateMachine.getState();
    }

    public LogStatus getLogStatus() {
        return getLog().getStatus();
    }

    /** Returns whether the replica has reached a leader's commit index since this process started. Thread-safe. */
    public boolean hasCaughtUp() {
        return caughtUp;
    }

    /** Returns the local belief, which is no basis for fencing. */
    public boolean isLeader() {
        return leader;
    }

    /** Returns whether a proposal would be appended now, as opposed to being held or refused. */
    public boolean canAppend() {
        return leader && !proposer.isTakingOver();
    }

    public Duration getTakeoverWait() {
        return Proposer.computeExpiryWait(getState().getGrantBound());
    }

    public Duration getLeaderSilence() {
        return getLog().getLeaderSilence();
    }

    public void overrideRestartRule(Stamp witnessed) {
        getLog().overrideRestartRule(
                        new LogPosition(witnessed.getGeneration(), witnessed.getEpoch(), witnessed.getIndex()));
    }

    /** Records the stamp of a node's view. It halts nothing, because a copy of a node can send it from anywhere. */
    public void observeView(Stamp stamp) {
        newestViewStamp = Stamps.isOlder(newestViewStamp, stamp) ? stamp : newestViewStamp;
        if (stamp.getGeneration() > getState().getStamp().getGeneration()) {
            laterGeneration = stamp.getGeneration();
            laterGenerationEndMillis = eventLoop.getTimeMillis() + LATER_GENERATION_TIMEOUT_MILLIS;
        }
    }

    public void rejoinGroup(long generation) {
        getLog().rejoinGroup(generation);
    }

    /** Saves {@code command}, and returns a state that includes it and that the listeners have received. */
    public CompletableFuture<ControllerState> propose(Command command) {
        return proposer.propose(command).handle((rejection, failure) -> {
            checkFailure(failure);
            if (rejection.isPresent()) {
                throw rejection.get();
            }
            return publishState();
        });
    }

    /** Like {@link #propose}, but confirms the quorum first, so that an isolated leader refuses without appending. */
    public CompletableFuture<ControllerState> confirmAndPropose(Command command) {
        return confirmState().thenCompose(state -> {
            if (laterGeneration > state.getStamp().getGeneration()
                    && eventLoop.getTimeMillis() < laterGenerationEndMillis) {
                throw new ApiException(
                        ErrorCode.UNAVAILABLE,
                        "a node follows the later generation %d, and would ignore this change; see 'koru cluster status'"
                                .formatted(laterGeneration));
            }
            Policies.checkCommand(state, command);
            return propose(command);
        });
    }

    /** Returns a state that includes every entry committed before this call, after the listeners have received it. */
    public CompletableFuture<ControllerState> confirmState() {
        return getLog().confirmLeadership().handle((position, failure) -> {
            checkFailure(failure);
            return publishState();
        });
    }

    /** Like {@link #confirmState}, but first waits for pending rollbacks and freezes, so that no grant races with one. */
    public CompletableFuture<ControllerState> confirmStateForGrants() {
        return proposer.awaitRestrictions().thenCompose(finished -> confirmState());
    }

    List<ByteString> listUnappliedCommands() {
        return getLog().listUnappliedCommands();
    }

    private CompletableFuture<Optional<ApiException>> appendCommand(Command command) {
        Origin.Builder origin = command.getOrigin().toBuilder()
                .setEpochMillis(context.environment().getWallTime().toEpochMilli());
        return getLog().propose(command.toBuilder().setOrigin(origin).build().toByteString());
    }

    private ReplicatedLog<Optional<ApiException>> getLog() {
        return Objects.requireNonNull(openLog, "the replica is not started");
    }

    private void checkFailure(@Nullable Throwable failure) {
        if (failure != null) {
            throw LogFailures.toApiException(failure, getLog().getStatus(), context);
        }
    }

    /** Returns the applied state, after passing it to the listeners if they have not received it. */
    public ControllerState publishState() {
        ControllerState state = stateMachine.getState();
        caughtUp = caughtUp || leader || isCurrent(state, getLog().getStatus());
        if (caughtUp && !state.getStamp().equals(publishedStamp)) {
            publishedStamp = state.getStamp();
            adoptTopology(state);
            listeners.forEach(listener -> listener.accept(state));
        }
        reverter.settleOrders(state);
        return state;
    }

    private static boolean isCurrent(ControllerState state, LogStatus status) {
        return status.participation() == LogStatus.Participation.ACTIVE
                && status.leaderName().isPresent()
                && state.getStamp().getEpoch() == status.term()
                && state.getStamp().getIndex() >= status.commitIndex();
    }

    private void adoptTopology(ControllerState state) {
        context.directory().update(state.getStamp(), state.getTopology());
        context.trust().acceptSettings(state.getSettings());
        List<String> nodeNames = context.directory().getNodeNames(Topology.Node::getController);
        if (!nodeNames.equals(desiredNodeNames)) {
            desiredNodeNames = nodeNames;
            getLog().setDesiredNodes(nodeNames);
        }
    }

    private final class Events implements DecisionStateMachine.Listener {
        @Override
        public void onEntryApplied() {
            eventLoop.execute(Replica.this::publishState);
        }

        @Override
        public void onLeadershipChanged(boolean isLeader) {
            leader = isLeader;
            if (isLeader) {
                proposer.beginTakeover(getState().getGrantBound());
                publishState();
                leadershipListener.run();
                eventLoop.execute(reverter::repeatOrders);
            } else {
                proposer.cancelTakeover();
            }
        }
    }
}
