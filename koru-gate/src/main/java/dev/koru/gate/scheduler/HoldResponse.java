package dev.koru.gate.scheduler;

import dev.koru.gate.design.Layout;
import dev.koru.gate.proto.HeldCohortsRecord.Entry;
import dev.koru.gate.state.CohortHold;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.step.Decision;
import dev.koru.protocol.wire.GateHold;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Takes the holds of robots as anomalies. A hold proves nothing, so only a probe's own test can roll back. A cohort's holds are
 * released when that probe returns it to the candidate, and when it ends without a rollback. A hold that a return has caused outlasts
 * the probe. An operator's release takes the cohort out of the probe.
 */
public final class HoldResponse {
    /** The robots of a site reconnect and upload within a few seconds, and should share one probe. */
    private static final long GATHER_MILLIS = 5000;

    private static final long CHECK_INTERVAL_MILLIS = 1000;

    /**
     * A faulty robot holds again after each release, and a probe costs its whole cohort switches. So the next probe waits this
     * long, doubling, unless twice as many robots hold.
     */
    private static final long MIN_BACKOFF_MILLIS = Duration.ofMinutes(30).toMillis();

    private static final long MAX_BACKOFF_MILLIS = Duration.ofDays(1).toMillis();

    // The suspected ratios: of a command, and of guards that have fired on every robot.
    private static final double MIN_RATIO = 3;
    private static final double GUARD_RATIO = 30;

    /** Fewer flooding robots may be faulty. */
    private static final int MIN_FLOODED_ROBOT_COUNT = 3;

    /** The events per second that are assumed of a flooding robot. */
    private static final double FLOOD_EVENT_RATE = 0.1;

    private static final int MAX_LISTED_COUNT = 20;

    private final RolloutContext context;
    private final Layout layout;
    private final ExperimentScheduler scheduler;
    private final HeldCohorts entries;

    /** By site, since when it has had a cohort that awaits a probe. */
    private final Map<Integer, Long> waitStartsMillis = new HashMap<>();

    private long nextCheckMillis;

    public HoldResponse(RolloutContext context, ExperimentScheduler scheduler) {
        this.context = context;
        this.scheduler = scheduler;
        layout = context.layout;
        entries = new HeldCohorts(context);
    }

    public void restore(Set<String> changedKeys) {
        entries.restore(changedKeys);
    }

    /** Only the leader calls it, after the probes have changed the arms and before the stage is tested. */
    public void runDueChecks(Decision decision) {
        if ((context.robotHolds.isEmpty() && entries.isEmpty()) || decision.isFinal()) {
            waitStartsMillis.clear();
            return;
        }
        boolean due = context.getTimeMillis() >= nextCheckMillis;
        if (!due && !context.assignments.hasChanges() && !context.records.hasChanges()) {
            return;
        }
        List.copyOf(scheduler.getProbes()).forEach(probe -> dismissCohorts(probe, decision));
        followProbes(decision);
        if (due) {
            nextCheckMillis = context.getTimeMillis() + CHECK_INTERVAL_MILLIS;
            startProbes(decision);
            scheduler.getProbes().forEach(this::reportFlood);
        }
        entries.saveChanges();
    }

    /** Held robots have left their drawn arm, and they are its worst. The others must not pass the stage without them. */
    public List<GateHold> listHolds() {
        return Stream.of(true, false)
                .map(testable -> GateHold.newBuilder()
                        .setKind(testable ? GateHold.Kind.KIND_PROBE : GateHold.Kind.KIND_WARNING)
                        .setMessage(
                                testable
                                        ? "Robots hold themselves off the candidate, and a probe has yet to show whether it is the cause"
                                        : "Robots hold themselves off the candidate, and no probe can test that; release them or roll back")
                        .addAllCohortIds(layout.listCohortIds(context.robotHolds
                                .streamCohorts()
                                .filter(cohort -> isExposed(cohort) && !isBackingOff(cohort))
                                .filter(cohort -> isTestable(cohort) == testable)
                                .limit(MAX_LISTED_COUNT)))
                        .build())
                .filter(hold -> hold.getCohortIdsCount() > 0)
                .toList();
    }

    /** Returns whether a hold awaits its first probe or that probe's end. After the watch, nothing would release it. */
    public boolean awaitsVerdict() {
        return entries.streamCohorts()
                        .anyMatch(cohort -> entries.getEntry(cohort).getProbed())
                || context.robotHolds
                        .streamCohorts()
                        .anyMatch(cohort -> isExposed(cohort) && isTestable(cohort) && !isBackingOff(cohort));
    }

    /** The cohorts without holds leave with the last held one. A pooled probe of the gate's own anomaly does not depend on any hold. */
    private void dismissCohorts(Probe probe, Decision decision) {
        int[] heldCohorts = probe.streamCohorts()
                .filter(cohort -> entries.getEntry(cohort).getProbed())
                .toArray();
        if (IntStream.of(heldCohorts).noneMatch(context.robotHolds::isDismissed)
                || (layout.isPooled(probe.state.getScope()) && !probe.state.getStartedByHolds())) {
            return;
        }
        boolean endsProbe = IntStream.of(heldCohorts).allMatch(context.robotHolds::isDismissed)
                && probe.streamCohorts().allMatch(cohort -> context.robotHolds.countRobots(cohort) == 0);
        // A freeze window keeps its cohorts in the probe, so that the notice of their return is saved with the return.
        IntPredicate leaves =
                cohort -> (endsProbe || context.robotHolds.isDismissed(cohort)) && !decision.isFrozen(cohort);
        if (probe.streamCohorts().anyMatch(leaves)) {
            scheduler.dismissCohorts(probe, leaves, decision);
            IntStream.of(heldCohorts).filter(leaves).forEach(entries::removeEntry);
        }
    }

    private void followProbes(Decision decision) {
        Map<Integer, Probe> probesByCohort = new HashMap<>();
        scheduler
                .getProbes()
                .forEach(probe -> probe.streamCohorts()
                        .filter(cohort -> context.robotHolds.countRobots(cohort) > 0
                                || entries.getEntry(cohort).getProbed())
                        .forEach(cohort -> probesByCohort.put(cohort, probe)));
        BitSet endedIds = new BitSet();
        decision.listNotices().stream()
                .filter(notice -> notice.getKind() == GateStep.Notice.Kind.KIND_PROBE_CLEARED
                        || notice.getKind() == GateStep.Notice.Kind.KIND_PROBE_UNDECIDED)
                .forEach(notice -> notice.getCohortIdsList().forEach(endedIds::set));
        for (int cohort : IntStream.concat(context.robotHolds.streamCohorts(), entries.streamCohorts())
                .distinct()
                .toArray()) {
            Probe probe = probesByCohort.get(cohort);
            Entry.Builder entry = entries.getEntry(cohort).toBuilder();
            if (!context.assignments.isEligible(cohort)) {
                entries.removeEntry(cohort);
            } else if (probe != null && testsMetric(probe, findMetricId(cohort))) {
                followOpenProbe(cohort, entry, decision);
            } else if (entry.getProbed()) {
                if (endedIds.get(layout.getCohortId(cohort)) && !entry.getReturned()) {
                    releaseCohort(cohort, decision);
                }
                // A probe that has lost the cohort to another has decided nothing.
                if (probe == null) {
                    entry.setProbeCount(entry.getProbeCount() + 1).setEndMillis(context.getTimeMillis());
                }
                entries.setEntry(cohort, entry.clearProbed().clearReturned());
            } else if (context.getTimeMillis() - entry.getEndMillis() > 2 * MAX_BACKOFF_MILLIS) {
                entries.removeEntry(cohort);
            }
        }
    }

    private void followOpenProbe(int cohort, Entry.Builder entry, Decision decision) {
        if (context.assignments.isOnCandidate(cohort) && context.assignments.hasUnsavedArm(cohort)) {
            releaseCohort(cohort, decision);
            entry.setReturned(true);
        }
        markProbed(cohort, entry);
    }

    private void markProbed(int cohort, Entry.Builder entry) {
        findMetricId(cohort).ifPresentOrElse(entry::setMetricId, entry::clearMetricId);
        entries.setEntry(
                cohort,
                entry.setProbed(true)
                        .setRobotCount(Math.max(entry.getRobotCount(), context.robotHolds.countRobots(cohort))));
    }

    /** The gate's own logs lack a flood that occurred during an outage, so the guards' word stands for them. */
    private void reportFlood(Probe probe) {
        if (!(probe instanceof SequentialProbe sequential) || !sequential.awaitsFirstReturn()) {
            return;
        }
        int floodedCount = probe.streamCohorts()
                .mapToObj(context.robotHolds::findHold)
                .flatMap(Optional::stream)
                .filter(hold -> hold.flooded() && findMetric(hold.metricId()) == probe.getMetric())
                .mapToInt(CohortHold::robotCount)
                .sum();
        if (floodedCount >= MIN_FLOODED_ROBOT_COUNT
                && 2 * floodedCount
                        >= probe.streamCohorts().map(layout::getRobotCount).sum()) {
            sequential.adoptFlood(FLOOD_EVENT_RATE * floodedCount);
        }
    }

    private void releaseCohort(int cohort, Decision decision) {
        if (context.robotHolds.countRobots(cohort) > 0) {
            decision.getStep().addReleasedHoldCohortIds(layout.getCohortId(cohort));
        }
    }

    private void startProbes(Decision decision) {
        Map<Integer, List<Integer>> cohortsBySite = context.robotHolds
                .streamCohorts()
                .filter(cohort -> isExposed(cohort) && !context.assignments.isProbed(cohort))
                .filter(cohort -> isTestable(cohort) && !isBackingOff(cohort) && decision.canRedraw(cohort))
                .boxed()
                .collect(Collectors.groupingBy(layout::getSite, TreeMap::new, Collectors.toList()));
        waitStartsMillis.keySet().retainAll(cohortsBySite.keySet());
        cohortsBySite.keySet().forEach(site -> waitStartsMillis.putIfAbsent(site, context.getTimeMillis()));
        List<Integer> dueSites = cohortsBySite.keySet().stream()
                .filter(site -> context.getTimeMillis() - waitStartsMillis.getOrDefault(site, 0L) >= GATHER_MILLIS)
                .toList();
        if (dueSites.isEmpty()) {
            return;
        }
        dueSites.forEach(waitStartsMillis::remove);
        List<Integer> waiting =
                cohortsBySite.values().stream().flatMap(List::stream).toList();
        scheduler.startProbes(
                ScopeAttribution.concernsFleet(layout, cohortsBySite.size())
                        ? List.of(createAnomaly(layout.getFleetScope(), waiting))
                        : dueSites.stream()
                                .map(site -> createSiteAnomaly(site, cohortsBySite.getOrDefault(site, List.of())))
                                .toList(),
                decision);
        // An operator can release the holds before the next step.
        waiting.stream()
                .filter(cohort -> context.findProbe(cohort)
                        .filter(probe -> testsMetric((Probe) probe, findMetricId(cohort)))
                        .isPresent())
                .forEach(cohort -> markProbed(cohort, entries.getEntry(cohort).toBuilder()));
    }

    private Finding createSiteAnomaly(int site, List<Integer> waiting) {
        long heldCount = IntStream.of(layout.getMembers(site))
                .filter(cohort ->
                        waiting.contains(cohort) || entries.getEntry(cohort).getProbed())
                .count();
        return createAnomaly(heldCount > 1 ? site : waiting.get(0), waiting);
    }

    /** The cohort with the most held robots gives the metric. */
    private Finding createAnomaly(int scope, List<Integer> cohorts) {
        CohortHold largest = cohorts.stream()
                .flatMap(cohort -> context.robotHolds.findHold(cohort).stream())
                .max(Comparator.comparingInt(CohortHold::robotCount))
                .orElseThrow();
        double heldShare = (double) context.streamEligible(scope)
                        .map(context.robotHolds::countRobots)
                        .sum()
                / Math.max(
                        1,
                        context.streamEligible(scope)
                                .filter(this::isExposed)
                                .map(layout::getRobotCount)
                                .sum());
        double ratio = switch (largest.source()) {
            case SOURCE_LOCAL_GUARD -> Math.max(MIN_RATIO, GUARD_RATIO * Math.min(1, heldShare));
            case SOURCE_SITE_DETECTOR -> Math.max(MIN_RATIO, largest.rateRatio());
            default -> MIN_RATIO;
        };
        return Finding.ofHold(
                scope, findMetric(largest.metricId()), largest.metricId().isEmpty(), ratio);
    }

    private boolean testsMetric(Probe probe, OptionalInt metricId) {
        return probe instanceof IncidentProbe
                && (metricId.isEmpty()
                        ? !layout.isAvailability(probe.getMetric()) || probe.getMetric() == findMetric(metricId)
                        : probe instanceof SequentialProbe sequential
                                ? IntStream.of(sequential.getMetrics())
                                        .anyMatch(metric -> metric == findMetric(metricId))
                                : probe.getMetric() == findMetric(metricId));
    }

    /** While a return has released the cohort, its entry remembers the metric. */
    private OptionalInt findMetricId(int cohort) {
        Entry entry = entries.getEntry(cohort);
        return entry.getProbed() || context.robotHolds.countRobots(cohort) == 0
                ? entry.hasMetricId() ? OptionalInt.of(entry.getMetricId()) : OptionalInt.empty()
                : context.robotHolds.findHold(cohort).orElseThrow().metricId();
    }

    /** Returns the metric's index, or -1 if the rollout does not judge it. The first metric stands for all. */
    private int findMetric(OptionalInt metricId) {
        return metricId.isEmpty() ? 0 : layout.findMetric(metricId.getAsInt());
    }

    private boolean isTestable(int cohort) {
        int metric = findMetric(findMetricId(cohort));
        return context.canSwitchBack() && metric >= 0 && !layout.isDense(metric);
    }

    private boolean isExposed(int cohort) {
        return context.assignments.isEligible(cohort)
                && (context.assignments.isOnCandidate(cohort)
                        || context.assignments.isSwapped(cohort)
                        || context.assignments.isProbed(cohort));
    }

    private boolean isBackingOff(int cohort) {
        Entry entry = entries.getEntry(cohort);
        return !entry.getProbed()
                && entry.getProbeCount() > 0
                && context.robotHolds.countRobots(cohort) < 2 * entry.getRobotCount()
                && context.getTimeMillis() - entry.getEndMillis()
                        < Math.min(MAX_BACKOFF_MILLIS, MIN_BACKOFF_MILLIS << Math.min(16, entry.getProbeCount() - 1));
    }
}
