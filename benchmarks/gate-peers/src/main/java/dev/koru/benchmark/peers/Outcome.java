package dev.koru.benchmark.peers;

import dev.koru.simulator.evaluation.TrialResult;

/** What the gate or a peer did in one trial. The delay and the excess of a miss are infinite. */
record Outcome(boolean rolledBack, double delaySeconds, double excessIncidents) {
    static Outcome createMiss(boolean rolledBack) {
        return new Outcome(rolledBack, Double.POSITIVE_INFINITY, Double.POSITIVE_INFINITY);
    }

    static Outcome fromGateResult(TrialResult result) {
        TrialResult.Harm harm = result.harm();
        return harm == null || harm.escaped()
                ? createMiss(!result.rollbacks().isEmpty())
                : new Outcome(!result.rollbacks().isEmpty(), harm.detectionSeconds(), harm.excessIncidents());
    }

    boolean isMiss() {
        return Double.isInfinite(excessIncidents);
    }
}
