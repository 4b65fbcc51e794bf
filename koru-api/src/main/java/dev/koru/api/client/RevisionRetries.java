package dev.koru.api.client;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.rollout.RolloutStatus;
import java.util.function.LongFunction;
import java.util.function.Supplier;

/** Every notice of the gate raises a rollout's revision, also between a client's read and its decision. */
public final class RevisionRetries {
    private static final int MAX_ATTEMPT_COUNT = 10;

    private RevisionRetries() {}

    /**
     * Calls {@code decision} with the current revision. After a conflict it repeats the call with the later revision, unless the
     * rollout's stage, state or number of rolled-back cohorts has changed.
     */
    public static RolloutStatus sendDecision(Supplier<RolloutStatus> reader, LongFunction<RolloutStatus> decision) {
        RolloutStatus status = reader.get();
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return decision.apply(status.revision());
            } catch (ApiException failure) {
                if (failure.code() != ErrorCode.CONFLICT || attemptCount == MAX_ATTEMPT_COUNT) {
                    throw failure;
                }
                RolloutStatus latest = reader.get();
                if (latest.revision() == status.revision()
                        || latest.stage() != status.stage()
                        || latest.state() != status.state()
                        || latest.rolledBackCohortCount() != status.rolledBackCohortCount()) {
                    throw failure;
                }
                status = latest;
            }
        }
    }
}
