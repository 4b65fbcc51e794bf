package dev.koru.simulator.live;

import dev.koru.api.ApiException;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.cluster.ClusterView;
import dev.koru.cluster.ControllerClient;
import dev.koru.cluster.NodeContext;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.StateCodec;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.MonitoredRollout;
import dev.koru.protocol.wire.Stamp;
import dev.koru.simulator.cluster.RunClock;
import dev.koru.simulator.fleet.FleetLayout;
import dev.koru.simulator.measurement.ReferenceGate;
import dev.koru.simulator.scenario.Action;
import dev.koru.simulator.wire.HealthSignal;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntToLongFunction;

/** Follows the committed view as a gateway does, to announce stage starts and to run the reference gate. */
final class ClusterObserver implements ControllerClient.Listener, WorkerPool.Listener, ReferenceGate.Listener {
    private final NodeContext context;

    /** The wire name of the measured component. */
    private final String component;

    private final KoruClient client;
    private final RolloutEvents events;
    private final Canaries canaries;
    private final RunClock clock;
    private final BackgroundTasks tasks;
    private final Executor gateThread;
    private final Executor stateThread;
    private final AtomicBoolean readQueued = new AtomicBoolean();
    private final ReferenceGate referenceGate;
    private Stamp followedStamp = Stamp.getDefaultInstance();

    /** Whether the reference gate lacks a change of the view. Confined to its thread. */
    private boolean stateOutdated;

    ClusterObserver(
            NodeContext context,
            FleetLayout layout,
            String component,
            KoruClient client,
            RolloutEvents events,
            Canaries canaries,
            RunClock clock,
            BackgroundTasks tasks) {
        this.context = context;
        this.component = component;
        this.events = events;
        this.client = client;
        this.canaries = canaries;
        this.clock = clock;
        this.tasks = tasks;
        gateThread = context.environment().createWorker("reference-gate");
        stateThread = context.environment().createWorker("reference-state");
        referenceGate = new ReferenceGate(layout, System.currentTimeMillis() - clock.getMillis(), this);
    }

    @Override
    public long getOnsetMillis(String rollout) {
        return events.getTime(rollout, Action.Trigger.HARM_ONSET).getNow(Long.MAX_VALUE);
    }

    @Override
    public void onAlarm(String rollout, long timeMillis, Evidence evidence) {
        events.getTime(rollout, Action.Trigger.EVIDENCE).complete(timeMillis);
        clock.printProgress(String.format(
                Locale.ROOT,
                "%s: the evidence crosses the threshold at %.2f s: %s of %s, %d events on canaries",
                rollout,
                timeMillis / 1e3,
                evidence.getRule(),
                evidence.getMetricName(),
                evidence.getCanary().getEventCount()));
    }

    /** See {@link ReferenceGate#getWithdrawalMillis}. */
    IntToLongFunction getWithdrawalMillis(String rollout) {
        return referenceGate.getWithdrawalMillis(rollout);
    }

    void start() {
        new ControllerClient(context, context.environment().createEventLoop("view"), this).start();
    }

    @Override
    public void onView(ClusterView view) {
        if (!view.stamp().equals(followedStamp)) {
            followedStamp = view.stamp();
            // The read does not wait for the reference gate, which may lag until the rollout has ended.
            if (!readQueued.getAndSet(true)) {
                CompletableFuture<Optional<ControllerState>> state = CompletableFuture.supplyAsync(
                        () -> {
                            readQueued.set(false);
                            return readState();
                        },
                        stateThread);
                gateThread.execute(() -> applyState(state.join()));
            }
        }
        for (MonitoredRollout rollout : view.rollouts().getRolloutsList()) {
            for (int stage = 1;
                    rollout.getComponent().equals(component) && stage <= rollout.getStageIndex() + 1;
                    stage++) {
                canaries.recordStage(rollout.getName(), stage, view, component);
                events.getTime(rollout.getName(), Action.Trigger.STAGE_START, stage)
                        .complete(clock.getMillis());
            }
        }
    }

    @Override
    public void onSignals(List<HealthSignal> signals, long watermarkMillis) {
        gateThread.execute(() -> {
            if (stateOutdated) {
                applyState(readState());
            }
            referenceGate.addSignals(signals, watermarkMillis);
        });
    }

    /** Blocks until the reference gate has processed the signals that have arrived. */
    void waitForReferenceGate() throws InterruptedException {
        CountDownLatch processed = new CountDownLatch(1);
        gateThread.execute(processed::countDown);
        processed.await();
    }

    @Override
    public void onWorkerLost(String reason) {
        tasks.failRun(new IllegalStateException("lost a robot worker: " + reason));
    }

    /** Only a backup has the gate's draws. Returns empty if the controllers are unavailable. */
    private Optional<ControllerState> readState() {
        try {
            return Optional.of(
                    StateCodec.readState(new ByteArrayInputStream(client.call(ClusterEndpoints.CREATE_BACKUP))));
        } catch (ApiException e) {
            clock.printProgress("The reference gate cannot read the cluster's state: " + e.getMessage());
        } catch (IOException e) {
            tasks.failRun(e);
        }
        return Optional.empty();
    }

    /** Without a state, the next signals try again. */
    private void applyState(Optional<ControllerState> state) {
        stateOutdated = state.isEmpty();
        try {
            if (state.isPresent()) {
                referenceGate.applyState(ComponentStates.selectComponent(state.get(), component));
            }
        } catch (IOException e) {
            tasks.failRun(e);
        }
    }
}
