package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.api.ApiException;
import dev.koru.api.cluster.RepairRequest;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.fleet.RobotRetirement;
import dev.koru.api.fleet.Selector;
import dev.koru.api.metric.MetricKind;
import dev.koru.api.metric.MetricSpec;
import dev.koru.api.model.BaselineRequest;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.model.RecallRequest;
import dev.koru.api.report.HourlySumPage;
import dev.koru.api.report.ReportPage;
import dev.koru.api.report.ReportQuery;
import dev.koru.api.report.ReportTotals;
import dev.koru.api.report.SplitRequest;
import dev.koru.api.report.StoredReport;
import dev.koru.api.report.TotalsQuery;
import dev.koru.api.robot.RobotCounts;
import dev.koru.api.robot.RobotCountsQuery;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.rollout.RetryRequest;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutProgress;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.cluster.RolloutSuspender;
import dev.koru.controller.Controller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Generations;
import dev.koru.controller.state.StateCodec;
import dev.koru.ingest.IngestNode;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.Disk;
import dev.koru.runtime.Environment;
import dev.koru.security.Signatures;
import dev.koru.testkit.Simulation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** Restores a backup under production agents, which may have seen later decisions. */
class RestoreTest {
    private final Simulation simulation = new Simulation(1);
    private RunningFleet fleet;
    private VirtualClient client;
    private VirtualOperator operator;

    @BeforeEach
    void startFleet() throws IOException {
        fleet = RunningFleet.start(simulation);
        client = fleet.client();
        operator = fleet.operator();
    }

    @Test
    void robotsReturnARollbackThatEveryServerHasLost() throws IOException {
        VirtualModel model = promoteModel();
        byte[] backup = createBackup();
        VirtualRobot offline = fleet.robots().get(0);
        offline.getRobot().setLinkUp(false);
        rollBack(model);

        restoreBackup(backup, true);
        offline.getRobot().setLinkUp(true);
        runSeconds(30);

        assertThat(offline.isRunning(VirtualModel.INSTALLED.getDigest())).isTrue();
        assertThatThrownBy(() -> client.mutate((api, context) ->
                        api.models().setBaseline(context, model.getName(), BaselineRequest.of(Selector.ALL, true))))
                .hasMessageContaining("revoked");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void orderOfAParkedRobotKeepsTheFleetOnALostRetry(boolean backupHasRollout, boolean followsBaseline)
            throws IOException {
        byte[] earlyBackup = createBackup();
        VirtualModel model = operator.startRollout(false);
        byte[] backup = backupHasRollout ? createBackup() : earlyBackup;
        operator.promoteActiveRollout();
        runSeconds(20);
        rollBack(model);
        fleet.robots().get(0).getRobot().setLinkUp(false);
        client.mutate((api, context) ->
                api.rollouts().retryRollout(context, model.getName(), new RetryRequest("retry", null, null)));
        operator.promoteActiveRollout();
        runSeconds(20);
        restoreBackup(backup, true);
        operator.registerModel(model);

        fleet.robots().get(0).getRobot().setLinkUp(!followsBaseline);
        runSeconds(30);
        client.mutate((api, context) ->
                api.models().setBaseline(context, model.getName(), BaselineRequest.of(Selector.ALL, true)));
        fleet.robots().get(0).getRobot().setLinkUp(true);
        runSeconds(60);

        assertThat(fleet.robots()).allMatch(robot -> robot.isRunning(model.getDigest()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void robotThatTheBackupLacksIsReportedAndObeysARollback(boolean isCohortLost) throws IOException {
        VirtualModel model = promoteModel();
        ControllerState.Builder backup = StateCodec.readState(new ByteArrayInputStream(createBackup())).toBuilder();
        FleetTable.Builder table = backup.getInventoryBuilder().getTableBuilder();
        VirtualRobot unlisted = fleet.robots().get(0);
        String name = unlisted.getMachine().getName();
        int robotId = table.getRobotNamesList().indexOf(name);
        table.setRobotNames(robotId, "other-robot");
        if (isCohortLost) {
            table.getCohortsBuilder(table.getRobotCohortIds(robotId)).setStableId(12_345);
        }
        restoreBackup(StateCodec.encodeState(backup.build()), false);
        client.mutate(
                (api, context) -> api.fleet().retireRobots(context, new RobotRetirement(List.of("other-robot"), null)));
        assertThat(client.call(api -> api.cluster().getStatus()).warnings())
                .anyMatch(warning -> warning.contains("such as " + name) && warning.endsWith("koru fleet import FILE"));

        rollBack(model);
        runSeconds(60);

        assertThat(unlisted.isRunning(model.getDigest())).isEqualTo(isCohortLost);
        assertThat(readProgress(model).unrevertedCount()).isEqualTo(isCohortLost ? 1 : 0);
    }

    @Test
    void robotThatTheBackupLacksObeysTheRecallOfABaseline() throws IOException {
        runSeconds(20);
        ControllerState.Builder backup = StateCodec.readState(new ByteArrayInputStream(createBackup())).toBuilder();
        FleetTable.Builder table = backup.getInventoryBuilder().getTableBuilder();
        VirtualRobot unlisted = fleet.robots().get(0);
        table.setRobotNames(
                table.getRobotNamesList().indexOf(unlisted.getMachine().getName()), "other-robot");
        restoreBackup(StateCodec.encodeState(backup.build()), false);
        assertThat(unlisted.isRunning(VirtualModel.INSTALLED.getDigest())).isTrue();

        client.mutate((api, context) ->
                api.models().recallModel(context, VirtualModel.INSTALLED.getName(), new RecallRequest(null, true)));
        runSeconds(30);

        assertThat(unlisted.isRunning(VirtualModel.INSTALLED.getDigest())).isFalse();
    }

    @Test
    void gatewaysReturnRevocationsThatNoRobotHas() throws IOException {
        VirtualModel model = promoteModel();
        byte[] backup = createBackup();
        fleet.robots().forEach(robot -> robot.getRobot().setLinkUp(false));
        rollBack(model);

        restoreBackup(backup, false);
        fleet.robots().forEach(robot -> robot.getRobot().setLinkUp(true));
        runSeconds(60);

        assertThat(fleet.robots()).allMatch(robot -> robot.isRunning(VirtualModel.INSTALLED.getDigest()));
    }

    @Test
    void rollbackThatALateGatewayReturnsOverridesTheBaseline() throws IOException {
        VirtualModel model = promoteModel();
        byte[] backup = createBackup();
        fleet.robots().forEach(robot -> robot.getRobot().setLinkUp(false));
        rollBack(model);
        VirtualNode gateway = fleet.cluster()
                .listNodes()
                .get(fleet.cluster().listControllers().size());
        gateway.getMachine().kill();
        Runnable restartGateway = gateway.hold();
        restoreOnControllers(backup);
        client.mutate((api, context) ->
                api.models().setBaseline(context, model.getName(), BaselineRequest.of(Selector.ALL, true)));

        restartGateway.run();
        fleet.robots().forEach(robot -> robot.getRobot().setLinkUp(true));
        runSeconds(90);

        assertThat(fleet.robots()).allMatch(robot -> robot.isRunning(VirtualModel.INSTALLED.getDigest()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rolloutThatFollowedTheBackupIsWatchedAndCanBeRolledBack(boolean gatewaySurvives) throws IOException {
        byte[] backup = createBackup();
        VirtualModel model = promoteModel();
        if (gatewaySurvives) {
            restoreOnControllers(backup);
        } else {
            restoreBackup(backup, true);
        }
        operator.registerModel(model);

        client.mutate((api, context) ->
                api.models().setBaseline(context, model.getName(), BaselineRequest.of(Selector.ALL, false)));
        runSeconds(60);

        String name = gatewaySurvives ? model.getName() : "restored-1";
        RolloutStatus rollout = client.call(api -> api.rollouts().getStatus(name));
        assertThat(rollout.watchedUntil()).isNotNull();
        assertThat(fleet.robots()).allMatch(robot -> robot.isRunning(model.getDigest()));
        operator.rollBack(rollout);
        runSeconds(30);
        assertThat(fleet.robots()).allMatch(robot -> robot.isRunning(VirtualModel.INSTALLED.getDigest()));
        assertThat(client.call(api -> api.rollouts().getProgress(name)).revertConfirmed())
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void watchedRolloutCanBeSuspendedBeforeTheBaseline(boolean controllersRun) throws IOException {
        VirtualModel model = promoteModel();
        restoreOnControllers(createBackup());
        assertThat(fleet.robots()).allMatch(robot -> robot.isRunning(model.getDigest()));
        if (!controllersRun) {
            for (VirtualNode node : fleet.cluster().listControllers()) {
                node.getMachine().kill();
                Runnable unused = node.hold();
            }
        }

        suspendRollout(model);
        runSeconds(30);

        assertThat(fleet.robots()).allMatch(robot -> robot.isRunning(VirtualModel.INSTALLED.getDigest()));
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void rolloutThatARestoreHasLostCanBeSuspended() throws IOException {
        byte[] backup = createBackup();
        VirtualModel model = promoteModel();
        restoreOnControllers(backup);
        assertThat(fleet.robots()).allMatch(robot -> robot.isRunning(model.getDigest()));

        assertAll(() -> suspendRollout(model));
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void rolloutThatARestoreHasEndedCanBeSuspended() throws IOException {
        VirtualModel model = operator.startRollout(false);
        byte[] backup = createBackup();
        operator.promoteActiveRollout();
        runSeconds(20);
        restoreOnControllers(backup);
        assertThat(fleet.robots()).allMatch(robot -> robot.isRunning(model.getDigest()));

        assertAll(() -> suspendRollout(model));
    }

    @Test
    void robotCountsHaveTheDigestOfARecalledModelThatTheBackupLacks() throws IOException {
        byte[] backup = createBackup();
        VirtualModel model = promoteModel();
        VirtualRobot offline = fleet.robots().get(0);
        offline.getRobot().setLinkUp(false);
        client.mutate(
                (api, context) -> api.models().recallModel(context, model.getName(), new RecallRequest(null, false)));
        runSeconds(15);

        restoreBackup(backup, false);

        List<RobotCounts> sites = client.call(api -> api.robots().countRobots(new RobotCountsQuery(null)));
        assertThat(sites)
                .flatMap(RobotCounts::models)
                .filteredOn(count -> model.getDigest().equals(count.digest()))
                .extracting(RobotCounts.ModelCount::robotCount)
                .containsExactly(1);
    }

    private void suspendRollout(VirtualModel model) {
        Environment environment = simulation.addMachine("suspender").start();
        simulation.awaitResult(
                new RolloutSuspender(
                                environment.getNetwork(),
                                environment.createEventLoop("suspender"),
                                SharedCredentials.AUTHORITY.operator())
                        .suspend(fleet.cluster().listGatewayAddresses(), model.getName(), "collisions"),
                Duration.ofSeconds(10));
    }

    /** Restores {@code backup} on empty disks. The dedicated gateway keeps its own. */
    private void restoreOnControllers(byte[] backup) throws IOException {
        ControllerState state = Generations.createRecoveredState(
                StateCodec.readState(new ByteArrayInputStream(backup)), Simulation.START_TIME);
        for (VirtualNode node : fleet.cluster().listControllers()) {
            node.getMachine().losePower();
            node.getMachine().getDisk().wipe();
            Disk disk = node.getMachine().getDisk().getRoot();
            Controller.format(disk, node.getName(), state);
            IngestNode.format(
                    disk, node.getName(), state.getTopology(), state.getStamp().getGeneration());
        }
        runSeconds(40);
    }

    @Test
    void robotsReturnTheRecallOfAModelThatTheBackupLacks() throws IOException {
        byte[] backup = createBackup();
        VirtualModel model = promoteModel();
        client.mutate(
                (api, context) -> api.models().recallModel(context, model.getName(), new RecallRequest(null, false)));
        runSeconds(15);

        restoreBackup(backup, true);
        operator.registerModel(model);

        List<ModelInfo> models = client.call(api -> api.models().listModels());
        assertThat(models).extracting(ModelInfo::recalled).containsExactly(false, true);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void offlineRobotWhoseStatusWasLostIsAwaited(boolean controllersSurvive) throws IOException {
        VirtualModel model = promoteModel();
        fleet.robots().get(0).getRobot().setLinkUp(false);
        if (controllersSurvive) {
            replacePartitions();
        } else {
            restoreBackup(createBackup(), true);
        }

        assertThat(rollBack(model).countPendingReverts()).isOne();

        fleet.robots().get(0).getRobot().setLinkUp(true);
        runSeconds(30);
        assertThat(readProgress(model).divergentRobots()).isEmpty();
    }

    @Test
    void rollbackCoversASiteThatCopiedThePromotionBeforeTheRestore() throws IOException {
        VirtualModel model = promoteModel();
        InventoryImport move =
                new InventoryImport(List.of(new InventoryRow("robot-0", "new-site", "r1", "pick")), false);
        client.mutate((api, context) -> api.fleet().importInventory(context, move));
        runSeconds(15);
        restoreBackup(createBackup(), false);
        fleet.robots().get(0).getRobot().setLinkUp(false);

        assertThat(rollBack(model).countPendingReverts()).isOne();

        fleet.robots().get(0).getRobot().setLinkUp(true);
        runSeconds(30);
        assertThat(fleet.robots()).noneMatch(robot -> robot.isRunning(model.getDigest()));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void modelCanBeRolledBackAfterItsBaseline(boolean promotionLost) throws IOException {
        VirtualModel model = operator.startRollout(false);
        byte[] earlyBackup = createBackup();
        operator.promoteActiveRollout();
        runSeconds(20);
        restoreBackup(promotionLost ? earlyBackup : createBackup(), true);
        client.mutate((api, context) ->
                api.models().setBaseline(context, model.getName(), BaselineRequest.of(Selector.ALL, false)));
        runSeconds(15);
        fleet.robots().get(0).getRobot().setLinkUp(false);

        assertThat(rollBack(model).countPendingReverts()).isOne();

        fleet.robots().get(0).getRobot().setLinkUp(true);
        runSeconds(30);
        assertThat(fleet.robots()).allMatch(robot -> robot.isRunning(VirtualModel.INSTALLED.getDigest()));
        assertThat(readProgress(model).divergentRobots()).isEmpty();
    }

    @Test
    void offlineRobotsAreAwaitedAfterTheRestoreHasLostTheirPromotion() throws IOException {
        VirtualModel model = operator.startRollout(false);
        byte[] backup = createBackup();
        operator.promoteActiveRollout();
        runSeconds(20);
        fleet.robots().forEach(robot -> robot.getRobot().setLinkUp(false));
        restoreBackup(backup, true);

        assertThat(rollBack(model).countPendingReverts())
                .isEqualTo(fleet.robots().size());
    }

    @Test
    void backupFromBeforeASplitLosesNoReport() throws IOException {
        byte[] backup = createBackup();
        SplitRequest split = new SplitRequest(
                2 * client.call(api -> api.cluster().getStatus()).partitions().size());
        client.mutate((api, context) -> api.reports().splitPartitions(context, split));
        runSeconds(15);

        restoreBackup(backup, false);
        assertThat(client.call(api -> api.cluster().getStatus()).warnings())
                .anyMatch(warning -> warning.contains("koru cluster split --partitions " + split.partitionCount()));
        client.mutate((api, context) -> api.reports().splitPartitions(context, split));
        fleet.robots().forEach(VirtualRobot::stopReporting);
        runSeconds(90);

        assertThat(client.call(api -> api.reports().getTotals(new TotalsQuery(null, true)))
                        .robots())
                .extracting(ReportTotals.RobotTotals::reportCount)
                .containsExactlyInAnyOrderElementsOf(fleet.robots().stream()
                        .map(robot -> robot.getRobot().getHistory().getReports().getProducedCount())
                        .toList());
    }

    @Test
    void forcedRecoveryOfAPartitionRollsBackOnlyTheRolloutsThatPrecedeIt() throws IOException {
        VirtualModel model = operator.startRollout(false);
        runSeconds(5);
        VirtualNode survivor = fleet.cluster().listControllers().get(0);
        survivor.getMachine().losePower();

        // The machine's clock is an hour ahead.
        IngestNode.forceRecovery(
                survivor.getMachine().getDisk().getRoot(),
                survivor.getName(),
                0,
                Simulation.START_TIME.getEpochSecond() + 3600);
        runSeconds(10);
        for (VirtualNode node : fleet.cluster().listControllers()) {
            client.mutate((api, context) -> api.cluster()
                    .rejoinNode(
                            context,
                            node.getName(),
                            new RepairRequest(Signatures.signRepair(
                                    ClusterEndpoints.REJOIN_NODE
                                            .forName(node.getName())
                                            .path(),
                                    SharedCredentials.AUTHORITY.nodes().root()))));
        }
        runSeconds(20);

        assertThat(client.readLog()).last().satisfies(decision -> {
            assertThat(decision.kind()).isEqualTo(DecisionKind.ROLLBACK);
            assertThat(decision.reason()).contains("partition 0 was recovered");
        });
        assertThat(fleet.robots()).noneMatch(robot -> robot.isRunning(model.getDigest()));
        operator.startRollout(false);
        runSeconds(10);
        assertThat(operator.findActiveRollout()).isPresent();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void reportsKeepASiteThatTheBackupLacks(boolean disksLost) throws IOException {
        byte[] backup = createBackup();
        VirtualRobot robot = fleet.robots().get(0);
        moveRobot("robot-0", "lost-site");
        robot.getRobot().setLinkUp(false);
        runSeconds(30);
        robot.stopReporting();
        restoreBackup(backup, disksLost);
        moveRobot("robot-1", "other-site");
        moveRobot("robot-0", "lost-site");

        robot.getRobot().setLinkUp(true);
        runSeconds(90);

        assertThat(listReports("robot-0", "other-site")).isEmpty();
        assertThat(listReports("robot-0", "lost-site"))
                .extracting(StoredReport::sequence)
                .contains(robot.getRobot().getHistory().getReports().getProducedCount())
                .doesNotHaveDuplicates();
    }

    @Test
    void gatewaysReturnTheRollbackOfASiteThatTheBackupLacks() throws IOException {
        VirtualModel model = promoteModel();
        byte[] backup = createBackup();
        moveRobot("robot-0", "lost-site");
        VirtualRobot offline = fleet.robots().get(0);
        offline.getRobot().setLinkUp(false);
        RollbackRequest request = new RollbackRequest(List.of(), null, List.of("lost-site/r1/pick"), null);
        client.mutate((api, context) -> api.rollouts().rollBack(context, model.getName(), request));
        runSeconds(5);
        restoreBackup(backup, false);
        client.mutate((api, context) ->
                api.models().setBaseline(context, model.getName(), BaselineRequest.of(Selector.ALL, true)));
        moveRobot("robot-0", "lost-site");

        offline.getRobot().setLinkUp(true);
        runSeconds(60);

        assertThat(offline.isRunning(model.getDigest())).isFalse();
    }

    @Test
    void returnedOrderNeverRevertsTheCohortThatTookItsId() throws IOException {
        VirtualModel model = loseCohortRollback();
        moveRobot("robot-1", "other-site");
        VirtualRobot unaffected = fleet.robots().get(1);

        fleet.robots().get(0).getRobot().setLinkUp(true);
        runSeconds(60);

        assertThat(unaffected.getRobot().getHistory().getEventsList()).noneMatch(event -> event.hasOrder());
        assertThat(unaffected.isRunning(model.getDigest())).isTrue();
    }

    @Test
    void returnedOrderAppliesToACohortThatIsImportedLater() throws IOException {
        VirtualModel model = loseCohortRollback();
        fleet.robots().get(0).getRobot().setLinkUp(true);
        runSeconds(60);

        moveRobot("robot-1", "lost-site");

        assertThat(fleet.robots().get(1).isRunning(model.getDigest())).isFalse();
    }

    /** Returns a promoted model whose rollback in the erased site "lost-site" is known only to the offline robot-0. */
    private VirtualModel loseCohortRollback() throws IOException {
        VirtualModel model = promoteModel();
        byte[] backup = createBackup();
        moveRobot("robot-0", "lost-site");
        RollbackRequest request = new RollbackRequest(List.of(), null, List.of("lost-site/r1/pick"), null);
        client.mutate((api, context) -> api.rollouts().rollBack(context, model.getName(), request));
        runSeconds(5);
        fleet.robots().get(0).getRobot().setLinkUp(false);
        restoreBackup(backup, true);
        client.mutate((api, context) ->
                api.models().setBaseline(context, model.getName(), BaselineRequest.of(Selector.ALL, true)));
        return model;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void robotKeepsItsFallbackWhenALostMoveIsRepeated(boolean disksLost) throws IOException {
        VirtualModel model = promoteModel();
        byte[] backup = createBackup();
        moveRobot("robot-0", "lost-site");
        restoreBackup(backup, disksLost);
        moveRobot("robot-1", "other-site");
        moveRobot("robot-0", "lost-site");

        rollBack(model);

        assertThat(fleet.robots().get(0).isRunning(VirtualModel.INSTALLED.getDigest()))
                .isTrue();
    }

    @Test
    void hourlySumsKeepTheFormerTaskOfAMovedRobot() throws IOException {
        moveRobot("robot-2", "site-0");
        fleet.robots().get(2).stopReporting();
        restoreBackup(createBackup(), false);

        ReportQuery query = new ReportQuery(null, "robot-2", null, null, false, null, 0);
        Stream<HourlySumPage> pages = Stream.iterate(
                client.call(api -> api.reports().sumReports(query)),
                Objects::nonNull,
                page -> page.nextCursor() == null
                        ? null
                        : client.call(api -> api.reports().sumReports(query.withCursor(page.nextCursor()))));

        assertThat(pages.flatMap(page -> page.sums().stream()))
                .extracting(sum -> sum.group().task())
                .containsOnly("tote", "pick");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void splitAttachesPartitionsThatTheBackupLacks(boolean parentsLost) throws IOException {
        byte[] backup = createBackup();
        Topology topology =
                StateCodec.readState(new ByteArrayInputStream(backup)).getTopology();
        SplitRequest split = new SplitRequest(2 * topology.getPartitionsCount());
        client.mutate((api, context) -> api.reports().splitPartitions(context, split));
        runSeconds(20);
        fleet.robots().forEach(VirtualRobot::stopReporting);
        runSeconds(10);
        int childId = topology.getPartitionsCount();
        ReportQuery childQuery = new ReportQuery(null, null, null, null, false, childId + "-", 0);
        List<StoredReport> expected =
                client.call(api -> api.reports().queryReports(childQuery)).reports();
        for (VirtualNode node : parentsLost ? fleet.cluster().listControllers() : List.<VirtualNode>of()) {
            node.getMachine().losePower();
            Disk disk = node.getMachine().getDisk().getRoot();
            for (int parentId = 0; parentId < childId; parentId++) {
                disk.openDirectory("ingest").openDirectory("segments").delete("partition-" + parentId);
            }
            IngestNode.format(disk, node.getName(), topology, 2);
        }
        restoreBackup(backup, false);

        String totalsFailure = client.call(api -> api.cluster()
                .getSettings()
                .thenCompose(settings -> api.reports()
                        .getTotals(new TotalsQuery(null, false))
                        .handle((totals, failure) -> String.valueOf(failure))));
        assertThat(totalsFailure).contains("cluster split");
        assertThat(client.call(api -> api.cluster().getStatus()).warnings())
                .anyMatch(warning -> warning.contains("cluster split"));
        client.mutate((api, context) -> api.reports().splitPartitions(context, split));

        assertThat(client.call(api -> api.reports().queryReports(childQuery)).reports())
                .isNotEmpty()
                .isEqualTo(expected);
    }

    @Test
    void metricDoesNotGetTheIdOfALostOne() throws IOException {
        byte[] backup = createBackup();
        int lostId = defineMetric("collision");
        restoreBackup(backup, false);

        assertThat(defineMetric("drop")).isGreaterThan(lostId);
    }

    @Test
    void noMetricIsDefinedAfterARestoreUntilEveryPartitionAnswers() throws IOException {
        byte[] backup = createBackup();
        defineMetric("collision");
        for (VirtualNode node : fleet.cluster().listNodes()) {
            node.getMachine().losePower();
            node.getMachine().getDisk().getRoot().delete("ingest");
        }
        restoreBackup(backup, false);

        assertThatThrownBy(() -> defineMetric("drop")).isInstanceOf(ApiException.class);
        runSeconds(15);
        List<MetricSpec> definitions = client.call(api -> api.metrics().listCustomDefinitions());
        assertThat(definitions).isEmpty();
    }

    /** Returns the metric's id. */
    private int defineMetric(String name) throws IOException {
        MetricSpec spec = new MetricSpec(name, MetricKind.INCIDENTS, null, null, null, null);
        client.mutate((api, context) -> api.metrics().defineMetric(context, spec));
        runSeconds(5);
        return StateCodec.readState(new ByteArrayInputStream(createBackup()))
                .getSettings()
                .getMetrics(0)
                .getId();
    }

    private void moveRobot(String robotId, String site) {
        InventoryImport move = new InventoryImport(List.of(new InventoryRow(robotId, site, "r1", "pick")), false, true);
        client.mutate((api, context) -> api.fleet().importInventory(context, move));
        runSeconds(15);
    }

    private List<StoredReport> listReports(String robotId, String site) {
        ReportQuery query = new ReportQuery(site, robotId, null, null, false, null, 0);
        ReportPage page = client.call(api -> api.reports().queryReports(query));
        List<StoredReport> reports = new ArrayList<>(page.reports());
        while (page.nextCursor() != null) {
            ReportQuery nextQuery = query.withCursor(page.nextCursor());
            page = client.call(api -> api.reports().queryReports(nextQuery));
            reports.addAll(page.reports());
        }
        return reports;
    }

    private VirtualModel promoteModel() {
        VirtualModel model = operator.promoteModel();
        runSeconds(20);
        assertThat(fleet.robots()).allMatch(robot -> robot.isRunning(model.getDigest()));
        return model;
    }

    private RolloutProgress rollBack(VirtualModel model) {
        operator.rollBack(client.call(api -> api.rollouts().getStatus(model.getName())));
        runSeconds(15);
        return readProgress(model);
    }

    private RolloutProgress readProgress(VirtualModel model) {
        return client.call(api -> api.rollouts().getProgress(model.getName()));
    }

    private byte[] createBackup() {
        return client.call(api -> api.cluster().createBackup());
    }

    private void restoreBackup(byte[] backup, boolean disksLost) throws IOException {
        fleet.cluster().restoreBackup(backup, disksLost);
        runSeconds(40);
    }

    /** Leaves the result of a forced recovery from an empty disk. */
    private void replacePartitions() throws IOException {
        Topology topology =
                StateCodec.readState(new ByteArrayInputStream(createBackup())).getTopology();
        for (VirtualNode node : fleet.cluster().listControllers()) {
            node.getMachine().losePower();
            Disk disk = node.getMachine().getDisk().getRoot();
            disk.delete("ingest");
            IngestNode.format(disk, node.getName(), topology, Simulation.START_TIME.getEpochSecond() + 3600);
        }
        runSeconds(40);
    }

    private void runSeconds(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }
}
