package dev.koru.simulator.measurement;

import dev.koru.api.rollout.Decision;
import dev.koru.simulator.history.Activation;
import dev.koru.simulator.history.DecisionLog;
import dev.koru.simulator.history.History;
import dev.koru.simulator.history.Interval;
import dev.koru.simulator.history.RobotTimeline;
import dev.koru.simulator.wire.RobotEvent;
import dev.koru.simulator.wire.RobotHistory;
import java.time.Instant;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Computes the figures of one rollout from the robots' histories. Each time runs to the last reachable robot. */
public final class RolloutMeasurer {
    /** A robot counts as unreachable for this long after its link has returned or its agent has restarted. */
    private static final long RECONNECT_MILLIS = 5_000;

    private final RolloutRecord rollout;
    private final History history;
    private final DecisionLog log;
    private final @Nullable Decision rollback;
    private final long firstSeenMillis;
    private final long savedMillis;

    /** When the rollback was saved, or first reached a robot as an order if that was earlier. */
    private final long issuedMillis;

    private final LongSummaryStatistics revertStarts = new LongSummaryStatistics();
    private final LongSummaryStatistics revertEnds = new LongSummaryStatistics();
    private final LongSummaryStatistics suspendDelays = new LongSummaryStatistics();
    private final LongSummaryStatistics majorityLossDelays = new LongSummaryStatistics();
    private final LongStream.Builder revertDelays = LongStream.builder();
    private long firstActivationMillis = Long.MAX_VALUE;
    private long candidateMillis;
    private int unreachableCount;
    private int staleGrantCount;
    private int staleGrantUnawareCount;

    private RolloutMeasurer(
            RolloutRecord rollout, History history, DecisionLog log, ToLongFunction<Instant> wallClock) {
        this.rollout = rollout;
        this.history = history;
        this.log = log;
        rollback = log.getDecisions().stream()
                .filter(decision -> decision.rollout().equals(rollout.name()) && DecisionLog.isRollback(decision))
                .findFirst()
                .orElse(null);
        firstSeenMillis = rollback == null ? Activation.NEVER : log.getFirstSeenMillis(rollback.stamp());
        // The leader reads its clock before it replicates the entry, so the figure includes the commit.
        savedMillis = rollback == null
                ? Activation.NEVER
                : Math.min(firstSeenMillis, wallClock.applyAsLong(rollback.savedAt()));
        issuedMillis = Math.min(savedMillis, log.getFirstOrderMillis(rollout.modelId()));
    }

    /** {@code wallClock} converts the servers' wall times to the reference clock. */
    public static List<RolloutResult> measureRollouts(
            List<RolloutRecord> rollouts, History history, DecisionLog log, ToLongFunction<Instant> wallClock) {
        List<RolloutMeasurer> measurers = rollouts.stream()
                .map(rollout -> new RolloutMeasurer(rollout, history, log, wallClock))
                .toList();
        history.forEachRobot(robot -> {
            RobotTimeline timeline = new RobotTimeline(robot, history.endMillis());
            for (RolloutMeasurer measurer : measurers) {
                timeline.getActivations().stream()
                        .filter(activation -> activation.modelId() == measurer.rollout.modelId())
                        .forEach(activation -> measurer.addActivation(timeline, activation));
                measurer.countStaleGrants(robot);
            }
        });
        return measurers.stream().map(RolloutMeasurer::createResult).toList();
    }

    private synchronized void addActivation(RobotTimeline robot, Activation activation) {
        firstActivationMillis = Math.min(firstActivationMillis, activation.startMillis());
        long revertStartMillis = Math.min(activation.revertStartMillis(), history.endMillis());
        long revertEndMillis = Math.min(activation.endMillis(), history.endMillis());
        candidateMillis += Math.min(revertEndMillis, activation.promotedMillis()) - activation.startMillis();
        if (rollback != null
                && revertStartMillis >= issuedMillis
                && log.findRollback(activation)
                        .filter(decision -> decision.sequence() == rollback.sequence())
                        .isPresent()) {
            if (isReachable(robot, issuedMillis, revertStartMillis)) {
                revertStarts.accept(revertStartMillis);
                revertDelays.accept(revertStartMillis - savedMillis);
                revertEnds.accept(revertEndMillis);
            } else {
                unreachableCount++;
            }
        }
        Long suspendMillis = rollout.suspendMillis();
        if (suspendMillis != null
                && revertStartMillis >= suspendMillis
                && isReachable(robot, suspendMillis, revertStartMillis)) {
            suspendDelays.accept(revertEndMillis - suspendMillis);
        }
        for (Interval loss : history.majorityLosses()) {
            if (loss.contains(new Interval(revertStartMillis, revertStartMillis))) {
                majorityLossDelays.accept(revertEndMillis - loss.startMillis());
            }
        }
    }

    /** Counts the robot if it got a grant of a deposed leader after the rollback. */
    private void countStaleGrants(RobotHistory robot) {
        long rollbackEpoch = rollback == null ? 0 : rollback.stamp().epoch();
        boolean aware = false;
        for (RobotEvent event : robot.getEventsList()) {
            aware |= event.getDirective().getStamp().getEpoch() >= rollbackEpoch;
            if (event.getGrant().getModelId() == rollout.modelId()
                    && event.getTimeMillis() > firstSeenMillis
                    && event.getGrant().getDirective().getStamp().getEpoch() < rollbackEpoch) {
                synchronized (this) {
                    staleGrantCount++;
                    staleGrantUnawareCount += aware ? 0 : 1;
                }
                return;
            }
        }
    }

    private RolloutResult createResult() {
        Long onsetMillis =
                rollout.harmOnsetMillis() == null ? null : Math.max(rollout.harmOnsetMillis(), firstActivationMillis);
        return new RolloutResult(
                rollout.name(),
                rollout.outcome(),
                onsetMillis == null || onsetMillis > issuedMillis ? null : computeDelay(onsetMillis, revertEnds),
                computeDelay(findEvidenceMillis(), revertStarts),
                computeDelay(savedMillis, revertStarts),
                computePercentiles(revertDelays.build().sorted().toArray()),
                computeDelay(0L, suspendDelays),
                computeDelay(0L, majorityLossDelays),
                (int) revertStarts.getCount(),
                unreachableCount,
                Math.round(candidateMillis / 3_600.0) / 1_000.0,
                staleGrantCount,
                staleGrantUnawareCount);
    }

    /** A false alarm of the reference gate says nothing about a rollback that followed the onset of harm. */
    private @Nullable Long findEvidenceMillis() {

        Long evidenceMillis = rollout.evidenceMillis();
        Long onsetMillis = rollout.harmOnsetMillis();
        boolean falseAlarm = evidenceMillis != null
                && onsetMillis != null
                && evidenceMillis < onsetMillis
                && onsetMillis <= issuedMillis;
        boolean afterReverts = evidenceMillis != null && evidenceMillis > revertStarts.getMax();
        return (falseAlarm || afterReverts) ? null : evidenceMillis;
    }

    private static @Nullable Long computeDelay(@Nullable Long startMillis, LongSummaryStatistics endTimes) {
        return startMillis == null || endTimes.getCount() == 0 ? null : endTimes.getMax() - startMillis;
    }

    private static RolloutResult.@Nullable Percentiles computePercentiles(long[] sorted) {
        int count = sorted.length;
        return count == 0
                ? null
                : new RolloutResult.Percentiles(
                        sorted[count / 2], sorted[(int) (count * 0.99)], sorted[(int) (count * 0.999)]);
    }

    private static boolean isReachable(RobotTimeline robot, long fromMillis, long toMillis) {
        return robot.getOfflineIntervals().stream()
                .noneMatch(offline ->
                        offline.startMillis() <= toMillis && offline.endMillis() + RECONNECT_MILLIS >= fromMillis);
    }
}
