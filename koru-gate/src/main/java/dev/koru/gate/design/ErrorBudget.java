package dev.koru.gate.design;

import dev.koru.gate.proto.GateSpec;
import java.util.List;

/**
 * Divides a rollout's false rollback budget among its randomization tests. However many run, their levels sum to at most 85%
 * of it. The rest is for the rules whose error rate is only measured.
 */
public final class ErrorBudget {
    /** The probability that a model at a certification limit passes. */
    public static final double CERTIFICATION_LEVEL = 0.01;

    /** Of the looks at incidents and the rate rule together. */
    private static final double STAGE_SHARE = 0.4;

    /** The rate rule's part of that in the stages in which it runs. */
    private static final double RATE_SHARE = 0.625;

    private static final double COUNT_TEST_SHARE = 0.05;
    private static final double DENSE_LOOK_SHARE = 0.05;
    private static final double FIRST_METRIC_SHARE = 0.6;
    private static final double FLEET_SHARE = 0.85;
    private static final int MIN_NOMINAL_PROBE_COUNT = 10;
    private static final int SHORT_SERIES_COUNT = 1;
    private static final double SHORT_SERIES_SHARE = 0.75;

    /** The kinds of probe, each with its own share. Ordinals are part of the stored format. */
    public enum ProbeTier {
        COHORT(0.1),
        SITE(0.1),
        POOLED(0.1),
        DENSE(0.05);

        private final double share;

        ProbeTier(double share) {
            this.share = share;
        }
    }

    private final Layout layout;
    private final double budget;
    private final int classCount;

    public ErrorBudget(Layout layout) {
        this.layout = layout;
        budget = layout.getSpec().getFalseRollbackBudget();
        classCount = layout.listPooledScopes().length - 1;
    }

    /** Returns the share of the {@code number}-th test, from 1, of an endless series whose first {@code halfCount} get half. */
    public static double getSeriesShare(double number, double halfCount) {
        return halfCount / ((halfCount + number) * (halfCount + number - 1));
    }

    /** Returns the level of all looks at one pooled scope and metric in the draw of one stage. */
    public double getLookLevel(int stageIndex, int scope, int metric) {
        if (layout.isDense(metric)) {
            return budget
                    * DENSE_LOOK_SHARE
                    * getScopeShare(scope)
                    / (layout.getSpec().getStagesCount() - 1)
                    / (layout.getMetricCount() - layout.getIncidentMetricCount());
        }
        return getStageLevel(stageIndex, scope, metric) * (1 - getRateShare(stageIndex));
    }

    /** Returns the level of the rate rule for one pooled scope and metric in one stage. */
    public double getRateLevel(int stageIndex, int scope, int metric) {
        return getRateShare(stageIndex) * getStageLevel(stageIndex, scope, metric);
    }

    public double getCountTestLevel(int scope, int metric) {
        return budget * COUNT_TEST_SHARE * getScopeShare(scope) * getMetricShare(metric);
    }

    /** Returns the level of a tier's {@code number}-th probe, from 1. */
    public double getProbeLevel(ProbeTier tier, int number) {
        boolean local = tier == ProbeTier.COHORT || tier == ProbeTier.SITE;
        // Most bad models are bad from their first hours, so most of the share goes to a short series.
        double longShare = getSeriesShare(number, Math.max(MIN_NOMINAL_PROBE_COUNT, local ? layout.getSiteCount() : 0));
        return budget
                * tier.share
                * (SHORT_SERIES_SHARE * getSeriesShare(number, SHORT_SERIES_COUNT)
                        + (1 - SHORT_SERIES_SHARE) * longShare);
    }

    private double getRateShare(int stageIndex) {
        return new StageSchedule(layout, stageIndex).hasFewCanaries() ? RATE_SHARE : 0;
    }

    private double getStageLevel(int stageIndex, int scope, int metric) {
        return budget * STAGE_SHARE * getStageShare(stageIndex) * getScopeShare(scope) * getMetricShare(metric);
    }

    /** A narrow stage collects evidence slowly, so a larger share saves more time there. */
    private double getStageShare(int stageIndex) {
        List<GateSpec.Stage> stages =
                layout.getSpec().getStagesList().subList(0, layout.getSpec().getStagesCount() - 1);
        return 1
                / stages.get(stageIndex).getFraction()
                / stages.stream().mapToDouble(stage -> 1 / stage.getFraction()).sum();
    }

    private double getScopeShare(int scope) {
        return scope == layout.getFleetScope() ? FLEET_SHARE : (1 - FLEET_SHARE) / classCount;
    }

    /** The first metric is takeovers, unless the rollout ignores them. */
    private double getMetricShare(int metric) {
        return metric == 0 ? FIRST_METRIC_SHARE : (1 - FIRST_METRIC_SHARE) / (layout.getIncidentMetricCount() - 1);
    }
}
