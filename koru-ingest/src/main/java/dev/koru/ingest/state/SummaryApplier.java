package dev.koru.ingest.state;

import dev.koru.protocol.wire.Batch;
import dev.koru.protocol.wire.Summary;
import dev.koru.protocol.wire.SummaryBatch;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;

/** Applies one summary batch: deduplicates its summaries, passes them to the gate's monitor and advances the watermark. */
final class SummaryApplier {
    private final PartitionState state;
    private final Batch envelope;
    private final Set<Integer> refusedRobotIds = new TreeSet<>();
    private long acceptedCount;
    private long lateCount;
    private long duplicateCount;

    SummaryApplier(PartitionState state, Batch envelope) {
        this.state = state;
        this.envelope = envelope;
    }

    ApplyResult applyBatch(SummaryBatch batch) {
        state.robots.prefetchRobots(
                batch.getFramesCount(), index -> batch.getFrames(index).getRobotId());
        long gatewayBootId = batch.getGatewayBootId();
        long sealMillis = state.clockMillis - Integer.toUnsignedLong(envelope.getAgeMillis());
        boolean gatewayFault = !state.hasGeneration(envelope);
        int[] waitMillis = new int[batch.getFramesCount()];
        int waitCount = 0;
        // A full batch leaves later frames at the gateway, so only the arrival of its last frame is a safe watermark.
        long arrivalMillis = sealMillis;
        for (SummaryBatch.Frame frame : batch.getFramesList()) {
            arrivalMillis = sealMillis - Integer.toUnsignedLong(frame.getWaitMillis());
            gatewayFault |=
                    frame.getGatewayFault() || state.clockMillis - arrivalMillis > PartitionState.MAX_DELAY_MILLIS;
            applyFrame(frame, gatewayBootId, arrivalMillis);
            if (frame.getSummariesCount() > 0) {
                waitMillis[waitCount++] = frame.getWaitMillis();
            }
        }
        if (gatewayFault) {
            state.maskSilence();
        }
        state.gateways.recordBatch(gatewayBootId, arrivalMillis, state.clockMillis);
        state.monitor.advanceWatermark(state.gateways.getWatermarkMillis());
        return new ApplyResult(
                "", refusedRobotIds, acceptedCount, lateCount, duplicateCount, Arrays.copyOf(waitMillis, waitCount));
    }

    private void applyFrame(SummaryBatch.Frame frame, long gatewayBootId, long arrivalMillis) {
        RobotState robot = state.findRobot(envelope, frame.getRobotId());
        BootState boot = robot == null ? null : robot.useBoot(frame.getBootId());
        if (robot == null || boot == null) {
            refusedRobotIds.add(frame.getRobotId());
            return;
        }

        robot.recordFrame(frame, boot, gatewayBootId, arrivalMillis);
        for (int index = 0; index < frame.getSummariesCount(); index++) {
            Summary summary = frame.getSummaries(index);
            if (summary.getSequence() <= boot.summarySequence) {
                duplicateCount++;
                continue;
            }
            boot.summarySequence = summary.getSequence();
            acceptedCount++;
            if (robot.cohortId != RobotState.NO_COHORT && !scoreSummary(robot, summary, arrivalMillis)) {
                lateCount++;
            }
        }
    }

    private boolean scoreSummary(RobotState robot, Summary summary, long arrivalMillis) {
        return state.monitor.addSummary(
                robot.id,
                arrivalMillis - Integer.toUnsignedLong(summary.getAgeMillis()),
                summary.getWorkingMillis(),
                summary.getModelId(),
                summary.getTakeoverCount(),
                summary.getStuckCount(),
                summary.getSafetyStopCount(),
                summary.getPickFailureCount(),
                summary.getPickAttemptCount(),
                summary.getCrashed() || summary.getSelfReverted());
    }
}
