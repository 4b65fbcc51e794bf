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
    private static final int MAX_COHORT_COUNT = 48;

    /** The counted events per second on the candidate that the returns of a harmed scope aim for. */
    private static final double TARGET_EVENT_RATE = 0.06;

    private static final double MAX_PROBABILITY = 0.25;

    /** The least probability, or 1 / n for n cohorts if that is higher. TARGET_EVENT_RATE alone would allow many minutes without a return. */
    private static final double MIN_PROBABILITY = 1 / 12.0;

    // A scope that would have fewer than QUIET_EVENT_COUNT harmed events in QUIET_SECONDS raises that up to this.
    private static final double MAX_QUIET_PROBABILITY = 0.4;
    private static final double QUIET_EVENT_COUNT = 15;
    private static final double QUIET_SECONDS = 10_800;

    // Once the returns have this log likelihood ratio against harm, further ones cost little and end the probe sooner.
    private static final double DOUBT_LOG_RATIO = -0.3;
    private static final double DOUBT_PROBABILITY = 0.5;
    private static final double DOUBT_SPEEDUP = 3;

    private static final double MIN_PERIOD_LOG_RATIO = 0.6;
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
    private final boolean floods;
    private final boolean doubtsHarm;
    private final long buildUpMillis;
    private final double ratio;
    private final double washoutSeconds;
    private final int[] cohorts;
    private final boolean alternates;
    private final double weightScale;
    private final double maxProbability;

    /**
     * @param drawable the cohorts that may return to the candidate
     * @param rates each cohort's events per second on the old model
     */
    PeriodPlanner(SequentialProbe probe, int[] drawable, IntToDoubleFunction rates, RandomGenerator random) {
        context = probe.context;
        this.rates = rates;
        floods = probe.testsFlood();
        doubtsHarm = probe.computeReturnLogRatio() < DOUBT_LOG_RATIO;
        buildUpMillis = probe.state.getSequential().getBuildUpMillis();
        ratio = floods ? FLOOD_RATIO : Math.min(FLOOD_RATIO, probe.estimateRatio());
        washoutSeconds = (double) CohortPeriod.getWashoutMillis(context) / 1000;
        alternates = drawable.length >= MIN_ALTERNATING_COHORT_COUNT;
        // A random few times as many as needed, so that all sites and classes take part, and of those the best.
        cohorts = Draw.shuffleValues(drawable, random).stream()
                .limit((buildUpMillis > 0 ? 1L : 3L) * MAX_COHORT_COUNT)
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
        double harmedRate = ratio * Arrays.stream(cohorts).mapToDouble(rates).sum();
        maxProbability = Math.max(
                MAX_PROBABILITY,
                Math.min(MAX_QUIET_PROBABILITY, QUIET_EVENT_COUNT / (QUIET_SECONDS * harmedRate + 1e-12)));
    }

    int[] getCohorts() {
        return cohorts;
    }

    boolean hasCapacity(int openPeriodCount) {
        return openPeriodCount < MAX_COHORT_COUNT;
    }

    double computeProbability(int cohort) {
        if (buildUpMillis > 0) {
            return BUILD_UP_PROBABILITY;
        }
        if (floods) {
            return Math.min(MAX_FLOOD_PROBABILITY, FLOOD_RETURN_COUNT / cohorts.length);
        }
        return Math.max(
                Math.min(MAX_PROBABILITY, Math.max(MIN_PROBABILITY, 1.0 / cohorts.length)),
                Math.min(
                        doubtsHarm
                                ? DOUBT_PROBABILITY
                                : maxProbability / (alternates ? Math.sqrt(computeEventLimit(cohort)) : 1),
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
        int eventLimit = computeEventLimit(cohort) + (alternates ? 0 : usedSwitchCount / SWITCHES_PER_EVENT);
        double timeoutSeconds = Math.min(
                floods ? FLOOD_TIMEOUT_SECONDS : MAX_TIMEOUT_SECONDS, (eventLimit + 0.5) / ((ratio - 1) * rate));
        return StoppedPeriod.ofEventLimit(
                probability,
                rate,
                floods ? Math.max(ratio, 1.5 / (FLOOD_TIMEOUT_SECONDS * rate)) : ratio,
                eventLimit,
                Math.max(MIN_TIMEOUT_SECONDS, timeoutSeconds));
    }

    /** A period counts about as many events as its washout costs, and enough for MIN_PERIOD_LOG_RATIO of evidence. */
    private int computeEventLimit(int cohort) {
        double natsPerEvent = Math.log(ratio) - 1 + 1 / ratio;
        return floods
                ? 1
                : (int) Math.min(
                        MAX_EVENT_LIMIT,
                        Math.round(Math.max(1 + computeWashoutCost(cohort), MIN_PERIOD_LOG_RATIO / natsPerEvent)));
    }

    private double computeWashoutCost(int cohort) {
        return (ratio - 1) * rates.applyAsDouble(cohort) * washoutSeconds;
    }

    /** Prefers cohorts whose washout is cheap, and that have many switches left. */
    private double computeWeight(int cohort) {
        double usedShare = 1
                - (double) context.assignments.countRemainingSwitches(cohort)
                        / context.layout.getSpec().getSwitchLimit();
        return (alternates ? Math.max(0, 1 - 1.5 * usedShare) + 0.05 : 1) / Math.pow(1 + computeWashoutCost(cohort), 2);
    }
}
