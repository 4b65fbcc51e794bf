package dev.koru.api.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.rollout.RolloutProgress.RevertState;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RevertStateTest {
    /** The counts come from separate queries, so more leases can have expired than robots are unreverted. */
    @ParameterizedTest
    @CsvSource({
        "0, 0, 0, 0, CONFIRMED, 0",
        "3, 1, 1, 1, PENDING, 2",
        "1, 1, 1, 0, INCOMPLETE, 0",
        "1, 1, 0, 0, UNCONFIRMED, 0",
        "1, 2, 0, 0, UNCONFIRMED, 0",
        "0, 0, 0, 1, UNCONFIRMED, 0"
    })
    void everyAnswerFollowsTheState(
            int unrevertedCount,
            int expiredLeaseCount,
            int remainingCount,
            int revokedCount,
            RevertState expectedState,
            int expectedPendingCount) {
        RolloutProgress progress = new RolloutProgress(
                10,
                0,
                0,
                0,
                unrevertedCount,
                expiredLeaseCount,
                List.of(),
                0,
                remainingCount,
                0,
                revokedCount,
                true,
                0);

        assertThat(progress.computeRevertState()).isEqualTo(expectedState);
        assertThat(progress.revertConfirmed()).isEqualTo(expectedState == RevertState.CONFIRMED);
        assertThat(progress.countPendingReverts()).isEqualTo(expectedPendingCount);
    }
}
