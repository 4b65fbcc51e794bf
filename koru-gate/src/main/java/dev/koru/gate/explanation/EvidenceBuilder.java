package dev.koru.gate.explanation;

import dev.koru.gate.design.Layout;
import dev.koru.gate.design.StageSchedule;
import dev.koru.gate.design.Tolerances;
import dev.koru.gate.experiment.DenseArms;
import dev.koru.gate.experiment.Origin;
import dev.koru.gate.experiment.RankSample;
import dev.koru.gate.state.Experiment;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.Scope;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.function.IntUnaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes a scope and metric for operators. No decision depends on these figures. */
public final class EvidenceBuilder {
    public static final String WARM_UP_HINT =
            "The robots had switched less than a minute before. If the model is only worse while it warms up, declare warm_up_seconds.";

    public static final String PROVISIONAL_NOTE =
            "A report partition has not answered since this controller started, so the counts of its sites begin then.";

    public static final int MAX_WORST_COUNT = 5;

    /** The 99.5th percentile of the standard normal distribution. */
    private static final double INTERVAL_DEVIATIONS = 2.576;

    /** Controls with fewer expected events say less than the baseline does. */
    private static final double MIN_CONTROL_EVENT_COUNT = 3;

    private static final long WARM_UP_HINT_MILLIS = 60_000;

    private final RolloutContext context;
    private final Layout layout;

    public EvidenceBuilder(RolloutContext context) {
        this.context = context;
        layout = context.layout;
    }

    /** Returns the level of the controls against their baseline, or 1 if they have too few events. */
    static double computeControlLevel(double observedCount, double expectedCount) {
        return expectedCount < MIN_CONTROL_EVENT_COUNT ? 1 : Math.max(0.5, observedCount) / expectedCount;
    }

    public Evidence describeFinding(Finding finding) {
        Evidence.Builder evidence = describeTest(finding.scope(), finding.metric(), finding.experiment(), true)
                .setRule(finding.rule())
                .setHarmProgress(finding.isAnomaly() ? 0 : 1);
        if (layout.isDense(finding.metric()) && !evidence.hasRatio() && finding.getRatio() != 1) {
            evidence.setRatio(finding.getRatio());
        }
        if (!finding.note().isEmpty()) {
            evidence.addNotes(finding.note());
        }
        long hintMillis = WARM_UP_HINT_MILLIS + layout.getSpec().getWarmUpMillis();
        // A probe of incidents does not count the first minute after its own switches.
        if (!finding.isAnomaly()
                && (finding.rule() != Evidence.Rule.RULE_PROBE || layout.isDense(finding.metric()))
                && !layout.isAvailability(finding.metric())
                && Arrays.stream(layout.getMembers(finding.scope()))
                                .filter(context.assignments::isOnCandidate)
                                .map(cohort -> context.assignments.getMillisSinceSwitch(cohort) <= hintMillis ? 1 : -1)
                                .sum()
                        > 0) {
            evidence.addNotes(WARM_UP_HINT);
        }
        return evidence.build();
    }

    /**
     * Returns one row.
     *
     * @param experiment the arms of a dense metric; an incident metric has all events of the stage, by model
     * @param detailed whether to add the onset, the worst scopes and the series
     */
    public Evidence.Builder describeTest(int scope, int metric, @Nullable Experiment experiment, boolean detailed) {
        Evidence.Builder evidence = createRow(scope, metric);
        if (!layout.isDense(metric)) {
            // A cohort's controls are at its site.
            int controlScope = layout.isCohort(scope) ? layout.getSite(scope) : scope;
            StageTotals totals = new StageTotals(context, new int[] {controlScope, scope}, metric, metric + 1);
            describeIncidents(evidence, totals.getArm(scope, metric, true), totals.getArm(controlScope, metric, false));
            if (totals.hasProvisionalCounts()) {
                evidence.addNotes(PROVISIONAL_NOTE);
            }
            if (detailed) {
                new IncidentTimeline(context, scope, controlScope, metric).addDetails(evidence);
            }
            return evidence;
        }
        Origin origin = experiment == null ? null : experiment.findDenseOrigin();
        if (experiment != null && origin != null) {
            RankSample sample = new RankSample(experiment.getPeriod(), origin, metric, context.selectTested(scope));
            DenseArms.describeArms(evidence, layout.getMetric(metric), sample.sumArm(true), sample.sumArm(false));
        }
        if (detailed) {
            addWorstScopes(evidence, scope, metric, experiment);
        }
        return evidence;
    }

    /** A probe can have taken the harmed cohort off the candidate, so the stage's canaries are ranked beside its arm. */
    private void addWorstScopes(Evidence.Builder evidence, int scope, int metric, @Nullable Experiment experiment) {
        List<RankSample> samples = Stream.concat(
                        Stream.ofNullable(experiment), Stream.of(context.stage.getExperiment()))
                .distinct()
                .flatMap(source -> Stream.ofNullable(source.findDenseOrigin())
                        .map(origin -> new RankSample(source.getPeriod(), origin, metric, context.selectTested(scope))))
                .toList();
        evidence.addAllWorstSites(selectHarmed(samples, metric, layout::getSite))
                .addAllWorstCohorts(selectHarmed(samples, metric, cohort -> cohort));
    }

    /** Omits the changes that the last stage with controls would certify, and counts within their noise. */
    private List<Evidence.Contribution> selectHarmed(
            List<RankSample> samples, int metric, IntUnaryOperator scopeOfCohort) {
        int sign = Tolerances.getHarmSign(layout.getMetric(metric));
        double minHarm = sign * Tolerances.getLimitRatio(layout.getMetric(metric), false);
        ToDoubleFunction<Evidence.Contribution> harm = contribution -> sign * contribution.getRatio();
        Map<Scope, Evidence.Contribution> worstByScope = samples.stream()
                .flatMap(sample -> sample.listContributions(scopeOfCohort).stream())
                .filter(contribution -> harm.applyAsDouble(contribution) > minHarm)
                .filter(contribution -> DenseArms.isMean(layout.getMetric(metric))
                        || Math.abs((double) contribution.getEventCount() - contribution.getExpectedCount())
                                > INTERVAL_DEVIATIONS * Math.sqrt(contribution.getExpectedCount()))
                .collect(Collectors.toMap(
                        Evidence.Contribution::getScope,
                        contribution -> contribution,
                        BinaryOperator.maxBy(Comparator.comparingDouble(harm)),
                        LinkedHashMap::new));
        return selectWorst(List.copyOf(worstByScope.values()), harm);
    }

    public Evidence.Builder createRow(int scope, int metric) {
        return Evidence.newBuilder()
                .setScope(layout.describeScope(scope))
                .setMetricId(layout.getMetricId(metric))
                .setMetricName(layout.getMetric(metric).getName());
    }

    private static List<Evidence.Contribution> selectWorst(
            List<Evidence.Contribution> contributions, ToDoubleFunction<Evidence.Contribution> harm) {
        return contributions.stream()
                .sorted(Comparator.comparingDouble(harm).reversed())
                .limit(MAX_WORST_COUNT)
                .toList();
    }

    public void describeIncidents(Evidence.Builder evidence, Evidence.Arm canary, Evidence.Arm control) {
        evidence.setCanary(canary).setControl(control);
        if (canary.getExpectedCount() > 0) {
            double count = (double) canary.getEventCount();
            // After the promotion, the controls are late switches and probes, which cover other times than the
            // canaries.
            boolean hasControls = !context.stage.isPromoted() && control.getExpectedCount() >= MIN_CONTROL_EVENT_COUNT;
            double expectedCount = canary.getExpectedCount()
                    * (hasControls
                            ? computeControlLevel((double) control.getEventCount(), control.getExpectedCount())
                            : 1);
            double variance = 1 / (count + 0.5)
                    + (hasControls ? 1 / ((double) control.getEventCount() + 0.5) : StageSchedule.DRIFT_VARIANCE);
            double factor = Math.exp(INTERVAL_DEVIATIONS * Math.sqrt(variance));
            evidence.setRatio(count / expectedCount)
                    .setRatioLowerBound(count / expectedCount / factor)
                    .setRatioUpperBound(Math.max(0.5, count) / expectedCount * factor);
        }
    }
}
