package dev.koru.gate.detector;

import dev.koru.count.RobotGauge;
import dev.koru.gate.proto.WarmUpRecord;
import dev.koru.gate.state.RolloutContext;

/**
 * Measures how much of the current stage the declared warm-up has excused. Each robot that switches late restarts the
 * washout of its whole cohort, so that can be far more than one warm-up.
 */
public final class WarmUpClock {
    private static final long SAMPLE_INTERVAL_MILLIS = 1000;
    private static final String KEY = "warm-up";
    private static final long SAVED_UNIT_MILLIS = 10_000;

    private final RolloutContext context;
    private final long warmUpMillis;
    private long stageStartMillis;
    private long sampleMillis;
    private double excusedMillis;

    WarmUpClock(RolloutContext context) {
        this.context = context;
        warmUpMillis = context.layout.getSpec().getWarmUpMillis();
        sampleMillis = context.getTimeMillis();
    }

    /** Adds the time since the last sample, weighted by the share of the candidate's robots that are in a washout. */
    void advanceTime() {
        long elapsedMillis = context.getTimeMillis() - sampleMillis;
        if (warmUpMillis == 0 || context.stage.isPromoted() || elapsedMillis < SAMPLE_INTERVAL_MILLIS) {
            return;
        }
        sampleMillis = context.getTimeMillis();
        if (stageStartMillis != context.stage.getRecord().getStartMillis()) {
            stageStartMillis = context.stage.getRecord().getStartMillis();
            excusedMillis = (double) readSavedMillis();
        }
        double robotCount = 0;
        double excusedCount = 0;
        for (int cohort = 0; cohort < context.layout.getCohortCount(); cohort++) {
            if (context.assignments.isOnCandidate(cohort)) {
                int reportingCount = context.observations.getCohort(cohort).getRobotCount(RobotGauge.REPORTING);
                boolean hasSwitched = context.observations.getCandidate(cohort).getRobotCount(RobotGauge.REPORTING) > 0;
                robotCount += reportingCount;
                excusedCount += !hasSwitched || context.assignments.isInWashout(cohort) ? reportingCount : 0;
            }
        }
        excusedMillis += (double) Math.min(elapsedMillis, context.stage.getElapsedMillis())
                * excusedCount
                / Math.max(1, robotCount);
    }

    /** Returns at least one warm-up. */
    public long getExcusedMillis() {
        return Math.max(Math.max(warmUpMillis, readSavedMillis()), Math.round(excusedMillis));
    }

    /** Saves the excused time beyond one warm-up, because a restart loses the samples. */
    public void saveExcusedTime() {
        if (stageStartMillis == context.stage.getRecord().getStartMillis()
                && excusedMillis >= (double) (Math.max(warmUpMillis, readSavedMillis()) + SAVED_UNIT_MILLIS)) {
            context.records.writeRecord(
                    KEY,
                    WarmUpRecord.newBuilder()
                            .setStageStartMillis(stageStartMillis)
                            .setExcusedMillis(Math.round(excusedMillis))
                            .build());
        }
    }

    private long readSavedMillis() {
        return context.records
                .readRecord(KEY, WarmUpRecord.parser())
                .filter(record -> record.getStageStartMillis()
                        == context.stage.getRecord().getStartMillis())
                .map(WarmUpRecord::getExcusedMillis)
                .orElse(0L);
    }
}
