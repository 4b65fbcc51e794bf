package dev.koru.simulator.live;

import dev.koru.api.json.Json;
import dev.koru.api.report.ReportTotals;
import dev.koru.api.report.TotalsQuery;
import dev.koru.simulator.cluster.RunClock;
import dev.koru.simulator.history.Bounds;
import dev.koru.simulator.history.DecisionLog;
import dev.koru.simulator.history.History;
import dev.koru.simulator.history.HistoryChecker;
import dev.koru.simulator.history.Rule;
import dev.koru.simulator.history.Violations;
import dev.koru.simulator.measurement.Disruption;
import dev.koru.simulator.measurement.LoadWindow;
import dev.koru.simulator.measurement.RolloutRecord;
import dev.koru.simulator.measurement.RolloutResult;
import dev.koru.simulator.scenario.LiveRun;
import dev.koru.simulator.wire.CoordinatorMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Ends a run: drains the spools, collects and checks the history, and computes the figures.
 *
 * @param overallLoad the load from the start of the first rollout to the end of the last
 */
record RunEvaluator(
        RunContext context,
        RunOptions options,
        List<RolloutRecord> rollouts,
        LoadFigures figures,
        LoadWindow.Figures overallLoad,
        List<Disruption> disruptions,
        long connectMillis) {
    LiveRunner.Report evaluateRun() throws IOException, InterruptedException {
        Optional<ReportTotals> totals = options.keepRunning() ? Optional.empty() : readFinalTotals();
        History history = context.collectHistory(
                Long.MIN_VALUE,
                totals.map(stored -> stored.robots().stream()
                                .collect(Collectors.toMap(ReportTotals.RobotTotals::robotId, Function.identity())))
                        .orElse(null));
        context.tasks().close();
        context.clock().printProgress("Checking the history");
        DecisionLog log = context.createLog(history);
        List<RolloutResult> results = context.measureRollouts(rollouts, history, log);
        Violations violations = HistoryChecker.checkHistory(
                history,
                log,
                context.mapOtherComponents(),
                Map.of(),
                Bounds.withTolerances(2 * context.workers().getClockErrorMillis(), 0));

        context.clock().printProgress("The history has " + violations.getTotalCount() + " violations");
        return new LiveRunner.Report(
                createResult(violations, results, totals), createTimeline(), context.clusterDirectory());
    }

    /** A spool that does not drain is not an error here, because the checker reports its content as lost. */
    private Optional<ReportTotals> readFinalTotals() throws IOException, InterruptedException {
        context.clock().printProgress("Draining the robots' spools");
        context.workers().broadcast(CoordinatorMessage.newBuilder().setStopReporting(true));
        context.clock()
                .waitUntil(() -> context.workers().sumCounters().getDrainingRobotCount() > 0, Duration.ofSeconds(10));
        context.waitUntilDrained();
        context.clock().printProgress("Reading the stored totals and the robots' histories");
        AtomicReference<ReportTotals> totals = new AtomicReference<>();
        context.errors()
                .tryTask(
                        "reading the stored totals",
                        () -> totals.set(context.errors()
                                .retryRead(() -> context.operator()
                                        .getClient()
                                        .reports()
                                        .getTotals(new TotalsQuery(null, true)))));
        return Optional.ofNullable(totals.get());
    }

    private RunResult createResult(Violations violations, List<RolloutResult> results, Optional<ReportTotals> totals)
            throws IOException {
        Optional<LoadWindow.Figures> storm = LoadFigures.findWorst(figures.storms);
        LoadWindow.Figures load =
                storm.or(() -> LoadFigures.findWorst(figures.replays)).orElse(overallLoad);
        List<String> unmetExpectations = new ArrayList<>(IntStream.range(0, rollouts.size())
                .boxed()
                .flatMap(index -> Stream.concat(
                        Expectations.listUnmet(context.getSettings(), rollouts.get(index), results.get(index)).stream(),
                        Expectations.listMissingDecisions(
                                        context.getSettings(),
                                        rollouts.get(index).release(),
                                        context.operator()
                                                .listDecisions(
                                                        rollouts.get(index).name()))
                                .stream()
                                .map(kind -> rollouts.get(index).name() + " has no decision " + Json.formatEnum(kind))))
                .toList());
        if (!context.getSettings().expectedOutcomes().isEmpty()) {
            unmetExpectations.addAll(new BackgroundRollouts(context).listRollbacks());
        }
        List<String> errors = context.errors().listMessages();
        return new RunResult(
                results.isEmpty()
                        ? LiveRun.Outcome.HELD
                        : results.get(results.size() - 1).outcome(),
                violations.getTotalCount() == 0 && unmetExpectations.isEmpty() && errors.isEmpty(),
                violations.getTotalCount(),
                context.model().getLayout().getRobotCount(),
                findMaximum(results.stream().map(RolloutResult::onsetToRevertMs)),
                findMaximum(results.stream().map(RolloutResult::evidenceToRevertMs)),
                findMaximum(results.stream().map(RolloutResult::savedToRevertMs)),
                violations.getCount(Rule.STALE_ACTIVATION),
                totals.isPresent() ? violations.getCount(Rule.REPORT_LOST) : null,
                totals.isPresent() ? violations.getCount(Rule.REPORT_DOUBLE_COUNTED) : null,
                totals.map(ReportTotals::lateReportCount).orElse(null),
                storm.map(LoadWindow.Figures::acknowledgedReportsPerSecond).orElse(null),
                storm.map(LoadWindow.Figures::serverCores).orElse(null),
                load.freshnessP99Millis(),
                findMaximum(figures.replayDrainMillis.stream()),
                storm.map(LoadWindow.Figures::offeredReportsPerSecond).orElse(null),
                load.freshnessMaxMillis(),
                load.generatorLagMillis(),
                totals.map(ReportTotals::reportCount).orElse(null),
                context.workers().sumCounters().getResentReportCount(),
                context.probe().measureStoredBytesPerReport(),
                context.usage().getPeakResidentBytes(),
                connectMillis,
                findMaximum(figures.reconnectMillis.stream()),
                findMaximum(figures.recoveryMillis.stream()),
                context.faults().getFaultCount(),
                context.probe().getControllerElectionCount(),
                context.probe().getPartitionElectionCount(),
                context.clusterDirectory().readDescription().cluster().nodes().size(),
                context.workers().getSize(),
                context.workers().getClockErrorMillis(),
                options.seed(),
                results,
                disruptions,
                figures.uplinks,
                violations.getExamples(),
                unmetExpectations,
                errors);
    }

    private List<String> createTimeline() {
        List<Map.Entry<Long, String>> entries = new ArrayList<>();
        for (RolloutRecord rollout : rollouts) {
            if (rollout.harmOnsetMillis() != null) {
                entries.add(Map.entry(rollout.harmOnsetMillis(), rollout.name() + ": the candidate starts to do harm"));
            }
            if (rollout.evidenceMillis() != null) {
                entries.add(Map.entry(
                        rollout.evidenceMillis(),
                        rollout.name() + ": the robots have produced enough evidence for a rollback"));
            }
            context.operator()
                    .listDecisions(rollout.name())
                    .forEach(decision -> entries.add(Map.entry(
                            context.clock().toMillis(decision.savedAt()), Operator.describeDecision(decision))));
        }
        return entries.stream()
                .sorted(Map.Entry.comparingByKey())
                .map(entry -> RunClock.formatLine(entry.getKey(), entry.getValue()))
                .toList();
    }

    private static @Nullable Long findMaximum(Stream<@Nullable Long> values) {
        return values.filter(Objects::nonNull).max(Comparator.naturalOrder()).orElse(null);
    }
}
