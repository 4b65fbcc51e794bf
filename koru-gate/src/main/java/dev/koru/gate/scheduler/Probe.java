package dev.koru.gate.scheduler;

import dev.koru.gate.experiment.EProcess;
import dev.koru.gate.proto.BetRecord;
import dev.koru.gate.proto.ProbeRecord;
import dev.koru.gate.state.Assignments;
import dev.koru.gate.state.Experiment;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.ProbeView;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.step.Decision;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * An experiment that confirms or clears an anomaly, by moving random cohorts between the two models period after period.
 */
public abstract sealed class Probe implements ProbeView permits PeriodicProbe, SequentialProbe {
    public static final String KEY_PREFIX = "probe/";

    static final long TIMEOUT_MILLIS = Duration.ofDays(1).toMillis();

    private static final long READMISSION_INTERVAL_MILLIS = 1000;

    /** A period waits this long for the data of a partition, and is then discarded. */
    static final long STALE_DATA_TIMEOUT_MILLIS = 60_000;

    enum Outcome {
        OPEN,
        HARM,
        CLEAR,
        /** The probe continues with a part of its cohorts. */
        CLEAR_EXCEPT_HOLDOUT,
        UNDECIDED
    }

    final RolloutContext context;
    public final ProbeRecord.Builder state;
    final Experiment experiment;
    private final int number;
    private long nextReadmissionMillis;

    Probe(RolloutContext context, int number, ProbeRecord.Builder state) {
        this.context = context;
        this.number = number;
        this.state = state;
        experiment = new Experiment(KEY_PREFIX + number, context.observations, context.records);
    }

    /** Assigns the arms of the first period. */
    abstract void startFirstPeriod(Decision decision);

    /** Notes when the robots have switched, on every replica, so that a new leader does not repeat the washout. */
    public void observeSwitches() {}

    /** Runs the probe on the leader, until the result is not {@link Outcome#OPEN}. */
    abstract Outcome advanceProbe(Decision decision);

    /**
     * Returns whether {@code anomaly} may take its cohorts from this probe.
     *
     * @param dominant whether it shows clear harm that the metric of this probe does not explain
     */
    abstract boolean yieldsTo(Finding anomaly, boolean dominant);

    @Override
    public long getStartMillis() {
        return state.getStartMillis();
    }

    @Override
    public int getMetric() {
        return state.getMetric();
    }

    @Override
    public boolean yieldsToLocalFloods() {
        return false;
    }

    /** Takes back the cohorts that a later rollout took and has returned to the suspected model. */
    void readmitCohorts(Decision decision) {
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
    boolean awaitsExcludedCohorts() {
        return context.stage.isPromoted()
                && streamCohorts().findAny().isEmpty()
                && state.getCohortsList().stream().anyMatch(context.assignments::isExcluded);
    }

    public long getElapsedMillis() {
        return context.observations.getVerifiedMillisSince(
                state.getStartMillis(),
                state.hasStartUnverifiedMillis() ? state.getStartUnverifiedMillis() : Long.MAX_VALUE);
    }

    /** Returns the probe's cohorts that have not left the rollout. */
    public IntStream streamCohorts() {
        return state.getCohortsList().stream().mapToInt(Integer::intValue).filter(context.assignments::isProbed);
    }

    @Override
    public IntStream streamSample() {
        return IntStream.range(0, getSampleSize()).map(state::getCohorts).filter(context.assignments::isProbed);
    }

    /** Adds {@code cohort} to those that switch, on the old model. The caller saves the state. */
    void addCohort(int cohort) {
        context.assignments.setProbeArm(cohort, Assignments.Arm.OLD);
        context.setProbe(cohort, this);
        state.addCohorts(cohort);
        if (state.getSampleSize() > 0) {
            state.setCohorts(state.getCohortsCount() - 1, state.getCohorts(state.getSampleSize()))
                    .setCohorts(state.getSampleSize(), cohort)
                    .setSampleSize(state.getSampleSize() + 1);
        }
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

    /** Returns a sentence for operators. */
    String describeProgress() {
        return String.format(
                Locale.ROOT,
                "After %d periods, the exact test gives odds of harm of %s to 1, and a rollback needs %,.0f to 1.",
                state.getFinishedPeriodCount(),
                String.format(Locale.ROOT, getLogEValue() < Math.log(10) ? "%.2f" : "%,.0f", Math.exp(getLogEValue())),
                1 / state.getLevel());
    }

    void saveState() {
        context.records.writeRecord(KEY_PREFIX + number, state.build());
    }

    void deleteState() {
        experiment.endPeriod();
        context.records.removeRecord(KEY_PREFIX + number);
    }

    /** Returns the probe's share of the fleet's robots. */
    double computeRobotShare() {
        return (double) streamCohorts().map(context.layout::getRobotCount).sum()
                / context.layout
                        .streamCohorts()
                        .map(context.layout::getRobotCount)
                        .sum();
    }

    /** Returns whether the scope is a site that has most of the fleet's cohorts. */
    boolean isDominantSite() {
        int scope = state.getScope();
        return !context.layout.isPooled(scope)
                && !context.layout.isCohort(scope)
                && 2 * context.layout.getMembers(scope).length > context.layout.getCohortCount();
    }

    double getLogEValue() {
        return -getHarmProgress() * Math.log(state.getLevel());
    }
}
