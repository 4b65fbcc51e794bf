package dev.koru.gate.design;

import dev.koru.gate.proto.GateSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** How many canaries one stage has, how long it counts, and which rate ratios it certifies. No draw affects any of it. */
public final class StageSchedule {
    public static final long MAX_PERIOD_MILLIS = Duration.ofHours(3).toMillis();

    /** The tests of a larger draw read a random part of it. More cohorts would only shorten delays that are already seconds. */
    public static final int MAX_TESTED_COHORT_COUNT = 8000;

    /** The variance of the logarithm of a cohort's rate around its baseline. */
    public static final double DRIFT_VARIANCE = 0.02;

    /** A good model is expected to be certified within this many periods. */
    public static final int HORIZON_PERIOD_COUNT = 6;

    private static final long DEFAULT_SOAK_MILLIS = Duration.ofMinutes(10).toMillis();

    /** Of the last two stages. The earlier canaries have then run the candidate for longer than a restart helps. */
    private static final long DEFAULT_LONG_SOAK_MILLIS = Duration.ofMinutes(30).toMillis();

    private static final double MIN_PERIOD_SECONDS = 2;
    private static final double MAX_HORIZON_SECONDS = 48 * 3600;
    private static final double EARLY_STAGE_EVENT_COUNT = 30;
    private static final double FLEET_LIMIT = 1.2;
    private static final double CLASS_LIMIT = 1.5;
    private static final double MAX_USEFUL_LIMIT = 3;
    private static final double CLASS_VARIANCE = 0.2;

    /** Certifying a ratio takes about (this / ln ratio)² events in two equal arms. */
    private static final double LIMIT_SCALE = 12;

    /** With fewer cohorts, one draw cannot separate the candidate from the drift of its canaries. */
    private static final int LARGE_FLEET_COHORT_COUNT = 100;

    private static final int MAX_FEW_CANARY_COUNT = 150;
    private static final int TIMEOUT_PERIOD_COUNT = 18;
    private static final int FIXED_DRAW_PERIOD_COUNT = 12;

    /** A test that the rate ratio of {@code metric} in {@code scope} is below {@code ratio}. */
    public record Limit(int scope, int metric, double ratio) {}

    private final Layout layout;
    private final int stageIndex;
    private final int pilotCohortCount;
    private final BitSet poolCohortIds = new BitSet();
    private final GateSpec.Stage stage;

    public StageSchedule(Layout layout, int stageIndex) {
        this.layout = layout;
        this.stageIndex = stageIndex;
        stage = layout.getSpec().getStages(stageIndex);
        stage.getPoolCohortIdsList().forEach(poolCohortIds::set);
        Set<Integer> pilotSiteIds = Set.copyOf(stage.getPilotSiteIdsList());
        pilotCohortCount = pilotSiteIds.isEmpty()
                ? 0
                : (int) layout.getPlan().getCohortsList().stream()
                        .filter(cohort -> pilotSiteIds.contains(cohort.getSiteId()))
                        .count();
    }

    public GateSpec.Stage getStage() {
        return stage;
    }

    public boolean isLast() {
        return stageIndex == layout.getSpec().getStagesCount() - 1;
    }

    /** Returns whether few enough cohorts are canaries that their controls barely feel them. */
    public boolean isNarrow() {
        return !isLast() && (stageIndex == 0 || getPoolFraction() <= 0.25);
    }

    /** Returns whether the stage has so few canaries that its draw limits the evidence. */
    public boolean hasFewCanaries() {
        return !isLast() && getCanaryCount() <= MAX_FEW_CANARY_COUNT;
    }

    /** After the first stage, the rate rule also runs while the classes have few canaries. */
    public boolean runsRateRule() {
        return hasFewCanaries() || (stageIndex > 0 && isNarrow() && getCanaryCount() <= 2 * MAX_FEW_CANARY_COUNT);
    }

    /** Returns whether pilot sites fill the stage. It has no draw, and a swap would move the candidate to other sites. */
    public boolean isFilledByPilots() {
        return !isLast() && (takesWholePool() || pilotCohortCount >= getCanaryCount());
    }

    public boolean isPilot(int cohort) {
        return (takesWholePool() && isInPool(cohort))
                || (pilotCohortCount > 0
                        && stage.getPilotSiteIdsList()
                                .contains(layout.getPlan().getCohorts(cohort).getSiteId()));
    }

    /** Returns whether the stage may give the candidate to {@code cohort}. Without labels, the pool has every cohort. */
    public boolean isInPool(int cohort) {
        return poolCohortIds.isEmpty() || poolCohortIds.get(layout.getCohortId(cohort));
    }

    public int getPoolSize() {
        return poolCohortIds.isEmpty() ? layout.getCohortCount() : stage.getPoolCohortIdsCount();
    }

    /** Returns the planned number of canaries in the pool. */
    public int getPoolCanaryCount() {
        return poolCohortIds.isEmpty() ? getCanaryCount() : stage.getPoolCanaryCount();
    }

    /** Returns the stated share of the pool. */
    public double getPoolFraction() {
        return poolCohortIds.isEmpty() ? stage.getFraction() : getCanaryShare();
    }

    private boolean takesWholePool() {
        return !poolCohortIds.isEmpty() && getPoolCanaryCount() == getPoolSize();
    }

    public boolean hasStatedLimit() {
        return stage.hasFleetLimit() || stage.hasClassLimit();
    }

    public boolean isCertifying() {
        return !isLast()
                && (hasStatedLimit() || (stageIndex == layout.getSpec().getStagesCount() - 2 && !isFilledByPilots()));
    }

    /** Returns the incident metrics to which the stage's limits apply once they have events. */
    public IntStream streamCertifiedMetrics() {
        return IntStream.range(0, isCertifying() ? layout.getIncidentMetricCount() : 0)
                .filter(metric -> !layout.isAvailability(metric));
    }

    /** Returns whether the stage gives the candidate to further cohorts. */
    public boolean addsCanaries() {
        return stageIndex == 0
                || pilotCohortCount > 0
                || !poolCohortIds.isEmpty()
                || getCanaryCount() > new StageSchedule(layout, stageIndex - 1).getCanaryCount();
    }

    public boolean isLargeFleet() {
        return getPoolSize() >= LARGE_FLEET_COHORT_COUNT;
    }

    /** Returns the number of periods for which a certifying stage keeps its first draw. */
    public int getFixedPeriodCount() {
        return isLargeFleet() ? FIXED_DRAW_PERIOD_COUNT : 1;
    }

    public long getSoakMillis() {
        if (stage.hasSoakMillis()) {
            return stage.getSoakMillis();
        }
        return isLast() || isCertifying() ? DEFAULT_LONG_SOAK_MILLIS : DEFAULT_SOAK_MILLIS;
    }

    /** Returns the planned number of canaries. Every stage has one, and every stage but the last leaves a control. */
    public int getCanaryCount() {
        int cohortCount = layout.getCohortCount();
        if (isLast()) {
            return cohortCount;
        }
        long count = stage.getFraction() == 1
                ? Math.max(cohortCount / 2, cohortCount - layout.getSiteCount())
                : (long) Math.ceil(stage.getFraction() * cohortCount - 1e-9);
        return (int) Math.max(Math.max(1, pilotCohortCount), Math.min(cohortCount - 1, count));
    }

    /** Returns the planned counting time, or the length of one period if the stage certifies. */
    public long computePeriodMillis(Baselines baselines, double[] workingCounts) {
        if (isCertifying()) {
            return Math.min(
                    MAX_PERIOD_MILLIS,
                    Math.round(1000 * computeHorizonSeconds(baselines, workingCounts) / HORIZON_PERIOD_COUNT));
        }
        if (isLast()
                || (stageIndex > 0 && getCanaryCount() == new StageSchedule(layout, stageIndex - 1).getCanaryCount())) {
            return getSoakMillis();
        }
        double seconds = EARLY_STAGE_EVENT_COUNT / (computeLeadingRate(baselines, workingCounts) * getCanaryShare());
        return Math.max(getSoakMillis(), Math.round(1000 * Math.min(MAX_HORIZON_SECONDS, seconds)));
    }

    /** Returns the time in the stage after which an unfinished test may be left to the watch. */
    public static long getCertificationTimeoutMillis(long periodMillis) {
        return TIMEOUT_PERIOD_COUNT * periodMillis;
    }

    public boolean isStated(int scope) {
        return scope == layout.getFleetScope() ? stage.hasFleetLimit() : stage.hasClassLimit();
    }

    /** Returns the limit that the fleet's first metric must meet however long that takes, unless the spec states one. */
    public Limit getRequiredLimit() {
        return new Limit(layout.getFleetScope(), 0, CLASS_LIMIT * Tolerances.getToleratedRatio(layout.getMetric(0)));
    }

    /** Gives each pooled scope and metric its stated limit, or the tightest one that its events can show. */
    public List<Limit> listLimits(Baselines baselines, double[] workingCounts) {
        List<Limit> limits = new ArrayList<>();
        double horizonSeconds = computeHorizonSeconds(baselines, workingCounts);
        for (int scope : isCertifying() ? layout.listPooledScopes() : new int[0]) {
            for (int metric = 0; metric < layout.getIncidentMetricCount(); metric++) {
                if (layout.isAvailability(metric)
                        || !hasEvents(baselines, scope, metric)
                        || Arrays.stream(layout.getMembers(scope))
                                .noneMatch(isFilledByPilots() ? this::isPilot : this::isInPool)) {
                    continue;
                }
                double eventCount = countEffectiveEvents(baselines, workingCounts, scope, metric, horizonSeconds);
                double ratio = chooseLimit(
                        scope, metric, toLimit(eventCount), toLimit(eventCount * MAX_HORIZON_SECONDS / horizonSeconds));
                if (Double.isFinite(ratio)) {
                    limits.add(new Limit(scope, metric, ratio));
                }
            }
        }
        return limits;
    }

    public boolean hasEvents(Baselines baselines, int scope, int metric) {
        return Arrays.stream(layout.getMembers(scope)).anyMatch(cohort -> baselines.getEventCount(metric, cohort) > 0);
    }

    /** Returns infinity for a test that is left to the watch. */
    private double chooseLimit(int scope, int metric, double horizonLimit, double longestHorizonLimit) {
        boolean fleet = scope == layout.getFleetScope();
        if (isStated(scope)) {
            double stated = fleet ? stage.getFleetLimit() : stage.getClassLimit();
            boolean testable = (fleet && metric == 0)
                    || (fleet ? longestHorizonLimit : horizonLimit) <= Math.max(stated, MAX_USEFUL_LIMIT);
            return testable ? stated : Double.POSITIVE_INFINITY;
        }
        double limit = Math.max(horizonLimit, fleet ? FLEET_LIMIT : CLASS_LIMIT);
        if (fleet) {
            limit = Math.min(limit, Math.max(CLASS_LIMIT, metric == 0 ? 1 : longestHorizonLimit));
        } else {
            limit = Math.max(limit, stage.getFleetLimit());
        }
        return limit <= MAX_USEFUL_LIMIT
                ? limit * Tolerances.getToleratedRatio(layout.getMetric(metric))
                : Double.POSITIVE_INFINITY;
    }

    private static double toLimit(double eventCount) {
        return Math.exp(LIMIT_SCALE / Math.sqrt(eventCount));
    }

    /** Discounts the events of one cohort in one draw by its drift, and all events by the imbalance of the arms. */
    private double countEffectiveEvents(
            Baselines baselines, double[] workingCounts, int scope, int metric, double horizonSeconds) {
        boolean fleet = scope == layout.getFleetScope();
        double drawSeconds = isLargeFleet() && !fleet
                ? horizonSeconds
                : Math.min(MAX_PERIOD_MILLIS / 1000.0, horizonSeconds / HORIZON_PERIOD_COUNT);
        double eventCount = 0;
        for (int cohort :
                Arrays.stream(layout.getMembers(scope)).filter(this::isInPool).toArray()) {
            double drawCount = baselines.getRate(metric, cohort) * workingCounts[cohort] * drawSeconds;
            eventCount += drawCount / (1 + drawCount * (fleet ? DRIFT_VARIANCE : CLASS_VARIANCE));
        }
        return eventCount * horizonSeconds / drawSeconds * getBalance();
    }

    private double computeHorizonSeconds(Baselines baselines, double[] workingCounts) {
        double eventCount =
                Math.pow(LIMIT_SCALE / Math.log(stage.hasFleetLimit() ? stage.getFleetLimit() : FLEET_LIMIT), 2);
        double seconds = eventCount / getBalance() / computeLeadingRate(baselines, workingCounts);
        double minSeconds = Math.max(
                MIN_PERIOD_SECONDS * HORIZON_PERIOD_COUNT,
                (stage.hasSoakMillis() ? 3 : 1) * (double) getSoakMillis() / 1000);
        return Math.min(MAX_HORIZON_SECONDS, Math.max(minSeconds, seconds));
    }

    /**
     * Returns the pool's events per second in the first metric that has any. If none has, a stated soak alone sets the
     * length of the stage; otherwise the default rate does.
     */
    private double computeLeadingRate(Baselines baselines, double[] workingCounts) {
        return IntStream.range(0, layout.getIncidentMetricCount())
                .filter(metric ->
                        !layout.isAvailability(metric) && hasEvents(baselines, layout.getFleetScope(), metric))
                .mapToDouble(metric -> layout.streamCohorts()
                        .filter(this::isInPool)
                        .mapToDouble(cohort -> baselines.getRate(metric, cohort) * workingCounts[cohort])
                        .sum())
                .findFirst()
                .orElse(
                        stage.hasSoakMillis()
                                ? Double.POSITIVE_INFINITY
                                : Baselines.DEFAULT_RATE
                                        * layout.streamCohorts()
                                                .filter(this::isInPool)
                                                .mapToDouble(cohort -> workingCounts[cohort])
                                                .sum());
    }

    private double getCanaryShare() {
        return (double) getPoolCanaryCount() / getPoolSize();
    }

    /** Returns the information per event, relative to two equal arms. A lone cohort alternates between them. */
    private double getBalance() {
        double testedShare = (double) MAX_TESTED_COHORT_COUNT / getPoolSize();
        return Math.min(testedShare, getCanaryShare() == 1 ? 1 : 4 * getCanaryShare() * (1 - getCanaryShare()));
    }
}
