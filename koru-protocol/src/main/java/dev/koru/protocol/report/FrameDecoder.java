package dev.koru.protocol.report;

import com.google.protobuf.ByteString;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.Summary;

/** The gateway's side of one connection, and the inverse of {@link FrameEncoder}. Not thread-safe. */
public final class FrameDecoder {
    /** The time in transit is an upper bound, so a status is dated by its arrival unless the bound exceeds this. */
    private static final long USUAL_TRANSIT_MILLIS = 1000;

    /** Translates the cohort that a robot names into one of the gateway's view. */
    public interface CohortResolver {
        /** Returns the cohort's id plus 1, or 0 if it is unknown. The first two parameters are the fields of a {@link Summary}. */
        int resolveCohort(int cohortNumber, int stableSiteId, long ageMillis);
    }

    private final long sessionStartMillis;
    private ByteString names = ByteString.EMPTY;
    private ByteString siteName = ByteString.EMPTY;
    private int cohortNumber;

    public FrameDecoder(long nowMillis) {
        sessionStartMillis = nowMillis;
    }

    public long getSessionMillis(long nowMillis) {
        return nowMillis - sessionStartMillis;
    }

    /** Returns an upper bound of the time since a message was sent with {@code sentSessionMillis}. */
    public long getTransitMillis(long sentSessionMillis, long nowMillis) {
        long transitMillis = Math.max(0, getSessionMillis(nowMillis) - sentSessionMillis);
        HealthReport.checkRange("the time in transit", transitMillis, Integer.MAX_VALUE);
        return transitMillis;
    }

    /** Like the other overload, and keeps the cohort numbers that the robot has given. */
    public ReportFrame decodeFrame(ReportFrame frame, long nowMillis) {
        return decodeFrame(frame, nowMillis, (number, stableSiteId, ageMillis) -> number);
    }

    /**
     * Returns {@code frame} with the names and the cohort of each summary and block, and with ages that end now.
     *
     * @throws IllegalArgumentException if metric names are malformed
     */
    public ReportFrame decodeFrame(ReportFrame frame, long nowMillis, CohortResolver cohorts) {
        long transitMillis = frame.hasSessionMillis() ? getTransitMillis(frame.getSessionMillis(), nowMillis) : 0;
        ReportFrame.Builder decoded =
                frame.toBuilder().setStatusDelayMillis((int) Math.max(0, transitMillis - USUAL_TRANSIT_MILLIS));
        for (int index = 0; index < frame.getSummariesCount(); index++) {
            Summary summary = frame.getSummaries(index);
            cohortNumber = summary.hasCohortNumber() ? summary.getCohortNumber() : cohortNumber;
            decoded.setSummaries(
                    index,
                    decodeSummary(summary, cohortNumber, transitMillis, cohorts)
                            .setMetricNames(resolveNames(summary.getMetricNames())));
        }
        if (frame.hasCounterCopy()) {
            Summary copy = frame.getCounterCopy();
            decoded.setCounterCopy(decodeSummary(copy, copy.getCohortNumber(), transitMillis, cohorts));
        }
        for (int index = 0; index < frame.getBlocksCount(); index++) {
            ReportBlock block = frame.getBlocks(index);
            siteName = block.hasSiteName() ? block.getSiteName() : siteName;
            cohortNumber = block.hasCohortNumber() ? block.getCohortNumber() : cohortNumber;
            int resolvedNumber =
                    cohorts.resolveCohort(cohortNumber, block.getSiteId(), block.getAgeMillis() + transitMillis);
            ReportBlock.Builder builder = block.toBuilder();
            decoded.setBlocks(
                    index,
                    (resolvedNumber == 0 ? builder.clearCohortNumber() : builder.setCohortNumber(resolvedNumber))
                            .setMetricNames(resolveNames(block.getMetricNames()))
                            .setSiteName(siteName)
                            .setAgeMillis(block.getAgeMillis() + transitMillis));
        }
        return decoded.build();
    }

    private static Summary.Builder decodeSummary(
            Summary summary, int cohortNumber, long transitMillis, CohortResolver cohorts) {
        int ageMillis = (int) Math.min(Integer.MAX_VALUE, summary.getAgeMillis() + transitMillis);
        int resolvedNumber = cohorts.resolveCohort(cohortNumber, summary.getSiteId(), ageMillis);
        Summary.Builder builder = summary.toBuilder().setAgeMillis(ageMillis);
        return resolvedNumber == 0 ? builder.clearCohortNumber() : builder.setCohortNumber(resolvedNumber);
    }

    private ByteString resolveNames(ByteString received) {
        if (!received.isEmpty()) {
            names = MetricNames.parseNames(received).encoded();
        }
        return names;
    }
}
