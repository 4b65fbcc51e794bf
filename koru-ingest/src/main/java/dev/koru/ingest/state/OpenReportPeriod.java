package dev.koru.ingest.state;

import dev.koru.ingest.state.RobotRows.Field;

/**
 * The latest adjacent reports of one boot and model, which the robot's {@link ModelTimeline} does not contain yet. A rewrite
 * of a timeline costs 20 times the rest of a block, so a block only extends this period, in the robot's row. See
 * journal/late-blocks.md. Times are in seconds since the epoch.
 */
record OpenReportPeriod(long bootId, long modelId, long firstSeconds, long lastSeconds) {
    static boolean isOpen(RobotRows rows, int slot) {
        return rows.get(slot, Field.PERIOD_OPEN) != 0;
    }

    static OpenReportPeriod readFrom(RobotRows rows, int slot) {
        return new OpenReportPeriod(
                rows.get(slot, Field.PERIOD_BOOT_ID),
                rows.get(slot, Field.PERIOD_MODEL_ID),
                rows.get(slot, Field.PERIOD_FIRST_SECONDS),
                rows.get(slot, Field.PERIOD_LAST_SECONDS));
    }

    static void clearPeriod(RobotRows rows, int slot) {
        rows.set(slot, Field.PERIOD_OPEN, 0);
    }

    void writeTo(RobotRows rows, int slot) {
        rows.set(slot, Field.PERIOD_OPEN, 1);
        rows.set(slot, Field.PERIOD_BOOT_ID, bootId);
        rows.set(slot, Field.PERIOD_MODEL_ID, modelId);
        rows.set(slot, Field.PERIOD_FIRST_SECONDS, firstSeconds);
        rows.set(slot, Field.PERIOD_LAST_SECONDS, lastSeconds);
    }

    /**
     * Extends the period of {@code slot} by this one, and returns true, if they are adjacent. {@code intervalSeconds} is the
     * robot's time between two reports.
     */
    boolean tryMergeInto(RobotRows rows, int slot, long intervalSeconds) {
        OpenReportPeriod open = readFrom(rows, slot);
        long maxGapSeconds = RecentEvidence.MAX_GAP_SECONDS + intervalSeconds;
        if (!isOpen(rows, slot)
                || open.bootId != bootId
                || open.modelId != modelId
                || firstSeconds > open.lastSeconds + maxGapSeconds
                || lastSeconds < open.firstSeconds - maxGapSeconds) {
            return false;
        }
        rows.set(slot, Field.PERIOD_FIRST_SECONDS, Math.min(firstSeconds, open.firstSeconds));
        rows.set(slot, Field.PERIOD_LAST_SECONDS, Math.max(lastSeconds, open.lastSeconds));
        return true;
    }
}
