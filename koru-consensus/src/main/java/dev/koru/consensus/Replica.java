package dev.koru.consensus;

import com.google.protobuf.ByteString;
import dev.koru.consensus.core.Leader;
import dev.koru.consensus.core.Ticks;
import dev.koru.consensus.transport.GroupTransport;
import dev.koru.consensus.transport.HostTransport;
import dev.koru.consensus.transport.MessageReceiver;
import dev.koru.consensus.wire.RaftMessage;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.Disk;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The life cycle of one replica. It refuses requests while it loads and after it has halted. */
final class Replica<R> implements ReplicatedLog<R>, MessageReceiver {
    private static final Logger LOG = LoggerFactory.getLogger(Replica.class);
    private static final Duration LOAD_RETRY_DELAY = Duration.ofSeconds(2);
    private static final long WAIT_WARNING_TICKS = Duration.ofSeconds(10).dividedBy(Ticks.PERIOD);
    /**
     * After this many failed loads in a row on an otherwise working disk, the files count as corrupt if a leader can supply their
     * content. The errors of a whole disk can end, and a new member could not catch up before that.
     */
    private static final int MAX_LOAD_FAILURES = 10;

    private static final LogStatus UNLOADED_STATUS = createUnloadedStatus("");

    private final ReplicaContext context;
    private final StateMachine<R> stateMachine;
    private final ReplicaLoader loader;
    private final GroupTransport transport;
    private final Cancellable tickTimer;
    private volatile LogStatus status = UNLOADED_STATUS;
    private @Nullable ReplicaDriver<R> driver;
    private List<String> desiredNodes = List.of();
    private boolean toleratesPauses;
    private int waitingTickCount;
    private @Nullable LogPosition overridePosition;
    /** Positive while a superseded replica applies its log, which it does without ticks or messages before it halts. */
    private long supersedingGeneration;

    private int loadFailureCount;
    private boolean hasHeardLeaderSinceFailure;
    private boolean hasDiscardedUnreadableFiles;
    private boolean isClosed;

    Replica(ReplicaContext context, StateMachine<R> stateMachine, Disk hostDirectory, HostTransport hostTransport) {
        this.context = context;
        this.stateMachine = stateMachine;
        this.loader = new ReplicaLoader(context, hostDirectory, stateMachine);
        this.transport = hostTransport.openGroup(context.groupName(), context.eventLoop(), this);
        this.tickTimer = context.eventLoop().scheduleRepeating(Ticks.PERIOD, this::onTick);
    }

    @Override
    public CompletableFuture<R> propose(ByteString command) {
        if (command.size() > MAX_COMMAND_BYTES) {
            return refuseRequest(
                    RefusedException.Reason.TOO_LARGE,
                    "accepts commands of at most %d bytes, not %d".formatted(MAX_COMMAND_BYTES, command.size()));
        }
        Leader leader = getLeader();
        if (driver == null || leader == null) {
            return refuseAsFollower();
        }
        if (leader.isTransferring()) {
            return refuseRequest(RefusedException.Reason.NOT_LEADER, "is transferring leadership");
        }
        if (driver.isOverloaded()) {
            return refuseRequest(
                    RefusedException.Reason.OVERLOADED, "has too many entries that await a commit or a snapshot");
        }
        return driver.propose(leader, command);
    }

    @Override
    public CompletableFuture<LogPosition> confirmLeadership() {
        Leader leader = getLeader();
        return driver == null || leader == null ? refuseAsFollower() : driver.confirmLeadership(leader);
    }

    @Override
    public void setPauseTolerance(boolean enabled) {
        toleratesPauses = enabled;
        applySettings();
    }

    @Override
    public void setDesiredNodes(List<String> nodeNames) {
        if (nodeNames.isEmpty()) {
            throw new IllegalArgumentException("nodeNames of group " + context.groupName() + " must not be empty");
        }
        desiredNodes = List.copyOf(nodeNames);
        applySettings();
    }

    @Override
    public boolean transferLeadership(String nodeName) {
        Leader leader = getLeader();
        return leader != null
                && leader.startTransfer(voter -> voter.getNodeName().equals(nodeName));
    }

    @Override
    public void overrideRestartRule(LogPosition witnessed) {
        overridePosition = witnessed;
        applySettings();
    }

    @Override
    public void rejoinGroup(long generation) {
        if (!isClosed && status.generation() != 0 && status.generation() < generation) {
            LOG.warn(
                    "Group {} rejoins in generation {}. Its files of generation {} are renamed to discarded-*",
                    context.groupName(),
                    generation,
                    status.generation());
            stopDriver(() -> loadFiles(true, true));
        }
    }

    @Override
    public List<ByteString> listUnappliedCommands() {
        return driver == null ? List.of() : driver.listUnappliedCommands();
    }

    @Override
    public Duration getLeaderSilence() {
        return Ticks.PERIOD.multipliedBy(driver == null ? 0 : driver.getNode().countTicksSinceLeaderContact());
    }

    @Override
    public void setDelegating(boolean delegating) {
        Leader leader = getLeader();
        if (driver != null && leader != null) {
            driver.setDelegating(leader, delegating);
        }
    }

    @Override
    public boolean isLeaderDelegating() {
        return driver != null && driver.getNode().isLeaderDelegating();
    }

    @Override
    public LogStatus getStatus() {
        return status;
    }

    @Override
    public void onMessage(RaftMessage message) {
        if (driver == null) {
            hasHeardLeaderSinceFailure |= message.hasHeartbeat();
            return;
        }
        if (driver.getNode().isSupersededBy(message)) {
            haltAsSuperseded(Math.max(supersedingGeneration, message.getGeneration()));
        } else if (supersedingGeneration == 0) {
            driver.onMessage(message);
        }
    }

    @Override
    public void onPeerDisconnected(String nodeName) {
        if (driver != null) {
            driver.getNode().onPeerDisconnected(nodeName);
        }
    }

    ReplicaContext getContext() {
        return context;
    }

    void start() {
        context.logWorker().execute(() -> loadFiles(false, false));
    }

    /** Stops for good. {@code continuation} runs on the log worker after the last write. */
    void close(Runnable continuation) {
        isClosed = true;
        tickTimer.cancel();
        transport.close();
        stopDriver(continuation);
    }

    private void haltAsSuperseded(long generation) {
        stateMachine.onSuperseded(listUnappliedCommands());
        haltReplica(LogStatus.SUPERSEDED_REASON + generation, () -> loader.saveSupersedingGeneration(generation));
    }

    private void haltReplica(String reason) {
        haltReplica(reason, () -> {});
    }

    private void haltReplica(String reason, Runnable continuation) {
        LOG.error(
                "The replica of group {} has halted and keeps its files: {}. See 'koru cluster status'",
                context.groupName(),
                reason);
        LogStatus last = status;
        stopDriver(continuation);
        status = new LogStatus(
                false,
                Optional.empty(),
                last.generation(),
                last.term(),
                last.lastIndex(),
                last.lastTerm(),
                last.commitIndex(),
                last.appliedIndex(),
                last.snapshotIndex(),
                LogStatus.Participation.HALTED,
                List.of(),
                last.members(),
                reason,
                false,
                "");
        context.eventLoop().execute(stateMachine::onLeaderChanged);
    }

    private void stopDriver(Runnable continuation) {
        ReplicaDriver<R> stoppedDriver = driver;
        driver = null;
        if (stoppedDriver != null) {
            stoppedDriver.close();
        }
        status = UNLOADED_STATUS;
        context.snapshotWorker().execute(() -> context.logWorker().execute(continuation));
    }

    private void loadFiles(boolean shouldDiscardFiles, boolean hasDiscardedState) {
        try {
            ReplicaLoader.Result result = loader.loadReplica(shouldDiscardFiles);
            context.eventLoop().execute(() -> startDriver(result, hasDiscardedState));
        } catch (UnreadableDataException e) {
            context.eventLoop().execute(() -> haltReplica(String.valueOf(e.getMessage())));
        } catch (IOException e) {
            LOG.error("Cannot load group {}, retrying: {}", context.groupName(), e.toString());
            boolean isDiskWorking = loader.probeDisk();
            context.eventLoop().execute(() -> {
                status = createUnloadedStatus("the log cannot be loaded: " + e);
                loadFailureCount = isDiskWorking ? loadFailureCount + 1 : 0;
                hasHeardLeaderSinceFailure = false;
                context.eventLoop().schedule(LOAD_RETRY_DELAY, () -> retryLoad(hasDiscardedState));
            });
        }
    }

    /** A leader has every committed entry. Without one, the unreadable files may be the last copy. */
    private void retryLoad(boolean hasDiscardedState) {
        if (isClosed) {
            return;
        }
        boolean isUnreadable =
                loadFailureCount >= MAX_LOAD_FAILURES && hasHeardLeaderSinceFailure && !hasDiscardedUnreadableFiles;
        if (isUnreadable) {
            LOG.error(
                    "Group {} is unreadable. Its files are renamed to discarded-*, and it rejoins as a new member",
                    context.groupName());
            hasDiscardedUnreadableFiles = true;
        }
        context.logWorker().execute(() -> loadFiles(hasDiscardedState || isUnreadable, hasDiscardedState));
    }

    private static LogStatus createUnloadedStatus(String storageProblem) {
        return new LogStatus(
                false,
                Optional.empty(),
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                LogStatus.Participation.JOINING,
                List.of(),
                List.of(),
                "",
                storageProblem.isEmpty(),
                storageProblem);
    }

    private void startDriver(ReplicaLoader.Result result, boolean hasDiscardedState) {
        ReplicaDriver<R> startedDriver = new ReplicaDriver<>(
                context,
                result.content(),
                hasDiscardedState,
                stateMachine,
                transport,
                this::updateStatus,
                this::haltReplica);
        if (isClosed) {
            startedDriver.close();
            return;
        }
        driver = startedDriver;
        loadFailureCount = 0;
        applySettings();
        result.snapshot().ifPresent(startedDriver::installSnapshot);
        boolean isSuperseded =
                result.supersedingGeneration() > result.content().state().generation();
        supersedingGeneration = isSuperseded ? result.supersedingGeneration() : 0;
        if (isSuperseded) {
            startedDriver.scheduleFlush();
        }
    }

    private void applySettings() {
        if (driver != null) {
            driver.getNode().setDesiredNodes(desiredNodes);
            driver.getNode().setPauseTolerance(toleratesPauses);
            if (overridePosition != null) {
                boolean isComparable =
                        overridePosition.generation() == driver.getNode().getGeneration();
                driver.getNode()
                        .overrideRestartRule(
                                isComparable ? overridePosition.term() : 0,
                                isComparable ? overridePosition.index() : 0);
            }
        }
    }

    private void updateStatus(LogStatus next) {
        if (next.leaderName().isPresent() && !next.leaderName().equals(status.leaderName())) {
            LOG.info("Node {} leads group {} in term {}", next.leaderName().get(), context.groupName(), next.term());
        }
        status = next;
    }

    private void onTick() {
        if (driver != null && supersedingGeneration == 0) {
            driver.onTick();
        } else if (driver != null && status.generation() != 0 && status.appliedIndex() >= status.commitIndex()) {
            haltAsSuperseded(supersedingGeneration);
        }
        boolean isEmpty = driver != null && status.generation() == 0;
        waitingTickCount =
                isEmpty || status.participation() == LogStatus.Participation.RECOVERING ? waitingTickCount + 1 : 0;
        if (waitingTickCount == WAIT_WARNING_TICKS) {
            waitingTickCount = 0;
            if (isEmpty) {
                LOG.warn(
                        "Group {} has no data here and waits for a leader. If the cluster is new, stop each node and run 'koru node format' on it",
                        context.groupName());
            } else {
                LOG.warn(
                        "Group {} restarted here and needs nodes {} before it counts toward a majority",
                        context.groupName(),
                        status.awaitedNodes());
            }
        }
    }

    private @Nullable Leader getLeader() {
        return driver == null ? null : driver.getLeader();
    }

    private <T> CompletableFuture<T> refuseAsFollower() {
        return refuseRequest(RefusedException.Reason.NOT_LEADER, "is not the leader");
    }

    private <T> CompletableFuture<T> refuseRequest(RefusedException.Reason reason, String description) {
        return CompletableFuture.failedFuture(new RefusedException(
                reason, "Node " + context.nodeName() + " of group " + context.groupName() + " " + description));
    }
}
