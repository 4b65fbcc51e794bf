package dev.koru.gate.detector.canary;

import dev.koru.gate.design.Baselines;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.Tolerances;
import dev.koru.gate.detector.ShareCusum;
import dev.koru.gate.experiment.ArmTotals;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.OriginCounts;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.WorkLog;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Compares the rates of one metric on the candidate and on other models, from a past time until now. Counts are Poisson around
 * the baselines. The level of each site is unknown, and the canaries of a site may have a <em>disturbance</em> of their own: a
 * shock, or an obstruction that affects a few robots. One site therefore gives limited evidence, and that of several multiplies.
 */
public final class RateComparison {
    /** The controls of a class determine its level once they have about this many events. */
    private static final double CLASS_PRIOR_EVENT_COUNT = 20;

    /** Without events, the level of a site is known as well as if it had this many. */
    private static final double SITE_PRIOR_EVENT_COUNT = 4;

    // The probability of a disturbance is that of 16 minutes a day. It grows in proportion to a longer window than
    // this.
    private static final double MIN_DISTURBANCE_PROBABILITY = 0.011;
    private static final double MAX_DISTURBANCE_PROBABILITY = 0.5;
    private static final double NOMINAL_WINDOW_SECONDS = 1500;

    /** A disturbance explains any ratio up to this. */
    private static final double DISTURBANCE_RATIO = 4;

    // A wide stage can last for days. After its first hour, a site with few canaries may have a rare, larger
    // disturbance.
    private static final double RARE_DISTURBANCE_RATIO = 12;
    private static final long RARE_DISTURBANCE_MILLIS = 3_600_000;
    private static final int MAX_DISTURBED_COHORT_COUNT = 2;

    // An obstruction affects this many robots at most. A stage that has lasted this long may have met a rare, wider
    // one.
    private static final int OBSTRUCTED_ROBOT_COUNT = 3;
    public static final int RARE_OBSTRUCTED_ROBOT_COUNT = 6;
    private static final long RARE_OBSTRUCTION_MILLIS = 1_200_000;

    /** No obstruction gives events to this share of the robots, if that is OBSTRUCTED_ROBOT_COUNT more than its limit. */
    private static final double UNOBSTRUCTED_SHARE = 0.75;

    /** The log likelihood ratio against an obstruction, for each further robot with an event. */
    private static final double EVIDENCE_PER_ROBOT = 0.8;

    private static final double MAX_DEBOUNCE_SECONDS = 30;
    private static final long RECOUNT_MILLIS = 60_000;

    /** The lower limit of the share of working time in which the debounce lets an event count. */
    private static final double MIN_COUNTABLE_SHARE = 0.1;

    /** A site's counts say nothing about rates if the debounce blocks most of its controls, and at least this many robots. */
    private static final int MIN_SATURATED_ROBOT_COUNT = 6;

    /** A narrower scope explains an alarm if its log likelihood ratio is higher by this, and the rest has less than this. */
    private static final double ATTRIBUTION_MARGIN = 5;

    /** Busy and faulty robots give this repeat factor without any repeated incident. */
    private static final double USUAL_REPEAT_FACTOR = 1.2;

    /** Repeats come in runs, so they add more to the variance than to the mean. */
    private static final double DISPERSION_PER_REPEAT = 3;

    /** A class that seems further below the fleet has a wrong baseline in some of its controls. */
    private static final double MIN_CLASS_LEVEL = 0.7;

    /** A canary needs this log likelihood ratio against the controls of a class that has risen on the old model. */
    private static final double MIN_CLASS_EVIDENCE = 2;

    /** A rise in a class is uneven, so that test's null hypothesis gives the canary this many times the rate of the controls. */
    private static final double CLASS_NULL_RATIO = 2;

    /** A class has risen if the count of its controls, less one standard error, is this many times that of their baselines. */
    private static final double MIN_CLASS_RISE = 1.5;

    // The other sites confirm a rise at one with this log likelihood ratio, from at least this many robots.
    private static final double MIN_CONFIRMING_EVIDENCE = 4;
    private static final int MIN_CONFIRMING_ROBOT_COUNT = 3;

    // A shock can reach the threshold alone, and some event elsewhere then confirms it by chance. So the other sites
    // also need this
    // share of that site's log likelihood ratio, up to this value.
    private static final double CONFIRMING_SHARE = 1.0 / 3;
    private static final double MAX_CONFIRMING_EVIDENCE = 8;

    /** A single other canary needs this many, or half of its robots, because an obstruction and one ordinary event give four. */
    private static final int MIN_LONE_CONFIRMING_ROBOT_COUNT = 5;

    private final RolloutContext context;
    private final Layout layout;
    private final int metric;
    private final double disturbanceProbability;

    /** The variance of a count over its mean, if an incident repeats on its robot after the debounce. */
    private final double repeatDispersion;

    // By arm (control, candidate) and cohort.
    private final double[][] counts;
    private final double[][] expectedCounts;

    private final int[] risenClasses;

    /** By cohort; 0 until it is read, because few cohorts of a large fleet have events. */
    private final double[] debounceSeconds;

    /**
     * @param ownLevels by cohort, how much worse than its site it was before it became a canary; 0 omits its time on the candidate
     */
    public RateComparison(RolloutContext context, int metric, long startMillis, IntToDoubleFunction ownLevels) {
        this(context, metric, startMillis, ownLevels, null);
    }

    /** Compares the canaries that pass {@code filter} on {@code saved}, which has the events that a restart erased from the logs. */
    public RateComparison(RolloutContext context, OriginCounts saved, IntPredicate filter) {
        this(context, saved.metric, saved.startMillis, cohort -> filter.test(cohort) ? 1 : 0, saved);
    }

    private RateComparison(
            RolloutContext context,
            int metric,
            long startMillis,
            IntToDoubleFunction ownLevels,
            @Nullable OriginCounts saved) {
        this.context = context;
        this.metric = metric;
        layout = context.layout;
        long nowMillis = context.getTimeMillis();
        double seconds = (double) (nowMillis - startMillis) / 1000;
        disturbanceProbability = Math.min(
                MAX_DISTURBANCE_PROBABILITY,
                MIN_DISTURBANCE_PROBABILITY * Math.max(1, seconds / NOMINAL_WINDOW_SECONDS));
        repeatDispersion = 1
                + DISPERSION_PER_REPEAT * Math.max(0, context.baselines.getRepeatFactor(metric) - USUAL_REPEAT_FACTOR);
        counts = new double[2][layout.getCohortCount()];
        double[][] distinctCounts = new double[2][layout.getCohortCount()];
        debounceSeconds = new double[layout.getCohortCount()];
        double[][] blockedSeconds = new double[2][layout.getCohortCount()];
        context.eventLog.visitEvents(
                metric, startMillis - Math.round(1000 * MAX_DEBOUNCE_SECONDS), (timeMillis, cohort, flags) -> {
                    int arm = flags & EventLog.ON_CANDIDATE;
                    if (timeMillis < startMillis) {
                        // An earlier event still blocks its robot. A rise can reach the controls just before the
                        // window.
                        blockedSeconds[arm][cohort] += Math.max(
                                0,
                                Math.min(
                                        seconds,
                                        getDebounceSeconds(cohort) - (double) (startMillis - timeMillis) / 1000));
                    } else if ((flags & (EventLog.COUNTED | EventLog.REPEAT)) != 0
                            && (arm == 0 || (flags & EventLog.IN_WASHOUT) == 0)) {
                        counts[arm][cohort]++;
                        distinctCounts[arm][cohort] += (flags & EventLog.COUNTED) != 0 ? 1 : 0;
                        blockedSeconds[arm][cohort] +=
                                Math.min(getDebounceSeconds(cohort), (double) (nowMillis - timeMillis) / 1000);
                    }
                });
        context.recountLog.visitEvents(
                metric,
                Math.min(startMillis, nowMillis - RECOUNT_MILLIS),
                (timeMillis, cohort, flags) ->
                        blockedSeconds[flags][cohort] += Math.min(seconds, RECOUNT_MILLIS / 1000.0));
        expectedCounts = new double[2][layout.getCohortCount()];
        double[][] modelSeconds = new double[2][layout.getCohortCount()];
        WorkLog.Interval interval = context.workLog.getInterval(startMillis);
        double toleratedRatio = Tolerances.getToleratedRatio(layout.getMetric(metric));
        for (int cohort = 0; cohort < layout.getCohortCount(); cohort++) {
            double debouncedRatio = saved == null ? context.baselines.getDebouncedRatio(metric, cohort) : 1;
            for (int arm = 0; arm < 2; arm++) {
                // The distinct filter drops a fifth of all events, and with them a fifth of the evidence. They count as
                // far as the cohort's distinct events predict them, which still limits a faulty robot.
                counts[arm][cohort] = Math.min(
                        counts[arm][cohort], Math.max(1, Math.ceil(distinctCounts[arm][cohort] * debouncedRatio)));
                double workingSeconds = interval.getModelSeconds(cohort, arm == 1);
                if (saved != null) {
                    counts[arm][cohort] = saved.counts[arm][cohort];
                    blockedSeconds[arm][cohort] = counts[arm][cohort] * getDebounceSeconds(cohort);
                    workingSeconds = saved.workingSeconds[arm][cohort];
                }
                modelSeconds[arm][cohort] = workingSeconds;
                // An offset can outlast its rise, and would make a control look quiet.
                expectedCounts[arm][cohort] = (arm == 1
                                ? context.offsets.getRate(metric, cohort)
                                        * toleratedRatio
                                        * ownLevels.applyAsDouble(cohort)
                                : context.baselines.getRate(metric, cohort))
                        * debouncedRatio
                        * Math.max(MIN_COUNTABLE_SHARE * workingSeconds, workingSeconds - blockedSeconds[arm][cohort]);
            }
            if (context.assignments.isExcluded(cohort)) {
                counts[0][cohort] = 0;
                expectedCounts[0][cohort] = 0;
            }
        }
        for (int site = layout.getCohortCount(); site < layout.getFirstPooledScope(); site++) {
            double blockedRobotCount = 0;
            double blockedSurplus = 0;
            for (int cohort : layout.getMembers(site)) {
                // The latest events have blocked no time yet, but their robots are just as saturated.
                double blockSeconds = counts[0][cohort] + blockedSeconds[0][cohort] > 0
                        ? Math.min(seconds, getDebounceSeconds(cohort))
                        : seconds;
                double cohortBlockedSeconds = Math.max(blockedSeconds[0][cohort], blockSeconds * counts[0][cohort]);
                blockedRobotCount += cohortBlockedSeconds / blockSeconds;
                blockedSurplus += context.baselines.getRate(metric, cohort)
                        * (2 * cohortBlockedSeconds - modelSeconds[0][cohort]);
            }
            if (blockedRobotCount >= MIN_SATURATED_ROBOT_COUNT && blockedSurplus > 0) {
                omitSite(site);
            }
        }
        for (double[] values : List.of(counts[0], counts[1], expectedCounts[0], expectedCounts[1])) {
            for (int cohort = 0; cohort < values.length; cohort++) {
                values[cohort] /= repeatDispersion;
            }
        }
        risenClasses = Arrays.stream(layout.listPooledScopes())
                .filter(this::isRisenClass)
                .toArray();
        for (int scope = layout.getFleetScope(); scope >= layout.getFirstPooledScope(); scope--) {
            fitLevel(scope);
        }
        for (int scope = layout.getFleetScope(); scope >= layout.getCohortCount(); scope--) {
            // In a window of seconds, the prior of a level would outweigh even a hundredfold rise of the controls.
            double count = sumMembers(counts[0], scope);
            double expectedCount = sumMembers(expectedCounts[0], scope);
            if (expectedCount > 0) {
                scaleExpectedCounts(scope, Math.max(1, (count - 2 * Math.sqrt(count)) / expectedCount));
            }
        }
    }

    /**
     * Returns the log likelihood ratio of a candidate that multiplies the rate in a pooled {@code scope} by {@code ratio}, to one
     * that changes nothing, if disturbances are possible. It is 0 at most if the scope has no controls.
     */
    double computeHarmEvidence(int scope, double ratio) {
        return Math.min(
                sumSiteEvidence(cohort -> isTestedCanary(cohort, scope), ratio),
                sumArms(scope, scope).computeEvidence(ratio, 0));
    }

    /** Returns whether the controls of a class of {@code cohort} have risen so far that it may not have {@code ratio} times their rate. */
    public boolean isSharedByClass(int cohort, double ratio) {
        return Arrays.stream(risenClasses)
                .filter(risen -> layout.isMember(cohort, risen))
                .mapToObj(risen -> sumArms(risen, cohort))
                .anyMatch(totals -> totals.computeEvidence(ratio, 0) - totals.computeEvidence(CLASS_NULL_RATIO, 0)
                        < MIN_CLASS_EVIDENCE);
    }

    /** Returns the evidence of {@link #computeHarmEvidence} for any scope, if there are no disturbances. */
    public double computePlainEvidence(int scope, double ratio) {
        return Arrays.stream(layout.getMembers(scope))
                .filter(cohort -> expectedCounts[1][cohort] > 0)
                .map(layout::getSite)
                .distinct()
                .mapToDouble(site -> sumArms(site, scope).computeEvidence(ratio, SITE_PRIOR_EVENT_COUNT))
                .sum();
    }

    /**
     * Returns the log likelihood ratio of {@code ratio} to {@code nullRatio} at one site, against its controls alone. It omits
     * the canary that adds most, which may have a disturbance.
     */
    double computeTrimmedEvidence(int site, double ratio, double nullRatio) {
        return Arrays.stream(layout.getMembers(site))
                .filter(cohort -> isTestedCanary(cohort, site))
                .mapToDouble(omitted -> {
                    IntPredicate kept = cohort -> cohort != omitted && isTestedCanary(cohort, site);
                    ArmTotals totals = sumArms(site, kept);
                    // Small cohorts have no distinct filter, so two faulty robots could supply all events.
                    return Math.min(
                            totals.computeEvidence(ratio, 0) - totals.computeEvidence(nullRatio, 0),
                            EVIDENCE_PER_ROBOT
                                    * Arrays.stream(layout.getMembers(site))
                                            .filter(kept)
                                            .mapToDouble(this::countAffectedRobots)
                                            .sum());
                })
                .min()
                .orElse(0);
    }

    /** Returns whether the canaries of {@code scope} outside {@code site} confirm a rise by {@code ratio}. */
    boolean isConfirmedElsewhere(int scope, int site, double ratio) {
        IntPredicate elsewhere = cohort -> isTestedCanary(cohort, scope) && layout.getSite(cohort) != site;
        int[] canaries = layout.streamCohorts().filter(elsewhere).toArray();
        double minRobotCount = canaries.length == 1
                ? Math.min(MIN_LONE_CONFIRMING_ROBOT_COUNT, context.observations.getUsualWorkingCount(canaries[0]) / 2)
                : 0;
        double siteShare = CONFIRMING_SHARE * computeStrength(site, cohort -> isTestedCanary(cohort, scope));
        return sumSiteEvidence(elsewhere, ratio)
                        >= Math.max(MIN_CONFIRMING_EVIDENCE, Math.min(MAX_CONFIRMING_EVIDENCE, siteShare))
                && Arrays.stream(canaries)
                                .mapToDouble(this::countAffectedRobots)
                                .sum()
                        >= Math.max(MIN_CONFIRMING_ROBOT_COUNT, minRobotCount);
    }

    /** Returns whether the canaries of {@code site} confirm a large rise without the worst of them. */
    boolean isConfirmedAtSite(int site) {
        return computeTrimmedEvidence(site, ShareCusum.RATIO, ShareCusum.NULL_RATIO) >= MIN_CONFIRMING_EVIDENCE;
    }

    /** Returns the canary of {@code scope} with the strongest evidence of a rise. */
    int findWorstCanary(int scope) {
        return Arrays.stream(layout.getMembers(scope))
                .boxed()
                .max(Comparator.comparingDouble(cohort -> isTestedCanary(cohort, scope)
                        ? Finding.computeStrength(counts[1][cohort], expectedCounts[1][cohort])
                        : -1))
                .orElseThrow();
    }

    public double sumAffectedRobots(int scope) {
        return Arrays.stream(layout.getMembers(scope))
                .mapToDouble(this::countAffectedRobots)
                .sum();
    }

    public double getObservedCount(int scope) {
        return sumMembers(counts[1], scope);
    }

    /** Returns the events that the canaries of {@code scope} would have had on the old model. */
    public double getExpectedCount(int scope) {
        return sumMembers(expectedCounts[1], scope);
    }

    /**
     * Returns the class, site or cohort that explains an alarm in a pooled {@code scope}; else {@code scope}. Cohorts that were
     * rolled back are included, so that their past events cause no wider rollback.
     */
    int narrowScope(int scope) {
        int best = scope;
        double widerStrength = computeStrength(scope, cohort -> true);
        int[][] tiers = {
            layout.listPooledScopes(),
            IntStream.range(layout.getCohortCount(), layout.getFirstPooledScope())
                    .toArray(),
            layout.getMembers(scope)
        };
        for (int[] tier : tiers) {
            int strongest = findStrongest(tier, scope);
            double strength = computeStrength(strongest, cohort -> layout.isMember(cohort, scope));
            if (strength >= widerStrength + ATTRIBUTION_MARGIN
                    && computeStrength(scope, cohort -> !layout.isMember(cohort, strongest)) < ATTRIBUTION_MARGIN) {
                best = strongest;
            }
            widerStrength = Math.max(widerStrength, strength);
        }
        return layout.isPooled(best) ? best : narrowSite(best);
    }

    private int findStrongest(int[] areas, int scope) {
        int strongest = areas[0];
        double maxStrength = 0;
        for (int area : areas) {
            double strength = computeStrength(area, cohort -> layout.isMember(cohort, scope));
            if (strength > maxStrength) {
                maxStrength = strength;
                strongest = area;
            }
        }
        return strongest;
    }

    /** Returns the only canary of a site or cohort; {@code area} itself if it has several. */
    int narrowSite(int area) {
        int[] canaries = Arrays.stream(layout.getMembers(area))
                .filter(context.assignments::isCanary)
                .toArray();
        return canaries.length == 1 ? canaries[0] : area;
    }

    /** Returns the log likelihood ratio of a rise on the candidate, in the members of {@code area} that pass {@code filter}. */
    private double computeStrength(int area, IntPredicate filter) {
        double count = 0;
        double expectedCount = 0;
        for (int cohort : layout.getMembers(area)) {
            if (expectedCounts[1][cohort] > 0 && filter.test(cohort)) {
                count += counts[1][cohort];
                expectedCount += expectedCounts[1][cohort];
            }
        }
        return Finding.computeStrength(count, expectedCount);
    }

    /** Must be called before any level is fitted. */
    private boolean isRisenClass(int scope) {
        double count = sumMembers(counts[0], scope);
        return scope != layout.getFleetScope()
                && count - Math.sqrt(count) > MIN_CLASS_RISE * sumMembers(expectedCounts[0], scope);
    }

    private double sumSiteEvidence(IntPredicate canaryFilter, double ratio) {
        double evidence = 0;
        for (int site = layout.getCohortCount(); site < layout.getFirstPooledScope(); site++) {
            evidence += computeSiteEvidence(site, canaryFilter, ratio);
        }
        return evidence;
    }

    private double computeSiteEvidence(int site, IntPredicate canaryFilter, double ratio) {
        ArmTotals totals = sumArms(site, canaryFilter);
        if (totals.getCandidateExpectedCount() == 0) {
            return 0;
        }
        double affectedCount = 0;
        double robotCount = 0;
        int canaryCount = 0;
        for (int cohort : layout.getMembers(site)) {
            if (canaryFilter.test(cohort)) {
                canaryCount++;
                affectedCount += countAffectedRobots(cohort);
                robotCount += context.observations.getUsualWorkingCount(cohort);
            }
        }
        double evidence = totals.computeEvidence(ratio, SITE_PRIOR_EVENT_COUNT);
        boolean longStage =
                !context.stage.getSchedule().isNarrow() && context.stage.getElapsedMillis() > RARE_DISTURBANCE_MILLIS;
        double disturbanceRatio =
                longStage && canaryCount <= MAX_DISTURBED_COHORT_COUNT ? RARE_DISTURBANCE_RATIO : DISTURBANCE_RATIO;
        double excessEvidence =
                evidence - totals.computeEvidence(Math.min(ratio, disturbanceRatio), SITE_PRIOR_EVENT_COUNT);
        double spreadCount = affectedCount
                - (context.stage.getElapsedMillis() > RARE_OBSTRUCTION_MILLIS
                        ? RARE_OBSTRUCTED_ROBOT_COUNT
                        : OBSTRUCTED_ROBOT_COUNT);
        if (spreadCount < OBSTRUCTED_ROBOT_COUNT || affectedCount < UNOBSTRUCTED_SHARE * robotCount) {
            excessEvidence = Math.min(excessEvidence, EVIDENCE_PER_ROBOT * Math.max(0, spreadCount));
        }
        return -Math.log((1 - disturbanceProbability) * Math.exp(-evidence)
                + disturbanceProbability * Math.exp(-excessEvidence));
    }

    private double countAffectedRobots(int cohort) {
        return Math.min(
                counts[1][cohort],
                context.observations.getCohort(cohort).countAffectedRobots(layout.getMetricId(metric)));
    }

    /** Sums the controls of {@code area}, and those of its canaries that are in {@code scope}. */
    private ArmTotals sumArms(int area, int scope) {
        return sumArms(area, cohort -> isTestedCanary(cohort, scope));
    }

    private ArmTotals sumArms(int area, IntPredicate canaryFilter) {
        ArmTotals totals = new ArmTotals();
        for (int cohort : layout.getMembers(area)) {
            double baselineEventCount = context.baselines.getEventCount(metric, cohort);
            totals.addCohort(false, counts[0][cohort], expectedCounts[0][cohort], baselineEventCount);
            if (canaryFilter.test(cohort)) {
                totals.addCohort(true, counts[1][cohort], expectedCounts[1][cohort], baselineEventCount);
            }
        }
        return totals;
    }

    private boolean isTestedCanary(int cohort, int scope) {
        return expectedCounts[1][cohort] > 0
                && layout.isMember(cohort, scope)
                && context.assignments.isEligible(cohort);
    }

    private void omitSite(int site) {
        for (int cohort : layout.getMembers(site)) {
            for (int arm = 0; arm < 2; arm++) {
                counts[arm][cohort] = 0;
                expectedCounts[arm][cohort] = 0;
            }
        }
    }

    /** Scales the expected counts of {@code scope} to the level of its controls. */
    private void fitLevel(int scope) {
        double priorCount = scope == layout.getFleetScope() ? Baselines.PRIOR_EVENT_COUNT : CLASS_PRIOR_EVENT_COUNT;
        double level =
                (sumMembers(counts[0], scope) + priorCount) / (sumMembers(expectedCounts[0], scope) + priorCount);
        scaleExpectedCounts(scope, scope == layout.getFleetScope() ? level : Math.max(MIN_CLASS_LEVEL, level));
    }

    private void scaleExpectedCounts(int scope, double level) {
        for (int cohort : layout.getMembers(scope)) {
            expectedCounts[0][cohort] *= level;
            expectedCounts[1][cohort] *= level;
        }
    }

    private double sumMembers(double[] values, int scope) {
        double sum = 0;
        for (int cohort : layout.getMembers(scope)) {
            sum += values[cohort];
        }
        return sum;
    }

    private double getDebounceSeconds(int cohort) {
        if (debounceSeconds[cohort] == 0) {
            debounceSeconds[cohort] =
                    (double) context.observations.getCohort(cohort).getDebounceMillis(layout.getMetricId(metric))
                            / 1000;
        }
        return debounceSeconds[cohort];
    }
}
