package dev.koru.ingest.segment;

import dev.koru.protocol.report.RobotLimits;

/** Packs a block's report count with its late and gap flags into one number. */
final class BlockShape {
    private static final int LATE = 1;
    private static final int GAP = 2;

    private BlockShape() {}

    static long packShape(int reportCount, boolean late, boolean gap) {
        return ((long) reportCount << 2) | (late ? LATE : 0) | (gap ? GAP : 0);
    }

    static int getReportCount(long shape) {
        return (int) (shape >>> 2);
    }

    /** Returns a lower bound of the end times of a block's reports, of which the last ended at {@code endMillis}. */
    static long getMinEndMillis(long shape, long endMillis) {
        long spanMillis = isGap(shape) ? 0 : (getReportCount(shape) - 1L) * RobotLimits.MAX_INTERVAL_MILLIS;
        // The robot chooses the age, so the difference can overflow.
        return endMillis - spanMillis > endMillis ? Long.MIN_VALUE : endMillis - spanMillis;
    }

    static boolean isLate(long shape) {
        return (shape & LATE) != 0;
    }

    static boolean isGap(long shape) {
        return (shape & GAP) != 0;
    }
}
