package dev.koru.protocol.report;

import com.google.protobuf.ByteString;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.Summary;

/** The gateway's side of one connection, and the inverse of {@link FrameEncoder}. Not thread-safe. */
public final class FrameDecoder {
    /** The time in transit is an upper bound, so a status is dated by its arrival unless the bound exceeds this. */
    private static final long USUAL_TRANSIT_MILLIS = 1000;

    private final long sessionStartMillis;
    private ByteString names = ByteString.EMPTY;
    private ByteString siteName = ByteString.EMPTY;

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

    /**
     * Returns {@code frame} with the names of each summary and block, and with ages that end now.
     *
     * @throws IllegalArgumentException if metric names are malformed
     */
    public ReportFrame decodeFrame(ReportFrame frame, long nowMillis) {
        long transitMillis = frame.hasSessionMillis() ? getTransitMillis(frame.getSessionMillis(), nowMillis) : 0;
        ReportFrame.Builder decoded =
                frame.toBuilder().setStatusDelayMillis((int) Math.max(0, transitMillis - USUAL_TRANSIT_MILLIS));
        for (int index = 0; index < frame.getSummariesCount(); index++) {
            Summary summary = frame.getSummaries(index);
            decoded.setSummaries(
                    index, addAge(summary, transitMillis).setMetricNames(resolveNames(summary.getMetricNames())));
        }
        if (frame.hasCounterCopy()) {
            decoded.setCounterCopy(addAge(frame.getCounterCopy(), transitMillis));
        }
        for (int index = 0; index < frame.getBlocksCount(); index++) {
            ReportBlock block = frame.getBlocks(index);
            siteName = block.hasSiteName() ? block.getSiteName() : siteName;
            decoded.setBlocks(
                    index,
                    block.toBuilder()
                            .setMetricNames(resolveNames(block.getMetricNames()))
                            .setSiteName(siteName)
                            .setAgeMillis(block.getAgeMillis() + transitMillis));
        }
        return decoded.build();
    }

    private static Summary.Builder addAge(Summary summary, long transitMillis) {
        return summary.toBuilder()
                .setAgeMillis((int) Math.min(Integer.MAX_VALUE, summary.getAgeMillis() + transitMillis));
    }

    private ByteString resolveNames(ByteString received) {
        if (!received.isEmpty()) {
            names = MetricNames.parseNames(received).encoded();
        }
        return names;
    }
}
