package dev.koru.gate.scheduler;

import dev.koru.gate.detector.incident.FloodCounts;
import dev.koru.gate.explanation.EvidenceBuilder;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.WorkLog;
import dev.koru.gate.step.Decision;
import dev.koru.protocol.wire.Evidence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;

/**
 * Separates overwhelming harm in one canary from a shock there. A probe takes the robots off the candidate as soon as the rollback
 * would. If the events began with the switch to the candidate, the rollback follows within seconds, unless they continue on the old
 * model. Otherwise the probe decides, unless the robots do not obey it.
 *
 * <p>Only the leader has this state. A successor still has the alarm, and continues from the time of the switch.
 */
public final class CanaryConfirmation {
    private static final long TIMEOUT_MILLIS = 12_000;
    private static final long MAX_BLOCKED_MILLIS = 1000;

    /** A replica without a majority assumes that a probe was not delivered after this much work on the candidate, per robot. */
    private static final double MISSED_SWITCH_SECONDS = 8;

    /** Robots that still flood on the candidate this long after the switch have not obeyed the probe. */
    private static final long SWITCH_TIMEOUT_MILLIS = 45_000;

    /** From this rate per robot, a few seconds of events are a flood, even if they overstate it. */
    private static final double MIN_MARKED_HOURLY_RATE = 2 * FloodCounts.MIN_HOURLY_RATE;

    /** Below this log likelihood ratio, the other canaries of an alarm's scope do not share the rise. */
    private static final double MIN_SHARED_STRENGTH = 4;

    /** After this long, the rollback has been saved, or this replica has lost its leadership. */
    private static final long LIFETIME_MILLIS = 60_000;

    /** The rise has ended before the timeout if it would have had this many events on the old model. */
    private static final double MIN_MISSING_EVENT_COUNT = 15;

    // In a wide stage, from this rate per robot, the rollback follows this long after the first event, unless the old
    // model has had one.
    private static final double MAX_NARROW_FRACTION = 0.25;
    private static final double URGENT_HOURLY_RATE = 1200;
    private static final long URGENT_TIMEOUT_MILLIS = 5000;

    /** {@code evidence} and {@code counts} are from before the switch. */
    private record Deferral(
            Finding finding,
            Evidence evidence,
            int cohort,
            FloodCounts counts,
            long startMillis,
            boolean beganWithSwitch) {}

    private final RolloutContext context;
    private final ExperimentScheduler scheduler;
    private final EvidenceBuilder evidence;
    private final List<Deferral> deferrals = new ArrayList<>();

    /** The cohorts of the deferrals whose probe has been saved. */
    private final BitSet savedCohorts = new BitSet();

    private long lastCheckMillis;

    public CanaryConfirmation(RolloutContext context, ExperimentScheduler scheduler, EvidenceBuilder evidence) {
        this.context = context;
        this.scheduler = scheduler;
        this.evidence = evidence;
    }

    /** Returns whether a probe has taken the place of the rollback for {@code finding}, for now. */
    public boolean deferFinding(Finding finding, Decision decision) {
        if ((finding.rule() != Evidence.Rule.RULE_RATE && finding.rule() != Evidence.Rule.RULE_COHORT)
                || context.stage.getSchedule().isLast()
                || !context.canSwitchBack()
                || decision.isFinal()) {
            return false;
        }
        int cohort = findSuspect(finding).orElse(-1);
        if (cohort < 0) {
            return false;
        }
        // Several rules and metrics can raise their alarms at once.
        if (context.assignments.isProbed(cohort)
                && deferrals.stream().anyMatch(deferral -> deferral.cohort() == cohort)) {
            return true;
        }
        boolean switched = !context.assignments.isOnCandidate(cohort);
        long switchAgeMillis = switched ? context.assignments.getMillisSinceSwitch(cohort) : 0;
        if (switchAgeMillis > LIFETIME_MILLIS || (!switched && context.assignments.isProbed(cohort))) {
            return false;
        }
        long startMillis = context.getTimeMillis() - switchAgeMillis;
        FloodCounts counts = FloodCounts.readCounts(
                context,
                finding.metric(),
                new int[] {cohort},
                true,
                startMillis - FloodReversal.LOOKBACK_MILLIS,
                startMillis);
        if (!counts.isOverwhelming() || !decision.canRedraw(cohort)) {
            return false;
        }
        Evidence findingEvidence = evidence.describeFinding(finding);
        if (!switched) {
            scheduler.startProbes(
                    List.of(Finding.ofAnomaly(cohort, finding.metric(), counts.getRate(), counts.usualRate())),
                    decision);
        }
        savedCohorts.set(cohort, switched);
        if (!context.assignments.isProbed(cohort)) {
            return false;
        }
        // An anomaly that waits for a flood would have started this probe before the alarm, so the probe decides.
        if (context.findings.listFindings(0).stream().noneMatch(waiting -> waiting.scope() == cohort)) {
            Optional<Probe> laterProbe = scheduler.getProbes().stream()
                    .filter(probe -> probe.state.getCohortsList().contains(cohort)
                            && !FloodReversal.hasBegunWithSwitch(context, probe.state))
                    .findAny();
            laterProbe.ifPresent(probe -> markFlood(probe, finding.metric(), counts));
            deferrals.add(new Deferral(finding, findingEvidence, cohort, counts, startMillis, laterProbe.isEmpty()));
        }
        return true;
    }

    /** Leaves {@code probe} to the {@link FloodReversal}, although its switch may come before that has enough events. */
    private static void markFlood(Probe probe, int metric, FloodCounts counts) {
        if (probe.state.getMetric() == metric
                && probe.state.getFloodRate() == 0
                && counts.isSpread()
                && counts.getHourlyRatePerRobot() >= MIN_MARKED_HOURLY_RATE) {
            probe.state.setFloodRate(counts.getRate());
            probe.saveState();
        }
    }

    /** Returns the only canary in the scope of {@code finding}, or the only one of several in which a flood may be starting. */
    private OptionalInt findSuspect(Finding finding) {
        int[] canaries = context.streamEligible(finding.scope())
                .filter(cohort -> context.assignments.isOnCandidate(cohort) || context.assignments.isProbed(cohort))
                .toArray();
        if (canaries.length <= 1) {
            return Arrays.stream(canaries).findAny();
        }
        long nowMillis = context.getTimeMillis();
        long startMillis = nowMillis - FloodReversal.LOOKBACK_MILLIS;
        int[] counts = new int[context.layout.getCohortCount()];
        context.eventLog.visitEvents(
                finding.metric(),
                startMillis,
                (timeMillis, cohort, flags) -> counts[cohort] += flags & EventLog.ON_CANDIDATE);
        int worst = Arrays.stream(canaries)
                .boxed()
                .max(Comparator.comparingInt(cohort -> counts[cohort]))
                .orElseThrow();
        FloodCounts own =
                FloodCounts.readCounts(context, finding.metric(), new int[] {worst}, true, startMillis, nowMillis);
        FloodCounts others = FloodCounts.readCounts(
                context,
                finding.metric(),
                Arrays.stream(canaries).filter(cohort -> cohort != worst).toArray(),
                true,
                startMillis,
                nowMillis);
        double sharedStrength = Finding.computeStrength(
                others.timelyCount(), others.usualRate() * FloodReversal.LOOKBACK_MILLIS / 1000);
        return own.isSpread() && sharedStrength < MIN_SHARED_STRENGTH ? OptionalInt.of(worst) : OptionalInt.empty();
    }

    public void runDueChecks(Decision decision) {
        lastCheckMillis = context.getTimeMillis();
        if (deferrals.isEmpty()) {
            return;
        }
        // A deferral stays after its rollback, whose step may be refused.
        deferrals.removeIf(deferral -> hasExpired(deferral) || hasContinued(deferral));
        for (Deferral deferral : deferrals) {
            if (context.assignments.isEligible(deferral.cohort())
                    && (deferral.beganWithSwitch() ? hasEnded(deferral) : hasIgnoredSwitch(deferral))) {
                decision.rollBack(deferral.finding().scope(), deferral.evidence());
            }
        }
    }

    /**
     * Returns the deferred alarms if this replica has been unable to save a step, which a probe needs and a rollback does not. Once the
     * probe is saved, another leader may continue it, so only the counts can confirm an alarm.
     */
    public List<Finding> listBlockedFindings() {
        return context.getTimeMillis() - lastCheckMillis < MAX_BLOCKED_MILLIS
                ? List.of()
                : deferrals.stream()
                        .filter(deferral ->
                                !hasExpired(deferral) && (!savedCohorts.get(deferral.cohort()) || showsHarm(deferral)))
                        .map(Deferral::finding)
                        .toList();
    }

    /** Must be called after the assignments have been restored. */
    public void restore() {
        deferrals.forEach(
                deferral -> savedCohorts.set(deferral.cohort(), context.assignments.isProbed(deferral.cohort())));
    }

    /** Returns whether the robots of {@code cohorts} have kept working on the candidate after a probe's switch at {@code startMillis}. */
    static boolean hasMissedSwitch(RolloutContext context, int[] cohorts, long startMillis) {
        WorkLog.Interval interval = context.workLog.getInterval(startMillis);
        return Arrays.stream(cohorts)
                        .mapToDouble(cohort -> interval.getModelSeconds(cohort, true))
                        .sum()
                >= MISSED_SWITCH_SECONDS * FloodCounts.countWorkingRobots(context, cohorts);
    }

    private boolean showsHarm(Deferral deferral) {
        return (deferral.beganWithSwitch() && isOldModelQuiet(deferral))
                || hasMissedSwitch(context, new int[] {deferral.cohort()}, deferral.startMillis());
    }

    private boolean isOldModelQuiet(Deferral deferral) {
        double seconds =
                FloodReversal.sumOldModelSeconds(context, new int[] {deferral.cohort()}, deferral.startMillis());
        return deferral.counts().getRate() * seconds >= MIN_MISSING_EVENT_COUNT
                && readOldModelCounts(deferral).rawCount() == 0;
    }

    private boolean hasExpired(Deferral deferral) {
        return getElapsedMillis(deferral) > LIFETIME_MILLIS;
    }

    private boolean hasContinued(Deferral deferral) {
        return getElapsedMillis(deferral) >= TIMEOUT_MILLIS
                && readOldModelCounts(deferral).isOverwhelming();
    }

    private boolean hasEnded(Deferral deferral) {
        FloodCounts counts = deferral.counts();
        int oldModelCount = readOldModelCounts(deferral).rawCount();
        return getElapsedMillis(deferral) >= TIMEOUT_MILLIS
                || isOldModelQuiet(deferral)
                || (context.stage.getSchedule().getStage().getFraction() > MAX_NARROW_FRACTION
                        && counts.getHourlyRatePerRobot() >= URGENT_HOURLY_RATE
                        && 1000 * counts.durationSeconds() + (double) getElapsedMillis(deferral)
                                >= URGENT_TIMEOUT_MILLIS
                        && oldModelCount == 0);
    }

    private boolean hasIgnoredSwitch(Deferral deferral) {
        long nowMillis = context.getTimeMillis();
        return getElapsedMillis(deferral) >= SWITCH_TIMEOUT_MILLIS
                && FloodCounts.readCounts(
                                context,
                                deferral.finding().metric(),
                                new int[] {deferral.cohort()},
                                true,
                                nowMillis - TIMEOUT_MILLIS,
                                nowMillis)
                        .isSustained();
    }

    private FloodCounts readOldModelCounts(Deferral deferral) {
        return FloodCounts.readCounts(
                context,
                deferral.finding().metric(),
                new int[] {deferral.cohort()},
                false,
                deferral.startMillis(),
                Math.min(context.getTimeMillis(), deferral.startMillis() + TIMEOUT_MILLIS));
    }

    private long getElapsedMillis(Deferral deferral) {
        return context.getTimeMillis() - deferral.startMillis();
    }
}
