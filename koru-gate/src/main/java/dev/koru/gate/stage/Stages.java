package dev.koru.gate.stage;

import dev.koru.count.history.FleetHistory;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.StageSchedule;
import dev.koru.gate.experiment.Draw;
import dev.koru.gate.proto.StageRecord;
import dev.koru.gate.scheduler.ExperimentScheduler;
import dev.koru.gate.state.Assignments;
import dev.koru.gate.state.Conditions;
import dev.koru.gate.state.Experiment;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.StageState;
import dev.koru.gate.step.Decision;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Begins stages. Each adds canaries in one draw, and earlier canaries stay. */
public final class Stages {
    /** The first stage draws from this share of each task's cohorts, those with the most events per robot. */
    private static final double FIRST_STAGE_POOL_SHARE = 0.75;

    /** First stages of up to this share avoid each other's canaries. A wider one would be a large part of the other's controls. */
    private static final double MAX_AVOIDING_SHARE = 1.0 / 16;

    /** Looks have windows up to this length even in a short stage, because an operator may keep it for longer. */
    private static final long MIN_LONGEST_WINDOW_MILLIS = 600_000;

    private final RolloutContext context;
    private final Layout layout;
    private final Assignments assignments;
    private final StageState stage;
    private final ExperimentScheduler scheduler;

    public Stages(RolloutContext context, ExperimentScheduler scheduler) {
        this.context = context;
        this.scheduler = scheduler;
        layout = context.layout;
        assignments = context.assignments;
        stage = context.stage;
    }

    /** Returns whether the next stage can begin without assigning the candidate at a frozen site. */
    public boolean isClearOfFreezes(Conditions conditions) {
        if (stage.getSchedule().isLast() || conditions.frozenSiteIds().isEmpty()) {
            return true;
        }
        StageSchedule next = new StageSchedule(layout, stage.getIndex() + 1);
        IntPredicate frozen = cohort -> conditions.isFrozen(layout, cohort);
        long frozenCount = streamDrawable(next).filter(frozen).count();
        return layout.streamCohorts().filter(frozen).noneMatch(assignments::isSwapped)
                && streamControls().filter(frozen).noneMatch(cohort -> isAddedWithoutDraw(next, cohort))
                && (frozenCount == 0 || streamDrawable(next).count() - frozenCount >= 2L * countMissingCanaries(next));
    }

    /** In shadow mode the gate switches nothing, and a pilot stage has only its own sites or labels. */
    public boolean allowsRedraw() {
        StageSchedule schedule = stage.getSchedule();
        return !layout.getSpec().getShadow()
                && !schedule.isFilledByPilots()
                && (schedule.getPoolSize() == layout.getCohortCount()
                        || streamControls(schedule).anyMatch(this::hasRobots));
    }

    /**
     * Returns whether the stage must draw again, because other rollouts have taken its canaries or they do not work. A stage
     * whose canaries the gate itself reverted waits for an operator instead.
     */
    public boolean needsNewCanaries(Decision decision) {
        return !decision.getConditions().paused()
                && allowsRedraw()
                && (areCanariesIdle() || new Holds(context).hasLostAllCanaries())
                && scheduler.getProbes().stream()
                        .allMatch(probe -> probe.streamCohorts().findAny().isEmpty())
                && streamControls().anyMatch(this::hasRobots)
                && !needsLastControl()
                && streamControls(stage.getSchedule()).noneMatch(decision::isFrozen);
    }

    /** Returns whether an import has emptied the canaries, and their replacement would leave no control to compare with. */
    public boolean needsLastControl() {
        return streamControls().filter(this::hasRobots).count() == 1
                && layout.streamCohorts()
                        .anyMatch(cohort -> assignments.isCanary(cohort) && assignments.isEligible(cohort))
                && new Holds(context).hasLostAllCanaries();
    }

    /** Returns whether a narrow stage still lacks working time a day after its planned end, while the fleet works. */
    private boolean areCanariesIdle() {
        return stage.getSchedule().isNarrow()
                && stage.getSchedule().getStage().getPilotSiteIdsCount() == 0
                && stage.getElapsedMillis() > stage.getRecord().getPeriodMillis() + FleetHistory.DAY_MILLIS
                && scheduler.getProbes().isEmpty()
                && layout.streamCohorts().noneMatch(assignments::isRevertedByGate)
                && context.observations.isFleetWorking()
                && new Holds(context).isWorkMissing();
    }

    /** Begins the next stage, or the current one anew, and returns the cohorts that it adds. */
    public int[] beginStage(int stageIndex, Decision decision) {
        StageSchedule schedule = new StageSchedule(layout, stageIndex);
        int[] controls = streamControls().toArray();
        int[] undrawn = Arrays.stream(controls)
                .filter(cohort -> isAddedWithoutDraw(schedule, cohort))
                .toArray();
        scheduler.joinProbes(undrawn, decision);
        Arrays.stream(undrawn).forEach(scheduler::addCanary);
        // A repeated draw that adds no robot would be repeated without end.
        IntPredicate usable = stageIndex == stage.getIndex() ? this::hasRobots : cohort -> true;
        Optional<Draw> draw = drawCanaries(schedule, stageIndex, usable, decision);
        if (stage.getRecord().getUndrawn()) {
            stage.getDraws().get(stage.getIndex()).endPeriod();
        }
        startStage(stageIndex, draw);
        if (draw.isEmpty() && undrawn.length > 0 && !schedule.isLast()) {
            comparePilots(undrawn);
        }
        draw.ifPresent(drawn -> drawn.streamCanaryCohorts().forEach(scheduler::addCanary));
        if (layout.streamCohorts()
                .filter(usable)
                .noneMatch(cohort -> assignments.isCanary(cohort) && assignments.isEligible(cohort))) {
            streamControls(schedule)
                    .filter(usable)
                    .boxed()
                    .min(Comparator.comparing(decision::isFrozen))
                    .ifPresent(scheduler::addCanary);
        }
        scheduler.clearSwapArms(layout.streamCohorts());
        return Arrays.stream(controls).filter(assignments::isCanary).toArray();
    }

    /**
     * Restarts a stage whose canaries this gate did not draw. They are tested as if each had been drawn from a block of its
     * neighbors, which is exact only if they were chosen uniformly.
     */
    public void adoptStage(int stageIndex) {
        stage.getDraws().forEach(Experiment::endPeriod);
        startStage(
                stageIndex,
                new StageSchedule(layout, stageIndex).isLast()
                        ? Optional.empty()
                        : Draw.fromCanaries(
                                layout.streamCohorts()
                                        .filter(assignments::isEligible)
                                        .toArray(),
                                assignments::isCanary));
    }

    /** Starts a period with the controls as the other arm, for the tests that hold or probe. The exact tests skip it. */
    private void comparePilots(int[] pilots) {
        Draw.fromCanaries(
                        IntStream.concat(Arrays.stream(pilots), streamControls())
                                .sorted()
                                .toArray(),
                        assignments::isCanary)
                .ifPresent(comparison -> {
                    stage.setRecord(stage.getRecord().toBuilder().setUndrawn(true));
                    stage.getExperiment().startPeriod(context.createStagePeriod(comparison, context.offsets::getRate));
                });
    }

    public void promoteCandidate() {
        stage.getDraws().forEach(Experiment::endPeriod);
        stage.setRecord(stage.getRecord().toBuilder()
                .setPromotionMillis(context.getTimeMillis())
                .setPromotionUnverifiedMillis(context.observations.getUnverifiedMillis())
                .setPromotionSkippedMillis(context.observations.getSkippedMillis()));
    }

    private void startStage(int stageIndex, Optional<Draw> draw) {
        StageSchedule schedule = new StageSchedule(layout, stageIndex);
        double[] workingCounts = context.estimateWorkingCounts();
        long periodMillis = schedule.computePeriodMillis(context.baselines, workingCounts);
        StageRecord.Builder record = StageRecord.newBuilder()
                .setStageIndex(stageIndex)
                .setStartMillis(context.getTimeMillis())
                .setRolloutStartMillis(
                        stage.getIndex() < 0
                                ? context.getTimeMillis()
                                : stage.getRecord().getRolloutStartMillis())
                .setStartSkippedMillis(
                        stage.getIndex() < 0
                                ? context.observations.getSkippedMillis()
                                : stage.getRecord().getStartSkippedMillis())
                .setStartUnverifiedMillis(context.observations.getUnverifiedMillis())
                .setPeriodMillis(periodMillis)
                .addAllLongestWindowMillis(stage.getRecord().getLongestWindowMillisList());
        while (record.getLongestWindowMillisCount() <= stageIndex) {
            record.addLongestWindowMillis(Math.max(
                    MIN_LONGEST_WINDOW_MILLIS,
                    periodMillis * (schedule.isCertifying() ? schedule.getFixedPeriodCount() : 1)));
        }
        record.addAllCertifications(StageTests.createCertifications(schedule, context.baselines, workingCounts));
        schedule.streamCertifiedMetrics()
                .filter(metric -> !schedule.hasEvents(context.baselines, layout.getFleetScope(), metric))
                .forEach(record::addEventlessMetrics);
        int[] canaries = IntStream.concat(
                        layout.streamCohorts().filter(assignments::isCanary),
                        draw.stream().flatMapToInt(Draw::streamCanaryCohorts))
                .distinct()
                .toArray();
        stage.startStage(record.setWorkingShare(Arrays.stream(canaries)
                        .mapToDouble(cohort -> workingCounts[cohort])
                        .sum()
                / Math.max(
                        1,
                        Arrays.stream(canaries)
                                .map(context.observations::getRobotCount)
                                .sum())));
        draw.ifPresent(
                drawn -> stage.getExperiment().startPeriod(context.createStagePeriod(drawn, context.offsets::getRate)));
    }

    private Optional<Draw> drawCanaries(
            StageSchedule schedule, int stageIndex, IntPredicate usable, Decision decision) {
        RandomGenerator random =
                stageIndex == 0 ? new SplittableRandom(layout.getPlan().getSeed()) : decision.getRandom();
        int[] candidates = streamDrawable(schedule).filter(usable).toArray();
        int missingCount =
                stageIndex == stage.getIndex() ? countReplacements(schedule) : countMissingCanaries(schedule);
        // A start cannot wait for the end of a freeze, so it draws fewer canaries if it must.
        candidates = stage.getIndex() < 0
                ? Arrays.stream(candidates)
                        .filter(cohort -> !decision.isFrozen(cohort))
                        .toArray()
                : narrowCandidates(candidates, cohort -> !decision.isFrozen(cohort), missingCount);
        candidates = narrowCandidates(
                candidates, cohort -> context.observations.getUsualWorkingCount(cohort) > 0, missingCount);
        candidates = narrowCandidates(
                candidates,
                cohort -> context.observations.getWorkingCount(cohort) > 0,
                Math.min(missingCount, candidates.length / 8));
        if (stageIndex == 0 && missingCount <= MAX_AVOIDING_SHARE * layout.getCohortCount()) {
            candidates = narrowCandidates(
                    candidates, cohort -> !context.blame.hasOtherCandidate(cohort, MAX_AVOIDING_SHARE), missingCount);
        }
        if (stageIndex == 0 && schedule.isLargeFleet()) {
            candidates = narrowCandidates(candidates, selectBusiestCohorts(candidates, random)::get, missingCount);
        }
        if (missingCount <= 0 || candidates.length < 2) {
            return Optional.empty();
        }
        if (schedule.getStage().getHoldback()) {
            return Draw.drawHoldback(layout, candidates, missingCount, this::hasCanaryAtSite, random);
        }
        // Idle cohorts must not push a stage of up to half of the fleet beyond equal arms.
        int maxCount = schedule.getPoolFraction() <= 0.5 ? (candidates.length + 1) / 2 : candidates.length - 1;
        return Optional.of(Draw.drawCount(layout, candidates, Math.min(maxCount, missingCount), random));
    }

    private boolean hasRobots(int cohort) {
        return context.observations.getRobotCount(cohort) > 0;
    }

    private boolean hasCanaryAtSite(int cohort) {
        return Arrays.stream(layout.getMembers(layout.getSite(cohort))).anyMatch(assignments::isCanary);
    }

    /** Applies {@code filter} if that leaves a control for each of {@code canaryCount} canaries. */
    private static int[] narrowCandidates(int[] candidates, IntPredicate filter, int canaryCount) {
        int[] narrowed = Arrays.stream(candidates).filter(filter).toArray();
        return narrowed.length >= 2 * Math.max(1, canaryCount) ? narrowed : candidates;
    }

    /** Cohorts with more events give evidence sooner, with no more robots exposed. */
    private BitSet selectBusiestCohorts(int[] candidates, RandomGenerator random) {
        BitSet selected = new BitSet();
        Draw.shuffleValues(candidates, random).stream()
                .collect(Collectors.groupingBy(
                        cohort -> layout.getPlan().getCohorts(cohort).getTask()))
                .values()
                .forEach(cohorts -> cohorts.stream()
                        .sorted(Comparator.comparingDouble(
                                cohort -> -layout.getPlan().getCohorts(cohort).getClosedDayRate()))
                        .limit((long) Math.ceil(FIRST_STAGE_POOL_SHARE * cohorts.size()))
                        .forEach(selected::set));
        return selected;
    }

    private boolean isAddedWithoutDraw(StageSchedule schedule, int cohort) {
        return schedule.isLast() || schedule.isPilot(cohort);
    }

    /** Returns how many canaries a repeated draw adds: those that left the rollout, or else those that do not work. */
    private int countReplacements(StageSchedule schedule) {
        int missingCount = countMissingCanaries(schedule);
        long idleCount = layout.streamCohorts()
                .filter(cohort ->
                        assignments.isOnCandidate(cohort) && context.observations.getWorkingCount(cohort) == 0)
                .count();
        return missingCount > 0 ? missingCount : (int) Math.max(1, Math.min(schedule.getCanaryCount(), idleCount));
    }

    private int countMissingCanaries(StageSchedule schedule) {
        double remainingShare = (double) layout.streamCohorts()
                        .filter(schedule::isInPool)
                        .filter(cohort -> !assignments.isExcluded(cohort))
                        .count()
                / schedule.getPoolSize();
        return (int) Math.ceil(schedule.getPoolCanaryCount() * remainingShare)
                - (int) layout.streamCohorts()
                        .filter(schedule::isInPool)
                        .filter(cohort -> assignments.isCanary(cohort) && !assignments.isExcluded(cohort))
                        .count();
    }

    private IntStream streamDrawable(StageSchedule schedule) {
        return streamControls(schedule).filter(cohort -> !scheduler.isInProbedScope(cohort));
    }

    private IntStream streamControls(StageSchedule schedule) {
        return streamControls().filter(schedule::isInPool);
    }

    private IntStream streamControls() {
        return layout.streamCohorts().filter(cohort -> assignments.isEligible(cohort) && !assignments.isCanary(cohort));
    }
}
