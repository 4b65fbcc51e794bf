package dev.koru.simulator.deterministic;

import com.google.protobuf.ByteString;
import dev.koru.agent.fencing.SignatureVerifier;
import dev.koru.protocol.Components;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.Hold;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import dev.koru.simulator.robot.LinkModel;
import dev.koru.simulator.robot.RobotHost;
import dev.koru.simulator.robot.SimulatedRobot;
import dev.koru.simulator.wire.RobotHistory;
import dev.koru.testkit.SimulatedMachine;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A robot on its own simulated machine. It reports once a second, and has takeovers only on a bad model. */
final class VirtualRobot implements RobotHost {
    private static final Duration RESTART_DELAY = Duration.ofSeconds(1);

    /** The time within which an agent repeats a failed write, or a failed read of its state. */
    private static final Duration WRITE_RETRY_TIME = Duration.ofSeconds(6);

    private final Simulation simulation;
    private final SimulatedMachine machine;
    private final SimulatedRobot robot;
    private final Map<Long, Integer> takeoverIntervals;
    private final Map<String, Long> runningModelIds = new TreeMap<>();
    private List<String> pendingComponents = List.of();
    private int diskFaultCount;
    private boolean startedOnFaultyDisk;
    private boolean reporting = true;
    private @Nullable EventLoop agentLoop;
    private @Nullable VirtualModel floodingModel;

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
        runningModelIds.put(Components.MAIN, 0L);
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
    public void onModelRunning(String component, long modelId) {
        runningModelIds.put(component, modelId);
    }

    SimulatedMachine getMachine() {
        return machine;
    }

    SimulatedRobot getRobot() {
        return robot;
    }

    boolean isRunning(String digest) {
        return runningModelIds.containsValue(ModelDigests.toModelId(digest));
    }

    boolean hasComponent(String component) {
        return runningModelIds.containsKey(component) || pendingComponents.contains(component);
    }

    /** Returns whether the robot has ever switched to no model. */
    boolean hasStopped() {
        RobotHistory history = getRobot().getHistory();
        return Stream.concat(Stream.of(history), history.getComponentHistoriesMap().values().stream())
                .flatMap(component -> component.getEventsList().stream())
                .anyMatch(event -> event.hasSwitchStartedModelId() && event.getSwitchStartedModelId() == 0);
    }

    /** Makes the first agent one of release 9eedafde. Call it before the simulation runs. */
    void removeComponentSupport() {
        robot.setComponentSupport(false);
    }

    /** Gives the next agent that starts the installed models of {@code components}, which are wire names, and support for them. */
    void installComponents(List<String> components) {
        pendingComponents = components;
    }

    /** Makes each report on {@code model} have a takeover. */
    void setFloodingModel(@Nullable VirtualModel model) {
        floodingModel = model;
    }

    /** Has no effect while no agent runs. */
    void placeHold(Hold request) {
        if (machine.isRunning() && agentLoop != null) {
            agentLoop.execute(() -> robot.placeHold(request));
        }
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
            agentLoop = eventLoop;
            eventLoop.execute(() -> {
                startedOnFaultyDisk = diskFaultCount > 0;
                for (String component : pendingComponents) {
                    runningModelIds.put(component, 0L);
                    robot.setComponentSupport(true);
                    robot.addComponent(
                            component,
                            ByteString.copyFrom(
                                    VirtualModel.createInstalled(component).getContent()));
                }
                pendingComponents = List.of();
                robot.start(environment, eventLoop);
            });
            eventLoop.schedule(
                    Duration.ofMillis(simulation.getRandom().nextLong(1000)),
                    () -> eventLoop.scheduleRepeating(Duration.ofSeconds(1), this::submitReport));
        }
    }

    private void submitReport() {
        if (reporting) {
            int takeoverCount = 0;
            for (long modelId : runningModelIds.values()) {
                Integer intervalSeconds = takeoverIntervals.get(modelId);
                takeoverCount +=
                        intervalSeconds != null && simulation.getRandom().nextInt(intervalSeconds) == 0 ? 1 : 0;
            }
            if (floodingModel != null && isRunning(floodingModel.getDigest())) {
                takeoverCount = 1;
            }
            robot.submitReport(new HealthReport(
                    1000, true, 0, 0, takeoverCount, 0, simulation.getRandom().nextInt(3)));
            if (takeoverCount > 0) {
                robot.recordNewHolds();
            }
        }
    }
}
