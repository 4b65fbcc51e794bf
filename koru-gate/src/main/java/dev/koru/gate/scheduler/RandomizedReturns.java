package dev.koru.gate.scheduler;

import dev.koru.gate.detector.incident.ExpectedRates;
import dev.koru.gate.detector.incident.PosteriorDetector;
import dev.koru.gate.experiment.EProcess;
import dev.koru.gate.proto.ProbeRecord;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.step.Decision;
import java.util.Arrays;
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
    private final Map<Integer, Integer> candidateEventCounts = new HashMap<>();
    private @Nullable PeriodPlanner planner;
    private long nextPlanMillis;

    RandomizedReturns(SequentialProbe probe, PosteriorDetector detector, OldModelCounts oldModel) {
        this.probe = probe;
        this.detector = detector;
        this.oldModel = oldModel;
        context = probe.context;
        state = probe.state;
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
        return candidateEventCounts.entrySet().stream().max(Map.Entry.comparingByValue()).stream()
                .mapToInt(Map.Entry::getKey)
                .findAny();
    }

    void addEvent(int metric, long timeMillis, int cohort, int flags, RandomGenerator random) {
        CohortPeriod period = periodsByCohort.get(cohort);
        if (period != null) {
            period.addEvent(metric, timeMillis, flags, computeRate(cohort, false), random);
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
        candidateEventCounts.clear();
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
        double probability = plan.computeProbability(cohort);
        boolean onCandidate = random.nextDouble() < probability;
        periodsByCohort.put(
                cohort,
                new CohortPeriod(
                        context,
                        detector.getSignals(),
                        cohort,
                        onCandidate,
                        countsRepeats,
                        plan.planPeriod(cohort, probability, computeRate(cohort, countsRepeats))));
        if (onCandidate) {
            state.getSequentialBuilder().setReturnCount(state.getSequential().getReturnCount() + 1);
            probe.returnCohort(cohort);
        }
        return onCandidate;
    }

    /** An interrupted return pays no more than it would have at any later time, so its cause may depend on the coin. */
    private void scorePeriod(CohortPeriod period, boolean stopped) {
        double[] logPayoffs = Arrays.stream(period.bet.computeLogPayoffs(period.onCandidate))
                .map(logPayoff -> stopped ? logPayoff : Math.min(0, logPayoff))
                .toArray();
        state.setHarmTests(0, EProcess.addPayoffs(state.getHarmTests(0), logPayoffs))
                .setFinishedPeriodCount(state.getFinishedPeriodCount() + 1);
        if (!period.onCandidate) {
            return;
        }
        int floodScore = state.getSequential().getFloodScore();
        if (period.getFloodingMetric().isPresent() && state.getSequential().getBuildUpMillis() == 0) {
            floodScore++;
            // The verdict names the metric that flooded.
            state.getHarmTestsBuilder(0).setMetric(period.getFloodingMetric().getAsInt());
        } else {
            floodScore -= period.getExpectedCount() > 0
                            && (period.bet.getEventCount() == 0
                                    || !state.getSequential().getStartedByFlood())
                    ? 1
                    : 0;
            state.setCandidateObservedCount(state.getCandidateObservedCount() + period.bet.getEventCount())
                    .setCandidateExpectedCount(state.getCandidateExpectedCount() + period.getExpectedCount());
        }
        boolean testedFlood = probe.testsFlood();
        state.getSequentialBuilder().setFloodScore(Math.max(MIN_FLOOD_SCORE, floodScore));
        if (testedFlood != probe.testsFlood()) {
            nextPlanMillis = 0;
        }
        candidateEventCounts.merge(period.cohort, period.bet.getEventCount(), Integer::sum);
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
