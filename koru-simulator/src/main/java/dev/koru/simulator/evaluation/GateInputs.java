package dev.koru.simulator.evaluation;

import dev.koru.controller.gate.GateConversions;
import dev.koru.count.CountedCohort;
import dev.koru.gate.design.GateCohort;
import dev.koru.gate.offline.OfflineGate;
import dev.koru.gate.proto.GateSpec;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.MetricDefinition;
import dev.koru.simulator.fleet.FleetLayout;
import dev.koru.simulator.fleet.FleetLayout.Site;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.scenario.MetricTable;
import dev.koru.simulator.scenario.Scenario;
import java.util.List;
import java.util.stream.IntStream;

/** Describes a simulated fleet to the gate. Layout indexes serve as the ids of sites, cohorts and robots. */
public final class GateInputs {
    static final long OLD_MODEL_ID = 1;
    static final long CANDIDATE_MODEL_ID = 2;

    private GateInputs() {}

    private static List<GateCohort> listGateCohorts(FleetLayout layout) {
        return layout.getCohorts().stream()
                .map(cohort -> new GateCohort(
                        cohort.index(),
                        cohort.siteIndex(),
                        cohort.hardwareRevision(),
                        cohort.task(),
                        cohort.robotCount(),
                        layout.getLabels(cohort)))
                .toList();
    }

    public static OfflineGate createGate(FleetModel model, long startMillis) {
        FleetLayout layout = model.getLayout();
        List<GateCohort> cohorts = listGateCohorts(layout);
        int[] cohortIdByRobot = IntStream.range(0, layout.getRobotCount())
                .map(layout::getCohortIndex)
                .toArray();
        return new OfflineGate(cohorts, cohortIdByRobot, defineCustomMetrics(model.getMetrics()), startMillis);
    }

    /** Returns the gate's id of the metric with a simulator's index. */
    public static int getMetricId(MetricTable metrics, int index) {
        return switch (index) {
            case MetricTable.TAKEOVER -> BuiltInMetrics.TAKEOVER;
            case MetricTable.STUCK -> BuiltInMetrics.STUCK;
            case MetricTable.SAFETY_STOP -> BuiltInMetrics.SAFETY_STOP;
            case MetricTable.PICK_FAILURE -> BuiltInMetrics.PICK_FAILURE;
            default ->
                index == metrics.getThroughputIndex()
                        ? BuiltInMetrics.THROUGHPUT
                        : BuiltInMetrics.FIRST_CUSTOM_ID
                                + index
                                - MetricTable.BUILT_IN_EVENT_COUNT
                                - (index > metrics.getThroughputIndex() ? 1 : 0);
        };
    }

    public static List<MetricDefinition> defineCustomMetrics(MetricTable metrics) {
        return IntStream.range(0, metrics.getCount())
                .filter(index -> getMetricId(metrics, index) >= BuiltInMetrics.FIRST_CUSTOM_ID)
                .mapToObj(index -> metrics.getMetric(index).toDefinition(getMetricId(metrics, index)))
                .toList();
    }

    static GateSpec createSpec(FleetModel model) {
        Scenario.Rollout rollout = model.getScenario().rollout();
        return GateSpec.newBuilder()
                .setCandidateModelId(CANDIDATE_MODEL_ID)
                .addAllStages(GateConversions.toGateStages(
                        rollout.stages(),
                        model.getLayout().getSites().stream().map(Site::name).toList(),
                        listGateCohorts(model.getLayout())))
                .addAllMetrics(BuiltInMetrics.ALL)
                .addAllMetrics(defineCustomMetrics(model.getMetrics()))
                .setWarmUpMillis(rollout.warmUpSeconds() * 1_000L)
                .build();
    }

    static List<CountedCohort> describeCohorts(List<Site> sites) {
        return describeCohorts(sites, 0);
    }

    /** The robot with the index {@code firstRobot} gets the id 0. */
    static List<CountedCohort> describeCohorts(List<Site> sites, int firstRobot) {
        return sites.stream()
                .flatMap(site -> site.cohorts().stream())
                .map(cohort -> new CountedCohort(
                        cohort.index(),
                        OLD_MODEL_ID,
                        IntStream.range(cohort.firstRobot() - firstRobot, cohort.getEndRobot() - firstRobot)
                                .boxed()
                                .toList()))
                .toList();
    }
}
