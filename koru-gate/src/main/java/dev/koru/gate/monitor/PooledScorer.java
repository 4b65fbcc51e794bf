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

    /** Applied with the next event, because the score changes only together with the event count. */
    private double pendingForecastCount;

    PooledScorer(PooledDesign design) {
        rollback = new BetProducts(design.rollbackBets());
        advance = new BetProducts(design.advanceBets());
    }

    /** Adds events that a good model is forecast to have on the canaries of the rollback test. */
    void addForecast(double eventCount) {
        pendingForecastCount += eventCount;
    }

    /** Adds an event to the counts and to the advance test. */
    void addEvent(boolean onCanary, double canaryShare) {
        histogram.addEvent(onCanary, canaryShare);
        advance.addEvent(onCanary, canaryShare);
        rollback.addForecast(pendingForecastCount);
        pendingForecastCount = 0;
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
                .setPendingForecastCount(pendingForecastCount)
                .build();
    }

    void restoreState(RolloutSnapshot.Pooled state) {
        pendingForecastCount = state.getPendingForecastCount();
        if (state.getCounts().getEventCount() > 0) {
            histogram.addCounts(state.getCounts());
            rollback.restoreState(state.getRollback());
            advance.restoreState(state.getAdvance());
            cachedScore = null;
        }
    }
}
