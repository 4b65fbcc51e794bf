package dev.koru.ingest.state;

import dev.koru.ingest.proto.PartitionSnapshot;
import dev.koru.ingest.proto.PartitionSnapshot.ClockOffset;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Dates timelines by the leader's wall clock, except for an hour after that has stepped back. A step forward cannot be told
 * from an outage, in which the log clock stands still, so it applies at once, and so does its correction.
 */
final class TimelineClock {
    private static final long STEP_TIMEOUT_MILLIS = Duration.ofHours(1).toMillis();

    private static final long MIN_OFFSET_CHANGE_MILLIS = 1000;
    private static final int MAX_OFFSET_COUNT = 64;

    private final List<ClockOffset> pastOffsets;

    /** The wall clock minus the log clock, without the steps that are younger than the timeout. */
    private long offsetMillis;

    /** When the wall clock last had that offset, on the log clock. Empty before the first entry. */
    private OptionalLong agreementMillis;

    TimelineClock(PartitionSnapshot snapshot) {
        pastOffsets = new ArrayList<>(snapshot.getTimelineOffsetsList());
        offsetMillis = snapshot.getTimelineOffsetMillis();
        agreementMillis = snapshot.hasTimelineAgreementMillis()
                ? OptionalLong.of(snapshot.getTimelineAgreementMillis())
                : OptionalLong.empty();
    }

    void observeEntry(long clockMillis, long epochMillis) {
        if (agreementMillis.isEmpty()
                || Math.abs(epochMillis - clockMillis - offsetMillis) <= PartitionState.MAX_CLOCK_SKEW_MILLIS
                || clockMillis - agreementMillis.getAsLong() > STEP_TIMEOUT_MILLIS) {
            offsetMillis = epochMillis - clockMillis;
            agreementMillis = OptionalLong.of(clockMillis);
        }
    }

    /** Remembers the offset from {@code clockMillis} on. Call it after {@link #observeEntry}. */
    void recordOffset(long clockMillis, long epochMillis) {
        long currentOffsetMillis = toEpochMillis(clockMillis, epochMillis) - clockMillis;
        if (pastOffsets.isEmpty() || Math.abs(getLastOffsetMillis() - currentOffsetMillis) > MIN_OFFSET_CHANGE_MILLIS) {
            pastOffsets.add(ClockOffset.newBuilder()
                    .setStartMillis(clockMillis)
                    .setOffsetMillis(currentOffsetMillis)
                    .build());
        }
        if (pastOffsets.size() > MAX_OFFSET_COUNT) {
            pastOffsets.remove(0);
        }
    }

    /** Converts a time on the log clock with the offset that it had then, which excludes later outages. */
    Optional<Long> findPastEpochMillis(long timeMillis) {
        return pastOffsets.stream()
                .takeWhile(past -> past.getStartMillis() <= timeMillis)
                .reduce((earlier, later) -> later)
                // A higher offset than the present one was that of a wrong wall clock.
                .map(past -> timeMillis + Math.min(past.getOffsetMillis(), getLastOffsetMillis()));
    }

    private long getLastOffsetMillis() {
        return pastOffsets.get(pastOffsets.size() - 1).getOffsetMillis();
    }

    /** Converts {@code timeMillis} on the log clock, which the wall clock puts at {@code epochMillis}. */
    long toEpochMillis(long timeMillis, long epochMillis) {
        return agreementMillis.isEmpty() ? epochMillis : Math.max(epochMillis, timeMillis + offsetMillis);
    }

    void writeTo(PartitionSnapshot.Builder snapshot) {
        snapshot.addAllTimelineOffsets(pastOffsets);
        agreementMillis.ifPresent(
                millis -> snapshot.setTimelineOffsetMillis(offsetMillis).setTimelineAgreementMillis(millis));
    }
}
