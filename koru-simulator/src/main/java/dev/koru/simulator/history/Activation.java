package dev.koru.simulator.history;

import dev.koru.simulator.wire.ReceivedGrant;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A period in which a robot ran a model other than the one that it was installed with.
 *
 * @param grant of the earlier grants for the model that were unexpired and had no outdated epoch on arrival, the one with the newest nonce
 * @param resumed whether the robot had already run the model as known-good or was given it as a fallback, so that it needed no new grant
 * @param cohortIds the cohorts of the robot during the period
 * @param revertStartMillis when the switch to another model began, or {@link #NEVER}
 * @param endMillis when that switch completed, or {@link #NEVER}
 * @param promotedMillis when the robot was granted the model as known-good, or {@link #NEVER}
 */
public record Activation(
        long modelId,
        @Nullable ReceivedGrant grant,
        boolean resumed,
        Set<Integer> cohortIds,
        long startMillis,
        long revertStartMillis,
        long endMillis,
        long promotedMillis) {
    public static final long NEVER = Long.MAX_VALUE;

    public long getRolloutId() {
        return grant == null ? 0 : grant.getDirective().getRolloutId();
    }
}
