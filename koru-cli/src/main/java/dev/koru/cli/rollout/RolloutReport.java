package dev.koru.cli.rollout;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.koru.api.ApiException;
import dev.koru.api.client.KoruClient;
import dev.koru.api.rollout.RolloutProgress;
import dev.koru.api.rollout.RolloutProgress.RevertState;
import dev.koru.api.rollout.RolloutStatus;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The saved state of a rollout together with what the robots report.
 *
 * @param progress absent while an ingest partition is unavailable
 */
record RolloutReport(
        @JsonUnwrapped RolloutStatus status, @Nullable RolloutProgress progress) {
    static RolloutReport fetchReport(KoruClient client, String rollout) {
        RolloutStatus status = client.rollouts().getRolloutStatus(rollout);
        try {
            return new RolloutReport(
                    status, client.withRetryTimeout(Duration.ZERO).rollouts().getProgress(rollout));
        } catch (ApiException e) {
            if (!e.code().isRetryable()) {
                throw e;
            }
            return new RolloutReport(status, null);
        }
    }

    boolean hasNoPendingReverts() {
        return progress != null && progress.computeRevertState() != RevertState.PENDING;
    }

    boolean isRevertComplete() {
        return progress != null
                && hasNoPendingReverts()
                && progress.computeRevertState() != RevertState.INCOMPLETE
                && progress.outOfServiceCount() == 0;
    }
}
