package dev.koru.controller.state;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ErrorCode;
import dev.koru.controller.proto.RolloutRecord;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RolloutControlTest {
    private final StateFixture fixture = new StateFixture();

    @BeforeEach
    void startRelease() {
        fixture.startRollout("release", "v2", false);
    }

    @Test
    void assignsCandidateByStageAndPrefetchesForLaterStages() {
        assertThat(fixture.formatDesiredModels()).isEqualTo("v2 v2 v1 v1 v1 v1 v1 v1");
        assertThat(IntStream.range(0, 8)
                        .filter(id -> fixture.getDesiredState(id).hasPrefetch()))
                .containsExactly(2, 3, 4, 5);

        fixture.advanceRollout("release");
        fixture.advanceRollout("release");

        assertThat(fixture.formatDesiredModels()).isEqualTo("v2 v2 v2 v2 v2 v2 v1 v1");
        assertThat(fixture.getDesiredState(0).getKnownGood().getName()).isEqualTo("v1");

        fixture.advanceRollout("release");

        assertThat(fixture.getDesiredState(0).hasCandidate()).isFalse();
        assertThat(fixture.getDesiredState(0).getKnownGood().getName()).isEqualTo("v2");
    }

    @Test
    void rejectsAdvanceThatPredatesAnotherDecision() {
        fixture.rollBack("release", 0);

        assertFails(
                ErrorCode.CONFLICT,
                "has revision 2",
                () -> fixture.changeRollout("release", change -> change.setAdvanceFromRevision(1)));
    }

    @Test
    void rejectsAdvanceWhilePaused() {
        fixture.changeRollout("release", change -> change.setPaused(true));

        assertFails(ErrorCode.CONFLICT, "is paused", () -> fixture.advanceRollout("release"));
    }

    @Test
    void rejectsAdvanceAndResumeAfterRollback() {
        fixture.rollBack("release");

        assertFails(ErrorCode.CONFLICT, "is rolled back", () -> fixture.advanceRollout("release"));
        assertFails(
                ErrorCode.CONFLICT,
                "is rolled back",
                () -> fixture.changeRollout("release", change -> change.setPaused(false)));
    }

    @Test
    void acceptsConcurrentRolloutOnlyWithDisjointTargetsAndNewName() {
        assertFails(
                ErrorCode.CONFLICT,
                "overlap with active rollout 'release' in 1 cohorts, such as b/r1/tote",
                () -> fixture.startRollout("other", "v3", false, List.of(List.of(6), List.of(5))));
        assertFails(
                ErrorCode.CONFLICT,
                "already exists",
                () -> fixture.startRollout("release", "v3", false, List.of(List.of(6))));

        fixture.startRollout("other", "v3", false, List.of(List.of(6), List.of(7)));
        fixture.rollBack("release");

        assertThat(fixture.formatDesiredModels()).isEqualTo("v1 v1 v1 v1 v1 v1 v3 v1");
    }

    @Test
    void rolledBackModelNeedsExplicitRetry() {
        fixture.advanceRollout("release");
        fixture.rollBack("release");
        assertFails(
                ErrorCode.CONFLICT,
                "koru rollout retry release",
                () -> fixture.startRollout("again", "v2", false, List.of(List.of(7))));

        fixture.startRollout("again", "v2", true);

        assertThat(fixture.formatDesiredModels()).isEqualTo("v2 v2 v1 v1 v1 v1 v1 v1");
        // A robot that missed the rollback must not keep the model without a lease.
        assertThat(fixture.getDesiredState(0).getRevokedDigestsList()).containsExactly("v2");
        assertThat(fixture.getDesiredState(2).getRevokedDigestsList()).containsExactly("v2");
    }

    @Test
    void rejectsStartUntilEveryTargetHasAKnownGoodModel() {
        fixture.recallModel("v1");

        assertFails(
                ErrorCode.CONFLICT,
                "2 target cohorts, such as b/r1/sort, have no known-good model",
                () -> fixture.startRollout("other", "v3", false, List.of(List.of(6, 7))));

        fixture.registerModel("v0", true);
        fixture.startRollout("other", "v3", false, List.of(List.of(6, 7)));
        assertThat(fixture.formatDesiredModels()).isEqualTo("v0 v0 v0 v0 v0 v0 v3 v3");
        assertThat(Rollouts.getRollout(fixture.getState(), "release").getState())
                .isEqualTo(RolloutRecord.State.CANCELLED);
    }
}
