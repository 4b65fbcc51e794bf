package dev.koru.gate.monitor;

import dev.koru.gate.plan.StageDesign.PooledDesign;
import dev.koru.gate.proto.PooledScore;
import dev.koru.gate.proto.RolloutSnapshot;
import dev.koru.gate.stats.EventHistogram;
import org.jspecify.annotations.Nullable;

/** The cumulative score of one pooled scope and metric, over all sites of the partition. */
final class PooledScorer {
    private final EventHistogram histogram = new EventHistogram(EventHistogram.POOLED_BIN_COUNT);
    private final BetProducts rollback;
    private final BetProducts advance;
    private @Nullable PooledScore cachedScore = PooledScore.getDefaultInstance();

    /** Control events of the {@link SitePool}. They wait for the next counted event, which versions the score. */
    private int pendingEventCount;

    private double pendingShareSum;

    PooledScorer(PooledDesign design) {
        rollback = new BetProducts(design.rollbackBets());
        advance = new BetProducts(design.advanceBets());
    }

    /** Adds control events that only the rollback test uses. */
    void addPoolControlEvents(int eventCount, double canaryShare) {
        pendingEventCount += eventCount;
        pendingShareSum += eventCount * canaryShare;
    }

    /** Adds an event to the counts and to the advance test. */
    void addEvent(boolean onCanary, double canaryShare) {
        histogram.addEvent(onCanary, canaryShare);
        advance.addEvent(onCanary, canaryShare);
        // The logarithm of a control event's factor is convex in the share, so the mean share errs against an alarm.
        for (int event = 0; event < pendingEventCount; event++) {
            rollback.addEvent(false, pendingShareSum / pendingEventCount);
        }
        pendingEventCount = 0;
        pendingShareSum = 0;
        cachedScore = null;
    }

    /** Adds the same event to the rollback test, whose canaries exclude saturated cohorts. */
    void addRollbackEvent(boolean onCanary, double canaryShare) {
        rollback.addEvent(onCanary, canaryShare);
    }

    /** Returns the score, which is empty until the first event. */
    PooledScore getScore() {
        if (cachedScore == null) {
            PooledScore.Builder score = PooledScore.newBuilder().setCounts(histogram.toCounts());
            rollback.forEachScore(score::addRollbackScores);
            advance.forEachScore(score::addAdvanceScores);
            cachedScore = score.build();
        }
        return cachedScore;
    }

    RolloutSnapshot.Pooled saveState() {
        return RolloutSnapshot.Pooled.newBuilder()
                .setCounts(histogram.toCounts())
                .setRollback(rollback.saveState())
                .setAdvance(advance.saveState())
                .setPendingEventCount(pendingEventCount)
                .setPendingShareSum(pendingShareSum)
                .build();
    }

    void restoreState(RolloutSnapshot.Pooled state) {
        pendingEventCount = state.getPendingEventCount();
        pendingShareSum = state.getPendingShareSum();
        if (state.getCounts().getEventCount() > 0) {
            histogram.addCounts(state.getCounts());
            rollback.restoreState(state.getRollback());
            advance.restoreState(state.getAdvance());
            cachedScore = null;
        }
    }
}
