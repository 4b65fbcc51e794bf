package dev.koru.gate.scheduler;

import dev.koru.gate.design.ErrorBudget;
import dev.koru.gate.design.Layout;
import dev.koru.gate.detector.dense.DenseProbeBudget;
import dev.koru.gate.detector.incident.CusumDetector;
import dev.koru.gate.experiment.DenseArms;
import dev.koru.gate.experiment.Draw;
import dev.koru.gate.explanation.EvidenceBuilder;
import dev.koru.gate.proto.BetRecord;
import dev.koru.gate.proto.ProbeBudgetRecord;
import dev.koru.gate.proto.ProbeRecord;
import dev.koru.gate.state.Assignments;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.ProbedMetrics;
import dev.koru.gate.state.Records;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.step.Decision;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Owns every cohort's arm. It starts, runs and ends the probes, and applies the draws of stages and swaps. A cohort is in one probe at most. */
public final class ExperimentScheduler {
    private static final String BUDGET_KEY = "probe-budget";
    private static final long SCHEDULED_INTERVAL_MILLIS = Duration.ofHours(20).toMillis();

    /** An anomaly of this ratio takes the candidate off a frozen site, although it cannot return until the freeze ends. */
    static final double FREEZE_OVERRIDING_RATIO = 8;

    private static final int MAX_MILD_COHORT_COUNT = 400;

    private final RolloutContext context;
    private final Layout layout;
    private final Assignments assignments;
    private final CusumDetector cusumDetector;
    private final EvidenceBuilder evidence;
    private final Map<Integer, Probe> probes = new TreeMap<>();

    /** Cohorts whose probe has ended, but which a freeze window keeps from returning to the candidate. */
    private final BitSet waitingCohorts = new BitSet();

    /** Cohorts that the current anomaly has taken from other probes. They wait too, unless its probe starts. */
    private final BitSet preemptedCohorts = new BitSet();

    private ProbeBudgetRecord budget = ProbeBudgetRecord.getDefaultInstance();
    private long nextScheduleCheckMillis;

    public ExperimentScheduler(RolloutContext context, CusumDetector cusumDetector, EvidenceBuilder evidence) {
        this.context = context;
        this.cusumDetector = cusumDetector;
        this.evidence = evidence;
        layout = context.layout;
        assignments = context.assignments;
    }

    public Collection<Probe> getProbes() {
        return probes.values();
    }

    public void addCanary(int cohort) {
        assignments.addCanary(cohort);
    }

    public void assignSwapArms(Draw draw) {
        for (int row = 0; row < draw.getDrawnCount(); row++) {
            assignments.setSwapArm(draw.getCohorts()[row], Assignments.Arm.ofModel(draw.isCanary(row)));
        }
    }

    public void clearSwapArms(IntStream cohorts) {
        cohorts.forEach(cohort -> assignments.setSwapArm(cohort, Assignments.Arm.NONE));
    }

    public boolean isInProbedScope(int cohort) {
        return assignments.isProbed(cohort)
                || probes.values().stream()
                        .anyMatch(probe ->
                                probe instanceof IncidentProbe && layout.isMember(cohort, probe.state.getScope()));
    }

    /** Adds cohorts that are about to become canaries to the probes of their scopes, if any, on the old model. */
    public void joinProbes(int[] cohorts, Decision decision) {
        int[] joining = Arrays.stream(cohorts)
                .filter(cohort -> !assignments.isProbed(cohort) && isInProbedScope(cohort))
                .toArray();
        if (joining.length > 0) {
            Arrays.stream(joining).forEach(this::joinProbe);
            decision.addNotice(
                    GateStep.Notice.Kind.KIND_PROBE_STARTED,
                    Arrays.stream(joining),
                    Evidence.getDefaultInstance(),
                    "The new stage's cohorts join an open probe, on the old model.");
        }
    }

    private void joinProbe(int cohort) {
        probes.values().stream()
                .filter(probe -> !assignments.isProbed(cohort)
                        && probe instanceof IncidentProbe
                        && layout.isMember(cohort, probe.state.getScope()))
                .findFirst()
                .ifPresent(probe -> {
                    assignments.setProbeArm(cohort, Assignments.Arm.OLD);
                    probe.state.addCohorts(cohort);
                    context.setProbe(cohort, probe);
                    probe.saveState();
                });
    }

    /** Ends all other probes without a verdict, and adds their cohorts to {@code target}, on the old model. */
    void mergeProbes(Probe target, Decision decision) {
        BitSet joining = new BitSet();
        layout.streamCohorts().filter(assignments::isProbed).forEach(joining::set);
        target.streamCohorts().forEach(joining::clear);
        probes.values().stream().filter(probe -> probe != target).forEach(Probe::deleteState);
        probes.values().removeIf(probe -> probe != target);
        waitingCohorts.clear();
        if (joining.isEmpty()) {
            return;
        }
        joining.stream().forEach(cohort -> {
            assignments.setProbeArm(cohort, Assignments.Arm.OLD);
            target.state.addCohorts(cohort);
        });
        Map.copyOf(probes).forEach(this::addProbe);
        target.saveState();
        decision.addNotice(
                GateStep.Notice.Kind.KIND_PROBE_STARTED,
                joining.stream(),
                Evidence.getDefaultInstance(),
                "The cohorts of other probes join that of the fleet, on the old model.");
    }

    public void advanceProbes(Decision decision) {
        if (!probes.isEmpty()) {
            probes.values().removeIf(probe -> {
                Probe.Outcome outcome = decision.isFinal() ? Probe.Outcome.OPEN : probe.advanceProbe(decision);
                if (outcome != Probe.Outcome.OPEN) {
                    endProbe(probe, outcome, decision);
                }
                return outcome != Probe.Outcome.OPEN;
            });
        }
        releaseWaitingCohorts(decision);
        if (context.getTimeMillis() >= nextScheduleCheckMillis
                && decision.getConditions().isDataFresh()
                && !decision.isFinal()) {
            nextScheduleCheckMillis = context.getTimeMillis() + CusumDetector.WINDOW_MILLIS;
            startScheduledProbe(decision);
        }
    }

    /**
     * Ends all probes before a promotion without a watch. One of a large rise has had no time to decide, and nothing would
     * test its cohorts again, so they stay on the old model.
     */
    public void abortAllProbes(Decision decision) {
        for (Probe probe : probes.values()) {
            int[] cohorts = probe.streamCohorts().toArray();
            if (probe instanceof IncidentProbe incidentProbe
                    && incidentProbe.estimateRatio() >= IncidentProbe.MIN_HOLDING_RATIO
                    && cohorts.length > 0) {
                leaveOnOldModel(
                        probe,
                        cohorts,
                        "The rollout was promoted without a watch during this probe, so its cohorts stay on the old model.",
                        decision);
                probe.deleteState();
            } else {
                endProbe(probe, Probe.Outcome.UNDECIDED, decision);
            }
        }
        probes.clear();
    }

    /** Ends all probes as undecided, and returns whether every cohort has been released. */
    public boolean endAllProbes(Decision decision) {
        probes.values().forEach(probe -> endProbe(probe, Probe.Outcome.UNDECIDED, decision));
        probes.clear();
        releaseWaitingCohorts(decision);
        return waitingCohorts.isEmpty();
    }

    /** Probes the strongest of overlapping {@code anomalies}, and reports those that it cannot probe. */
    public void startProbes(List<Finding> anomalies, Decision decision) {
        BitSet takenCohorts = new BitSet();
        anomalies.stream()
                .sorted(Comparator.comparingDouble(Finding::getStrength).reversed())
                .forEach(anomaly -> {
                    int[] members = layout.getMembers(anomaly.scope());
                    boolean dense = layout.isDense(anomaly.metric());
                    if (Arrays.stream(members).anyMatch(takenCohorts::get)) {
                        return;
                    }
                    preemptProbes(anomaly, decision);
                    if (Arrays.stream(members).noneMatch(this::isUnprobedCanary)
                            || ((dense && layout.isPooled(anomaly.scope()))
                                    ? !isDenseProbeDue(anomaly)
                                    : probes.values().stream()
                                            .anyMatch(probe -> probe instanceof DenseProbe == dense
                                                    && probe.state.getScope() == anomaly.scope()))) {
                        return;
                    }
                    boolean overridesFreeze = !dense && anomaly.getRatio() >= FREEZE_OVERRIDING_RATIO;
                    int[] cohorts = Arrays.stream(members)
                            .filter(cohort -> isAvailable(cohort) && (overridesFreeze || !decision.isFrozen(cohort)))
                            .toArray();
                    if (!dense) {
                        cusumDetector.resetScores(anomaly.scope(), anomaly.metric());
                    }
                    if (cohorts.length == 0 || !context.canSwitchBack()) {
                        decision.reportAlarm(
                                anomaly,
                                context.canSwitchBack()
                                        ? "The metric got worse, but a freeze window or the switch limit prevents a probe."
                                        : "The metric got worse, but probes are off, so the cause is unknown.");
                        return;
                    }
                    Probe probe = startProbe(
                            anomaly,
                            dense && !layout.isCohort(anomaly.scope())
                                    ? DenseProbe.selectCohorts(
                                            layout,
                                            anomaly,
                                            layout.streamCohorts()
                                                    .filter(cohort -> isAvailable(cohort) && !decision.isFrozen(cohort))
                                                    .toArray(),
                                            decision.getRandom())
                                    : anomaly.isMild() ? selectMildSample(cohorts, decision) : cohorts,
                            false,
                            decision);
                    probe.streamCohorts().forEach(takenCohorts::set);
                });
        preemptedCohorts.clear();
    }

    /** Frees the suspected cohorts from the probes that matter less than {@code anomaly}. Those continue with the others. */
    private void preemptProbes(Finding anomaly, Decision decision) {
        preemptedCohorts.clear();
        probes.values().removeIf(probe -> {
            if (!probe.yieldsTo(anomaly)) {
                return false;
            }
            boolean overridesFreeze = anomaly.isFlood() && anomaly.getRatio() >= FREEZE_OVERRIDING_RATIO;
            int[] cohorts = probe.removeCohorts(cohort -> layout.isMember(cohort, anomaly.scope())
                    && (overridesFreeze ? context.hasSwitchesForDraw(cohort) : decision.canRedraw(cohort)));
            Arrays.stream(cohorts).forEach(waitingCohorts::set);
            Arrays.stream(cohorts).forEach(preemptedCohorts::set);
            boolean empty =
                    cohorts.length > 0 && probe.streamCohorts().findAny().isEmpty();
            if (empty) {
                probe.deleteState();
            }
            return empty;
        });
    }

    /** The detectors do not see probed cohorts, so a probe that can take hours leaves them some: the oldest, in which a leak shows first. */
    private int[] selectMildSample(int[] cohorts, Decision decision) {
        int[] younger = Draw.shuffleValues(cohorts, decision.getRandom()).stream()
                .sorted(Comparator.comparingLong(assignments::getMillisSinceSwitch))
                .limit(cohorts.length - cohorts.length / 4)
                .mapToInt(Integer::intValue)
                .toArray();
        return Draw.shuffleValues(younger, decision.getRandom()).stream()
                .limit(MAX_MILD_COHORT_COUNT)
                .mapToInt(Integer::intValue)
                .toArray();
    }

    public Evidence describeProbe(Probe probe) {
        BetRecord test = probe.getLeadingTest();
        Evidence.Builder described = evidence
                .describeFinding(Finding.ofExperiment(
                        Evidence.Rule.RULE_PROBE, test.getScope(), test.getMetric(), probe.experiment))
                .toBuilder();
        if (layout.isDense(test.getMetric())) {
            DenseArms.describeArms(described, layout.getMetric(test.getMetric()), test.getCanary(), test.getControl());
        }
        if (probe.state.getStopCount() > 0) {
            described.addNotes(
                    "The probe also compared the arms by %d shutdowns and restarts of robots, which these counts omit."
                            .formatted(Math.round(probe.state.getStopCount())));
        }
        return described
                .setHarmProgress(Math.max(0, Math.min(1, probe.getHarmProgress())))
                .build();
    }

    public void restore(Set<String> changedKeys) {
        if (changedKeys.contains(BUDGET_KEY)) {
            budget = context.records
                    .readRecord(BUDGET_KEY, ProbeBudgetRecord.parser())
                    .orElseGet(ProbeBudgetRecord::getDefaultInstance);
        }
        Records.streamKeyNumbers(changedKeys, Probe.KEY_PREFIX).forEach(this::restoreProbe);
        if (!changedKeys.isEmpty()) {
            waitingCohorts.clear();
            layout.streamCohorts().filter(assignments::isProbed).forEach(waitingCohorts::set);
            probes.values().forEach(probe -> probe.streamCohorts().forEach(waitingCohorts::clear));
        }
    }

    private void restoreProbe(int number) {
        boolean known = probes.remove(number) != null;
        context.records
                .readRecord(Probe.KEY_PREFIX + number, ProbeRecord.parser())
                .ifPresent(record -> {
                    Probe probe = Probe.fromRecord(context, number, record.toBuilder());
                    probe.experiment.readRecords(key -> true);
                    addProbe(number, probe);
                    if (!known && probe instanceof IncidentProbe) {
                        cusumDetector.resetScores(record.getScope(), record.getMetric());
                        cusumDetector.onProbeStarted(record.getScope(), record.getCohortsList());
                    }
                });
    }

    private void addProbe(int number, Probe probe) {
        probes.put(number, probe);
        for (int cohort : probe.state.getCohortsList()) {
            context.setProbe(cohort, probe);
            context.stopProbeCohorts.set(cohort, probe.yieldsToOtherIncidents());
        }
    }

    private boolean isUnprobedCanary(int cohort) {
        return preemptedCohorts.get(cohort) || (assignments.isOnCandidate(cohort) && !assignments.isProbed(cohort));
    }

    /** During a swap, a cohort on the old model may run the candidate in the next period, so it is suspected too. */
    private boolean isAvailable(int cohort) {
        return (preemptedCohorts.get(cohort)
                        || (!assignments.isProbed(cohort)
                                && (assignments.isOnCandidate(cohort) || assignments.isSwapped(cohort))))
                && context.hasSwitchesForDraw(cohort);
    }

    private boolean isDenseProbeDue(Finding anomaly) {
        if (probes.values().stream()
                .anyMatch(probe -> probe instanceof DenseProbe && layout.isPooled(probe.state.getScope()))) {
            return false;
        }
        // A stage's own looks repeat the anomaly that a probe has just cleared.
        return anomaly.experiment() == null || !ProbedMetrics.isProbed(context, anomaly.metric());
    }

    /** Returns the share of the fleet that a dense probe switches at most. */
    private double getDenseProbeShare() {
        return Math.min(1, (double) DenseProbeBudget.COHORT_COUNT / layout.getCohortCount());
    }

    /** The dense detector misses harm that grows slowly, so probes also run after a day, and daily in a large fleet. */
    private void startScheduledProbe(Decision decision) {
        long lastMillis = Math.max(
                budget.getLastScheduledProbeMillis(), context.stage.getRecord().getStartMillis());
        double intervalFactor = budget.getLastScheduledProbeMillis() == 0 ? 1 : Math.max(1, 10 * getDenseProbeShare());
        if (!context.canSwitchBack()
                || !context.stage.getSchedule().isLast()
                || context.getTimeMillis() - lastMillis
                        < Math.round((double) SCHEDULED_INTERVAL_MILLIS * intervalFactor)
                || probes.values().stream().anyMatch(probe -> layout.isPooled(probe.state.getScope()))) {
            return;
        }
        for (int metric : layout.listDenseMetrics()) {
            int metricId = layout.getMetric(metric).getId();
            if (layout.streamCohorts()
                    .anyMatch(cohort ->
                            context.observations.getCohort(cohort).getSums().getRecentDenominator(metricId) > 0)) {
                int[] cohorts = layout.streamCohorts()
                        .filter(cohort -> isAvailable(cohort)
                                && !decision.isFrozen(cohort)
                                && context.observations.getWorkingCount(cohort) > 0)
                        .toArray();
                if (cohorts.length >= DenseProbe.MIN_CERTIFIED_COHORT_COUNT) {
                    Finding anomaly = Finding.ofAnomaly(layout.getFleetScope(), metric, 1, 1);
                    startProbe(
                            anomaly,
                            DenseProbe.selectCohorts(layout, anomaly, cohorts, decision.getRandom()),
                            true,
                            decision);
                }
                return;
            }
        }
    }

    private Probe startProbe(Finding anomaly, int[] cohorts, boolean scheduled, Decision decision) {
        ErrorBudget.ProbeTier tier = getTier(anomaly);
        int tierCount = budget.getProbeCountsOrDefault(tier.ordinal(), 0) + 1;
        ProbeBudgetRecord.Builder nextBudget = budget.toBuilder().putProbeCounts(tier.ordinal(), tierCount);
        if (scheduled) {
            nextBudget.setLastScheduledProbeMillis(context.getTimeMillis());
        } else if (tier == ErrorBudget.ProbeTier.DENSE) {
            // Controllers of feature levels up to 4 read it.
            nextBudget.setLastDenseProbeMillis(context.getTimeMillis());
        }
        saveBudget(nextBudget);
        ProbeRecord.Builder state = ProbeRecord.newBuilder()
                .setScope(anomaly.scope())
                .setMetric(anomaly.metric())
                .setStartMillis(context.getTimeMillis())
                .setLevel(context.budget.getProbeLevel(tier, tierCount))
                .setSuspectedRatio(anomaly.getRatio())
                .setStartUnverifiedMillis(context.observations.getUnverifiedMillis())
                .setMild(anomaly.isMild())
                .setStartedByStops(anomaly.concernsStops())
                .setScheduled(scheduled);
        decision.addNotice(
                GateStep.Notice.Kind.KIND_PROBE_STARTED,
                Arrays.stream(cohorts),
                evidence.describeFinding(anomaly),
                scheduled
                        ? "The daily probe compares the two models at some sites."
                        : "The metric got worse, so a probe compares the two models.");
        for (int cohort : cohorts) {
            state.addCohorts(cohort);
            waitingCohorts.clear(cohort);
            assignments.setProbeArm(cohort, Assignments.Arm.ofModel(assignments.isOnCandidate(cohort)));
        }
        int number = budget.getProbeCountsMap().values().stream()
                .mapToInt(Integer::intValue)
                .sum();
        Probe probe = Probe.fromRecord(context, number, state);
        addProbe(number, probe);
        probe.startFirstPeriod(decision);
        if (probe instanceof IncidentProbe) {
            cusumDetector.onProbeStarted(state.getScope(), state.getCohortsList());
        }
        return probe;
    }

    private ErrorBudget.ProbeTier getTier(Finding anomaly) {
        if (layout.isPooled(anomaly.scope())) {
            return layout.isDense(anomaly.metric()) ? ErrorBudget.ProbeTier.DENSE : ErrorBudget.ProbeTier.POOLED;
        }
        return layout.isCohort(anomaly.scope()) ? ErrorBudget.ProbeTier.COHORT : ErrorBudget.ProbeTier.SITE;
    }

    private void endProbe(Probe probe, Probe.Outcome outcome, Decision decision) {
        int[] cohorts = probe.streamCohorts().toArray();
        Evidence probeEvidence = describeProbe(probe);
        if (outcome == Probe.Outcome.HARM) {
            decision.rollBack(probe.state.getScope(), probeEvidence);
            ClassEscalation.raiseIfShared(context, probe.state.getScope(), probe.state.getMetric());
        } else if (outcome == Probe.Outcome.UNDECIDED
                && probe instanceof IncidentProbe undecided
                && undecided.pointsToCandidate()
                && cohorts.length > 0) {
            leaveOnOldModel(
                    probe,
                    cohorts,
                    "The probe ended undecided but points to the candidate, so its cohorts stay on the old model.",
                    decision);
            ClassEscalation.raiseIfShared(context, probe.state.getScope(), probe.state.getMetric());
        } else if (cohorts.length > 0) {
            boolean cleared = outcome == Probe.Outcome.CLEAR;
            if (probe instanceof IncidentProbe incidentProbe) {
                incidentProbe.saveOffset(cleared);
                if (incidentProbe.hasAcceptedLargeRise()) {
                    decision.reportAlarm(
                            Finding.ofAnomaly(probe.state.getScope(), probe.state.getMetric(), 1, 1),
                            "The rate stays at several times its baseline on both models. The candidate can still be the cause, if its harm outlasts a switch or takes hours to build up.");
                }
            } else if (!probe.state.getScheduled() && layout.isPooled(probe.state.getScope())) {
                DenseProbeBudget.addClear(context, probe.state);
                ProbedMetrics.addProbe(
                        context, probe.state.getMetric(), ((DenseProbe) probe).streamTestedMetrics(), cleared);
            }
            decision.addNotice(
                    cleared ? GateStep.Notice.Kind.KIND_PROBE_CLEARED : GateStep.Notice.Kind.KIND_PROBE_UNDECIDED,
                    Arrays.stream(cohorts),
                    probeEvidence,
                    cleared
                            ? "The probe found the candidate no worse than the old model."
                            : "The probe ended undecided, so its cohorts return to the candidate.");
        }
        Arrays.stream(cohorts).forEach(waitingCohorts::set);
        probe.deleteState();
    }

    private void leaveOnOldModel(Probe probe, int[] cohorts, String message, Decision decision) {
        decision.leaveOnOldModel(cohorts, describeProbe(probe), message);
    }

    private void releaseWaitingCohorts(Decision decision) {
        for (int cohort = waitingCohorts.nextSetBit(0); cohort >= 0; cohort = waitingCohorts.nextSetBit(cohort + 1)) {
            if (!assignments.isHeldBackByProbe(cohort) || !decision.isFrozen(cohort)) {
                assignments.setProbeArm(cohort, Assignments.Arm.NONE);
                waitingCohorts.clear(cohort);
            }
        }
    }

    private void saveBudget(ProbeBudgetRecord.Builder next) {
        budget = next.build();
        context.records.writeRecord(BUDGET_KEY, budget);
    }
}
