package dev.koru.gate.detector.incident;

import dev.koru.count.CohortCounts;
import dev.koru.count.IncidentKind;
import dev.koru.count.RobotGauge;
import dev.koru.gate.design.Layout;
import dev.koru.gate.detector.Detector;
import dev.koru.gate.detector.canary.RateComparison;
import dev.koru.gate.detector.canary.RiseAttribution;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.ProbeView;
import dev.koru.gate.state.RolloutContext;
import dev.koru.protocol.wire.Evidence;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Finds scopes in which many robots on the candidate {@linkplain CohortCounts#countFloodingRobots flood}. The debounce
 * passes one event of each, or none if the flood began in a washout, so the tests of rates see less than the usual rate.
 * This rule counts robots instead. It starts a probe, or rolls back where the {@link GrossHarmRule} or the {@code RateRule} would have for the first events.
 */
public final class FloodRule extends Detector {
    private static final long CHECK_INTERVAL_MILLIS = 1000;

    // A flood must last this long outside a washout, with this many further events per flooding robot.
    private static final long MIN_DURATION_MILLIS = 10_000;
    private static final int MIN_EVENTS_PER_ROBOT = 2;

    /** The least rate of a flooding robot over its usual rate. */
    private static final double FLOOD_RATIO = 20;

    private static final int MIN_ROBOT_COUNT = 2;
    private static final int MIN_ROLLBACK_SITE_COUNT = 4;

    /** A candidate that more of its rollout's cohorts run is on the canaries and the controls alike. */
    private static final double MAX_CANARY_SHARE = 0.75;

    private static final double OVERWHELMING_SHARE = 0.9;

    /** Faulty robots flood while idle too, so between shifts they outnumber those that work. They are a smaller share than this. */
    private static final double MIN_PRESENT_SHARE = 0.1;

    // An obstruction floods at most this many robots, with at most this many events per robot and second, for less than
    // this time.
    private static final int MAX_OBSTRUCTED_ROBOT_COUNT = 3;
    private static final double MAX_OBSTRUCTION_RATE = 0.7;
    private static final long MAX_OBSTRUCTION_MILLIS = 900_000;

    /** Obstructions are usual in a fleet once this many of its cohorts have flooded on the old model. */
    private static final int MIN_OBSTRUCTED_COHORT_COUNT = 2;

    /** The flood of one cohort and metric. */
    private static final class Flood {
        final int cohort;
        final int metric;
        final long onsetMillis;
        long onsetRawCount;
        long startMillis;
        long startRawCount;

        Flood(int cohort, int metric, long onsetMillis) {
            this.onsetMillis = onsetMillis;
            this.cohort = cohort;
            this.metric = metric;
        }
    }

    /** The robots of one scope and arm. */
    private static final class Totals {
        final Set<Integer> floodedSites = new HashSet<>();
        int floodedCohortCount;
        double presentCount;
        int workingCount;
        int floodingCount;
        boolean beganOnCandidate = true;

        boolean isFlooded() {
            return floodingCount > 0
                    && 2 * floodingCount >= workingCount
                    && floodingCount >= MIN_PRESENT_SHARE * presentCount;
        }
    }

    private final int metricCount;

    // All by cohort * metric count + metric.
    private final Map<Integer, Flood> floods = new TreeMap<>();
    private final BitSet changedTests = new BitSet();

    /** The cohort has had an event on the candidate without a flood, and no flood on the old model since. */
    private final BitSet onsetTests = new BitSet();

    /** By metric, the controls that have had a flood of the size of an obstruction. */
    private final Map<Integer, BitSet> obstructedCohorts = new HashMap<>();

    private long nextCheckMillis;

    public FloodRule(RolloutContext context) {
        super(context);
        metricCount = layout.getIncidentMetricCount();
    }

    public void addEvent(int cohort, int metric, IncidentKind kind, boolean onCandidate) {
        if (layout.isAvailability(metric)) {
            return;
        }
        int test = cohort * metricCount + metric;
        if (kind == IncidentKind.DROPPED || kind == IncidentKind.RECOUNT) {
            changedTests.set(test);
        } else if (onCandidate && !onsetTests.get(test) && countFloodingRobots(cohort, metric, true) == 0) {
            onsetTests.set(test);
        }
    }

    @Override
    protected void runDueTests() {
        if (context.getTimeMillis() < nextCheckMillis || (changedTests.isEmpty() && floods.isEmpty())) {
            return;
        }
        nextCheckMillis = context.getTimeMillis() + CHECK_INTERVAL_MILLIS;
        floods.values().removeIf(flood -> !isFlooded(flood.cohort, flood.metric));
        for (int test = changedTests.nextSetBit(0); test >= 0; test = changedTests.nextSetBit(test + 1)) {
            trackFlood(test / metricCount, test % metricCount);
        }
        changedTests.clear();
        if (!floods.isEmpty()) {
            floods.values().stream()
                    .filter(this::hasLasted)
                    .map(flood -> flood.metric)
                    .distinct()
                    .toList()
                    .forEach(this::raiseAlarms);
        }
    }

    /** Returns the cohorts whose flood no probe has examined, and no controls share. Their counts understate their rates. */
    public IntStream streamFloodedCanaries() {
        return floods.values().stream()
                .map(flood -> flood.metric)
                .distinct()
                .flatMapToInt(metric -> sumFloodedScopes(metric).keySet().stream()
                        .flatMapToInt(scope -> Arrays.stream(layout.getMembers(scope)))
                        .filter(cohort -> floods.containsKey(cohort * metricCount + metric)));
    }

    private void trackFlood(int cohort, int metric) {
        int test = cohort * metricCount + metric;
        int oldModelCount = countFloodingRobots(cohort, metric, false);
        if (oldModelCount > 0) {
            onsetTests.clear(test);
        }
        if (oldModelCount > 0
                && oldModelCount <= MAX_OBSTRUCTED_ROBOT_COUNT
                && 3 * oldModelCount >= 2 * context.observations.getWorkingCount(cohort)
                && isControl(cohort)
                && !context.blame.hasOtherSwitch(cohort, context.getTimeMillis() - MIN_DURATION_MILLIS)) {
            obstructedCohorts.computeIfAbsent(metric, key -> new BitSet()).set(cohort);
        }
        if (!floods.containsKey(test) && isFlooded(cohort, metric)) {
            Flood flood = new Flood(cohort, metric, context.getTimeMillis());
            restartFlood(flood);
            flood.onsetRawCount = flood.startRawCount;
            floods.put(test, flood);
        }
    }

    private void restartFlood(Flood flood) {
        flood.startMillis = context.getTimeMillis();
        flood.startRawCount = readRawCount(flood);
    }

    private boolean hasLasted(Flood flood) {
        return context.getTimeMillis() - flood.startMillis >= MIN_DURATION_MILLIS
                && (double) (readRawCount(flood) - flood.startRawCount)
                        >= MIN_EVENTS_PER_ROBOT
                                * Math.max(
                                        countFloodingRobots(flood.cohort, flood.metric, true),
                                        countBurstingRobots(flood));
    }

    /**
     * Returns the number of robots whose events a flood needs at least. The debounce adapts to a frequent metric only after hours of working
     * time. Until then, ordinary bursts make a few robots flood, as many times more often as the debounce time is too long.
     */
    private double countBurstingRobots(Flood flood) {
        long debounceMillis =
                context.observations.getCohort(flood.cohort).getDebounceMillis(layout.getMetricId(flood.metric));
        double excess =
                FLOOD_RATIO * context.baselines.getRate(flood.metric, flood.cohort) * (double) debounceMillis / 1000;
        return excess > 1 ? MIN_ROBOT_COUNT * excess : 0;
    }

    /** The floods of a few robots are faulty hardware or an obstruction, unless the cohort has hardly any others. */
    private boolean isFlooded(int cohort, int metric) {
        int floodingCount = isWatched(cohort, metric) ? countFloodingRobots(cohort, metric, true) : 0;
        int workingCount = context.observations.getCandidate(cohort).getRobotCount(RobotGauge.WORKING);
        return floodingCount >= (context.observations.getRobotCount(cohort) > MIN_ROBOT_COUNT ? MIN_ROBOT_COUNT : 1)
                && 3 * floodingCount
                        >= (floodingCount > RateComparison.RARE_OBSTRUCTED_ROBOT_COUNT ? 1 : 2) * workingCount
                && Arrays.stream(layout.getAllScopes(cohort))
                        .noneMatch(scope -> context.offsets.acceptsFlood(scope, metric));
    }

    private boolean isWatched(int cohort, int metric) {
        return context.assignments.isOnCandidate(cohort)
                // Only a probe's own test has a reason to excuse more than the declared warm-up.
                && !(context.assignments.isProbed(cohort)
                        ? context.assignments.isInWashout(cohort)
                        : context.assignments.isInDeclaredWarmUp(cohort))
                && context.findProbe(cohort)
                        .map(probe -> probe.yieldsToLocalFloods() || probe.yieldsToFlood(metric))
                        .orElse(true);
    }

    /** Returns the pooled probe that has the cohort of {@code flood}, if only a local flood may take it. */
    private Optional<ProbeView> findPooledProbe(Flood flood) {
        return context.findProbe(flood.cohort).filter(probe -> !probe.yieldsToFlood(flood.metric));
    }

    /** Raises an alarm for each flooded scope. The probe of the strongest takes the cohorts of those that overlap it. */
    private void raiseAlarms(int metric) {
        Map<Integer, Totals> floodedScopes = sumFloodedScopes(metric);
        floodedScopes.forEach((scope, totals) -> {
            if (totals.beganOnCandidate && totals.floodedSites.size() >= MIN_ROLLBACK_SITE_COUNT) {
                reportFinding(Finding.ofRule(
                        Evidence.Rule.RULE_GROSS_HARM,
                        scope,
                        metric,
                        "Most robots began to have events without a pause, at four or more sites."));
            } else if (isOverwhelming(scope, totals)) {
                reportFinding(
                        Finding.ofRule(
                                Evidence.Rule.RULE_RATE,
                                scope,
                                metric,
                                "Nearly all robots on the candidate began to have events without a pause, and the controls at their sites did not."));
            } else {
                reportFinding(Finding.ofFlood(
                        scope,
                        metric,
                        Math.max(totals.workingCount, totals.floodingCount) + (FLOOD_RATIO - 1) * totals.floodingCount,
                        Math.max(totals.workingCount, totals.floodingCount)));
            }
        });
        floods.values().stream()
                .filter(flood -> flood.metric == metric && hasLasted(flood))
                .forEach(this::restartFlood);
    }

    private boolean isOverwhelming(int scope, Totals totals) {
        return context.stage.getSchedule().hasFewCanaries()
                && totals.beganOnCandidate
                && (layout.isCohort(scope) || totals.floodedCohortCount > 1)
                && totals.floodingCount
                        >= Math.max(RiseAttribution.OVERWHELMING_ROBOT_COUNT, OVERWHELMING_SHARE * totals.workingCount)
                && totals.floodedSites.stream()
                        .allMatch(site -> streamControls(site)
                                .anyMatch(cohort -> context.observations.getWorkingCount(cohort) > 0));
    }

    /** Returns the flooded scopes, narrowest first. A pooled probe keeps the cohorts that it switches if a pooled scope floods. */
    private Map<Integer, Totals> sumFloodedScopes(int metric) {
        Map<Integer, Totals> totalsByScope = sumFloodedScopes(metric, flood -> true);
        if (totalsByScope.keySet().stream().noneMatch(layout::isPooled)) {
            return totalsByScope;
        }
        BitSet keptCohorts = new BitSet();
        floods.values().stream()
                .filter(flood -> flood.metric == metric)
                .flatMap(flood -> findPooledProbe(flood).stream())
                .distinct()
                .flatMapToInt(ProbeView::streamSample)
                .forEach(keptCohorts::set);
        return keptCohorts.isEmpty()
                ? totalsByScope
                : sumFloodedScopes(metric, flood -> !keptCohorts.get(flood.cohort));
    }

    /** Sums the floods that pass {@code filter}. A cohort is left out if the controls of one of its scopes flood too. */
    private Map<Integer, Totals> sumFloodedScopes(int metric, Predicate<Flood> filter) {
        Map<Integer, Boolean> sharedByScope = new HashMap<>();
        Map<Integer, Totals> totalsByScope = new TreeMap<>();
        for (Flood flood : floods.values()) {
            int[] scopes = layout.getScopes(flood.cohort);
            if (flood.metric == metric
                    && filter.test(flood)
                    && !isUsualObstruction(flood)
                    && Arrays.stream(scopes)
                            .skip(Layout.SITE_POSITION)
                            .noneMatch(scope ->
                                    sharedByScope.computeIfAbsent(scope, key -> areControlsFlooded(scope, metric)))) {
                Arrays.stream(scopes)
                        .forEach(
                                scope -> addFlood(totalsByScope.computeIfAbsent(scope, this::sumWatchedRobots), flood));
            }
        }
        totalsByScope
                .entrySet()
                .removeIf(entry -> entry.getValue().floodingCount < MIN_ROBOT_COUNT
                        || !(layout.isCohort(entry.getKey()) || entry.getValue().isFlooded())
                        || (layout.isPooled(entry.getKey())
                                && entry.getValue().floodedSites.size() == 1));
        return totalsByScope;
    }

    private Totals sumWatchedRobots(int scope) {
        Totals totals = new Totals();
        totals.workingCount = Arrays.stream(layout.getMembers(scope))
                .filter(context.assignments::isOnCandidate)
                .map(cohort -> context.observations.getCandidate(cohort).getRobotCount(RobotGauge.WORKING))
                .sum();
        totals.presentCount =
                sumPresentRobots(Arrays.stream(layout.getMembers(scope)).filter(context.assignments::isOnCandidate));
        return totals;
    }

    /** Includes idle robots, and those that usually work but are switched off. */
    private double sumPresentRobots(IntStream cohorts) {
        return cohorts.mapToDouble(cohort -> Math.max(
                        context.observations.getUsualWorkingCount(cohort),
                        context.observations.getCohort(cohort).getRobotCount(RobotGauge.REPORTING)))
                .sum();
    }

    private void addFlood(Totals totals, Flood flood) {
        totals.floodingCount += countFloodingRobots(flood.cohort, flood.metric, true);
        totals.floodedSites.add(layout.getSite(flood.cohort));
        totals.floodedCohortCount++;
        // The old arm of a pooled probe may have the flood too, but is no control here.
        totals.beganOnCandidate &= onsetTests.get(flood.cohort * metricCount + flood.metric)
                && findPooledProbe(flood).isEmpty();
    }

    /** In a cohort of two or three, an obstruction reaches every robot. A probe of each would keep the stage from passing. */
    private boolean isUsualObstruction(Flood flood) {
        int floodingCount = countFloodingRobots(flood.cohort, flood.metric, true);
        long windowMillis = Math.max(MIN_DURATION_MILLIS, context.getTimeMillis() - flood.onsetMillis);
        return floodingCount <= MAX_OBSTRUCTED_ROBOT_COUNT
                && obstructedCohorts.getOrDefault(flood.metric, new BitSet()).cardinality()
                        >= MIN_OBSTRUCTED_COHORT_COUNT
                && windowMillis < MAX_OBSTRUCTION_MILLIS
                && (double) (readRawCount(flood) - flood.onsetRawCount)
                        <= MAX_OBSTRUCTION_RATE * floodingCount * (double) windowMillis / 1000;
    }

    private boolean areControlsFlooded(int scope, int metric) {
        Totals totals = new Totals();
        totals.workingCount =
                streamControls(scope).map(context.observations::getWorkingCount).sum();
        totals.floodingCount = streamControls(scope)
                .map(cohort -> countFloodingRobots(cohort, metric, false))
                .sum();
        if (totals.floodingCount < MIN_ROBOT_COUNT) {
            return false;
        }
        totals.presentCount = sumPresentRobots(streamControls(scope));
        return totals.isFlooded();
    }

    private IntStream streamControls(int scope) {
        return Arrays.stream(layout.getMembers(scope)).filter(this::isControl);
    }

    /** The canaries of other components are none, because their flood would excuse this candidate's. */
    private boolean isControl(int cohort) {
        return context.assignments.isControl(cohort) && !context.blame.hasOtherCandidate(cohort, MAX_CANARY_SHARE);
    }

    private int countFloodingRobots(int cohort, int metric, boolean candidate) {
        return countFloodingRobots(context, cohort, metric, candidate);
    }

    /** Returns the flooding robots of {@code cohort} on the candidate, or on all other models. */
    public static int countFloodingRobots(RolloutContext context, int cohort, int metric, boolean candidate) {
        Layout layout = context.layout;
        CohortCounts counts = context.observations.getCohort(cohort);
        int candidateCount = counts.countFloodingRobots(
                layout.getMetricId(metric), layout.getSpec().getCandidateModelId());
        return candidate ? candidateCount : counts.countFloodingRobots(layout.getMetricId(metric)) - candidateCount;
    }

    private long readRawCount(Flood flood) {
        return context.observations.getCandidate(flood.cohort).getRawCount(layout.getMetricId(flood.metric));
    }
}
