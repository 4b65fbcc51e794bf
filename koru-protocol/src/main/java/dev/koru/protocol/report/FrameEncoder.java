package dev.koru.protocol.report;

import com.google.protobuf.ByteString;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.Summary;

/**
 * The agent's side of one active connection: omits the names and cohorts that the gateway already has, and stamps each frame with
 * the gateway's session clock. {@link FrameDecoder} is the inverse. Not thread-safe.
 */
public final class FrameEncoder {
    private ByteString sentNames = ByteString.EMPTY;
    private ByteString sentSiteName = ByteString.EMPTY;
    private int sentCohortNumber;
    private final SessionClock sessionClock = new SessionClock();
    private final long sessionStartMillis;

    public FrameEncoder(long nowMillis) {
        sessionStartMillis = nowMillis;
    }

    /** The gateway adds the error of the session clock to every age, so one delayed acknowledgement must not set it back. */
    public void onAcknowledgement(Acknowledgement acknowledgement, long nowMillis) {
        sessionClock.recordReading(acknowledgement.getSessionMillis(), nowMillis);
    }

    /** Returns {@code frame}, which must be the next one that is sent on the connection. */
    public ReportFrame.Builder finishFrame(ReportFrame.Builder frame, long nowMillis) {
        for (int index = 0; index < frame.getSummariesCount(); index++) {
            Summary.Builder summary = frame.getSummaries(index).toBuilder();
            if (recordCohort(summary.getCohortNumber())) {
                summary.setCohortNumber(sentCohortNumber);
            } else {
                summary.clearCohortNumber();
            }
            frame.setSummaries(index, recordNames(summary.getMetricNames()) ? summary : summary.clearMetricNames());
        }
        for (int index = 0; index < frame.getBlocksCount(); index++) {
            ReportBlock.Builder block = frame.getBlocks(index).toBuilder().setScorable(true);
            if (block.getSiteName().equals(sentSiteName)) {
                block.clearSiteName();
            } else {
                sentSiteName = block.getSiteName();
                block.setSiteName(sentSiteName);
            }
            if (recordCohort(block.getCohortNumber())) {
                block.setCohortNumber(sentCohortNumber);
            } else {
                block.clearCohortNumber();
            }
            frame.setBlocks(index, recordNames(block.getMetricNames()) ? block : block.clearMetricNames());
        }
        return frame.setSessionMillis(sessionClock.findMillis(nowMillis).orElse(nowMillis - sessionStartMillis));
    }

    /** Returns true if {@code cohortNumber} must be sent. */
    private boolean recordCohort(int cohortNumber) {
        boolean changed = cohortNumber != sentCohortNumber;
        sentCohortNumber = cohortNumber;
        return changed;
    }

    /** Returns true if {@code names} must be sent. Data without readings is valid under any names. */
    private boolean recordNames(ByteString names) {
        boolean changed = !names.isEmpty() && !names.equals(sentNames);
        sentNames = changed ? names : sentNames;
        return changed;
    }
}
