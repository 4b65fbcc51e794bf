package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.access.AuditEntry;
import dev.koru.api.access.AuditQuery;
import dev.koru.api.fleet.Selector;
import dev.koru.api.robot.HoldList;
import dev.koru.api.robot.HoldQuery;
import dev.koru.api.robot.ReleaseRequest;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.rollout.GuardSpec;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.api.rollout.StageSpec;
import dev.koru.protocol.wire.Hold;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Holds from production agents to the controllers and back. The first ten robots are at {@code site-0}. */
class HoldFlowTest {
    private static final VirtualModel MODEL = new VirtualModel(1);
    private static final Hold COMMAND = Hold.newBuilder()
            .setSource(Hold.Source.SOURCE_ROBOT_COMMAND)
            .setReason("drops boxes")
            .build();

    private final Simulation simulation = new Simulation(1);
    private final VirtualCluster cluster = new VirtualCluster(simulation);
    private final VirtualFleet fleet = new VirtualFleet(simulation, 2, 5);
    private final VirtualClient client = new VirtualClient(simulation, cluster);
    private final VirtualOperator operator = new VirtualOperator(simulation, cluster, fleet, client);
    private final List<VirtualRobot> siteRobots;

    HoldFlowTest() throws IOException {
        runSeconds(5);
        operator.loadFleet();
        fleet.startRobots(cluster.listGatewayAddresses());
        operator.registerModel(MODEL);
        siteRobots = fleet.listRobots().subList(0, 10);
        runSeconds(10);
    }

    @Test
    void offlineHoldsPageOnceAndAnOperatorReleasesThemRobotByRobot() {
        promoteModel(false);
        setUplink(false);
        siteRobots.forEach(robot ->
                robot.getRobot().placeHold(COMMAND.toBuilder().setHoldId(7).build()));
        runSeconds(5);
        assertThat(countRobotsOnModel()).isZero();
        assertThat(listHolds().robotCount()).isZero();

        setUplink(true);
        runSeconds(30);
        assertThat(listHolds().groups()).singleElement().satisfies(group -> {
            assertThat(group.site()).isEqualTo("site-0");
            assertThat(group.robotCount()).isEqualTo(10);
            assertThat(group.reason()).isEqualTo("drops boxes");
        });
        assertThat(listHoldPages()).hasSize(1);

        assertThat(releaseHolds(null, "robot-0").robotCount()).isOne();
        runSeconds(10);
        assertThat(countRobotsOnModel()).isOne();
        assertThat(releaseHolds("site-0", null).robotCount()).isEqualTo(9);
        runSeconds(10);
        assertThat(countRobotsOnModel()).isEqualTo(10);
        assertThatThrownBy(() -> releaseHolds("site-0", null)).hasMessageContaining("no reported hold matches");
        List<AuditEntry> entries = client.call(api ->
                api.access().listAuditEntries(new AuditQuery(0, null, null, null, null, null, null, null, false)));
        assertThat(entries)
                .extracting(AuditEntry::action)
                .containsSubsequence("robot.hold", "robot.release", "robot.release");
    }

    @Test
    void holdsOfTheWholeFleetOutlastALossOfTheMajorityAndARollbackIsConfirmed() {
        promoteModel(false);
        Runnable restart = new FaultCatalog(simulation, cluster, fleet).stopMajority();
        fleet.listRobots().forEach(robot -> robot.getRobot().placeHold(COMMAND));
        runSeconds(20);
        restart.run();
        runSeconds(30);
        assertThat(listHolds().robotCount()).isEqualTo(20);
        assertThat(listHoldPages()).hasSize(2);

        setUplink(false);
        client.mutate((api, context) ->
                api.rollouts().rollBack(context, MODEL.getName(), new RollbackRequest(List.of(), null)));
        runSeconds(10);
        assertThat(client.call(api -> api.rollouts().getProgress(MODEL.getName()))
                        .unrevertedCount())
                .isEqualTo(10);
        setUplink(true);
        runSeconds(30);
        assertThat(operator.isLastRollbackConfirmed()).isTrue();
        assertThat(listHolds().robotCount()).isZero();
    }

    @Test
    void floodBehindACutUplinkIsHeldThroughRebootsAndThenRolledBackByAProbe() {
        promoteModel(true);
        setUplink(false);
        siteRobots.forEach(robot -> robot.setFloodingModel(MODEL));
        runSeconds(15);
        assertThat(countRobotsOnModel()).isZero();
        siteRobots.forEach(robot -> robot.crash(true));
        siteRobots.forEach(VirtualRobot::start);
        runSeconds(120);
        assertThat(countRobotsOnModel()).isZero();

        setUplink(true);
        waitForDecision(DecisionKind.COHORT_ROLLBACK);

        assertThat(listHoldPages()).hasSize(1);
        assertThat(countRobotsOnModel()).isZero();
        assertThat(listHolds().robotCount()).isZero();
    }

    @Test
    void releaseEndsAProbeThatHasAlreadyReleasedTheHoldForAReturn() {
        promoteModel(true);
        siteRobots.get(0).getRobot().placeHold(COMMAND);
        waitForDecision(DecisionKind.PROBE_START);
        for (int seconds = 0; listHolds().robotCount() > 0; seconds += 5) {
            assertThat(seconds).isLessThan(3600);
            runSeconds(5);
        }

        assertThat(releaseHolds("site-0", null).robotCount()).isZero();
        runSeconds(10);

        assertThat(client.readLog()).extracting(Decision::kind).endsWith(DecisionKind.PROBE_UNDECIDED);
        assertThat(countRobotsOnModel()).isEqualTo(10);
    }

    private void waitForDecision(DecisionKind kind) {
        for (int minute = 0; client.readLog().stream().noneMatch(decision -> decision.kind() == kind); minute++) {
            assertThat(minute).as("%s in %s", kind, client.readLog()).isLessThan(15);
            runSeconds(60);
        }
    }

    private void promoteModel(boolean probes) {
        RolloutSpec spec = new RolloutSpec(
                MODEL.getName(),
                MODEL.getName(),
                Selector.ALL,
                List.of(StageSpec.of(50, false, 20L), StageSpec.of(100, false, 20L)),
                List.of(),
                1L,
                false,
                true,
                List.of(),
                0,
                probes,
                null,
                null,
                List.of(),
                false,
                List.of(new GuardSpec("takeover", 2, 600)));
        RolloutStatus status = client.mutate((api, context) -> api.rollouts().startRollout(context, spec));
        while (status.state().isActive()) {
            AdvanceRequest request = new AdvanceRequest(status.revision(), true, "test");
            status = client.mutate((api, context) -> api.rollouts().advanceRollout(context, spec.name(), request));
        }
        runSeconds(20);
        assertThat(countRobotsOnModel()).isEqualTo(10);
    }

    private void setUplink(boolean up) {
        siteRobots.forEach(robot -> robot.getRobot().setLinkUp(up));
    }

    private long countRobotsOnModel() {
        return siteRobots.stream()
                .filter(robot -> robot.isRunning(MODEL.getDigest()))
                .count();
    }

    private HoldList listHolds() {
        return client.call(api -> api.holds().listHolds(new HoldQuery(MODEL.getName(), null, null)));
    }

    private HoldList releaseHolds(String site, String robotId) {
        return client.mutate(
                (api, context) -> api.holds().releaseHolds(context, new ReleaseRequest(null, site, robotId, null)));
    }

    private List<Decision> listHoldPages() {
        return client.readLog().stream()
                .filter(decision -> decision.kind() == DecisionKind.PAGE
                        && decision.reason().startsWith("Hold at site"))
                .toList();
    }

    private void runSeconds(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }
}
