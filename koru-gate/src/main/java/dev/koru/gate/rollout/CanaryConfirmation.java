package dev.koru.gate.rollout;

import dev.koru.protocol.wire.Evidence;
import java.util.ArrayList;
import java.util.List;

/**
 * Separates overwhelming harm in one canary from a shock there. A probe takes the robots off the candidate as soon as the rollback
 * would. The rollback follows within seconds, unless the events continue on the old model; then the probe decides.
 *
 * <p>Only the leader has this state. A successor still has the alarm, and continues from the time of the switch.
 */
final class CanaryConfirmation {
    private static final long TIMEOUT_MILLIS = 12_000;
    private static final long MAX_BLOCKED_MILLIS = 1000;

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
    private record Deferral(Alarm alarm, Evidence evidence, int cohort, FloodCounts counts, long startMillis) {}

    private final RolloutContext context;
    private final Probes probes;
    private final EvidenceBuilder evidence;
    private final List<Deferral> deferrals = new ArrayList<>();
    private long lastCheckMillis;

    CanaryConfirmation(RolloutContext context, Probes probes, EvidenceBuilder evidence) {
        this.context = context;
        this.probes = probes;
        this.evidence = evidence;
    }

    /** Returns whether a probe has taken the place of the rollback for {@code alarm}, for now. */
    boolean deferAlarm(Alarm alarm, Decision decision) {
        if ((alarm.rule() != Evidence.Rule.RULE_RATE && alarm.rule() != Evidence.Rule.RULE_COHORT)
                || context.stage.getSchedule().isLast()
                || !context.canSwitchBack()
                || decision.isFinal()) {
            return false;
        }
        int[] canaries = context.streamEligible(alarm.scope())
                .filter(cohort -> context.assignments.isOnCandidate(cohort) || context.assignments.isProbed(cohort))
                .limit(2)
                .toArray();
        if (canaries.length != 1) {
            return false;
        }
        int cohort = canaries[0];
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
                context, alarm.metric(), canaries, true, startMillis - FloodReversal.LOOKBACK_MILLIS, startMillis);
        if (!counts.isOverwhelming() || !decision.canRedraw(cohort)) {
            return false;
        }
        Evidence alarmEvidence = evidence.describeAlarm(alarm);
        if (!switched) {
            probes.startProbes(
                    List.of(Alarm.ofSuspicion(cohort, alarm.metric(), counts.getRate(), counts.usualRate())), decision);
        }
        if (!context.assignments.isProbed(cohort)) {
            return false;
        }
        // A suspicion that waits for a flood would have started this probe before the alarm, so the probe decides.
        if (context.alarms.listAlarms(0).stream().noneMatch(waiting -> waiting.scope() == cohort)) {
            deferrals.add(new Deferral(alarm, alarmEvidence, cohort, counts, startMillis));
        }
        return true;
    }

    void runDueChecks(Decision decision) {
        lastCheckMillis = context.getTimeMillis();
        if (deferrals.isEmpty()) {
            return;
        }
        // A deferral stays after its rollback, whose step may be refused.
        deferrals.removeIf(deferral -> hasExpired(deferral) || hasContinued(deferral));
        for (Deferral deferral : deferrals) {
            if (context.assignments.isEligible(deferral.cohort()) && hasEnded(deferral)) {
                decision.rollBack(deferral.alarm().scope(), deferral.evidence());
            }
        }
    }

    /** Returns the deferred alarms if this replica has been unable to save a step, which a probe needs and a rollback does not. */
    List<Alarm> listBlockedAlarms() {
        return context.getTimeMillis() - lastCheckMillis < MAX_BLOCKED_MILLIS
                ? List.of()
                : deferrals.stream()
                        .filter(deferral -> !hasExpired(deferral))
                        .map(Deferral::alarm)
                        .toList();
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
        double missingCount = counts.getRate()
                * FloodReversal.sumOldModelSeconds(context, new int[] {deferral.cohort()}, deferral.startMillis());
        return getElapsedMillis(deferral) >= TIMEOUT_MILLIS
                || (missingCount >= MIN_MISSING_EVENT_COUNT && oldModelCount == 0)
                || (context.stage.getSchedule().getStage().getFraction() > MAX_NARROW_FRACTION
                        && counts.getHourlyRatePerRobot() >= URGENT_HOURLY_RATE
                        && 1000 * counts.durationSeconds() + (double) getElapsedMillis(deferral)
                                >= URGENT_TIMEOUT_MILLIS
                        && oldModelCount == 0);
    }

    private FloodCounts readOldModelCounts(Deferral deferral) {
        return FloodCounts.readCounts(
                context,
                deferral.alarm().metric(),
                new int[] {deferral.cohort()},
                false,
                deferral.startMillis(),
                Math.min(context.getTimeMillis(), deferral.startMillis() + TIMEOUT_MILLIS));
    }

    private long getElapsedMillis(Deferral deferral) {
        return context.getTimeMillis() - deferral.startMillis();
    }
}
