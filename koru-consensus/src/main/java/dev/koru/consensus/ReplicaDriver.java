package dev.koru.consensus;

import com.google.protobuf.ByteString;
import dev.koru.consensus.core.Compaction;
import dev.koru.consensus.core.Configurations;
import dev.koru.consensus.core.Leader;
import dev.koru.consensus.core.RaftLog;
import dev.koru.consensus.core.RaftNode;
import dev.koru.consensus.storage.GroupDirectory;
import dev.koru.consensus.transport.GroupTransport;
import dev.koru.consensus.wire.Entry;
import dev.koru.consensus.wire.MemberId;
import dev.koru.consensus.wire.RaftMessage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Connects a loaded {@link RaftNode} to its files, transport and state machine. Runs on the event loop. Each input
 * schedules one flush, which performs the work of all inputs before it.
 */
final class ReplicaDriver<R> {
    private final ReplicaContext context;
    private final GroupTransport transport;
    private final Consumer<LogStatus> statusConsumer;
    private final Consumer<String> haltListener;
    private final RaftNode node;
    private final StateMachine<R> stateMachine;
    private final Applier<R> applier;
    private final LogWriter logWriter;
    private final Snapshotter snapshotter;
    private long batchedIndex;
    private boolean isBatchIntervalRunning;
    private boolean hasTicked;
    private boolean hasArmedNotice;
    private boolean isApplyPaused;
    private boolean isFlushScheduled;
    private boolean isClosed;

    ReplicaDriver(
            ReplicaContext context,
            GroupDirectory.Content content,
            boolean hasDiscardedState,
            StateMachine<R> stateMachine,
            GroupTransport transport,
            Consumer<LogStatus> statusConsumer,
            Consumer<String> haltListener) {
        this.haltListener = haltListener;
        this.context = context;
        this.transport = transport;
        this.statusConsumer = statusConsumer;
        Compaction compaction = new Compaction(
                content.state().log(),
                context.options().snapshotIntervalBytes(),
                content.snapshots().getSnapshotBytes(),
                hasDiscardedState);
        this.node = new RaftNode(
                content.state(),
                compaction,
                transport.getAddresses()::attachAddresses,
                context.environment().createRandom());
        node.setReadyToVote(false);
        this.stateMachine = stateMachine;
        this.applier = new Applier<>(node, stateMachine, this::publishStatus);
        this.logWriter = new LogWriter(context, this::executeTask, node, content.segments());
        this.snapshotter = new Snapshotter(
                context,
                this::executeTask,
                node,
                content.snapshots(),
                stateMachine,
                applier,
                logWriter::releaseSegments,
                haltListener);
    }

    RaftNode getNode() {
        return node;
    }

    void installSnapshot(ParsedSnapshot snapshot) {
        applier.installSnapshot(snapshot);
    }

    @Nullable
    Leader getLeader() {
        return applier.getAnnouncedLeader();
    }

    List<ByteString> listUnappliedCommands() {
        RaftLog log = node.getLog();
        return LongStream.rangeClosed(
                        Math.max(applier.getAppliedPosition().index(), log.getSnapshotIndex()) + 1, log.getLastIndex())
                .mapToObj(log::getEntry)
                .filter(Entry::hasCommand)
                .map(Entry::getCommand)
                .toList();
    }

    boolean isOverloaded() {
        RaftLog log = node.getLog();
        long pendingBytes = log.countBytes(applier.getAppliedPosition().index(), log.getLastIndex());
        return pendingBytes >= context.options().maxPendingBytes()
                || node.getCompaction().isLogFull();
    }

    CompletableFuture<R> propose(Leader leader, ByteString command) {
        scheduleFlush();
        return applier.awaitResult(leader.appendCommand(command));
    }

    CompletableFuture<LogPosition> confirmLeadership(Leader leader) {
        scheduleFlush();
        return applier.awaitRound(leader.requestRound());
    }

    void setDelegating(Leader leader, boolean delegating) {
        scheduleFlush();
        leader.setDelegating(delegating);
    }

    void onMessage(RaftMessage message) {
        if (node.onMessage(message)) {
            if (message.hasChunkRequest()) {
                snapshotter.onChunkRequest(message.getSender(), message.getChunkRequest());
            } else if (message.hasSnapshotChunk()) {
                snapshotter.onChunk(message.getSnapshotChunk());
            } else if (message.hasStateResponse()) {
                transport
                        .getAddresses()
                        .learnAddresses(message.getStateResponse().getConfiguration());
            }
        }
        scheduleFlush();
    }

    void onTick() {
        transport.getAddresses().learnAddresses(node.getLog().getConfiguration());
        for (MemberId member : Configurations.listMembers(node.getLog().getConfiguration())) {
            if (!member.getNodeName().equals(context.nodeName())) {
                transport.keepConnected(member.getNodeName());
            }
        }
        transport.checkTimeouts();
        node.setReadyToVote(isLearnerReadyToVote());
        node.setSnapshotFailing(!snapshotter.getProblem().isEmpty());
        node.onTick();
        hasTicked = true;

        scheduleFlush();
    }

    /** Stops all activity. Tasks that are already on a worker still run, and their results are ignored. */
    void close() {
        isClosed = true;
        transport.armBusyNotice(Optional.empty());
        applier.endLeadership();
        logWriter.close();
    }

    private boolean isLearnerReadyToVote() {
        RaftLog log = node.getLog();
        return log.getConfiguration().getLearnersList().contains(node.getMemberId())
                && applier.getAppliedPosition().index() >= log.getConfigurationIndex()
                && stateMachine.isReadyToVote();
    }

    private void executeTask(Runnable task) {
        context.eventLoop().execute(() -> {
            if (!isClosed) {
                task.run();
                scheduleFlush();
            }
        });
    }

    void scheduleFlush() {
        if (!isFlushScheduled) {
            isFlushScheduled = true;
            context.eventLoop().execute(this::flush);
        }
    }

    private void flush() {
        isFlushScheduled = false;
        if (isClosed) {
            return;
        }
        if (hasTicked || hasArmedNotice != (node.getLeader() != null)) {
            // Only ticks send heartbeats, and a stream of tasks can delay them as one long task does.
            hasTicked = false;
            hasArmedNotice = node.getLeader() != null;
            transport.armBusyNotice(node.createBusyNotice());
        }
        startDueBatch();
        snapshotter.startDueWork();
        node.drainMessages(transport::sendMessage);
        try {
            applyDueBatch();
            publishStatus();
        } catch (UnreadableDataException e) {
            publishStatus();
            haltListener.accept(e.getMessage());
        }
    }

    /** An event loop runs its timers and reads its sockets only once it has no tasks, so a timer starts the next batch. */
    private void applyDueBatch() {
        applier.checkLeadership();
        if (!isApplyPaused && applier.applyBatch()) {
            isApplyPaused = true;
            context.eventLoop().schedule(Duration.ZERO, () -> {
                isApplyPaused = false;
                scheduleFlush();
            });
        }
    }

    private void startDueBatch() {
        if (isBatchIntervalRunning) {
            return;
        }
        logWriter.startDueWrite();
        Leader leader = node.getLeader();
        if (leader == null) {
            return;
        }
        leader.sendAppends();
        Duration interval = context.options().batchInterval();
        if (interval.isZero()) {
            leader.sendCommitIndex();
        } else if (batchedIndex != node.getLog().getLastIndex()) {
            batchedIndex = node.getLog().getLastIndex();
            isBatchIntervalRunning = true;
            context.eventLoop().schedule(interval, () -> {
                isBatchIntervalRunning = false;
                scheduleFlush();
            });
        }
    }

    private void publishStatus() {
        RaftLog log = node.getLog();
        List<LogStatus.Member> members = new ArrayList<>();
        for (MemberId member : Configurations.listMembers(log.getConfiguration())) {
            members.add(describeMember(member));
        }
        statusConsumer.accept(new LogStatus(
                getLeader() != null,
                node.getLeaderName(),
                node.getGeneration(),
                node.getTerm(),
                log.getLastIndex(),
                log.getTerm(log.getLastIndex()),
                log.getCommitIndex(),
                applier.getAppliedPosition().index(),
                log.getSnapshotIndex(),
                getParticipation(),
                node.listAwaitedNodes(),
                Collections.unmodifiableList(members),
                "",
                false,
                logWriter.getProblem().isEmpty() ? snapshotter.getProblem() : logWriter.getProblem()));
    }

    private LogStatus.Participation getParticipation() {
        if (!Configurations.isVoter(node.getLog().getConfiguration(), node.getMemberId())) {
            return LogStatus.Participation.JOINING;
        }
        return node.isRecovering() ? LogStatus.Participation.RECOVERING : LogStatus.Participation.ACTIVE;
    }

    private LogStatus.Member describeMember(MemberId member) {
        Leader leader = node.getLeader();
        return new LogStatus.Member(
                member.getNodeName(),
                member.getDiskId(),
                Configurations.isVoter(node.getLog().getConfiguration(), member),
                leader != null && leader.isHealthy(member),
                leader == null ? 0 : leader.getMatchIndex(member));
    }
}
