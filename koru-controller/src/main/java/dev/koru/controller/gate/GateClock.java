package dev.koru.controller.gate;

import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import java.time.Duration;

/**
 * The gates' time, in milliseconds since the Unix epoch. While a rollout is monitored it advances with the monotonic clock
 * and is corrected only by the times of saved steps, so no wall clock can end a watch or suspend a test. Not thread-safe.
 */
final class GateClock {
    private static final long MAX_LAG_MILLIS = 2000;

    /** A replica normally applies a step within this time. */
    private static final long MAX_LEAD_MILLIS = 30_000;

    /** After a restart, the wall clock may account for this much time since the last step. */
    private static final long MAX_INITIAL_LEAD_MILLIS = Duration.ofHours(1).toMillis();

    private final Environment environment;
    private final EventLoop eventLoop;
    private long offsetMillis;
    private long lastSavedMillis = -1;

    GateClock(Environment environment, EventLoop eventLoop) {
        this.environment = environment;
        this.eventLoop = eventLoop;
        offsetMillis = environment.getWallTime().toEpochMilli() - eventLoop.getTimeMillis();
    }

    long getTimeMillis() {
        return eventLoop.getTimeMillis() + offsetMillis;
    }

    /**
     * Corrects the clock if it is out of bounds, and returns the correction.
     *
     * @param savedMillis the time of the latest step of any monitored rollout, or 0 to follow the wall clock
     */
    long synchronizeTime(long savedMillis) {
        long maxLeadMillis = getMaxLeadMillis(savedMillis);
        lastSavedMillis = savedMillis;
        long leadMillis = savedMillis == 0 ? -getWallLeadMillis() : getTimeMillis() - savedMillis;
        long correctionMillis = leadMillis < -MAX_LAG_MILLIS || leadMillis > maxLeadMillis ? -leadMillis : 0;
        offsetMillis += correctionMillis;
        return correctionMillis;
    }

    /** Returns {@code step} with the times of its evidence on the wall clock, for operators. */
    GateStep toWallTime(GateStep step) {
        GateStep.Builder converted = step.toBuilder();
        converted
                .getRollbacksBuilderList()
                .forEach(rollback -> rollback.setEvidence(toWallTime(rollback.getEvidence())));
        converted.getNoticesBuilderList().stream()
                .filter(GateStep.Notice.Builder::hasEvidence)
                .forEach(notice -> notice.setEvidence(toWallTime(notice.getEvidence())));
        if (step.hasAdvance()) {
            converted
                    .getAdvanceBuilder()
                    .clearEvidence()
                    .addAllEvidence(step.getAdvance().getEvidenceList().stream()
                            .map(this::toWallTime)
                            .toList());
        }
        return converted.build();
    }

    Evidence toWallTime(Evidence evidence) {
        long leadMillis = getWallLeadMillis();
        Evidence.Builder converted = evidence.toBuilder();
        if (evidence.hasOnsetMillis()) {
            converted.setOnsetMillis(evidence.getOnsetMillis() + leadMillis);
        }
        converted
                .getSeriesBuilderList()
                .forEach(point -> point.setStartMillis(point.getStartMillis() + leadMillis)
                        .setEndMillis(point.getEndMillis() + leadMillis));
        return converted.build();
    }

    private long getMaxLeadMillis(long savedMillis) {
        if (savedMillis == 0) {
            return MAX_LAG_MILLIS;
        }
        if (lastSavedMillis < 0) {
            return MAX_INITIAL_LEAD_MILLIS;
        }
        return savedMillis > lastSavedMillis ? MAX_LEAD_MILLIS : Long.MAX_VALUE;
    }

    long getWallLeadMillis() {
        return environment.getWallTime().toEpochMilli() - getTimeMillis();
    }
}
