package dev.koru.simulator.worker;

import dev.koru.count.PartitionCounter;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.report.HealthReport;
import dev.koru.simulator.wire.HealthSignal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * Reduces one robot's reports to the signals that change the state of a gate, each at the first moment at which the
 * robot's link could have carried it. It ignores the agent and the cluster, so their delays do not affect the result.
 */
final class SignalTracer {
    private static final long TIMEOUT_MILLIS = PartitionCounter.SILENCE_TIMEOUT_MILLIS;

    private final int robotIndex;
    private final Consumer<HealthSignal> output;
    private final Deque<HealthSignal.Builder> unsentSignals = new ArrayDeque<>(0);
    private boolean linkUp = true;
    private boolean silent = true;
    private boolean working;
    private long modelId;
    private long lastSentMillis;

    SignalTracer(int robotIndex, Consumer<HealthSignal> output) {
        this.robotIndex = robotIndex;
        this.output = output;
    }

    /** {@code report} is the last of the adjacent reports that end at {@code timeMillis} and have {@code pickAttemptCount}. */
    void addReport(long timeMillis, HealthReport report, int pickAttemptCount, long runningModelId) {
        int metrics = getBit(BuiltInMetrics.TAKEOVER, report.takeoverCount())
                | getBit(BuiltInMetrics.STUCK, report.stuckCount())
                | getBit(BuiltInMetrics.SAFETY_STOP, report.safetyStopCount())
                | getBit(BuiltInMetrics.PICK_FAILURE, report.pickFailureCount());
        boolean stateChanged = (silent && linkUp) || working != report.working() || modelId != runningModelId;
        working = report.working();
        modelId = runningModelId;
        if (stateChanged || metrics != 0 || pickAttemptCount > 0 || (!linkUp && unsentSignals.isEmpty())) {
            addSignal(timeMillis, metrics, pickAttemptCount);
        } else if (linkUp) {
            lastSentMillis = timeMillis;
        }
    }

    void addCrash(long timeMillis) {
        addSignal(timeMillis, getBit(BuiltInMetrics.CRASH, 1), 0);
    }

    void setLinkUp(long timeMillis, boolean up) {
        linkUp = up;
        sendSignals(timeMillis);
    }

    void checkSilence(long timeMillis) {
        if (!silent && timeMillis - lastSentMillis > TIMEOUT_MILLIS) {
            silent = true;
            output.accept(HealthSignal.newBuilder()
                    .setTimeMillis(timeMillis)
                    .setRobotIndex(robotIndex)
                    .setSilent(true)
                    .build());
        }
    }

    private void addSignal(long timeMillis, int metrics, int pickAttemptCount) {
        unsentSignals.addLast(HealthSignal.newBuilder()
                .setTimeMillis(timeMillis)
                .setRobotIndex(robotIndex)
                .setWorking(working)
                .setModelId(modelId)
                .setMetrics(metrics)
                .setPickAttemptCount(pickAttemptCount));
        sendSignals(timeMillis);
    }

    private void sendSignals(long timeMillis) {

        while (linkUp && !unsentSignals.isEmpty()) {
            silent = false;
            lastSentMillis = timeMillis;
            HealthSignal.Builder signal = unsentSignals.removeFirst();
            output.accept(signal.setAgeMillis(timeMillis - signal.getTimeMillis())
                    .setTimeMillis(timeMillis)
                    .build());
        }
    }

    private static int getBit(int metricId, int eventCount) {
        return eventCount > 0 ? 1 << metricId : 0;
    }
}
