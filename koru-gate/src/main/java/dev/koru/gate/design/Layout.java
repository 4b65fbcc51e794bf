package dev.koru.gate.design;

import dev.koru.count.StoredFormat;
import dev.koru.gate.proto.GatePlan;
import dev.koru.gate.proto.GateSpec;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.MetricDefinition;
import dev.koru.protocol.wire.Scope;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/**
 * Dense indexes for the cohorts, scopes and metrics of a plan. Immutable; callers must not change the arrays that it
 * returns.
 *
 * <p>Scopes are numbered cohorts, sites, hardware revisions, tasks, labels and fleet, so a cohort's index is also its scope's.
 * Incident metrics, which include failures, come before the dense ones.
 */
public final class Layout {
    /** The positions in {@link #getScopes} of a cohort's site, and of the first of its pooled scopes. */
    public static final int SITE_POSITION = 1;

    public static final int FIRST_POOLED_POSITION = 2;

    private static final int COHORTS_PER_PAUSE_MILLI = 200;
    private static final double MIN_CONTINUOUS_WORKING_SHARE = 0.7;

    private static final List<Scope.Kind> KINDS = List.of(
            Scope.Kind.KIND_COHORT,
            Scope.Kind.KIND_SITE,
            Scope.Kind.KIND_HARDWARE_REVISION,
            Scope.Kind.KIND_TASK,
            Scope.Kind.KIND_FLEET);

    private final GatePlan plan;
    private final List<Scope> scopes = new ArrayList<>();
    private final int[][] scopesByCohort;
    private final int[][] allScopesByCohort;
    private final int[][] pooledScopesByCohort;
    private final int[] sitesByCohort;
    private final int[][] membersByScope;
    private final int[] metricsById;
    private final int[] metricIds;
    private final int[] cohortIds;
    private final int[] robotCounts;
    private final int[] pooledScopes;
    private final int firstPooledScope;
    private final int incidentMetricCount;

    /** @throws IllegalArgumentException if {@code plan} has another format version */
    public Layout(GatePlan plan) {
        StoredFormat.checkVersion("gate plan", plan.getFormatVersion(), Planner.FORMAT_VERSION);
        this.plan = plan;
        cohortIds =
                plan.getCohortsList().stream().mapToInt(GatePlan.Cohort::getId).toArray();
        robotCounts = plan.getCohortsList().stream()
                .mapToInt(GatePlan.Cohort::getRobotCount)
                .toArray();
        scopesByCohort = new int[plan.getCohortsCount()][KINDS.size()];
        List<int[]> members = new ArrayList<>();
        Map<String, Integer> scopesByLabel = new HashMap<>();
        for (Scope.Kind kind : KINDS) {
            if (kind == Scope.Kind.KIND_FLEET) {
                groupByLabel(plan).forEach((label, cohorts) -> {
                    scopesByLabel.put(label, scopes.size());
                    members.add(cohorts.build().toArray());
                    scopes.add(Scope.newBuilder()
                            .setKind(Scope.Kind.KIND_LABEL)
                            .setName(label)
                            .build());
                });
            }
            Map<Scope, IntStream.Builder> groups = new LinkedHashMap<>();
            for (int cohort = 0; cohort < plan.getCohortsCount(); cohort++) {
                groups.computeIfAbsent(createScope(kind, plan.getCohorts(cohort)), scope -> IntStream.builder())
                        .add(cohort);
            }
            groups.forEach((scope, cohorts) -> {
                members.add(cohorts.build().toArray());
                Arrays.stream(members.get(scopes.size()))
                        .forEach(cohort -> scopesByCohort[cohort][KINDS.indexOf(kind)] = scopes.size());
                scopes.add(scope);
            });
        }
        allScopesByCohort = scopesByLabel.isEmpty()
                ? scopesByCohort
                : IntStream.range(0, scopesByCohort.length)
                        .mapToObj(cohort -> IntStream.concat(
                                        Arrays.stream(scopesByCohort[cohort]),
                                        plan.getCohorts(cohort).getLabelsList().stream()
                                                .mapToInt(label -> Objects.requireNonNull(scopesByLabel.get(label))))
                                .sorted()
                                .toArray())
                        .toArray(int[][]::new);
        pooledScopesByCohort = Arrays.stream(scopesByCohort)
                .map(cohortScopes -> Arrays.copyOfRange(cohortScopes, FIRST_POOLED_POSITION, cohortScopes.length))
                .toArray(int[][]::new);
        sitesByCohort = Arrays.stream(scopesByCohort)
                .mapToInt(cohortScopes -> cohortScopes[SITE_POSITION])
                .toArray();
        membersByScope = members.toArray(int[][]::new);
        firstPooledScope = scopesByCohort[0][FIRST_POOLED_POSITION];
        pooledScopes = IntStream.concat(
                        IntStream.of(getFleetScope()),
                        IntStream.range(firstPooledScope, getFleetScope() - scopesByLabel.size())
                                .filter(scope -> membersByScope[scope].length < getCohortCount()))
                .toArray();
        List<MetricDefinition> metrics = plan.getSpec().getMetricsList();
        metricsById =
                new int[metrics.stream().mapToInt(MetricDefinition::getId).max().orElse(0) + 1];
        Arrays.fill(metricsById, -1);
        metricIds = metrics.stream().mapToInt(MetricDefinition::getId).toArray();
        IntStream.range(0, metrics.size())
                .forEach(metric -> metricsById[metrics.get(metric).getId()] = metric);
        incidentMetricCount =
                (int) metrics.stream().filter(metric -> !isDense(metric)).count();
    }

    static boolean isDense(MetricDefinition metric) {
        return metric.getKind() == MetricDefinition.Kind.KIND_COMPLETIONS
                || metric.getKind() == MetricDefinition.Kind.KIND_VALUES;
    }

    public GatePlan getPlan() {
        return plan;
    }

    public GateSpec getSpec() {
        return plan.getSpec();
    }

    public int getCohortCount() {
        return scopesByCohort.length;
    }

    public int getCohortId(int cohort) {
        return cohortIds[cohort];
    }

    public int getRobotCount(int cohort) {
        return robotCounts[cohort];
    }

    /** Returns whether the history has a day on which the cohort worked for so long that it had no shift off. */
    public boolean worksAroundTheClock(int cohort) {
        return plan.getCohorts(cohort).getUsualWorkingCount() >= MIN_CONTINUOUS_WORKING_SHARE * robotCounts[cohort];
    }

    public List<Integer> listCohortIds(IntStream cohorts) {
        return cohorts.map(this::getCohortId).sorted().boxed().toList();
    }

    public IntStream streamCohorts() {
        return IntStream.range(0, getCohortCount());
    }

    /** Like {@link #getScopes}, with the labels before the fleet. No stage tests a label, so labels spend none of the stages' budget. */
    public int[] getAllScopes(int cohort) {
        return allScopesByCohort[cohort];
    }

    /** Returns the scopes that contain {@code cohort}, narrowest first, without labels. */
    public int[] getScopes(int cohort) {
        return scopesByCohort[cohort];
    }

    /** Returns the hardware revision and task of {@code cohort}, and the fleet. */
    public int[] getPooledScopes(int cohort) {
        return pooledScopesByCohort[cohort];
    }

    public int getSite(int cohort) {
        return sitesByCohort[cohort];
    }

    public int[] getMembers(int scope) {
        return membersByScope[scope];
    }

    public boolean isMember(int cohort, int scope) {
        if (scope == getFleetScope()) {
            return true;
        }
        for (int containing : allScopesByCohort[cohort]) {
            if (containing == scope) {
                return true;
            }
        }
        return false;
    }

    public Scope describeScope(int scope) {
        return scopes.get(scope);
    }

    public int getScopeCount() {
        return membersByScope.length;
    }

    public int getSiteCount() {
        return firstPooledScope - getCohortCount();
    }

    public int getFirstPooledScope() {
        return firstPooledScope;
    }

    /** Returns how long a rule that repeatedly reads every cohort must pause in between, to use about a tenth of a core. */
    public long getScanPauseMillis() {
        return getCohortCount() / COHORTS_PER_PAUSE_MILLI;
    }

    public int getFleetScope() {
        return membersByScope.length - 1;
    }

    public boolean isPooled(int scope) {
        return scope >= firstPooledScope;
    }

    public boolean isCohort(int scope) {
        return scope < getCohortCount();
    }

    /** Returns the fleet, then the classes that are smaller than it. */
    public int[] listPooledScopes() {
        return pooledScopes;
    }

    public int getMetricCount() {
        return metricIds.length;
    }

    public int getMetricId(int metric) {
        return metricIds[metric];
    }

    public int getIncidentMetricCount() {
        return incidentMetricCount;
    }

    public int[] listDenseMetrics() {
        return IntStream.range(incidentMetricCount, getMetricCount()).toArray();
    }

    public MetricDefinition getMetric(int metric) {
        return getSpec().getMetrics(metric);
    }

    /** Returns the index of a metric, or -1 if the rollout does not judge it. */
    public int findMetric(int metricId) {
        return metricId < metricsById.length ? metricsById[metricId] : -1;
    }

    public boolean isDense(int metric) {
        return metric >= incidentMetricCount;
    }

    /** Returns whether {@code metric} is silence or crashes, which no warm-up exempts and no stage certifies. */
    public boolean isAvailability(int metric) {
        return metric == metricsById[BuiltInMetrics.SILENCE] || metric == metricsById[BuiltInMetrics.CRASH];
    }

    private static Map<String, IntStream.Builder> groupByLabel(GatePlan plan) {
        Map<String, IntStream.Builder> groups = new LinkedHashMap<>();
        for (int cohort = 0; cohort < plan.getCohortsCount(); cohort++) {
            for (String label : plan.getCohorts(cohort).getLabelsList()) {
                groups.computeIfAbsent(label, key -> IntStream.builder()).add(cohort);
            }
        }
        return groups;
    }

    private static Scope createScope(Scope.Kind kind, GatePlan.Cohort cohort) {
        Scope.Builder scope = Scope.newBuilder().setKind(kind);
        return switch (kind) {
            case KIND_COHORT -> scope.setId(cohort.getId()).build();
            case KIND_SITE -> scope.setId(cohort.getSiteId()).build();
            case KIND_HARDWARE_REVISION ->
                scope.setName(cohort.getHardwareRevision()).build();
            case KIND_TASK -> scope.setName(cohort.getTask()).build();
            default -> scope.build();
        };
    }
}
