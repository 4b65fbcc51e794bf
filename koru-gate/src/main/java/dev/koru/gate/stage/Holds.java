package dev.koru.gate.stage;

import dev.koru.count.CohortCounts;
import dev.koru.count.MetricSums;
import dev.koru.count.RobotGauge;
import dev.koru.count.history.FleetHistory;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.StageSchedule;
import dev.koru.gate.detector.DetectorSet;
import dev.koru.gate.detector.WarmUpClock;
import dev.koru.gate.detector.dense.DenseInterimTests;
import dev.koru.gate.experiment.Observations;
import dev.koru.gate.experiment.Origin;
import dev.koru.gate.proto.BetRecord;
import dev.koru.gate.scheduler.AnomalyFilter;
import dev.koru.gate.scheduler.ExperimentScheduler;
import dev.koru.gate.scheduler.IncidentProbe;
import dev.koru.gate.scheduler.Probe;
import dev.koru.gate.state.Assignments;
import dev.koru.gate.state.Conditions;
import dev.koru.gate.state.Experiment;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.StageState;
import dev.koru.gate.step.Decision;
import dev.koru.protocol.wire.GateHold;
import dev.koru.protocol.wire.GateHold.Kind;
import dev.koru.protocol.wire.Scope;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Checks, once, the conditions that a stage must meet to pass. */
public final class Holds {
    private static final int MAX_LISTED_COHORT_COUNT = 20;
    private static final double MIN_HOLDING_PROGRESS = 0.3;
    private static final long MAX_WIDE_STAGE_PROBE_MILLIS =
            Duration.ofMinutes(15).toMillis();
    private static final double MIN_CANDIDATE_SHARE = 0.8;

    /** Fewer robots of a class may fail to switch for reasons of their own. */
    private static final int MIN_UNSWITCHED_ROBOT_COUNT = 3;

    /** The canaries must work this share of their usual time during the planned length of the stage. */
    private static final double MIN_WORK_SHARE = 0.5;

    /** A metric has stopped if the canaries send less than this share of what their controls predict. */
    private static final double MIN_ARRIVAL_SHARE = 0.1;

    private static final double MIN_EXPECTED_ARRIVAL_COUNT = 20;

    private final RolloutContext context;
    private final Layout layout;
    private final StageState stage;
    private final List<GateHold> holds = new ArrayList<>();

    public Holds(RolloutContext context) {
        this.context = context;
        layout = context.layout;
        stage = context.stage;
    }

    /** Returns the conditions that are not met, most serious first. */
    public List<GateHold> listHolds(
            Conditions conditions,
            DetectorSet detectorSet,
            ExperimentScheduler scheduler,
            AnomalyFilter anomalyFilter,
            Stages stages) {
        if (conditions.rollbackUnacknowledged()) {
            addHold(
                    Kind.KIND_COHORT_ROLLED_BACK,
                    "An operator must decide, because cohorts were rolled back",
                    layout.streamCohorts()
                            .filter(cohort -> !context.assignments.isEligible(cohort)
                                    && !context.assignments.isExcluded(cohort)));
        }
        if (Decision.readNotices(context.records).getShadowRollback()) {
            addHold(
                    Kind.KIND_COHORT_ROLLED_BACK,
                    "The gate would have rolled back, but the rollout is in shadow mode",
                    IntStream.empty());
        }
        if (!conditions.isDataFresh()) {
            addHold(
                    Kind.KIND_STALE_DATA,
                    "A partition's data is more than " + Conditions.MAX_DATA_AGE_MILLIS / 1000 + " s old",
                    IntStream.empty());
        }
        addCohortHold(
                Kind.KIND_PROBE,
                "A probe is testing whether the candidate caused a change",
                scheduler.getProbes().stream()
                        .filter(this::holdsStage)
                        .flatMapToInt(Probe::streamCohorts)
                        .toArray());
        addCohortHold(
                Kind.KIND_WARNING,
                "The incidents of these canary cohorts do not yet exclude harm, so the stage collects more data",
                Stream.of(
                                detectorSet.savedWarnings.streamCanaries(),
                                new RateWarnings(context, detectorSet.rateRule).streamCanaries(),
                                anomalyFilter.streamDeferredCanaries())
                        .flatMapToInt(canaries -> canaries)
                        .distinct()
                        .toArray());
        addCohortHold(
                Kind.KIND_WARNING,
                "An operator must decide, because critical events occurred while robots switched models",
                detectorSet.criticalEvents.stream()
                        .flatMapToInt(events -> IntStream.of(events.listAmbiguousCohorts()))
                        .distinct()
                        .toArray());
        addCohortHold(
                Kind.KIND_COHORT_LOST,
                "Canary cohorts are silent while the rest of their sites report",
                detectorSet.silenceRule.listUnexplainedLosses());
        checkDeferredSilences();
        checkStatedLimits();
        checkRareValues(detectorSet.denseTests);
        checkMetricsArrive();
        checkCandidateRuns();
        checkClassesRun();
        checkEvidence(detectorSet.denseTests);
        checkSoak();
        checkCountedTime(detectorSet.warmUpClock);
        if (holds.isEmpty()) {
            checkNextDraw(conditions, stages);
        }
        holds.sort(Comparator.comparing(GateHold::getKind));
        return holds;
    }

    /** Returns whether robots report but most of them do not run the candidate that they are assigned. */
    public boolean isCandidateMissing() {
        return 2
                        * sumCanaries(cohort ->
                                context.observations.getCandidate(cohort).getRobotCount(RobotGauge.REPORTING))
                < sumCanaries(cohort -> context.observations.getCohort(cohort).getRobotCount(RobotGauge.REPORTING));
    }

    /** Returns whether the canaries have worked too little, although none is silent or failed to switch. */
    boolean isWorkMissing() {
        return sumCandidateSeconds() < computeRequiredSeconds()
                && !isCandidateMissing()
                && sumCanaries(cohort ->
                                context.observations.getCandidate(cohort).getRobotCount(RobotGauge.SILENT))
                        == 0;
    }

    /** Returns whether other rollouts, a change of their old model or an import of their robots have taken all canaries. */
    public boolean hasLostAllCanaries() {
        return layout.streamCohorts()
                .filter(context.assignments::isCanary)
                .allMatch(cohort -> !context.assignments.isRevertedByGate(cohort)
                        && (context.assignments.isExcluded(cohort) || context.observations.getRobotCount(cohort) == 0));
    }

    /**
     * A local probe holds the stage while its exact test points to harm. In the first stage's canaries, and early in a stage with few, it
     * also does while its counts favor harm. Among hundreds, some such probe is always open, so it must be a large and early one.
     * Any probe of the first metric in a first-stage canary must have ended before a certifying stage passes.
     */
    private boolean holdsStage(Probe probe) {
        StageSchedule schedule = stage.getSchedule();
        if (layout.isPooled(probe.state.getScope())
                || 2 * probe.state.getCohortsCount()
                        > (schedule.isNarrow() ? schedule.getCanaryCount() : layout.getCohortCount())) {
            return true;
        }
        if (!(probe instanceof IncidentProbe incidentProbe)) {
            return false;
        }
        boolean large = incidentProbe.estimateRatio() >= IncidentProbe.MIN_HOLDING_RATIO;
        if (probe.getHarmProgress() >= MIN_HOLDING_PROGRESS) {
            return true;
        }
        boolean firstStageCanaries = probe.streamCohorts().allMatch(context::isFirstStageCanary);
        if (firstStageCanaries && probe.state.getMetric() == 0 && schedule.isCertifying()) {
            return true;
        }
        long delayMillis = probe.state.getStartMillis() - stage.getRecord().getStartMillis();
        long horizonMillis = Math.max(
                getPlannedMillis(),
                schedule.isCertifying()
                        ? StageSchedule.HORIZON_PERIOD_COUNT * stage.getRecord().getPeriodMillis()
                        : 0);
        if (firstStageCanaries || (schedule.hasFewCanaries() && delayMillis <= 2 * horizonMillis)) {
            return large || incidentProbe.favorsHarm();
        }
        return large
                && (schedule.isNarrow()
                        ? delayMillis <= 2 * getPlannedMillis()
                        : delayMillis <= getPlannedMillis() && probe.getElapsedMillis() < MAX_WIDE_STAGE_PROBE_MILLIS);
    }

    /** The silence rule sees these robots only once the cluster has given them time to reconnect. */
    private void checkDeferredSilences() {
        addCohortHold(
                Kind.KIND_COHORT_LOST,
                "Canary cohorts have not reported since a failure of a node",
                layout.streamCohorts()
                        .filter(context.assignments::isOnCandidate)
                        .filter(cohort -> {
                            CohortCounts counts = context.observations.getCohort(cohort);
                            return counts.countDeferredSilences() > counts.getRobotCount(RobotGauge.REPORTING);
                        })
                        .toArray());
    }

    private void checkStatedLimits() {
        for (StageSchedule.Limit limit : new StatedLimitWarnings(context).listExceededLimits()) {
            String scopeName = layout.describeScope(limit.scope()).getName();
            addHold(
                    Kind.KIND_WARNING,
                    String.format(
                            Locale.ROOT,
                            "The events of %s in %s are too rare to certify the stated limit of %.2f, and point to a higher ratio",
                            layout.getMetric(limit.metric()).getName(),
                            scopeName.isEmpty() ? "the fleet" : scopeName,
                            limit.ratio()),
                    context.streamEligible(limit.scope()).filter(context.assignments::isOnCandidate));
        }
    }

    private void checkRareValues(DenseInterimTests denseTests) {
        denseTests
                .streamExceededMetrics()
                .forEach(metric -> addHold(
                        Kind.KIND_WARNING,
                        "The canaries' values of " + layout.getMetric(metric).getName()
                                + " are beyond the limit, and too rare for a probe to show the cause; review them, then override or roll back",
                        layout.streamCohorts().filter(context.assignments::isCanary)));
    }

    private void checkMetricsArrive() {
        Experiment experiment = stage.getExperiment();
        Origin origin = experiment.findOrigin();
        for (int metric = 0; metric < layout.getMetricCount(); metric++) {
            if ((origin != null
                            && experiment
                                            .getPeriod()
                                            .computeDenominatorRatio(metric, origin, MIN_EXPECTED_ARRIVAL_COUNT)
                                            .orElse(1)
                                    < MIN_ARRIVAL_SHARE)
                    || hasStopped(layout.getMetricId(metric))) {
                addHold(
                        Kind.KIND_METRIC_MISSING,
                        "The canaries have stopped reporting "
                                + layout.getMetric(metric).getName() + ", and their controls have not",
                        streamComparedCohorts().filter(context.assignments::isOnCandidate));
            }
        }
    }

    /** Returns whether most working canaries that had the metric have sent none for minutes, unlike most controls. */
    private boolean hasStopped(int metricId) {
        int[] surplusCounts = new int[2];
        streamComparedCohorts().forEach(cohort -> {
            MetricSums sums = context.observations.getSums(cohort);
            if (sums.getRecentDenominator(metricId) >= MIN_EXPECTED_ARRIVAL_COUNT
                    && context.observations.getWorkingCount(cohort) > 0) {
                surplusCounts[context.assignments.isOnCandidate(cohort) ? 1 : 0] +=
                        sums.isCurrent(metricId, context.getTimeMillis()) ? 1 : -1;
            }
        });
        return surplusCounts[0] > 0 && surplusCounts[1] < 0;
    }

    /** Returns the cohorts of the stage's period, or all if it has none. */
    private IntStream streamComparedCohorts() {
        Experiment experiment = stage.getExperiment();
        return experiment.isDrawn()
                ? Arrays.stream(experiment.getPeriod().getDraw().getCohorts())
                : context.streamEligible(layout.getFleetScope());
    }

    private void checkCandidateRuns() {
        Observations observations = context.observations;
        double runningCount =
                sumCanaries(cohort -> observations.getCandidate(cohort).getRobotCount(RobotGauge.REPORTING));
        double presentCount =
                sumCanaries(cohort -> observations.getCohort(cohort).getRobotCount(RobotGauge.REPORTING)
                        + observations.getCandidate(cohort).getRobotCount(RobotGauge.SILENT));
        double usualCount = stage.getSchedule().isLast()
                ? stage.getRecord().getWorkingShare() * sumCanaries(observations::getRobotCount)
                : 0;
        double requiredCount = Math.ceil(Math.max(
                presentCount * (stage.getSchedule().isLast() ? MIN_CANDIDATE_SHARE : MIN_WORK_SHARE),
                usualCount * MIN_WORK_SHARE));
        if (runningCount < requiredCount) {
            addHold(
                    Kind.KIND_NOT_ON_CANDIDATE,
                    String.format(
                            Locale.ROOT,
                            "%.0f robots report that they run the candidate; %.0f are required",
                            runningCount,
                            requiredCount),
                    layout.streamCohorts()
                            .filter(cohort -> context.assignments.isOnCandidate(cohort)
                                    && 2 * observations.getCandidate(cohort).getRobotCount(RobotGauge.REPORTING)
                                            < observations.getRobotCount(cohort)));
        }
    }

    /** The fleet's shares would hide a small class that cannot load the candidate, which is then promoted untested. */
    private void checkClassesRun() {
        for (int scope : stage.getSchedule().isNarrow() ? new int[0] : layout.listPooledScopes()) {
            int[] canaries = context.streamEligible(scope)
                    .filter(context.assignments::isOnCandidate)
                    .toArray();
            int reportingCount = Arrays.stream(canaries)
                    .map(cohort -> context.observations.getCohort(cohort).getRobotCount(RobotGauge.REPORTING))
                    .sum();
            if (scope != layout.getFleetScope()
                    && reportingCount >= MIN_UNSWITCHED_ROBOT_COUNT
                    && context.streamEligible(scope)
                            .mapToObj(context.observations::getCandidate)
                            .allMatch(counts -> counts.getWorkingSeconds() == 0
                                    && counts.getRobotCount(RobotGauge.REPORTING) == 0)) {
                addCohortHold(
                        Kind.KIND_NOT_ON_CANDIDATE,
                        "No robot of " + layout.describeScope(scope).getName() + " has run the candidate",
                        canaries);
            }
        }
    }

    private void checkEvidence(DenseInterimTests denseTests) {
        List<BetRecord> pending = stage.listPendingCertifications();
        if (stage.awaitsFirstEvent()) {
            addHold(
                    Kind.KIND_INSUFFICIENT_EVIDENCE,
                    "The stated limit cannot be tested yet, because no robot has had an incident",
                    IntStream.empty());
        } else if (!pending.isEmpty()) {
            BetRecord slowest = Collections.min(pending, Comparator.comparingDouble(BetRecord::getProgress));
            Scope scope = layout.describeScope(slowest.getScope());
            addHold(
                    Kind.KIND_INSUFFICIENT_EVIDENCE,
                    String.format(
                            Locale.ROOT,
                            "%d tests need more events; the slowest has %.0f%% of the evidence that the rate ratio of %s in %s is below %.2f",
                            pending.size(),
                            100 * Math.max(0, slowest.getProgress()),
                            layout.getMetric(slowest.getMetric()).getName(),
                            scope.getName().isEmpty() ? "the fleet" : scope.getName(),
                            slowest.getLimit()),
                    IntStream.empty());
        } else if (!stage.getRecord().getScored()
                && (stage.getRecord().getPeriodMillis() > stage.getSchedule().getSoakMillis()
                        || stage.getElapsedMillis() >= stage.getSchedule().getSoakMillis())) {
            Origin origin = stage.getExperiment().findOrigin();
            long remainingMillis = stage.getRecord().getPeriodMillis()
                    - (origin == null ? 0 : context.getTimeMillis() - origin.getTimeMillis());
            addHold(
                    Kind.KIND_INSUFFICIENT_EVIDENCE,
                    "The stage must count incidents on the candidate for another " + formatWait(remainingMillis),
                    IntStream.empty());
        }
        String pendingNames = denseTests
                .streamPendingMetrics()
                .mapToObj(metric -> layout.getMetric(metric).getName())
                .collect(Collectors.joining(", "));
        if (!pendingNames.isEmpty()) {
            addHold(Kind.KIND_INSUFFICIENT_EVIDENCE, "More data is needed to test " + pendingNames, IntStream.empty());
        }
    }

    private static String formatWait(long millis) {
        long seconds = Math.max(1, (millis + 999) / 1000);
        return seconds < Duration.ofHours(1).toSeconds()
                ? seconds + " s"
                : String.format(Locale.ROOT, "%.1f h", seconds / 3600.0);
    }

    private void checkSoak() {
        long soakMillis = stage.getSchedule().getSoakMillis();
        if (stage.getElapsedMillis() < soakMillis) {
            addHold(
                    Kind.KIND_SOAK,
                    "The soak has " + formatWait(soakMillis - stage.getElapsedMillis()) + " left",
                    IntStream.empty());
            return;
        }
        if (stage.getRecord().getScored()
                && (sumCandidateSeconds() < computeRequiredSeconds() || hasLostAllCanaries())) {
            addWorkHold();
        }
    }

    /** The tests must have seen the stage's planned length outside warm-ups, with the incidents that were posted for it. */
    private void checkCountedTime(WarmUpClock warmUpClock) {
        long excusedMillis = warmUpClock.getExcusedMillis();
        long endMillis = stage.getRecord().getStartMillis() + excusedMillis + getPlannedMillis();
        if (excusedMillis > 0 && context.getTimeMillis() < endMillis) {
            addHold(
                    Kind.KIND_WARM_UP,
                    "The canaries must run for another " + formatWait(endMillis - context.getTimeMillis())
                            + " outside their warm-up",
                    IntStream.empty());
        }
        if (context.getTimeMillis() >= endMillis && context.observations.getOldestQueuedMillis() < endMillis) {
            addHold(
                    Kind.KIND_QUEUED_INCIDENTS,
                    "The tests have yet to count incidents that were posted late",
                    IntStream.empty());
        }
    }

    private void checkNextDraw(Conditions conditions, Stages stages) {
        // A draw at night would leave out most of the fleet. After a day, the fleet has shrunk instead.
        long remainingMillis = stage.getRecord().getPeriodMillis() + FleetHistory.DAY_MILLIS - stage.getElapsedMillis();
        if (remainingMillis >= 0 && !context.observations.isFleetWorking()) {
            addHold(
                    Kind.KIND_IDLE_FLEET,
                    "At most half of the usual robots work. The gate waits for more, for up to "
                            + formatWait(remainingMillis),
                    IntStream.empty());
        }
        if (!stages.isClearOfFreezes(conditions)) {
            addHold(Kind.KIND_FREEZE, "The next stage needs cohorts that are in a freeze window", IntStream.empty());
        }
    }

    private void addWorkHold() {
        Assignments assignments = context.assignments;
        int[] revertedCanaries = layout.streamCohorts()
                .filter(cohort -> assignments.isCanary(cohort) && assignments.isRevertedByGate(cohort))
                .toArray();
        if (revertedCanaries.length > 0
                && context.streamEligible(layout.getFleetScope()).noneMatch(assignments::isCanary)) {
            addCohortHold(
                    Kind.KIND_LOW_WORKING_TIME,
                    "No canary remains, because the gate has reverted them to the old model; review its evidence, then override or roll back",
                    revertedCanaries);
            return;
        }
        if (hasLostAllCanaries()) {
            addHold(
                    Kind.KIND_LOW_WORKING_TIME,
                    "No canary remains, because they have left the rollout",
                    IntStream.empty());
            return;
        }
        addHold(
                Kind.KIND_LOW_WORKING_TIME,
                String.format(
                        Locale.ROOT,
                        "Robots have worked %.0f s on the candidate in this stage%s; %.0f s are required",
                        sumCandidateSeconds(),
                        layout.streamCohorts().anyMatch(assignments::isHeldBackByProbe)
                                ? ", and a probe keeps canaries on the old model"
                                : "",
                        computeRequiredSeconds()),
                IntStream.empty());
    }

    private double computeRequiredSeconds() {

        double robotCount = layout.streamCohorts()
                .filter(cohort -> context.assignments.isCanary(cohort) && context.assignments.isEligible(cohort))
                .map(context.observations::getRobotCount)
                .sum();
        // Canaries that have never worked have no usual share, and do not pass for that reason.
        double workingShare =
                stage.getRecord().getWorkingShare() > 0 ? stage.getRecord().getWorkingShare() : MIN_WORK_SHARE;
        return Math.max(1, MIN_WORK_SHARE * workingShare * robotCount * (double) getPlannedMillis() / 1000);
    }

    private long getPlannedMillis() {
        return stage.getSchedule().isCertifying()
                ? stage.getSchedule().getSoakMillis()
                : stage.getRecord().getPeriodMillis();
    }

    private double sumCandidateSeconds() {
        return layout.streamCohorts()
                .filter(context.assignments::isEligible)
                .mapToDouble(stage.getOrigin()::getCandidateSeconds)
                .sum();
    }

    private double sumCanaries(IntToDoubleFunction value) {
        return layout.streamCohorts()
                .filter(context.assignments::isOnCandidate)
                .mapToDouble(value)
                .sum();
    }

    private void addCohortHold(Kind kind, String message, int[] cohorts) {
        if (cohorts.length > 0) {
            addHold(kind, message, Arrays.stream(cohorts));
        }
    }

    private void addHold(Kind kind, String message, IntStream cohorts) {
        holds.add(GateHold.newBuilder()
                .setKind(kind)
                .setMessage(message)
                .addAllCohortIds(layout.listCohortIds(cohorts.limit(MAX_LISTED_COHORT_COUNT)))
                .build());
    }
}
