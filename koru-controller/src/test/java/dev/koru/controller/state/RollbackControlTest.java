package dev.koru.controller.state;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ErrorCode;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.protocol.FeatureLevels;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RollbackControlTest {
    private final StateFixture fixture = new StateFixture();

    @Test
    void repeatedRollbackSavesOneDecision() {
        fixture.startRollout("release", "v2", false);

        fixture.rollBack("release");
        fixture.rollBack("release");
        fixture.rollBack("release", 0);

        assertThat(fixture.getState().getDecisionsList())
                .extracting(DecisionRecord::getKind)
                .containsExactly(DecisionRecord.Kind.START, DecisionRecord.Kind.ROLLBACK);
    }

    @Test
    void rollbackThatLosesRaceWithPromotionStillReverts() {
        fixture.promoteModel("release", "v2");

        fixture.rollBack("release");

        assertThat(fixture.formatDesiredModels()).isEqualTo("v1 v1 v1 v1 v1 v1 v1 v1");
    }

    @ParameterizedTest
    @ValueSource(ints = {FeatureLevels.SIXTH, FeatureLevels.SEVENTH})
    void rolledBackModelDoesNotReturnWhenTheLastOtherOneIsRecalled(int featureLevel) {
        StateFixture cluster = rollBackPromotedDowngrade(featureLevel);

        assertFails(
                ErrorCode.CONFLICT,
                "no other model",
                () -> cluster.applyCommand(command -> command.setRecallModel("v2")));
        cluster.recallModel("v2");

        assertThat(cluster.formatSlots(0)).isEqualTo("- - []");
        assertThat(cluster.getDesiredState(0).getRevokedDigestsList()).containsExactly("v1", "v2");
    }

    @Test
    void rollbackDoesNotReturnToARolledBackDowngrade() {
        StateFixture cluster = rollBackPromotedDowngrade(FeatureLevels.SEVENTH);
        assertThat(cluster.getLastDecision().getReason()).contains("6 robots", "no further model to roll back to");

        assertFails(ErrorCode.CONFLICT, "no fallback", () -> cluster.rollBack("release"));

        assertThat(cluster.formatSlots(0)).isEqualTo("- v2 []");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rolledBackDowngradeIsNotKeptAsTheOldestModel(boolean superseded) {
        fixture.promoteModel("second", "v2");
        if (superseded) {
            fixture.promoteModel("downgrade", "v1");
        }
        fixture.promoteModel("third", "v3");
        if (!superseded) {
            fixture.promoteModel("downgrade", "v1");
        }

        fixture.rollBack("downgrade");

        assertThat(fixture.formatSlots(0)).isEqualTo("- v3 [v2]");
        assertThat(fixture.getDesiredState(0).getRevokedDigestsList()).containsExactly("v1");
    }

    @Test
    void retryReturnsToARolledBackDowngrade() {
        StateFixture cluster = rollBackPromotedDowngrade(FeatureLevels.SEVENTH);

        cluster.startRollout("retry", "v1", true);
        for (int stage = 0; stage < 3; stage++) {
            cluster.advanceRollout("retry");
        }

        assertThat(cluster.formatSlots(0)).isEqualTo("- v1 [v2]");
    }

    @Test
    void upgradeRemovesARevokedFallback() {
        StateFixture cluster = rollBackPromotedDowngrade(FeatureLevels.SIXTH);
        assertThat(cluster.formatSlots(0)).isEqualTo("- v2 [v1]");

        cluster.setState(Commands.applyCommand(cluster.getState(), Commands.createUpgrade(FeatureLevels.SEVENTH)));

        assertThat(cluster.formatSlots(0)).isEqualTo("- v2 []");
    }

    @Test
    void rollbackReturnsToARevokedFallbackAndPagesBeforeTheUpgrade() {
        StateFixture cluster = rollBackPromotedDowngrade(FeatureLevels.SIXTH);

        cluster.rollBack("release");

        assertThat(cluster.formatSlots(0)).isEqualTo("- v1 []");
        assertThat(cluster.getLastDecision().getKind()).isEqualTo(DecisionRecord.Kind.PAGE);
        assertThat(cluster.getLastDecision().getReason()).contains("6 robots", "a model that was rolled back");
    }

    @Test
    void rollbackAfterPromotionRevertsCohortsThatInheritedTheModel() {
        fixture.promoteModel("release", "v2");
        fixture.addSite("c", "pick");
        assertThat(fixture.formatDesiredModels()).isEqualTo("v2 v2 v2 v2 v2 v2 v1 v1 v2");

        fixture.rollBack("release");

        assertThat(fixture.formatDesiredModels()).isEqualTo("v1 v1 v1 v1 v1 v1 v1 v1 v1");
        assertThat(fixture.getDesiredState(8).getRevokedDigestsList()).containsExactly("v2");
        assertThat(formatWithdrawals()).containsExactly("{0, 1, 2, 3, 4, 5, 8} leased=false");
    }

    @Test
    void rolledBackCohortsStayOutOfLaterStagesAndRollouts() {
        fixture.startRollout("release", "v2", false);

        fixture.rollBack("release", 0, 3);
        IntStream.range(0, 3).forEach(stage -> fixture.advanceRollout("release"));

        assertThat(fixture.formatDesiredModels()).isEqualTo("v1 v2 v2 v1 v2 v2 v1 v1");
        assertFails(
                ErrorCode.CONFLICT, "retry", () -> fixture.startRollout("rest", "v2", false, List.of(List.of(0, 7))));
    }

    @Test
    void rollbackOfLastCanaryEndsRollout() {
        fixture.startRollout("release", "v2", false);

        fixture.rollBack("release", 0, 1);

        assertThat(Rollouts.listActive(fixture.getState())).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 7, Integer.MAX_VALUE})
    void rejectsCohortOutsideTheRollout(int cohortId) {
        fixture.startRollout("release", "v2", false);

        assertFails(ErrorCode.INVALID, "is not a target", () -> fixture.rollBack("release", 0, cohortId));
    }

    @Test
    void withdrawalsOmitCohortsThatNeverHadTheModel() {
        fixture.startRollout("release", "v2", false);
        fixture.rollBack("release", 0, 3);
        fixture.advanceRollout("release");
        fixture.rollBack("release");

        assertThat(formatWithdrawals()).containsExactly("{0} leased=true", "{1, 2} leased=true");
    }

    @Test
    void rolledBackDowngradeNeedsARetryAlthoughItRemainsAFallback() {
        fixture.promoteModel("release", "v2");
        fixture.startRollout("downgrade", "v1", false);
        fixture.rollBack("downgrade", 0);
        IntStream.range(0, 3).forEach(stage -> fixture.advanceRollout("downgrade"));

        assertFails(
                ErrorCode.CONFLICT,
                "koru rollout retry downgrade",
                () -> fixture.startRollout("again", "v1", false, List.of(List.of(0))));
    }

    private static StateFixture rollBackPromotedDowngrade(int featureLevel) {
        StateFixture cluster = new StateFixture(featureLevel);
        cluster.promoteModel("release", "v2");
        cluster.promoteModel("downgrade", "v1");
        cluster.rollBack("downgrade");
        return cluster;
    }

    private List<String> formatWithdrawals() {
        return Withdrawal.listWithdrawals(fixture.getState(), Rollouts.getRollout(fixture.getState(), "release"))
                .stream()
                .map(withdrawal -> withdrawal.cohortIds() + " leased=" + withdrawal.leased())
                .toList();
    }
}
