package dev.koru.gate.detector.late;

import dev.koru.count.LateBucket;
import dev.koru.count.LateCounts;
import dev.koru.gate.design.Layout;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.UsualRates;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/**
 * The late data of one site, as a sequence of intervals in the order of their occurrence. A {@link Window} selects some of them. It
 * is valid until the counts next change.
 */
final class SiteBacklog {
    /** The intervals from {@code start} until before {@code end}. */
    record Window(int start, int end) {
        double getSeconds() {
            return (end - start) * (LateBucket.DURATION_MILLIS / 1000.0);
        }
    }

    /** The bucket of one cohort and model. */
    record Part(int cohort, boolean onCandidate, long startMillis, LateBucket bucket) {}

    /** The incidents and their baselines, by metric and then by interval, summed from the first interval. */
    static final class Sums {
        private final double[][] counts;
        private final double[][] expectedCounts;

        private Sums(int metricCount, int intervalCount) {
            counts = new double[metricCount][intervalCount + 1];
            expectedCounts = new double[metricCount][intervalCount + 1];
        }

        double getCount(int metric, Window window) {
            return counts[metric][window.end()] - counts[metric][window.start()];
        }

        double getExpectedCount(int metric, Window window) {
            return expectedCounts[metric][window.end()] - expectedCounts[metric][window.start()];
        }
    }

    private final RolloutContext context;
    private final Layout layout;
    private final List<List<Part>> intervals;
    private final Map<Integer, double[]> ratesByCohort = new HashMap<>();

    /** Reads the buckets of the eligible cohorts of {@code site} that begin at or after the cohort's {@code sinceMillis}. */
    SiteBacklog(RolloutContext context, int site, IntToLongFunction sinceMillis) {
        this.context = context;
        layout = context.layout;
        NavigableMap<Long, List<Part>> partsByNumber = new TreeMap<>();
        context.streamEligible(site).forEach(cohort -> {
            LateCounts counts = context.observations.getCohort(cohort).getLateCounts();
            long minStartMillis = sinceMillis.applyAsLong(cohort);
            for (LateBucket bucket : counts.listBuckets()) {
                boolean onCandidate = bucket.getModelId() == layout.getSpec().getCandidateModelId();
                long startMillis = counts.getStartMillis(bucket);
                if (startMillis >= minStartMillis) {
                    partsByNumber
                            .computeIfAbsent(bucket.getNumber(), number -> new ArrayList<>())
                            .add(new Part(cohort, onCandidate, startMillis, bucket));
                }
            }
        });
        intervals = List.copyOf(partsByNumber.values());
    }

    Window getWholeWindow() {
        return new Window(0, intervals.size());
    }

    /** Returns windows of doubling lengths. Those of one length overlap by half, and the last ends with the backlog. */
    List<Window> listWindows() {
        List<Window> windows = new ArrayList<>();
        for (int length = 1; length < intervals.size(); length *= 2) {
            for (int start = 0; start + length < intervals.size(); start += Math.max(1, length / 2)) {
                windows.add(new Window(start, start + length));
            }
            windows.add(new Window(intervals.size() - length, intervals.size()));
        }
        windows.add(getWholeWindow());
        return windows;
    }

    /** Returns the parts of {@code scope} on the candidate, oldest first. */
    List<Part> listCandidateParts(int scope, Window window) {
        return intervals.subList(window.start(), window.end()).stream()
                .flatMap(List::stream)
                .filter(part -> part.onCandidate() && layout.isMember(part.cohort(), scope))
                .toList();
    }

    Sums sumIncidents(int scope, boolean onCandidate) {
        int metricCount = layout.getIncidentMetricCount();
        Sums sums = new Sums(metricCount, intervals.size());
        for (int interval = 0; interval < intervals.size(); interval++) {
            for (Part part : intervals.get(interval)) {
                if (part.onCandidate() == onCandidate && layout.isMember(part.cohort(), scope) && !isInWarmUp(part)) {
                    addPart(sums, interval + 1, part);
                }
            }
        }
        for (int metric = 0; metric < metricCount; metric++) {
            for (int interval = 0; interval < intervals.size(); interval++) {
                sums.counts[metric][interval + 1] += sums.counts[metric][interval];
                sums.expectedCounts[metric][interval + 1] += sums.expectedCounts[metric][interval];
            }
        }
        return sums;
    }

    /** Returns the incidents on the candidate of each robot that has any, in ascending order. */
    int[] listRobotCounts(int scope, int metric, Window window) {
        Map<Integer, Integer> countsByRobot = new HashMap<>();
        for (Part part : listCandidateParts(scope, window)) {
            for (int entry = 0; !isInWarmUp(part) && entry < part.bucket().getEntryCount(); entry++) {
                if (part.bucket().getMetricId(entry) == layout.getMetricId(metric)) {
                    countsByRobot.merge(part.bucket().getRobotId(entry), countIncidents(part, entry), Integer::sum);
                }
            }
        }
        return countsByRobot.values().stream()
                .mapToInt(Integer::intValue)
                .filter(count -> count > 0)
                .sorted()
                .toArray();
    }

    int countIncidents(Part part, int entry) {
        return part.bucket()
                .countIncidents(
                        entry,
                        context.observations
                                .getCohort(part.cohort())
                                .getDebounceMillis(part.bucket().getMetricId(entry)));
    }

    double getExpectedCount(Part part, int metric) {
        double[] rates = ratesByCohort.computeIfAbsent(part.cohort(), cohort -> {
            double[] cohortRates = new double[layout.getIncidentMetricCount()];
            Arrays.setAll(
                    cohortRates,
                    index -> UsualRates.estimateRate(context, index, cohort)
                            * context.baselines.getDebouncedRatio(index, cohort));
            return cohortRates;
        });
        return rates[metric] * part.bucket().getWorkingSeconds();
    }

    private void addPart(Sums sums, int column, Part part) {
        for (int metric = 0; metric < layout.getIncidentMetricCount(); metric++) {
            sums.expectedCounts[metric][column] += getExpectedCount(part, metric);
        }
        for (int entry = 0; entry < part.bucket().getEntryCount(); entry++) {
            int metric = layout.findMetric(part.bucket().getMetricId(entry));
            if (metric >= 0 && !layout.isDense(metric)) {
                sums.counts[metric][column] += countIncidents(part, entry);
            }
        }
    }

    private boolean isInWarmUp(Part part) {
        long warmUpMillis = layout.getSpec().getWarmUpMillis();
        return warmUpMillis > 0
                && part.onCandidate()
                && Arrays.stream(context.assignments.listSwitchMillis(part.cohort(), part.startMillis() - warmUpMillis))
                        .anyMatch(millis -> millis < part.startMillis() + LateBucket.DURATION_MILLIS);
    }
}
