package dev.koru.controller.gate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.fleet.Selector;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.RetryRequest;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutState;
import dev.koru.api.rollout.StageSpec;
import dev.koru.cluster.ControllerClient;
import dev.koru.cluster.NodeContext;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.controller.testing.EdgeNode;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A critical event counts by when it occurred, whatever happens to the controllers and their clocks. */
class GateClockTest {
    private final ControllerCluster cluster = ControllerCluster.createWithFleet();
    private final EdgeNode edge = cluster.getEdge();

    @Test
    void followerThatCatchesUpLateKeepsTheTime() {
        // A retry has a start boundary.
        cluster.startRollout(createSpec("first"));
        cluster.mutate(
                (api, context) -> api.rollouts().rollBack(context, "first", new RollbackRequest(List.of(), null)));
        cluster.runSeconds(5);
        String follower = ControllerCluster.listOthers(cluster.awaitLeader()).get(0);
        cluster.isolateController(follower);
        cluster.runSeconds(5);
        cluster.mutate((api, context) ->
                api.rollouts().retryRollout(context, "first", new RetryRequest("release", null, null)));
        cluster.runSeconds(100);
        cluster.getSimulation().getNetwork().heal();
        cluster.runSeconds(5);
        transferLeadership(follower);
        assertThat(cluster.getReleaseStatus().holdReasons()).isNotEmpty();

        edge.reportLateCrash(edge.listCanaries().get(0), 95_000);

        assertStateAfterEvent(RolloutState.ROLLED_BACK);
    }

    @Test
    void followerWhoseWallClockIsAheadDoesNotShortenTheSoak() {
        String follower = ControllerCluster.listOthers(cluster.awaitLeader()).get(0);
        cluster.getMachine(follower).setWallClockOffset(Duration.ofMinutes(50));
        cluster.startRollout(createSpec("release"));
        cluster.runSeconds(60);
        transferLeadership(follower);
        assertThat(cluster.getReleaseStatus().holdReasons())
                .anyMatch(reason -> reason.matches("The soak has 3... s left.*"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartWithWallClocksAheadDoesNotShortenTheSoak(boolean partitionRestarts) {
        cluster.startRollout(createSpec("release"));
        cluster.runSeconds(60);
        if (partitionRestarts) {
            edge.replaceReferenceClock();
        }
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).setWallClockOffset(Duration.ofMinutes(30)));
        restartControllers(ControllerCluster.NAMES, 3);
        cluster.runSeconds(60);
        assertThat(cluster.getReleaseStatus().holdReasons())
                .anyMatch(reason -> reason.matches("The soak has 3[45].. s left.*"));
    }

    @Test
    void firstRolloutOfAModelCountsAnEventOfAnyAge() {
        cluster.startRollout(createSpec("release"));
        cluster.runSeconds(10);
        edge.reportLateCrash(edge.listCanaries().get(0), Duration.ofHours(2).toMillis());
        assertStateAfterEvent(RolloutState.ROLLED_BACK);
    }

    @ParameterizedTest
    @CsvSource({
        "600, 3, 120, ROLLED_BACK",
        "86400, 3, 120, ROLLED_BACK",
        "-600, 300, 120, PROMOTED",
        "600, 4000, 4100, ROLLED_BACK",
        "-600, 4000, 3900, PROMOTED"
    })
    void partitionThatOutlivesTheControllersDatesEventsDespiteWrongWallClocks(
            int offsetSeconds, int outageSeconds, int ageSeconds, RolloutState expectedState) {
        cluster.startRollout(createSpec("release"));
        cluster.runSeconds(300);
        advanceRelease();
        advanceRelease();
        cluster.runSeconds(5);
        ControllerCluster.NAMES.forEach(
                name -> cluster.getMachine(name).setWallClockOffset(Duration.ofSeconds(offsetSeconds)));
        restartControllers(ControllerCluster.NAMES, outageSeconds);

        edge.reportLateCrash(0, 1000L * ageSeconds);

        assertStateAfterEvent(expectedState);
    }

    @ParameterizedTest
    @CsvSource({"600, 3, 120, ROLLED_BACK", "-600, 300, 120, PROMOTED", "600, 4000, 4100, ROLLED_BACK"})
    void machineThatOutlivesAllProcessesDatesEventsDespiteWrongWallClocks(
            int offsetSeconds, int outageSeconds, int ageSeconds, RolloutState expectedState) {
        cluster.getMachine("gateway").reboot();
        startGateway();
        cluster.startRollout(createSpec("release"));
        cluster.runSeconds(300);
        advanceRelease();
        advanceRelease();
        cluster.runSeconds(5);
        ControllerCluster.NAMES.forEach(name -> {
            cluster.getMachine(name).kill();
            cluster.getMachine(name).setWallClockOffset(Duration.ofSeconds(offsetSeconds));
        });
        edge.replaceReferenceClock();
        startGateway();
        restartControllers(ControllerCluster.NAMES, outageSeconds);

        edge.reportLateCrash(0, 1000L * ageSeconds);

        assertStateAfterEvent(expectedState);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restartWithWallClocksAheadDoesNotShortenTheWatch(boolean partitionRestarts) {
        cluster.startRollout(createSpec("release", 1800L));
        advanceRelease();
        advanceRelease();
        cluster.runSeconds(5);
        if (partitionRestarts) {
            edge.replaceReferenceClock();
        }
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).setWallClockOffset(Duration.ofMinutes(40)));
        restartControllers(ControllerCluster.NAMES, 3);

        cluster.runSeconds(1700);
        assertThat(cluster.getReleaseStatus().watchedUntil()).isNotNull();
        cluster.runSeconds(200);
        assertThat(cluster.getReleaseStatus().watchedUntil()).isNull();
    }

    @ParameterizedTest
    @CsvSource({
        "0, 1000, false, PROMOTED",
        "0, 4300, false, ROLLED_BACK",
        "4000, 1000, false, PROMOTED",
        "4000, 4300, false, ROLLED_BACK",
        "4000, 1000, true, PROMOTED",
        "4000, 4300, true, ROLLED_BACK"
    })
    void restartsKeepThePromotionAsTheBoundary(
            int outageSeconds, int ageSeconds, boolean partitionRestarts, RolloutState expectedState) {
        cluster.startRollout(createSpec("release"));
        advanceRelease();
        cluster.runSeconds(1200);
        advanceRelease();
        if (outageSeconds == 0) {
            cluster.runSeconds(4000);
            ControllerCluster.NAMES.forEach(name -> restartControllers(List.of(name), 3));
        } else {
            if (partitionRestarts) {
                edge.replaceReferenceClock();
            }
            restartControllers(ControllerCluster.NAMES, outageSeconds);
        }

        edge.reportLateCrash(0, 1000L * ageSeconds);

        assertStateAfterEvent(expectedState);
    }

    private void startGateway() {
        NodeContext gateway = cluster.startProcess("gateway");
        new ControllerClient(gateway, gateway.environment().createEventLoop("control"), view -> {}).start();
    }

    private void assertStateAfterEvent(RolloutState expectedState) {
        cluster.runSeconds(10);
        assertThat(cluster.getReleaseStatus().state()).isEqualTo(expectedState);
    }

    private void transferLeadership(String name) {
        for (String leader = cluster.awaitLeader(); !leader.equals(name); leader = cluster.awaitLeader()) {
            restartControllers(List.of(leader), 3);
        }
    }

    private void restartControllers(List<String> names, int outageSeconds) {
        names.forEach(name -> cluster.getMachine(name).kill());
        cluster.runSeconds(outageSeconds);
        names.forEach(cluster::startController);
        cluster.runSeconds(10);
    }

    private void advanceRelease() {
        AdvanceRequest request = new AdvanceRequest(cluster.getReleaseStatus().revision(), true, "test");
        cluster.mutate((api, context) -> api.rollouts().advanceRollout(context, "release", request));
    }

    private static RolloutSpec createSpec(String name) {
        return createSpec(name, null);
    }

    /** Without probes, the gate has nothing to save for long times. */
    private static RolloutSpec createSpec(String name, @Nullable Long watchSeconds) {
        return new RolloutSpec(
                name,
                "v2",
                Selector.ALL,
                List.of(StageSpec.of(10, false, 3600L), StageSpec.of(100, false, 3600L)),
                List.of(),
                1L,
                false,
                false,
                List.of(),
                0,
                false,
                watchSeconds,
                null,
                List.of(new RolloutSpec.CriticalEvent("crash", 1)),
                false,
                null);
    }
}
