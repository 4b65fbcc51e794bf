package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.controller.proto.ControllerState;
import dev.koru.protocol.StableIds;
import dev.koru.protocol.wire.PromotionReport;
import dev.koru.protocol.wire.PromotionReports;
import dev.koru.protocol.wire.ViewUpdate;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restore has lost the promotion of v2 in cohorts 0 to 2, and its rollback. Cohort 8 has never had a model. */
class CanaryRollbacksTest {
    private static final long PROMOTION_INDEX = 10;
    private static final long VIEW_INDEX = 20;
    private static final long RETRY_INDEX = 30;

    private final StateFixture fixture = new StateFixture();
    private ViewUpdate view;

    @BeforeEach
    void loseRollback() {
        fixture.addSite("c", "weld");
        ControllerState backup = fixture.getState();
        fixture.startRollout("release", "v2", false, List.of(List.of(0), List.of(1), List.of(2)));
        for (int stage = 0; stage < 3; stage++) {
            fixture.advanceRollout("release");
        }
        fixture.rollBack("release");
        ControllerState lost = fixture.getState();
        view = ViewUpdate.newBuilder()
                .setStamp(lost.getStamp().toBuilder().setIndex(VIEW_INDEX))
                .setRevocations(RecoveryControl.describeRevocations(lost))
                .setFleet(lost.getInventory().getTable())
                .setAssignments(DesiredStates.buildAssignments(lost))
                .build();
        fixture.setState(Generations.createRecoveredState(backup, Instant.EPOCH));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void robotThatMissedTheRollbackProvesNoPromotion(boolean precedesView) {
        if (!precedesView) {
            returnView();
        }
        reportPromotion(0, PROMOTION_INDEX);
        if (precedesView) {
            returnView();
        }

        assertThat(findUnprovenCohorts(0)).contains(3, 4, 5, 6, 7);
    }

    @Test
    void promotionOutsideTheRollbackAllowsTheBaseline() {
        returnView();

        reportPromotion(3, RETRY_INDEX);

        assertThat(findUnprovenCohorts()).isEmpty();
    }

    @Test
    void cohortWithoutHistoryNeedsARobotThatRunsTheModel() {
        returnView();

        assertThat(findUnprovenCohorts()).contains(8);
        assertThat(findUnprovenCohorts(8)).containsExactly(3, 4, 5, 6, 7);
    }

    @ParameterizedTest
    @CsvSource({PROMOTION_INDEX + ", v1", RETRY_INDEX + ", v2"})
    void lateViewUndoesTheBaselineUnlessALaterPromotionWasReported(long reportIndex, String expectedModel) {
        reportPromotion(0, reportIndex);
        fixture.setBaseline("v2", 0, 1, 2, 3);

        returnView();

        assertThat(fixture.getDesiredState(3).getKnownGood().getName()).isEqualTo(expectedModel);
    }

    private List<Integer> findUnprovenCohorts(Integer... reportingCohortIds) {
        BitSet reporting = Cohorts.toSet(List.of(reportingCohortIds));
        return Cohorts.toList(CanaryRollbacks.findUnprovenCohorts(fixture.getState(), "v2", reporting));
    }

    private void returnView() {
        ControllerState state = fixture.getState();
        fixture.setState(Commands.applyCommand(
                state, RecoveryControl.createCommand(state, view).orElseThrow()));
    }

    private void reportPromotion(int cohortId, long stampIndex) {
        PromotionReport.Builder report = PromotionReport.newBuilder()
                .setStableCohortId(StableIds.getStableCohortId(view.getFleet(), cohortId))
                .setDigest("v2")
                .setRolloutId(stampIndex)
                .setStamp(view.getStamp().toBuilder().setIndex(stampIndex));
        fixture.applyCommand(command ->
                command.setRecordPromotions(PromotionReports.newBuilder().addReports(report)));
    }
}
