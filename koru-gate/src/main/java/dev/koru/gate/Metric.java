package dev.koru.gate;

import java.util.List;
import java.util.Locale;

/** A kind of event that the gate tests. Ordinals are part of the stored formats: append only. */
public enum Metric {
    TAKEOVER,
    STUCK,
    SAFETY_STOP,
    PICK_FAILURE,
    /** A working robot stopped reporting. */
    SILENCE,
    /** The control process crashed, or the robot reverted by itself after a local failure. */
    CRASH;

    /** All metrics, indexed by ordinal. */
    public static final List<Metric> ALL = List.of(values());

    public static final int COUNT = ALL.size();

    /** The metrics for which {@link #isBehavioral} holds, indexed by ordinal. */
    public static final List<Metric> BEHAVIORAL = List.of(TAKEOVER, STUCK, SAFETY_STOP, PICK_FAILURE);

    /** Returns whether the metric describes how a working robot behaves. Only these have advance tests. */
    public boolean isBehavioral() {
        return this != SILENCE && this != CRASH;
    }

    /** Returns the name used in files and in the API, such as {@code safety_stop}. */
    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }
}
