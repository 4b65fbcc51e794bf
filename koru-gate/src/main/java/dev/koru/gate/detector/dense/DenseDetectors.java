package dev.koru.gate.detector.dense;

import dev.koru.count.CohortCounts;
import dev.koru.count.RobotGauge;
import dev.koru.gate.detector.Detector;
import dev.koru.gate.state.Assignments;
import dev.koru.gate.state.Assignments.Arm;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.ScopeMapping;
import dev.koru.protocol.BuiltInMetrics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Feeds the {@link DenseDetector}, the {@link DenseLevelDetector} and the {@link DenseSwitchCheck}s of each dense metric. */
public final class DenseDetectors extends Detector {
    private static final long INTERVAL_MILLIS = 10_000;
    private static final double MAX_PUBLICATION_DELAY_SECONDS = 4;
    private static final double MIN_SWITCHED_SHARE = 0.8;

    private final DenseDetector[] detectors;
    private final DenseLevelDetector[] levelDetectors;
    /** The model that each cohort has settled on; {@link Arm#NONE} during a probe, a switch or a washout. */
    private final Arm[] arms;

    private final BitSet changedCohorts = new BitSet();
    private final double[] reportedSeconds;
    private final List<DenseSwitchCheck> switchChecks = new ArrayList<>();
    private int stageIndex = -1;
    private double intervalStartSeconds;
    private long nextIntervalMillis;
    private long nextWindowMillis;

    public DenseDetectors(RolloutContext context) {
        super(context);
        detectors = Arrays.stream(layout.listDenseMetrics())
                .mapToObj(metric -> new DenseDetector(context, this::reportFinding, metric))
                .toArray(DenseDetector[]::new);
        levelDetectors = Arrays.stream(layout.listDenseMetrics())
                .mapToObj(metric -> new DenseLevelDetector(context, this::reportFinding, metric))
                .toArray(DenseLevelDetector[]::new);
        arms = new Arm[layout.getCohortCount()];
        reportedSeconds = new double[arms.length];
        Arrays.fill(arms, Arm.NONE);
        changedCohorts.set(0, arms.length);
    }

    /** The other detectors look back for minutes only. */
    public void inheritScores(DenseDetectors previous, ScopeMapping mapping) {
        nextWindowMillis = previous.nextWindowMillis;
        for (int index = 0; index < levelDetectors.length; index++) {
            levelDetectors[index].inheritScores(previous.levelDetectors[index], mapping);
        }
    }

    /** Must be called when a cohort's assignment or its reporting robots change. */
    public void markChanged(int cohort) {
        changedCohorts.set(cohort);
    }

    @Override
    protected void runDueTests() {
        if (context.getTimeMillis() < nextIntervalMillis) {
            return;
        }
        nextIntervalMillis = (context.getTimeMillis() / INTERVAL_MILLIS + 1) * INTERVAL_MILLIS;
        if (stageIndex != context.stage.getIndex()) {
            stageIndex = context.stage.getIndex();
            startSwitchChecks();
        }
        for (int cohort = changedCohorts.nextSetBit(0); cohort >= 0; cohort = changedCohorts.nextSetBit(cohort + 1)) {
            arms[cohort] = findSettledArm(cohort);
            changedCohorts.set(cohort, context.assignments.isInWashout(cohort));
        }
        switchChecks.removeIf(check -> check.runIfDue(arms));
        Arm[] timelyArms = excludeBacklogs();
        for (DenseDetector detector : detectors) {
            detector.finishInterval(timelyArms);
        }
        if (context.getTimeMillis() >= nextWindowMillis) {
            nextWindowMillis = context.getTimeMillis() + DenseLevelDetector.WINDOW_MILLIS;
            for (DenseLevelDetector detector : levelDetectors) {
                detector.finishWindow(arms);
            }
        }
    }

    private void startSwitchChecks() {
        // A gate that starts in the middle of a stage has missed its switches. A narrow stage needs its few canaries
        // for its own tests.
        if (context.stage.getElapsedMillis() > 2 * INTERVAL_MILLIS
                || context.stage.getSchedule().isNarrow()) {
            return;
        }
        Arm[] previousArms = arms.clone();
        Arrays.stream(layout.listDenseMetrics())
                .forEach(metric ->
                        switchChecks.add(new DenseSwitchCheck(context, this::reportFinding, metric, previousArms)));
    }

    /** Returns the arms without the cohorts that have just reported a backlog, which would outweigh the interval's own data. */
    private Arm[] excludeBacklogs() {
        double maxSeconds = context.getTimeSeconds() - intervalStartSeconds + MAX_PUBLICATION_DELAY_SECONDS;
        intervalStartSeconds = context.getTimeSeconds();
        Arm[] timelyArms = arms.clone();
        for (int cohort = 0; cohort < arms.length; cohort++) {
            double seconds = context.observations.getSums(cohort).getDenominator(BuiltInMetrics.WORKING_SHARE);
            if (seconds - reportedSeconds[cohort] > maxSeconds * layout.getRobotCount(cohort)) {
                timelyArms[cohort] = Arm.NONE;
            }
            reportedSeconds[cohort] = seconds;
        }
        return timelyArms;
    }

    private Arm findSettledArm(int cohort) {
        Assignments assignments = context.assignments;
        if (assignments.isProbed(cohort) || assignments.isInWashout(cohort)) {
            return Arm.NONE;
        }
        if (!assignments.isOnCandidate(cohort)) {
            return Arm.OLD;
        }
        CohortCounts counts = context.observations.getCohort(cohort);
        return context.observations.getCandidate(cohort).getRobotCount(RobotGauge.REPORTING)
                        >= MIN_SWITCHED_SHARE * counts.getRobotCount(RobotGauge.REPORTING)
                ? Arm.CANDIDATE
                : Arm.NONE;
    }
}
