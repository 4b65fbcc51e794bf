package dev.koru.gate.state;

import dev.koru.gate.experiment.Observations;

/** When the gross harm rule last got events only by an exception for the first seconds of a rise, which surges pass too. */
public final class EarlyEvidence {
    /** An alarm may depend on early evidence for this long. */
    private static final long LIFETIME_MILLIS = 15_000;

    private final Observations observations;
    private long endMillis = Long.MIN_VALUE;

    EarlyEvidence(Observations observations) {
        this.observations = observations;
    }

    public void recordUse() {
        endMillis = observations.getTimeMillis() + LIFETIME_MILLIS;
    }

    /** Returns whether a gross harm alarm at {@code alarmMillis} may depend on early evidence. */
    public boolean affectsAlarm(long alarmMillis) {
        return alarmMillis < endMillis;
    }
}
