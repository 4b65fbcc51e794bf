package dev.koru.simulator.live;

import dev.koru.api.report.HistoryRow;
import dev.koru.cluster.ClusterView;
import dev.koru.cluster.ControllerClient;
import dev.koru.cluster.NodeContext;
import dev.koru.protocol.wire.MonitoredRollout;
import dev.koru.simulator.cluster.RunClock;
import dev.koru.simulator.fleet.FleetLayout;
import dev.koru.simulator.measurement.ReferenceGate;
import dev.koru.simulator.scenario.Action;
import dev.koru.simulator.wire.HealthSignal;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Executor;

/** Follows the committed view as a gateway does, to announce stage starts and to run the reference gate. */
final class ClusterObserver implements ControllerClient.Listener, WorkerPool.Listener {
    private final NodeContext context;
    private final RolloutEvents events;
    private final Canaries canaries;
    private final RunClock clock;
    private final BackgroundTasks tasks;
    private final Executor gateThread;
    private final ReferenceGate referenceGate;

    ClusterObserver(
            NodeContext context,
            FleetLayout layout,
            List<HistoryRow> history,
            RolloutEvents events,
            Canaries canaries,
            RunClock clock,
            BackgroundTasks tasks) {
        this.context = context;
        this.events = events;
        this.canaries = canaries;
        this.clock = clock;
        this.tasks = tasks;
        gateThread = context.environment().createWorker("reference-gate");
        referenceGate = new ReferenceGate(layout, history, (rollout, timeMillis, evidenceSummary) -> {
            events.getTime(rollout, Action.Trigger.EVIDENCE).complete(timeMillis);
            clock.printProgress(String.format(
                    Locale.ROOT,
                    "%s: the evidence crosses the threshold at %.2f s: %s",
                    rollout,
                    timeMillis / 1e3,
                    evidenceSummary));
        });
    }

    void start() {
        new ControllerClient(context, context.environment().createEventLoop("view"), this).start();
    }

    @Override
    public void onView(ClusterView view) {
        gateThread.execute(() -> referenceGate.applyView(view));
        for (MonitoredRollout rollout : view.rollouts().getRolloutsList()) {
            for (int stage = 1; stage <= rollout.getStageIndex() + 1; stage++) {
                canaries.recordStage(rollout.getName(), stage, view);
                events.getTime(rollout.getName(), Action.Trigger.STAGE_START, stage)
                        .complete(clock.getMillis());
            }
        }
    }

    @Override
    public void onSignals(List<HealthSignal> signals, long watermarkMillis) {
        gateThread.execute(() -> referenceGate.addSignals(signals, watermarkMillis));
    }

    @Override
    public void onWorkerLost(String reason) {
        tasks.failRun(new IllegalStateException("lost a robot worker: " + reason));
    }
}
