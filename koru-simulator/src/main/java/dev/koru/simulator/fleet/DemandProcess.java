package dev.koru.simulator.fleet;

import java.util.SplittableRandom;

/** The logarithm of a demand factor: a stationary Ornstein-Uhlenbeck process plus dips of exponential duration. */
final class DemandProcess {
    static final int STEP_SECONDS = 30;

    private final SplittableRandom random;
    private final double decay;
    private final double innovationSigma;
    private final double dipLevel;
    private final double dipStartProbability;
    private final double dipEndProbability;
    private double level;
    private boolean inDip;

    /** The parameters of a process at scale 1. */
    record Shape(double sigma, double correlationMinutes, double dipsPerDay, double dipFactor, double dipMinutes) {}

    DemandProcess(Shape shape, double scale, SplittableRandom random) {
        this.random = random;
        decay = Math.exp(-STEP_SECONDS / (60 * shape.correlationMinutes()));
        innovationSigma = scale * shape.sigma() * Math.sqrt(1 - decay * decay);
        dipLevel = Math.log(shape.dipFactor());
        dipStartProbability = scale * shape.dipsPerDay() * STEP_SECONDS / Sampling.SECONDS_PER_DAY;
        dipEndProbability = STEP_SECONDS / (60 * shape.dipMinutes());
        level = scale * shape.sigma() * random.nextGaussian();
        inDip = random.nextDouble() * (dipStartProbability + dipEndProbability) < dipStartProbability;
    }

    double drawNextLevel() {
        long bits = random.nextLong();
        inDip ^= (double) (bits >>> 32) * 0x1p-32 < (inDip ? dipEndProbability : dipStartProbability);
        level = decay * level + innovationSigma * Sampling.toNormal(bits);
        return inDip ? level + dipLevel : level;
    }
}
