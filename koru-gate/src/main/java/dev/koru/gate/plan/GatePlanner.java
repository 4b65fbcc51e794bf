package dev.koru.gate.plan;

import dev.koru.gate.Metric;
import dev.koru.gate.StoredFormat;
import dev.koru.gate.history.FleetHistory;
import dev.koru.gate.proto.Plan;
import dev.koru.gate.proto.PlannedCohort;
import dev.koru.gate.proto.PlannedStage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Creates the plans of rollouts on one fleet and history. Immutable; a plan depends only on the arguments. */
public final class GatePlanner {
    private static final int MAX_STAGE_COUNT = 32;
    private static final int MAX_CLASS_COUNT = 1000;

    /** The parts of a plan that depend on neither the stages nor the seed. */
    private final Plan baselines;

    /**
     * Estimates baselines and calibrates the tests.
     *
     * @throws IllegalArgumentException with a message for the operator, if {@code cohorts} have too many classes
     */
    public GatePlanner(List<CohortProfile> cohorts, FleetHistory history) {
        List<String> revisions = listTargetedNames(cohorts, CohortProfile::hardwareRevision);
        List<String> tasks = listTargetedNames(cohorts, CohortProfile::task);
        if (revisions.size() + tasks.size() > MAX_CLASS_COUNT) {
            throw new IllegalArgumentException("The rollout targets " + (revisions.size() + tasks.size())
                    + " hardware revisions and tasks; the limit is " + MAX_CLASS_COUNT);
        }
        List<PlannedCohort.Builder> planned = convertCohorts(cohorts, revisions, tasks);
        BaselineEstimator estimator = new BaselineEstimator(planned, history);
        Plan.Builder plan = Plan.newBuilder()
                .setFormatVersion(StoredFormat.VERSION)
                .addAllHardwareRevisions(revisions)
                .addAllTasks(tasks)
                .setHistoryDays(estimator.countHistoryDays())
                .addAllCalibrations(estimator.estimateBaselines());
        planned.forEach(plan::addCohorts);
        baselines = plan.build();
    }

    /** Creates a plan that tests every metric. */
    public static GatePlan createPlan(
            List<CohortProfile> cohorts,
            FleetHistory history,
            List<StageSpec> stages,
            boolean allowUnwatched,
            long seed) {
        return new GatePlanner(cohorts, history).drawPlan(stages, EnumSet.allOf(Metric.class), allowUnwatched, seed);
    }

    /**
     * Draws the holdback and the canaries of each stage.
     *
     * @param gatedMetrics the behavioral metrics that decide; silence and crashes always do
     * @param allowUnwatched whether cohorts without history or controls take part
     * @throws IllegalArgumentException with a message for the operator, if {@code stages} are invalid or no cohort can
     *     be a canary
     */
    public GatePlan drawPlan(List<StageSpec> stages, Set<Metric> gatedMetrics, boolean allowUnwatched, long seed) {
        checkStages(stages);
        List<PlannedCohort.Builder> planned = baselines.getCohortsList().stream()
                .map(PlannedCohort::toBuilder)
                .toList();
        Plan.Builder plan = baselines.toBuilder().clearCohorts().setSeed(seed);
        new CanarySelector(planned, allowUnwatched, seed).assignStages(stages);
        checkHasCanary(planned);
        planned.forEach(plan::addCohorts);
        Metric.ALL.stream()
                .filter(metric -> metric.isBehavioral() && !gatedMetrics.contains(metric))
                .forEach(metric -> plan.addIgnoredMetrics(metric.ordinal()));
        for (StageSpec stage : stages) {
            plan.addStages(PlannedStage.newBuilder()
                    .setFraction(stage.fraction())
                    .setReleasesHoldback(stage.releasesHoldback())
                    .setFleetLimit(stage.fleetLimit())
                    .setClassLimit(stage.classLimit())
                    .setSoakMillis(stage.soak().toMillis()));
        }
        return new GatePlan(plan.build());
    }

    private static void checkStages(List<StageSpec> stages) {
        if (stages.isEmpty() || stages.size() > MAX_STAGE_COUNT) {
            throw new IllegalArgumentException(
                    "A rollout needs 1 to " + MAX_STAGE_COUNT + " stages, but has " + stages.size());
        }
        for (int i = 1; i < stages.size(); i++) {
            StageSpec previous = stages.get(i - 1);
            if (previous.releasesHoldback()) {
                throw new IllegalArgumentException("Stage " + i + " releases the holdback, but is not the last stage");
            }
            if (stages.get(i).fraction() < previous.fraction()) {
                throw new IllegalArgumentException(
                        "Stage " + (i + 1) + " has fraction " + stages.get(i).fraction()
                                + ", which is less than the previous stage's " + previous.fraction());
            }
        }
    }

    private static List<String> listTargetedNames(List<CohortProfile> cohorts, Function<CohortProfile, String> getter) {
        return cohorts.stream()
                .filter(CohortProfile::canaryEligible)
                .map(getter)
                .distinct()
                .sorted()
                .toList();
    }

    private static List<PlannedCohort.Builder> convertCohorts(
            List<CohortProfile> cohorts, List<String> revisions, List<String> tasks) {
        List<PlannedCohort.Builder> planned = new ArrayList<>();
        int previousId = -1;
        for (CohortProfile cohort : cohorts.stream()
                .sorted(Comparator.comparingInt(CohortProfile::id))
                .toList()) {
            if (cohort.id() <= previousId) {
                throw new IllegalArgumentException("Cohort id " + cohort.id() + " is negative or duplicated");
            }
            previousId = cohort.id();
            if (cohort.robotCount() <= 0) {
                continue;
            }
            PlannedCohort.Builder builder = PlannedCohort.newBuilder()
                    .setId(cohort.id())
                    .setSiteId(cohort.siteId())
                    .setRobotCount(cohort.robotCount())
                    .setTargeted(cohort.canaryEligible())
                    .setControl(cohort.controlEligible());
            if (cohort.canaryEligible()) {
                builder.addScopes(GatePlan.FLEET_SCOPE)
                        .addScopes(1 + Collections.binarySearch(revisions, cohort.hardwareRevision()))
                        .addScopes(1 + revisions.size() + Collections.binarySearch(tasks, cohort.task()));
            }
            planned.add(builder);
        }
        return planned;
    }

    private static void checkHasCanary(List<PlannedCohort.Builder> cohorts) {
        if (cohorts.stream().anyMatch(PlannedCohort.Builder::hasFirstStage)) {
            return;
        }
        long targetCount =
                cohorts.stream().filter(PlannedCohort.Builder::getTargeted).count();
        if (targetCount == 0) {
            throw new IllegalArgumentException("The rollout targets no cohort that has robots");
        }
        long uncontrolledCount =
                cohorts.stream().filter(PlannedCohort.Builder::getLacksControls).count();
        throw new IllegalArgumentException("The gate can watch none of the " + targetCount + " targeted cohorts: "
                + (targetCount - uncontrolledCount) + " have no history and " + uncontrolledCount
                + " have no control at their site. Import history, let the fleet report for longer,"
                + " or set allow_unwatched");
    }
}
