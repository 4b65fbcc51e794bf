package dev.koru.count;

import java.util.List;

/** What the filters made of a raw event. Ordinals are part of the stored formats. */
public enum IncidentKind {
    /** Passed both filters, and arrived with the working time in which it occurred. */
    TIMELY,
    /** Passed both filters, but may arrive in a batch, so rules that react within seconds ignore it. */
    UNTIMED,
    /** Passed the debounce, but its robot had one of the cohort's latest counted events. */
    REPEAT,
    /** Stands for another minute of a continuing burst. */
    RECOUNT,
    /** Part of a burst. */
    DROPPED;

    static final List<IncidentKind> STORED = List.of(TIMELY, UNTIMED, REPEAT, RECOUNT);

    /** Returns the kind of an event that began a burst, and is {@code distinct} if it passed the {@link DistinctFilter}. */
    static IncidentKind ofBurst(boolean distinct, boolean timely) {
        return distinct ? (timely ? TIMELY : UNTIMED) : REPEAT;
    }

    /** Returns whether the event passed both filters. */
    public boolean isCounted() {
        return this == TIMELY || this == UNTIMED;
    }
}
