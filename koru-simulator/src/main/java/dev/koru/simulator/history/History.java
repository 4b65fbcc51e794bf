package dev.koru.simulator.history;

import dev.koru.api.report.ReportTotals;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.simulator.wire.RobotHistory;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The record of one run. All times are milliseconds on one reference clock.
 *
 * @param robots read more than once and by several threads, so that a large fleet can stay serialized
 * @param logReads reads of the whole decision log; the last one began after the robots' histories ended
 * @param progressReads reads of the progress of rolled-back rollouts
 * @param revocationMillis when the revocation of a robot was confirmed, by robot name
 * @param majorityLosses intervals in which no majority of the controllers could communicate
 * @param clusterOutages intervals in which faults may have left robots with no path to an up-to-date gateway
 * @param storedTotals totals by robot name, read after the robots had time to empty their spools; null skips P3
 * @param endMillis when the robots' histories ended
 */
public record History(
        Collection<RobotHistory> robots,
        List<OperatorCall> operatorCalls,
        List<LogRead> logReads,
        List<ProgressRead> progressReads,
        Map<String, Long> revocationMillis,
        List<Interval> majorityLosses,
        List<Interval> clusterOutages,
        @Nullable Map<String, ReportTotals.RobotTotals> storedTotals,
        long endMillis) {

    /** Smaller fleets are read in order, so that a seed always reports the same violations. */
    private static final int MIN_PARALLEL_ROBOT_COUNT = 1_000;

    /** Passes each robot to {@code action}, which must be thread-safe. */
    public void forEachRobot(Consumer<RobotHistory> action) {
        (robots.size() < MIN_PARALLEL_ROBOT_COUNT ? robots.stream() : robots.parallelStream()).forEach(action);
    }

    /** Returns the history as if the robots that have {@code component}, which is not the main one, had no other and sent no reports. */
    History selectComponent(String component) {
        List<RobotHistory> selected = robots.stream()
                .filter(robot -> robot.containsComponentHistories(component))
                .map(robot -> robot.getComponentHistoriesOrThrow(component))
                .toList();
        return new History(
                selected,
                operatorCalls,
                logReads,
                progressReads,
                revocationMillis,
                majorityLosses,
                clusterOutages,
                null,
                endMillis);
    }

    /** A successful read of all decisions. */
    public record LogRead(Interval interval, List<Decision> decisions) {}

    /** The answer, at {@code endMillis}, that every robot but {@code unconfirmedRobots} has left a rollout's model. */
    public record ProgressRead(long endMillis, String rolloutId, Set<String> unconfirmedRobots) {}

    /** A mutation, from the first attempt with its idempotency key to the last response. */
    public record OperatorCall(
            Interval interval, DecisionKind kind, String rollout, String idempotencyKey, Outcome outcome) {}

    /** What the operator was told. */
    public enum Outcome {
        SAVED,
        REFUSED,
        UNKNOWN
    }
}
