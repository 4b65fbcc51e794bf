package dev.koru.gate.scheduler;

import dev.koru.count.RobotGauge;
import dev.koru.gate.detector.canary.RiseAttribution;
import dev.koru.gate.detector.incident.ExpectedRates;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.step.Decision;
import dev.koru.protocol.wire.Hold;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Precedes the random returns of a local {@link SequentialProbe} that holds or late reports started. Those returns last for a planned
 * number of events, so a scope without events would need hours to clear a good model. This return gives all cohorts the candidate, and
 * ends at the first sign of the rise. It has no coin, so it can clear the probe but never adds to the exact test.
 *
 * <p>It exists only on the leader, and a new leader repeats it.
 */
final class ScreeningReturn {
    /** The shortest window of a default guard. A return without any event clears after this working time per robot. */
    private static final double QUIET_SECONDS = 600;

    private static final long TIMEOUT_MILLIS = Duration.ofMinutes(20).toMillis();

    /** The return ends at this log likelihood ratio for harm. */
    private static final double RISE_LOG_RATIO = 0.9;

    /** The returned cohorts double at this interval plus the switch time, so that gross harm reaches few of them. */
    private static final long RAMP_MILLIS = 3000;

    /** The release of a cohort's holds is saved within this time, so later holds are new. */
    private static final long RELEASE_MILLIS = 10_000;

    /** A person may have seen harm that no metric shows, so operators have this long to answer the page first. */
    private static final long COMMAND_DELAY_MILLIS = Duration.ofMinutes(5).toMillis();

    private static final Set<Hold.Source> COMMAND_SOURCES =
            Set.of(Hold.Source.SOURCE_ROBOT_COMMAND, Hold.Source.SOURCE_SITE_COMMAND);

    enum Result {
        OPEN,
        REFUTED,
        INCONCLUSIVE
    }

    private final SequentialProbe probe;
    private final RolloutContext context;
    private final ExpectedRates rates;
    private final BitSet returnedCohorts = new BitSet();
    private long startMillis;
    private long tickMillis;
    private long nextRampMillis;
    private double workingSeconds;

    ScreeningReturn(SequentialProbe probe, ExpectedRates rates) {
        this.probe = probe;
        this.rates = rates;
        context = probe.context;
    }

    boolean isReturned(int cohort) {
        return returnedCohorts.get(cohort);
    }

    int countReturnedCohorts() {
        return returnedCohorts.cardinality();
    }

    /** Adds an entry of the {@link EventLog}. Only a declared warm-up excuses an event. */
    void addEvent(int cohort, int flags) {
        if (returnedCohorts.get(cohort)
                && (flags & EventLog.ON_CANDIDATE) != 0
                && !context.assignments.isWarmingUp(cohort)) {
            probe.state.setCandidateObservedCount(probe.state.getCandidateObservedCount() + 1);
        }
    }

    /** Unless the result is {@link Result#OPEN}, no cohort counts as returned afterwards. */
    Result advanceTime(Decision decision) {
        int[] cohorts = probe.streamCohorts().toArray();
        if (returnedCohorts.isEmpty()) {
            if (!isUseful(cohorts) || !Arrays.stream(cohorts).allMatch(decision::canRedraw)) {
                return Result.INCONCLUSIVE;
            }
            if (probe.getElapsedMillis() < COMMAND_DELAY_MILLIS && hasHold(cohorts, COMMAND_SOURCES::contains)) {
                return Result.OPEN;
            }
            startMillis = context.getTimeMillis();
            tickMillis = startMillis;
            // The return of a flood's reversal continues.
            Arrays.stream(cohorts).filter(context.assignments::isOnCandidate).forEach(this::returnCohort);
        }
        addWork(cohorts);
        Result result = computeResult(cohorts, decision);
        if (result != Result.OPEN) {
            returnedCohorts.clear();
        } else if (tickMillis >= nextRampMillis) {
            nextRampMillis = tickMillis + RAMP_MILLIS + context.switchTimer.getSwitchMillis();
            Arrays.stream(cohorts)
                    .filter(cohort -> !returnedCohorts.get(cohort))
                    .limit(Math.max(1, returnedCohorts.cardinality()))
                    .forEach(this::returnCohort);
        }
        return result;
    }

    /** A measured, moderate ratio implies that the scope has events. A flood needs a quiet return of its reversal first. */
    private boolean isUseful(int[] cohorts) {
        if (probe.testsFlood()) {
            return cohorts.length > 0 && Arrays.stream(cohorts).allMatch(context.assignments::isOnCandidate);
        }
        boolean measured =
                !probe.state.getStartedByHolds() || hasHold(cohorts, Hold.Source.SOURCE_SITE_DETECTOR::equals);
        return cohorts.length > 0
                && (!measured || probe.state.getSuspectedRatio() >= RiseAttribution.OVERWHELMING_RATIO);
    }

    private boolean hasHold(int[] cohorts, Predicate<Hold.Source> filter) {
        return Arrays.stream(cohorts)
                .mapToObj(context.robotHolds::findHold)
                .flatMap(Optional::stream)
                .anyMatch(hold -> filter.test(hold.source()));
    }

    private void returnCohort(int cohort) {
        returnedCohorts.set(cohort);
        probe.returnCohort(cohort);
    }

    private void addWork(int[] cohorts) {
        double seconds = (double) (context.getTimeMillis() - tickMillis) / 1000;
        tickMillis = context.getTimeMillis();
        for (int cohort : cohorts) {
            if (returnedCohorts.get(cohort) && !context.assignments.isWarmingUp(cohort)) {
                double robotSeconds =
                        seconds * context.observations.getCandidate(cohort).getRobotCount(RobotGauge.WORKING);
                workingSeconds += robotSeconds;
                probe.state.setCandidateExpectedCount(probe.state.getCandidateExpectedCount()
                        + robotSeconds
                                * rates.getRate(cohort, probe.getSignal())
                                * rates.getDebouncedRatio(cohort, probe.getSignal()));
            }
        }
    }

    private Result computeResult(int[] cohorts, Decision decision) {
        double logRatio = probe.computeReturnLogRatio();
        if (logRatio >= RISE_LOG_RATIO
                || tickMillis - startMillis
                        >= TIMEOUT_MILLIS + context.layout.getSpec().getWarmUpMillis()
                || Arrays.stream(cohorts).anyMatch(cohort -> isInterrupted(cohort, decision))) {
            return Result.INCONCLUSIVE;
        }
        // The first minutes of every cohort count, because a guard or a flood can need them.
        boolean complete = Arrays.stream(cohorts)
                .allMatch(cohort -> returnedCohorts.get(cohort)
                        && context.assignments.getMillisSinceSwitch(cohort)
                                >= 2 * CohortPeriod.getWashoutMillis(context));
        int workingCount = Arrays.stream(cohorts)
                .map(context.observations::getWorkingCount)
                .sum();
        boolean quiet = probe.state.getCandidateObservedCount() == 0
                && workingCount > 0
                && workingSeconds >= QUIET_SECONDS * workingCount;
        return complete && (quiet || probe.isRefutedByReturns()) ? Result.REFUTED : Result.OPEN;
    }

    private boolean isInterrupted(int cohort, Decision decision) {
        if (!returnedCohorts.get(cohort)) {
            return !decision.canRedraw(cohort);
        }
        return !decision.hasFreshData(cohort)
                || !context.assignments.isOnCandidate(cohort)
                || (context.robotHolds.countRobots(cohort) > 0
                        && context.assignments.getMillisSinceSwitch(cohort) >= RELEASE_MILLIS);
    }
}
