package dev.koru.controller.gate;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.rollout.Explanation;
import dev.koru.cluster.NodeContext;
import dev.koru.controller.peer.Futures;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.StartRollout;
import dev.koru.controller.proto.StepRollout;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.Rollouts;
import dev.koru.count.ComponentCounts;
import dev.koru.count.proto.CountUpdate;
import dev.koru.gate.state.ConcurrentRollouts;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.CounterBatch;
import dev.koru.protocol.wire.CounterReceipt;
import dev.koru.protocol.wire.NodeHeartbeat;
import dev.koru.protocol.wire.PartitionUpdate;
import dev.koru.protocol.wire.SitePlan;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Keeps a gate for each active or watched rollout. Followers run the tests too, so a new leader already has the evidence.
 * Call it on the replica's event loop. The gates have their own, because a draw over 60,000 cohorts outlasts an election
 * timeout. Futures complete there.
 */
public final class GateRunner {
    /** The gates also run whenever counts arrive. */
    private static final Duration REVIEW_PERIOD = Duration.ofMillis(50);

    private static final long MAX_HEARTBEAT_AGE_MILLIS = 250;

    private final GateInputs inputs;
    private final Map<Long, RolloutDriver> drivers = new LinkedHashMap<>();
    private final AtomicBoolean reviewScheduled = new AtomicBoolean();
    private final Replica replica;
    private final PartitionTracker partitions;
    private final EventLoop gateLoop;
    private final RollbackWarmUp warmUp;
    private final CounterReceiver counterReceiver;
    private final ReadPartitions readPartitions;
    private final UpdateQueue updates;
    private ControllerState adoptedState = ControllerState.getDefaultInstance();
    private boolean stageAdopted;

    public GateRunner(NodeContext context, Replica replica, PartitionTracker partitions) {
        Environment environment = context.environment();
        warmUp = new RollbackWarmUp(context);
        this.replica = replica;
        this.partitions = partitions;
        gateLoop = environment.createEventLoop("controller-gate");
        inputs = new GateInputs(
                environment,
                new ReplicaAccess(replica, gateLoop),
                new AlarmDelegation(replica, gateLoop, this::adoptState),
                new GateClock(environment, gateLoop),
                environment.createRandom(),
                new ComponentCounts(),
                new ConcurrentRollouts(),
                new PartitionTracker(gateLoop));
        counterReceiver = new CounterReceiver(inputs, gateLoop);
        readPartitions = new ReadPartitions(gateLoop);
        updates = new UpdateQueue(environment.createEventLoop("controller-counts"), gateLoop, this::applyCounts);
    }

    /** Thread-safe. */
    public void start() {
        replica.getEventLoop().scheduleRepeating(REVIEW_PERIOD, () -> {
            inputs.delegation().releaseState();
            inputs.replica().captureRole();
            scheduleReview();
        });
    }

    public void onState(ControllerState state) {
        inputs.delegation().offerState(state);
    }

    /** Applies {@code update}, which was sent at {@code sentTimeMillis} on this process's clock. */
    public void acceptUpdate(PartitionUpdate update, long sentTimeMillis) {
        long dataTimeMillis = sentTimeMillis - Integer.toUnsignedLong(update.getDataAgeMillis());
        partitions.recordUpdate(update, dataTimeMillis);
        inputs.replica().captureRole();
        updates.addUpdate(update, sentTimeMillis, dataTimeMillis);
    }

    /** Returns whether the gates are so far behind that the partitions must pause their updates. */
    public boolean isCongested() {
        return updates.isCongested();
    }

    /** Applies a gateway's {@code batch} without using the replica's event loop, and then passes on the receipt. Thread-safe. */
    public void acceptCounters(
            String gatewayName, CounterBatch batch, long sentTimeMillis, Consumer<CounterReceipt> receiptConsumer) {
        gateLoop.execute(() -> {
            receiptConsumer.accept(counterReceiver.acceptBatch(gatewayName, batch, sentTimeMillis));
            if (batch.getCountersCount() > 0) {
                scheduleReview();
            }
        });
    }

    /** Applies {@code reader} to the counts that the gates read, on their event loop. Thread-safe. */
    public <T> CompletableFuture<T> readCounts(Function<ComponentCounts, T> reader) {
        return CompletableFuture.supplyAsync(() -> reader.apply(inputs.counts()), gateLoop);
    }

    /** Returns the partitions whose current counts the gates have not judged. */
    public List<Integer> listUnreadPartitionIds(int partitionCount) {
        return readPartitions.listUnreadPartitionIds(partitionCount);
    }

    /** Reads the clock of a node's machine from {@code heartbeat}, unless a delay has made {@code sentTimeMillis} inexact. */
    public void acceptHeartbeat(String nodeName, NodeHeartbeat heartbeat, long sentTimeMillis) {
        if (heartbeat.hasClockId()
                && replica.getEventLoop().getTimeMillis() - sentTimeMillis <= MAX_HEARTBEAT_AGE_MILLIS) {
            CountUpdate.ReferenceClock reading = CountUpdate.ReferenceClock.newBuilder()
                    .setId(heartbeat.getClockId())
                    .setTimeMillis(heartbeat.getClockMillis())
                    .build();
            gateLoop.execute(() -> observeReference(GateClock.SourceKind.NODE, nodeName, reading, sentTimeMillis));
        }
    }

    /** Returns the command that starts the planned {@code rollout} with its first draw. Saves nothing. */
    public CompletableFuture<StartRollout.Builder> prepareStart(RolloutRecord rollout) {
        ControllerState state = replica.publishState();
        return CompletableFuture.supplyAsync(
                () -> {
                    inputs.delegation().beginStageStart();
                    adoptState(state);
                    try (RolloutGate gate =
                            new RolloutGate(inputs, ComponentStates.selectComponent(state, rollout), rollout)) {
                        return StartRollout.newBuilder()
                                .setFirstStep(inputs.clock().addRecord(gate.drawFirstStage()))
                                .setRollout(rollout.toBuilder()
                                        .setGateTimeMillis(inputs.clock().getTimeMillis()));
                    }
                },
                gateLoop);
    }

    /** Returns the step of an operator's advance, whatever the holds. The caller must propose it at once. */
    public CompletableFuture<StepRollout.Builder> prepareAdvance(RolloutRecord rollout) {
        return Futures.startOn(
                gateLoop,
                () -> Optional.ofNullable(drivers.get(rollout.getId()))
                        .orElseThrow(() -> ApiException.conflict("rollout '" + rollout.getName() + "' has ended"))
                        .prepareAdvance());
    }

    /** Returns the current verdict of each active or watched rollout that matches {@code filter}, by id. */
    public CompletableFuture<Map<Long, Explanation>> explainRollouts(
            ControllerState state, Predicate<RolloutRecord> filter, boolean withEvidence) {
        return CompletableFuture.supplyAsync(
                () -> {
                    Map<Long, Explanation> explanations = new HashMap<>();
                    for (RolloutRecord rollout : state.getRolloutsList()) {
                        RolloutDriver driver = drivers.get(rollout.getId());
                        if (driver != null && filter.test(rollout)) {
                            explanations.put(
                                    rollout.getId(), driver.getExplainer().explainVerdict(withEvidence));
                        }
                    }
                    return explanations;
                },
                gateLoop);
    }

    /** Returns the monitored models of a site with their baselines. It fails while a gate of {@code state} has yet to load. Thread-safe. */
    public CompletableFuture<List<SitePlan.Watch>> describeSite(ControllerState state, int siteId) {
        return CompletableFuture.supplyAsync(
                () -> Rollouts.listMonitored(state).stream()
                        .flatMap(rollout -> Optional.ofNullable(drivers.get(rollout.getId()))
                                .flatMap(driver -> driver.describeSite(siteId))
                                .orElseThrow(() -> new ApiException(
                                        ErrorCode.UNAVAILABLE,
                                        "the gate of rollout '" + rollout.getName() + "' is loading"))
                                .stream())
                        .toList(),
                gateLoop);
    }

    private void adoptState(ControllerState state) {
        List<RolloutRecord> rollouts = Rollouts.listMonitored(state);
        Set<Long> endedIds = new HashSet<>(drivers.keySet());
        rollouts.forEach(rollout -> endedIds.remove(rollout.getId()));
        endedIds.stream().map(drivers::remove).forEach(RolloutDriver::close);
        applyCorrection(inputs.clock().synchronizeTime(rollouts));
        adoptedState = state;
        counterReceiver.setState(state);
        boolean periodDoubled = RobotLimits.permitsDoublePeriod(
                state.getInventory().getTable().getRobotNamesCount(), state.getSettings());
        inputs.counts()
                .forEach(
                        counts -> counts.setUnreportedMillis(periodDoubled ? RobotLimits.DOUBLE_PERIOD_MILLIS / 2 : 0));
        for (RolloutRecord rollout : rollouts) {
            RolloutDriver driver = drivers.get(rollout.getId());
            stageAdopted |= driver == null || driver.getStageIndex() != rollout.getStageIndex();
            ControllerState scoped = ComponentStates.selectComponent(state, rollout);
            drivers.computeIfAbsent(
                            rollout.getId(), id -> new RolloutDriver(inputs, new RolloutGate(inputs, scoped, rollout)))
                    .onState(scoped, rollout);
            warmUp.startOnce(state, rollout, inputs.clock());
        }
        warmUp.observeFleet(state);
    }

    private void applyCounts(UpdateQueue.Entry entry) {
        PartitionUpdate update = entry.update();
        CountUpdate counts = entry.counts();
        if (counts.hasReferenceClock()) {
            observeReference(
                    GateClock.SourceKind.PARTITION,
                    Integer.toString(update.getPartitionId()),
                    counts.getReferenceClock(),
                    entry.sentTimeMillis());
        }
        boolean reopensGates = inputs.counts().replacesProvisionalCounts(counts);
        if (reopensGates) {
            closeGates();
        }
        inputs.counts()
                .applyUpdate(
                        update.getPartitionId(),
                        update.getGeneration(),
                        counts,
                        inputs.clock().getTimeMillis(),
                        gateLoop.getTimeMillis() - entry.sentTimeMillis());
        inputs.partitions().recordUpdate(update, entry.dataTimeMillis());
        if (reopensGates) {
            adoptState(adoptedState);
        }
        scheduleReview();
    }

    private void observeReference(
            GateClock.SourceKind kind, String sourceName, CountUpdate.ReferenceClock reading, long sentTimeMillis) {
        if (applyCorrection(inputs.clock().observeReference(kind, sourceName, reading, sentTimeMillis))) {
            adoptState(adoptedState);
        }
    }

    /** Returns whether the gates have been closed. */
    private boolean applyCorrection(long correctionMillis) {
        inputs.counts().forEach(counts -> {
            counts.setSkippedMillis(inputs.clock().getSkippedMillis());
            counts.setUnverifiedMillis(inputs.clock().getUnverifiedMillis());
        });
        if (correctionMillis != 0) {
            inputs.counts().forEach(counts -> counts.shiftClock(correctionMillis));
            closeGates();
            inputs.rollouts().removeClosedGates();
        }
        return correctionMillis != 0;
    }

    private void closeGates() {
        drivers.values().forEach(RolloutDriver::close);
        drivers.clear();
    }

    private void scheduleReview() {
        if (!reviewScheduled.getAndSet(true)) {
            gateLoop.execute(() -> {
                reviewScheduled.set(false);
                counterReceiver.updateGauges();
                drivers.values().forEach(RolloutDriver::reviewRollout);
                readPartitions.recordReview(inputs.partitions().listFreshPartitionIds());
                if (stageAdopted) {
                    stageAdopted = false;
                    inputs.delegation().finishStageStart();
                }
            });
        }
    }
}
