package dev.koru.simulator.live;

import dev.koru.server.ClusterDirectory;
import dev.koru.simulator.cluster.RunClock;
import dev.koru.simulator.cluster.Workspace;
import dev.koru.simulator.fault.LinkProxy;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.history.History;
import dev.koru.simulator.measurement.DisruptionTracker;
import dev.koru.simulator.measurement.LoadWindow;
import dev.koru.simulator.measurement.PhaseTable;
import dev.koru.simulator.measurement.RolloutRecord;
import dev.koru.simulator.measurement.RolloutResult;
import dev.koru.simulator.scenario.Checks;
import dev.koru.simulator.scenario.LiveRun;
import dev.koru.simulator.scenario.ScenarioLoader;
import dev.koru.simulator.wire.CoordinatorMessage;
import dev.koru.simulator.wire.FleetCounters;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Runs one scenario and checks its history. Create, use and close it on one thread, once per JVM. */
public final class LiveRunner implements Closeable {
    private static final Duration WORKER_TIMEOUT = Duration.ofMinutes(10);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration PROGRESS_PERIOD = Duration.ofSeconds(5);
    private static final Duration SAMPLE_PERIOD = Duration.ofMillis(100);

    private final RunOptions options;
    private final FleetModel model;
    private final RunClock clock;
    private final Workspace workspace;
    private final BackgroundTasks tasks = new BackgroundTasks();
    private final LinkProxy proxy = new LinkProxy();
    /** Cleared before the robots stop reporting, which makes them stale. */
    private volatile boolean tracking = true;

    /**
     * The result of a run.
     *
     * @param timeline the harm onsets, alarms and decisions in time order, as lines of text
     */
    public record Report(RunResult result, List<String> timeline, ClusterDirectory clusterDirectory) {}

    public LiveRunner(RunOptions options, Consumer<String> progressOutput) throws IOException {
        this.options = options;
        model = FleetModel.create(ScenarioLoader.parse(options.scenarioYaml()), options.seed());
        LiveLimits.checkScenario(model.getScenario());
        if (options.workerCount() != null) {
            Checks.requireRange(
                    "--workers", options.workerCount(), 1, model.getLayout().getRobotCount());
        }
        Checks.require(
                options.listenAddress() == null || options.clusterDirectory() != null,
                "--listen requires --cluster-directory");
        Checks.require(
                options.clusterDirectory() == null
                        || !model.getScenario().live().hasNodeFaults(),
                "the scenario has node faults, which require a cluster that the simulator starts; omit --cluster-directory");
        clock = new RunClock(progressOutput);
        workspace = Workspace.create(options.workDirectory(), tasks::close);
    }

    /** Runs the scenario. The cluster and the robots stay up until {@link #close}. */
    public Report runScenario() throws IOException {
        try {
            Report report = runRollouts(
                    new RunSetup(options, model, clock, tasks, workspace.getDirectory(), proxy).createContext());
            if (!report.result().passed()) {
                retainLogs();
            }
            return report;
        } catch (IOException | InterruptedException | RuntimeException e) {
            retainLogs();
            throw new CompletionException(tasks.findFailure().orElse(e));
        } finally {

            tasks.close();
        }
    }

    @Override
    public void close() throws IOException {
        workspace.close();
        proxy.close();
    }

    private Report runRollouts(RunContext context) throws IOException, InterruptedException {
        long connectMillis = connectRobots(context);
        LiveRun settings = context.getSettings();
        LoadFigures figures = new LoadFigures();
        List<RolloutRecord> rollouts = new ArrayList<>();
        Thread.sleep(settings.warmUp().toMillis());
        RunContext.OpenWindow window = context.openWindow();
        DisruptionTracker disruptions = trackDisruptions(context);
        new BackgroundRollouts(context).startRollouts();
        Thread.sleep(model.getScenario().getMeasuredComponent().start().toMillis());
        int rolloutCount = settings.repeat() * settings.releases().size();
        for (int number = 1; number <= rolloutCount; number++) {
            RolloutRun run = new RolloutRun(
                    context,
                    figures,
                    settings.releases().get((number - 1) % settings.releases().size()),
                    number);
            context.errors().tryTask(run.getName(), () -> runRollout(context, run, rollouts));
            if (clock.getMillis() + settings.warmUp().toMillis()
                    > settings.startDeadline().toMillis()) {
                clock.printProgress("No further rollout starts, because of live.start_deadline");
                break;
            }
            if (number == rolloutCount || run.isActive()) {
                break; // A cohort cannot be a canary of two rollouts.
            }
            Thread.sleep(settings.warmUp().toMillis());
        }
        LoadWindow.Figures overallLoad = window.close();
        clock.waitUntil(() -> !disruptions.isDisrupted(), RECOVERY_TIMEOUT);
        tracking = false;
        return new RunEvaluator(
                        context, options, rollouts, figures, overallLoad, disruptions.listDisruptions(), connectMillis)
                .evaluateRun();
    }

    private void runRollout(RunContext context, RolloutRun run, List<RolloutRecord> rollouts)
            throws IOException, InterruptedException {
        long startMillis = clock.getMillis();
        RolloutRecord rollout = run.runRollout();
        rollouts.add(rollout);
        if (context.faults().getFaultCount() > 0) {
            context.probe().waitUntilHealthy();
        }
        if (rollout.outcome() == LiveRun.Outcome.ROLLED_BACK) {
            tasks.start(() -> context.errors()
                    .tryTask(rollout.name() + ": measuring", () -> printRevertTimes(context, rollout, startMillis)));
        }
    }

    private DisruptionTracker trackDisruptions(RunContext context) {
        DisruptionTracker tracker = new DisruptionTracker(
                model.getLayout().getRobotCount(),
                disruption -> clock.printProgress(
                        "Disruption from " + disruption.startMs() + " ms: " + disruption.describe()));
        tasks.startRepeating(SAMPLE_PERIOD, () -> {
            if (tracking) {
                tracker.addSample(
                        clock.getMillis(),
                        context.workers().sumCounters(),
                        context.probe().getElectionCount());
            }
        });
        return tracker;
    }

    /** Runs beside the next warm-up, so that a long run that is interrupted still has the figures of its earlier rollouts. */
    private void printRevertTimes(RunContext context, RolloutRecord rollout, long startMillis)
            throws InterruptedException {
        History history = context.collectHistory(startMillis, null);
        RolloutResult result = context.measureRollouts(List.of(rollout), history, context.createLog(history))
                .get(0);
        clock.printProgress(
                "%s: %d robots reverted; onset_to_revert %s ms, evidence_to_revert %s ms, saved_to_revert %s ms"
                        .formatted(
                                result.rollout(),
                                result.revertedRobotCount(),
                                Objects.toString(result.onsetToRevertMs(), "-"),
                                Objects.toString(result.evidenceToRevertMs(), "-"),
                                Objects.toString(result.savedToRevertMs(), "-")));
        if (options.printsPhases()) {
            PhaseTable.formatLines(result).forEach(clock::printProgress);
        }
    }

    private long connectRobots(RunContext context) throws InterruptedException {
        WorkerPool workers = context.workers();
        clock.printProgress("Waiting for " + workers.getSize() + " robot workers to issue their certificates");
        if (!clock.waitUntil(() -> workers.countReadyWorkers() == workers.getSize(), WORKER_TIMEOUT)) {
            throw new IllegalStateException(
                    workers.countReadyWorkers() + " robot workers are ready, expected " + workers.getSize());
        }
        long startMillis = clock.getMillis();
        workers.broadcast(CoordinatorMessage.newBuilder().setStartMillis(startMillis));
        tasks.startRepeating(Duration.ZERO, () -> printLoad(context));
        context.waitUntilConnected();
        return clock.getMillis() - startMillis;
    }

    private void printLoad(RunContext context) throws IOException, InterruptedException {
        RunContext.OpenWindow window = context.openWindow();
        Thread.sleep(PROGRESS_PERIOD.toMillis());
        LoadWindow.Figures load = window.close();
        FleetCounters counters = context.workers().sumCounters();
        clock.printProgress(
                "  %d robots connected, %d stale, %d dials, %d elections, %d on the candidate, %d reports/s, freshness p99 %s ms, server cores %s, generator lag %d ms"
                        .formatted(
                                counters.getConnectedRobotCount(),
                                counters.getStaleRobotCount(),
                                counters.getDialCount(),
                                context.probe().getElectionCount(),
                                counters.getCandidateRobotCount(),
                                load.acknowledgedReportsPerSecond(),
                                Objects.toString(load.freshnessP99Millis(), "-"),
                                Objects.toString(load.serverCores(), "-"),
                                load.generatorLagMillis()));
    }

    private void retainLogs() {
        workspace.retainDirectory();
        clock.printProgress("The logs and data of this run are in " + workspace.getDirectory());
    }
}
