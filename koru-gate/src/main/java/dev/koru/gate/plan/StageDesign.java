package dev.koru.gate.plan;

import dev.koru.gate.Metric;
import dev.koru.gate.Scope;
import dev.koru.gate.proto.Calibration;
import dev.koru.gate.proto.PlannedCohort;
import dev.koru.gate.stats.Bets;
import dev.koru.gate.stats.CohortBets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The tests of one stage, derived from the plan identically on partitions and controllers. Immutable. */
public final class StageDesign {
    /** Below 0.01 events per robot-hour, an advance test would need weeks. */
    private static final double MIN_TESTABLE_RATE = 0.01 / 3600;
    /** A good model at 100% may exceed its history by the busiest shift, a shock at one site or a fleet-wide surge. */
    private static final double SHIFT_RATIO = 1.5;

    private static final double SITE_SHOCK_RATIO = 5;
    private static final double SURGE_RATIO = 4;
    private static final int MAX_SAMPLED_CANARY_COUNT = 100;

    /** The error of a class's level: its sampling error, and the share of the drift by which it lags. */
    private static final double LEVEL_ERROR = 0.03;

    private static final double LEVEL_LAG = 0.3;

    /** The drift, in standard deviations, that limits should tolerate. A stage waits for the worst of many tests. */
    private static final double MIN_DEVIATION_COUNT = 1.9;

    private static final double RECOMMENDED_DEVIATION_COUNT = 3;

    /**
     * The tests of one pooled scope and metric.
     *
     * @param variance variance of the log baseline ratio between the canaries and their controls
     * @param advanceVariance the same, as the advance test assumes it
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
            double advanceVariance,
            double dispersion,
            Bets rollbackBets,
            Bets advanceBets,
            boolean advanceRequired,
            Bets grossHarmBets,
            Bets elevatedRateBets) {}

    private final GatePlan plan;
    private final int stage;
    private final List<PlannedCohort> canaries = new ArrayList<>();
    private final Map<Integer, List<ArmRate>> controlRatesBySite = new HashMap<>();
    private final List<Map<Integer, List<PlannedCohort>>> canariesByScopeAndSite = new ArrayList<>();
    private final ClassImbalance imbalance;
    private final TrackedClasses trackedClasses;
    private final TrackedClasses initiallyTrackedClasses;

    /** By stage, the cohorts that became canaries in it. */
    private final int[] newCanaryCounts;

    private final int classCount;
    private final List<PooledDesign> pooledDesigns;

    StageDesign(GatePlan plan, int stage) {
        this.plan = plan;
        this.stage = Objects.checkIndex(stage, plan.getStages().size());
        plan.getPooledScopes().forEach(scope -> canariesByScopeAndSite.add(new TreeMap<>()));
        imbalance = new ClassImbalance(plan.getPooledScopes().size());
        trackedClasses = new TrackedClasses(plan, stage);
        initiallyTrackedClasses = stage == 0 ? trackedClasses : new TrackedClasses(plan, 0);
        plan.getSites().forEach(this::addSite);
        newCanaryCounts = new int[stage + 1];
        canaries.forEach(canary -> newCanaryCounts[canary.getFirstStage()]++);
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

    public TrackedClasses getTrackedClasses() {
        return trackedClasses;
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

    /** Returns a sentence for the operator if drift is likely to keep a good model from passing the stage's limits. */
    public Optional<String> describeTightLimits() {
        if (findSufficientLimit(true, MIN_DEVIATION_COUNT) == getSpec().fleetLimit()
                && findSufficientLimit(false, MIN_DEVIATION_COUNT) == getSpec().classLimit()) {
            return Optional.empty();
        }
        return Optional.of(String.format(
                Locale.ROOT,
                "its limits are too tight for the uncertainty of this fleet's baselines, so a good model may hold indefinitely. Give the stage max_fleet_rate_ratio: %.2f and max_class_rate_ratio: %.2f in the spec, or advance it manually.",
                findSufficientLimit(true, RECOMMENDED_DEVIATION_COUNT),
                findSufficientLimit(false, RECOMMENDED_DEVIATION_COUNT)));
    }

    /** Creates the rollback test of one canary. It keeps the error budget of its first stage through the later ones. */
    public Bets createCohortBets(PlannedCohort cohort, Metric metric) {
        int firstStage = cohort.getFirstStage();
        double level = ErrorBudget.computeLevel(
                plan.getStages(), firstStage, metric, Scope.Kind.COHORT, newCanaryCounts[firstStage]);
        Bets bets = CohortBets.createBets(level, computeCohortVariance(cohort, metric));
        return disableIfIgnored(
                metric,
                BurstCalibration.requireExcursions(
                        bets, plan.getCalibration(metric), cohort.getRates(metric.ordinal())));
    }

    /** Returns the variance of the log baseline ratio between {@code cohort} and its controls. A cohort's drift is measured against the rest of its site, so it includes the drift of its classes. */
    public double computeCohortVariance(PlannedCohort cohort, Metric metric) {
        return compareCohort(cohort, metric).computeVariance();
    }

    List<PlannedCohort> getCanaries() {
        return canaries;
    }

    int countNewCanaries() {
        return newCanaryCounts[stage];
    }

    /** Returns evenly spaced canaries for estimates, from those that are new in the stage if there are any. */
    List<PlannedCohort> sampleCanaries() {
        List<PlannedCohort> candidates = canaries.stream()
                .filter(canary -> canary.getFirstStage() == stage || countNewCanaries() == 0)
                .toList();
        int step = 1 + candidates.size() / MAX_SAMPLED_CANARY_COUNT;
        return IntStream.iterate(0, index -> index < candidates.size(), index -> index + step)
                .mapToObj(candidates::get)
                .toList();
    }

    int countCanaries(int scope) {
        return canariesByScopeAndSite.get(scope).values().stream()
                .mapToInt(List::size)
                .sum();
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
        return new Comparison.Site(sumRates(siteCanaries, metric), controls);
    }

    private ArmRate sumRates(List<PlannedCohort> cohorts, Metric metric) {
        Calibration calibration = plan.getCalibration(metric);
        double trackedVariance =
                calibration.getWithinClassDrift() * calibration.getWithinClassDrift() + 2 * LEVEL_ERROR * LEVEL_ERROR;
        double classVariance = calibration.getCohortDrift() * calibration.getCohortDrift() - trackedVariance;
        return ArmRate.sumCohorts(
                cohorts,
                metric,
                cohort -> cohort.getVariances(metric.ordinal())
                        - (metric.isBehavioral() && trackedClasses.containsClassesOf(cohort) ? classVariance : 0));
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
                Metric.ALL.stream().map(metric -> sumRates(controls, metric)).toList());
    }

    private PooledDesign createPooledDesign(int scopeIndex, Metric metric) {
        Scope scope = plan.getPooledScopes().get(scopeIndex);
        boolean fleet = scopeIndex == GatePlan.FLEET_SCOPE;
        Comparison comparison = compareScope(scopeIndex, metric);
        ArmRate total = comparison.sumCanaries();
        double classVariance = computeClassVariance(scopeIndex, metric, false);
        double comparisonVariance = comparison.computeVariance();
        double variance =
                comparisonVariance + computeClassVariance(scopeIndex, metric, isTracked(scopeIndex, trackedClasses));
        // A level from an earlier stage can be stale, so it narrows the margins of advance tests only.
        double advanceVariance = comparisonVariance
                + computeClassVariance(scopeIndex, metric, isTracked(scopeIndex, initiallyTrackedClasses));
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
                advanceVariance,
                dispersion,
                disableIfIgnored(metric, ErrorBudget.createRollbackBets(level, dispersion * variance)),
                ErrorBudget.createAdvanceBets(
                        fleet ? getSpec().fleetLimit() : getSpec().classLimit(), dispersion * advanceVariance, fleet),
                testable
                        && metric.isBehavioral()
                        && plan.isGated(metric)
                        && !getSpec().releasesHoldback(),
                disableIfIgnored(metric, ErrorBudget.createHistoryBets(historyLimit, level)),
                disableIfIgnored(metric, ErrorBudget.createHistoryBets(historyLimit / 2, level)));
    }

    private double findSufficientLimit(boolean fleet, double deviationCount) {
        double maxVariance = pooledDesigns.stream()
                .filter(test -> test.advanceRequired() && fleet == (test.scopeIndex() == GatePlan.FLEET_SCOPE))
                .mapToDouble(test -> test.dispersion() * test.advanceVariance())
                .max()
                .orElse(0);
        return ErrorBudget.findSufficientLimit(
                fleet ? getSpec().fleetLimit() : getSpec().classLimit(), maxVariance, deviationCount, fleet);
    }

    private Bets disableIfIgnored(Metric metric, Bets bets) {
        return plan.isGated(metric) ? bets : bets.scaleWeights(bet -> 0);
    }

    private boolean isTracked(int scope, TrackedClasses classes) {
        return scope == GatePlan.FLEET_SCOPE
                ? canaries.stream().allMatch(classes::containsClassesOf)
                : classes.containsClass(scope);
    }

    /** Returns the variance from drift that the cohorts of a class share. */
    private double computeClassVariance(int scope, Metric metric, boolean tracked) {
        double drift = plan.getCalibration(metric).getClassDrift();
        if (tracked && metric.isBehavioral()) {
            drift = Math.min(drift, StrictMath.hypot(LEVEL_ERROR, LEVEL_LAG * drift));
        }
        return drift * drift * (scope == GatePlan.FLEET_SCOPE ? imbalance.computeVarianceShare() : 1);
    }
}
