package dev.koru.gate.scheduler;

import dev.koru.gate.experiment.Draw;
import dev.koru.gate.experiment.EProcess;
import dev.koru.gate.experiment.Origin;
import dev.koru.gate.experiment.Period;
import dev.koru.gate.proto.BetRecord;
import dev.koru.gate.proto.ProbeRecord;
import dev.koru.gate.state.Assignments;
import dev.koru.gate.state.Experiment;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.ProbeView;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.step.Decision;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * An experiment that confirms or clears an anomaly, by moving random cohorts between the two models period after period.
 * A subclass sets the length of the periods and scores them.
 */
public abstract sealed class Probe implements ProbeView permits IncidentProbe, DenseProbe {
    public static final String KEY_PREFIX = "probe/";

    static final long TIMEOUT_MILLIS = Duration.ofDays(1).toMillis();

    private static final long REDRAW_INTERVAL_MILLIS = 60_000;
    private static final long READMISSION_INTERVAL_MILLIS = 1000;

    /** A period waits this long for the data of a partition, and is then discarded. */
    private static final long STALE_DATA_TIMEOUT_MILLIS = 60_000;

    enum Outcome {
        OPEN,
        HARM,
        CLEAR,
        UNDECIDED
    }

    final RolloutContext context;
    public final ProbeRecord.Builder state;
    final Experiment experiment;
    private final int number;
    private long staleSinceMillis = Long.MAX_VALUE;
    private long nextReadmissionMillis;

    Probe(RolloutContext context, int number, ProbeRecord.Builder state) {
        this.context = context;
        this.number = number;
        this.state = state;
        experiment = new Experiment(KEY_PREFIX + number, context.observations, context.records);
    }

    static Probe fromRecord(RolloutContext context, int number, ProbeRecord.Builder state) {
        return context.layout.isDense(state.getMetric())
                ? new DenseProbe(context, number, state)
                : new IncidentProbe(context, number, state);
    }

    /** Assigns the arms of the first period. */
    abstract void startFirstPeriod(Decision decision);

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

    /** Notes when the robots have switched, on every replica, so that a new leader does not repeat the washout. */
    public void observeSwitches() {}

    /** Returns whether {@code anomaly} may take its cohorts from this probe. */
    abstract boolean yieldsTo(Finding anomaly);

    @Override
    public boolean yieldsToLocalFloods() {
        return false;
    }

    /** Returns whether the detectors keep the other incident metrics of its cohorts, and their anomalies may take those from it. */
    boolean yieldsToOtherIncidents() {
        return state.getStartedByStops()
                || context.layout.isDense(state.getMetric())
                || (context.layout.isPooled(state.getScope()) && context.layout.isAvailability(state.getMetric()));
    }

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

    /** Takes back the cohorts that a later rollout took and has returned to the suspected model. */
    private void readmitCohorts(Decision decision) {
        if (context.getTimeMillis() < nextReadmissionMillis) {
            return;
        }
        nextReadmissionMillis = context.getTimeMillis() + READMISSION_INTERVAL_MILLIS;
        for (int index = 0; index < state.getCohortsCount(); index++) {
            int cohort = state.getCohorts(index);
            if (!context.assignments.isOnCandidate(cohort) || context.assignments.isProbed(cohort)) {
                continue;
            }
            boolean keepsCandidate = index >= getSampleSize() || !decision.canRedraw(cohort);
            if (!keepsCandidate && state.getPeriodMillis() == 0) {
                // A FloodReversal would take a recorded switch for the end of its return.
                context.assignments.resumeOldArm(cohort);
            } else {
                context.assignments.setProbeArm(cohort, Assignments.Arm.ofModel(keepsCandidate));
            }
        }
    }

    /** Returns whether later rollouts have taken all cohorts from the watch. Their rollback would return them. */
    private boolean awaitsExcludedCohorts() {
        return context.stage.isPromoted()
                && streamCohorts().findAny().isEmpty()
                && state.getCohortsList().stream().anyMatch(context.assignments::isExcluded);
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

    public long getElapsedMillis() {
        return context.observations.getVerifiedMillisSince(
                state.getStartMillis(),
                state.hasStartUnverifiedMillis() ? state.getStartUnverifiedMillis() : Long.MAX_VALUE);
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

    /** Returns the probe's cohorts that have not left the rollout. */
    public IntStream streamCohorts() {
        return state.getCohortsList().stream().mapToInt(Integer::intValue).filter(context.assignments::isProbed);
    }

    @Override
    public IntStream streamSample() {
        return IntStream.range(0, getSampleSize()).map(state::getCohorts).filter(context.assignments::isProbed);
    }

    /** Removes the cohorts that pass {@code filter}, and returns them. They keep their arms. */
    int[] removeCohorts(IntPredicate filter) {
        int[] removed = streamCohorts().filter(filter).toArray();
        if (removed.length > 0) {
            int sampleSize = (int) streamSample().filter(filter.negate()).count();
            List<Integer> remaining =
                    streamCohorts().filter(filter.negate()).boxed().toList();
            state.clearCohorts().addAllCohorts(remaining).setSampleSize(state.getSampleSize() > 0 ? sampleSize : 0);
            saveState();
        }
        return removed;
    }

    int getSampleSize() {
        return state.getSampleSize() > 0 ? state.getSampleSize() : state.getCohortsCount();
    }

    /** Returns the harm test with the most evidence. */
    BetRecord getLeadingTest() {
        return Collections.max(
                state.getHarmTestsList(),
                Comparator.comparingDouble(test -> EProcess.computeProgress(test, state.getLevel())));
    }

    /** Returns a value that is positive if the e-value exceeds 1, and at least 1 if it is significant. */
    public double getHarmProgress() {
        return EProcess.computeProgress(getLeadingTest(), state.getLevel());
    }

    void saveState() {
        context.records.writeRecord(KEY_PREFIX + number, state.build());
    }

    void deleteState() {
        experiment.endPeriod();
        context.records.removeRecord(KEY_PREFIX + number);
    }

    @Override
    public long getStartMillis() {
        return state.getStartMillis();
    }
}
