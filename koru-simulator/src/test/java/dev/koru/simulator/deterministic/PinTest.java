package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.fleet.Selector;
import dev.koru.api.model.RecallRequest;
import dev.koru.api.robot.Pin;
import dev.koru.api.robot.PinRequest;
import dev.koru.api.robot.UnpinRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.StageSpec;
import dev.koru.count.ModelCounts;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.ModelDigests;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;

class PinTest {
    private static final VirtualModel MODEL = new VirtualModel(1);

    private final Simulation simulation = new Simulation(1);
    private final RunningFleet fleet = RunningFleet.start(simulation);
    private final VirtualClient client = fleet.client();
    private final VirtualRobot robot = fleet.robots().get(0);

    PinTest() throws IOException {
        fleet.operator().registerModel(MODEL);
    }

    @Test
    void oneRobotRunsTheModelBeyondALeaseUntilThePinExpiresAndTheGateOmitsIt() {
        robot.setFloodingModel(MODEL);
        pinRobot(MODEL, 200);
        runSeconds(180);
        assertThat(fleet.robots())
                .filteredOn(other -> other.isRunning(MODEL.getDigest()))
                .containsExactly(robot);

        runSeconds(30);
        assertRunning(VirtualModel.INSTALLED);
        assertThat(listPins()).isEmpty();
        assertThat(readModelCount(counts -> (double) counts.getRawCount(BuiltInMetrics.TAKEOVER)))
                .isZero();
        assertThat(readModelCount(ModelCounts::getWorkingSeconds)).isZero();
    }

    @Test
    void leaseEndsThePinOfAnOfflineRobot() {
        pinRobot(MODEL, 3600);
        robot.getRobot().setLinkUp(false);

        runSeconds(122);

        assertRunning(VirtualModel.INSTALLED);
    }

    @Test
    void recallEndsThePin() {
        pinRobot(MODEL, 3600);

        client.mutate(
                (api, context) -> api.models().recallModel(context, MODEL.getName(), new RecallRequest(null, false)));
        runSeconds(5);

        assertRunning(VirtualModel.INSTALLED);
        assertThat(listPins()).isEmpty();
    }

    @Test
    void rolloutOfTheModelEndsThePinAndItsRollbackForbidsAnother() {
        pinRobot(MODEL, 3600);

        startRollout(new Selector(List.of("site-1"), List.of(), List.of()));
        assertRunning(VirtualModel.INSTALLED);
        assertThatThrownBy(() -> pinRobot(MODEL, 60)).hasMessageContaining("decides which robots run");

        fleet.operator().findActiveRollout().ifPresent(fleet.operator()::rollBack);
        assertThatThrownBy(() -> pinRobot(MODEL, 60)).hasMessageContaining("was rolled back");
    }

    @Test
    void pinToTheKnownGoodModelKeepsARobotOffACandidate() {
        pinRobot(VirtualModel.INSTALLED, 3600);

        startRollout(Selector.ALL);
        assertThat(fleet.robots())
                .filteredOn(other -> !other.isRunning(MODEL.getDigest()))
                .containsExactly(robot);

        client.mutate((api, context) -> api.pins().unpinRobot(context, new UnpinRequest("robot-0", null)));
        runSeconds(10);
        assertRunning(MODEL);
    }

    private void pinRobot(VirtualModel model, long durationSeconds) {
        client.mutate((api, context) ->
                api.pins().pinRobot(context, new PinRequest("robot-0", model.getName(), durationSeconds, null)));
        runSeconds(10);
        assertRunning(model);
    }

    private void startRollout(Selector selector) {
        List<StageSpec> stages = List.of(StageSpec.of(100, false, 3600L));
        RolloutSpec spec =
                new RolloutSpec("release", MODEL.getName(), selector, stages, List.of(), 1L, false, true, List.of());
        client.mutate((api, context) -> api.rollouts().startRollout(context, spec));
        runSeconds(15);
    }

    private double readModelCount(ToDoubleFunction<ModelCounts> getter) {
        CompletableFuture<Double> sum = fleet.cluster()
                .listControllers()
                .get(0)
                .readCounts(counts ->
                        getter.applyAsDouble(counts.getCohort(0).getModel(ModelDigests.toModelId(MODEL.getDigest()))));
        simulation.runUntil(sum::isDone, Duration.ofSeconds(1));
        return sum.join();
    }

    private List<Pin> listPins() {
        return client.call(api -> api.pins().listPins());
    }

    private void assertRunning(VirtualModel expected) {
        assertThat(robot.isRunning(expected.getDigest())).isTrue();
    }

    private void runSeconds(int seconds) {
        simulation.runFor(Duration.ofSeconds(seconds));
    }
}
