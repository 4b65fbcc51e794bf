package dev.koru.controller.gate;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ErrorCode;
import dev.koru.api.fleet.Selector;
import dev.koru.api.json.Json;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.FreezeWindow;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.protocol.wire.DesiredState;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class FreezeDriverTest {
    private final ControllerCluster cluster = ControllerCluster.createWithFleet();

    @Test
    void overrideObeysFreezeWindowUnlessItIgnoresIt() {
        LocalTime now = LocalTime.ofInstant(
                        cluster.callForList(api -> api.models().listModels())
                                .get(1)
                                .registeredAt(),
                        ZoneOffset.UTC)
                .withNano(0);
        FreezeWindow window = Json.MAPPER.convertValue(
                Map.of(
                        "time_zone",
                        "UTC",
                        "start",
                        now.plusSeconds(5).toString(),
                        "end",
                        now.plusHours(1).toString()),
                FreezeWindow.class);
        cluster.startRollout(new RolloutSpec(
                "release",
                "v2",
                Selector.ALL,
                List.of(ControllerCluster.FIRST_STAGE, ControllerCluster.LAST_STAGE),
                List.of(),
                1L,
                false,
                true,
                List.of(window)));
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

    private void overrideStage(boolean ignoreFreeze) {
        AdvanceRequest request = new AdvanceRequest(cluster.getReleaseStatus().revision(), true, "test", ignoreFreeze);
        cluster.mutate((api, context) -> api.rollouts().advanceRollout(context, "release", request));
    }
}
