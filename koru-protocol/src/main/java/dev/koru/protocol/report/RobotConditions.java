package dev.koru.protocol.report;

import dev.koru.protocol.wire.RobotStatus;
import java.util.EnumSet;
import java.util.List;

/** Classifies the conditions that robots report. */
public final class RobotConditions {
    /** The conditions that an ordinary model change does not pass through. */
    public static final List<RobotStatus.Condition> STUCK = List.copyOf(EnumSet.complementOf(EnumSet.of(
            RobotStatus.Condition.UNRECOGNIZED,
            RobotStatus.Condition.CONDITION_NORMAL,
            RobotStatus.Condition.CONDITION_DOWNLOADING,
            RobotStatus.Condition.CONDITION_LOADING,
            RobotStatus.Condition.CONDITION_AWAITING_SAFE_POINT,
            RobotStatus.Condition.CONDITION_FROZEN,
            RobotStatus.Condition.CONDITION_AWAITING_GRANT)));

    private RobotConditions() {}
}
