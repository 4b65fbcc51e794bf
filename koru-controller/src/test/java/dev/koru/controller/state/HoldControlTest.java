package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.ReleaseHolds;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.HoldReports;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Robot {@code n} is the only one of cohort {@code n}. Robots 0 to 3 are at site "a", and the others at "b". */
class HoldControlTest {
    private static final long HOLD_ID = 42;

    private final StateFixture fixture = new StateFixture();

    @BeforeEach
    void promoteModel() {
        fixture.promoteWatchedModel("release", "v2", spec -> spec);
    }

    @Test
    void pagesOncePerSiteUntilAnOperatorHasReleasedItsHolds() {
        recordHolds("v2", HOLD_ID, 0, 1, 4);
        recordHolds("v2", HOLD_ID, 2);
        assertThat(listPages())
                .containsExactlyInAnyOrder(
                        "Hold at site a. Model 'v2' is held on robot apick and 1 more, by a local guard: \"why\". See: koru robot holds --site a",
                        "Hold at site b. Model 'v2' is held on robot bpick, by a local guard: \"why\". See: koru robot holds --site b");

        releaseHolds(fixture.getState().getHoldSequence(), 0, 1, 2);
        recordHolds("v2", HOLD_ID + 1, 0, 4);
        assertThat(listPages()).hasSize(3);
    }

    @Test
    void cohortIsDismissedFromAnOperatorsReleaseUntilItsNextHold() {
        recordHolds("v2", HOLD_ID, 0, 1, 2);
        fixture.applyStep("release", step -> step.addReleasedHoldCohortIds(2));
        releaseHolds(fixture.getState().getHoldSequence(), 0, 1);
        assertThat(ReportedHolds.listDismissedCohorts(fixture.getState(), "v2")).containsExactly(0, 1);

        recordHolds("v2", HOLD_ID + 1, 0);
        assertThat(ReportedHolds.listDismissedCohorts(fixture.getState(), "v2")).containsExactly(1);
    }

    @Test
    void repeatedOrReleasedHoldNeedsNoCommand() {
        recordHolds("v2", HOLD_ID, 0, 1);
        releaseHolds(fixture.getState().getHoldSequence(), 0);

        assertThat(HoldRecorder.createCommand(fixture.getState(), createReports("v2", HOLD_ID, 0, 1)))
                .isEmpty();
        recordHolds("v2", HOLD_ID, 0, 1);
        assertThat(listHeldRobots()).containsExactly(1);
        assertThat(listReleasedRobots()).containsExactly(0);
    }

    @Test
    void releaseKeepsAHoldThatItsIssuerHadNotSeen() {
        recordHolds("v2", HOLD_ID, 0);
        long seenSequence = fixture.getState().getHoldSequence();
        recordHolds("v2", HOLD_ID, 1);

        releaseHolds(seenSequence, 0, 1);

        assertThat(listHeldRobots()).containsExactly(1);
    }

    @Test
    void ignoresUnassignedModelsUnknownRobotsAndOtherGenerations() {
        recordHolds("v3", HOLD_ID, 0);
        recordHolds("unregistered", HOLD_ID, 0);
        recordHolds("v2", HOLD_ID, 8, -1);
        fixture.applyCommand(command -> command.setRecordHolds(
                createReports("v2", HOLD_ID, 0).toBuilder().setGeneration(2)));

        assertThat(fixture.getState().getSiteHoldsList()).isEmpty();
    }

    @Test
    void recordsAHoldOfTheOldModelThatAProbeOfTheWatchCanAssign() {
        recordHolds("v1", HOLD_ID, 0);

        assertThat(ReportedHolds.streamGroups(fixture.getState(), "v1")).hasSize(1);
        assertThat(listPages()).hasSize(1);
    }

    @Test
    void boundsTheHoldsAndReleasesOfOneRobot() {
        LongStream.rangeClosed(1, 30).forEach(id -> recordHolds("v2", id, 0));
        assertThat(listHeldRobots()).hasSize(HoldRecorder.MAX_HOLDS_PER_ROBOT);

        LongStream.rangeClosed(31, 60).forEach(id -> {
            recordHolds("v2", id, 0);
            releaseHolds(Long.MAX_VALUE, 0);
        });
        assertThat(ReportedHolds.listReleases(fixture.getState()).getReleasedHoldIdsList())
                .hasSize(HoldRecorder.MAX_HOLDS_PER_ROBOT)
                .endsWith(60L);
    }

    @Test
    void forgetsTheHoldsAndReleasesOfRolledBackCohorts() {
        recordHolds("v2", HOLD_ID, 0, 1, 2, 3);
        releaseHolds(Long.MAX_VALUE, 2, 3);

        fixture.rollBack("release", 0, 2);
        assertThat(listHeldRobots()).containsExactly(1);
        assertThat(listReleasedRobots()).containsExactly(3);

        fixture.rollBack("release");
        assertThat(fixture.getState().getSiteHoldsList()).isEmpty();
    }

    private void recordHolds(String model, long holdId, Integer... robotIds) {
        fixture.applyCommand(command -> command.setRecordHolds(createReports(model, holdId, robotIds)));
    }

    private void releaseHolds(long lastSequence, Integer... cohortIds) {
        fixture.applyCommand(command -> command.setReleaseHolds(
                ReleaseHolds.newBuilder().addAllCohortIds(List.of(cohortIds)).setLastSequence(lastSequence)));
    }

    private static HoldReports createReports(String model, long holdId, Integer... robotIds) {
        HoldReports.Group.Builder group = HoldReports.Group.newBuilder()
                .setHold(Hold.newBuilder().setDigest(model).setReason("why"));
        List.of(robotIds).forEach(robotId -> group.addRobotIds(robotId).addHoldIds(holdId));
        return HoldReports.newBuilder().setGeneration(1).addGroups(group).build();
    }

    private List<Integer> listHeldRobots() {
        return ReportedHolds.streamGroups(fixture.getState(), "v2")
                .flatMap(group -> group.getRobotIdsList().stream())
                .toList();
    }

    private List<Integer> listReleasedRobots() {
        return ReportedHolds.listReleases(fixture.getState()).getReleasedRobotIdsList();
    }

    private List<String> listPages() {
        return fixture.getState().getDecisionsList().stream()
                .filter(decision -> decision.getKind() == DecisionRecord.Kind.PAGE)
                .map(DecisionRecord::getReason)
                .toList();
    }
}
