package dev.koru.gate.rollout;

import dev.koru.gate.design.Tolerances;
import dev.koru.gate.experiment.Origin;
import dev.koru.gate.experiment.RankSample;
import dev.koru.gate.proto.StageRecord;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** The evidence rows of the current stage, with the progress of its tests. */
final class StageRows {
    /** A look at the whole stage gets about this share of its draw's level. */
    private static final double LOOK_SHARE = 0.04;

    private final RolloutContext context;
    private final EvidenceBuilder evidence;
    private final Experiment experiment;
    private final Map<Integer, PeriodCounts> countsByMetric = new HashMap<>();

    StageRows(RolloutContext context, EvidenceBuilder evidence) {
        this.context = context;
        this.evidence = evidence;
        experiment = context.stage.getExperiment();
    }

    /** Returns the rows of pooled {@code scopes}. A dense metric has one only where canaries report it. */
    List<Evidence> listRows(int[] scopes, boolean detailed) {
        List<Evidence> rows = new ArrayList<>();
        for (int scope : scopes) {
            for (int metric = 0; metric < context.layout.getMetricCount(); metric++) {
                Evidence.Builder row = evidence.describeTest(
                        scope, metric, experiment, detailed && scope == context.layout.getFleetScope());
                if (!context.layout.isDense(metric) || row.hasRatio()) {
                    addHarmProgress(row, scope, metric);
                    addCertificationProgress(row, scope, metric);
                    rows.add(row.build());
                }
            }
        }
        return rows;
    }

    private void addHarmProgress(Evidence.Builder row, int scope, int metric) {
        boolean dense = context.layout.isDense(metric);
        Origin origin = dense ? experiment.findDenseOrigin() : experiment.findOrigin();
        MetricDefinition definition = context.layout.getMetric(metric);
        if (origin == null || Tolerances.getHarmSign(definition) * (row.getRatio() - 1) <= 0) {
            return;
        }
        RandomGenerator random = context.createLookRandom(origin.getTimeMillis(), scope, metric);
        double pValue = dense
                ? new RankSample(experiment.getPeriod(), origin, metric, context.selectTested(scope))
                        .computePValue(Tolerances.getToleratedRatio(definition), 1, random)
                : countsByMetric
                        .computeIfAbsent(
                                metric, unused -> new PeriodCounts(context, experiment.getPeriod(), origin, metric))
                        .createHarmSample(scope, random)
                        .computePValue(1);
        row.setHarmProgress(Math.max(
                0,
                Math.min(
                        1,
                        Math.log(pValue)
                                / Math.log(LOOK_SHARE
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
