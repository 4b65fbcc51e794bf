package dev.koru.gate.stage;

import dev.koru.gate.design.Tolerances;
import dev.koru.gate.experiment.Origin;
import dev.koru.gate.experiment.RankSample;
import dev.koru.gate.explanation.EvidenceBuilder;
import dev.koru.gate.explanation.IncidentTimeline;
import dev.koru.gate.explanation.StageTotals;
import dev.koru.gate.proto.StageRecord;
import dev.koru.gate.state.Experiment;
import dev.koru.gate.state.RolloutContext;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.MetricDefinition;
import dev.koru.protocol.wire.Scope;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The evidence rows of the current stage, with the progress of its tests. */
public final class StageRows {
    /** A look at the whole stage gets about this share of its draw's level. */
    private static final double LOOK_SHARE = 0.04;

    private final RolloutContext context;
    private final EvidenceBuilder evidence;
    private final Experiment experiment;

    public StageRows(RolloutContext context, EvidenceBuilder evidence) {
        this.context = context;
        this.evidence = evidence;
        experiment = context.stage.getExperiment();
    }

    /** Returns the rows that an advance saves: the fleet's, and those of other scopes that have a limit. */
    public List<Evidence> listSavedRows() {
        int fleetScope = context.layout.getFleetScope();
        int[] scopes = IntStream.concat(
                        IntStream.of(fleetScope),
                        context.stage.getRecord().getCertificationsList().stream()
                                .mapToInt(test -> test.getScope()))
                .distinct()
                .toArray();
        return listRows(scopes, false).stream()
                .filter(row -> row.hasRatioLimit() || row.getScope().getKind() == Scope.Kind.KIND_FLEET)
                .toList();
    }

    /** Returns the rows of pooled {@code scopes}. A dense metric has one only for the fleet, and only if canaries report it. */
    public List<Evidence> listRows(int[] scopes, boolean detailed) {
        List<Evidence> rows = new ArrayList<>();
        StageTotals totals = new StageTotals(context, scopes, 0, context.layout.getIncidentMetricCount());
        for (int scope : scopes) {
            for (int metric = 0;
                    metric
                            < (scope == context.layout.getFleetScope()
                                    ? context.layout.getMetricCount()
                                    : context.layout.getIncidentMetricCount());
                    metric++) {
                Evidence.Builder row = context.layout.isDense(metric)
                        ? evidence.describeTest(scope, metric, experiment, detailed)
                        : describeIncidents(totals, scope, metric, detailed);
                if (!context.layout.isDense(metric) || row.hasRatio()) {
                    addHarmProgress(row, scope, metric);
                    addCertificationProgress(row, scope, metric);
                    rows.add(row.build());
                }
            }
        }
        return rows;
    }

    private Evidence.Builder describeIncidents(StageTotals totals, int scope, int metric, boolean detailed) {
        Evidence.Builder row = evidence.createRow(scope, metric);
        evidence.describeIncidents(row, totals.getArm(scope, metric, true), totals.getArm(scope, metric, false));
        if (detailed
                && scope == context.layout.getFleetScope()
                && row.getCanary().getEventCount() + row.getControl().getEventCount() > 0) {
            new IncidentTimeline(context, scope, scope, metric).addDetails(row);
        }
        return row;
    }

    private void addHarmProgress(Evidence.Builder row, int scope, int metric) {
        boolean dense = context.layout.isDense(metric);
        Origin origin = dense ? experiment.findDenseOrigin() : experiment.findOrigin();
        MetricDefinition definition = context.layout.getMetric(metric);
        if (origin == null || Tolerances.getHarmSign(definition) * (row.getRatio() - 1) <= 0) {
            return;
        }
        double logEvidence;
        if (dense) {
            int[] scores = new RankSample(experiment.getPeriod(), origin, metric, context.selectTested(scope))
                    .computeScores(
                            Tolerances.getToleratedRatio(definition),
                            1,
                            context.createLookRandom(origin.getTimeMillis(), scope, metric));
            logEvidence = -Math.log(experiment.getPeriod().getDraw().computeUpperTail(scores));
        } else if (scope == context.layout.getFleetScope() || row.getRatioLowerBound() > 1) {
            logEvidence = -Math.log(new PeriodCounts(context, experiment.getPeriod(), origin, metric)
                    .createHarmSample(scope, context.createLookRandom(origin.getTimeMillis(), scope, metric))
                    .computePValue(1));
        } else {
            return;
        }
        row.setHarmProgress(Math.max(
                0,
                Math.min(
                        1,
                        logEvidence
                                / -Math.log(LOOK_SHARE
                                        * context.budget.getLookLevel(context.stage.getIndex(), scope, metric)))));
    }

    private void addCertificationProgress(Evidence.Builder row, int scope, int metric) {
        StageRecord record = context.stage.getRecord();
        if (context.layout.isDense(metric) && scope == context.layout.getFleetScope()) {
            row.setRatioLimit(Tolerances.getLimitRatio(context.layout.getMetric(metric), context.stage.getIndex() == 0))
                    .setCertificationProgress(record.getPassedDenseMetricsList().contains(metric) ? 1 : 0);
        }
        record.getCertificationsList().stream()
                .filter(test -> test.getScope() == scope && test.getMetric() == metric)
                .forEach(test -> row.setRatioLimit(test.getLimit())
                        .setCertificationProgress(Math.max(0, Math.min(1, test.getProgress()))));
    }
}
