package dev.koru.simulator.measurement;

import static java.util.Objects.requireNonNullElse;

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
    private final long originEpochMillis;
    private final PhaseCollector phases;
    private final HarmExposure.Collector exposure;
    private boolean withdrawnBeforeRollback;
    private long firstActivationMillis = Long.MAX_VALUE;
    private long candidateMillis;
    private int unreachableCount;
    private int staleGrantCount;
    private int staleGrantUnawareCount;

    private RolloutMeasurer(
            RolloutRecord rollout,
            History history,
            DecisionLog log,
            RobotLocator locator,
            ToLongFunction<Instant> wallClock) {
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
        originEpochMillis = -wallClock.applyAsLong(Instant.EPOCH);
        long orderMillis = log.findFirstOrderTime(rollout.modelId())
                .map(wallClock::applyAsLong)
                .orElse(issuedMillis);
        phases = new PhaseCollector(Math.min(orderMillis, issuedMillis), locator);
        exposure = new HarmExposure.Collector(
                requireNonNullElse(rollout.harmOnsetMillis(), Activation.NEVER), history.endMillis());
    }

    /** {@code wallClock} converts the servers' wall times to the reference clock. */
    public static List<RolloutResult> measureRollouts(
            List<RolloutRecord> rollouts,
            History history,
            DecisionLog log,
            RobotLocator locator,
            ToLongFunction<Instant> wallClock) {
        List<RolloutMeasurer> measurers = rollouts.stream()
                .map(rollout -> new RolloutMeasurer(rollout, history, log, locator, wallClock))
                .toList();
        history.forEachRobot(robot -> {
            RobotTimeline timeline = new RobotTimeline(robot, history.endMillis());
            measurers.forEach(measurer -> measurer.addRobot(robot, timeline));
        });
        return measurers.stream().map(RolloutMeasurer::createResult).toList();
    }

    private void addRobot(RobotHistory robot, RobotTimeline timeline) {
        List<Activation> activations = timeline.getActivations().stream()
                .filter(activation -> activation.modelId() == rollout.modelId())
                .toList();
        for (Activation activation : activations) {
            long revertStartMillis = Math.min(activation.revertStartMillis(), history.endMillis());
            boolean rolledBack = rollback != null
                    && log.findRollback(activation)
                            .filter(decision -> decision.sequence() == rollback.sequence())
                            .isPresent();
            if (rolledBack
                    && revertStartMillis >= issuedMillis
                    && timeline.isReachable(issuedMillis, revertStartMillis)) {
                phases.addRevert(robot, activation.modelId(), activation.startMillis(), revertStartMillis);
            }
            addActivation(timeline, activation, rolledBack);
        }
        if (rollout.harmedRobots().get(robot.getRobotIndex())) {
            exposure.addRobot(timeline, activations, rollout.withdrawalMillis().applyAsLong(robot.getRobotIndex()));
        }
        countStaleGrants(robot);
    }

    private synchronized void addActivation(RobotTimeline robot, Activation activation, boolean rolledBack) {
        firstActivationMillis = Math.min(firstActivationMillis, activation.startMillis());
        long revertStartMillis = Math.min(activation.revertStartMillis(), history.endMillis());
        long revertEndMillis = Math.min(activation.endMillis(), history.endMillis());
        candidateMillis += Math.min(revertEndMillis, activation.promotedMillis()) - activation.startMillis();
        withdrawnBeforeRollback |= rolledBack && revertStartMillis < issuedMillis;
        if (rolledBack && revertStartMillis >= issuedMillis) {
            if (robot.isReachable(issuedMillis, revertStartMillis)) {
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
                && robot.isReachable(suspendMillis, revertStartMillis)) {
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
        Long causeMillis = onsetMillis == null || onsetMillis > issuedMillis ? null : onsetMillis;
        Long evidenceMillis = findEvidenceMillis();
        Distribution savedDelays = Distribution.summarizeValues(revertDelays.build());
        if (revertEnds.getCount() == 0 && withdrawnBeforeRollback) {
            // A probe has every reachable robot on the old model, and the rollback makes that final.
            revertEnds.accept(issuedMillis);
        }
        return new RolloutResult(
                rollout.name(),
                rollout.outcome(),
                computeDelay(causeMillis, revertEnds),
                evidenceMillis == null || evidenceMillis > revertStarts.getMax()
                        ? null
                        : computeDelay(evidenceMillis, revertStarts),
                computeDelay(savedMillis, revertStarts),
                savedDelays == null
                        ? null
                        : new RolloutResult.Percentiles(savedDelays.p50(), savedDelays.p99(), savedDelays.p999()),
                computeDelay(0L, suspendDelays),
                computeDelay(0L, majorityLossDelays),
                (int) revertStarts.getCount(),
                unreachableCount,
                Math.round(candidateMillis / 3_600.0) / 1_000.0,
                staleGrantCount,
                staleGrantUnawareCount,
                phases.createPhases(causeMillis, evidenceMillis, savedMillis, originEpochMillis),
                onsetMillis == null ? null : exposure.createExposure(onsetMillis));
    }

    /** A false alarm of the reference gate says nothing about a rollback that followed the onset of harm. */
    private @Nullable Long findEvidenceMillis() {
        Long evidenceMillis = rollout.evidenceMillis();
        Long onsetMillis = rollout.harmOnsetMillis();
        boolean falseAlarm = evidenceMillis != null
                && onsetMillis != null
                && evidenceMillis < onsetMillis
                && onsetMillis <= issuedMillis;
        return falseAlarm ? null : evidenceMillis;
    }

    private static @Nullable Long computeDelay(@Nullable Long startMillis, LongSummaryStatistics endTimes) {
        return startMillis == null || endTimes.getCount() == 0 ? null : endTimes.getMax() - startMillis;
    }
}
