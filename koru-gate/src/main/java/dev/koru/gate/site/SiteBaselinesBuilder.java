package dev.koru.gate.site;

import dev.koru.count.history.FleetHistory;
import dev.koru.gate.design.Baselines;
import dev.koru.gate.design.GateCohort;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.Planner;
import dev.koru.gate.proto.GatePlan;
import dev.koru.gate.proto.GateSpec;
import dev.koru.gate.proto.SiteBaselines;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.UsualRates;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Extracts one site's part of a rollout's plan, with the gate's present baselines. */
public final class SiteBaselinesBuilder {
    private SiteBaselinesBuilder() {}

    /** Returns empty if the rollout can no longer assign its model at the site, or is in shadow mode. */
    public static Optional<SiteBaselines> describeSite(RolloutContext context, int siteId) {
        Layout layout = context.layout;
        int[] cohorts = IntStream.range(layout.getCohortCount(), layout.getFirstPooledScope())
                .filter(site -> layout.describeScope(site).getId() == siteId)
                .flatMap(context::streamEligible)
                .boxed()
                .sorted(Comparator.comparingInt(layout::getCohortId))
                .mapToInt(Integer::intValue)
                .toArray();
        if (cohorts.length == 0 || layout.getSpec().getShadow()) {
            return Optional.empty();
        }
        GateSpec spec = GateSpec.newBuilder()
                .setCandidateModelId(layout.getSpec().getCandidateModelId())
                .addStages(GateSpec.Stage.newBuilder().setFraction(1))
                .addAllMetrics(layout.getSpec().getMetricsList().subList(0, layout.getIncidentMetricCount()))
                .build();
        List<GateCohort> siteCohorts = Arrays.stream(cohorts)
                .mapToObj(layout.getPlan()::getCohorts)
                .map(cohort -> new GateCohort(
                        cohort.getId(), siteId, cohort.getHardwareRevision(), cohort.getTask(), cohort.getRobotCount()))
                .toList();
        GatePlan plan = Planner.createPlan(spec, siteCohorts, FleetHistory.EMPTY, 0);
        Layout siteLayout = new Layout(plan);
        Baselines history = new Baselines(siteLayout);
        SiteBaselines.Builder baselines = SiteBaselines.newBuilder();
        for (int index = 0; index < cohorts.length; index++) {
            for (int siteMetric = 0; siteMetric < siteLayout.getIncidentMetricCount(); siteMetric++) {
                int metric = layout.findMetric(siteLayout.getMetricId(siteMetric));
                double rate = UsualRates.estimateRate(context, metric, cohorts[index]);
                double count = context.baselines.getEventCount(metric, cohorts[index]);
                history.addTotals(
                        siteMetric,
                        index,
                        count / rate,
                        count,
                        count * context.baselines.getDebouncedRatio(metric, cohorts[index]));
                baselines.addRates((float) rate);
            }
        }
        return Optional.of(baselines
                .setPlan(plan.toBuilder().setHistory(history.saveTotals()))
                .build());
    }
}
