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
 * most often. No choice affects the test's level.
 */
final class PeriodPlanner {
    /** More cohorts add little evidence per event, and each period that ends costs a saved step. */
    private static final int MAX_COHORT_COUNT = 96;

    /** Nearly half of these return in each round, for hours. */
    private static final int MAX_BUILD_UP_COHORT_COUNT = 48;

    /** The counted events per second on the candidate that the returns of a harmed scope aim for. */
    private static final double TARGET_EVENT_RATE = 0.04;

    private static final double MAX_PROBABILITY = 0.25;

    /** TARGET_EVENT_RATE alone would allow a wide scope many minutes without a return. */
    private static final double MIN_MEAN_PROBABILITY = 1 / 12.0;

    // From this ratio, operators await the verdict, and a few returns give it, so they are this much more frequent.
    private static final double URGENT_RATIO = 8;
    private static final double URGENT_SPEEDUP = 1.6;

    /** The scope has a return at least this often on average, unless that needs more than MAX_PROBABILITY. */
    private static final double MAX_RETURN_INTERVAL_SECONDS = 500;

    /** Harm may multiply each cohort's rate or add to it. The expected excess follows the rate to this power. */
    private static final double EXCESS_EXPONENT = 0.5;

    // A scope that would have fewer than QUIET_EVENT_COUNT harmed events in QUIET_SECONDS raises that up to this.
    private static final double MAX_QUIET_PROBABILITY = 0.4;
    private static final double QUIET_EVENT_COUNT = 15;
    private static final double QUIET_SECONDS = 10_800;

    // Once the returns have this log likelihood ratio against harm, further ones cost little and end the probe sooner.
    private static final double DOUBT_LOG_RATIO = -0.3;
    private static final double DOUBT_PROBABILITY = 0.5;
    private static final double DOUBT_SPEEDUP = 6;

    private static final double MAX_OVERDUE_PROBABILITY = 0.4;
    private static final double OVERDUE_RETURN_COUNT = 1.5;
    private static final double MIN_RATIO = 2;
    private static final double TYPICAL_PROBABILITY = 0.15;

    /** A return's two switches count as this many excess events. */
    private static final double SWITCH_COST = 0.1;

    /** A period bets on the estimated ratio to this power, because an overestimate costs more than an underestimate. */
    private static final double BET_EXPONENT = 0.85;

    private static final int MAX_EVENT_LIMIT = 6;
    private static final double MIN_TIMEOUT_SECONDS = 5;
    private static final double MAX_TIMEOUT_SECONDS = 3600;

    /** Fewer cohorts cannot spare their switches by taking turns, so their periods grow by one event per SWITCHES_PER_EVENT. */
    private static final int MIN_ALTERNATING_COHORT_COUNT = 4;

    private static final int SWITCHES_PER_EVENT = 16;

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
    private final boolean doubtsHarm;
    private final long buildUpMillis;
    private final double ratio;
    private final double washoutSeconds;
    private final int[] cohorts;
    private final boolean alternates;
    private final double meanRobotRate;
    private final double weightScale;
    private final double minWeightScale;
    private final double maxProbability;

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
        doubtsHarm = probe.computeReturnLogRatio() < DOUBT_LOG_RATIO;
        buildUpMillis = probe.state.getSequential().getBuildUpMillis();
        ratio = floods ? FLOOD_RATIO : Math.min(FLOOD_RATIO, probe.estimateRatio());
        washoutSeconds = (double) CohortPeriod.getWashoutMillis(context) / 1000;
        alternates = drawable.length >= MIN_ALTERNATING_COHORT_COUNT;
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
        weightScale = (doubtsHarm ? DOUBT_SPEEDUP : 1)
                * TARGET_EVENT_RATE
                / (ratio
                                * Arrays.stream(cohorts)
                                        .mapToDouble(cohort -> computeWeight(cohort)
                                                * rates.applyAsDouble(cohort)
                                                / (1 + computeWashoutCost(cohort) / computeEventLimit(cohort)))
                                        .sum()
                        + 1e-12);
        minWeightScale = Math.max(
                (ratio >= URGENT_RATIO ? URGENT_SPEEDUP : 1)
                        * MIN_MEAN_PROBABILITY
                        / Arrays.stream(cohorts)
                                .mapToDouble(this::computeWeight)
                                .average()
                                .orElse(1),
                1
                        / (MAX_RETURN_INTERVAL_SECONDS
                                        * Arrays.stream(cohorts)
                                                .mapToDouble(cohort -> computeWeight(cohort)
                                                        / (washoutSeconds
                                                                + computeTimeoutSeconds(
                                                                        cohort,
                                                                        computeEventLimit(cohort),
                                                                        rates.applyAsDouble(cohort))))
                                                .sum()
                                + 1e-12));
        double harmedRate = ratio * Arrays.stream(cohorts).mapToDouble(rates).sum();
        maxProbability = Math.max(
                MAX_PROBABILITY,
                Math.min(MAX_QUIET_PROBABILITY, QUIET_EVENT_COUNT / (QUIET_SECONDS * harmedRate + 1e-12)));
    }

    int[] getCohorts() {
        return cohorts;
    }

    boolean hasCapacity(int openPeriodCount) {
        return openPeriodCount < (buildUpMillis > 0 ? MAX_BUILD_UP_COHORT_COUNT : MAX_COHORT_COUNT);
    }

    /** A return that is overdue becomes likelier, which bounds the wait. {@code missedProbability} is the mean number of returns in the draws since the latest. */
    double computeProbability(int cohort, double missedProbability) {
        double probability = computeProbability(cohort);
        return Math.max(
                probability, Math.min(MAX_OVERDUE_PROBABILITY, probability * missedProbability / OVERDUE_RETURN_COUNT));
    }

    private double computeProbability(int cohort) {
        if (buildUpMillis > 0) {
            return BUILD_UP_PROBABILITY;
        }
        if (floods) {
            return Math.min(MAX_FLOOD_PROBABILITY, FLOOD_RETURN_COUNT / cohorts.length);
        }
        return Math.max(
                Math.min(maxProbability, minWeightScale * computeWeight(cohort)),
                Math.min(
                        doubtsHarm ? DOUBT_PROBABILITY : maxProbability / Math.sqrt(computeEventLimit(cohort)),
                        weightScale * computeWeight(cohort)));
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
        int usedSwitchCount =
                context.layout.getSpec().getSwitchLimit() - context.assignments.countRemainingSwitches(cohort);
        int eventLimit =
                computeEventLimit(cohort, probability) + (alternates ? 0 : usedSwitchCount / SWITCHES_PER_EVENT);

        return StoppedPeriod.ofEventLimit(
                probability,
                rate,
                floods
                        ? Math.max(ratio, 1.5 / (FLOOD_TIMEOUT_SECONDS * rate))
                        : Math.pow(computeRatio(cohort), BET_EXPONENT),
                eventLimit,
                computeTimeoutSeconds(cohort, eventLimit, rate));
    }

    private double computeTimeoutSeconds(int cohort, int eventLimit, double rate) {
        return Math.max(
                MIN_TIMEOUT_SECONDS,
                Math.min(
                        floods ? FLOOD_TIMEOUT_SECONDS : MAX_TIMEOUT_SECONDS,
                        (eventLimit + 0.5) / ((computeRatio(cohort) - 1) * rate)));
    }

    /** Returns the ratio that {@code cohort} is expected to have if its scope is harmed. */
    private double computeRatio(int cohort) {
        double robotRate = rates.applyAsDouble(cohort) / Math.max(1, context.observations.getWorkingCount(cohort));
        return floods || robotRate <= meanRobotRate
                ? ratio
                : Math.max(MIN_RATIO, 1 + (ratio - 1) * Math.pow(meanRobotRate / robotRate, 1 - EXCESS_EXPONENT));
    }

    /** Returns the limit with the most evidence per excess event, including those of the washout. */
    private int computeEventLimit(int cohort, double probability) {
        double cohortRatio = computeRatio(cohort);
        double logRatioPerEvent = Math.log(cohortRatio) - 1 + 1 / cohortRatio;
        // No period shows more than its coin, which has this entropy per return.
        double maxLogPayoff = -Math.log(probability) - (1 - probability) / probability * Math.log1p(-probability);
        double fixedCost = computeWashoutCost(cohort) + SWITCH_COST;
        IntToDoubleFunction efficiency = limit ->
                -Math.expm1(-limit * logRatioPerEvent / maxLogPayoff) / (limit * (1 - 1 / cohortRatio) + fixedCost);
        int limit = 1;
        while (!floods
                && limit < MAX_EVENT_LIMIT
                && efficiency.applyAsDouble(limit + 1) > efficiency.applyAsDouble(limit)) {
            limit++;
        }
        return limit;
    }

    private int computeEventLimit(int cohort) {
        return computeEventLimit(cohort, TYPICAL_PROBABILITY);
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
                / Math.pow(1 + computeWashoutCost(cohort), 2);
    }
}
