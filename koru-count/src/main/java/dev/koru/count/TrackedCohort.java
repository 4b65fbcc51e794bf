package dev.koru.count;

import dev.koru.count.proto.CounterSnapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The robots of one cohort, the filters that span them, and its history. */
final class TrackedCohort implements RobotCounter {
    private static final double MAX_VALUE_OVER_MEDIAN = 4;
    private static final double MEDIAN_STEP = 1.002;

    final int id;
    final CohortCounts counts;
    final DayRecorder history;
    final List<TrackedRobot> robots = new ArrayList<>();
    final StopTracker stops = new StopTracker();

    /** No reporting robot's last summary arrived earlier, so most scans for silence need not visit the robots. */
    long minArrivalMillis = TrackedRobot.NEVER;

    /** False only if no robot has {@link TrackedRobot#silenceDeferred}. */
    boolean mayHaveDeferredSilences = true;

    private final DistinctFilter distinctFilter = new DistinctFilter();
    private double[] medianValues = new double[0];
    private long lastSilenceMillis = TrackedRobot.NEVER;

    TrackedCohort(int id, FleetCounts fleet) {
        this.id = id;
        counts = fleet.getCohort(id);
        history = new DayRecorder(counts);
        counts.attachRobots(this);
        counts.getRecentTotals().reset(fleet.getTimeMillis());
    }

    void addRobot(TrackedRobot robot) {
        robots.add(robot);
        minArrivalMillis = TrackedRobot.NEVER;
        mayHaveDeferredSilences = true;
    }

    /** Records a debounced event, and returns false if its robot had one of the cohort's latest counted events. */
    boolean acceptDistinctEvent(TrackedRobot robot, int metricId) {
        return distinctFilter.acceptEvent(robot.id, metricId, counts, robots.size());
    }

    int prefetchFilter() {
        return distinctFilter.prefetchRobots() + robots.size();
    }

    /** One access point serves many robots, so gaps that start together are one event. */
    boolean acceptSilence(long nowMillis) {
        if (nowMillis - lastSilenceMillis < Debounce.MAX_MILLIS) {
            return false;
        }
        lastSilenceMillis = nowMillis;
        return true;
    }

    void addStop(TrackedRobot robot, long modelId, boolean unclean) {
        counts.addStop(stops.addStop(robot, modelId, unclean, counts.getTimeMillis()));
    }

    /** Limits a nonnegative {@code value} to a multiple of the cohort's running median, which it also updates. */
    double clipValue(int metricId, double value) {
        if (metricId >= medianValues.length) {
            medianValues = Arrays.copyOf(medianValues, metricId + 1);
        }
        if (value > 0) {
            // The first values take large steps, so that an outlier among them is soon forgotten.
            double step = Math.max(MEDIAN_STEP, 1 + 2 / (1 + counts.getSums().getDenominator(metricId)));
            double median = medianValues[metricId];
            medianValues[metricId] = median == 0 ? value : Math.max(median / step, Math.min(median * step, value));
        }
        return Math.min(value, MAX_VALUE_OVER_MEDIAN * medianValues[metricId]);
    }

    CounterSnapshot.Cohort saveState() {
        CounterSnapshot.Cohort.Builder state =
                CounterSnapshot.Cohort.newBuilder().setId(id).setLastSilenceMillis(lastSilenceMillis);
        robots.forEach(robot -> state.addRobots(robot.saveState()));
        distinctFilter.saveState(state);
        Arrays.stream(medianValues).forEach(state::addMedianValues);
        history.saveState(state);
        return state.build();
    }

    /** Restores a cohort that has just been configured with the robots of {@code state}. */
    void restoreState(CounterSnapshot.Cohort state) {
        for (int i = 0; i < robots.size(); i++) {
            robots.get(i).restoreState(state.getRobots(i));
        }
        distinctFilter.restoreState(state);
        medianValues = state.getMedianValuesList().stream()
                .mapToDouble(Double::doubleValue)
                .toArray();
        lastSilenceMillis = state.getLastSilenceMillis();
        history.restoreState(state);
    }

    @Override
    public int countDeferredSilences() {
        if (!mayHaveDeferredSilences) {
            return 0;
        }
        int count = 0;
        for (TrackedRobot robot : robots) {
            count += robot.silenceDeferred ? 1 : 0;
        }
        return count;
    }

    @Override
    public int countFloodingRobots(int metricId, long modelId, long nowMillis) {
        int count = 0;
        for (TrackedRobot robot : robots) {
            count += robot.getModelId() == modelId && robot.isFlooding(metricId, nowMillis) ? 1 : 0;
        }
        return count;
    }

    @Override
    public int countAffectedRobots(int metricId, long nowMillis) {
        int count = 0;
        for (TrackedRobot robot : robots) {
            count += robot.isAffected(metricId, nowMillis) ? 1 : 0;
        }
        return count;
    }
}
