package dev.koru.controller;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.access.EnrollmentRequest;
import dev.koru.api.access.RenewalRequest;
import dev.koru.api.access.RobotRevocation;
import dev.koru.api.access.Role;
import dev.koru.api.access.TokenRequest;
import dev.koru.api.access.TokenSecrets;
import dev.koru.api.fleet.Selector;
import dev.koru.api.metric.MetricKind;
import dev.koru.api.metric.MetricSpec;
import dev.koru.api.model.BaselineRequest;
import dev.koru.api.model.RecallRequest;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.rollout.RetryRequest;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutState;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.api.rollout.StageSpec;
import dev.koru.consensus.GroupAdmin;
import dev.koru.controller.api.NodeSpecs;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.AuditLog;
import dev.koru.controller.state.Generations;
import dev.koru.controller.state.StateCodec;
import dev.koru.controller.state.SurvivingState;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.controller.testing.Inventories;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.ObservedModels;
import dev.koru.protocol.wire.PartitionUpdate;
import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.Disk;
import dev.koru.security.Identity;
import dev.koru.security.Pem;
import dev.koru.testkit.SimulatedDisk;
import dev.koru.testkit.Simulation;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class ControllerRestoreTest {
    private static final Instant TIME = Instant.parse("2030-01-01T00:00:00Z");

    private final ControllerCluster cluster = ControllerCluster.createWithFleet();

    @Test
    void recoveryCanBeRepeatedAfterAPowerLossAtAnyWrite() throws IOException {
        cluster.startRelease();
        cluster.runSeconds(1);
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).losePower());
        SimulatedDisk disk = cluster.getMachine("c1").getDisk();
        SimulatedDisk.Image image = disk.captureImage();

        Throwable failure;
        int operationCount = 0;
        do {
            cluster.getMachine("c1").kill();
            disk.restoreImage(image);
            disk.losePowerAfter(operationCount++);
            failure = catchThrowable(() -> Controller.recover(disk.getRoot(), "c1", TIME));
            disk.losePower();

            Controller.recover(disk.getRoot(), "c1", TIME);
        } while (failure != null);

        cluster.startController("c1");
        assertThat(cluster.getReleaseStatus().state()).isEqualTo(RolloutState.ROLLED_BACK);
    }

    @Test
    void recoveryOfAnEmptyLogIsRefusedAndWritesNoBackup() throws IOException {
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).kill());
        cluster.getMachine("c1").getDisk().wipe();
        cluster.startController("c1");
        cluster.runSeconds(1);
        cluster.getMachine("c1").kill();

        assertFails(ErrorCode.INVALID, "is empty", () -> Controller.recover(getDisk("c1"), "c1", TIME));

        assertThat(getDisk("c1").exists("controller-before-recovery.backup")).isFalse();
    }

    @Test
    void restoresInOneSecondGetDifferentGenerations() throws IOException {
        byte[] backup = createBackup();
        List<Long> generations = new ArrayList<>();

        for (String name : List.of("c1", "c2", "c3", "c1")) {
            restoreBackup(name, backup);
            generations.add(GroupAdmin.readGeneration(Replica.openLogDirectory(getDisk(name)), Replica.GROUP_NAME));
        }

        assertThat(generations).doesNotHaveDuplicates();
    }

    @Test
    void restoreKeepsTheNodesAndRevocationsOfTheNodesOwnLog() throws IOException {
        cluster.runSeconds(5);
        byte[] backup = createBackup();
        cluster.mutate(
                (api, context) -> api.cluster().replaceNode(context, "c3", ControllerCluster.createNodeSpec("c4")));
        cluster.mutate((api, context) -> api.models().recallModel(context, "v2", new RecallRequest(null, true)));
        cluster.runSeconds(5);
        cluster.getMachine(ControllerCluster.EDGE_NAME).kill();

        restoreBackup("c1", backup);
        cluster.startController("c1");

        assertThat(cluster.call(api -> api.cluster().getStatus()).nodes())
                .extracting(node -> node.node().name())
                .containsExactlyInAnyOrder("c1", "c2", "c4", ControllerCluster.EDGE_NAME);
        assertFails(ErrorCode.CONFLICT, "was recalled", () -> setBaseline("v2"));
    }

    @Test
    void removedControllerRestoresABackupThatListsIt() throws IOException {
        byte[] backup = createBackup();
        cluster.mutate(
                (api, context) -> api.cluster().replaceNode(context, "c1", ControllerCluster.createNodeSpec("c4")));
        cluster.runSeconds(5);

        restoreBackup("c1", backup);
        cluster.startController("c1");

        assertThat(cluster.call(api -> api.cluster().getStatus()).nodes())
                .extracting(node -> node.node().name())
                .containsExactlyInAnyOrder("c1", "c2", "c3", ControllerCluster.EDGE_NAME);
    }

    @Test
    void restoreReplacesALogOfALaterFeatureLevel() throws IOException {
        byte[] backup = createBackup();
        ControllerState.Builder unreadable = StateCodec.readState(new ByteArrayInputStream(backup)).toBuilder();
        unreadable.getSettingsBuilder().setFeatureLevel(FeatureLevels.MAX_SUPPORTED + 1);
        unreadable.getStampBuilder().setGeneration(2);
        cluster.getMachine("c1").kill();
        Controller.format(getDisk("c1"), "c1", unreadable.build());

        restoreBackup("c1", backup);
        cluster.startController("c1");

        assertThat(cluster.call(api -> api.cluster().getStatus()).leader()).isEqualTo("c1");
    }

    @Test
    void repeatedRestoreKeepsAnEnrollmentReset() throws IOException {
        setClocksAfterAuthorityCreation();
        String withdrawnPem = enrollRobot();
        cluster.runSeconds(5);
        byte[] backup = createBackup();
        cluster.mutate(
                (api, context) -> api.enrollment().resetEnrollment(context, new RobotRevocation("robot-7", null)));
        cluster.runSeconds(1);

        restoreBackup("c1", backup);
        restoreBackup("c1", backup);
        cluster.startController("c1");

        assertFails(ErrorCode.FORBIDDEN, "was replaced or reset", () -> renewCertificate(withdrawnPem));
    }

    @Test
    void restoreOfALaterBackupIgnoresTheKeysOfAnEarlierOne() throws IOException {
        setClocksAfterAuthorityCreation();
        String replacedPem = enrollRobot();
        cluster.runSeconds(5);
        byte[] earlierBackup = createBackup();
        enrollRobot();
        cluster.runSeconds(5);
        byte[] laterBackup = createBackup();
        cluster.getMachine("c1").kill();
        cluster.getMachine("c1").getDisk().wipe();

        restoreBackup("c1", earlierBackup);
        restoreBackup("c1", laterBackup);
        cluster.startController("c1");

        assertFails(ErrorCode.FORBIDDEN, "was replaced or reset", () -> renewCertificate(replacedPem));
    }

    @Test
    void controllersThatMissedARestoreRefuseChangesWhichGatewaysWouldIgnore() throws IOException {
        restoreBackup("c1", createBackup());
        cluster.startController("c1");
        cluster.awaitView();
        cluster.getMachine("c1").kill();
        cluster.getMachine("c1").getDisk().wipe();

        ControllerCluster.NAMES.forEach(cluster::startController);
        cluster.runSeconds(20);

        assertFails(
                ErrorCode.UNAVAILABLE,
                "later generation",
                () -> cluster.mutate((api, context) -> api.cluster().removeNode(context, "c1")));
        assertThat(cluster.call(api -> api.cluster().getStatus()).warnings())
                .anyMatch(warning -> warning.endsWith("koru cluster recover --controller"));
    }

    @Test
    void recoveryExceedsTheGenerationOfARestoreOnAClockThatWasAhead() throws IOException {
        byte[] backup = createBackup();
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).kill());
        Controller.restore(getDisk("c1"), "c1", new ByteArrayInputStream(backup), TIME.plus(Duration.ofDays(365)));
        cluster.startController("c1");
        long earlierGeneration = cluster.awaitView().stamp().getGeneration();
        cluster.getMachine("c1").kill();
        restoreBackup("c2", backup);
        cluster.startController("c2");
        cluster.runSeconds(5);

        cluster.getMachine("c2").kill();
        Controller.recover(getDisk("c2"), "c2", TIME);
        cluster.startController("c2");
        cluster.runSeconds(5);

        assertThat(cluster.getEdge().getView().stamp().getGeneration()).isGreaterThan(earlierGeneration);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void robotRenewsTheKeyThatItEnrolledAfterTheBackup(boolean isLogLost) throws IOException {
        setClocksAfterAuthorityCreation();
        String replacedPem = enrollRobot();
        cluster.runSeconds(5);
        byte[] backup = createBackup();
        cluster.runSeconds(5);
        String currentPem = enrollRobot();
        cluster.runSeconds(1);
        if (isLogLost) {
            cluster.getMachine("c1").kill();
            cluster.getMachine("c1").getDisk().wipe();
        }

        restoreBackup("c1", backup);
        cluster.startController("c1");

        assertThat(renewCertificate(renewCertificate(currentPem))).isNotEmpty();
        assertFails(ErrorCode.FORBIDDEN, "was replaced or reset", () -> renewCertificate(replacedPem));
        cluster.mutate(
                (api, context) -> api.enrollment().resetEnrollment(context, new RobotRevocation("robot-7", null)));
        assertFails(ErrorCode.FORBIDDEN, "was replaced or reset", () -> renewCertificate(currentPem));
    }

    /** Certificates get no earlier time than their authority's. */
    private void setClocksAfterAuthorityCreation() {
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name)
                .setWallClockOffset(Duration.between(Simulation.START_TIME, TIME.minusSeconds(3600))));
    }

    private String enrollRobot() {
        EnrollmentRequest request = new EnrollmentRequest(
                "robot-7", Pem.formatPublicKey(Identity.generateKeyPair().getPublic()));
        return cluster.mutate((api, context) -> api.enrollment().enrollRobot(context, request))
                .certificatePem();
    }

    private String renewCertificate(String pem) {
        return cluster.call(api -> api.enrollment().renewCertificate(new RenewalRequest(pem)))
                .certificatePem();
    }

    @Test
    void gateRollsBackAPromotedModelAfterARestoreAndItsBaseline() throws IOException {
        promoteRelease();
        restoreBackup("c1", createBackup());
        cluster.startController("c1");
        cluster.runSeconds(60);

        setBaseline("v2");
        assertThat(cluster.getReleaseStatus().watchedUntil()).isNotNull();
        cluster.getEdge()
                .setTakeoverFactors(cohortId ->
                        cluster.getEdge().getDesiredDigest(cohortId).equals(ControllerCluster.getDigest("v2"))
                                ? 30
                                : 1);

        cluster.awaitRelease(status -> status.state() == RolloutState.ROLLED_BACK);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, false"})
    void gateWatchesAPromotionThatFollowedTheBackup(boolean backupHasRollout, boolean isLogLost) throws IOException {
        byte[] earlierBackup = createBackup();
        cluster.startRelease();
        byte[] backup = backupHasRollout ? createBackup() : earlierBackup;
        advanceToPromotion();
        cluster.runSeconds(5);
        if (isLogLost) {
            cluster.getMachine("c1").kill();
            cluster.getMachine("c1").getDisk().wipe();
        }
        restoreBackup("c1", backup);
        restoreBackup("c1", backup);
        cluster.startController("c1");
        cluster.runSeconds(60);

        Selector firstSite = new Selector(List.of("site-0"), List.of(), List.of());
        cluster.mutate((api, context) -> api.models().setBaseline(context, "v2", BaselineRequest.of(firstSite, true)));
        setBaseline("v2");
        cluster.runSeconds(600);

        assertThat(cluster.getReleaseStatus().state()).isEqualTo(RolloutState.PROMOTED);
        assertThat(cluster.getReleaseStatus().watchedUntil()).isNotNull();
        assertThat(IntStream.range(0, 40)).allMatch(cohortId -> isRunning(cohortId, "v2"));
        cluster.getEdge().setTakeoverFactors(cohortId -> isRunning(cohortId, "v2") ? 30 : 1);
        cluster.awaitRelease(status -> status.state() == RolloutState.ROLLED_BACK);
        cluster.runSeconds(1);
        assertThat(IntStream.range(0, 40)).allMatch(cohortId -> isRunning(cohortId, "v1"));
        assertThat(cluster.call(api -> api.rollouts().explainRollout("release")).reasons())
                .noneMatch(reason -> reason.contains("recovered from index"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rolloutThatNoSurvivingLogHasIsWatchedAfterTheRestore(boolean isHistoryLost) throws IOException {
        byte[] backup = createBackup();
        promoteRelease();
        cluster.getMachine("c1").kill();
        cluster.getMachine("c1").getDisk().wipe();
        restoreBackup("c1", backup);
        if (isHistoryLost) {
            cluster.replaceEdge();
        }
        cluster.startController("c1");
        cluster.runSeconds(60);

        setBaseline("v2");
        cluster.runSeconds(60);
        if (isHistoryLost) {
            assertThat(cluster.call(api -> api.rollouts().explainRollout("restored-1"))
                            .reasons())
                    .anyMatch(reason -> reason.contains("report history"));
            cluster.importHistory(cohortId -> 1);
        }
        cluster.runSeconds(600);

        assertThat(cluster.awaitView().rollouts().getRolloutsCount()).isOne();
        assertThat(IntStream.range(0, 40)).allMatch(cohortId -> isRunning(cohortId, "v2"));
        assertThat(cluster.call(api -> api.rollouts().getPlan("restored-1")).targetCohortCount())
                .isEqualTo(40);
        assertThat(cluster.call(api -> api.rollouts().explainRollout("restored-1"))
                        .reasons())
                .isNotEmpty();
        cluster.getEdge().setTakeoverFactors(cohortId -> isRunning(cohortId, "v2") ? 30 : 1);
        cluster.runUntil(() -> cluster.awaitView().rollouts().getRolloutsCount() == 0);
        assertThat(cluster.call(api -> api.rollouts().getStatus("restored-1")).state())
                .isEqualTo(RolloutState.ROLLED_BACK);
        assertThat(IntStream.range(0, 40)).allMatch(cohortId -> isRunning(cohortId, "v1"));
    }

    @Test
    void watchAfterARebuildKeepsAGoodModelWhoseRateIsFarAboveTheDefault() throws IOException {
        rebuildWithLostPromotion();
        cluster.getEdge().setTakeoverFactors(cohortId -> 20);

        setBaseline("v2");
        cluster.runSeconds(300);
        cluster.importHistory(cohortId -> 20);
        cluster.runSeconds(300);

        assertThat(cluster.listDecisions())
                .extracting(Decision::kind)
                .containsExactly(DecisionKind.START, DecisionKind.PROMOTE);
    }

    @Test
    void watchAfterARebuildRollsBackGrossHarmWithoutAnImportedHistory() throws IOException {
        rebuildWithLostPromotion();
        setBaseline("v2");
        cluster.runSeconds(180);

        cluster.getEdge().setTakeoverFactors(cohortId -> isRunning(cohortId, "v2") ? 100 : 1);
        cluster.runSeconds(30);

        assertThat(IntStream.range(0, 40)).allMatch(cohortId -> isRunning(cohortId, "v1"));
        assertThat(cluster.listDecisions()).extracting(Decision::kind).contains(DecisionKind.ROLLBACK);
    }

    /** Without an imported history, the model's first two minutes set the usual rates. */
    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void watchAfterARebuildRollsBackGrossHarmThatPrecedesItsPlan() throws IOException {
        rebuildWithLostPromotion();
        cluster.getEdge().setTakeoverFactors(cohortId -> isRunning(cohortId, "v1") ? 1 : 30);
        setBaseline("v2");
        cluster.runUntil(() -> isRunning(0, "v2"));

        cluster.runSeconds(300);

        assertAll(() ->
                assertThat(cluster.listDecisions()).extracting(Decision::kind).contains(DecisionKind.ROLLBACK));
    }

    @Test
    void cohortsOfALaterBaselineAreWatchedAgainstTheirOwnHistory() throws IOException {
        rebuildWithLostPromotion();
        IntUnaryOperator usualFactors = cohortId -> cohortId < Inventories.COHORTS_PER_SITE ? 1 : 20;
        cluster.importHistory(usualFactors);
        cluster.getEdge().setTakeoverFactors(usualFactors::applyAsInt);
        Selector firstSite = new Selector(List.of("site-0"), List.of(), List.of());
        cluster.mutate((api, context) -> api.models().setBaseline(context, "v2", BaselineRequest.of(firstSite, true)));
        cluster.runSeconds(30);

        setBaseline("v2");
        cluster.runSeconds(600);

        assertThat(cluster.listDecisions())
                .extracting(Decision::kind)
                .containsExactly(DecisionKind.START, DecisionKind.PROMOTE);
        cluster.getEdge()
                .setTakeoverFactors(
                        cohortId -> usualFactors.applyAsInt(cohortId) * (isRunning(cohortId, "v2") ? 20 : 1));
        cluster.runUntil(() -> cluster.awaitView().rollouts().getRolloutsCount() == 0);
        assertThat(IntStream.range(0, 40)).allMatch(cohortId -> isRunning(cohortId, "v1"));
    }

    private void rebuildWithLostPromotion() throws IOException {
        byte[] backup = createBackup();
        promoteRelease();
        cluster.getMachine("c1").kill();
        cluster.getMachine("c1").getDisk().wipe();
        restoreBackup("c1", backup);
        cluster.replaceEdge();
        cluster.startController("c1");
        cluster.runSeconds(10);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void eventAfterALostPromotionIsNotCritical(boolean backupHasRollout) throws IOException {
        byte[] earlierBackup = createBackup();
        cluster.startRollout(new RolloutSpec(
                "release",
                "v2",
                Selector.ALL,
                List.of(),
                List.of(),
                1L,
                false,
                false,
                List.of(),
                0,
                false,
                3600L,
                null,
                List.of(new RolloutSpec.CriticalEvent("crash", 1)),
                false,
                null));
        byte[] backup = backupHasRollout ? createBackup() : earlierBackup;
        advanceToPromotion();
        cluster.runSeconds(60);
        cluster.getEdge().reportLateCrash(0, 1000);
        cluster.runSeconds(10);
        restoreBackup("c1", backup);
        cluster.startController("c1");
        cluster.runSeconds(10);

        setBaseline("v2");
        cluster.runSeconds(30);

        assertThat(cluster.getReleaseStatus().state()).isEqualTo(RolloutState.PROMOTED);
    }

    @Test
    void baselineOfTheEarlierModelLeavesAnInterruptedRolloutEnded() throws IOException {
        cluster.startRelease();
        restoreBackup("c1", createBackup());
        cluster.startController("c1");

        setBaseline("v1");

        assertThat(cluster.getReleaseStatus().state()).isEqualTo(RolloutState.ROLLED_BACK);
    }

    /** The metric follows the backup, so the plan in the node's own log is unusable. */
    @Test
    void watchOfALostRolloutOmitsAMetricThatTheBackupLacksAndEnds() throws IOException {
        byte[] backup = createBackup();
        cluster.mutate((api, context) -> api.metrics()
                .defineMetric(context, new MetricSpec("dents", MetricKind.INCIDENTS, null, null, null, null)));
        cluster.startRollout(new RolloutSpec(
                "release",
                "v2",
                Selector.ALL,
                List.of(),
                List.of("dents", "takeover"),
                1L,
                false,
                false,
                List.of(),
                0,
                true,
                600L,
                null,
                List.of(new RolloutSpec.CriticalEvent("dents", 1)),
                false,
                null));
        advanceToPromotion();
        cluster.runSeconds(5);
        restoreBackup("c1", backup);
        cluster.startController("c1");
        cluster.runSeconds(60);

        setBaseline("v2");
        cluster.runSeconds(500);
        assertThat(cluster.getReleaseStatus().watchedUntil()).isNotNull();
        cluster.runSeconds(200);

        assertThat(cluster.getReleaseStatus().state()).isEqualTo(RolloutState.PROMOTED);
        assertThat(cluster.getReleaseStatus().watchedUntil()).isNull();
    }

    private boolean isRunning(int cohortId, String model) {
        return cluster.getEdge().getDesiredDigest(cohortId).equals(ControllerCluster.getDigest(model));
    }

    @Test
    void enrollerCannotReplaceTheLostKeyOfARobotThatHasConnected() throws IOException {
        setClocksAfterAuthorityCreation();
        TokenRequest token =
                new TokenRequest("factory", Role.ENROLLER, TokenSecrets.computeDigest("factory"), null, null);
        cluster.mutate((api, context) -> api.access().createToken(context, token));
        restoreBackup("c1", createBackup());
        cluster.startController("c1");
        int connectedId = cluster.awaitView().fleet().getRobotNamesList().indexOf("robot-7");
        cluster.getEdge()
                .setQueryHandler(request -> IngestResponse.newBuilder()
                        .setRobotStatusPage(RobotStatusPage.newBuilder()
                                .setMatchCount(Collections.frequency(
                                        request.getRobotStatusQuery().getRobotIdsList(), connectedId))));

        assertFails(ErrorCode.CONFLICT, "koru enrollment reset", () -> enrollAsFactory("robot-7"));
        enrollAsFactory("robot-8");
        cluster.mutate(
                (api, context) -> api.enrollment().resetEnrollment(context, new RobotRevocation("robot-7", null)));
        enrollAsFactory("robot-7");
    }

    private void enrollAsFactory(String robotName) {
        EnrollmentRequest request = new EnrollmentRequest(
                robotName, Pem.formatPublicKey(Identity.generateKeyPair().getPublic()));
        cluster.call(api -> api.enrollment().enrollRobot(new MutationContext("factory", "key"), request));
    }

    @Test
    void statusPrintsTheCommandThatAddsADedicatedControllerWhichTheBackupLacks() throws IOException {
        byte[] backup = createBackup();
        addController("c4");
        cluster.getMachine("c1").kill();
        cluster.getMachine("c1").getDisk().wipe();

        restoreBackup("c1", backup);
        cluster.startController("c1");
        cluster.runSeconds(10);

        assertThat(cluster.await(cluster.getApi("c1").cluster().getStatus()).warnings())
                .anyMatch(
                        warning -> warning.endsWith("koru node add c4 --host c4 --base-port 7000 --roles controller"));
    }

    @Test
    void restoreOfALaterBackupIgnoresTheNodesOfAnEarlierOne() throws IOException {
        byte[] earlierBackup = createBackup();
        addController("c4");
        byte[] laterBackup = createBackup();
        cluster.getMachine("c4").kill();
        cluster.getMachine("c1").kill();
        cluster.getMachine("c1").getDisk().wipe();

        restoreBackup("c1", earlierBackup);
        restoreBackup("c1", laterBackup);
        cluster.startController("c1");

        assertThat(listNodeNames()).contains("c4");
    }

    @Test
    void restoreOfALaterBackupKeepsTheNodesThatTheRestoreOfAnEarlierOneKept() throws IOException {
        byte[] earlierBackup = createBackup();
        addController("c4");
        byte[] laterBackup = createBackup();
        cluster.mutate((api, context) -> api.cluster().removeNode(context, "c4"));
        addController("c5");
        cluster.getMachine("c4").kill();
        cluster.getMachine("c5").kill();

        restoreBackup("c1", earlierBackup);
        restoreBackup("c1", laterBackup);
        cluster.startController("c1");

        assertThat(listNodeNames()).contains("c5").doesNotContain("c4");
    }

    @Test
    void restoreOfALaterBackupKeepsTheNodesOfARebuild() throws IOException {
        ControllerState earlierState = StateCodec.readState(new ByteArrayInputStream(createBackup()));
        addController("c4");
        byte[] laterBackup = createBackup();
        cluster.getMachine("c4").kill();
        cluster.getMachine("c1").kill();
        cluster.getMachine("c1").getDisk().wipe();
        Instant rebuildTime = AuditLog.getLatestTime(StateCodec.readState(new ByteArrayInputStream(laterBackup)))
                .plusSeconds(1);
        ControllerState rebuilt =
                Generations.replaceTopology(earlierState, earlierState.getTopology(), List.of(), rebuildTime);
        Controller.format(getDisk("c1"), "c1", Generations.createRecoveredState(rebuilt, rebuildTime));

        restoreBackup("c1", laterBackup);
        cluster.startController("c1");

        assertThat(listNodeNames()).doesNotContain("c4");
    }

    @Test
    void rebuiltControllerAcceptsABackupThatLacksIt() throws IOException {
        addController("c4");
        byte[] backup = createBackup();
        cluster.getMachine("c4").kill();
        ControllerState state = StateCodec.readState(new ByteArrayInputStream(backup));
        // An earlier release has rebuilt the cluster from an older backup, without an audit entry for the nodes.
        Topology.Node node = NodeSpecs.toTopologyNode(ControllerCluster.createNodeSpec("c5"));
        ControllerState rebuilt = Generations.createRecoveredState(
                Generations.addRemovedNode(state, node).toBuilder()
                        .clearAuditPages()
                        .build(),
                TIME);

        ControllerState updated = new SurvivingState(rebuilt).updateBackup(state, "c5");

        assertThat(updated.getTopology().getNodesList()).contains(node);
    }

    @Test
    void removedControllerRecoversAsTheOnlySurvivor() throws IOException {
        cluster.runSeconds(5);
        cluster.mutate((api, context) -> api.cluster().removeNode(context, "c1"));
        cluster.runSeconds(5);
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).kill());

        Controller.recover(getDisk("c1"), NodeSpecs.toTopologyNode(ControllerCluster.createNodeSpec("c1")), TIME);
        cluster.startController("c1");

        assertThat(listNodeNames()).contains("c1");
        cluster.mutate(
                (api, context) -> api.models().setBaseline(context, "v1", BaselineRequest.of(Selector.ALL, true)));
    }

    private void addController(String name) {
        cluster.mutate((api, context) -> api.cluster().addNode(context, ControllerCluster.createNodeSpec(name)));
        cluster.startController(name);
        cluster.runSeconds(10);
    }

    private List<String> listNodeNames() {
        return cluster.call(api -> api.cluster().getStatus()).nodes().stream()
                .map(node -> node.node().name())
                .toList();
    }

    @Test
    void baselineOfAnotherModelEndsTheWatch() throws IOException {
        promoteRelease();
        restoreBackup("c1", createBackup());
        cluster.startController("c1");
        assertThat(cluster.getReleaseStatus().watchedUntil()).isNotNull();

        setBaseline("v1");

        assertThat(cluster.getReleaseStatus().watchedUntil()).isNull();
    }

    @Test
    void gateIgnoresTheCountsOfASupersededPartition() {
        cluster.getEdge()
                .broadcast(ControllerRequest.newBuilder()
                        .setPartitionUpdate(PartitionUpdate.newBuilder().setGeneration(7)));

        cluster.runSeconds(30);

        assertThat(cluster.call(api -> api.cluster().getStatus())
                        .partitions()
                        .get(0)
                        .dataAgeMillis())
                .isGreaterThan(20_000);
    }

    private void promoteRelease() {
        cluster.startRelease();
        advanceToPromotion();
    }

    private void advanceToPromotion() {
        RolloutStatus status = cluster.getReleaseStatus();
        while (status.state() != RolloutState.PROMOTED) {
            AdvanceRequest request = new AdvanceRequest(status.revision(), true, "test");
            status = cluster.mutate((api, context) -> api.rollouts().advanceRollout(context, "release", request));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void baselinePromotesEachRegionalRolloutOfItsModel(boolean backupHasRollouts) throws IOException {
        byte[] earlierBackup = createBackup();
        List<String> sites = List.of("site-0", "site-1");
        for (String site : sites) {
            cluster.startRollout(new RolloutSpec(
                    site,
                    "v2",
                    new Selector(List.of(site), List.of(), List.of()),
                    List.of(StageSpec.of(100, false, 3600L)),
                    List.of(),
                    1L,
                    false,
                    true,
                    List.of()));
        }
        restoreBackup("c1", backupHasRollouts ? createBackup() : earlierBackup);
        cluster.startController("c1");
        cluster.runSeconds(60);

        Selector selector = new Selector(sites, List.of(), List.of());
        cluster.mutate((api, context) -> api.models().setBaseline(context, "v2", BaselineRequest.of(selector, true)));

        assertThat(sites)
                .allSatisfy(site -> assertThat(
                                cluster.call(api -> api.rollouts().getStatus(site))
                                        .watchedUntil())
                        .isNotNull());
        cluster.mutate(
                (api, context) -> api.rollouts().rollBack(context, "site-0", new RollbackRequest(List.of(), null)));
        cluster.runSeconds(1);
        assertThat(IntStream.range(0, 8)).allMatch(cohortId -> isRunning(cohortId, cohortId < 4 ? "v1" : "v2"));
    }

    @Test
    void baselineNeedsAConfirmationUntilTheEnrolledRobotsHaveReported() throws IOException {
        enrollRobot();
        restoreBackup("c1", createBackup());
        cluster.startController("c1");
        cluster.runSeconds(20);

        assertFails(ErrorCode.CONFLICT, "switch 1 robots from their installed model to v1", () -> setBaseline("v1"));

        cluster.getEdge()
                .setObservedModels(ObservedModels.newBuilder()
                        .addCounts(ObservedModels.Count.newBuilder()
                                .setCohortId(0)
                                .setModelId(ModelDigests.toModelId(ControllerCluster.getDigest("v1")))
                                .setConnectedRobotCount(1))
                        .build());
        cluster.runSeconds(2);
        setBaseline("v1");
    }

    @Test
    void onlyARetryReturnsAModelWhoseRolloutTheBackupLacks() throws IOException {
        byte[] backup = createBackup();
        cluster.startRelease();
        cluster.await(cluster.requestRollback(cluster.awaitLeader()));
        cluster.runSeconds(5);
        restoreBackup("c1", backup);
        cluster.startController("c1");
        cluster.runSeconds(60);
        setBaseline("v1");

        assertFails(ErrorCode.CONFLICT, "koru rollout retry v2 --name NAME --spec FILE", cluster::startRelease);

        RolloutSpec spec = RolloutSpec.of("ignored", "v2", List.of(ControllerCluster.LAST_STAGE), 1L);
        cluster.mutate(
                (api, context) -> api.rollouts().retryRollout(context, "v2", new RetryRequest("release", null, spec)));
        assertThat(cluster.getReleaseStatus().state()).isEqualTo(RolloutState.RUNNING);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void baselineOfAModelWhoseCanaryRollbackHasReturnedNeedsARobotThatReportsIt(boolean backupHasRollout)
            throws IOException {
        byte[] earlierBackup = createBackup();
        cluster.startRelease();
        byte[] backup = backupHasRollout ? createBackup() : earlierBackup;
        cluster.await(cluster.requestRollback(cluster.awaitLeader()));
        cluster.runSeconds(5);
        restoreBackup("c1", backup);
        cluster.startController("c1");
        cluster.runSeconds(60);
        Runnable baseline = () -> cluster.mutate(
                (api, context) -> api.models().setBaseline(context, "v2", BaselineRequest.of(Selector.ALL, true)));

        assertFails(ErrorCode.CONFLICT, "was rolled back after the backup", baseline::run);
        assertFails(
                ErrorCode.CONFLICT,
                "was rolled back after the backup",
                () -> cluster.call(api -> api.models().previewBaseline("v2", BaselineRequest.of(Selector.ALL, false))));

        int controlId = IntStream.range(0, 40)
                .filter(cohortId ->
                        cluster.awaitView().getDesiredState(cohortId).getRevokedDigestsCount() == 0)
                .findFirst()
                .orElseThrow();
        cluster.getEdge()
                .setObservedModels(ObservedModels.newBuilder()
                        .addCounts(ObservedModels.Count.newBuilder()
                                .setCohortId(controlId)
                                .setModelId(ModelDigests.toModelId(ControllerCluster.getDigest("v2")))
                                .setConnectedRobotCount(1))
                        .build());
        cluster.runSeconds(2);
        baseline.run();
        cluster.runSeconds(1);
        assertThat(isRunning(controlId, "v2")).isTrue();
    }

    @Test
    void haltedControllerIssuesAnOrderOnlyWhileTheRestoredOneIsDown() throws IOException {
        restoreBackup("c1", createBackup());
        ControllerCluster.NAMES.forEach(cluster::startController);
        cluster.runSeconds(20);
        Runnable recall = () -> cluster.await(cluster.getApi("c2")
                .models()
                .recallModel(cluster.createContext(), "v2", new RecallRequest(null, true)));

        assertFails(ErrorCode.NO_MAJORITY, "precedes a restore", recall::run);
        cluster.runSeconds(2);
        assertThat(cluster.getEdge().getReceivedOrders()).isEmpty();

        cluster.getMachine("c1").kill();
        cluster.runSeconds(5);
        assertFails(ErrorCode.OUTCOME_UNKNOWN, "keeps sending it", recall::run);
        assertThat(cluster.getEdge().getReceivedOrders()).isNotEmpty();
    }

    private void setBaseline(String model) {
        cluster.mutate(
                (api, context) -> api.models().setBaseline(context, model, BaselineRequest.of(Selector.ALL, false)));
    }

    private byte[] createBackup() {
        return cluster.call(api -> api.cluster().createBackup());
    }

    private void restoreBackup(String nodeName, byte[] backup) throws IOException {
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).kill());
        Controller.restore(getDisk(nodeName), nodeName, new ByteArrayInputStream(backup), TIME);
    }

    private Disk getDisk(String nodeName) {
        return cluster.getMachine(nodeName).getDisk().getRoot();
    }
}
