package dev.koru.api.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.Stamp;
import dev.koru.api.rollout.RolloutState;
import dev.koru.api.rollout.RolloutStatus;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RevisionRetriesTest {
    private static final RolloutStatus INITIAL = createStatus(1, 1, RolloutState.RUNNING, 0);

    private final List<Long> sentRevisions = new ArrayList<>();

    @Test
    void decisionIsRepeatedAfterANotice() {
        RolloutStatus latest = createStatus(7, 1, RolloutState.RUNNING, 0);

        RolloutStatus result =
                RevisionRetries.sendDecision(List.of(INITIAL, latest).iterator()::next, revision -> {
                    sentRevisions.add(revision);
                    if (revision != latest.revision()) {
                        throw ApiException.conflict("outdated revision");
                    }
                    return latest;
                });

        assertThat(result).isEqualTo(latest);
        assertThat(sentRevisions).containsExactly(1L, 7L);
    }

    @ParameterizedTest
    @CsvSource({
        "1, 1, RUNNING, 0, CONFLICT",
        "2, 2, RUNNING, 0, CONFLICT",
        "2, 1, PAUSED, 0, CONFLICT",
        "2, 1, RUNNING, 1, CONFLICT",
        "2, 1, RUNNING, 0, OUTCOME_UNKNOWN"
    })
    void decisionIsNotRepeatedAfterOtherChangesOrFailures(
            long revision, int stage, RolloutState state, int rolledBackCount, ErrorCode code) {
        assertFailure(
                List.of(INITIAL, createStatus(revision, stage, state, rolledBackCount))
                        .iterator()::next,
                code);

        assertThat(sentRevisions).containsExactly(1L);
    }

    @Test
    void attemptsAreLimited() {
        assertFailure(() -> createStatus(sentRevisions.size(), 1, RolloutState.RUNNING, 0), ErrorCode.CONFLICT);

        assertThat(sentRevisions).hasSize(10);
    }

    private void assertFailure(Supplier<RolloutStatus> reader, ErrorCode code) {
        ApiException failure = new ApiException(code, "failure");
        assertThatThrownBy(() -> RevisionRetries.sendDecision(reader, revision -> {
                    sentRevisions.add(revision);
                    throw failure;
                }))
                .isSameAs(failure);
    }

    private static RolloutStatus createStatus(long revision, int stage, RolloutState state, int rolledBackCount) {
        return new RolloutStatus(
                "1",
                "release",
                "v2",
                "digest",
                state,
                revision,
                stage,
                List.of(),
                false,
                10,
                2,
                20,
                rolledBackCount,
                false,
                false,
                List.of(),
                null,
                Instant.EPOCH,
                Instant.EPOCH,
                new Stamp(1, 1, revision),
                0,
                0,
                false,
                null,
                List.of(),
                2,
                20,
                "main");
    }
}
