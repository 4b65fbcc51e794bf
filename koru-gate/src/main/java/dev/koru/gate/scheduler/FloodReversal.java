package dev.koru.gate.scheduler;

import dev.koru.gate.design.Layout;
import dev.koru.gate.detector.incident.FloodCounts;
import dev.koru.gate.detector.incident.FloodRule;
import dev.koru.gate.explanation.EvidenceBuilder;
import dev.koru.gate.proto.ProbeRecordOrBuilder;
import dev.koru.gate.scheduler.Reversal.Verdict;
import dev.koru.gate.state.CohortHold;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.state.WorkLog;
import dev.koru.protocol.wire.Evidence;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Takes the place of the {@link Reversal} if a local probe began with a flood, of which every second on the candidate is costly.
 * A flood is harm if it began within a minute of a switch to the candidate, and ended with the switch back. A short shock can match
 * one of the two by chance, so after any other flood the cohorts wait on the old model for a random time, and then return. So do those
 * of wide stages and the watch, where some shock matches both. A flood that needs minutes to build up must occur three times.
 *
 * <p>The phase follows from the cohorts' switches, and its evidence from the logs. Only the rate of the first flood is saved, and whether one has lasted.
 */
public final class FloodReversal {
    // A flood is read from this long before a switch to the old model until this long after it.
    static final long LOOKBACK_MILLIS = FloodCounts.LOOKBACK_MILLIS;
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

    // The bounds of the quiet time before a return. No shock that repeats every five or ten minutes meets its first
    // minute.
    private static final long MIN_QUIET_MILLIS = 330_000;
    private static final long MAX_QUIET_MILLIS = 500_000;

    /** A return waits at most this long for a flood that needs the model's age to build up. */
    private static final long MAX_BUILD_UP_MILLIS = 7_200_000;

    private static final int MAX_RETURN_COUNT = 2;

    /** This many flooding robots show that a flood has returned. Fewer may be faulty. */
    private static final int MIN_RETURNED_ROBOT_COUNT = 3;

    /** The old model is read in windows of this length, which tell repeated shocks from a lasting flood. */
    private static final long WINDOW_MILLIS = 60_000;

    private final RolloutContext context;
    private final ProbeRecordOrBuilder probe;
    private final int[] cohorts;
    private final long switchMillis;

    /** The switches since the start of the probe. The first is a return to the candidate. */
    private final long[] laterSwitchMillis;

    private FloodReversal(RolloutContext context, ProbeRecordOrBuilder probe, int[] cohorts) {
        this.context = context;
        this.probe = probe;
        this.cohorts = cohorts;
        switchMillis = Reversal.findSwitchMillis(context, probe, cohorts);
        laterSwitchMillis = context.assignments.listSwitchMillis(cohorts[0], probe.getStartMillis());
    }

    /** Returns the current phase if {@code probe}, whose remaining cohorts are {@code cohorts}, has taken a flood off the candidate and drawn no period. */
    static Optional<FloodReversal> findRunning(RolloutContext context, ProbeRecordOrBuilder probe, int[] cohorts) {
        if (probe.getPeriodMillis() > 0
                || probe.getSampleSize() > 0
                || (context.layout.isPooled(probe.getScope()) && probe.getCohortsCount() > Reversal.MAX_COHORT_COUNT)
                || context.layout.isAvailability(probe.getMetric())) {
            return Optional.empty();
        }
        return Optional.of(new FloodReversal(context, probe, cohorts))
                .filter(reversal -> reversal.computeFirstFloodRate() > 0
                        || reversal.mayOutlastFirstSwitch()
                        || (!reversal.isOnCandidate()
                                && reversal.awaitsEnd()
                                && reversal.hadFloodBefore(reversal.switchMillis)));
    }

    /**
     * Returns whether {@code finding} is a local anomaly that may be the start of a flood. A probe that began now could not tell that
     * from a single disturbance, so it waits for up to {@code CanaryDetector.DIRECT_RULE_MILLIS} from the first event.
     */
    public static boolean awaitsEvents(RolloutContext context, Finding finding) {
        Layout layout = context.layout;
        if (!finding.isAnomaly()
                || finding.isFlood()
                || layout.isPooled(finding.scope())
                || layout.isDense(finding.metric())
                || layout.isAvailability(finding.metric())) {
            return false;
        }
        long nowMillis = context.getTimeMillis();
        int[] cohorts = context.streamEligible(finding.scope())
                .filter(context.assignments::isOnCandidate)
                .toArray();
        return FloodCounts.readCounts(context, finding.metric(), cohorts, true, nowMillis - LOOKBACK_MILLIS, nowMillis)
                .isStarting();
    }

    /** Returns whether {@code probe} took its cohorts off the candidate within a minute of their switch to it and its warm-up. */
    static boolean hasBegunWithSwitch(RolloutContext context, ProbeRecordOrBuilder probe) {
        return probe.getStartAgeMillis() <= context.layout.getSpec().getWarmUpMillis() + RETURN_TIMEOUT_MILLIS;
    }

    /** Returns the events per second of the flood that started the probe; 0 if none did. */
    double computeFirstFloodRate() {
        if (probe.getFloodRate() > 0) {
            return probe.getFloodRate();
        }
        return hadFloodBefore(probe.getStartMillis()) || hadFloodAcrossFirstSwitch()
                ? readFlood(probe.getStartMillis()).getRate()
                : 0;
    }

    Verdict computeVerdict() {
        if (isOnCandidate()) {
            return judgeReturn();
        }
        if (awaitsEnd()) {
            return isEndDecisive() && hasEndedWithSwitch() ? Verdict.HARM : Verdict.OPEN;
        }
        long phaseMillis = context.getTimeMillis() - switchMillis;
        long quietMillis = drawQuietMillis();
        if (phaseMillis >= quietMillis && isOldModelQuiet(quietMillis)) {
            return countReturns() >= MAX_RETURN_COUNT || (hasReturned() && hasOldModelOnset())
                    ? Verdict.INCONCLUSIVE
                    : Verdict.ASSIGN_CANDIDATE;
        }
        if (phaseMillis < Reversal.PHASE_TIMEOUT_MILLIS) {
            return Verdict.OPEN;
        }
        if (hasUnsharedOldModelFlood()) {
            // A stage with few canaries would wait for the probe. Otherwise it can still test the candidate once the
            // flood ends.
            return hasFewCanaries() || phaseMillis >= Probe.TIMEOUT_MILLIS ? Verdict.LEAVE_ON_OLD_MODEL : Verdict.PAGE;
        }
        return phaseMillis < Probe.TIMEOUT_MILLIS && mayBecomeQuiet(quietMillis) ? Verdict.OPEN : Verdict.INCONCLUSIVE;
    }

    /** Returns whether a flood may yet end, or has only lately, or the robots are idle. Random periods would keep them on a flooding candidate. */
    private boolean mayBecomeQuiet(long quietMillis) {
        long nowMillis = context.getTimeMillis();
        return probe.getFloodLasted()
                || nowMillis - switchMillis < Reversal.PHASE_TIMEOUT_MILLIS + quietMillis
                || context.eventLog.startsAfter(nowMillis - Reversal.PHASE_TIMEOUT_MILLIS)
                || !hasOldModelWork(nowMillis - quietMillis);
    }

    /** Returns the rollback for {@link Verdict#HARM}: of the whole rollout if a canary at another site has flooded too. */
    Finding createFinding() {
        int scope = hasFewCanaries() && hasFloodAtAnotherSite()
                ? context.layout.getFleetScope()
                : new Reversal(context, probe, cohorts).createFinding().scope();
        long ageMillis = probe.getStartMillis() - context.assignments.getFirstSwitchMillis(cohorts[0]);
        boolean beganWithSwitch = ageMillis > 0 && ageMillis <= context.assignments.getProbeWashoutMillis();
        return Finding.ofRule(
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
        long elapsedMillis = context.getTimeMillis() - startMillis;
        long recentMillis = Math.max(switchMillis, context.getTimeMillis() - RETURN_TIMEOUT_MILLIS);
        // Each robot that switches late postpones the start, which must excuse nothing if no warm-up is declared.
        long windowStartMillis =
                context.layout.getSpec().getWarmUpMillis() > 0 ? Math.max(startMillis, recentMillis) : recentMillis;
        FloodCounts counts = readCounts(cohorts, true, windowStartMillis, context.getTimeMillis());
        if (counts.isSustained()
                && (counts.isSpread() || hasSpreadInWarmUp(startMillis) || hasFloodingRobots())
                && !isSharedByControls(windowStartMillis)) {
            boolean canDecide = countReturns() >= MAX_RETURN_COUNT
                    || ((hasFewCanaries() || hasAwaitedLongFlood()) && elapsedMillis <= RETURN_TIMEOUT_MILLIS);
            if (canDecide && counts.isFlood()) {
                return Verdict.HARM;
            }
            // Harm that outlasts a switch would not end with the next, so a few more seconds may decide it now.
            return canDecide && counts.isStarting() ? Verdict.OPEN : Verdict.ASSIGN_OLD_MODEL;
        }
        return elapsedMillis < RETURN_TIMEOUT_MILLIS + getBuildUpMillis() || lacksCandidateWork(startMillis)
                ? Verdict.OPEN
                : Verdict.INCONCLUSIVE;
    }

    /** In a small cohort, the distinct filter can drop the first events of too many robots. A guard ends a flood before the rule counts it. */
    private boolean hasFloodingRobots() {
        return Arrays.stream(cohorts)
                        .map(cohort -> Math.max(
                                FloodRule.countFloodingRobots(context, cohort, probe.getMetric(), true),
                                context.robotHolds
                                        .findHold(cohort)
                                        .filter(CohortHold::flooded)
                                        .map(CohortHold::robotCount)
                                        .orElse(0)))
                        .sum()
                >= MIN_RETURNED_ROBOT_COUNT;
    }

    /** Returns whether the robots have been idle, or have not switched, so that the return has shown nothing yet. Held ones will not switch. */
    private boolean lacksCandidateWork(long startMillis) {
        return probe.getFloodRate() > 0
                && 2
                                * Arrays.stream(cohorts)
                                        .map(context.robotHolds::countRobots)
                                        .sum()
                        < Arrays.stream(cohorts)
                                .map(context.layout::getRobotCount)
                                .sum()
                && context.getTimeMillis() - switchMillis < Probe.TIMEOUT_MILLIS
                && 2000 * sumModelSeconds(context, cohorts, true, startMillis) < RETURN_TIMEOUT_MILLIS;
    }

    /** Returns whether the first flood outlasted the switch by minutes. If the candidate caused it, so would the next. */
    private boolean hasAwaitedLongFlood() {
        return probe.getFloodRate() > 0
                && switchMillis - probe.getStartMillis() > MAX_QUIET_MILLIS + END_TIMEOUT_MILLIS;
    }

    /** The debounce passes no further event of a flood that began in the warm-up, which ends at {@code endMillis}. */
    private boolean hasSpreadInWarmUp(long endMillis) {
        return context.getTimeMillis() - endMillis <= RETURN_TIMEOUT_MILLIS
                && readCounts(cohorts, true, switchMillis, context.getTimeMillis())
                        .isSpread();
    }

    /** Returns how much longer a return lasts, because the first flood may have needed the model's age to build up. */
    private long getBuildUpMillis() {
        return probe.getFloodRate() > 0 && hasFewCanaries() && probe.getStartAgeMillis() <= MAX_BUILD_UP_MILLIS
                ? probe.getStartAgeMillis()
                : 0;
    }

    /** Returns whether the flood before the latest switch is harm if it ends with that. */
    private boolean isEndDecisive() {
        if (hasReturned()) {
            return countReturns() >= MAX_RETURN_COUNT
                    || getBuildUpMillis() == 0
                    || getLastReturnMillis() <= context.layout.getSpec().getWarmUpMillis() + RETURN_TIMEOUT_MILLIS;
        }
        // No return waits for so long, so the rise that an earlier probe cleared takes its place.
        boolean recursAfterLongBuildUp =
                probe.getLongWashoutMillis() > 0 && probe.getStartAgeMillis() > MAX_BUILD_UP_MILLIS;
        return hasFewCanaries()
                && (hasBegunWithSwitch(context, probe) || recursAfterLongBuildUp)
                && readFlood(switchMillis).isFlood();
    }

    private int countReturns() {
        return (laterSwitchMillis.length + 1) / 2;
    }

    /** Returns the length of the latest finished return; 0 if there is none. */
    private long getLastReturnMillis() {
        int endIndex = laterSwitchMillis.length / 2 * 2 - 1;
        return endIndex < 0 ? 0 : laterSwitchMillis[endIndex] - laterSwitchMillis[endIndex - 1];
    }

    /**
     * The time is random, so that a periodic shock rarely meets the first return. After that it exceeds the time between the two
     * floods, so such a shock shows on the old model. It is the same in every call of a phase, on every replica.
     */
    private long drawQuietMillis() {
        return (countReturns() == 1 ? switchMillis - probe.getStartMillis() : 0)
                + context.createLookRandom(switchMillis, probe.getScope(), probe.getMetric())
                        .nextLong(MIN_QUIET_MILLIS, MAX_QUIET_MILLIS);
    }

    /** Returns whether a flood has begun on the old model in this phase, which shows that the cohorts have such shocks. */
    private boolean hasOldModelOnset() {
        return streamOldModelWindows(switchMillis, context.getTimeMillis())
                .dropWhile(FloodCounts::isOverwhelming)
                .anyMatch(counts -> counts.isSustained() && counts.isSpread());
    }

    private Stream<FloodCounts> streamOldModelWindows(long startMillis, long endMillis) {
        return LongStream.iterate(startMillis, millis -> millis < endMillis, millis -> millis + WINDOW_MILLIS)
                .mapToObj(millis -> readCounts(cohorts, false, millis, millis + WINDOW_MILLIS));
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
    private boolean isOldModelQuiet(long quietMillis) {
        long startMillis = context.getTimeMillis() - quietMillis;
        FloodCounts counts = readCounts(cohorts, false, startMillis, context.getTimeMillis());
        double seconds = sumOldModelSeconds(context, cohorts, startMillis);
        return !context.eventLog.startsAfter(startMillis)
                && hasOldModelWork(startMillis)
                && counts.rawCount() <= MAX_QUIET_RATIO * counts.usualRate() * seconds + QUIET_MARGIN;
    }

    private boolean hasOldModelWork(long startMillis) {
        return probe.getFloodRate() * sumOldModelSeconds(context, cohorts, startMillis) >= MIN_MISSING_EVENT_COUNT;
    }

    /** Returns whether the flood continues on the old model, but not in the controls of any scope. Random periods would clear it. */
    private boolean hasUnsharedOldModelFlood() {
        long endMillis = context.getTimeMillis();
        long startMillis = endMillis - Reversal.MIN_WITHDRAWAL_MILLIS;
        return streamOldModelWindows(startMillis, endMillis).allMatch(FloodCounts::isOverwhelming)
                && Arrays.stream(context.layout.getScopes(cohorts[0]))
                        .mapToObj(scope -> context.streamEligible(scope)
                                .filter(cohort -> !context.assignments.isCanary(cohort))
                                .toArray())
                        .filter(controls -> controls.length > 0)
                        .noneMatch(controls -> readCounts(controls, false, startMillis, endMillis)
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
        return sumModelSeconds(context, cohorts, false, startMillis);
    }

    private static double sumModelSeconds(RolloutContext context, int[] cohorts, boolean candidate, long startMillis) {
        WorkLog.Interval interval = context.workLog.getInterval(startMillis);
        return Math.min(
                (double) (context.getTimeMillis() - startMillis) / 1000,
                Arrays.stream(cohorts)
                                .mapToDouble(cohort -> interval.getModelSeconds(cohort, candidate))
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
        if (!before.isOverwhelming()) {
            return false;
        }
        FloodCounts later = readCounts(cohorts, false, startMillis + REPEAT_MILLIS, startMillis + 2 * REPEAT_MILLIS);
        return later.isSustained()
                && later.getHourlyRatePerRobot() >= FloodCounts.MIN_HOURLY_RATE
                && (before.isSpread()
                        || readCounts(cohorts, false, startMillis, startMillis + LOOKBACK_MILLIS)
                                .isSpread());
    }

    /** Returns whether {@link #hadFloodAcrossFirstSwitch} may hold once its window has passed. */
    private boolean mayOutlastFirstSwitch() {
        long startMillis = probe.getStartMillis();
        return context.getTimeMillis() <= startMillis + 2 * REPEAT_MILLIS
                && readFlood(startMillis).isOverwhelming()
                && readCounts(cohorts, false, startMillis, context.getTimeMillis())
                        .isSustained();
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
