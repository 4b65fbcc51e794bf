package dev.koru.gate.design;

import dev.koru.count.history.FleetHistory;
import dev.koru.count.proto.CohortDay;
import dev.koru.gate.proto.GatePlan;
import dev.koru.gate.proto.GateSpec;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Creates a rollout's plan. A pure function that may run on any thread. */
public final class Planner {
    public static final int FORMAT_VERSION = 3;

    /** 1%, 10%, 50% and 100%. */
    public static final List<GateSpec.Stage> DEFAULT_STAGES = DoubleStream.of(0.01, 0.1, 0.5, 1)
            .mapToObj(fraction ->
                    GateSpec.Stage.newBuilder().setFraction(fraction).build())
            .toList();

    private static final GateSpec DEFAULTS = GateSpec.newBuilder()
            .setWatchMillis(7 * FleetHistory.DAY_MILLIS)
            .setSwitchLimit(60)
            .setFalseRollbackBudget(0.01)
            .build();
    private static final double MAX_LIMIT = 100;
    private static final long MAX_DURATION_MILLIS = 365 * FleetHistory.DAY_MILLIS;

    private Planner() {}

    /**
     * Returns the plan for {@code cohorts}. They need no history.
     *
     * @param seed reproduces the first stage's draw
     * @throws IllegalArgumentException if {@code spec} is invalid or {@code cohorts} is empty
     */
    public static GatePlan createPlan(GateSpec spec, List<GateCohort> cohorts, FleetHistory history, long seed) {
        require(!cohorts.isEmpty(), "cohorts must not be empty");
        GatePlan.Builder plan = GatePlan.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setSeed(seed)
                .setSpec(completeSpec(spec));
        checkSpec(plan.getSpec());
        Set<String> labels = LabelScopes.selectLabels(cohorts);
        cohorts.stream()
                .sorted(Comparator.comparingInt(GateCohort::siteId).thenComparingInt(GateCohort::id))
                .forEach(cohort ->
                        plan.addCohorts(describeCohort(plan.getSpec(), cohort, labels, history.getDays(cohort.id()))));
        Layout layout = new Layout(plan.build());
        double[][] columns = IntStream.range(0, layout.getIncidentMetricCount())
                .mapToObj(metric -> new TrimmedHistory(
                        layout, history, layout.getMetric(metric).getId()))
                .flatMap(TrimmedHistory::streamColumns)
                .toArray(double[][]::new);
        Baselines closedDayBaselines = fitClosedDays(layout, history);
        layout.streamCohorts()
                .forEach(cohort ->
                        plan.getCohortsBuilder(cohort).setClosedDayRate((float) closedDayBaselines.getRate(0, cohort)));
        return plan.setHistory(NumberTables.encodeColumns(columns, cohorts.size()))
                .setHistoryDayCount(cohorts.stream()
                        .mapToInt(cohort -> history.getDays(cohort.id()).size())
                        .max()
                        .orElse(0))
                .build();
    }

    /** Returns {@code plan} with a first stage that prefers no cohorts for their history, which changes when a day closes. */
    public static GatePlan clearPoolRates(GatePlan plan) {
        GatePlan.Builder cleared = plan.toBuilder();
        cleared.getCohortsBuilderList().forEach(GatePlan.Cohort.Builder::clearClosedDayRate);
        return cleared.build();
    }

    /** Returns {@code plan} with {@code cohorts} at the end, so that the others keep their indexes. They have no history. */
    public static GatePlan appendCohorts(GatePlan plan, List<GateCohort> cohorts) {
        GatePlan.Builder extended = plan.toBuilder();
        Set<String> labels = plan.getCohortsList().stream()
                .flatMap(cohort -> cohort.getLabelsList().stream())
                .collect(Collectors.toSet());
        cohorts.forEach(cohort -> extended.addCohorts(describeCohort(plan.getSpec(), cohort, labels, List.of())));
        return extended.setHistory(NumberTables.padRows(plan.getHistory(), extended.getCohortsCount()))
                .build();
    }

    /** Returns baselines whose first metric rests on the days that no report changes any more. */
    private static Baselines fitClosedDays(Layout layout, FleetHistory history) {
        double[][] columns = Stream.concat(
                        new TrimmedHistory(layout, history.omitCurrentDay(), layout.getMetricId(0)).streamColumns(),
                        Stream.generate(() -> new double[0])
                                .limit((long) Baselines.COLUMN_COUNT * (layout.getIncidentMetricCount() - 1)))
                .toArray(double[][]::new);
        return new Baselines(layout, NumberTables.encodeColumns(columns, layout.getCohortCount()));
    }

    private static GatePlan.Cohort describeCohort(
            GateSpec spec, GateCohort cohort, Set<String> scopeLabels, List<CohortDay> days) {
        double busiestSeconds =
                days.stream().mapToDouble(CohortDay::getWorkingSeconds).max().orElse(0);
        return GatePlan.Cohort.newBuilder()
                .setId(cohort.id())
                .setSiteId(cohort.siteId())
                .setHardwareRevision(cohort.hardwareRevision())
                .setTask(cohort.task())
                .addAllLabels(
                        cohort.labels().stream().filter(scopeLabels::contains).toList())
                .setRobotCount(cohort.robotCount())
                .setUsualWorkingCount(
                        (float) Math.min(cohort.robotCount(), busiestSeconds * 1000 / FleetHistory.DAY_MILLIS))
                .addAllUsualValues(spec.getMetricsList().stream()
                        .filter(Layout::isDense)
                        .map(metric -> computeMeanValue(days, metric.getId()))
                        .toList())
                .build();
    }

    private static float computeMeanValue(List<CohortDay> days, int metricId) {
        double sum = 0;
        double seconds = 0;
        for (CohortDay day : days) {
            sum += (double) day.getWorkingSeconds() * day.getMeanValuesOrDefault(metricId, 0);
            seconds += day.containsMeanValues(metricId) ? day.getWorkingSeconds() : 0;
        }
        return (float) (sum / Math.max(1, seconds));
    }

    private static GateSpec completeSpec(GateSpec spec) {
        Map<Integer, MetricDefinition> metrics = new TreeMap<>();
        (spec.getMetricsCount() == 0 ? BuiltInMetrics.ALL : spec.getMetricsList())
                .forEach(metric -> metrics.put(metric.getId(), metric));
        IntStream.of(BuiltInMetrics.SILENCE, BuiltInMetrics.CRASH)
                .forEach(id -> metrics.put(id, BuiltInMetrics.ALL.get(id)));
        // The first metric sets the stages' lengths and has the required limit, so it must not be silence if there is
        // another.
        MetricDefinition first = metrics.values().stream()
                .filter(metric -> !Layout.isDense(metric)
                        && metric.getId() != BuiltInMetrics.SILENCE
                        && metric.getId() != BuiltInMetrics.CRASH)
                .findFirst()
                .orElse(BuiltInMetrics.ALL.get(BuiltInMetrics.SILENCE));
        return DEFAULTS.toBuilder()
                .mergeFrom(spec)
                .addAllStages(spec.getStagesCount() == 0 ? DEFAULT_STAGES : List.of())
                .clearMetrics()
                .addAllMetrics(metrics.values().stream()
                        .sorted(Comparator.comparing((MetricDefinition metric) -> Layout.isDense(metric))
                                .thenComparing(metric -> !metric.equals(first)))
                        .toList())
                .build();
    }

    private static void checkSpec(GateSpec spec) {
        double previousWidth = 0;
        for (GateSpec.Stage stage : spec.getStagesList()) {
            require(
                    stage.getFraction() > 0 && stage.getFraction() <= 1,
                    "fraction must be in (0, 1], but is " + stage.getFraction());
            double width = stage.getFraction() == 1 && !stage.getHoldback() ? 2 : stage.getFraction();
            require(
                    width > previousWidth,
                    "each stage must be wider than the last, but one has fraction " + stage.getFraction());
            previousWidth = width;
            checkDuration("soak_millis", stage.getSoakMillis());
            checkLimit("fleet_limit", stage.hasFleetLimit(), stage.getFleetLimit());
            checkLimit("class_limit", stage.hasClassLimit(), stage.getClassLimit());
        }
        require(previousWidth == 2, "the last stage must have fraction 1 and no holdback");
        checkDuration("warm_up_millis", spec.getWarmUpMillis());
        checkDuration("watch_millis", spec.getWatchMillis());
        require(
                spec.getFalseRollbackBudget() > 0 && spec.getFalseRollbackBudget() < 1,
                "false_rollback_budget must be in (0, 1), but is " + spec.getFalseRollbackBudget());
        for (GateSpec.CriticalEvent event : spec.getCriticalEventsList()) {
            require(
                    event.getCount() > 0 && !Layout.isDense(event.getMetric()),
                    "critical event '" + event.getMetric().getName()
                            + "' needs a positive count, and a metric of incidents or failures");
        }
    }

    private static void checkLimit(String name, boolean present, double limit) {
        require(
                !present || (limit > 1 && limit <= MAX_LIMIT),
                name + " must be in (1, " + MAX_LIMIT + "], but is " + limit);
    }

    private static void checkDuration(String name, long millis) {
        require(
                millis >= 0 && millis <= MAX_DURATION_MILLIS,
                name + " must be between 0 and 365 days, but is " + millis);
    }

    private static void require(boolean condition, String message) {
        if (!condition) {
            throw new IllegalArgumentException(message);
        }
    }
}
