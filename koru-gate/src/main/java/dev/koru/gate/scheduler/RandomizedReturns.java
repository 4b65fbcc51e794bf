package dev.koru.gate.scheduler;

import dev.koru.gate.detector.canary.ArmCounts;
import dev.koru.gate.detector.canary.RiseAttribution;
import dev.koru.gate.detector.incident.ExpectedRates;
import dev.koru.gate.detector.incident.PosteriorDetector;
import dev.koru.gate.experiment.EProcess;
import dev.koru.gate.proto.ProbeRecord;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.step.Decision;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalInt;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The open periods of a {@link SequentialProbe}, whose payoffs it multiplies into the probe's e-process. They exist only on the
 * leader. A failover does not depend on their coins, so losing them biases nothing.
 */
final class RandomizedReturns {
    /** A probe that began with a flood stops testing for one after this many quiet returns. */
    static final int START_FLOOD_SCORE = 3;

    /** After this, one obstruction does not make the harm look like a flood. */
    private static final int MIN_FLOOD_SCORE = -1;

    private static final long PLAN_INTERVAL_MILLIS = 60_000;

    private final SequentialProbe probe;
    private final RolloutContext context;
    private final ProbeRecord.Builder state;
    private final PosteriorDetector detector;
    private final OldModelCounts oldModel;
    private final Map<Integer, CohortPeriod> periodsByCohort = new LinkedHashMap<>();
    private final Map<Integer, ArmCounts> countsByCohort = new HashMap<>();
    private final SiteWeights siteWeights;

    /** The cohorts whose latest return ended in a flood. */
    private final BitSet floodedCohorts = new BitSet();

    private @Nullable PeriodPlanner planner;
    private long nextPlanMillis;

    /** The sum of the probabilities of the periods that have ended since the latest return did. No draw may depend on an open coin. */
    private double missedProbability;

    RandomizedReturns(SequentialProbe probe, PosteriorDetector detector, OldModelCounts oldModel) {
        this.probe = probe;
        this.detector = detector;
        this.oldModel = oldModel;
        context = probe.context;
        state = probe.state;
        siteWeights = new SiteWeights(context);
    }

    /** Must be called before the withdrawal. */
    void compareSites() {
        if (context.layout.isPooled(state.getScope())) {
            siteWeights.readLatestEvents(
                    probe.streamCohorts().toArray(),
                    probe.getMetrics(),
                    cohort -> detector.getRates().getRate(cohort, probe.getSignal()));
        }
    }

    boolean isReturned(int cohort) {
        CohortPeriod period = periodsByCohort.get(cohort);
        return period != null && period.onCandidate;
    }

    boolean hasOpenPeriods() {
        return !periodsByCohort.isEmpty();
    }

    /** Returns the cohort whose returns had the most events. */
    OptionalInt findWorstCohort() {
        return countsByCohort.entrySet().stream()
                .max(Comparator.comparingDouble(entry -> entry.getValue().observedCount()))
                .stream()
                .mapToInt(Map.Entry::getKey)
                .findAny();
    }

    /** Returns the log likelihood ratio of harm in the returns of the cohorts outside {@code scope}. */
    double computeOutsideLogRatio(int scope) {
        return countsByCohort.entrySet().stream()
                .filter(entry -> !context.layout.isMember(entry.getKey(), scope))
                .mapToDouble(entry -> entry.getValue().computeEvidence(probe.estimateRatio(), 1))
                .sum();
    }

    void addEvent(int metric, long timeMillis, int cohort, int flags, RandomGenerator random) {
        CohortPeriod period = periodsByCohort.get(cohort);
        if (period != null) {
            period.addEvent(metric, timeMillis, flags, detector.getRates().getLevel(cohort, probe.getSignal()), random);
        }
    }

    /** Scores the periods that have stopped, and returns whether there were any. One that lacks data is discarded, on either model. */
    boolean finishPeriods(Decision decision) {
        return periodsByCohort.values().removeIf(period -> {
            if (!decision.hasFreshData(period.cohort) || context.assignments.isExcluded(period.cohort)) {
                return true;
            }
            boolean stopped = period.advanceTime();
            boolean interrupted = period.onCandidate
                    && !(probe.hasCohort(period.cohort) && context.assignments.isOnCandidate(period.cohort));
            if (stopped || interrupted) {
                scorePeriod(period, stopped);
            }
            return stopped || interrupted;
        });
    }

    /** Forgets the open periods. The e-process must be restarted too. */
    void discardPeriods() {
        periodsByCohort.clear();
        countsByCohort.clear();
        planner = null;
    }

    /** Flips a coin for each planned cohort that has no period, and returns whether any returns to the candidate. */
    boolean drawPeriods(Decision decision) {
        if (planner == null || context.getTimeMillis() >= nextPlanMillis) {
            nextPlanMillis = context.getTimeMillis() + PLAN_INTERVAL_MILLIS;
            planner = new PeriodPlanner(
                    probe,
                    probe.streamSample()
                            .filter(cohort -> isDrawable(cohort, decision))
                            .toArray(),
                    cohort -> computeRate(cohort, true),
                    siteWeights::getWeight,
                    decision.getRandom());
        }
        boolean returned = false;
        for (int cohort : planner.getCohorts()) {
            if (!periodsByCohort.containsKey(cohort)
                    && planner.hasCapacity(periodsByCohort.size())
                    && oldModel.isSettled(cohort)
                    && isDrawable(cohort, decision)) {
                returned |= drawPeriod(planner, cohort, decision.getRandom());
            }
        }
        return returned;
    }

    private boolean drawPeriod(PeriodPlanner plan, int cohort, RandomGenerator random) {
        // In a period of hours, some robot is likely to become faulty.
        boolean countsRepeats = state.getSequential().getBuildUpMillis() == 0 && !oldModel.hasFaultyRobots(cohort);
        double probability = plan.computeProbability(cohort, missedProbability);
        boolean onCandidate = random.nextDouble() < probability;
        periodsByCohort.put(
                cohort,
                new CohortPeriod(
                        context,
                        detector.getSignals(),
                        cohort,
                        onCandidate,
                        countsRepeats,
                        detector.getRates().getLevel(cohort, probe.getSignal()),
                        plan.planPeriod(cohort, probability, computeRate(cohort, countsRepeats))));
        if (onCandidate) {
            state.getSequentialBuilder().setReturnCount(state.getSequential().getReturnCount() + 1);
            probe.returnCohort(cohort);
        }
        return onCandidate;
    }

    /** An interrupted return pays no more than it would have at any later time, so its cause may depend on the coin. */
    private void scorePeriod(CohortPeriod period, boolean stopped) {
        double logPayoff = period.bet.computeLogPayoff(period.onCandidate);
        double[] logPayoffs = {stopped ? logPayoff : Math.min(0, logPayoff)};
        state.setHarmTests(0, EProcess.addPayoffs(state.getHarmTests(0), logPayoffs))
                .setFinishedPeriodCount(state.getFinishedPeriodCount() + 1);
        missedProbability = period.onCandidate ? 0 : missedProbability + period.bet.getProbability();
        if (!period.onCandidate) {
            return;
        }
        int floodScore = state.getSequential().getFloodScore();
        if (period.getFloodingMetric().isPresent() && state.getSequential().getBuildUpMillis() == 0) {
            floodScore++;
            floodedCohorts.set(period.cohort);
            // The verdict names the metric that flooded.
            state.getHarmTestsBuilder(0).setMetric(period.getFloodingMetric().getAsInt());
        } else {
            floodedCohorts.clear(period.cohort);
            siteWeights.addCounts(
                    period.cohort,
                    new ArmCounts(period.bet.getEventCount(), period.getExpectedCount()),
                    probe.estimateRatio());
            // Robots that the return has made hold had their events before the counting began. The exact test cannot
            // use them, because no guard runs on the old model, but the remaining robots must not refute the harm.
            int heldCount = oldModel.hasFaultyRobots(period.cohort) ? 0 : context.robotHolds.countRobots(period.cohort);
            floodScore -= heldCount == 0
                            && period.getExpectedCount() > 0
                            && (period.bet.getEventCount() == 0
                                    || !state.getSequential().getStartedByFlood())
                    ? 1
                    : 0;
            state.setCandidateObservedCount(state.getCandidateObservedCount() + period.bet.getEventCount() + heldCount)
                    .setCandidateExpectedCount(state.getCandidateExpectedCount() + period.getExpectedCount());
        }
        boolean testedFlood = probe.testsFlood();
        state.getSequentialBuilder().setFloodScore(Math.max(MIN_FLOOD_SCORE, floodScore));
        if (testedFlood != probe.testsFlood()) {
            nextPlanMillis = 0;
        }
        countsByCohort.merge(
                period.cohort, new ArmCounts(period.bet.getEventCount(), period.getExpectedCount()), ArmCounts::add);
        if (!probe.testsFlood() && !context.layout.isCohort(state.getScope())) {
            reportFloodedCohorts();
        }
    }

    /** Gives each cohort whose flood the others do not share a probe of its own. A clear of the scope would return it to the flood. */
    private void reportFloodedCohorts() {
        floodedCohorts.stream()
                .forEach(cohort -> context.findings.addFinding(Finding.ofFlood(
                        cohort, state.getHarmTests(0).getMetric(), RiseAttribution.OVERWHELMING_RATIO, 1)));
        floodedCohorts.clear();
    }

    private boolean isDrawable(int cohort, Decision decision) {
        return probe.hasCohort(cohort)
                && context.observations.getWorkingCount(cohort) > 0
                && decision.hasFreshData(cohort)
                && !oldModel.isFlooding(cohort)
                && decision.canRedraw(cohort);
    }

    private double computeRate(int cohort, boolean countsRepeats) {
        ExpectedRates rates = detector.getRates();
        return rates.getRate(cohort, probe.getSignal())
                * (countsRepeats ? rates.getDebouncedRatio(cohort, probe.getSignal()) : 1)
                * oldModel.getShrunkLevel()
                * context.observations.getWorkingCount(cohort);
    }
}
