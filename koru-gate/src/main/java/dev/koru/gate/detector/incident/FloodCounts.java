package dev.koru.gate.detector.incident;

import dev.koru.gate.detector.canary.CanaryDetector;
import dev.koru.gate.detector.canary.RiseAttribution;
import dev.koru.gate.state.EventLog;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The raw events of a few cohorts on one model in a window of time. The debounce makes a flood's counted events look like a
 * small rise, whereas these show its start and its end within seconds.
 *
 * @param timelyCount the events that passed both filters and came in no batch; in a short window, about one per affected robot
 * @param secondCount the seconds in which events arrived
 * @param durationSeconds the time from the first event to the end of the window
 * @param usualRate the events per second that the cohorts' baselines predict
 * @param robotCount the robots that usually work
 */
public record FloodCounts(
        int rawCount, int timelyCount, int secondCount, double durationSeconds, double usualRate, double robotCount) {
    /** A flood is read from this long before a switch to the old model. */
    public static final long LOOKBACK_MILLIS = 20_000;

    /** An obstruction of three robots and one ordinary event give four. */
    private static final int MIN_TIMELY_COUNT = 5;

    // A single disturbance gives each robot one event, and all at once.
    private static final int MIN_REPEAT_COUNT = 3;
    private static final int MIN_SECOND_COUNT = 4;

    // Incidents repeat, so in a usual shock of this ratio a few close ones give as many raw events as a flood. The
    // timely events need these log likelihood ratios against it: the first where a switch chose the window, the second
    // where the events did.
    private static final double SHOCK_RATIO = 5;
    private static final double MIN_SPREAD_STRENGTH = 6;
    private static final double MIN_FLOOD_STRENGTH = 12;

    /** From this rate per robot, the debounce drops most events. */
    public static final double MIN_HOURLY_RATE = 120;

    /** Fewer events give no estimate of a rate. */
    private static final int MIN_OVERWHELMING_COUNT = 3;

    private static final int MIN_SUSTAINED_COUNT = MIN_TIMELY_COUNT + MIN_REPEAT_COUNT;

    /** Reads the events that arrived from {@code startMillis} to {@code endMillis}. */
    public static FloodCounts readCounts(
            RolloutContext context, int metric, int[] cohorts, boolean onCandidate, long startMillis, long endMillis) {
        BitSet members = new BitSet();
        Arrays.stream(cohorts).forEach(members::set);
        BitSet seconds = new BitSet();
        int[] counts = new int[2];
        context.rawEventLog.visitEvents(metric, startMillis, (timeMillis, cohort, candidate, eventCount) -> {
            if (timeMillis <= endMillis && candidate == onCandidate && members.get(cohort)) {
                counts[0] += eventCount;
                seconds.set((int) ((endMillis - timeMillis) / 1000));
            }
        });
        int expectedFlags = EventLog.TIMELY | (onCandidate ? EventLog.ON_CANDIDATE : 0);
        context.eventLog.visitEvents(metric, startMillis, (timeMillis, cohort, flags) -> {
            if (timeMillis <= endMillis
                    && (flags & (EventLog.TIMELY | EventLog.ON_CANDIDATE)) == expectedFlags
                    && members.get(cohort)) {
                counts[1]++;
            }
        });
        return new FloodCounts(
                counts[0],
                counts[1],
                seconds.cardinality(),
                seconds.length(),
                Arrays.stream(cohorts)
                        .mapToDouble(cohort -> context.offsets.getRate(metric, cohort)
                                * Math.max(1, context.observations.getUsualWorkingCount(cohort)))
                        .sum(),
                countWorkingRobots(context, cohorts));
    }

    /** Reads the events on the candidate in the last LOOKBACK_MILLIS. */
    public static FloodCounts readLatestCounts(RolloutContext context, int metric, int[] cohorts) {
        return readCounts(
                context, metric, cohorts, true, context.getTimeMillis() - LOOKBACK_MILLIS, context.getTimeMillis());
    }

    /** Returns how many robots of {@code cohorts} usually work; at least 1. */
    public static double countWorkingRobots(RolloutContext context, int[] cohorts) {
        return Math.max(
                1,
                Arrays.stream(cohorts)
                        .mapToDouble(context.observations::getUsualWorkingCount)
                        .sum());
    }

    /** Returns the events per second since the first. */
    public double getRate() {
        return rawCount / Math.max(1, durationSeconds);
    }

    public double getHourlyRatePerRobot() {
        return 3600 * getRate() / robotCount;
    }

    /** Returns whether the rate is overwhelming, and the events repeat on more robots than an obstruction reaches. */
    public boolean isFlood() {
        return timelyCount >= MIN_TIMELY_COUNT
                && computeStrength() >= MIN_FLOOD_STRENGTH
                && rawCount >= timelyCount + MIN_REPEAT_COUNT
                && secondCount >= MIN_SECOND_COUNT
                && isOverwhelming();
    }

    /** Returns whether the events may be the first of a flood, which a few more seconds would show. */
    public boolean isStarting() {
        return isOverwhelming()
                && isSpread()
                && getHourlyRatePerRobot() >= MIN_HOURLY_RATE
                && !isFlood()
                && 1000 * durationSeconds <= CanaryDetector.DIRECT_RULE_MILLIS;
    }

    /** Returns whether the rate is overwhelming, but has been so for only a few seconds. */
    public boolean isEarlyRise() {
        return isOverwhelming() && 1000 * durationSeconds < CanaryDetector.DIRECT_RULE_MILLIS;
    }

    public boolean isSustained() {
        return rawCount >= MIN_SUSTAINED_COUNT && isOverwhelming();
    }

    /** Returns whether more robots had events than faulty hardware or a usual shock explains. */
    public boolean isSpread() {
        return timelyCount >= CanaryDetector.MIN_ROBOT_COUNT && computeStrength() >= MIN_SPREAD_STRENGTH;
    }

    public boolean isOverwhelming() {
        return rawCount >= MIN_OVERWHELMING_COUNT && getRate() >= RiseAttribution.OVERWHELMING_RATIO * usualRate;
    }

    private double computeStrength() {
        return Finding.computeStrength(timelyCount, SHOCK_RATIO * usualRate * durationSeconds);
    }
}
