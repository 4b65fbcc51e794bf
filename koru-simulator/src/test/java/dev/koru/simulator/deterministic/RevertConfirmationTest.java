package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.cluster.Settings;
import dev.koru.api.cluster.SiteCacheAddress;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.fleet.RobotRetirement;
import dev.koru.api.fleet.Selector;
import dev.koru.api.json.Json;
import dev.koru.api.model.BaselineRequest;
import dev.koru.api.model.RecallRequest;
import dev.koru.api.report.SplitRequest;
import dev.koru.api.robot.LiveRobotQuery;
import dev.koru.api.robot.LiveState;
import dev.koru.api.robot.RobotCounts;
import dev.koru.api.robot.RobotCountsQuery;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.FreezeWindow;
import dev.koru.api.rollout.RetryRequest;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutProgress;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.api.rollout.StageSpec;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks what operators are told against what 12 or more production agents run. {@code robot-0} is at {@code site-0}. */
class RevertConfirmationTest {
    private static final VirtualModel MODEL = new VirtualModel(1);

    private final Simulation simulation = new Simulation(1);
    private VirtualClient client;
    private VirtualOperator operator;
    private List<VirtualRobot> robots;
    private VirtualRobot robot;

    @BeforeEach
    void startFleet() throws IOException {
        RunningFleet fleet = RunningFleet.start(simulation);
        client = fleet.client();
        operator = fleet.operator();
        robots = fleet.robots();
        robot = robots.get(0);
        client.mutate((api, context) -> api.models()
                .openUpload(MODEL.createRegistration())
                .thenCompose(
                        upload -> upload.write(MODEL.getContent()).thenCompose(written -> upload.commit(context))));
    }

    @Test
    void retiredRobotRemainsUntilItIsRevoked() {
        promoteModel("release", Selector.ALL, List.of());
        client.mutate(
                (api, context) -> api.fleet().retireRobots(context, new RobotRetirement(List.of("robot-0"), null)));
        RolloutProgress progress = rollBackRelease();
        assertThat(robot.isRunning(MODEL.getDigest())).isFalse();
        assertThat(progress.remainingCount()).isOne();
        assertThat(formatRobots(progress)).containsExactly("robot-0 retired");

        operator.revokeRobot("robot-0");
        assertThat(readProgress().remainingCount()).isZero();
    }

    @Test
    void revokedRobotIsNamedButNotAwaited() {
        promoteModel("release", Selector.ALL, List.of());
        operator.revokeRobot("robot-0");
        RolloutProgress progress = rollBackRelease();
        assertThat(progress.countPendingReverts()).isZero();
        assertThat(formatRobots(progress)).containsExactly("robot-0 revoked");
    }

    @Test
    void offlineRobotStaysPendingAfterAMove() {
        promoteModel("release", selectFirstSite(), List.of());
        robot.crash(false);
        client.mutate((api, context) -> api.fleet()
                .importInventory(
                        context,
                        new InventoryImport(
                                List.of(new InventoryRow("robot-0", "site-1", "r1", "pick")), false, true)));
        assertThat(rollBackRelease().countPendingReverts()).isOne();

        robot.start();
        runSeconds(20);
        assertThat(readProgress().divergentRobots()).isEmpty();
    }

    @Test
    void robotsThatHadTheModelBeforeTheRolloutAreNamed() {
        promoteModel("pilot", selectFirstSite(), List.of());
        promoteModel("release", Selector.ALL, List.of());
        RolloutProgress progress = rollBackRelease();
        assertThat(formatRobots(progress))
                .contains("robot-0 assigned_by_other_decision")
                .hasSize(progress.remainingCount());
    }

    @Test
    void rollbackUnderTheOldNameOfARetryReportsItsRobots() {
        promoteModel("release", Selector.ALL, List.of());
        assertThat(rollBackRelease().divergentRobots()).isEmpty();
        RolloutStatus retry = client.mutate((api, context) ->
                api.rollouts().retryRollout(context, "release", new RetryRequest("again", null, null)));
        assertThat(rollBackRelease().remainingCount()).isPositive().isEqualTo(retry.canaryRobotCount());
    }

    @Test
    void stoppedRobotsAreCounted() {
        promoteModel("release", Selector.ALL, List.of());
        for (VirtualModel model : List.of(VirtualModel.INSTALLED, MODEL)) {
            client.mutate((api, context) ->
                    api.models().recallModel(context, model.getName(), new RecallRequest(null, true)));
        }
        runSeconds(30);
        assertThat(readProgress().outOfServiceCount()).isEqualTo(readProgress().robotCount());
    }

    @Test
    void robotThatMissedAPromotionIsCountedAndDoesNotSwitchInAFreezeWindow() {
        robot.crash(false);
        LocalTime now = LocalTime.ofInstant(Simulation.START_TIME, ZoneOffset.UTC);
        FreezeWindow window = Json.MAPPER.convertValue(
                Map.of(
                        "time_zone",
                        "UTC",
                        "start",
                        now.plusMinutes(1).toString(),
                        "end",
                        now.plusMinutes(3).toString()),
                FreezeWindow.class);
        promoteModel("release", Selector.ALL, List.of(window));
        runSeconds(40);
        robot.start();
        runSeconds(40);
        assertThat(robot.isRunning(VirtualModel.INSTALLED.getDigest())).isTrue();
        assertThat(readProgress().missingCandidateCount()).isOne();

        runSeconds(120);
        assertThat(robot.isRunning(MODEL.getDigest())).isTrue();
    }

    @Test
    void baselineThatWouldSwitchRobotsNeedsConfirmation() {
        promoteModel("pilot", selectFirstSite(), List.of());
        List<InventoryRow> rows = List.of(
                new InventoryRow("robot-0", "site-0", "r2", "pick"), new InventoryRow("new", "site-0", "r2", "pick"));
        client.mutate((api, context) -> api.fleet().importInventory(context, new InventoryImport(rows, false, true)));
        runSeconds(10);
        BaselineRequest request = BaselineRequest.of(Selector.ALL, false);

        assertThatThrownBy(() -> client.mutate((api, context) -> api.models().setBaseline(context, "model-0", request)))
                .hasMessageContaining("switch 1 robots from model-1 to model-0");
        assertThat(client.mutate((api, context) -> api.models().setBaseline(context, "model-1", request))
                        .baseline())
                .isTrue();
    }

    @Test
    void silentRobotWithAnEarlierPromotionIsAwaitedInTheRollbackOfARetry() {
        promoteModel("first", Selector.ALL, List.of());
        robot.crash(false);
        client.mutate(
                (api, context) -> api.rollouts().rollBack(context, "first", new RollbackRequest(List.of(), null)));
        RolloutSpec spec = RolloutSpec.of(
                "release", MODEL.getName(), List.of(new StageSpec(100, false, 600L, null, true, null, null)), 1L);
        client.mutate((api, context) ->
                api.rollouts().retryRollout(context, "first", new RetryRequest("release", null, spec)));
        runSeconds(15);
        robots.get(1).crash(false);
        runSeconds(160);

        RolloutProgress progress = rollBackRelease();

        assertThat(progress.unrevertedCount()).isEqualTo(2);
        assertThat(progress.countPendingReverts()).isOne();
    }

    @Test
    void offlineRobotThatBroughtTheModelFromAnotherPartitionIsAwaited() {
        int partitionCount =
                client.call(api -> api.cluster().getStatus()).partitions().size();
        client.mutate((api, context) -> api.reports().splitPartitions(context, new SplitRequest(2 * partitionCount)));
        promoteModel("pilot", selectFirstSite(), List.of());
        promoteModel("release", new Selector(List.of("site-1"), List.of(), List.of()), List.of());
        robot.crash(false);
        importRow(new InventoryRow("robot-0", "site-1", "r1", "pick"));

        assertThat(rollBackRelease().countPendingReverts()).isOne();

        robot.start();
        runSeconds(20);
        assertThat(readProgress().unrevertedCount()).isZero();
    }

    @Test
    void siteCacheIsNotCountedAsARobot() {
        importRow(new InventoryRow("cache", "site-0", "r1", "pick"));
        Settings settings =
                new Settings(null, null, null, null, List.of(new SiteCacheAddress("cache", "cache:7400")), null, null);
        client.mutate((api, context) -> api.cluster().changeSettings(context, settings));
        promoteModel("release", Selector.ALL, List.of());
        assertThat(readProgress().missingCandidateCount()).isZero();

        RolloutProgress progress = rollBackRelease();

        assertThat(progress.unrevertedCount()).isZero();
        assertThat(progress.robotCount()).isEqualTo(robots.size());
    }

    @Test
    void siteCacheInItsOwnCohortDoesNotLookBroken() {
        importRow(new InventoryRow("cache", "site-0", "server", "cache"));
        Settings settings =
                new Settings(null, null, null, null, List.of(new SiteCacheAddress("cache", "cache:7400")), null, null);
        client.mutate((api, context) -> api.cluster().changeSettings(context, settings));
        simulation.runFor(Duration.ofSeconds(5));

        assertThat(client.call(api -> api.cluster().getStatus()).warnings())
                .noneMatch(text -> text.contains("known-good"));
        List<RobotCounts> sites = client.call(api -> api.robots().countRobots(new RobotCountsQuery(null)));
        assertThat(sites).allMatch(site -> site.neverConnectedCount() == 0);
        assertThat(sites.stream().mapToInt(RobotCounts::robotCount).sum()).isEqualTo(robots.size());
        LiveRobotQuery query = new LiveRobotQuery(null, null, null, null, LiveState.NEVER_CONNECTED, null, 0);
        assertThat(client.call(api -> api.robots().listRobots(query)).matchCount())
                .isZero();
    }

    private void importRow(InventoryRow row) {
        client.mutate(
                (api, context) -> api.fleet().importInventory(context, new InventoryImport(List.of(row), false, true)));
    }

    private void promoteModel(String name, Selector selector, List<FreezeWindow> freezeWindows) {
        List<StageSpec> stages = List.of(StageSpec.of(50, false, 20L), StageSpec.of(100, false, 20L));
        RolloutSpec spec =
                new RolloutSpec(name, MODEL.getName(), selector, stages, List.of(), 1L, false, true, freezeWindows);
        RolloutStatus status = client.mutate((api, context) -> api.rollouts().startRollout(context, spec));
        while (status.state().isActive()) {
            AdvanceRequest request = new AdvanceRequest(status.revision(), true, "test");
            status = client.mutate((api, context) -> api.rollouts().advanceRollout(context, name, request));
        }
        runSeconds(15);
    }

    private RolloutProgress rollBackRelease() {
        client.mutate(
                (api, context) -> api.rollouts().rollBack(context, "release", new RollbackRequest(List.of(), null)));
        runSeconds(15);
        return readProgress();
    }

    private RolloutProgress readProgress() {
        return client.call(api -> api.rollouts().getProgress("release"));
    }

    private void runSeconds(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }

    private static Selector selectFirstSite() {
        return new Selector(List.of("site-0"), List.of(), List.of());
    }

    private static List<String> formatRobots(RolloutProgress progress) {
        return progress.divergentRobots().stream()
                .map(divergent -> divergent.robotId() + " " + divergent.condition())
                .toList();
    }
}
