package dev.koru.controller.gate;

import com.google.protobuf.ByteString;
import dev.koru.controller.proto.GateClockRecord;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.count.StoredFormat;
import dev.koru.count.proto.CountUpdate;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The gates' time, in milliseconds since the Unix epoch. While a rollout is monitored it advances with the monotonic clock
 * and is corrected only by the times of saved steps, so no wall clock can end a watch or suspend a test. Not thread-safe.
 *
 * <p>A step proves only that its time has passed, because a replica may apply it late. The clock is <em>anchored</em> once it
 * has timed a step itself, or two steps have arrived as far apart as they were made. Until then, the time since the last
 * step comes from the monotonic clock of a machine or of a partition's leader that has run since, or else from the wall clock.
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

    /** After its start, a replica waits this long for a reference clock before it saves its own time without a need. */
    private static final long REFERENCE_TIMEOUT_MILLIS = 10_000;

    private static final int MAX_SAVED_REFERENCE_COUNT = 16;

    /** @param offsetMillis the local monotonic clock less the reference clock */
    private record ReferenceClock(long id, long offsetMillis) {}

    /** Publishes a reference clock: a partition's leader, or a node for its machine. */
    enum SourceKind {
        PARTITION,
        NODE
    }

    /** A step's time, and the monotonic time at which this replica applied it. */
    private record Arrival(long savedMillis, long localMillis) {}

    private final Environment environment;
    private final EventLoop eventLoop;
    private final long startMillis;
    private final Map<SourceKind, Map<String, ReferenceClock>> referenceClocks = new EnumMap<>(SourceKind.class);
    private GateClockRecord lastSaved = GateClockRecord.getDefaultInstance();
    private long offsetMillis;
    private long skippedMillis;
    private long unverifiedMillis;
    private long lastSavedMillis;
    private boolean anchored;
    private @Nullable Arrival reference;

    GateClock(Environment environment, EventLoop eventLoop) {
        this.environment = environment;
        this.eventLoop = eventLoop;
        startMillis = eventLoop.getTimeMillis();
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
            lastSaved = GateClockRecord.getDefaultInstance();
            return correctTime(environment.getWallTime().toEpochMilli(), MAX_LAG_MILLIS);
        }
        if (!changed) {
            return 0;
        }
        lastSaved = StoredFormat.parseMessage(
                "gate clock", GateClockRecord.parser(), latest.getGateRecordsOrDefault(RECORD_KEY, ByteString.EMPTY));
        return correctTime(estimateTime(), MAX_LEAD_MILLIS);
    }

    /**
     * Records a source's {@code reading}, which was sent at {@code sentTimeMillis} on this process's clock. Returns the
     * correction, which is 0 unless the reading replaces the wall clock.
     */
    long observeReference(SourceKind kind, String sourceName, CountUpdate.ReferenceClock reading, long sentTimeMillis) {
        boolean usesWallClock =
                !anchored && lastSavedMillis != 0 && findReferenceTime().isEmpty();
        referenceClocks
                .computeIfAbsent(kind, absent -> new TreeMap<>())
                .put(sourceName, new ReferenceClock(reading.getId(), sentTimeMillis - reading.getTimeMillis()));
        return usesWallClock && findReferenceTime().isPresent()
                ? correctTime(estimateTimeSinceStep(), MAX_LEAD_MILLIS)
                : 0;
    }

    /** Returns whether a reference clock may still correct the time. A step would make it final. */
    boolean awaitsReference() {
        return !anchored
                && findReferenceTime().isEmpty()
                && eventLoop.getTimeMillis() - startMillis < REFERENCE_TIMEOUT_MILLIS;
    }

    /** Returns {@code step} with the record from which other replicas set their clocks. */
    GateStep addRecord(GateStep step) {
        anchored = true;
        GateClockRecord.Builder record = GateClockRecord.newBuilder()
                .setWallLeadMillis(getWallLeadMillis())
                .setSkippedMillis(skippedMillis)
                .setUnverifiedMillis(unverifiedMillis);
        referenceClocks.values().stream()
                .flatMap(clocks -> clocks.values().stream().limit(MAX_SAVED_REFERENCE_COUNT))
                .forEach(clock -> record.putReferenceOffsetsMillis(clock.id(), offsetMillis + clock.offsetMillis()));
        return step.toBuilder()
                .putRecords(RECORD_KEY, record.build().toByteString())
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

    private long estimateTime() {
        boolean timely = recordArrival(lastSavedMillis);
        anchored |= timely;
        if (!anchored) {
            return estimateTimeSinceStep();
        }
        skippedMillis = lastSaved.getSkippedMillis();
        unverifiedMillis = lastSaved.getUnverifiedMillis();
        return timely ? lastSavedMillis : Math.max(getTimeMillis(), lastSavedMillis);
    }

    /** Accounts for the time since the last step, and returns the gates' time. */
    private long estimateTimeSinceStep() {
        skippedMillis = lastSaved.getSkippedMillis();
        unverifiedMillis = lastSaved.getUnverifiedMillis();
        OptionalLong referenceMillis = findReferenceTime();
        long elapsedMillis =
                referenceMillis.orElse(environment.getWallTime().toEpochMilli() - lastSaved.getWallLeadMillis())
                        - lastSavedMillis;
        if (elapsedMillis <= MAX_INITIAL_LEAD_MILLIS) {
            unverifiedMillis += referenceMillis.isEmpty() && elapsedMillis > MAX_LAG_MILLIS ? elapsedMillis : 0;
            return lastSavedMillis + Math.max(0, elapsedMillis);
        }
        skippedMillis += elapsedMillis <= MAX_OUTAGE_MILLIS ? elapsedMillis : 0;
        return lastSavedMillis;
    }

    /** Returns the gates' time by a reference clock that the last step has read too. */
    private OptionalLong findReferenceTime() {
        return referenceClocks.values().stream()
                .flatMap(clocks -> clocks.values().stream())
                .filter(clock -> lastSaved.containsReferenceOffsetsMillis(clock.id()))
                .mapToLong(clock -> eventLoop.getTimeMillis()
                        - clock.offsetMillis()
                        + lastSaved.getReferenceOffsetsMillisOrThrow(clock.id()))
                .max();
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
