package dev.koru.simulator.fleet;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;

/** Seed derivation and the distributions of the fleet model. */
public final class Sampling {
    static final int SECONDS_PER_DAY = 86_400;

    /** From this mean, a skew-corrected normal variate replaces the exact Poisson draw. */
    private static final double MIN_APPROXIMATED_MEAN = 2.5;

    private static final float[] NORMAL_SAMPLE = drawNormalSample();

    private Sampling() {}

    /** Derives the seed of an independent random stream from a parent seed, a stream name and an index. */
    public static long deriveSeed(long seed, String streamName, long index) {
        long streamSeed = new SplittableRandom(seed).nextLong() ^ streamName.hashCode();
        return new SplittableRandom(new SplittableRandom(streamSeed).nextLong() ^ index).nextLong();
    }

    static SplittableRandom createRandom(long seed, String streamName, long index) {
        return new SplittableRandom(deriveSeed(seed, streamName, index));
    }

    /** Draws from the lognormal distribution with mean 1. */
    static double drawLognormal(SplittableRandom random, double sigma) {
        return Math.exp(sigma * random.nextGaussian() - sigma * sigma / 2);
    }

    /** Returns the same lognormal value for all callers with equal arguments. */
    static double drawSharedLognormal(long seed, String streamName, int index, double sigma) {
        return drawLognormal(createRandom(seed, streamName, index), sigma);
    }

    static double drawLogUniform(SplittableRandom random, double minimum, double maximum) {
        return minimum * Math.pow(maximum / minimum, random.nextDouble());
    }

    /** Maps the low bits of a random number to a standard normal value, several times as fast as an exact draw. */
    static double toNormal(long bits) {
        return NORMAL_SAMPLE[(int) bits & (NORMAL_SAMPLE.length - 1)];
    }

    /** Returns 2,048 evenly spaced quantiles of a large symmetric sample. */
    private static float[] drawNormalSample() {
        int stride = 64;
        float[] quantiles = new float[2_048];
        SplittableRandom random = new SplittableRandom(0);
        double[] magnitudes = DoubleStream.generate(() -> Math.abs(random.nextGaussian()))
                .limit((long) stride * quantiles.length / 2)
                .sorted()
                .toArray();
        for (int index = 0; index < quantiles.length; index += 2) {
            quantiles[index] = (float) magnitudes[(index + 1) * stride / 2];
            quantiles[index + 1] = -quantiles[index];
        }
        return quantiles;
    }

    static int drawPoisson(SplittableRandom random, double mean) {
        if (mean >= MIN_APPROXIMATED_MEAN) {
            double normal = toNormal(random.nextLong());
            // The skew term and the rounding add 1/18 and 1/12 to the variance.
            double value = mean + Math.sqrt(mean - 5 / 36.0) * normal + (normal * normal - 1) * (1 / 6.0);
            return Math.max(0, (int) (value + 0.5));
        }
        int count = 0;
        double term = Math.exp(-mean);
        for (double remainder = random.nextDouble() - term; remainder > 0 && term > 0; remainder -= term) {
            term *= mean / ++count;
        }
        return count;
    }

    /** Draws the seconds until the next event of a Poisson process. */
    static double drawInterval(SplittableRandom random, double perDay) {
        return random.nextExponential() * SECONDS_PER_DAY / perDay;
    }

    static double drawUniform(SplittableRandom random, double minimum, double maximum) {
        return minimum + random.nextDouble() * (maximum - minimum);
    }

    static double drawSeconds(SplittableRandom random, Duration minimum, Duration maximum) {
        return drawUniform(random, toSeconds(minimum), toSeconds(maximum));
    }

    static double toSeconds(Duration duration) {
        return duration.toMillis() / 1_000.0;
    }

    static int[] drawPermutation(SplittableRandom random, int size) {
        int[] permutation = new int[size];
        for (int index = 0; index < size; index++) {
            int otherIndex = random.nextInt(index + 1);
            permutation[index] = permutation[otherIndex];
            permutation[otherIndex] = index;
        }
        return permutation;
    }
}
