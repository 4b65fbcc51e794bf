package dev.koru.gate.state;

import dev.koru.gate.design.Layout;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Compares this gate's candidate with those of other components as the cause of a finding's events. The randomization tests do not
 * need that, because each gate draws independently. The rules that compare counts do: their noise models have no harmful candidate.
 */
public final class Blame {
    public enum Cause {
        OWN,
        OTHER,
        UNKNOWN
    }

    /** {@code observedCount} and {@code expectedCount} are those of the cohorts on this gate's candidate, in the window with the clearest rise. Both are 1 for {@link Cause#OWN}. */
    public record Attribution(Cause cause, double observedCount, double expectedCount) {}

    private static final Attribution OWN = new Attribution(Cause.OWN, 1, 1);

    /** Robots can report events of a candidate for this long after its withdrawal. */
    private static final long SWITCH_MILLIS = 5000;

    // The windows end now. Each has twice the events of the previous one.
    private static final int MIN_WINDOW_EVENT_COUNT = 6;
    private static final int MAX_WINDOW_COUNT = 8;

    /** A further window has this length, because a flood that continues has no debounced events. */
    private static final long FLOOD_WINDOW_MILLIS = 5000;

    /** The log likelihood ratio from which the other candidates do not explain the events on one. */
    private static final double MIN_EVIDENCE = 6;

    /** Less is enough if it exceeds the evidence for every other candidate by this much, which one event cannot. */
    private static final double MIN_LEAD = 2.2;

    /** A baseline can be far too low, so no event adds more than the logarithm of this ratio. */
    private static final double MAX_BASELINE_RATIO = 20;

    // A rise within this time of a switch belongs to that candidate, if every other one is this many times older.
    private static final long MAX_RECENT_MILLIS = 300_000;
    private static final long MIN_AGE_RATIO = 20;

    private final RolloutContext context;
    private final Layout layout;
    private final Exposure exposure;
    private ConcurrentRollouts rollouts = new ConcurrentRollouts();
    private String component = "";

    Blame(RolloutContext context, Layout layout) {
        this.context = context;
        this.layout = layout;
        exposure = new Exposure(layout);
    }

    public void joinRollouts(ConcurrentRollouts newRollouts, String newComponent) {
        rollouts = newRollouts;
        component = newComponent;
        rollouts.addGate(component, exposure);
    }

    public void leaveRollouts() {
        rollouts.closeGate(exposure, context.getTimeMillis());
    }

    /** Must be called whenever the assignment of {@code cohort} may have changed. */
    public void updateCohort(int cohort) {
        boolean onCandidate = context.assignments.isOnCandidate(cohort);
        long ageMillis = onCandidate ? Math.min(context.assignments.getMillisSinceSwitch(cohort), -Exposure.NEVER) : 0;
        exposure.recordAssignment(layout.getCohortId(cohort), onCandidate, context.getTimeMillis() - ageMillis);
    }

    public boolean hasOtherComponents() {
        return rollouts.hasOtherExposure(component, other -> true);
    }

    /** Returns whether another component has switched {@code cohort} since {@code sinceMillis}. */
    public boolean hasOtherSwitch(int cohort, long sinceMillis) {
        return rollouts.hasOtherExposure(
                component, other -> other.getSwitchMillis(layout.getCohortId(cohort)) >= sinceMillis);
    }

    /** Returns whether {@code cohort} is assigned another component's candidate that at most {@code maxShare} of its rollout's cohorts have. */
    public boolean hasOtherCandidate(int cohort, double maxShare) {
        return rollouts.hasOtherExposure(
                component,
                other -> other.isAssigned(layout.getCohortId(cohort)) && other.getAssignedShare() <= maxShare);
    }

    /** Attributes the latest events of the incident {@code metric} in {@code scope}. */
    public Attribution attributeEvents(int scope, int metric) {
        List<Exposure> candidates = new ArrayList<>(List.of(exposure));
        candidates.addAll(rollouts.listOtherExposures(component));
        int[] cohorts = layout.getMembers(scope);
        long[] windowStarts = listWindowStarts(scope, metric);
        // The debounced events, if there are any, show when the rise began.
        long riseMillis = windowStarts[Math.min(1, windowStarts.length - 1)] - SWITCH_MILLIS;
        if (!hasOverlap(candidates, cohorts, Arrays.stream(windowStarts).min().orElseThrow() - SWITCH_MILLIS)
                || isNewest(candidates, 0, cohorts, riseMillis)) {
            return OWN;
        }
        double[] evidence = new double[candidates.size()];
        List<double[][]> windowCounts = new ArrayList<>();
        // A rollback waits for this loop, so the other candidates follow only if it decides nothing.
        for (long startMillis : windowStarts) {
            double[][] counts = readCounts(cohorts, metric, startMillis);
            windowCounts.add(counts);
            evidence[0] =
                    Math.max(evidence[0], computeEvidence(candidates, 0, cohorts, counts, startMillis - SWITCH_MILLIS));
            if (evidence[0] >= MIN_EVIDENCE) {
                return OWN;
            }
        }
        double[] clearest = {1, 1};
        for (int window = 0; window < windowStarts.length; window++) {
            double[][] counts = windowCounts.get(window);
            long sinceMillis = windowStarts[window] - SWITCH_MILLIS;
            for (int index = 1; index < evidence.length; index++) {
                evidence[index] =
                        Math.max(evidence[index], computeEvidence(candidates, index, cohorts, counts, sinceMillis));
            }
            double[] sums = new double[2];
            for (int row = 0; row < cohorts.length; row++) {
                if (exposure.wasAssignedSince(layout.getCohortId(cohorts[row]), sinceMillis)) {
                    sums[0] += counts[row][0];
                    sums[1] += counts[row][1];
                }
            }
            if (Finding.computeStrength(sums[0], sums[1]) > Finding.computeStrength(clearest[0], clearest[1])) {
                clearest = sums;
            }
        }
        double otherEvidence = Arrays.stream(evidence).skip(1).max().orElse(0);
        if (evidence[0] >= otherEvidence + MIN_LEAD) {
            return OWN;
        }
        boolean explained = otherEvidence >= MIN_EVIDENCE
                || IntStream.range(1, evidence.length)
                        .anyMatch(index -> isNewest(candidates, index, cohorts, riseMillis));
        return new Attribution(explained ? Cause.OTHER : Cause.UNKNOWN, clearest[0], clearest[1]);
    }

    /** Returns whether one of {@code cohorts} has had this gate's candidate and another since {@code sinceMillis}. */
    private boolean hasOverlap(List<Exposure> candidates, int[] cohorts, long sinceMillis) {
        for (int cohort : cohorts) {
            int cohortId = layout.getCohortId(cohort);
            for (int index = 1;
                    index < candidates.size() && exposure.wasAssignedSince(cohortId, sinceMillis);
                    index++) {
                if (candidates.get(index).wasAssignedSince(cohortId, sinceMillis)) {
                    return true;
                }
            }
        }
        return false;
    }

    private long[] listWindowStarts(int scope, int metric) {
        List<Long> times = new ArrayList<>();
        int maxCount = MIN_WINDOW_EVENT_COUNT << (MAX_WINDOW_COUNT - 1);
        // A busy scope has enough events in a small part of the log.
        for (long millis = ConcurrentRollouts.LOOKBACK_MILLIS / 64;
                millis <= ConcurrentRollouts.LOOKBACK_MILLIS && times.size() < maxCount;
                millis *= 8) {
            times.clear();
            context.eventLog.visitEvents(metric, context.getTimeMillis() - millis, (timeMillis, cohort, flags) -> {
                if ((flags & EventLog.ON_CANDIDATE) != 0 && times.size() < maxCount && layout.isMember(cohort, scope)) {
                    times.add(timeMillis);
                }
            });
        }
        return LongStream.concat(
                        LongStream.of(context.getTimeMillis() - FLOOD_WINDOW_MILLIS),
                        IntStream.range(0, times.isEmpty() ? 0 : MAX_WINDOW_COUNT)
                                .mapToLong(window ->
                                        times.get(Math.min(times.size(), MIN_WINDOW_EVENT_COUNT << window) - 1) - 1000))
                .distinct()
                .toArray();
    }

    /** Returns the observed and the expected events of each of {@code cohorts}, which are sorted, on any model. A flooding robot counts at least once. */
    private double[][] readCounts(int[] cohorts, int metric, long startMillis) {
        double[][] counts = new double[cohorts.length][2];
        context.eventLog.visitEvents(metric, startMillis, (timeMillis, cohort, flags) -> {
            int row = Arrays.binarySearch(cohorts, cohort);
            if (row >= 0 && (flags & EventLog.COUNTED) != 0) {
                counts[row][0]++;
            }
        });
        int[] rawCounts = new int[cohorts.length];
        context.rawEventLog.visitEvents(metric, startMillis, (timeMillis, cohort, onCandidate, eventCount) -> {
            int row = Arrays.binarySearch(cohorts, cohort);
            if (row >= 0) {
                rawCounts[row] += eventCount;
            }
        });
        WorkLog.Interval interval = context.workLog.getInterval(startMillis);
        for (int row = 0; row < cohorts.length; row++) {
            if (rawCounts[row] > counts[row][0]) {
                int floodingCount =
                        context.observations.getCohort(cohorts[row]).countFloodingRobots(layout.getMetricId(metric));
                counts[row][0] = Math.max(counts[row][0], Math.min(rawCounts[row], floodingCount));
            }
            // Silent robots report no working time.
            counts[row][1] = context.offsets.getRate(metric, cohorts[row])
                    * (layout.isAvailability(metric)
                            ? layout.getRobotCount(cohorts[row])
                                    * (double) (context.getTimeMillis() - startMillis)
                                    / 1000
                            : interval.getWorkingSeconds(cohorts[row]));
        }
        return counts;
    }

    /**
     * Returns the log likelihood ratio for harm of the candidate at {@code index}, from the differences within each stratum of cohorts that had
     * the same other candidates at the same times. Cohorts without another candidate are also compared with their baselines.
     */
    private double computeEvidence(
            List<Exposure> candidates, int index, int[] cohorts, double[][] counts, long sinceMillis) {
        // By stratum: the observed and the expected events with the candidate, and then without it.
        Map<Long, double[]> strata = new HashMap<>();
        double[] scopeSums = new double[4];
        for (int row = 0; row < cohorts.length; row++) {
            int cohortId = layout.getCohortId(cohorts[row]);
            long key = 0;
            for (int other = 0; other < candidates.size(); other++) {
                if (other != index && candidates.get(other).wasAssignedSince(cohortId, sinceMillis)) {
                    long switchMillis =
                            Math.max(sinceMillis, candidates.get(other).getSwitchMillis(cohortId));
                    key = 1_000_000_007L * (key + other + 1) + (switchMillis - sinceMillis) / SWITCH_MILLIS;
                }
            }
            double[] stratum = strata.computeIfAbsent(key, unused -> new double[4]);
            int offset = candidates.get(index).wasAssignedSince(cohortId, sinceMillis) ? 0 : 2;
            stratum[offset] += counts[row][0];
            stratum[offset + 1] += counts[row][1];
            scopeSums[offset] += counts[row][0];
            scopeSums[offset + 1] += counts[row][1];
        }
        double evidence = 0;
        for (Map.Entry<Long, double[]> entry : strata.entrySet()) {
            double[] sums = entry.getValue();
            double level = (sums[0] + sums[2]) / (sums[1] + sums[3]);
            double difference = sums[1] > 0 && sums[3] > 0
                    ? Math.signum(sums[0] - level * sums[1])
                            * (computeDeviance(sums[0], level * sums[1]) + computeDeviance(sums[2], level * sums[3]))
                    : 0;
            double[] reference = sums[3] > 0 ? sums : scopeSums;
            double expectedCount = Math.max(
                    sums[0] / MAX_BASELINE_RATIO,
                    sums[1] * (reference[2] > reference[3] ? reference[2] / (reference[3] + 1e-9) : 1));
            evidence += entry.getKey() == 0
                    ? Math.max(difference, Finding.computeStrength(sums[0], expectedCount))
                    : difference;
        }
        return evidence;
    }

    private static double computeDeviance(double observedCount, double expectedCount) {
        return observedCount > 0 ? observedCount * Math.log(observedCount / expectedCount) : 0;
    }

    /** Returns whether the candidate at {@code index} has just reached {@code cohorts}, long after all others. */
    private boolean isNewest(List<Exposure> candidates, int index, int[] cohorts, long sinceMillis) {
        long ageMillis = -1;
        long otherAgeMillis = Long.MAX_VALUE;
        for (int cohort : cohorts) {
            int cohortId = layout.getCohortId(cohort);
            for (int other = 0; other < candidates.size(); other++) {
                if (candidates.get(other).wasAssignedSince(cohortId, sinceMillis)) {
                    long millis =
                            context.getTimeMillis() - candidates.get(other).getStartMillis(cohortId);
                    ageMillis = other == index ? Math.max(ageMillis, millis) : ageMillis;
                    otherAgeMillis = other == index ? otherAgeMillis : Math.min(otherAgeMillis, millis);
                }
            }
        }
        return ageMillis >= 0
                && ageMillis <= MAX_RECENT_MILLIS
                && otherAgeMillis >= MIN_AGE_RATIO * (ageMillis + SWITCH_MILLIS);
    }
}
