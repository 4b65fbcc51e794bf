package dev.koru.benchmark.peers;

import dev.koru.count.PartitionCounter;
import dev.koru.simulator.fleet.FleetLayout.Cohort;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.fleet.HealthSink;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;

/** Records each cohort's incidents and working robots, and sums them into the series that peer rules read. */
final class SeriesRecorder implements HealthSink {
    /** Raw counts are not among the choices, because tuning never selected them (journal/gate-peers.md). */
    static final List<Integer> DEBOUNCE_SECONDS = List.of(60, 900);
    /** Rates are summed as integers, so that a group with no working robot expects exactly zero. */
    private static final double RATE_SCALE = 1e10;

    private final FleetModel model;
    private final int metricCount;
    private final long[] scaledRates;
    /** The times at which a robot started and stopped working, by cohort. */
    private final TimeLists workStarts;

    private final TimeLists workEnds;
    /** By cohort, then metric, then debounce. */
    private final TimeLists incidents;

    private final BitSet working = new BitSet();
    private final int[] nextCountableSeconds;
    private int nowSeconds;

    /** Lists of seconds in ascending order. Primitive arrays halve the cost of a trial. */
    private static final class TimeLists {
        final int[][] seconds;
        final int[] sizes;

        TimeLists(int listCount) {
            seconds = new int[listCount][8];
            sizes = new int[listCount];
        }

        void addTime(int list, int second) {
            if (sizes[list] == seconds[list].length) {
                seconds[list] = Arrays.copyOf(seconds[list], 2 * sizes[list]);
            }
            seconds[list][sizes[list]++] = second;
        }

        /** Calls {@code action} for each time of a list up to the end of {@code grid}. */
        void visitTimes(int list, Grid grid, IntConsumer action) {
            int endSeconds = grid.startSeconds() + grid.stepCount() * grid.resolutionSeconds();
            for (int index = 0; index < sizes[list] && seconds[list][index] <= endSeconds; index++) {
                action.accept(seconds[list][index]);
            }
        }
    }

    /** The period from {@code startSeconds}, exclusive, in steps of {@code resolutionSeconds}. */
    record Grid(int startSeconds, int resolutionSeconds, int stepCount) {
        /** Returns the first element of a series that covers {@code second}. */
        int computeIndex(int second) {
            return second <= startSeconds ? 0 : (second - startSeconds - 1) / resolutionSeconds + 1;
        }
    }

    SeriesRecorder(FleetModel model) {
        this.model = model;
        metricCount = model.getMetrics().getEventMetricCount();
        List<Cohort> cohorts = model.getLayout().getCohorts();
        scaledRates = new long[cohorts.size() * metricCount];
        Arrays.setAll(
                scaledRates,
                index -> Math.round(
                        RATE_SCALE * model.computeMeanRate(cohorts.get(index / metricCount), index % metricCount)));
        workStarts = new TimeLists(cohorts.size());
        workEnds = new TimeLists(cohorts.size());
        incidents = new TimeLists(scaledRates.length * DEBOUNCE_SECONDS.size());
        nextCountableSeconds = new int[model.getLayout().getRobotCount() * metricCount * DEBOUNCE_SECONDS.size()];
        Arrays.fill(nextCountableSeconds, Integer.MIN_VALUE);
    }

    /** Returns the cumulative debounced incidents of {@code cohorts}. */
    double[] sumCounts(List<Cohort> cohorts, int metric, int debounceSeconds, Grid grid) {
        double[] counts = new double[grid.stepCount() + 1];
        int debounceIndex = DEBOUNCE_SECONDS.indexOf(debounceSeconds);
        for (Cohort cohort : cohorts) {
            incidents.visitTimes(
                    computeOffset(cohort.index(), metric) + debounceIndex,
                    grid,
                    second -> counts[grid.computeIndex(second)]++);
        }
        counts[0] = 0;
        for (int index = 1; index < counts.length; index++) {
            counts[index] += counts[index - 1];
        }
        return counts;
    }

    /** Returns the cumulative incidents that the true long-run rates of {@code cohorts} predict from their working time. */
    double[] sumExpected(List<Cohort> cohorts, int metric, Grid grid) {
        long[] rateChanges = new long[grid.stepCount() + 1];
        long[] timeWeightedChanges = new long[rateChanges.length];
        for (Cohort cohort : cohorts) {
            long rate = scaledRates[cohort.index() * metricCount + metric];
            for (TimeLists changes : List.of(workStarts, workEnds)) {
                long change = changes == workStarts ? rate : -rate;
                changes.visitTimes(cohort.index(), grid, second -> {
                    int index = grid.computeIndex(second);
                    rateChanges[index] += change;
                    timeWeightedChanges[index] += change * Math.max(0, second - grid.startSeconds());
                });
            }
        }
        double[] expected = new double[rateChanges.length];
        for (int index = 1; index < expected.length; index++) {
            rateChanges[index] += rateChanges[index - 1];
            timeWeightedChanges[index] += timeWeightedChanges[index - 1];
            expected[index] =
                    (rateChanges[index] * index * grid.resolutionSeconds() - timeWeightedChanges[index]) / RATE_SCALE;
        }
        return expected;
    }

    @Override
    public void advanceTime(long timeMillis) {
        nowSeconds = (int) (timeMillis / 1_000);
    }

    @Override
    public void setRobotState(int robotIndex, boolean isWorking, boolean onCandidate) {
        if (working.get(robotIndex) != isWorking) {
            working.set(robotIndex, isWorking);
            (isWorking ? workStarts : workEnds).addTime(model.getLayout().getCohortIndex(robotIndex), nowSeconds);
        }
    }

    @Override
    public void markSilent(int robotIndex, boolean orderly) {
        setRobotState(robotIndex, false, false);
    }

    @Override
    public void addIncident(int robotIndex, int metric, boolean onCandidate, int ageSeconds) {
        // A silent robot has no working time in the series, so its incidents would bias them.
        if (ageSeconds * 1_000L >= PartitionCounter.SILENCE_TIMEOUT_MILLIS) {
            return;
        }
        int robotOffset = computeOffset(robotIndex, metric);
        int cohortOffset = computeOffset(model.getLayout().getCohortIndex(robotIndex), metric);
        for (int index = 0; index < DEBOUNCE_SECONDS.size(); index++) {
            if (nowSeconds >= nextCountableSeconds[robotOffset + index]) {
                nextCountableSeconds[robotOffset + index] = nowSeconds + DEBOUNCE_SECONDS.get(index);
                incidents.addTime(cohortOffset + index, nowSeconds);
            }
        }
    }

    /** Returns the first of the elements, one per debounce, that belong to a metric of a robot or cohort. */
    private int computeOffset(int ownerIndex, int metric) {
        return (ownerIndex * metricCount + metric) * DEBOUNCE_SECONDS.size();
    }
}
