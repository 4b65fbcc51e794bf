package dev.koru.simulator.deterministic;

import com.google.protobuf.ByteString;
import dev.koru.agent.fencing.SignatureVerifier;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.report.HealthReport;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import dev.koru.simulator.robot.LinkModel;
import dev.koru.simulator.robot.RobotHost;
import dev.koru.simulator.robot.SimulatedRobot;
import dev.koru.testkit.SimulatedMachine;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** A robot on its own simulated machine. It reports once a second, and has takeovers only on a bad model. */
final class VirtualRobot implements RobotHost {
    private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

    /** The time within which an agent repeats a failed write, or a failed read of its state. */
    private static final Duration WRITE_RETRY_TIME = Duration.ofSeconds(6);

    private final Simulation simulation;
    private final SimulatedMachine machine;
    private final SimulatedRobot robot;
    private final Map<Long, Integer> takeoverIntervals;
    private long runningModelId;
    private int diskFaultCount;
    private boolean startedOnFaultyDisk;
    private boolean reporting = true;

    VirtualRobot(Simulation simulation, String name, List<NodeAddress> gateways, Map<Long, Integer> takeoverIntervals) {
        this(simulation, name, gateways, takeoverIntervals, SharedCredentials.VERIFIER);
    }

    VirtualRobot(
            Simulation simulation,
            String name,
            List<NodeAddress> gateways,
            Map<Long, Integer> takeoverIntervals,
            SignatureVerifier verifier) {
        this.simulation = simulation;
        this.takeoverIntervals = takeoverIntervals;
        machine = simulation.addMachine(name);
        machine.setClockRate(VirtualCluster.drawClockRate(simulation));
        simulation
                .getNetwork()
                .setLatency(name, Duration.ofMillis(simulation.getRandom().nextLong(5, 100)));
        robot = new SimulatedRobot(
                new SimulatedRobot.Config(
                        name,
                        gateways,
                        ByteString.copyFrom(VirtualModel.INSTALLED.getContent()),
                        verifier,
                        Duration.ofMillis(simulation.getRandom().nextLong(2000)),
                        LinkModel.IDEAL,
                        true),
                simulation::getTimeMillis,
                this);
        machine.setHaltHandler(cause -> {
            // Without its state, an agent could assign no model.
            VirtualNode.requireDiskError(
                    name,
                    cause,
                    diskFaultCount > 0 && ((startedOnFaultyDisk && robot.hasUnreadState()) || !robot.hasLoadedState()));
            robot.recordCrash();
            simulation.schedule(RESTART_DELAY, this::start);
        });
        start();
    }

    @Override
    public void onModelRunning(long modelId) {
        runningModelId = modelId;
    }

    SimulatedMachine getMachine() {
        return machine;
    }

    SimulatedRobot getRobot() {
        return robot;
    }

    boolean isRunning(String digest) {
        return runningModelId == ModelDigests.toModelId(digest);
    }

    /** Returns whether the robot has ever switched to no model. */
    boolean hasStopped() {
        return getRobot().getHistory().getEventsList().stream()
                .anyMatch(event -> event.hasSwitchStartedModelId() && event.getSwitchStartedModelId() == 0);
    }

    void stopReporting() {
        reporting = false;
    }

    /** Expects disk errors until the result runs. */
    Runnable markDiskFaulty() {
        robot.recordDiskFaulty(++diskFaultCount > 0);
        return () -> simulation.schedule(WRITE_RETRY_TIME, () -> robot.recordDiskFaulty(--diskFaultCount > 0));
    }

    void crash(boolean powerLoss) {
        robot.recordCrash();
        if (powerLoss) {
            machine.losePower();
        }
        machine.kill();
    }

    void start() {
        if (!machine.isRunning()) {
            Environment environment = machine.start();
            EventLoop eventLoop = environment.createEventLoop("agent");
            eventLoop.execute(() -> {
                startedOnFaultyDisk = diskFaultCount > 0;
                robot.start(environment, eventLoop);
            });
            eventLoop.schedule(
                    Duration.ofMillis(simulation.getRandom().nextLong(1000)),
                    () -> eventLoop.scheduleRepeating(Duration.ofSeconds(1), this::submitReport));
        }
    }

    private void submitReport() {
        if (reporting) {
            int takeoverCount = takeoverIntervals.containsKey(runningModelId)
                            && simulation.getRandom().nextInt(takeoverIntervals.get(runningModelId)) == 0
                    ? 1
                    : 0;
            robot.submitReport(new HealthReport(
                    1000, true, 0, 0, takeoverCount, 0, simulation.getRandom().nextInt(3)));
        }
    }
}
