package dev.koru.gate.scheduler;

import dev.koru.gate.detector.canary.ArmCounts;
import dev.koru.gate.detector.canary.RiseAttribution;
import dev.koru.gate.explanation.EvidenceBuilder;
import dev.koru.gate.proto.SurgeRecord;
import dev.koru.gate.state.Assignments;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.WorkLog;
import dev.koru.gate.step.Decision;
import dev.koru.protocol.wire.Evidence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;

/**
 * Separates gross harm from an unrelated surge when there are no controls. A probe of the fleet takes the robots off the candidate as
 * soon as a rollback would. The rollback follows unless the surge continues on the old model for a minute. An overwhelming one is
 * read from raw events, for 20 s. If it continues, the {@link SurgeReversal} decides.
 *
 * <p>An alarm that is not overwhelming and may depend on early evidence is refuted as soon as the rise has continued on the old model.
 * The end of a short surge then confirms nothing, and the probe decides.
 *
 * <p>Only the leader has this state. A successor still has the alarm, and continues from the start of the saved probe.
 */
public final class GrossHarmConfirmation {
    private static final long TIMEOUT_MILLIS = 60_000;
    private static final long SURGE_TIMEOUT_MILLIS = 20_000;
    private static final long CHECK_INTERVAL_MILLIS = 250;
    private static final long MIN_CHECK_INTERVAL_MILLIS = 50;
    private static final long MAX_BLOCKED_MILLIS = 1000;

    /** Leaves time for the old model's working time to arrive, without which its rate would be overstated. */
    private static final long MIN_REFUTATION_MILLIS = 2000;

    /**
     * An event on the old model arrives at once. A robot without one seems to work on the candidate until its next summary, and during an
     * outage of its partition until its gateway's next gauges.
     */
    private static final double MAX_GAUGE_LAG_SECONDS = 3;

    // The two hypotheses about the old model's rate, as shares of the rate that raised the alarm.
    private static final double CONTINUED_SHARE = 0.5;
    private static final double ENDED_SHARE = 1.0 / 6;

    /** The log likelihood ratio that shows the end of the rise. */
    private static final double MIN_EVIDENCE = 4.5;

    /** The least ratio of gross harm. The debounce soon hides much of a larger one, so after UNSATURATED_MILLIS this one is tested. */
    private static final double MIN_RATIO = 8;

    private static final long UNSATURATED_MILLIS = 10_000;

    /** At the timeout, the rise must have continued in this window. */
    private static final long FINAL_WINDOW_MILLIS = 20_000;

    private final RolloutContext context;
    private final ExperimentScheduler scheduler;
    private final EvidenceBuilder evidence;

    /** The first alarm of each metric, with its evidence from before the switch. */
    private final Map<Finding, Evidence> findings = new LinkedHashMap<>();

    /** The members of {@link #findings} that can no longer be confirmed. */
    private final Set<Finding> refutedFindings = new HashSet<>();

    private long startMillis;
    private long nextCheckMillis;
    private boolean probeSaved;

    /** Whether the alarms have been raised again since a probe was last saved. */
    private boolean probeRepeated;

    public GrossHarmConfirmation(RolloutContext context, ExperimentScheduler scheduler, EvidenceBuilder evidence) {
        this.evidence = evidence;
        this.context = context;
        this.scheduler = scheduler;
    }

    /**
     * Returns whether a probe has taken the place of the rollback for {@code finding}, for now. The counts of a {@code GrossHarmRule}'s
     * alarm are its scope's level during and before the rise.
     */
    public boolean deferFinding(Finding finding, Decision decision) {
        if (finding.rule() != Evidence.Rule.RULE_GROSS_HARM
                || context.layout.isAvailability(finding.metric())
                || !context.stage.getSchedule().isLast()
                || decision.isFinal()) {
            return false;
        }
        Optional<Probe> surgeProbe = findFleetProbe().filter(probe -> probe.state.hasSurge());
        if (surgeProbe.isPresent()
                && context.getTimeMillis() - surgeProbe.get().state.getStartMillis() >= SURGE_TIMEOUT_MILLIS) {
            // Only the events of the cohorts that have returned to the candidate add evidence.
            return surgeProbe.get().streamCohorts().noneMatch(context.assignments::isOnCandidate);
        }
        // The alarm of a flood or an overwhelming rise has no ratio.
        boolean overwhelming = finding.getRatio() == 1;
        if (overwhelming
                && context.offsets.getOffset(context.layout.getFleetScope()).getHadSurge()) {
            return false;
        }
        double rawRatio = SurgeReversal.estimateRatio(context, finding);
        if ((findings.isEmpty() || hasExpired())
                && !resumeProbe()
                && !startProbe(finding, overwhelming ? rawRatio : Math.max(MIN_RATIO, finding.getRatio()), decision)) {
            return false;
        }
        Probe probe = findFleetProbe().orElse(null);
        if (probe == null) {
            return false;
        }
        if (overwhelming && !probe.state.hasSurge()) {
            scheduler.mergeProbes(probe, decision);
            probe.state.setSurge(SurgeReversal.createRecord(context, finding, rawRatio));
            probe.saveState();
        }
        if (findings.keySet().stream().noneMatch(known -> known.metric() == finding.metric())) {
            findings.put(finding, evidence.describeFinding(finding));
        }
        return true;
    }

    public void runDueChecks(Decision decision) {
        long nowMillis = context.getTimeMillis();
        if (hasExpired()) {
            clearFindings();
        }
        if (!findings.isEmpty() && findFleetProbe().isEmpty()) {
            repeatProbe(decision);
            return;
        }
        if (findings.isEmpty() || nowMillis < nextCheckMillis) {
            return;
        }
        nextCheckMillis = nowMillis
                + Math.min(CHECK_INTERVAL_MILLIS, MIN_CHECK_INTERVAL_MILLIS + context.layout.getScanPauseMillis());
        boolean timedOut = hasTimedOut();
        // The alarms stay until the rollback is saved, which ends this gate.
        List<Finding> confirmed = new ArrayList<>();
        boolean refutable = nowMillis - startMillis >= MIN_REFUTATION_MILLIS
                && context.earlyEvidence.affectsAlarm(startMillis)
                && findSurge().isEmpty();
        for (Finding finding : listUnrefutedFindings()) {
            int[] cohorts = listReadableCohorts(finding, decision);
            if (computeContinuedEvidence(finding, cohorts) <= (timedOut ? 0 : -MIN_EVIDENCE)) {
                confirmed.add(finding);
            } else if (refutable
                    && computeEvidence(finding, cohorts, startMillis, MAX_GAUGE_LAG_SECONDS) >= MIN_EVIDENCE) {
                refutedFindings.add(finding);
            }
        }
        confirmed.forEach(finding -> decision.rollBack(finding.scope(), Objects.requireNonNull(findings.get(finding))));
        if (timedOut && !decision.isFinal()) {
            clearFindings();
        }
    }

    private List<Finding> listUnrefutedFindings() {
        return findings.keySet().stream()
                .filter(finding -> !refutedFindings.contains(finding))
                .toList();
    }

    private void clearFindings() {
        findings.clear();
        refutedFindings.clear();
    }

    /** The step that started the probe was refused, so the robots still run the candidate. A second refusal rolls back. */
    private void repeatProbe(Decision decision) {
        if (probeRepeated) {
            findings.forEach((finding, findingEvidence) -> decision.rollBack(finding.scope(), findingEvidence));
        } else {
            probeRepeated = true;
            findings.keySet().forEach(context.findings::addFinding);
            clearFindings();
        }
    }

    /** Returns the cohorts of the alarm's scope whose data is fresh, or all if none has any. Their data so far must then decide. */
    private int[] listReadableCohorts(Finding finding, Decision decision) {
        int[] members = context.layout.getMembers(finding.scope());
        int[] fresh = Arrays.stream(members).filter(decision::hasFreshData).toArray();
        return fresh.length > 0 ? fresh : members;
    }

    /**
     * Returns the deferred alarms if this replica has been unable to save a step, which a probe needs and a rollback does not. Once the
     * probe is saved, another leader may continue it, so only the counts can confirm an alarm.
     */
    public List<Finding> listBlockedFindings() {
        if (hasExpired() || context.getTimeMillis() - nextCheckMillis < MAX_BLOCKED_MILLIS) {
            return List.of();
        }
        return listUnrefutedFindings().stream()
                .filter(finding -> !probeSaved || (!hasTimedOut() && showsHarm(finding)))
                .toList();
    }

    /** Must be called after the probes have been restored. */
    public void restore() {
        probeSaved = findFleetProbe().isPresent();
        probeRepeated &= !probeSaved;
    }

    public boolean isOpen() {
        return !findings.isEmpty() && !hasExpired();
    }

    private boolean hasTimedOut() {
        return context.getTimeMillis() - startMillis
                >= (findSurge().isPresent() ? SURGE_TIMEOUT_MILLIS : TIMEOUT_MILLIS);
    }

    private Optional<SurgeRecord> findSurge() {
        return findFleetProbe().filter(probe -> probe.state.hasSurge()).map(probe -> probe.state.getSurge());
    }

    /** Returns whether the rise has ended on the old model, or the probe has not reached the robots. */
    private boolean showsHarm(Finding finding) {
        int[] cohorts = context.streamEligible(finding.scope()).toArray();
        return computeContinuedEvidence(finding, cohorts) <= -MIN_EVIDENCE
                || CanaryConfirmation.hasMissedSwitch(context, cohorts, startMillis);
    }

    private double computeContinuedEvidence(Finding finding, int[] cohorts) {
        long sinceMillis = hasTimedOut() ? context.getTimeMillis() - FINAL_WINDOW_MILLIS : startMillis;
        return findSurge()
                .map(surge -> computeRawEvidence(finding, surge, cohorts))
                .orElseGet(() -> computeEvidence(finding, cohorts, sinceMillis, 0));
    }

    /** Returns whether this replica has lost its leadership before the verdict. */
    private boolean hasExpired() {
        return context.getTimeMillis() - startMillis > 2 * TIMEOUT_MILLIS;
    }

    /** Continues the confirmation that an earlier leader began, if there is one. Its postponed first draw marks its probe. */
    private boolean resumeProbe() {
        Optional<Probe> probe = scheduler.getProbes().stream()
                .filter(open -> isFleetProbe(open)
                        && open.state.getPeriodMillis() == 0
                        && open.state.getNextDrawMillis() == computeFirstDrawMillis(open.state.getStartMillis()))
                .findAny();
        probe.ifPresent(open -> {
            clearFindings();
            startMillis = open.state.getStartMillis();
            nextCheckMillis = context.getTimeMillis();
        });
        return probe.isPresent();
    }

    private static long computeFirstDrawMillis(long probeStartMillis) {
        return probeStartMillis + TIMEOUT_MILLIS + CHECK_INTERVAL_MILLIS;
    }

    private boolean startProbe(Finding finding, double ratio, Decision decision) {
        int fleet = context.layout.getFleetScope();
        if (!context.canSwitchBack()
                || scheduler.getProbes().stream().anyMatch(probe -> isFleetProbe(probe) && !probe.state.getMild())
                || !context.streamEligible(fleet).allMatch(decision::canRedraw)) {
            return false;
        }
        scheduler.startProbes(List.of(Finding.ofGrossHarm(fleet, finding.metric(), ratio)), decision);
        clearFindings();
        probeSaved = false;
        startMillis = context.getTimeMillis();
        nextCheckMillis = startMillis;
        // Interpolation from an earlier sample would misplace the working time on the old model.
        context.workLog.recordSample(1);
        return scheduler.getProbes().stream()
                .filter(probe -> isFleetProbe(probe) && probe.state.getStartMillis() == startMillis)
                .findAny()
                .map(this::revertAllCohorts)
                .isPresent();
    }

    private Optional<Probe> findFleetProbe() {
        return scheduler.getProbes().stream()
                .filter(probe -> isFleetProbe(probe) && !probe.state.getMild())
                .findAny();
    }

    private boolean isFleetProbe(Probe probe) {
        return probe instanceof IncidentProbe
                && probe.state.getScope() == context.layout.getFleetScope()
                && (!probe.state.hasSequential() || probe.state.getSequential().getConfirmsGrossHarm());
    }

    /** Includes the cohorts that a probe would leave untouched and those of other probes, and postpones all draws until the verdict. */
    private Probe revertAllCohorts(Probe probe) {
        probe.streamCohorts().forEach(cohort -> context.assignments.setProbeArm(cohort, Assignments.Arm.OLD));
        probe.state.setNextDrawMillis(computeFirstDrawMillis(startMillis));
        if (probe.state.getLongWashoutMillis() == 0) {
            probe.state.clearSampleSize();
        }
        probe.saveState();
        for (Probe other : scheduler.getProbes()) {
            if (other != probe && other instanceof IncidentProbe incidentProbe) {
                incidentProbe.suspendPeriods(computeFirstDrawMillis(startMillis));
            }
        }
        return probe;
    }

    /**
     * Returns the log likelihood ratio of a rise that continues on the old model since {@code sinceMillis}, to one that has ended. Up to
     * {@code lagSeconds} of each robot's working time on the candidate count for the old model.
     */
    private double computeEvidence(Finding finding, int[] cohorts, long sinceMillis, double lagSeconds) {
        BitSet members = new BitSet();
        Arrays.stream(cohorts).forEach(members::set);
        int[] count = new int[1];
        context.eventLog.visitEvents(
                finding.metric(),
                sinceMillis,
                (timeMillis, cohort, flags) -> count[0] +=
                        (flags & (EventLog.COUNTED | EventLog.ON_CANDIDATE)) == EventLog.COUNTED && members.get(cohort)
                                ? 1
                                : 0);
        WorkLog.Interval interval = context.workLog.getInterval(sinceMillis);
        double expectedCount = finding.expectedCount()
                * Arrays.stream(cohorts)
                        .mapToDouble(cohort -> context.offsets.getRate(finding.metric(), cohort)
                                * (interval.getModelSeconds(cohort, false)
                                        + Math.min(
                                                interval.getModelSeconds(cohort, true),
                                                lagSeconds * context.observations.getWorkingCount(cohort))))
                        .sum();
        double ratio = context.getTimeMillis() - startMillis < UNSATURATED_MILLIS
                ? Math.max(MIN_RATIO, finding.getRatio())
                : MIN_RATIO;
        return new ArmCounts(count[0], expectedCount).computeEvidence(CONTINUED_SHARE * ratio, ENDED_SHARE * ratio);
    }

    /** Like {@link #computeEvidence}, since the switch and from raw events. The debounce makes an overwhelming rise look ended. */
    private double computeRawEvidence(Finding finding, SurgeRecord surge, int[] cohorts) {
        double ratio = finding.metric() == surge.getMetric()
                ? surge.getRatio()
                : finding.getRatio() == 1 ? RiseAttribution.OVERWHELMING_RATIO : finding.observedCount();
        return SurgeReversal.readRawCounts(context, finding.metric(), cohorts, false, startMillis)
                .computeEvidence(CONTINUED_SHARE * ratio, ENDED_SHARE * ratio);
    }
}
