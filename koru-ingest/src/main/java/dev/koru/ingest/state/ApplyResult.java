package dev.koru.ingest.state;

import java.util.Collection;
import java.util.List;

/**
 * The result of one log entry.
 *
 * @param errorMessage why the entry had no effect, or empty
 * @param acceptedCount the number of new summaries or reports, late ones included
 * @param waitMillis for each summary, how long it waited at the gateway
 */
@SuppressWarnings("ArrayRecordComponent")
public record ApplyResult(
        String errorMessage,
        Collection<Integer> refusedRobotIds,
        long acceptedCount,
        long lateCount,
        long duplicateCount,
        int[] waitMillis) {
    static final int[] NO_WAITS = {};
    static final ApplyResult APPLIED = createEmpty("");

    static ApplyResult createEmpty(String errorMessage) {
        return new ApplyResult(errorMessage, List.of(), 0, 0, 0, NO_WAITS);
    }
}
