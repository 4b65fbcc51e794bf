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

    private static final double STAGE_WEIGHT_EXPONENT = 0.6;

    private static final double COUNT_TEST_SHARE = 0.05;
    private static final double DENSE_LOOK_SHARE = 0.05;
    private static final double FIRST_METRIC_SHARE = 0.6;
    private static final double FLEET_SHARE = 0.85;

    /** Most harm to the whole fleet ends in the first stage, which has few canaries of each class. */
    private static final double LATER_FLEET_SHARE = 0.55;

    private static final int MIN_NOMINAL_PROBE_COUNT = 10;
    private static final double SITES_PER_EARLY_PROBE = 30;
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
                    * getScopeShare(scope, FLEET_SHARE)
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
        return budget * COUNT_TEST_SHARE * getScopeShare(scope, FLEET_SHARE) * getMetricShare(metric);
    }

    /** Returns the level of a tier's {@code number}-th probe, from 1. */
    public double getProbeLevel(ProbeTier tier, int number) {
        boolean local = tier == ProbeTier.COHORT || tier == ProbeTier.SITE;
        // Most bad models are bad from their first hours, so most of the share goes to a short series.
        // A large fleet has many local probes in those hours.
        double siteCount = local ? layout.getSiteCount() : 0;
        double shortShare = getSeriesShare(number, Math.max(1, siteCount / SITES_PER_EARLY_PROBE));
        double longShare = getSeriesShare(number, Math.max(MIN_NOMINAL_PROBE_COUNT, siteCount));
        return budget * tier.share * (SHORT_SERIES_SHARE * shortShare + (1 - SHORT_SERIES_SHARE) * longShare);
    }

    private double getRateShare(int stageIndex) {
        return new StageSchedule(layout, stageIndex).runsRateRule() ? RATE_SHARE : 0;
    }

    private double getStageLevel(int stageIndex, int scope, int metric) {
        double scopeShare = getScopeShare(scope, stageIndex == 0 || classCount == 0 ? FLEET_SHARE : LATER_FLEET_SHARE);
        return budget * STAGE_SHARE * getStageShare(stageIndex) * scopeShare * getMetricShare(metric);
    }

    /** A narrow stage collects evidence slowly, so a larger share saves more time there. */
    private double getStageShare(int stageIndex) {
        List<GateSpec.Stage> stages =
                layout.getSpec().getStagesList().subList(0, layout.getSpec().getStagesCount() - 1);
        return computeStageWeight(stages.get(stageIndex))
                / stages.stream().mapToDouble(ErrorBudget::computeStageWeight).sum();
    }

    private static double computeStageWeight(GateSpec.Stage stage) {
        return Math.pow(stage.getFraction(), -STAGE_WEIGHT_EXPONENT);
    }

    private double getScopeShare(int scope, double fleetShare) {
        return scope == layout.getFleetScope() ? fleetShare : (1 - fleetShare) / classCount;
    }

    /** The first metric is takeovers, unless the rollout ignores them. */
    private double getMetricShare(int metric) {
        return metric == 0 ? FIRST_METRIC_SHARE : (1 - FIRST_METRIC_SHARE) / (layout.getIncidentMetricCount() - 1);
    }
}
