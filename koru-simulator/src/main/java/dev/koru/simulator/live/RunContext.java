package dev.koru.simulator.live;

import dev.koru.api.json.Json;
import dev.koru.api.report.ReportTotals;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.cluster.RolloutSuspender;
import dev.koru.protocol.Components;
import dev.koru.runtime.Cancellable;
import dev.koru.server.ClusterDirectory;
import dev.koru.simulator.cluster.ClusterProbe;
import dev.koru.simulator.cluster.RunClock;
import dev.koru.simulator.cluster.ServerUsage;
import dev.koru.simulator.cluster.WaitTimeoutException;
import dev.koru.simulator.fault.NodeFaults;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.fleet.Sampling;
import dev.koru.simulator.history.DecisionLog;
import dev.koru.simulator.history.History;
import dev.koru.simulator.history.HistoryChecker;
import dev.koru.simulator.history.Interval;
import dev.koru.simulator.measurement.LoadWindow;
import dev.koru.simulator.measurement.RobotLocator;
import dev.koru.simulator.measurement.RolloutMeasurer;
import dev.koru.simulator.measurement.RolloutRecord;
import dev.koru.simulator.measurement.RolloutResult;
import dev.koru.simulator.scenario.LiveRun;
import dev.koru.simulator.scenario.Scenario;
import dev.koru.simulator.wire.FleetCounters;
import dev.koru.simulator.wire.RobotHistory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The running parts of a live run, once the cluster serves and the workers can connect. */
record RunContext(
        FleetModel model,
        RunClock clock,
        BackgroundTasks tasks,
        RunErrors errors,
        Path workDirectory,
        ClusterDirectory clusterDirectory,
        Operator operator,
        RolloutSuspender suspender,
        WorkerPool workers,
        ClusterObserver observer,
        RolloutEvents events,
        Canaries canaries,
        ClusterProbe probe,
        ServerUsage usage,
        NodeFaults faults) {

    /** A window of load that is being measured. */
    interface OpenWindow {
        LoadWindow.Figures close() throws IOException;
    }

    LiveRun getSettings() {
        return model.getScenario().live();
    }

    /** Registers a model of {@code component}, a display name, starts its rollout, and returns the model's id. */
    long startRollout(String name, String modelName, String component, int drawIndex) throws IOException {
        Scenario.Rollout rollout = model.getScenario().rollout();
        long modelId =
                operator.registerModel(modelName, component, getSettings().modelSizeBytes(), false, workDirectory);
        Map<String, Object> fields = Map.of(
                "name", name,
                "model", modelName,
                "stages", rollout.stages(),
                "seed", Sampling.deriveSeed(model.getRunSeed(), "canaries", drawIndex),
                "allow_unwatched", rollout.allowUnwatched(),
                "warm_up_seconds", rollout.warmUpSeconds());
        operator.startRollout(Json.MAPPER.convertValue(fields, RolloutSpec.class));
        return modelId;
    }

    /** The top level of each robot's history is the measured component. Returns the others' names by digest. */
    Map<String, String> mapOtherComponents() {
        return operator.mapOtherComponents(
                model.getScenario().getMeasuredComponent().name());
    }

    DecisionLog createLog(History history) {
        return HistoryChecker.createLog(history, mapOtherComponents(), Components.MAIN);
    }

    OpenWindow openWindow() throws IOException {
        LoadWindow window = new LoadWindow(takeSample());
        Cancellable subscription = workers.addWindow(window);
        return () -> {
            subscription.cancel();
            return window.computeFigures(takeSample());
        };
    }

    /** Returns the history so far, with the robots' events from {@code sinceMillis} on. */
    History collectHistory(long sinceMillis, @Nullable Map<String, ReportTotals.RobotTotals> storedTotals)
            throws InterruptedException {
        long endMillis = clock.getMillis();
        Collection<RobotHistory> robots = workers.collectHistories(sinceMillis);
        List<Interval> majorityLosses = faults.listMajorityLosses();
        return new History(
                robots,
                operator.listCalls(),
                errors.retryRead(operator::completeLogReads),
                operator.listProgressReads(),
                Map.of(),
                majorityLosses,
                majorityLosses,
                storedTotals,
                endMillis);
    }

    List<RolloutResult> measureRollouts(List<RolloutRecord> rollouts, History history, DecisionLog log) {
        return RolloutMeasurer.measureRollouts(
                rollouts,
                history,
                log,
                new RobotLocator(model.getLayout(), workers.mapProcessNames()),
                clock::toMillis);
    }

    /** Waits until every robot whose link is up has its directive. */
    void waitUntilConnected() throws InterruptedException {
        if (!clock.waitUntil(() -> workers.sumCounters().getConnectingRobotCount() == 0, Duration.ofMinutes(5))) {
            throw new WaitTimeoutException(
                    workers.sumCounters().getConnectingRobotCount() + " robots have no connection after 5 minutes");
        }
        clock.printProgress("All reachable robots are connected");
    }

    /** Waits until at most 1% of the robots have a link but no recently acknowledged summary. */
    void waitUntilFresh() throws InterruptedException {
        if (!clock.waitUntil(
                () -> workers.sumCounters().getStaleRobotCount()
                        <= model.getLayout().getRobotCount() / 100,
                Duration.ofMinutes(5))) {
            throw new WaitTimeoutException(workers.sumCounters().getStaleRobotCount()
                    + " robots have no acknowledged summary after 5 minutes");
        }
    }

    /** Waits until no robot is draining its spool. Returns false if for two minutes that count stays the same, and the unacknowledged reports do not fall. */
    boolean waitUntilDrained() throws InterruptedException {
        for (long count = getDrainingCount(); count > 0; count = getDrainingCount()) {
            long previousCount = count;
            long previousBacklog = countUnacknowledgedReports();
            if (!clock.waitUntil(() -> getDrainingCount() != previousCount, Duration.ofMinutes(2))
                    && countUnacknowledgedReports() >= previousBacklog) {
                return false;
            }
        }
        return true;
    }

    private LoadWindow.Sample takeSample() throws IOException {
        Duration cpuTime = usage.measureCpuTime();
        return new LoadWindow.Sample(clock.getMillis(), workers.sumCounters(), cpuTime);
    }

    private long countUnacknowledgedReports() {
        FleetCounters counters = workers.sumCounters();
        return counters.getProducedReportCount() - counters.getAcknowledgedReportCount();
    }

    private long getDrainingCount() {
        return workers.sumCounters().getDrainingRobotCount();
    }
}
