package dev.koru.gate.scheduler;

import dev.koru.gate.experiment.Draw;
import dev.koru.gate.experiment.StoppedPeriod;
import dev.koru.gate.state.RolloutContext;
import java.util.Arrays;
import java.util.Comparator;
import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;

/**
 * Chooses the cohorts, probabilities and stopping rules of a {@link SequentialProbe}'s next periods. A rare return gives the most
 * evidence per event, and a frequent one the most per hour. The events of a return's washout are pure cost, so quiet cohorts return
 * most often. No choice affects the test's level. The constants are from a search on a model of proofs (journal/withdraw-first.md).
 */
final class PeriodPlanner {
    /** More cohorts add little evidence per event, and each period that ends costs a saved step. */
    private static final int MAX_COHORT_COUNT = 256;

    /** Nearly half of these return in each round, for hours. */
    private static final int MAX_BUILD_UP_COHORT_COUNT = 48;

    /**
     * The trade-off between the events and the duration of a proof.
     *
     * @param minProbability the least mean probability, unless fewer returns can complete the proof
     * @param eventRate the events per second on the candidate that the returns aim for, at the start of a proof
     * @param washoutExponent how strongly the returns avoid cohorts that have many events in a washout
     */
    private record Pace(double minProbability, double maxProbability, double eventRate, double washoutExponent) {}

    private static final Pace ECONOMICAL_PACE = new Pace(0.085, 0.14, 0.066, 3.5);
    private static final Pace URGENT_PACE = new Pace(0.2, 0.3, 0.16, 2);

    // Operators await the verdict of a proof from this ratio, from this many excess events in a cohort's washout, or if
    // it is pooled in a fleet of this many cohorts.
    private static final double URGENT_RATIO = 7.5;
    private static final double URGENT_WASHOUT_COST = 3.5;
    private static final int URGENT_COHORT_COUNT = 500;

    /** The event rate of a {@link Pace} is for this missing log e-value, and follows its square root. */
    private static final double NOMINAL_LOG_E_VALUE = 8;

    /** About the most that one return adds to the log e-value. In busy cohorts, the event rate alone would allow too few. */
    private static final double MAX_RETURN_LOG_PAYOFF = 3;

    /** Harm may multiply each cohort's rate or add to it. The expected excess follows the rate to this power. */
    private static final double EXCESS_EXPONENT = 0.5;

    // A quiet scope has a long proof. The sum of its events and its duration is least with a probability that follows
    // the inverse square root of its harmed events per second, and would be 1 at UNIT_EVENT_RATE.
    private static final double UNIT_EVENT_RATE = 5e-4;
    private static final double MAX_QUIET_PROBABILITY = 0.38;

    // Once the returns have this log likelihood ratio against harm, further ones cost little and end the probe sooner.
    private static final double DOUBT_LOG_RATIO = -0.35;
    private static final double DOUBT_PROBABILITY = 0.45;
    private static final double DOUBT_SPEEDUP = 2;

    private static final double MAX_OVERDUE_PROBABILITY = 0.4;
    private static final double OVERDUE_RETURN_COUNT = 1.5;
    private static final double MIN_RATIO = 2;

    // A period stops when its log likelihood ratio reaches a bound of either sign. That is wider after a costly
    // washout,
    // and for a coin that is less likely than NOMINAL_PROBABILITY, which can pay more.
    private static final double MIN_BOUND = 1;
    private static final double MAX_BOUND = 3;
    private static final double NOMINAL_PROBABILITY = 0.2;
    private static final double BOUND_PER_LOG_PROBABILITY = 0.25;
    private static final double LOWER_BOUND_FACTOR = 1.25;

    /** Both bounds grow by the returns' log likelihood ratio against harm, up to this, so that a clear needs few switches. */
    private static final double MAX_DOUBT_WIDENING = 1.8;

    private static final int MAX_EVENT_LIMIT = 6;

    /** A shorter period could end before its last robot has left the washout. */
    private static final double MIN_TIMEOUT_SECONDS = 5;

    private static final double MAX_TIMEOUT_SECONDS = 3600;

    /** A period times out after this many times the duration of a harmed return. */
    private static final double TIMEOUT_FACTOR = 2.7;

    /** It also does when the returns together should have completed the proof, but not before this. */
    private static final double MIN_ROUND_SECONDS = 220;

    /** Fewer cohorts cannot spare their switches by taking turns, so their periods grow by one event per SWITCHES_PER_EVENT. */
    private static final int MIN_ALTERNATING_COHORT_COUNT = 4;

    private static final int SWITCHES_PER_EVENT = 16;
    private static final double BOUND_PER_EXTRA_EVENT = 0.5;

    // A flood shows within seconds of any return, so few and rare returns prove it.
    private static final double FLOOD_RATIO = 30;
    private static final double MAX_FLOOD_PROBABILITY = 0.15;
    private static final double FLOOD_RETURN_COUNT = 1.5;
    private static final double FLOOD_TIMEOUT_SECONDS = 30;

    // Harm that builds up has few rounds, each of which lasts BUILD_UP_FACTOR times its age and until that many events
    // were expected.
    private static final double BUILD_UP_PROBABILITY = 0.45;
    static final double BUILD_UP_FACTOR = 1.15;
    static final double EARLIEST_BUILD_UP_FACTOR = 0.85;
    private static final double BUILD_UP_EVENT_COUNT = 3;

    private final RolloutContext context;
    private final IntToDoubleFunction rates;
    private final IntToDoubleFunction harmWeights;
    private final boolean floods;
    private final double doubtWidening;
    private final long buildUpMillis;
    private final double ratio;
    private final Pace pace;
    private final double washoutSeconds;
    private final int[] cohorts;
    private final boolean alternates;
    private final double meanRobotRate;
    private final double weightScale;
    private final double maxProbability;
    private final double roundSeconds;

    /**
     * @param drawable the cohorts that may return to the candidate
     * @param rates each cohort's events per second on the old model
     * @param harmWeights each cohort's relative probability of having the scope's harm
     */
    PeriodPlanner(
            SequentialProbe probe,
            int[] drawable,
            IntToDoubleFunction rates,
            IntToDoubleFunction harmWeights,
            RandomGenerator random) {
        this.harmWeights = harmWeights;
        context = probe.context;
        this.rates = rates;
        floods = probe.testsFlood();
        boolean doubtsHarm = probe.computeReturnLogRatio() < DOUBT_LOG_RATIO;
        doubtWidening = Math.min(MAX_DOUBT_WIDENING, Math.max(0, -probe.computeReturnLogRatio()));
        buildUpMillis = probe.state.getSequential().getBuildUpMillis();
        ratio = floods ? FLOOD_RATIO : Math.min(FLOOD_RATIO, probe.estimateBetRatio());
        washoutSeconds = (double) CohortPeriod.getWashoutMillis(context) / 1000;
        alternates = drawable.length >= MIN_ALTERNATING_COHORT_COUNT;
        pace = isUrgent(probe, drawable) ? URGENT_PACE : ECONOMICAL_PACE;
        meanRobotRate = Arrays.stream(drawable).mapToDouble(rates).sum()
                / Math.max(
                        1,
                        Arrays.stream(drawable)
                                .map(context.observations::getWorkingCount)
                                .sum());
        // A random few times as many as needed, so that all sites and classes take part, and of those the best.
        cohorts = Draw.shuffleValues(drawable, random).stream()
                .limit(buildUpMillis > 0 ? MAX_BUILD_UP_COHORT_COUNT : 2L * MAX_COHORT_COUNT)
                .sorted(Comparator.comparingDouble(cohort -> -computeWeight(cohort) * rates.applyAsDouble(cohort)))
                .limit(MAX_COHORT_COUNT)
                .mapToInt(Integer::intValue)
                .toArray();
        double missingLogEValue = Math.max(1, -Math.log(probe.state.getLevel()) - probe.getLogEValue());
        weightScale = (doubtsHarm ? DOUBT_SPEEDUP : 1)
                * Math.max(
                        pace.eventRate()
                                * Math.sqrt(missingLogEValue / NOMINAL_LOG_E_VALUE)
                                / sumHarmedRates(this::computeWeight),
                        Math.min(pace.minProbability() * cohorts.length, 1 + missingLogEValue / MAX_RETURN_LOG_PAYOFF)
                                / Arrays.stream(cohorts)
                                        .mapToDouble(this::computeWeight)
                                        .sum());
        double quietProbability = Math.sqrt(UNIT_EVENT_RATE / sumHarmedRates(cohort -> 1));
        maxProbability = doubtsHarm
                ? DOUBT_PROBABILITY
                : Math.max(pace.maxProbability(), Math.min(MAX_QUIET_PROBABILITY, quietProbability));
        roundSeconds = Math.max(
                MIN_ROUND_SECONDS,
                missingLogEValue / (computeLogRatioPerEvent(ratio) * sumHarmedRates(this::computeProbability)));
    }

    private boolean isUrgent(SequentialProbe probe, int[] drawable) {
        boolean delaysLargeFleet = context.layout.isPooled(probe.state.getScope())
                && context.layout.getCohortCount() >= URGENT_COHORT_COUNT;
        // Most probes of a few cohorts are needless, and only a return can clear them.
        boolean mayClear = !alternates && !probe.favorsHarm();
        return delaysLargeFleet
                || mayClear
                || probe.estimateRatio() >= URGENT_RATIO
                || Arrays.stream(drawable)
                                .mapToDouble(this::computeWashoutCost)
                                .average()
                                .orElse(0)
                        >= URGENT_WASHOUT_COST;
    }

    int[] getCohorts() {
        return cohorts;
    }

    boolean hasCapacity(int openPeriodCount) {
        return openPeriodCount < (buildUpMillis > 0 ? MAX_BUILD_UP_COHORT_COUNT : MAX_COHORT_COUNT);
    }

    /** A return that is overdue becomes likelier, which bounds the wait. {@code missedProbability} is the mean number of returns in the periods that have ended since the latest. */
    double computeProbability(int cohort, double missedProbability) {
        double probability = computeProbability(cohort);
        return Math.max(
                probability, Math.min(MAX_OVERDUE_PROBABILITY, probability * missedProbability / OVERDUE_RETURN_COUNT));
    }

    private double computeProbability(int cohort) {
        if (buildUpMillis > 0) {
            return BUILD_UP_PROBABILITY;
        }
        return floods
                ? Math.min(MAX_FLOOD_PROBABILITY, FLOOD_RETURN_COUNT / cohorts.length)
                : Math.min(maxProbability, weightScale * computeWeight(cohort));
    }

    /** {@code rate} is that of the events that the period counts. */
    StoppedPeriod planPeriod(int cohort, double probability, double rate) {
        if (buildUpMillis > 0) {
            return StoppedPeriod.ofChangePoint(
                    probability,
                    rate,
                    EARLIEST_BUILD_UP_FACTOR * (double) buildUpMillis / 1000,
                    BUILD_UP_FACTOR * (double) buildUpMillis / 1000
                            + Math.min(2 * MAX_TIMEOUT_SECONDS, BUILD_UP_EVENT_COUNT / rate));
        }
        double betRatio = computeRatio(cohort);
        double excessRate = (betRatio - 1) * rate;
        if (floods) {
            return StoppedPeriod.ofEventLimit(
                    probability,
                    rate,
                    Math.max(ratio, 1.5 / (FLOOD_TIMEOUT_SECONDS * rate)),
                    1,
                    Math.max(MIN_TIMEOUT_SECONDS, Math.min(FLOOD_TIMEOUT_SECONDS, 1.5 / excessRate)));
        }
        int usedSwitchCount =
                context.layout.getSpec().getSwitchLimit() - context.assignments.countRemainingSwitches(cohort);
        int extraEventCount = alternates ? 0 : usedSwitchCount / SWITCHES_PER_EVENT;
        double bound = Math.min(MAX_BOUND, MIN_BOUND + computeWashoutCost(cohort))
                + BOUND_PER_LOG_PROBABILITY * Math.log(NOMINAL_PROBABILITY / probability)
                + BOUND_PER_EXTRA_EVENT * extraEventCount;
        double timeoutSeconds = Math.min(
                Math.min(MAX_TIMEOUT_SECONDS, roundSeconds),
                TIMEOUT_FACTOR * ((bound + doubtWidening) / computeLogRatioPerEvent(betRatio) + 0.5) / excessRate);
        return StoppedPeriod.ofEventLimit(
                        probability,
                        rate,
                        betRatio,
                        MAX_EVENT_LIMIT + extraEventCount,
                        Math.max(MIN_TIMEOUT_SECONDS, timeoutSeconds))
                .limitLogRatio(
                        -Math.max(LOWER_BOUND_FACTOR * bound + doubtWidening, excessRate * MIN_TIMEOUT_SECONDS),
                        bound + doubtWidening);
    }

    /** Returns the mean log likelihood ratio of an event in a return that has {@code rateRatio}. */
    private static double computeLogRatioPerEvent(double rateRatio) {
        return Math.log(rateRatio) - 1 + 1 / rateRatio;
    }

    /** Returns the events per second of the planned cohorts, if each runs a harmful candidate for its share of the time. */
    private double sumHarmedRates(IntToDoubleFunction shares) {
        return 1e-12
                + ratio
                        * Arrays.stream(cohorts)
                                .mapToDouble(cohort -> shares.applyAsDouble(cohort) * rates.applyAsDouble(cohort))
                                .sum();
    }

    /** Returns the ratio that {@code cohort} is expected to have if its scope is harmed. */
    private double computeRatio(int cohort) {
        double robotRate = rates.applyAsDouble(cohort) / Math.max(1, context.observations.getWorkingCount(cohort));
        return floods || robotRate <= meanRobotRate
                ? ratio
                : Math.max(MIN_RATIO, 1 + (ratio - 1) * Math.pow(meanRobotRate / robotRate, 1 - EXCESS_EXPONENT));
    }

    private double computeWashoutCost(int cohort) {
        return (ratio - 1) * rates.applyAsDouble(cohort) * washoutSeconds;
    }

    /** Prefers cohorts that probably have the harm, whose washout is cheap, and that have many switches left. */
    private double computeWeight(int cohort) {
        double usedShare = 1
                - (double) context.assignments.countRemainingSwitches(cohort)
                        / context.layout.getSpec().getSwitchLimit();
        return harmWeights.applyAsDouble(cohort)
                * (alternates ? Math.max(0, 1 - 1.5 * usedShare) + 0.05 : 1)
                / Math.pow(1 + computeWashoutCost(cohort), pace.washoutExponent());
    }
}
