package dev.koru.gate.plan;

import java.time.Duration;
import java.util.List;

/**
 * One stage of a rollout.
 *
 * @param fraction the share of the targeted cohorts that run the candidate; the holdback is excluded unless {@code
 *     releasesHoldback}
 * @param releasesHoldback the 100% stage, which has no controls and no advance tests
 * @param fleetLimit the stage passes once the rate ratio over all canaries is shown to be below this value
 * @param classLimit the same for each hardware revision and task
 * @param soak the minimum duration of the stage
 */
public record StageSpec(
        double fraction, boolean releasesHoldback, double fleetLimit, double classLimit, Duration soak) {
    static final double MAX_LIMIT = 100;
    private static final Duration MAX_SOAK = Duration.ofDays(365);

    /** 1%, 10%, all but the holdback, and 100% with a soak of 30 minutes. */
    public static final List<StageSpec> DEFAULTS = List.of(
            ofFraction(0.01).withLimits(1.5, 2),
            ofFraction(0.10),
            ofAllButHoldback(),
            ofAll().withSoak(Duration.ofMinutes(30)));

    public StageSpec {
        if (!(fraction > 0 && fraction <= 1) || (releasesHoldback && fraction < 1)) {
            throw new IllegalArgumentException(
                    "fraction must be in (0, 1], and 1 if the stage releases the holdback, but is " + fraction);
        }
        checkLimit("fleetLimit", fleetLimit);
        checkLimit("classLimit", classLimit);
        if (soak.isNegative() || soak.compareTo(MAX_SOAK) > 0) {
            throw new IllegalArgumentException("soak must be between 0 and 365 days, but is " + soak);
        }
    }

    /** Returns a stage with limits of 1.2 and 1.5 and no soak. */
    public static StageSpec ofFraction(double fraction) {
        return new StageSpec(fraction, false, 1.2, 1.5, Duration.ZERO);
    }

    public static StageSpec ofAllButHoldback() {
        return ofFraction(1);
    }

    public static StageSpec ofAll() {
        return new StageSpec(1, true, 1.2, 1.5, Duration.ZERO);
    }

    public StageSpec withLimits(double newFleetLimit, double newClassLimit) {
        return new StageSpec(fraction, releasesHoldback, newFleetLimit, newClassLimit, soak);
    }

    public StageSpec withSoak(Duration newSoak) {
        return new StageSpec(fraction, releasesHoldback, fleetLimit, classLimit, newSoak);
    }

    private static void checkLimit(String name, double limit) {
        if (!(limit > 1 && limit <= MAX_LIMIT)) {
            throw new IllegalArgumentException(name + " must be in (1, " + MAX_LIMIT + "], but is " + limit);
        }
    }
}
