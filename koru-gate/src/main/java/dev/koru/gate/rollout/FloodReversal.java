package dev.koru.gate.rollout;

import dev.koru.gate.design.Layout;
import dev.koru.gate.proto.ProbeRecordOrBuilder;
import dev.koru.gate.rollout.Reversal.Verdict;
import dev.koru.protocol.wire.Evidence;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Takes the place of the {@link Reversal} if a local probe began with a flood, of which every second on the candidate is costly.
 * A probe starts within seconds of such an onset, and a shock lasts for minutes, so a flood that ends with the switch is harm. Among many
 * cohorts and days some shock is that short, so there the flood must also return with the candidate, and end with the next switch.
 *
 * <p>The phase follows from the cohorts' switches, and its evidence from the logs, so nothing is saved.
 */
final class FloodReversal {
    // A flood is read from this long before a switch to the old model until this long after it.
    static final long LOOKBACK_MILLIS = 20_000;
    private static final long SWITCH_MILLIS = 2000;

    /** The rules take a flood off the candidate within this time from its onset, or from the start of a washout. */
    private static final long MAX_FLOOD_AGE_MILLIS = 120_000;

    // More than a few cohorts need this rate per robot in this time before the switch. Below it, their random periods
    // decide as soon.
    private static final double MIN_WIDE_HOURLY_RATE = 1.5 * FloodCounts.MIN_HOURLY_RATE;
    private static final long PEAK_MILLIS = 3000;

    // A flood has ended if it would have had this many events on the old model, or half as many after a return, and
    // that had at most this share of them.
    private static final double MIN_MISSING_EVENT_COUNT = 30;
    private static final double MAX_REMAINING_SHARE = 0.1;

    /** After this long, that share would include a flood that outlasted the switch. */
    private static final long END_TIMEOUT_MILLIS = 120_000;

    /** An incident can repeat for this long. A flood that has also returned with the candidate may outlast the switch by that. */
    private static final long REPEAT_MILLIS = 30_000;

    // The candidate returns once the old model has had at most this many times the usual events, plus this many.
    private static final double MAX_QUIET_RATIO = 6;
    private static final double QUIET_MARGIN = 2;

    /** A flood that begins later after the switch and its warm-up need not be due to the candidate. */
    private static final long RETURN_TIMEOUT_MILLIS = 60_000;

    private final RolloutContext context;
    private final ProbeRecordOrBuilder probe;
    private final int[] cohorts;
    private final long switchMillis;

    private FloodReversal(RolloutContext context, ProbeRecordOrBuilder probe, int[] cohorts) {
        this.context = context;
        this.probe = probe;
        this.cohorts = cohorts;
        switchMillis = Reversal.findSwitchMillis(context, probe, cohorts);
    }

    /** Returns the current phase if {@code probe}, whose remaining cohorts are {@code cohorts}, has taken a flood off the candidate and drawn no period. */
    static Optional<FloodReversal> findRunning(RolloutContext context, ProbeRecordOrBuilder probe, int[] cohorts) {
        if (probe.getPeriodMillis() > 0
                || probe.getLongWashoutMillis() > 0
                || (context.layout.isPooled(probe.getScope()) && probe.getCohortsCount() > Reversal.MAX_COHORT_COUNT)
                || context.layout.isAvailability(probe.getMetric())) {
            return Optional.empty();
        }
        return Optional.of(new FloodReversal(context, probe, cohorts))
                .filter(reversal -> reversal.hadFloodBefore(probe.getStartMillis())
                        || reversal.hadFloodAcrossFirstSwitch()
                        || (!reversal.isOnCandidate()
                                && reversal.awaitsEnd()
                                && reversal.hadFloodBefore(reversal.switchMillis)));
    }

    /**
     * Returns whether {@code alarm} is a local suspicion that may be the start of a flood. A probe that began now could not tell that
     * from a single disturbance, so it waits for up to {@link CanaryDetector#DIRECT_RULE_MILLIS} from the first event.
     */
    static boolean awaitsEvents(RolloutContext context, Alarm alarm) {
        Layout layout = context.layout;
        if (!alarm.isSuspicion()
                || alarm.isFlood()
                || layout.isPooled(alarm.scope())
                || layout.isDense(alarm.metric())
                || layout.isAvailability(alarm.metric())) {
            return false;
        }
        long nowMillis = context.getTimeMillis();
        int[] cohorts = context.streamEligible(alarm.scope())
                .filter(context.assignments::isOnCandidate)
                .toArray();
        return FloodCounts.readCounts(context, alarm.metric(), cohorts, true, nowMillis - LOOKBACK_MILLIS, nowMillis)
                .isStarting();
    }

    Verdict computeVerdict() {
        if (isOnCandidate()) {
            return judgeReturn();
        }
        long phaseMillis = context.getTimeMillis() - switchMillis;
        if (awaitsEnd()) {
            boolean canDecide = hasReturned()
                    || (hasFewCanaries() && readFlood(switchMillis).isFlood());
            return canDecide && hasEndedWithSwitch() ? Verdict.HARM : Verdict.OPEN;
        }
        if (hasReturned()) {
            return Verdict.INCONCLUSIVE;
        }
        if (phaseMillis >= Reversal.PHASE_TIMEOUT_MILLIS) {
            return hasFewCanaries() && hasUnsharedOldModelFlood() ? Verdict.LEAVE_ON_OLD_MODEL : Verdict.INCONCLUSIVE;
        }
        return phaseMillis >= Reversal.MIN_WITHDRAWAL_MILLIS && isOldModelQuiet()
                ? Verdict.ASSIGN_CANDIDATE
                : Verdict.OPEN;
    }

    /** Returns the rollback for {@link Verdict#HARM}: of the whole rollout if a canary at another site has flooded too. */
    Alarm createAlarm() {
        int scope = hasFewCanaries() && hasFloodAtAnotherSite()
                ? context.layout.getFleetScope()
                : new Reversal(context, probe, cohorts).createAlarm().scope();
        long ageMillis = probe.getStartMillis() - context.assignments.getFirstSwitchMillis(cohorts[0]);
        boolean beganWithSwitch = ageMillis > 0 && ageMillis <= context.assignments.getProbeWashoutMillis();
        return Alarm.ofRule(
                context.layout.isCohort(scope) ? Evidence.Rule.RULE_COHORT : Evidence.Rule.RULE_RATE,
                scope,
                probe.getMetric(),
                "Many robots had repeated events on the candidate, which ended when a probe took them off it."
                        + (beganWithSwitch ? " " + EvidenceBuilder.WARM_UP_HINT : ""));
    }

    private boolean hasFloodAtAnotherSite() {
        long startMillis = probe.getStartMillis() - LOOKBACK_MILLIS;
        long endMillis = Math.min(context.getTimeMillis(), probe.getStartMillis() + LOOKBACK_MILLIS);
        return context.streamEligible(context.layout.getFleetScope())
                .filter(cohort -> context.assignments.isCanary(cohort)
                        && context.layout.getSite(cohort) != context.layout.getSite(cohorts[0]))
                .mapToObj(cohort -> readCounts(new int[] {cohort}, true, startMillis, endMillis))
                .anyMatch(counts -> counts.isSustained() && counts.isSpread());
    }

    private Verdict judgeReturn() {
        // Only a declared warm-up is excused, because the probe's washout would cost a minute of the flood.
        long startMillis = Arrays.stream(cohorts)
                        .mapToLong(context.assignments::getWashoutEndMillis)
                        .max()
                        .orElseThrow()
                - context.assignments.getProbeWashoutMillis()
                + context.layout.getSpec().getWarmUpMillis();
        FloodCounts counts = readCounts(cohorts, true, startMillis, context.getTimeMillis());
        if (counts.isSustained() && counts.isSpread() && !isSharedByControls(startMillis)) {
            if (hasFewCanaries() && counts.isFlood()) {
                return Verdict.HARM;
            }
            // Harm that outlasts a switch would not end with the next, so a few more seconds may decide it now.
            return hasFewCanaries() && counts.isStarting() ? Verdict.OPEN : Verdict.ASSIGN_OLD_MODEL;
        }
        return context.getTimeMillis() - startMillis < RETURN_TIMEOUT_MILLIS ? Verdict.OPEN : Verdict.INCONCLUSIVE;
    }

    private boolean hasReturned() {
        return switchMillis > probe.getStartMillis();
    }

    private boolean awaitsEnd() {
        return context.getTimeMillis() - switchMillis
                <= (hasReturned() ? Reversal.MIN_WITHDRAWAL_MILLIS : END_TIMEOUT_MILLIS);
    }

    private boolean hasEndedWithSwitch() {
        long startMillis = switchMillis + (hasReturned() ? REPEAT_MILLIS : 0);
        if (context.getTimeMillis() <= startMillis) {
            return false;
        }
        double missingCount = readFlood(switchMillis).getRate() * sumOldModelSeconds(context, cohorts, startMillis);
        return missingCount >= (hasReturned() ? MIN_MISSING_EVENT_COUNT / 2 : MIN_MISSING_EVENT_COUNT)
                && readCounts(cohorts, false, startMillis, context.getTimeMillis())
                                .rawCount()
                        <= MAX_REMAINING_SHARE * missingCount
                && !isSharedByControls(switchMillis - LOOKBACK_MILLIS);
    }

    /** A shock, or harm that outlasts the switch, must be over before the candidate can show anything. */
    private boolean isOldModelQuiet() {
        long startMillis = context.getTimeMillis() - Reversal.MIN_WITHDRAWAL_MILLIS;
        FloodCounts counts = readCounts(cohorts, false, startMillis, context.getTimeMillis());
        double seconds = sumOldModelSeconds(context, cohorts, startMillis);
        return readFlood(probe.getStartMillis()).getRate() * seconds >= MIN_MISSING_EVENT_COUNT
                && counts.rawCount() <= MAX_QUIET_RATIO * counts.usualRate() * seconds + QUIET_MARGIN;
    }

    /** Returns whether the flood continues on the old model, but not in the controls of any scope. Random periods would clear it. */
    private boolean hasUnsharedOldModelFlood() {
        long nowMillis = context.getTimeMillis();
        long startMillis = nowMillis - Reversal.MIN_WITHDRAWAL_MILLIS;
        return readCounts(cohorts, false, startMillis, nowMillis).isSustained()
                && Arrays.stream(context.layout.getScopes(cohorts[0]))
                        .mapToObj(scope -> context.streamEligible(scope)
                                .filter(cohort -> !context.assignments.isCanary(cohort))
                                .toArray())
                        .noneMatch(controls -> readCounts(controls, false, startMillis, nowMillis)
                                .isSustained());
    }

    private boolean isSharedByControls(long startMillis) {
        int[] neighbors = Arrays.stream(cohorts)
                .map(context.layout::getSite)
                .distinct()
                .flatMap(context::streamEligible)
                .filter(neighbor -> IntStream.of(cohorts).noneMatch(cohort -> cohort == neighbor))
                .toArray();
        return readCounts(neighbors, false, startMillis, context.getTimeMillis())
                .isFlood();
    }

    /** Returns the working time on the old model since {@code startMillis}, per robot that usually works. */
    static double sumOldModelSeconds(RolloutContext context, int[] cohorts, long startMillis) {
        WorkLog.Interval interval = context.workLog.getInterval(startMillis);
        return Math.min(
                (double) (context.getTimeMillis() - startMillis) / 1000,
                Arrays.stream(cohorts)
                                .mapToDouble(cohort -> interval.getModelSeconds(cohort, false))
                                .sum()
                        / FloodCounts.countWorkingRobots(context, cohorts));
    }

    /** The debounce passes one event of each robot, when its flood begins. */
    private boolean hadFloodBefore(long timeMillis) {
        FloodCounts counts = readFlood(timeMillis);
        return counts.isSustained()
                && (probe.getCohortsCount() <= Reversal.MAX_COHORT_COUNT
                        || readCounts(cohorts, true, timeMillis - PEAK_MILLIS, timeMillis)
                                        .getHourlyRatePerRobot()
                                >= MIN_WIDE_HOURLY_RATE)
                && (counts.isSpread()
                        || readCounts(cohorts, true, timeMillis - MAX_FLOOD_AGE_MILLIS, timeMillis + SWITCH_MILLIS)
                                .isSpread());
    }

    /** A probe can start before a flood has had enough events on the candidate. One that outlasts the switch has them afterwards. */
    private boolean hadFloodAcrossFirstSwitch() {
        long startMillis = probe.getStartMillis();
        FloodCounts before = readFlood(startMillis);
        if (!hasFewCanaries() || !before.isOverwhelming()) {
            return false;
        }
        FloodCounts later = readCounts(cohorts, false, startMillis + REPEAT_MILLIS, startMillis + 2 * REPEAT_MILLIS);
        return later.isSustained()
                && later.getHourlyRatePerRobot() >= FloodCounts.MIN_HOURLY_RATE
                && (before.isSpread()
                        || readCounts(cohorts, false, startMillis, startMillis + LOOKBACK_MILLIS)
                                .isSpread());
    }

    private boolean isOnCandidate() {
        return Arrays.stream(cohorts).anyMatch(context.assignments::isOnCandidate);
    }

    private boolean hasFewCanaries() {
        return context.stage.getSchedule().hasFewCanaries();
    }

    /** Returns the candidate's events just before a switch to the old model at {@code timeMillis}. */
    private FloodCounts readFlood(long timeMillis) {
        long lookbackMillis = timeMillis > probe.getStartMillis() ? RETURN_TIMEOUT_MILLIS : LOOKBACK_MILLIS;
        return readCounts(cohorts, true, timeMillis - lookbackMillis, timeMillis + SWITCH_MILLIS);
    }

    private FloodCounts readCounts(int[] members, boolean onCandidate, long startMillis, long endMillis) {
        return FloodCounts.readCounts(context, probe.getMetric(), members, onCandidate, startMillis, endMillis);
    }
}
