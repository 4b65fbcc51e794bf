package dev.koru.gate.scheduler;

import dev.koru.gate.design.Baselines;
import dev.koru.gate.proto.ProbeRecordOrBuilder;

/** A probe of incidents. It begins by moving its scope to the old model. */
public sealed interface IncidentProbe permits FixedPeriodProbe, SequentialProbe {
    /** From this estimated ratio, a rise is large. */
    double MIN_HOLDING_RATIO = 6;

    /**
     * Leaving a share of the fleet on the old model needs an e-value of that share over this. By Ville's inequality, one probe
     * of a good model then leaves at most this share on average.
     */
    double MAX_MEAN_LEFT_SHARE = 0.003;

    /** Returns the rate ratio on the candidate so far, shrunk toward that of the anomaly; at least 2. */
    double estimateRatio();

    /** Computes {@link #estimateRatio()} for expected counts that must be multiplied by {@code level}. */
    static double estimateRatio(ProbeRecordOrBuilder state, double level) {
        return Math.max(
                2,
                (state.getCandidateObservedCount() + Baselines.PRIOR_EVENT_COUNT)
                        / (state.getCandidateExpectedCount() * level
                                + Baselines.PRIOR_EVENT_COUNT / state.getSuspectedRatio()));
    }

    /** Returns whether the evidence so far is nearer to harm than to none. */
    boolean favorsHarm();

    /** Returns whether the probe, if it ends undecided, leaves its cohorts on the old model. */
    boolean pointsToCandidate();

    /**
     * Moves every cohort to the old model, and draws no period before {@code nextDrawMillis}. A reversal is not interrupted,
     * because it reads its phase from the switches, and ends a return as soon as the events recur.
     */
    void suspendPeriods(long nextDrawMillis);

    /** Saves what later probes and the detectors must know, when the cohorts return to the candidate. */
    void saveOutcome(boolean cleared);
}
