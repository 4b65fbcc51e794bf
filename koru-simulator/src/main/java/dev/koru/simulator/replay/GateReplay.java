package dev.koru.simulator.replay;

import dev.koru.api.report.HistoryRow;
import dev.koru.controller.gate.GateConversions;
import dev.koru.count.PartitionCounter;
import dev.koru.count.history.FleetHistory;
import dev.koru.gate.offline.OfflineGate;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import dev.koru.protocol.wire.MetricDefinition;
import dev.koru.simulator.evaluation.GateLabels;
import dev.koru.simulator.replay.Recording.Report;
import dev.koru.simulator.replay.ReplayResult.Outcome;
import java.time.Instant;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Judges one recorded stage with the production counter and gate, up to the first rollback. A recording cannot follow a
 * probe, so an alarm that would start one holds the stage instead. Single use.
 */
public final class GateReplay {
    private static final long TICK_MILLIS = 1_000;

    private final ReplayPlan plan;
    private final ReplayInventory inventory;
    private final Recording recording;
    private final ReplayedStage stage;
    private final OfflineGate gate;
    private final PartitionCounter counter;
    private final Set<String> alarms = new LinkedHashSet<>();
    private int reportIndex;
    private GateStep.@Nullable Rollback rollback;
    private @Nullable Double decisionSeconds;

    public GateReplay(ReplayPlan plan, ReplayInventory inventory, Recording recording) {
        this.plan = plan;
        this.inventory = inventory;
        this.recording = recording;
        stage = ReplayedStage.resolveStage(plan, inventory, recording);
        long firstMillis =
                Math.min(stage.startMillis(), recording.reports().get(0).receivedMillis());
        gate = inventory.createGate(plan.defineCustomMetrics(), firstMillis - TICK_MILLIS);
        counter = gate.getSummaries();
    }

    /** Takes the baselines from {@code historyRows} and from the reports that precede the stage. Both may be absent. */
    public ReplayResult runReplay(List<HistoryRow> historyRows) {
        gate.importHistory(
                FleetHistory.fromRows(historyRows.stream().map(this::convertRow).toList()));
        // The baselines of dense metrics come from the gate's last minutes, so its clock must run through them.
        while (recording.reports().get(reportIndex).receivedMillis() < stage.startMillis()) {
            long tickMillis =
                    Math.min(recording.reports().get(reportIndex).receivedMillis() + TICK_MILLIS, stage.startMillis())
                            - 1;
            feedReports(tickMillis);
            gate.advanceTime(tickMillis);
        }
        gate.advanceTime(stage.startMillis() - 1);
        BitSet canaries = new BitSet();
        stage.canaryCohortIds().forEach(canaries::set);
        gate.setAdvanceAllowed(false);
        gate.adopt(
                plan.createSpec(
                        (double) canaries.cardinality() / inventory.getCohorts().size()),
                0,
                canaries);
        // The first call saves the stage, and the second starts its rules. Both must precede the stage's first events.
        gate.advanceTime(stage.startMillis() - 1);
        gate.advanceTime(stage.startMillis() - 1);
        List<Report> reports = recording.reports();
        long endMillis =
                Math.min(stage.endMillis(), reports.get(reports.size() - 1).receivedMillis());
        for (long millis = stage.startMillis();
                rollback == null && millis - TICK_MILLIS < endMillis;
                millis += TICK_MILLIS) {
            runTick(Math.min(millis, endMillis));
        }
        return createResult();
    }

    private dev.koru.count.history.HistoryRow convertRow(HistoryRow row) {
        Map<Integer, Long> customCounts = new HashMap<>();
        for (MetricDefinition metric : plan.defineCustomMetrics()) {
            Optional.ofNullable(row.counters().get(metric.getName()))
                    .ifPresent(count -> customCounts.put(metric.getId(), count));
        }
        return GateConversions.toGateRow(row, inventory.getCohortId(row.site(), row.hardwareRevision(), row.task()))
                .withCustomCounts(customCounts);
    }

    private void runTick(long nowMillis) {
        feedReports(nowMillis);
        GateStep step = gate.advanceTime(nowMillis).orElse(GateStep.getDefaultInstance());
        step.getNoticesList().stream()
                .filter(notice -> notice.getKind() == GateStep.Notice.Kind.KIND_ALARM)
                .forEach(notice ->
                        alarms.add("A cluster would start a probe. " + describeEvidence(notice.getEvidence())));
        rollback = step.getRollbacksList().stream().findFirst().orElse(null);
        if (rollback != null || (decisionSeconds == null && gate.listHolds().isEmpty())) {
            decisionSeconds = (nowMillis - stage.startMillis()) / 1_000.0;
        }
    }

    private void feedReports(long untilMillis) {
        List<Report> reports = recording.reports();
        while (reportIndex < reports.size() && reports.get(reportIndex).receivedMillis() <= untilMillis) {
            reports.get(reportIndex++).addToCounter(counter);
        }
    }

    private ReplayResult createResult() {
        Evidence evidence = rollback == null ? null : rollback.getEvidence();
        Outcome outcome = Outcome.PASSED;
        List<String> reasons = new ArrayList<>();
        if (evidence != null) {
            outcome = Outcome.ROLLED_BACK;
            reasons.add(describeEvidence(evidence));
            reasons.addAll(evidence.getNotesList());
        } else if (decisionSeconds == null || !alarms.isEmpty()) {
            outcome = Outcome.HELD;
            reasons.addAll(alarms);
            gate.listHolds().forEach(hold -> reasons.add(hold.getMessage()));
        }
        return new ReplayResult(
                outcome,
                Instant.ofEpochMilli(stage.startMillis()),
                outcome == Outcome.HELD ? null : decisionSeconds,
                evidence == null ? null : inventory.describeScope(evidence.getScope()),
                evidence == null ? null : evidence.getMetricName(),
                reasons,
                recording.reports().size(),
                recording.duplicateCount(),
                (int) recording.reports().stream().filter(Report::late).count(),
                stage.canaryCohortIds().size(),
                List.of(),
                recording.reports().stream()
                        .flatMap(report -> report.readings().stream())
                        .map(NamedReading::name)
                        .distinct()
                        .filter(name -> counter.findHandle(name) == PartitionCounter.UNDEFINED
                                && counter.findEventMetricId(name).isEmpty())
                        .sorted()
                        .toList());
    }

    private String describeEvidence(Evidence evidence) {
        return inventory.describeScope(evidence.getScope()) + ": " + GateLabels.describeMeasurement(evidence);
    }
}
