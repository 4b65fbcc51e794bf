package dev.koru.controller.gate;

import com.google.protobuf.ByteString;
import dev.koru.controller.proto.GateClockRecord;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.gate.StoredFormat;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The gates' time, in milliseconds since the Unix epoch. While a rollout is monitored it advances with the monotonic clock
 * and is corrected only by the times of saved steps, so no wall clock can end a watch or suspend a test. Not thread-safe.
 *
 * <p>A step proves only that its time has passed, because a replica may apply it late. The clock is <em>anchored</em> once it
 * has timed a step itself, or two steps have arrived as far apart as they were made. Until then, the wall clock supplies the
 * time since the last step.
 */
final class GateClock {
    /** The leader saves a step at least this often, so that only an outage exceeds {@link #MAX_INITIAL_LEAD_MILLIS}. */
    static final long MAX_STEP_INTERVAL_MILLIS = Duration.ofMinutes(5).toMillis();

    /** The first such step comes sooner, to anchor the followers. */
    static final long FIRST_STEP_INTERVAL_MILLIS = 25_000;

    private static final String RECORD_KEY = "clock";

    private static final long MAX_LAG_MILLIS = 2000;

    /** A replica normally applies a step within this time. */
    private static final long MAX_LEAD_MILLIS = 30_000;

    /** After a restart, the wall clock may account for this much time since the last step. */
    private static final long MAX_INITIAL_LEAD_MILLIS = Duration.ofHours(1).toMillis();

    /** A longer outage is taken for a wrong wall clock. */
    private static final long MAX_OUTAGE_MILLIS = Duration.ofDays(7).toMillis();

    /** The steps of a catch-up arrive closer together than this. */
    private static final long MIN_ANCHOR_INTERVAL_MILLIS = 20_000;

    /** A step's time, and the monotonic time at which this replica applied it. */
    private record Arrival(long savedMillis, long localMillis) {}

    private final Environment environment;
    private final EventLoop eventLoop;
    private long offsetMillis;
    private long skippedMillis;
    private long unverifiedMillis;
    private long lastSavedMillis;
    private boolean anchored;
    private @Nullable Arrival reference;

    GateClock(Environment environment, EventLoop eventLoop) {
        this.environment = environment;
        this.eventLoop = eventLoop;
        offsetMillis = environment.getWallTime().toEpochMilli() - eventLoop.getTimeMillis();
    }

    long getTimeMillis() {
        return eventLoop.getTimeMillis() + offsetMillis;
    }

    /** Returns the total length of the outages that the clock has skipped. */
    long getSkippedMillis() {
        return skippedMillis;
    }

    /** Returns the total time between a last step and the next leader's clock for which only a wall clock vouches. */
    long getUnverifiedMillis() {
        return unverifiedMillis;
    }

    /** Corrects the clock by the latest step of the monitored {@code rollouts}, or by the wall clock if there is none, and returns the correction. */
    long synchronizeTime(List<RolloutRecord> rollouts) {
        RolloutRecord latest = rollouts.stream()
                .max(Comparator.comparingLong(RolloutRecord::getGateTimeMillis))
                .orElseGet(RolloutRecord::getDefaultInstance);
        long savedMillis = latest.getGateTimeMillis();
        boolean changed = savedMillis != lastSavedMillis;
        lastSavedMillis = savedMillis;
        if (savedMillis == 0) {
            anchored = false;
            reference = null;
            skippedMillis = 0;
            unverifiedMillis = 0;
            return correctTime(environment.getWallTime().toEpochMilli(), MAX_LAG_MILLIS);
        }
        return changed
                ? correctTime(
                        estimateTime(
                                savedMillis,
                                StoredFormat.parseMessage(
                                        "gate clock",
                                        GateClockRecord.parser(),
                                        latest.getGateRecordsOrDefault(RECORD_KEY, ByteString.EMPTY))),
                        MAX_LEAD_MILLIS)
                : 0;
    }

    /** Returns {@code step} with the record from which other replicas set their clocks. */
    GateStep addRecord(GateStep step) {
        anchored = true;
        return step.toBuilder()
                .putRecords(
                        RECORD_KEY,
                        GateClockRecord.newBuilder()
                                .setWallLeadMillis(getWallLeadMillis())
                                .setSkippedMillis(skippedMillis)
                                .setUnverifiedMillis(unverifiedMillis)
                                .build()
                                .toByteString())
                .build();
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

    private long estimateTime(long savedMillis, GateClockRecord saved) {
        skippedMillis = saved.getSkippedMillis();
        unverifiedMillis = saved.getUnverifiedMillis();
        if (recordArrival(savedMillis)) {
            anchored = true;
            return savedMillis;
        }
        if (anchored) {
            return Math.max(getTimeMillis(), savedMillis);
        }
        long elapsedMillis = environment.getWallTime().toEpochMilli() - saved.getWallLeadMillis() - savedMillis;
        if (elapsedMillis <= MAX_INITIAL_LEAD_MILLIS) {
            unverifiedMillis += elapsedMillis > MAX_LAG_MILLIS ? elapsedMillis : 0;
            return savedMillis + Math.max(0, elapsedMillis);
        }
        skippedMillis += elapsedMillis <= MAX_OUTAGE_MILLIS ? elapsedMillis : 0;
        return savedMillis;
    }

    /** Returns whether the step has arrived without delay. */
    private boolean recordArrival(long savedMillis) {
        Arrival previous = reference;
        Arrival arrival = new Arrival(savedMillis, eventLoop.getTimeMillis());
        long intervalMillis = previous == null ? 0 : arrival.localMillis - previous.localMillis;
        boolean steady =
                previous != null && Math.abs(savedMillis - previous.savedMillis - intervalMillis) <= MAX_LAG_MILLIS;
        boolean timely = steady && intervalMillis >= MIN_ANCHOR_INTERVAL_MILLIS;
        reference = steady && !timely ? previous : arrival;
        return timely;
    }

    private long correctTime(long targetMillis, long maxLeadMillis) {
        long leadMillis = getTimeMillis() - targetMillis;
        long correctionMillis = leadMillis < -MAX_LAG_MILLIS || leadMillis > maxLeadMillis ? -leadMillis : 0;
        offsetMillis += correctionMillis;
        return correctionMillis;
    }

    long getWallLeadMillis() {
        return environment.getWallTime().toEpochMilli() - getTimeMillis();
    }
}
