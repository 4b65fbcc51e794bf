package dev.koru.gate.plan;

import dev.koru.gate.Metric;
import dev.koru.gate.Scope;
import dev.koru.gate.proto.PlannedCohort;
import dev.koru.gate.stats.Bets;
import dev.koru.gate.stats.CohortBets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** The tests of one stage, derived from the plan identically on partitions and controllers. Immutable. */
public final class StageDesign {
    /** Below 0.01 events per robot-hour, an advance test would need weeks. */
    private static final double MIN_TESTABLE_RATE = 0.01 / 3600;
    /** A good model at 100% may exceed its history by the busiest shift, a shock at one site or a fleet-wide surge. */
    private static final double SHIFT_RATIO = 1.5;

    private static final double SITE_SHOCK_RATIO = 5;
    private static final double SURGE_RATIO = 4;

    /**
     * The tests of one pooled scope and metric.
     *
     * @param variance variance of the log baseline ratio between the canaries and their controls
     * @param dispersion the divisor of the scores, which compensates for clustered events (quasi-likelihood)
     * @param advanceRequired whether the stage waits for {@code advanceBets} to win
     * @param grossHarmBets compared with history at 100%; an alarm rolls back
     * @param elevatedRateBets compared with history at 100%; a warning delays the promotion
     */
    public record PooledDesign(
            int scopeIndex,
            Scope scope,
            Metric metric,
            double variance,
            double dispersion,
            Bets rollbackBets,
            Bets advanceBets,
            boolean advanceRequired,
            Bets grossHarmBets,
            Bets elevatedRateBets) {}

    private static final double COHORT_CLASS_VARIANCE_SHARE = 0;
    private final GatePlan plan;
    private final int stage;
    private final List<PlannedCohort> canaries = new ArrayList<>();
    private final Map<Integer, List<ArmRate>> controlRatesBySite = new HashMap<>();
    private final List<Map<Integer, List<PlannedCohort>>> canariesByScopeAndSite = new ArrayList<>();
    private final ClassImbalance imbalance;
    private final int classCount;
    private final List<PooledDesign> pooledDesigns;

    StageDesign(GatePlan plan, int stage) {
        this.plan = plan;
        this.stage = Objects.checkIndex(stage, plan.getStages().size());
        plan.getPooledScopes().forEach(scope -> canariesByScopeAndSite.add(new TreeMap<>()));
        imbalance = new ClassImbalance(plan.getPooledScopes().size());
        plan.getSites().forEach(this::addSite);
        classCount = (int) canariesByScopeAndSite.stream()
                .skip(1)
                .filter(sites -> !sites.isEmpty())
                .count();
        List<PooledDesign> designs = new ArrayList<>();
        for (int scope = 0; scope < canariesByScopeAndSite.size(); scope++) {
            for (Metric metric : Metric.ALL) {
                designs.add(createPooledDesign(scope, metric));
            }
        }
        pooledDesigns = List.copyOf(designs);
    }

    public StageSpec getSpec() {
        return plan.getStages().get(stage);
    }

    /** Returns the pooled tests, indexed by {@code scope * Metric.COUNT + metric}. */
    public List<PooledDesign> getPooledDesigns() {
        return pooledDesigns;
    }

    /** Returns whether the stage has controls, but neither an advance test nor a soak that gives harm time to show. */
    public boolean lacksAdvanceCriterion() {
        return !getSpec().releasesHoldback()
                && getSpec().soak().isZero()
                && pooledDesigns.stream().noneMatch(PooledDesign::advanceRequired);
    }

    /** Creates the rollback test of one cohort. */
    public Bets createCohortBets(PlannedCohort cohort, Metric metric) {
        double level = ErrorBudget.computeLevel(plan.getStages(), stage, metric, Scope.Kind.COHORT, canaries.size());
        Bets bets = CohortBets.createBets(level, computeCohortVariance(cohort, metric));
        return disableIfIgnored(metric, BurstCalibration.requireExcursions(bets, level, plan.getCalibration(metric)));
    }

    /** Returns the variance of the log baseline ratio between {@code cohort} and its controls. */
    public double computeCohortVariance(PlannedCohort cohort, Metric metric) {
        return compareCohort(cohort, metric).computeVariance() + computeClassVariance(Scope.Kind.COHORT, metric);
    }

    /** Returns the events per second of all canaries, if every robot is at risk. */
    public double computeCanaryRate(Metric metric) {
        return ArmRate.sumCohorts(canaries, metric).rate();
    }

    List<PlannedCohort> getCanaries() {
        return canaries;
    }

    Comparison compareCohort(PlannedCohort cohort, Metric metric) {
        return new Comparison(List.of(compareSite(cohort.getSiteId(), List.of(cohort), metric)));
    }

    Comparison compareScope(int scope, Metric metric) {
        List<Comparison.Site> sites = new ArrayList<>();
        canariesByScopeAndSite.get(scope).forEach((siteId, cohorts) -> sites.add(compareSite(siteId, cohorts, metric)));
        return new Comparison(sites);
    }

    private Comparison.Site compareSite(int siteId, List<PlannedCohort> siteCanaries, Metric metric) {
        ArmRate controls =
                Objects.requireNonNull(controlRatesBySite.get(siteId)).get(metric.ordinal());
        return new Comparison.Site(ArmRate.sumCohorts(siteCanaries, metric), controls);
    }

    private void addSite(List<PlannedCohort> site) {
        int siteId = site.get(0).getSiteId();
        int firstCanary = canaries.size();
        List<PlannedCohort> controls = new ArrayList<>();
        for (PlannedCohort cohort : site) {
            if (GatePlan.isCanary(cohort, stage)) {
                canaries.add(cohort);
                for (int scope : cohort.getScopesList()) {
                    canariesByScopeAndSite
                            .get(scope)
                            .computeIfAbsent(siteId, id -> new ArrayList<>())
                            .add(cohort);
                }
            } else if (cohort.getControl()) {
                controls.add(cohort);
            }
        }
        imbalance.addSite(canaries.subList(firstCanary, canaries.size()), controls);
        controlRatesBySite.put(
                siteId,
                Metric.ALL.stream()
                        .map(metric -> ArmRate.sumCohorts(controls, metric))
                        .toList());
    }

    private PooledDesign createPooledDesign(int scopeIndex, Metric metric) {
        Scope scope = plan.getPooledScopes().get(scopeIndex);
        boolean fleet = scopeIndex == GatePlan.FLEET_SCOPE;
        Comparison comparison = compareScope(scopeIndex, metric);
        ArmRate total = comparison.sumCanaries();
        double classVariance = computeClassVariance(scope.kind(), metric);
        double variance = comparison.computeVariance() + classVariance;
        double level = ErrorBudget.computeLevel(plan.getStages(), stage, metric, scope.kind(), fleet ? 1 : classCount);
        double shockRatio = SHIFT_RATIO * (1 + (SITE_SHOCK_RATIO - 1) * comparison.computeMaxSiteShare());
        double historyLimit =
                Math.max(SURGE_RATIO, shockRatio) * StrictMath.exp(2 * Math.sqrt(total.variance() + classVariance));
        double dispersion = plan.getCalibration(metric).getDispersion();
        boolean testable = total.rate() > MIN_TESTABLE_RATE * total.robotCount();
        return new PooledDesign(
                scopeIndex,
                scope,
                metric,
                variance,
                dispersion,
                disableIfIgnored(metric, ErrorBudget.createRollbackBets(level, dispersion * variance)),
                ErrorBudget.createAdvanceBets(
                        fleet ? getSpec().fleetLimit() : getSpec().classLimit(), dispersion * variance, fleet),
                testable
                        && metric.isBehavioral()
                        && plan.isGated(metric)
                        && !getSpec().releasesHoldback(),
                disableIfIgnored(metric, ErrorBudget.createHistoryBets(historyLimit, level)),
                disableIfIgnored(metric, ErrorBudget.createHistoryBets(historyLimit / 2, level)));
    }

    private Bets disableIfIgnored(Metric metric, Bets bets) {
        return plan.isGated(metric) ? bets : bets.scaleWeights(bet -> 0);
    }

    /** Returns the variance from drift that the cohorts of a class share. */
    private double computeClassVariance(Scope.Kind kind, Metric metric) {
        double drift = plan.getCalibration(metric).getClassDrift();
        return drift
                * drift
                * (kind == Scope.Kind.FLEET
                        ? imbalance.computeVarianceShare()
                        : kind == Scope.Kind.COHORT ? COHORT_CLASS_VARIANCE_SHARE : 1);
    }
}
