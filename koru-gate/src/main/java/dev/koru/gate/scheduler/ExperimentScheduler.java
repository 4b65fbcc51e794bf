package dev.koru.gate.scheduler;

import dev.koru.gate.design.Layout;
import dev.koru.gate.detector.DetectorSet;
import dev.koru.gate.detector.dense.DenseProbeBudget;
import dev.koru.gate.detector.incident.CusumDetector;
import dev.koru.gate.experiment.DenseArms;
import dev.koru.gate.experiment.Draw;
import dev.koru.gate.explanation.EvidenceBuilder;
import dev.koru.gate.proto.BetRecord;
import dev.koru.gate.proto.ProbeRecord;
import dev.koru.gate.state.Assignments;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.ProbeView;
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
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Owns every cohort's arm. It starts, runs and ends the probes, and applies the draws of stages and swaps. A cohort is in one probe at most. */
public final class ExperimentScheduler {
    private static final long SCHEDULED_INTERVAL_MILLIS = Duration.ofHours(20).toMillis();

    /** An anomaly of this ratio takes the candidate off a frozen site, although it cannot return until the freeze ends. */
    static final double FREEZE_OVERRIDING_RATIO = 8;

    private static final int MAX_MILD_COHORT_COUNT = 400;

    /** The oldest cohorts of a scope are those in which a leak can have caused its rise. */
    private static final double START_AGE_QUANTILE = 0.8;

    private final RolloutContext context;
    private final Layout layout;
    private final Assignments assignments;
    private final CusumDetector cusumDetector;
    private final EvidenceBuilder evidence;
    private final Map<Integer, Probe> probes = new TreeMap<>();

    /** Cohorts whose probe has ended, but which a freeze window keeps from returning to the candidate. */
    private final BitSet waitingCohorts = new BitSet();

    /**
     * The waiting cohorts whose return has only the declared warm-up, as at the start of a stage. A washout would hide a minute of gross
     * harm on all of them. A single cohort or a flood keeps it, because a recurring shock in that minute would pass for harm.
     */
    private final BitSet washoutFreeCohorts = new BitSet();

    /** Cohorts that the current anomaly has taken from other probes. They wait too, unless its probe starts. */
    private final BitSet preemptedCohorts = new BitSet();

    private final ProbeBudget budget;
    private final ScopeAttribution attribution;
    private long nextScheduleCheckMillis;

    public ExperimentScheduler(RolloutContext context, DetectorSet detectors, EvidenceBuilder evidence) {
        this.context = context;
        cusumDetector = detectors.cusumDetector;
        budget = new ProbeBudget(context);
        attribution = new ScopeAttribution(context, detectors.posteriorDetector, probes.values());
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
                    probe.addCohort(cohort);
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
        joining.stream().forEach(target::addCohort);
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
                if (outcome == Probe.Outcome.CLEAR_EXCEPT_HOLDOUT) {
                    startHoldout((SequentialProbe) probe, decision);
                    return false;
                }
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
            AcceptedRises.endOffsets(context);
        }
    }

    private void startHoldout(SequentialProbe probe, Decision decision) {
        Evidence probeEvidence = describeProbe(probe);
        int[] released = probe.startHoldout(decision.getRandom());
        resetSlowTests(probe);
        Arrays.stream(released).forEach(waitingCohorts::set);
        decision.addNotice(
                GateStep.Notice.Kind.KIND_PROBE_CLEARED,
                Arrays.stream(released),
                probeEvidence,
                "The rise has continued on the old model, so these cohorts return to the candidate. The probe's others stay, to show whether it ends later.");
    }

    /** Lowers the evidence that later verdicts need for the metrics of the partial rollbacks in {@code decision}. */
    public void recordRollbacks(Decision decision) {
        if (!decision.hasRollback()
                || decision.isFinal()
                || !decision.getConditions().supportsSequentialProbes()) {
            return;
        }
        decision.getStep().getRollbacksList().stream()
                .filter(rollback -> !rollback.getUndecided())
                .forEach(budget::recordRollback);
        for (Probe probe : probes.values()) {
            if (probe instanceof SequentialProbe sequential) {
                sequential.adoptProvenLevel();
                sequential.saveState();
            }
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

    /** Returns the cohorts of {@code probe} that pass {@code filter} to the candidate, without a verdict. The probe continues with the others. */
    void dismissCohorts(Probe probe, IntPredicate filter, Decision decision) {
        Evidence probeEvidence = describeProbe(probe);
        int[] cohorts = probe.removeCohorts(filter);
        decision.getStep()
                .addNotices(GateStep.Notice.newBuilder()
                        .setKind(GateStep.Notice.Kind.KIND_PROBE_UNDECIDED)
                        .addAllCohortIds(layout.listCohortIds(Arrays.stream(cohorts)))
                        .setEvidence(probeEvidence)
                        .setMessage("An operator has released the holds, so the cohorts return to the candidate."));
        if (probe.streamCohorts().allMatch(filter)) {
            probe.deleteState();
            probes.values().remove(probe);
            resetAssumedOdds(probe);
        }
        Arrays.stream(cohorts).forEach(waitingCohorts::set);
        releaseWaitingCohorts(decision);
    }

    /** A probe of holds or late harm has given the detector odds for which it has seen no events. They would repeat the probe. */
    private static void resetAssumedOdds(Probe probe) {
        if (probe instanceof SequentialProbe sequential
                && !probe.state.getSequential().getStartedByOdds()) {
            sequential.resetOdds();
        }
    }

    /** Probes the strongest of overlapping {@code anomalies}, and reports those that it cannot probe. */
    public void startProbes(List<Finding> anomalies, Decision decision) {
        BitSet takenCohorts = new BitSet();
        for (Finding anomaly : anomalies.stream()
                .sorted(Comparator.comparingDouble(Finding::getStrength).reversed())
                .toList()) {
            if (Arrays.stream(layout.getMembers(anomaly.scope())).noneMatch(takenCohorts::get)
                    && !attribution.isExplained(anomaly)) {
                probeAnomaly(attribution.widenAnomaly(anomaly), decision)
                        .ifPresent(probe -> probe.streamCohorts().forEach(takenCohorts::set));
                preemptedCohorts.clear();
            }
        }
    }

    /** Returns the probe that has taken cohorts for {@code anomaly}, if any has. */
    private Optional<Probe> probeAnomaly(Finding anomaly, Decision decision) {
        boolean clear = attribution.isClear(anomaly);
        boolean sequential =
                attribution.isLargeRise(anomaly) && decision.getConditions().supportsSequentialProbes();
        if (!clear && !(sequential && context.canSwitchBack())) {
            // A fixed probe or a page costs too much for moderate odds. They keep growing if the harm is real.
            return Optional.empty();
        }
        boolean dense = layout.isDense(anomaly.metric());
        boolean overridesFreeze = clear && !dense && anomaly.getRatio() >= FREEZE_OVERRIDING_RATIO;
        IntPredicate mayWithdraw = cohort -> (overridesFreeze || !decision.isFrozen(cohort))
                && ((clear && sequential) || context.hasSwitchesForDraw(cohort));
        preemptProbes(anomaly, mayWithdraw);
        int[] members = layout.getMembers(anomaly.scope());
        Optional<Probe> openProbe = probes.values().stream()
                .filter(probe -> testsAnomaly(probe, anomaly))
                .findAny();
        if (preemptedCohorts.isEmpty()
                && (Arrays.stream(members)
                                .noneMatch(cohort -> assignments.isOnCandidate(cohort) && !assignments.isProbed(cohort))
                        || ((dense && layout.isPooled(anomaly.scope()))
                                ? !isDenseProbeDue(anomaly)
                                : openProbe
                                        .filter(probe -> !(sequential && probe instanceof SequentialProbe))
                                        .isPresent()))) {
            return Optional.empty();
        }
        int[] cohorts = Arrays.stream(members)
                .filter(cohort -> isAvailable(cohort) && mayWithdraw.test(cohort))
                .toArray();
        if (!dense && !anomaly.hasOdds()) {
            cusumDetector.resetScores(anomaly.scope(), anomaly.metric());
        }
        if (cohorts.length == 0 || !context.canSwitchBack()) {
            if (clear) {
                decision.reportAlarm(
                        anomaly,
                        context.canSwitchBack()
                                ? "The metric got worse, but a freeze window or the switch limit prevents a probe."
                                : "The metric got worse, but probes are off, so the cause is unknown.");
            }
            return Optional.empty();
        }
        if (sequential && openProbe.filter(SequentialProbe.class::isInstance).isPresent()) {
            extendProbe((SequentialProbe) openProbe.get(), cohorts, anomaly, decision);
            return openProbe;
        }
        if (dense && !layout.isCohort(anomaly.scope())) {
            cohorts = DenseProbe.selectCohorts(
                    layout,
                    anomaly,
                    layout.streamCohorts()
                            .filter(cohort -> isAvailable(cohort) && decision.canRedraw(cohort))
                            .toArray(),
                    decision.getRandom());
        }
        ProbeRecord.Builder state = ProbeRecord.newBuilder();
        if (sequential) {
            state.getSequentialBuilder()
                    .setAllMetrics(anomaly.concernsAllMetrics())
                    .setStartedByOdds(anomaly.hasOdds())
                    .setConfirmsGrossHarm(anomaly.confirmsGrossHarm())
                    .setClearStart(clear)
                    .setStartedOffline(anomaly.isOffline())
                    .setAwaitsScreening(anomaly.isOffline() && !layout.isPooled(anomaly.scope()))
                    .setMergesSites(anomaly.mergesSites())
                    .setStartedByFlood(anomaly.isFlood())
                    .setFloodScore(anomaly.isFlood() ? RandomizedReturns.START_FLOOD_SCORE : 0);
        }
        return Optional.of(
                startProbe(anomaly, anomaly.isMild() ? selectMildSample(cohorts, decision) : cohorts, state, decision));
    }

    private boolean testsAnomaly(Probe probe, Finding anomaly) {
        if (probe instanceof SequentialProbe sequential) {
            return !layout.isDense(anomaly.metric())
                    && !layout.isAvailability(anomaly.metric())
                    && !anomaly.confirmsGrossHarm()
                    && sequential.getCell() == attribution.detector.getCell(anomaly);
        }
        return probe.state.getScope() == anomaly.scope()
                && (layout.isDense(anomaly.metric())
                        ? probe instanceof DenseProbe
                        : probe.getMetric() == anomaly.metric());
    }

    /** Adds cohorts of its scope that {@code probe} could not take at its start. */
    private void extendProbe(SequentialProbe probe, int[] cohorts, Finding anomaly, Decision decision) {
        if (probe.state.getSequential().getHoldout()) {
            probe.endHoldout();
        }
        for (int cohort : cohorts) {
            waitingCohorts.clear(cohort);
            probe.addCohort(cohort);
        }
        probe.state
                .getSequentialBuilder()
                .setMergesSites(probe.state.getSequential().getMergesSites() || anomaly.mergesSites())
                .setClearStart(probe.state.getSequential().getClearStart() || attribution.isClear(anomaly));
        probe.saveState();
        decision.addNotice(
                GateStep.Notice.Kind.KIND_PROBE_STARTED,
                Arrays.stream(cohorts),
                evidence.describeFinding(anomaly),
                "Further cohorts join an open probe, on the old model.");
    }

    /** Frees the suspected cohorts from the probes that matter less than {@code anomaly}. Those continue with the others. */
    private void preemptProbes(Finding anomaly, IntPredicate mayWithdraw) {
        Set<ProbeView> owners = Arrays.stream(layout.getMembers(anomaly.scope()))
                .mapToObj(context::findProbe)
                .flatMap(Optional::stream)
                .collect(Collectors.toSet());
        probes.values().removeIf(probe -> {
            if (!owners.contains(probe) || !probe.yieldsTo(anomaly, attribution.dominates(anomaly, probe))) {
                return false;
            }

            int[] cohorts =
                    probe.removeCohorts(cohort -> layout.isMember(cohort, anomaly.scope()) && mayWithdraw.test(cohort));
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

    /** A probe that can take hours leaves the oldest cohorts running, in which a leak shows first. */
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
        described.addNotes(probe.describeProgress());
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
        budget.restore(changedKeys);
        Records.streamKeyNumbers(changedKeys, Probe.KEY_PREFIX).forEach(this::restoreProbe);
        if (!changedKeys.isEmpty()) {
            waitingCohorts.clear();
            layout.streamCohorts().filter(assignments::isProbed).forEach(waitingCohorts::set);
            probes.values().forEach(probe -> probe.streamCohorts().forEach(waitingCohorts::clear));
        }
    }

    private void restoreProbe(int number) {
        Probe previous = probes.remove(number);
        Optional<ProbeRecord> record = context.records.readRecord(Probe.KEY_PREFIX + number, ProbeRecord.parser());
        if (record.isPresent()) {
            Probe probe = addProbe(number, record.get().toBuilder());
            probe.experiment.readRecords(key -> true);
            if (previous == null) {
                notifyDetectors(probe);
                if (probe instanceof SequentialProbe sequential) {
                    sequential.adoptOdds();
                }
            }
        } else if (previous != null
                && !previous.state.getSequential().getStartedByOdds()
                && previous.state.getCohortsList().stream().anyMatch(context.robotHolds::isDismissed)) {
            resetAssumedOdds(previous);
        } else if (previous instanceof SequentialProbe refused && refused.state.getPeriodMillis() == 0) {
            attribution.detector.repeatReport(refused.getCell());
        } else if (previous instanceof SequentialProbe ended
                && ended.state.getCohortsList().stream()
                        .anyMatch(cohort -> assignments.isOnCandidate(cohort) && !assignments.isProbed(cohort))) {
            ended.resetOdds();
        }
    }

    private Probe addProbe(int number, ProbeRecord.Builder state) {
        Probe probe = state.hasSequential()
                ? new SequentialProbe(context, number, state, budget, attribution)
                : layout.isDense(state.getMetric())
                        ? new DenseProbe(context, number, state)
                        : new FixedPeriodProbe(context, number, state);
        probes.put(number, probe);
        state.getCohortsList().forEach(cohort -> context.setProbe(cohort, probe));
        return probe;
    }

    /** The slow tests keep their evidence through the brief probes of moderate odds, which can miss a small rise. */
    private void notifyDetectors(Probe probe) {
        if (probe instanceof IncidentProbe) {
            cusumDetector.onProbeStarted(probe.state.getScope(), probe.state.getCohortsList());
            if (!probe.state.getSequential().getStartedByOdds()) {
                resetSlowTests(probe);
            }
        }
    }

    private void resetSlowTests(Probe probe) {
        cusumDetector.resetScores(probe.state.getScope(), probe.getMetric());
        cusumDetector.resetScores(probe.state.getCohortsList(), probe.getMetric());
    }

    /** During a swap, a cohort on the old model may run the candidate in the next period, so it is suspected too. */
    private boolean isAvailable(int cohort) {
        return preemptedCohorts.get(cohort)
                || (!assignments.isProbed(cohort)
                        && (assignments.isOnCandidate(cohort) || assignments.isSwapped(cohort)));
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
                budget.getLastScheduledMillis(), context.stage.getRecord().getStartMillis());
        double intervalFactor = budget.getLastScheduledMillis() == 0 ? 1 : Math.max(1, 10 * getDenseProbeShare());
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
                                && decision.canRedraw(cohort)
                                && context.observations.getWorkingCount(cohort) > 0)
                        .toArray();
                if (cohorts.length >= DenseProbe.MIN_CERTIFIED_COHORT_COUNT) {
                    Finding anomaly = Finding.ofAnomaly(layout.getFleetScope(), metric, 1, 1);
                    budget.recordScheduledProbe();
                    startProbe(
                            anomaly,
                            DenseProbe.selectCohorts(layout, anomaly, cohorts, decision.getRandom()),
                            ProbeRecord.newBuilder().setScheduled(true),
                            decision);
                }
                return;
            }
        }
    }

    private Probe startProbe(Finding anomaly, int[] cohorts, ProbeRecord.Builder state, Decision decision) {
        if (state.hasSequential()) {
            budget.recordSequentialProbe();
            state.setLevel(budget.getNextLevel(anomaly.scope(), anomaly.metric()));
        } else {
            state.setLevel(budget.spendLevel(anomaly.scope(), anomaly.metric()));
        }
        state.setScope(anomaly.scope())
                .setMetric(anomaly.metric())
                .setStartMillis(context.getTimeMillis())
                .setSuspectedRatio(anomaly.getRatio())
                .setStartUnverifiedMillis(context.observations.getUnverifiedMillis())
                .setMild(anomaly.isMild())
                .setStartedByStops(anomaly.concernsStops())
                .setStartedByHolds(anomaly.concernsHolds());
        if (!layout.isDense(anomaly.metric())) {
            state.setStartAgeMillis(Arrays.stream(cohorts)
                    .mapToLong(assignments::getMillisSinceSwitch)
                    .sorted()
                    .toArray()[(int) (START_AGE_QUANTILE * cohorts.length)]);
        }
        decision.addNotice(
                GateStep.Notice.Kind.KIND_PROBE_STARTED,
                Arrays.stream(cohorts),
                evidence.describeFinding(anomaly),
                state.getScheduled()
                        ? "The daily probe compares the two models at some sites."
                        : (anomaly.concernsHolds() ? "Robots are held" : "The metric got worse")
                                + ", so a probe compares the two models.");
        for (int cohort : cohorts) {
            state.addCohorts(cohort);
            waitingCohorts.clear(cohort);
            assignments.setProbeArm(cohort, Assignments.Arm.ofModel(assignments.isOnCandidate(cohort)));
        }
        Probe probe = addProbe(budget.getProbeNumber(), state);
        probe.startFirstPeriod(decision);
        notifyDetectors(probe);
        return probe;
    }

    private void endProbe(Probe probe, Probe.Outcome outcome, Decision decision) {
        int[] cohorts = probe.streamCohorts().toArray();
        Evidence probeEvidence = describeProbe(probe);
        if (outcome == Probe.Outcome.HARM) {
            int scope = probe.state.getScope();
            if (probe instanceof SequentialProbe sequential) {
                scope = sequential.selectVerdictScope();
                if (scope != probe.state.getScope()) {
                    probe.state.getHarmTestsBuilder(0).setScope(scope);
                    probeEvidence = describeProbe(probe);
                }
            }
            decision.rollBack(scope, probeEvidence);
            ClassEscalation.raiseIfShared(context, scope, probe.getMetric());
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
                int offsetVersion = context.offsets.getVersion();
                incidentProbe.saveOutcome(cleared);
                if (probe instanceof SequentialProbe sequential) {
                    sequential.resetOdds();
                }
                if (offsetVersion != context.offsets.getVersion()) {
                    resetSlowTests(probe);
                    AcceptedRises.reportLargeRise(probe, decision);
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
                    (cleared
                                    ? "The probe found the candidate no worse than the old model. "
                                    : "The probe ended undecided, so its cohorts return to the candidate. ")
                            + probe.describeProgress());
        }
        Arrays.stream(cohorts).forEach(waitingCohorts::set);
        if (cohorts.length > 1 && !probe.state.getSequential().getStartedByFlood()) {
            Arrays.stream(cohorts).forEach(washoutFreeCohorts::set);
        }
        probe.deleteState();
    }

    private void leaveOnOldModel(Probe probe, int[] cohorts, String message, Decision decision) {
        decision.leaveOnOldModel(cohorts, describeProbe(probe), message);
    }

    private void releaseWaitingCohorts(Decision decision) {
        for (int cohort = waitingCohorts.nextSetBit(0); cohort >= 0; cohort = waitingCohorts.nextSetBit(cohort + 1)) {
            if (!assignments.isHeldBackByProbe(cohort) || !decision.isFrozen(cohort)) {
                assignments.setProbeArm(cohort, Assignments.Arm.NONE, !washoutFreeCohorts.get(cohort));
                washoutFreeCohorts.clear(cohort);
                waitingCohorts.clear(cohort);
            }
        }
    }
}
