package dev.koru.protocol.report;

import dev.koru.protocol.Components;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.ReportBlock;

/** What one robot may send. The gateway closes a connection that exceeds a limit. */
public final class RobotLimits {
    public static final int MAX_FRAME_BYTES = 64 * 1024;
    public static final int MAX_MESSAGES_PER_SECOND = 50;
    public static final int MAX_MESSAGE_BURST = 500;
    public static final int MAX_SUMMARIES_PER_SECOND = 20;
    /** Also the largest burst of summaries. */
    public static final int MAX_UNACKNOWLEDGED_SUMMARIES = 512;

    public static final int MAX_REPORTS_PER_BLOCK = 4096;

    /** The largest number of revert orders in one message. */
    public static final int MAX_CARRIED_ORDERS = 4;

    /** The credit of the bulk lane: the largest sum of {@link #getBlockCost} over a connection's unacknowledged blocks. */
    public static final int BULK_WINDOW_BYTES = 16 * 1024;
    /** The longest interval of a report or a summary. */
    public static final int MAX_INTERVAL_MILLIS = 60_000;
    /** The largest value of each count in a report or a summary. Summaries saturate at it. */
    public static final int MAX_EVENT_COUNT = 100_000;

    /** The most counters and measured values in one report. */
    public static final int MAX_READINGS_PER_REPORT = 512;

    /** The most components in a status. Beside those of its cluster, a robot can have some that a restore has erased. */
    public static final int MAX_COMPONENTS = 2 * Components.MAX_COUNT;

    public static final int MAX_CAUSE_BYTES = 256;
    public static final int MAX_AGENT_VERSION_BYTES = 64;

    /** A report that is older than this on arrival is flagged late. */
    public static final long LATE_AGE_MILLIS = 10_000;

    /** Agents and gateways drop older summaries. The gate then reads the raw reports instead. */
    public static final long SUMMARY_EXPIRY_MILLIS = 15_000;

    /** The time that a summary covers, unless an event closes it early. A gateway can ask for up to the maximum. */
    public static final int SUMMARY_PERIOD_MILLIS = 1000;

    /** A frame's answer must arrive well within {@link #SILENCE_TIMEOUT_MILLIS} of the previous one. */
    public static final int MAX_SUMMARY_PERIOD_MILLIS = 2000;

    /** The time that a summary covers if nothing happens in it, and the gateway permits that. */
    public static final int DOUBLE_PERIOD_MILLIS = 2 * MAX_SUMMARY_PERIOD_MILLIS;

    /** From this size of the inventory on, gateways permit {@link #MAX_ACKNOWLEDGEMENT_DELAY_MILLIS} and {@link #DOUBLE_PERIOD_MILLIS}. */
    public static final int ACKNOWLEDGEMENT_DELAY_ROBOT_COUNT = 250_000;

    /** The most that a gateway can add to the 2 s between two acknowledgements. */
    public static final int MAX_ACKNOWLEDGEMENT_DELAY_MILLIS = 2000;

    private static final int BLOCK_OVERHEAD_BYTES = 256;

    /** A robot closes its active connection after this long without a message. */
    public static final long SILENCE_TIMEOUT_MILLIS = 3000;

    private RobotLimits() {}

    /** Returns the delay that {@code acknowledgement} permits, within its limits. */
    public static int getAcknowledgementDelayMillis(Acknowledgement acknowledgement) {
        return Math.max(0, Math.min(MAX_ACKNOWLEDGEMENT_DELAY_MILLIS, acknowledgement.getAcknowledgementDelayMillis()));
    }

    /** The double period halves the frames of a large fleet. See journal/summary-period.md. */
    public static boolean permitsDoublePeriod(int robotCount, ClusterSettings settings) {
        return robotCount >= ACKNOWLEDGEMENT_DELAY_ROBOT_COUNT && FeatureLevels.supportsDoublePeriod(settings);
    }

    public static int getBlockCost(ReportBlock block) {
        return BLOCK_OVERHEAD_BYTES + block.getReports().size();
    }
}
