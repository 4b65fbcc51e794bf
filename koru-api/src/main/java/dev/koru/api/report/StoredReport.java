package dev.koru.api.report;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A raw report, identified by robot, session and sequence number.
 *
 * @param sessionId random id of the agent's process start, as 16 hex digits
 * @param sequence position within the session
 * @param receivedAt arrival time, at which the cluster stored the report
 * @param ageMillis age on arrival; absent for a report from an earlier boot
 * @param intervalMillis the time that the report covers
 * @param modelId first 16 hex digits of the digest of the model that was running
 * @param working whether the robot worked in that time
 * @param late whether the report was over 10 s old on arrival
 * @param counters the named counters
 * @param values the named measured values, to three significant digits
 * @param posted the row is no report, but an incident that a server posted. It has one counter, the sequence number 0 and
 *     a hash of its idempotency key as the session id
 * @param model name of the model; absent in an export of an archive
 * @param hardwareRevision that of the robot's cohort when the report ended; absent if unknown, as in an export of an archive
 * @param task likewise
 * @param component the component to which the model, the rollout and the arm refer
 * @param rollout name of the rollout that targeted the cohort when the report ended; absent if there was none
 * @param arm {@code candidate} if the robot ran that rollout's model, and otherwise {@code control}; absent without a rollout
 */
public record StoredReport(
        String robotId,
        String site,
        String sessionId,
        long sequence,
        Instant receivedAt,
        @Nullable Long ageMillis,
        long intervalMillis,
        String modelId,
        boolean working,
        boolean late,
        EventCounts events,

        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, Long> counters,

        @JsonSetter(nulls = Nulls.AS_EMPTY) Map<String, List<Double>> values,
        boolean posted,
        @Nullable String model,
        @Nullable String hardwareRevision,
        @Nullable String task,
        @Nullable String component,
        @Nullable String rollout,
        @Nullable String arm) {
    /** Creates a report without named metrics. */
    public StoredReport(
            String robotId,
            String site,
            String sessionId,
            long sequence,
            Instant receivedAt,
            @Nullable Long ageMillis,
            long intervalMillis,
            String modelId,
            boolean working,
            boolean late,
            EventCounts events) {
        this(
                robotId,
                site,
                sessionId,
                sequence,
                receivedAt,
                ageMillis,
                intervalMillis,
                modelId,
                working,
                late,
                events,
                Map.of(),
                Map.of(),
                false,
                null,
                null,
                null,
                null,
                null,
                null);
    }
}
