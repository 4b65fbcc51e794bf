package dev.koru.gate.detector.dense;

import dev.koru.count.RobotGauge;
import dev.koru.gate.design.ErrorBudget;
import dev.koru.gate.design.Tolerances;
import dev.koru.gate.detector.Detector;
import dev.koru.gate.experiment.DenseArms;
import dev.koru.gate.experiment.Draw;
import dev.koru.gate.experiment.Observations.Field;
import dev.koru.gate.experiment.Origin;
import dev.koru.gate.experiment.Period;
import dev.koru.gate.experiment.RankSample;
import dev.koru.gate.experiment.RareValues;
import dev.koru.gate.experiment.UnrankedValues;
import dev.koru.gate.state.Experiment;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.ProbedMetrics;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.StageState;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The looks at dense metrics in a narrow stage: at growing intervals, one test of harm on everything since the switch, and
 * one that the harm is within the limit. Wider stages have none, because their controls take over the work that the
 * canaries lose, which exaggerates a tolerated loss.
 */
public final class DenseInterimTests extends Detector {
    private static final double FIRST_LOOK_MILLIS = 10_000;
    private static final double LOOK_GROWTH = 1.5;
    private static final int LOOK_COUNT = 15;
    private static final long PROBE_CHECK_INTERVAL_MILLIS = 2000;

    /** After the last look, the limits of canaries that have yet to work are tested at this interval. */
    private static final long LATE_LOOK_INTERVAL_MILLIS = 60_000;

    /** The canaries' time counts in full if this share of their usual robots work. */
    private static final double MIN_WORKING_SHARE = 0.5;

    /** A robot that already reports the candidate may need this long to resume its work. */
    public static final double SWITCH_PAUSE_SECONDS = 12;

    /** Below this, a short soak does not end the test of a working share that is clearly beyond its limit. */
    private static final double MIN_DECISIVE_PAUSE_FACTOR = 0.9;

    private static final double MIN_COMPARABLE_WORK_RATIO = 0.8;
    private static final double MAX_LOST_CONTROL_SHARE = 0.1;

    /** With fewer canaries, a draw can hardly certify anything, and the estimate decides whether to probe. */
    private static final int MIN_CERTIFIED_CANARY_COUNT = 8;

    /** After this long, drift outweighs what further counting adds. */
    private static final long CERTIFICATION_TIMEOUT_MILLIS = 300_000;

    /** Until the canaries have this many events, counting adds more than drift does, however long it takes. */
    private static final double RARE_EVENT_COUNT = 50;

    /** An early probe needs a change of this many standard deviations of a Poisson count. */
    private static final double MIN_SUSPICIOUS_DEVIATION = 4;

    /** A break lasts minutes, so a robot's working share is as precise as this many events, however many seconds it has. */
    private static final double EVENTS_PER_WORKING_ROBOT = 5;

    private final Set<Integer> passedMetrics = new TreeSet<>();

    /** The metrics that were beyond their limits at the last look. They hold the stage until a probe has tested them. */
    private final BitSet suspectedMetrics = new BitSet();

    /** The rarely measured values that had too few values at the last look. */
    private final BitSet openRareMetrics = new BitSet();

    /** The rarely measured values that were beyond their limits at the last look. A probe cannot decide them. */
    private final BitSet exceededRareMetrics = new BitSet();

    /** The values without a baseline that were beyond their limits at the last look. A probe decides them if they are frequent. */
    private final BitSet exceededUnrankedMetrics = new BitSet();

    private @Nullable Origin lookedOrigin;
    private int lookCount;
    private boolean canaryProbed;
    private long nextProbeCheckMillis;
    private long lastLookMillis;

    /** The cohorts of the draw that no partition had published at the last look. */
    private long unpublishedCount;

    /** The result of {@link #computeWorkedMillis} at the last look. */
    private long workedMillis;

    public DenseInterimTests(RolloutContext context) {
        super(context);
    }

    @Override
    protected void runDueTests() {
        Experiment experiment = context.stage.getExperiment();
        Origin origin = experiment.findDenseOrigin();
        if (!Objects.equals(origin, lookedOrigin)) {
            lookedOrigin = origin;
            lookCount = 0;
            unpublishedCount = 0;
            workedMillis = 0;
            passedMetrics.clear();
            suspectedMetrics.clear();
            openRareMetrics.clear();
            exceededRareMetrics.clear();
            exceededUnrankedMetrics.clear();
            canaryProbed = false;
        }
        if (origin != null
                && lookCount < LOOK_COUNT
                && !canaryProbed
                && context.getTimeMillis() >= nextProbeCheckMillis) {
            nextProbeCheckMillis = context.getTimeMillis() + PROBE_CHECK_INTERVAL_MILLIS;
            canaryProbed =
                    experiment.getPeriod().getDraw().streamCanaryCohorts().anyMatch(context.assignments::isProbed);
        }
        if (origin == null) {
            return;
        }
        boolean late = !isLookDue(origin);
        if (late && !isLateLookDue()) {
            return;
        }
        runLook(experiment, origin, late);
    }

    private void runLook(Experiment experiment, Origin origin, boolean late) {
        lastLookMillis = context.getTimeMillis();
        unpublishedCount = countUnpublishedCohorts(experiment);
        workedMillis = computeWorkedMillis(experiment.getPeriod(), origin);
        while (isLookDue(origin)) {
            lookCount++;
        }
        boolean paused = hasRecentPause(experiment.getPeriod(), origin);
        for (int metric : layout.listDenseMetrics()) {
            suspectedMetrics.clear(metric);
            boolean ranked = false;
            // A shorter exposure lowers a cohort's rank by itself, because more of its counts are 0.
            boolean comparable = !paused || layout.getMetricId(metric) == BuiltInMetrics.WORKING_SHARE;
            if (comparable
                    && experiment.getPeriod().hasCanaryBaseline(metric)
                    && computePauseFactor(origin, metric) > 0) {
                RankSample sample = new RankSample(
                        experiment.getPeriod(), origin, metric, cohort -> !context.assignments.isExcluded(cohort));
                RandomGenerator random = context.createLookRandom(origin.getTimeMillis() + lookCount, 0, metric);
                // The looks have spent the error budget.
                if (!late) {
                    testHarm(experiment, sample, metric, computePauseFactor(origin, metric), random);
                }
                testLimit(experiment, sample, metric, origin, random);
                ranked = canJudge(sample);
            }
            if (layout.getMetric(metric).getKind() == MetricDefinition.Kind.KIND_VALUES) {
                testUnrankedValues(experiment, origin, metric, ranked);
            }
        }
    }

    private void testUnrankedValues(Experiment experiment, Origin origin, int metric, boolean ranked) {
        double limit = Tolerances.getLimitRatio(layout.getMetric(metric), context.stage.getIndex() == 0);
        IntPredicate tested = cohort -> !context.assignments.isExcluded(cohort);
        OptionalDouble ratio = UnrankedValues.findExcessRatio(experiment.getPeriod(), origin, metric, limit, tested);
        openRareMetrics.clear(metric);
        exceededRareMetrics.clear(metric);
        exceededUnrankedMetrics.set(metric, ratio.isPresent());
        if (!ranked && ratio.isEmpty() && layout.getMetricId(metric) != BuiltInMetrics.WORKING_SHARE) {
            RareValues values = new RareValues(experiment.getPeriod(), origin, metric, tested);
            ratio = workedMillis >= getTimeoutMillis() ? values.findExcessRatio(limit) : ratio;
            openRareMetrics.set(metric, values.awaitsValues(context.getTimeMillis() - origin.getTimeMillis()));
            exceededRareMetrics.set(metric, ratio.isPresent());
        }
        ratio.ifPresent(excessRatio -> raiseAnomaly(experiment, metric, excessRatio));
    }

    private void raiseAnomaly(Experiment experiment, int metric, double ratio) {
        suspectedMetrics.set(metric);
        reportFinding(
                new Finding(Evidence.Rule.RULE_DETECTOR, layout.getFleetScope(), metric, ratio, 1, experiment, ""));
    }

    /** Starts the stage's counting, and saves which metrics have passed. */
    public void saveProgress() {
        StageState stage = context.stage;
        if (hasLooks() && stage.getExperiment().findDenseOrigin() == null) {
            stage.getExperiment().awaitDenseOrigin(stage.hasLostCanary(context.assignments), 0);
        }
        repeatIncompleteLook(stage.getExperiment());
        for (int metric : suspectedMetrics.stream().toArray()) {
            if (ProbedMetrics.isProbed(context, metric)) {
                passedMetrics.add(metric);
                suspectedMetrics.clear(metric);
            }
        }
        if (!stage.getRecord().getPassedDenseMetricsList().containsAll(passedMetrics)) {
            passedMetrics.addAll(stage.getRecord().getPassedDenseMetricsList());
            stage.setRecord(
                    stage.getRecord().toBuilder().clearPassedDenseMetrics().addAllPassedDenseMetrics(passedMetrics));
        }
    }

    /** After a restart, a look can precede the counts of some partitions. It then passes nothing. */
    private void repeatIncompleteLook(Experiment experiment) {
        Origin origin = experiment.findDenseOrigin();
        if (origin != null && unpublishedCount > 0 && countUnpublishedCohorts(experiment) < unpublishedCount) {
            passedMetrics.retainAll(context.stage.getRecord().getPassedDenseMetricsList());
            runLook(experiment, origin, true);
        }
    }

    private long countUnpublishedCohorts(Experiment experiment) {
        return Arrays.stream(experiment.getPeriod().getDraw().getCohorts())
                .filter(cohort -> !context.observations.getCohort(cohort).isPublished())
                .count();
    }

    /** Returns the metrics for whose data the stage still waits. */
    public IntStream streamPendingMetrics() {
        return Arrays.stream(layout.listDenseMetrics())
                .filter(metric -> hasLooks() && !exceededRareMetrics.get(metric) && isPending(metric));
    }

    /** Returns the metrics that hold the stage for as long as the canaries' values are beyond their limits. */
    public IntStream streamExceededMetrics() {
        return Arrays.stream(layout.listDenseMetrics())
                .filter(metric -> hasLooks()
                        && (exceededRareMetrics.get(metric)
                                || (exceededUnrankedMetrics.get(metric)
                                        && ProbedMetrics.isUndecided(context, metric))));
    }

    private boolean isPending(int metric) {
        if (suspectedMetrics.get(metric) || openRareMetrics.get(metric)) {
            return true;
        }
        if (context.stage.getExperiment().getPeriod().hasCanaryBaseline(metric)) {
            return !context.stage.getRecord().getPassedDenseMetricsList().contains(metric);
        }
        // Whether the canaries send a value that they never sent before is known once a look has seen them work.
        return (double) workedMillis < FIRST_LOOK_MILLIS
                && layout.getMetric(metric).getKind() == MetricDefinition.Kind.KIND_VALUES;
    }

    /** Returns the working share, relative to the usual one, of a robot that only paused after its switch; 1 for other metrics. */
    private double computePauseFactor(Origin origin, int metric) {
        if (layout.getMetricId(metric) != BuiltInMetrics.WORKING_SHARE) {
            return 1;
        }
        // Sums arrive in batches, so they can cover less than the elapsed time.
        Draw draw = context.stage.getExperiment().getPeriod().getDraw();
        double reportedSeconds = IntStream.range(0, draw.getDrawnCount())
                .filter(draw::isCanary)
                .mapToDouble(row -> origin.getIncrease(Field.DENOMINATOR, metric, row))
                .sum();
        double robotCount = draw.streamCanaryCohorts()
                .map(cohort -> context.observations.getCohort(cohort).getRobotCount(RobotGauge.REPORTING))
                .sum();
        return reportedSeconds > 0 ? 1 - SWITCH_PAUSE_SECONDS * robotCount / reportedSeconds : 1;
    }

    /** Returns whether the canaries have worked much less than the controls, and a pause after their switch can explain that. */
    private boolean hasRecentPause(Period period, Origin origin) {
        return (double) (context.getTimeMillis() - origin.getTimeMillis()) * (1 - MIN_COMPARABLE_WORK_RATIO)
                        < 1000 * SWITCH_PAUSE_SECONDS
                && computeWorkPerRobot(period, origin, true)
                        < MIN_COMPARABLE_WORK_RATIO * computeWorkPerRobot(period, origin, false);
    }

    /** Returns an arm's working seconds since {@code origin}, per robot that worked at the draw. */
    private static double computeWorkPerRobot(Period period, Origin origin, boolean canary) {
        int[] rows = IntStream.range(0, period.getDraw().getDrawnCount())
                .filter(row -> period.getDraw().isCanary(row) == canary)
                .toArray();
        return Arrays.stream(rows).mapToDouble(origin::getWorkingSeconds).sum()
                / Math.max(
                        1,
                        Arrays.stream(rows).mapToDouble(period::getWorkingCount).sum());
    }

    private boolean hasLooks() {
        return context.stage.getSchedule().isNarrow()
                && !context.stage.isSwapping()
                && context.stage.getExperiment().isDrawn();
    }

    private boolean isLateLookDue() {
        return lookCount == LOOK_COUNT
                && context.getTimeMillis() - lastLookMillis >= LATE_LOOK_INTERVAL_MILLIS
                && IntStream.concat(streamPendingMetrics(), streamExceededMetrics())
                        .findAny()
                        .isPresent();
    }

    /** Returns the time since {@code origin}, without that in which the canaries were idle. */
    private long computeWorkedMillis(Period period, Origin origin) {
        Draw draw = period.getDraw();
        double seconds = IntStream.range(0, draw.getDrawnCount())
                .filter(draw::isCanary)
                .mapToDouble(origin::getWorkingSeconds)
                .sum();
        double robotCount = draw.streamCanaryCohorts()
                .mapToDouble(cohort -> Math.max(
                        context.observations.getUsualWorkingCount(cohort),
                        context.observations.getWorkingCount(cohort)))
                .sum();
        return Math.min(
                context.getTimeMillis() - origin.getTimeMillis(),
                Math.round(1000 * seconds / Math.max(1, MIN_WORKING_SHARE * robotCount)));
    }

    private boolean isLookDue(Origin origin) {
        return lookCount < LOOK_COUNT
                && (double) (context.getTimeMillis() - origin.getTimeMillis())
                        >= FIRST_LOOK_MILLIS * Math.pow(LOOK_GROWTH, lookCount);
    }

    private void testHarm(
            Experiment experiment, RankSample sample, int metric, double pauseFactor, RandomGenerator random) {
        if (!canJudge(sample)
                || context.stage.getRecord().getUndrawn()
                || hasLostControls(experiment.getPeriod().getDraw())) {
            return;
        }
        // Each switch of a probe can add a pause, and pauseFactor allows for one.
        if (canaryProbed && layout.getMetricId(metric) == BuiltInMetrics.WORKING_SHARE) {
            return;
        }
        Draw draw = experiment.getPeriod().getDraw();
        int[] scores =
                sample.computeScores(pauseFactor * Tolerances.getToleratedRatio(layout.getMetric(metric)), 1, random);
        int[] canaryRows =
                IntStream.range(0, draw.getDrawnCount()).filter(draw::isCanary).toArray();
        for (int scope : layout.listPooledScopes()) {
            IntUnaryOperator memberScore = row -> layout.isMember(draw.getCohorts()[row], scope) ? scores[row] : 0;
            int[] canaryScores = Arrays.stream(canaryRows)
                    .map(memberScore)
                    .filter(score -> score != 0)
                    .toArray();
            // Skipping a look that is far from significant saves most of the time.
            if (Arrays.stream(canaryScores).sum() > 2 * RankSample.SCORE_DEVIATION * Math.sqrt(canaryScores.length)
                    && draw.computeUpperTail(IntStream.range(0, scores.length)
                                    .map(memberScore)
                                    .toArray())
                            <= getLevel(scope, metric)) {
                reportFinding(Finding.ofExperiment(Evidence.Rule.RULE_LOOK, scope, metric, experiment));
                return;
            }
        }
    }

    private static boolean canJudge(RankSample sample) {
        return sample.hasEnoughEvents() || sample.hasEnoughPooledEvents();
    }

    /** Another rollout takes controls but no canaries, so the cohorts that remain reveal the draw. */
    private boolean hasLostControls(Draw draw) {
        return IntStream.range(0, draw.getDrawnCount())
                        .filter(row -> !draw.isCanary(row))
                        .map(row -> context.assignments.isExcluded(draw.getCohorts()[row]) ? 1 : 0)
                        .average()
                        .orElse(0)
                > MAX_LOST_CONTROL_SHARE;
    }

    private long getTimeoutMillis() {
        return Math.min(
                CERTIFICATION_TIMEOUT_MILLIS, context.stage.getSchedule().getSoakMillis() / 2);
    }

    private double getLevel(int scope, int metric) {
        return context.budget.getLookLevel(context.stage.getIndex(), scope, metric) / LOOK_COUNT;
    }

    private void testLimit(
            Experiment experiment, RankSample sample, int metric, Origin origin, RandomGenerator random) {
        long elapsedMillis = layout.getMetricId(metric) == BuiltInMetrics.WORKING_SHARE
                ? context.getTimeMillis() - origin.getTimeMillis()
                : workedMillis;
        int fleet = layout.getFleetScope();
        MetricDefinition definition = layout.getMetric(metric);
        boolean timedOut = elapsedMillis >= getTimeoutMillis();
        if (!canJudge(sample)) {
            if (timedOut) {
                passedMetrics.add(metric);
            }
            return;
        }
        double pauseFactor = computePauseFactor(origin, metric);
        double limit = Tolerances.getLimitRatio(definition, context.stage.getIndex() == 0);
        double tolerated = pauseFactor * Tolerances.getToleratedRatio(definition);
        double ratio = DenseArms.estimateRatio(sample.sumArm(true), sample.sumArm(false))
                .orElse(1);
        // 0 at the tolerated ratio, and 1 at the limit. A pause may excuse a loss, but a model need not have paused, so
        // certification makes no such allowance.
        double severity = (ratio - tolerated) / (pauseFactor * limit - tolerated);
        boolean withinLimit = Tolerances.getHarmSign(definition) * (ratio - limit) < 0;
        int canaryCount = sample.countCohorts(true);
        boolean passed = passedMetrics.contains(metric);
        boolean certifiable = canaryCount >= MIN_CERTIFIED_CANARY_COUNT
                && !context.stage.getRecord().getUndrawn();
        boolean certified = passed
                || (certifiable
                        ? experiment.getPeriod().getDraw().computeUpperTail(sample.computeScores(limit, -1, random))
                                <= ErrorBudget.CERTIFICATION_LEVEL / LOOK_COUNT
                        : withinLimit);
        double eventCount = countIndependentEvents(experiment.getPeriod(), sample, definition);
        double deviation = Math.abs(ratio - tolerated) * Math.sqrt(eventCount);
        // With few cohorts, even the most extreme draw is too likely to prove harm.
        boolean provable = certifiable
                && canaryCount * Math.log1p((double) sample.countCohorts(false) / canaryCount)
                        > -1.2 * Math.log(getLevel(fleet, metric));
        // The working share of a few canaries is never precise enough for an early probe.
        boolean doubtful =
                (certifiable ? severity > 0.5 : severity > 1 && definition.getId() == BuiltInMetrics.WORKING_SHARE)
                        && 2 * Math.abs(ratio - Tolerances.getToleratedRatio(definition)) * Math.sqrt(eventCount)
                                >= MIN_SUSPICIOUS_DEVIATION;
        boolean suspected = (!provable
                        && severity > 1
                        && deviation >= MIN_SUSPICIOUS_DEVIATION
                        && (!passed || elapsedMillis < CERTIFICATION_TIMEOUT_MILLIS || eventCount < RARE_EVENT_COUNT))
                || (timedOut && !certified && doubtful);
        if (suspected) {
            raiseAnomaly(experiment, metric, ratio);
        }
        boolean mayBePause = pauseFactor < MIN_DECISIVE_PAUSE_FACTOR
                && elapsedMillis < CERTIFICATION_TIMEOUT_MILLIS
                && 2 * (limit - ratio) * Math.sqrt(eventCount) >= MIN_SUSPICIOUS_DEVIATION;
        if (!suspected && (certified || (timedOut && !mayBePause))) {
            passedMetrics.add(metric);
        }
    }

    private static double countIndependentEvents(Period period, RankSample sample, MetricDefinition definition) {
        if (definition.getId() != BuiltInMetrics.WORKING_SHARE) {
            return DenseArms.describeArm(definition, sample.sumArm(true)).getExpectedCount();
        }
        return EVENTS_PER_WORKING_ROBOT
                * IntStream.range(0, period.getDraw().getDrawnCount())
                        .filter(period.getDraw()::isCanary)
                        .mapToDouble(period::getWorkingCount)
                        .sum();
    }
}
