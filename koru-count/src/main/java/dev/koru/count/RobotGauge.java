package dev.koru.count;

import java.util.List;

/** A number of a cohort's robots, kept per model. Ordinals are part of the stored formats. */
public enum RobotGauge {
    WORKING,
    /** Working or idle. */
    REPORTING,
    /** Stopped reporting while working, and has not returned. */
    SILENT,
    /** Lately crashed on the model more than once, or crashed and left it. */
    FAILED,
    /** Lately crashed on the model. */
    CRASHED;

    static final List<RobotGauge> ALL = List.of(values());
}
