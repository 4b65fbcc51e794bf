package dev.koru.ingest.state;

import dev.koru.ingest.proto.PartitionSnapshot;
import java.time.Duration;
import java.util.OptionalLong;

/**
 * Dates timelines by the leader's wall clock, except for an hour after that has stepped back. A step forward cannot be told
 * from an outage, in which the log clock stands still, so it applies at once, and so does its correction.
 */
final class TimelineClock {
    private static final long STEP_TIMEOUT_MILLIS = Duration.ofHours(1).toMillis();

    /** The wall clock minus the log clock, without the steps that are younger than the timeout. */
    private long offsetMillis;

    /** When the wall clock last had that offset, on the log clock. Empty before the first entry. */
    private OptionalLong agreementMillis;

    TimelineClock(PartitionSnapshot snapshot) {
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

    /** Converts {@code timeMillis} on the log clock, which the wall clock puts at {@code epochMillis}. */
    long toEpochMillis(long timeMillis, long epochMillis) {
        return agreementMillis.isEmpty() ? epochMillis : Math.max(epochMillis, timeMillis + offsetMillis);
    }

    void writeTo(PartitionSnapshot.Builder snapshot) {
        agreementMillis.ifPresent(
                millis -> snapshot.setTimelineOffsetMillis(offsetMillis).setTimelineAgreementMillis(millis));
    }
}
