package dev.koru.gate.decision;

import static dev.koru.gate.Messages.describeTest;
import static dev.koru.gate.Messages.joinItems;

import dev.koru.gate.Messages;
import dev.koru.gate.Metric;
import dev.koru.gate.Scope;
import dev.koru.gate.decision.HoldReason.Kind;
import dev.koru.gate.plan.GatePlan;
import dev.koru.gate.plan.StageDesign;
import dev.koru.gate.plan.StageSpec;
import dev.koru.gate.proto.ScopeTotals;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.ToDoubleFunction;

/** Checks, once, the conditions that a stage must meet to pass. */
final class AdvanceConditions {
    private static final long MAX_DATA_AGE_MILLIS = 5000;
    private static final double MIN_WORKING_RATIO = 0.9;
    /** Among thousands of cohorts, some access point is nearly always down. */
    private static final double MAX_LOST_SHARE = 0.002;

    private final StageDesign design;
    private final StageSpec spec;
    private final List<PooledTest> tests;
    private final PartitionScores scores;
    private final List<HoldReason> reasons = new ArrayList<>();

    AdvanceConditions(StageDesign design, List<PooledTest> tests, PartitionScores scores) {
        this.design = design;
        this.spec = design.getSpec();
        this.tests = tests;
        this.scores = scores;
    }

    /** Returns the conditions that are not met, most serious first. */
    List<HoldReason> listHoldReasons(Set<Integer> rolledBackCohortIds, DataFreshness freshness) {
        if (!rolledBackCohortIds.isEmpty()) {
            addReason(
                    Kind.COHORT_ROLLED_BACK,
                    "An operator must decide, because cohorts were rolled back: " + joinItems(rolledBackCohortIds));
        }
        checkFreshness(freshness);
        checkWarnings();
        checkLostCohorts();
        checkWorkingTime();
        checkEvidence();
        checkSoak();
        return reasons;
    }

    private void checkFreshness(DataFreshness freshness) {
        int missingCount =
                Math.max(1, freshness.partitionCount()) - scores.getPartitions().size();
        if (missingCount > 0) {
            addReason(Kind.STALE_DATA, "Waiting for this stage's first data from " + missingCount + " partitions");
        } else if (freshness.maxAgeMillis() > MAX_DATA_AGE_MILLIS) {
            addReason(Kind.STALE_DATA, "A partition's data is more than " + MAX_DATA_AGE_MILLIS / 1000 + " s old");
        }
    }

    private void checkWarnings() {
        List<String> warnings = new ArrayList<>();
        long elapsedMillis = scores.getElapsedMillis();
        for (PooledTest test : tests) {
            if (test.hasWarning(elapsedMillis)) {
                warnings.add(
                        describeTest(test.getDesign().metric(), test.getDesign().scope()));
            }
        }
        scores.listFlaggedCohorts()
                .forEach(score -> warnings.add(
                        describeTest(Metric.ALL.get(score.getMetric()), Scope.ofCohort(score.getCohortId()))));
        if (!warnings.isEmpty()) {
            addReason(Kind.WARNING, "Waiting for a minute without evidence of harm: " + joinItems(warnings));
        }
    }

    private void checkLostCohorts() {
        if (sumFleet(ScopeTotals::getLostCohortCount) > MAX_LOST_SHARE * sumFleet(ScopeTotals::getCanaryCohortCount)) {
            addReason(
                    Kind.COHORT_LOST,
                    "Canary cohorts are silent while their controls report: " + joinItems(scores.listLostCohortIds()));
        }
    }

    private void checkWorkingTime() {
        double workingMillis = sumFleet(ScopeTotals::getWorkingMillis);
        double expectedMillis = sumFleet(ScopeTotals::getExpectedWorkingMillis);
        // In a small group, a few idle robots change the ratio by chance.
        double minRatio = Math.min(MIN_WORKING_RATIO, 1 - 1.5 / Math.sqrt(sumFleet(ScopeTotals::getMatchedRobotCount)));
        if (expectedMillis > 0 && workingMillis < minRatio * expectedMillis) {
            addReason(
                    Kind.LOW_WORKING_TIME,
                    String.format(
                            Locale.ROOT,
                            "Canaries work %.0f%% as much as their controls; %.0f%% is required",
                            100 * workingMillis / expectedMillis,
                            100 * minRatio));
        }
    }

    private void checkEvidence() {
        List<PooledTest> pending =
                tests.stream().filter(PooledTest::isAdvancePending).toList();

        if (!pending.isEmpty()) {
            PooledTest slowest =
                    Collections.min(pending, Comparator.comparingDouble(PooledTest::computeAdvanceProgress));
            Scope scope = slowest.getDesign().scope();
            addReason(
                    Kind.INSUFFICIENT_EVIDENCE,
                    pending.size() + " tests need more events; the slowest has "
                            + (int) (100 * slowest.computeAdvanceProgress())
                            + "% of the evidence that the rate ratio of "
                            + describeTest(slowest.getDesign().metric(), scope) + " is below "
                            + (scope.kind() == Scope.Kind.FLEET ? spec.fleetLimit() : spec.classLimit())
                            + design.describeTightLimits()
                                    .map(cause -> ". The stage may not pass by itself: " + cause)
                                    .orElse(""));
        } else if (design.lacksAdvanceCriterion()) {
            addReason(Kind.INSUFFICIENT_EVIDENCE, "The stage cannot pass by itself: " + Messages.NO_ADVANCE_CRITERION);
        } else if (tests.stream().noneMatch(test -> test.getDesign().advanceRequired())
                && sumFleet(totals -> (double) (totals.getCandidateMillis() - totals.getOtherModelMillis())) <= 0) {
            addReason(
                    Kind.INSUFFICIENT_EVIDENCE,
                    "Waiting until most of the canaries' working time in this stage is on the candidate");
        }
    }

    private void checkSoak() {
        long remainingMillis = spec.soak().toMillis() - scores.getElapsedMillis();
        if (remainingMillis > 0) {
            addReason(Kind.SOAK, "The soak has " + (remainingMillis + 999) / 1000 + " s left");
        }
    }

    private double sumFleet(ToDoubleFunction<ScopeTotals> field) {
        return scores.sumTotals(GatePlan.FLEET_SCOPE, field);
    }

    private void addReason(Kind kind, String message) {
        reasons.add(new HoldReason(kind, message));
    }
}
