package dev.koru.simulator.evaluation;

import dev.koru.count.EventCounter;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.simulator.fleet.HealthSink;
import dev.koru.simulator.fleet.ReportFeed;
import dev.koru.simulator.scenario.MetricTable;
import java.util.stream.IntStream;

/**
 * Feeds the gate's event-driven entry point. A large fleet's counters exceed a core's cache, so the signals of robots are
 * queued, and their state is prefetched in batches.
 */
final class CounterSink implements HealthSink {
    private static final int BATCH_SIZE = 128;

    private final EventCounter counter;
    private final int[] metricIds;
    private final int[] batchRobots = new int[BATCH_SIZE];
    private final Runnable[] batchSignals = new Runnable[BATCH_SIZE];
    private int batchCount;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchedSum;

    CounterSink(EventCounter counter, MetricTable metrics) {
        this.counter = counter;
        metricIds = IntStream.range(0, metrics.getCount())
                .map(index -> GateInputs.getMetricId(metrics, index))
                .toArray();
    }

    static long getModelId(boolean onCandidate) {
        return onCandidate ? GateInputs.CANDIDATE_MODEL_ID : GateInputs.OLD_MODEL_ID;
    }

    @Override
    public void advanceTime(long timeMillis) {
        sendBatch();
        counter.advanceTime(timeMillis);
    }

    @Override
    public void setRobotState(int robotIndex, boolean working, boolean onCandidate) {
        queueSignal(robotIndex, () -> counter.setRobotState(robotIndex, working, getModelId(onCandidate)));
    }

    @Override
    public void markSilent(int robotIndex, boolean orderly) {
        if (orderly) {
            queueSignal(robotIndex, () -> counter.markStopped(robotIndex));
        } else {
            queueSignal(robotIndex, () -> counter.markSilent(robotIndex));
        }
    }

    @Override
    public void addIncident(int robotIndex, int metric, boolean onCandidate, int ageSeconds) {
        queueSignal(
                robotIndex,
                () -> counter.addIncident(robotIndex, metricIds[metric], getModelId(onCandidate), ageSeconds * 1_000L));
    }

    @Override
    public void finishSecond(ReportFeed feed) {
        sendBatch();
    }

    @Override
    public void addCrash(int robotIndex, boolean onCandidate) {
        queueSignal(robotIndex, () -> counter.addCrash(robotIndex, getModelId(onCandidate)));
    }

    @Override
    public void addRestart(int robotIndex, boolean onCandidate) {
        queueSignal(robotIndex, () -> counter.addRestart(robotIndex, getModelId(onCandidate)));
    }

    @Override
    public void addLateWork(int robotIndex, boolean onCandidate, int workingSeconds) {
        queueSignal(robotIndex, () -> counter.addLateWork(robotIndex, getModelId(onCandidate), workingSeconds));
    }

    @Override
    public void addWorkPeriod(int robotIndex, boolean onCandidate, int workingSeconds, int ageSeconds) {
        queueSignal(
                robotIndex,
                () -> counter.addStaleWork(
                        robotIndex, getModelId(onCandidate), workingSeconds * 1_000L, ageSeconds * 1_000L));
    }

    @Override
    public void addSums(int cohortIndex, int metric, double numerator, double denominator) {
        counter.addSums(cohortIndex, metricIds[metric], numerator, denominator);
    }

    @Override
    public void addWorkingShare(int cohortIndex, double workingSeconds, double reportedSeconds) {
        counter.addSums(cohortIndex, BuiltInMetrics.WORKING_SHARE, workingSeconds, reportedSeconds);
    }

    private void queueSignal(int robotIndex, Runnable signal) {
        batchRobots[batchCount] = robotIndex;
        batchSignals[batchCount] = signal;
        if (++batchCount == BATCH_SIZE) {
            sendBatch();
        }
    }

    private void sendBatch() {
        prefetchedSum += counter.prefetchRobots(batchRobots, batchCount);
        for (int index = 0; index < batchCount; index++) {
            batchSignals[index].run();
        }
        batchCount = 0;
    }
}
