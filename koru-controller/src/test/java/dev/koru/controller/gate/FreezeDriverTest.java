package dev.koru.controller.gate;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ErrorCode;
import dev.koru.api.fleet.Selector;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.FreezeWindow;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.StageSpec;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.protocol.wire.DesiredState;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class FreezeDriverTest {
    private final ControllerCluster cluster = ControllerCluster.createWithFleet();

    @Test
    void overrideObeysFreezeWindowUnlessItIgnoresIt() {
        startRelease(List.of(createWindow(5)), ControllerCluster.FIRST_STAGE, ControllerCluster.LAST_STAGE);
        assertThat(cluster.awaitView().assignments().getStatesList()).noneMatch(DesiredState::getFrozen);
        cluster.runSeconds(7);
        assertThat(cluster.awaitView().assignments().getStatesList())
                .allMatch(desired -> desired.getFrozen() == desired.hasCandidate());

        assertFails(ErrorCode.CONFLICT, "--ignore-freeze", () -> overrideStage(false));
        overrideStage(true);
        cluster.runSeconds(2);
        assertThat(cluster.awaitView().assignments().getStatesList())
                .allMatch(DesiredState::hasCandidate)
                .noneMatch(DesiredState::getFrozen);
    }

    @Test
    void ignoredFreezeStillHoldsTheNextAdvanceOfTheGate() {
        startRelease(
                List.of(createWindow(5)),
                ControllerCluster.FIRST_STAGE,
                new StageSpec(50, false, 10L, null, false, 4.0, 6.0),
                ControllerCluster.LAST_STAGE);
        cluster.runSeconds(7);

        overrideStage(true);
        cluster.runSeconds(900);

        assertThat(cluster.getReleaseStatus().stage()).isEqualTo(2);
    }

    @Test
    void newLeaderSavesAMissedWindowBeforeItConfirmsAGrant() {
        startRelease(List.of(createWindow(10)), ControllerCluster.FIRST_STAGE, ControllerCluster.LAST_STAGE);
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).kill());
        cluster.runSeconds(20);

        ControllerCluster.NAMES.forEach(cluster::startController);

        assertThat(cluster.awaitView().assignments().getStatesList())
                .allMatch(desired -> desired.getFrozen() == desired.hasCandidate());
    }

    @Test
    void startRefusesAnUnknownZoneAndTooManyWindows() {
        FreezeWindow unknown = new FreezeWindow(List.of(), "America/Atlantis", List.of(), "2030-12-24", "2030-12-26");

        assertFails(
                ErrorCode.INVALID,
                "America/Atlantis",
                () -> startRelease(List.of(unknown), ControllerCluster.LAST_STAGE));
        assertFails(
                ErrorCode.INVALID,
                "the number of freeze_windows",
                () -> startRelease(Collections.nCopies(2001, createWindow(600)), ControllerCluster.LAST_STAGE));
    }

    private FreezeWindow createWindow(int delaySeconds) {
        LocalTime now = LocalTime.ofInstant(
                        cluster.callForList(api -> api.models().listModels())
                                .get(1)
                                .registeredAt(),
                        ZoneOffset.UTC)
                .withNano(0);
        return new FreezeWindow(List.of(), ZoneOffset.UTC, List.of(), now.plusSeconds(delaySeconds), now.plusHours(1));
    }

    private void startRelease(List<FreezeWindow> windows, StageSpec... stages) {
        cluster.startRollout(
                new RolloutSpec("release", "v2", Selector.ALL, List.of(stages), List.of(), 1L, false, true, windows));
    }

    private void overrideStage(boolean ignoreFreeze) {
        AdvanceRequest request = new AdvanceRequest(cluster.getReleaseStatus().revision(), true, "test", ignoreFreeze);
        cluster.mutate((api, context) -> api.rollouts().advanceRollout(context, "release", request));
    }
}
