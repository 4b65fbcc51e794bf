package dev.koru.gate.scheduler;

import dev.koru.gate.experiment.Draw;
import dev.koru.gate.experiment.Origin;
import dev.koru.gate.experiment.Period;
import dev.koru.gate.proto.BetRecord;
import dev.koru.gate.proto.ProbeRecord;
import dev.koru.gate.state.Assignments;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.step.Decision;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** A probe that draws the arms of all its cohorts together, for periods of a fixed length. A subclass sets that length and scores them. */
abstract sealed class PeriodicProbe extends Probe permits FixedPeriodProbe, DenseProbe {
    private static final long REDRAW_INTERVAL_MILLIS = 60_000;

    private long staleSinceMillis = Long.MAX_VALUE;

    PeriodicProbe(RolloutContext context, int number, ProbeRecord.Builder state) {
        super(context, number, state);
    }

    /** Draws a period among {@code cohorts}, and sets its length. */
    abstract Period drawPeriod(int[] cohorts, RandomGenerator random);

    /** Returns whether a cohort has the robots that a period needs. */
    abstract boolean isActive(int cohort);

    /** Starts the counting when that is due, and returns whether the period is over. */
    abstract boolean awaitPeriodEnd();

    /** Adds the finished period to the tests, and returns whether the anomaly is cleared. */
    abstract boolean scorePeriod(RandomGenerator random);

    /** Runs what precedes the first random period, and returns whether that continues. */
    boolean delaysFirstDraw(Decision decision) {
        return false;
    }

    @Override
    Outcome advanceProbe(Decision decision) {
        readmitCohorts(decision);
        if (lacksData(decision)) {
            staleSinceMillis = Math.min(staleSinceMillis, context.getTimeMillis());
            if (context.getTimeMillis() - STALE_DATA_TIMEOUT_MILLIS >= staleSinceMillis) {
                staleSinceMillis = Long.MAX_VALUE;
                startPeriod(decision);
            }
            return Outcome.OPEN;
        }
        staleSinceMillis = Long.MAX_VALUE;
        if (experiment.isDrawn()) {
            if (!awaitPeriodEnd()) {
                return Outcome.OPEN;
            }
            boolean cleared = finishPeriod(decision.getRandom());
            if (getHarmProgress() >= 1) {
                return Outcome.HARM;
            }
            if (cleared) {
                return Outcome.CLEAR;
            }
        } else if (context.getTimeMillis() < state.getNextDrawMillis() || delaysFirstDraw(decision)) {
            return Outcome.OPEN;
        }
        if (hasTimedOut() || (streamSample().noneMatch(context::hasSwitchesForDraw) && !awaitsExcludedCohorts())) {
            return Outcome.UNDECIDED;
        }
        startPeriod(decision);
        return Outcome.OPEN;
    }

    /**
     * Scores the period, and returns whether the anomaly is cleared. If the candidate's arm ran the old model, as after
     * its leases expired, only the harm tests keep the result: they are exact only if they omit no draw.
     */
    private boolean finishPeriod(RandomGenerator random) {
        ProbeRecord previous = state.build();
        boolean cleared = scorePeriod(random);
        if (context.layout.isAvailability(state.getMetric()) || hasRunCandidate()) {
            state.setFinishedPeriodCount(state.getFinishedPeriodCount() + 1);
            return cleared;
        }
        List<BetRecord> harmTests = List.copyOf(state.getHarmTestsList());
        state.clear().mergeFrom(previous).clearHarmTests().addAllHarmTests(harmTests);
        return false;
    }

    private boolean hasRunCandidate() {
        Origin origin =
                context.layout.isDense(state.getMetric()) ? experiment.findDenseOrigin() : experiment.findOrigin();
        Draw draw = experiment.getPeriod().getDraw();
        return origin == null
                || IntStream.range(0, draw.getDrawnCount())
                                .filter(draw::isCanary)
                                .mapToDouble(row -> 2 * origin.getCandidateSeconds(row) - origin.getWorkingSeconds(row))
                                .sum()
                        >= 0;
    }

    /** A period needs the data of all its cohorts, and a draw that of any. */
    private boolean lacksData(Decision decision) {
        if (decision.getConditions().isDataFresh()) {
            return false;
        }
        return experiment.isDrawn()
                ? !Arrays.stream(experiment.getPeriod().getDraw().getCohorts()).allMatch(decision::hasFreshData)
                : streamSample().noneMatch(decision::hasFreshData);
    }

    boolean hasTimedOut() {
        return getElapsedMillis() >= TIMEOUT_MILLIS;
    }

    void startPeriod(Decision decision) {
        int[] cohorts = streamSample()
                .filter(cohort -> decision.canRedraw(cohort) && decision.hasFreshData(cohort) && isActive(cohort))
                .toArray();
        if (cohorts.length == 0) {
            experiment.endPeriod();
            // The wait is not saved, so that a night without work adds nothing to the log.
            state.setNextDrawMillis(0);
            saveState();
            state.setNextDrawMillis(context.getTimeMillis() + REDRAW_INTERVAL_MILLIS);
            return;
        }
        experiment.startPeriod(drawPeriod(cohorts, decision.getRandom()));
        Draw draw = experiment.getPeriod().getDraw();
        for (int row = 0; row < draw.getDrawnCount(); row++) {
            // A dense probe's periods are shorter than the probe washout, which would hide all of its incidents.
            context.assignments.setProbeArm(
                    draw.getCohorts()[row],
                    Assignments.Arm.ofModel(draw.isCanary(row)),
                    !context.layout.isDense(state.getMetric()));
        }
        saveState();
    }
}
