package dev.koru.gate.plan;

import dev.koru.gate.Messages;
import dev.koru.gate.Metric;
import dev.koru.gate.plan.StageDesign.PooledDesign;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Describes the limitations of a plan to the operator. */
final class PlanNotes {
    private static final int RECOMMENDED_HISTORY_DAYS = 3;

    private PlanNotes() {}

    static List<String> listNotes(
            GatePlan plan, int historyDays, List<PlanEstimates.Stage> stages, boolean hasFalseRollbackRate) {
        List<String> notes = new ArrayList<>();
        String source = hasFalseRollbackRate
                ? "The false rollback rate is a conservative estimate from A/A splits of the history, for stages of the expected durations."
                : "The history is too short to estimate the false rollback rate: A/A splits need "
                        + FalseRollbackEstimator.MIN_HISTORY_DAYS + " days, and "
                        + FalseRollbackEstimator.MIN_COHORT_DAY_COUNT + " cohort-days among the targets.";
        notes.add(source + " The tests' nominal error budget is " + 100 * ErrorBudget.TOTAL + "%.");
        if (historyDays < RECOMMENDED_HISTORY_DAYS) {
            notes.add("The history covers " + historyDays + " of the recommended " + RECOMMENDED_HISTORY_DAYS
                    + " or more days. The tests allow for the uncertain baselines, so they need larger effects.");
        }
        if (!BurstCalibration.isCalibrated(plan.getCalibration(Metric.TAKEOVER))) {
            notes.add(
                    "Koru has observed too few cohort-days to calibrate for local bursts, such as blocked aisles. Cohort tests"
                            + " use a default allowance, and a large burst can roll back the cohort that it hits.");
        }
        addUnwatchedNotes(plan, notes);
        addCoverageNotes(plan, notes);
        for (int stage = 0; stage < stages.size(); stage++) {
            StageDesign design = plan.getDesign(stage);
            Optional<String> tightLimits = design.describeTightLimits();
            if (stages.get(stage).expectedDuration() == null) {
                String cause = design.lacksAdvanceCriterion()
                        ? Messages.NO_ADVANCE_CRITERION
                        : tightLimits.orElse(
                                "it has too few controls or events for its limits. Raise max_fleet_rate_ratio and max_class_rate_ratio, or advance it manually.");
                notes.add("Stage " + (stage + 1) + " is not expected to pass by itself: " + cause);
            } else if (tightLimits.isPresent()) {
                notes.add("Stage " + (stage + 1) + " may not pass by itself: " + tightLimits.get());
            }
        }
        return notes;
    }

    private static void addUnwatchedNotes(GatePlan plan, List<String> notes) {
        List<UnwatchedCohort> unwatched = plan.getUnwatchedCohorts();
        for (UnwatchedCohort.Reason reason : UnwatchedCohort.Reason.values()) {
            long count = unwatched.stream()
                    .filter(cohort -> cohort.reason() == reason)
                    .count();
            if (count > 0) {
                notes.add("A cohort is unwatched if " + reason.getDescription() + ". That applies to " + count
                        + " of the targets, which get the candidate only with allow_unwatched.");
            }
        }
    }

    private static void addCoverageNotes(GatePlan plan, List<String> notes) {
        StageDesign design = plan.getDesign(0);
        Set<String> uncovered = new LinkedHashSet<>();
        List<String> untested = new ArrayList<>();
        for (PooledDesign test : design.getPooledDesigns()) {
            if (design.compareScope(test.scopeIndex(), test.metric()).sites().isEmpty()) {
                uncovered.add(test.scope().getLabel());
            } else if (test.metric().isBehavioral()
                    && plan.isGated(test.metric())
                    && !test.advanceRequired()
                    && !design.getSpec().releasesHoldback()) {
                untested.add(Messages.describeTest(test.metric(), test.scope()));
            }
        }
        if (!uncovered.isEmpty()) {
            notes.add("Stage 1 has no canary for: " + Messages.joinItems(uncovered) + ".");
        }
        if (!untested.isEmpty()) {
            notes.add("Too rare for an advance test, and tested for rollback only: " + Messages.joinItems(untested)
                    + ".");
        }
    }
}
