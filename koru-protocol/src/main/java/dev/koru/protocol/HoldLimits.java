package dev.koru.protocol;

import static dev.koru.protocol.report.HealthReport.checkRange;

import dev.koru.protocol.wire.Hold;

/** The bounds of holds and local guards, which agents, gateways and controllers share. */
public final class HoldLimits {
    /** The most holds that a robot keeps for one component, and the most in one frame. */
    public static final int MAX_HOLD_COUNT = 16;

    /** The most holds that a robot keeps for one model. */
    public static final int MAX_HOLDS_PER_MODEL = 4;

    /** A probe cannot plan its periods for a higher {@code rate_ratio}. */
    public static final int MAX_RATE_RATIO = 100;

    public static final int MAX_REASON_BYTES = 200;
    private static final int MAX_NAME_BYTES = 64;

    /** The metric of a guard that counts the failures of a model. */
    public static final String FAILURE_METRIC =
            BuiltInMetrics.ALL.get(BuiltInMetrics.CRASH).getName();

    /** A guard counts a robot's events at most this often. */
    public static final long MIN_INCIDENT_GAP_MILLIS = 10_000;

    /** A guard's {@code flood_event_count} applies to this time. */
    public static final long FLOOD_WINDOW_MILLIS = 20_000;

    private HoldLimits() {}

    /** Returns the fields of {@code hold} that a robot stores and uploads, or throws {@link IllegalArgumentException}. */
    public static Hold validateHold(Hold hold) {
        if (hold.getHoldId() == 0) {
            throw new IllegalArgumentException("hold_id is 0, expected any other value");
        }
        if (!ModelDigests.isValid(hold.getDigest())) {
            throw new IllegalArgumentException("the digest of a hold must be 64 lowercase hexadecimal digits");
        }
        checkRange("the size of reason in bytes", hold.getReasonBytes().size(), MAX_REASON_BYTES);
        checkRange("the size of metric in bytes", hold.getMetricBytes().size(), MAX_NAME_BYTES);
        checkRange("the size of component in bytes", hold.getComponentBytes().size(), MAX_NAME_BYTES);
        return Hold.newBuilder()
                .setHoldId(hold.getHoldId())
                .setComponent(hold.getComponent())
                .setDigest(hold.getDigest())
                // An unknown source of a later agent would halt the controllers' log.
                .setSource(
                        hold.getSource() == Hold.Source.UNRECOGNIZED
                                ? Hold.Source.SOURCE_LOCAL_GUARD
                                : hold.getSource())
                .setFlooded(hold.getFlooded())
                .setRateRatio(
                        Integer.compareUnsigned(hold.getRateRatio(), MAX_RATE_RATIO) > 0
                                ? MAX_RATE_RATIO
                                : hold.getRateRatio())
                .setMetric(removeControlCharacters(hold.getMetric()))
                .setReason(removeControlCharacters(hold.getReason()))
                .build();
    }

    /** Terminals and logs show these texts. */
    private static String removeControlCharacters(String text) {
        return text.replaceAll("\\p{Cc}", " ");
    }
}
