package dev.koru.controller.state;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ErrorCode;
import dev.koru.controller.proto.DecisionRecord;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FallbacksTest {
    private final StateFixture fixture = new StateFixture();

    @BeforeEach
    void promoteSecondModel() {
        fixture.promoteModel("second", "v2");
    }

    @ParameterizedTest
    @CsvSource({"downgrade, second", "second, downgrade"})
    void rollingBackReleaseAndItsDowngradeLeavesTheFirstModel(String first, String second) {
        fixture.startRollout("downgrade", "v1", false);
        fixture.rollBack(first);
        assertThat(fixture.getDesiredState(0).getRevokedDigestsList()).doesNotContain("v1");
        fixture.rollBack(second);
        assertThat(fixture.formatDesiredModels()).isEqualTo("v1 v1 v1 v1 v1 v1 v1 v1");
        assertThat(fixture.getDesiredState(0).getRevokedDigestsList()).containsExactly("v2");
    }

    @Test
    void directiveNamesNextFallbackOnceThePreviousIsRevoked() {
        fixture.promoteModel("third", "v3");
        assertThat(fixture.formatSlots(0)).isEqualTo("- v3 [v2, v1]");
        assertThat(fixture.getDesiredState(0).getFallbackRolloutIdsList())
                .containsExactly(fixture.getRollout("second").getId(), 0L);
        fixture.rollBack("second");
        assertThat(fixture.formatSlots(0)).isEqualTo("- v3 [v1]");
    }

    @Test
    void recallOfLastModelOrLastFallbackNeedsConfirmation() {
        assertFails(
                ErrorCode.CONFLICT,
                "would stop 2 robots in 2 cohorts, such as b/r1/sort, which have no other model, and leave 6 robots",
                () -> fixture.applyCommand(command -> command.setRecallModel("v1")));
        fixture.applyCommand(command -> command.setRecallModel("v2"));
        assertThat(fixture.formatSlots(0)).isEqualTo("- v1 []");
    }

    @Test
    void rollbackWithoutAnyFallbackIsRefused() {
        fixture.recallModel("v1");
        assertFails(ErrorCode.CONFLICT, "koru model recall v2 --confirm", () -> fixture.rollBack("second"));
        assertThat(fixture.formatSlots(0)).isEqualTo("- v2 []");
        assertThat(fixture.getDesiredState(0).getRolloutId()).isZero();
    }

    @Test
    void rollbackRevertsCohortsWithFallbackAndPagesAboutTheOthers() {
        fixture.registerModel("v4", false);
        fixture.startRollout("last", "v4", false, List.of(List.of(5, 6)));
        fixture.advanceRollout("last");
        fixture.recallModel("v1");
        fixture.rollBack("last");
        assertThat(fixture.formatDesiredModels()).endsWith("v2 v4 -");
        assertThat(fixture.getState().getDecisionsList())
                .anyMatch(decision -> decision.getKind() == DecisionRecord.Kind.PAGE
                        && decision.getReason().contains("b/r1/sort, keep model 'v4'"));
    }

    @Test
    void revocationsOutlastAnyNumberOfRollbacks() {
        fixture.recallModel("v3");
        for (int index = 0; index < 40; index++) {
            fixture.registerModel("bad" + index, false);
            fixture.startRollout("bad" + index, "bad" + index, false);
            fixture.rollBack("bad" + index);
        }
        assertThat(fixture.getDesiredState(0).getRevokedDigestsList())
                .hasSize(41)
                .startsWith("v3", "bad0");
    }

    @Test
    void lateRollbackSparesLaterRolloutOfTheSameModel() {
        fixture.promoteModel("third", "v3");
        fixture.startRollout("again", "v2", false);
        fixture.rollBack("second");
        assertThat(Rollouts.isActive(fixture.getRollout("again"))).isTrue();
        assertThat(fixture.formatSlots(0)).isEqualTo("v2 v3 [v1]");
    }

    @Test
    void cohortThatInheritedPromotionCanBeRolledBackAlone() {
        fixture.addSite("c", "pick");
        fixture.rollBack("second", 8);
        assertThat(fixture.formatDesiredModels()).isEqualTo("v2 v2 v2 v2 v2 v2 v1 v1 v1");
        assertFails(
                ErrorCode.CONFLICT,
                "retry second",
                () -> fixture.startRollout("again", "v2", false, List.of(List.of(8))));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rolledBackDowngradeDoesNotReturnWhileTheCohortHasAnOlderModel(boolean promoted) {
        fixture.promoteModel("third", "v3");
        if (promoted) {
            fixture.promoteModel("downgrade", "v2");
        } else {
            fixture.startRollout("downgrade", "v2", false);
        }

        fixture.rollBack("downgrade");
        assertThat(fixture.formatSlots(0)).isEqualTo("- v3 [v1]");
        fixture.rollBack("third");

        assertThat(fixture.formatSlots(0)).isEqualTo("- v1 []");
        assertThat(fixture.getDesiredState(0).getRevokedDigestsList()).containsExactly("v2", "v3");
    }
}
