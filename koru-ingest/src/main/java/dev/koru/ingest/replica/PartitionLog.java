package dev.koru.ingest.replica;

import dev.koru.consensus.LogPosition;
import dev.koru.consensus.LogStatus;
import dev.koru.consensus.ReplicatedLog;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.ingest.state.ApplyResult;
import dev.koru.ingest.state.EntryParser;
import dev.koru.ingest.state.PartitionQueries;
import dev.koru.ingest.state.PartitionStateMachine;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.Batch;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A partition's replicated log together with its clock and its applied state. */
final class PartitionLog {
    private static final long MAX_IDLE_MILLIS = 500;

    private final ReplicaContext context;
    private final PartitionStateMachine stateMachine;
    private final ReplicatedLog<ApplyResult> group;

    private final ProposalWindow window;
    private final EntryParser validator = new EntryParser();
    private LogClock clock;
    private long clockGeneration;
    private long clockTerm;
    private long lastProposalMillis;
    private boolean leader;

    PartitionLog(ReplicaContext context, PartitionStateMachine stateMachine) {
        this.context = context;
        this.stateMachine = stateMachine;
        lastProposalMillis = context.eventLoop().getTimeMillis();
        clock = new LogClock(lastProposalMillis);
        window = new ProposalWindow(context.eventLoop());
        group = context.services()
                .raftHost()
                .openGroup(
                        context.getGroupName(),
                        context.eventLoop(),
                        stateMachine,
                        context.services().logOptions());
    }

    ReplicatedLog<ApplyResult> getGroup() {
        return group;
    }

    PartitionQueries getState() {
        return stateMachine.getQueries();
    }

    LogPosition getPosition() {
        return stateMachine.getPosition();
    }

    boolean isLeader() {
        return leader;
    }

    void setLeader(boolean leader) {
        this.leader = leader;
    }

    /** Returns true if this replica's snapshot or log may hold anything but the log clock, committed or not. */
    boolean mayHaveData() {
        return getState().getConfiguration().hasInventory()
                // A halted replica does not list its entries. The next attempt at a split can halt an empty one.
                || (group.getStatus().participation() == LogStatus.Participation.HALTED
                        && !stateMachine.isSupersededWithoutChanges())
                || group.listUnappliedCommands().stream().anyMatch(EntryParser::hasBody);
    }

    long getClockMillis() {
        return clock.getClockMillis(context.eventLoop().getTimeMillis());
    }

    void onStateChanged() {
        long nowMillis = context.eventLoop().getTimeMillis();
        long stateMillis = getState().getClockMillis();
        if (getPosition().generation() != clockGeneration) {
            // A recovery can set the clock back, and the time of the discarded log would expire every report.
            clockGeneration = getPosition().generation();
            clock = new LogClock(nowMillis);
        }
        long term = getPosition().term();
        if (term != clockTerm && term == group.getStatus().term()) {
            clockTerm = term;
            if (!leader) {
                // The clock of a leader that has restarted is behind. An earlier extrapolation would make it jump at
                // this replica's election.
                clock = new LogClock(nowMillis);
            }
        }
        // The state of a new partition jumps to the clock of its parent.
        clock.observeEntry(leader ? Math.max(stateMillis, clock.getClockMillis(nowMillis)) : stateMillis, nowMillis);
    }

    CompletableFuture<ApplyResult> proposeEntry(PartitionEntry.Builder entry) {
        return stampAndPropose(entry.setSealThresholdBytes(context.services().segmentBytes()));
    }

    /** Proposes {@code batch} in the next replication round, with its age at that time. */
    CompletableFuture<ApplyResult> proposeBatch(
            Batch batch, long arrivalMillis, Function<Batch, PartitionEntry.Builder> toEntry) {
        CompletableFuture<Batch> released = new CompletableFuture<>();
        window.submitProposal(
                batch.getBody().size(), batch.getUrgent(), () -> released.complete(updateAge(batch, arrivalMillis)));
        return released.thenApply(toEntry).thenCompose(this::proposeEntry);
    }

    /** Seals the open segment, whatever its size. */
    CompletableFuture<ApplyResult> proposeSeal() {
        return stampAndPropose(PartitionEntry.newBuilder().setSealThresholdBytes(0));
    }

    /**
     * In the largest fleets, a rollout's first statuses can cause a collection pause that exceeds the shortest election timeout. Slower
     * failovers and rounds delay no rollback there, because the counters bypass the partition.
     */
    void adaptToFleetSize() {
        context.services().controllers().findView().ifPresent(view -> {
            boolean largeFleet = RobotLimits.permitsDoublePeriod(view.fleet().getRobotNamesCount(), view.settings());
            group.setPauseTolerance(largeFleet);
            window.setLargeFleet(largeFleet);
        });
    }

    /** Keeps gateway timeouts and retention running while no gateway sends batches. */
    void advanceIdleClock() {
        if (context.eventLoop().getTimeMillis() - lastProposalMillis >= MAX_IDLE_MILLIS) {
            proposeEntry(PartitionEntry.newBuilder());
        }
    }

    /** Returns {@code batch} with the time since {@code arrivalMillis} added to its age. */
    Batch updateAge(Batch batch, long arrivalMillis) {
        long ageMillis = Integer.toUnsignedLong(batch.getAgeMillis())
                + context.eventLoop().getTimeMillis()
                - arrivalMillis;
        return batch.toBuilder()
                .setAgeMillis((int) Math.min(ageMillis, Integer.MAX_VALUE))
                .build();
    }

    /** The future fails with {@link IllegalArgumentException}, and nothing is proposed, if {@code entry} is invalid. */
    private CompletableFuture<ApplyResult> stampAndPropose(PartitionEntry.Builder entry) {
        lastProposalMillis = context.eventLoop().getTimeMillis();
        Instant wallTime = context.services().context().environment().getWallTime();
        PartitionEntry stamped = entry.setFeatureLevel(getFeatureLevel())
                .setClockMillis(getClockMillis())
                .setEpochMillis(wallTime.toEpochMilli())
                .build();
        try {
            validator.validateEntry(stamped);
        } catch (IllegalArgumentException e) {
            return CompletableFuture.failedFuture(e);
        }
        return group.propose(stamped.toByteString());
    }

    /** The first entry after the controllers have raised their level raises that of the partition. */
    private int getFeatureLevel() {
        return Math.max(
                Math.max(FeatureLevels.MIN_WRITTEN, getState().getFeatureLevel()),
                context.services()
                        .controllers()
                        .findView()
                        .map(view -> FeatureLevels.getCommittedLevel(view.settings()))
                        .orElse(FeatureLevels.FIRST));
    }
}
