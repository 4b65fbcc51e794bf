package dev.koru.gate.decision;

import dev.koru.gate.Messages;
import dev.koru.gate.Metric;
import dev.koru.gate.Scope;
import dev.koru.gate.plan.GatePlan;
import dev.koru.gate.plan.StageDesign.PooledDesign;
import dev.koru.gate.proto.CohortScore;
import dev.koru.gate.proto.EventCounts;
import dev.koru.gate.proto.PlannedCohort;
import dev.koru.gate.proto.ScopeTotals;
import dev.koru.gate.stats.RatioInterval;
import java.util.Locale;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** Describes tests in the operator's terms. */
final class EvidenceFactory {
    private static final double MILLIS_PER_HOUR = 3_600_000;
    private static final double MIN_LOCAL_CAUSE_RATIO = 1.5;
    private static final double MAX_NORMAL_RATIO = 2;
    private static final double MIN_NOTABLE_PROGRESS = 0.5;

    /** Sums a field of one scope's totals over the partitions. */
    private interface TotalsReader {
        double sum(ToDoubleFunction<ScopeTotals> field);
    }

    private record Observation(
            Scope scope,
            Metric metric,
            EventCounts counts,
            double variance,
            double dispersion,
            double leadingEffect,
            TotalsReader totals) {}

    private EvidenceFactory() {}

    static Evidence describePooledTest(PooledTest test, PartitionScores scores) {
        PooledDesign design = test.getDesign();
        Observation observation = new Observation(
                design.scope(),
                design.metric(),
                scores.sumCounts(design.scopeIndex(), design.metric()),
                design.variance(),
                design.dispersion(),
                test.findLeadingEffect(),
                field -> scores.sumTotals(design.scopeIndex(), field));
        return createEvidence(
                observation,
                test.computeRollbackProgress(),
                design.advanceRequired() ? test.computeAdvanceProgress() : null);
    }

    static Evidence describeCohort(CohortScore score, GatePlan plan, int stage) {
        Metric metric = Metric.ALL.get(score.getMetric());
        PlannedCohort cohort = Objects.requireNonNull(plan.findCohort(score.getCohortId()));
        Observation observation = new Observation(
                Scope.ofCohort(score.getCohortId()),
                metric,
                score.getCounts(),
                plan.getDesign(stage).computeCohortVariance(cohort, metric),
                plan.getCalibration(metric).getDispersion(),
                score.getLeadingEffect(),
                field -> field.applyAsDouble(score.getTotals()));
        return createEvidence(observation, score.getProgress(), null);
    }

    static FollowUp describeFollowUp(CohortScore score, GatePlan plan, int stage) {
        Evidence evidence = describeCohort(score, plan, stage);
        FollowUp.Cause cause = FollowUp.Cause.UNDETERMINED;
        if (evidence.rateRatioLower() > MIN_LOCAL_CAUSE_RATIO) {
            cause = FollowUp.Cause.LOCAL;
        } else if (evidence.rateRatioUpper() < MAX_NORMAL_RATIO) {
            cause = FollowUp.Cause.MODEL_OR_TRANSIENT;
        }
        return new FollowUp(score.getCohortId(), cause, evidence);
    }

    private static Evidence createEvidence(
            Observation observation, double rollbackProgress, @Nullable Double advanceProgress) {
        int metric = observation.metric().ordinal();
        TotalsReader totals = observation.totals();
        RatioInterval interval =
                RatioInterval.compute(observation.counts(), observation.variance(), observation.dispersion());
        long canaryCount = observation.counts().getCanaryEventCount();
        long controlCount = observation.counts().getEventCount() - canaryCount;
        double canaryHours = totals.sum(scope -> (double) scope.getCanaryExposureMillis(metric)) / MILLIS_PER_HOUR;
        double controlHours = totals.sum(scope -> (double) scope.getControlExposureMillis(metric)) / MILLIS_PER_HOUR;
        int controlCohortCount = (int) totals.sum(ScopeTotals::getControlCohortCount);
        String comparison;
        if (controlCohortCount > 0) {
            comparison = String.format(
                    Locale.ROOT,
                    "%d in %s on %d control cohorts; rate ratio %s",
                    controlCount,
                    formatHours(controlHours),
                    controlCohortCount,
                    interval.formatText());
            if (rollbackProgress >= MIN_NOTABLE_PROGRESS && observation.leadingEffect() > interval.upper()) {
                comparison += String.format(
                        Locale.ROOT,
                        " over the whole stage, but the latest events suggest about %.1f",
                        observation.leadingEffect());
            }
        } else {
            canaryCount = (long) totals.sum(scope -> (double) scope.getEventCounts(metric));
            double expectedCount = totals.sum(scope -> scope.getExpectedEventCounts(metric));
            comparison = String.format(Locale.ROOT, "%.1f expected from history; no controls", expectedCount);
        }
        String summary = String.format(
                Locale.ROOT,
                "%s: %d events in %s robot-hours, against %s%s",
                Messages.describeTest(observation.metric(), observation.scope()),
                canaryCount,
                formatHours(canaryHours),
                comparison,
                describeLoss(observation));
        return new Evidence(
                observation.scope(),
                observation.metric(),
                canaryCount,
                canaryHours,
                controlCount,
                controlHours,
                controlCohortCount,
                interval.estimate(),
                interval.lower(),
                interval.upper(),
                rollbackProgress,
                advanceProgress,
                summary);
    }

    private static String formatHours(double hours) {
        return hours < 1 ? String.format(Locale.ROOT, "%.3f", hours) : String.format(Locale.ROOT, "%.1f", hours);
    }

    private static String describeLoss(Observation observation) {
        int lostCount = (int) observation.totals().sum(ScopeTotals::getLostCohortCount);
        if (observation.metric() != Metric.SILENCE || lostCount == 0) {
            return "";
        }
        return "; " + lostCount + " of " + (int) observation.totals().sum(ScopeTotals::getCanaryCohortCount)
                + " canary cohorts are silent while their controls report";
    }
}
