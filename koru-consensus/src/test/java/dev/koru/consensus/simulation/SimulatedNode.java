package dev.koru.consensus.simulation;

import com.google.protobuf.ByteString;
import dev.koru.consensus.LogOptions;
import dev.koru.consensus.LogPosition;
import dev.koru.consensus.LogStatus;
import dev.koru.consensus.RaftHost;
import dev.koru.consensus.RefusedException;
import dev.koru.consensus.ReplicatedLog;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Port;
import dev.koru.testkit.SimulatedDisk;
import dev.koru.testkit.SimulatedMachine;
import dev.koru.testkit.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A simulated machine that runs one production replica. */
public final class SimulatedNode {
    public static final String GROUP_NAME = "group";

    private final Simulation simulation;
    private final SimulatedMachine machine;
    private final List<String> initialNodes;
    private final History history;
    private final LogOptions options;
    private double messageFaultProbability;
    private LossyEnvironment environment;
    private RaftHost host;
    private ReplicatedLog<Long> log;
    private HashStateMachine stateMachine;
    private List<String> desiredNodes = List.of();

    SimulatedNode(Simulation simulation, String name, List<String> initialNodes, History history, LogOptions options) {
        this.simulation = simulation;
        this.machine = simulation.addMachine(name);
        this.initialNodes = initialNodes;
        this.history = history;
        this.options = options;
    }

    /** Starts the process, after killing a running one. */
    public void start() {
        environment = new LossyEnvironment(machine.start(), () -> messageFaultProbability);
        host = new RaftHost(
                environment,
                Port.CONTROLLER_RAFT,
                environment.createEventLoop("raft-inbound"),
                "cluster",
                getName(),
                this::findAddress,
                environment.getDisk());
        stateMachine = new HashStateMachine(history, getName());
        log = host.openGroup(GROUP_NAME, environment.createEventLoop("group"), stateMachine, options);
        if (!desiredNodes.isEmpty()) {
            log.setDesiredNodes(desiredNodes);
        }
    }

    public String getName() {
        return machine.getName();
    }

    public SimulatedMachine getMachine() {
        return machine;
    }

    public SimulatedDisk getDisk() {
        return machine.getDisk();
    }

    public RaftHost getHost() {
        return host;
    }

    public ReplicatedLog<Long> getLog() {
        return log;
    }

    public LogStatus getStatus() {
        return log.getStatus();
    }

    public HashStateMachine getStateMachine() {
        return stateMachine;
    }

    /** Proposes a unique command of at least 8 bytes. */
    public CompletableFuture<Long> proposeCommand(int sizeBytes) {
        long commandId = history.createCommandId();
        CompletableFuture<Long> future =
                log.propose(ByteString.copyFrom(ByteBuffer.allocate(sizeBytes).putLong(0, commandId)));
        future.whenComplete((result, failure) -> {
            if (failure == null) {
                scheduleCheck(() -> history.recordResult(commandId, result));
            } else if (failure instanceof RefusedException) {
                scheduleCheck(() -> history.recordRefusal(commandId));
            }
        });
        return future;
    }

    public CompletableFuture<LogPosition> confirmLeadership() {
        long indexAtRequest = history.getHighestAppliedIndex();
        CompletableFuture<LogPosition> future = log.confirmLeadership();
        future.thenAccept(position -> scheduleCheck(() -> history.recordRead(indexAtRequest, position)));
        return future;
    }

    void setMessageFaultProbability(double probability) {
        messageFaultProbability = probability;
    }

    void forceCompetingElections() {
        environment.forceCompetingElections();
    }

    void setDesiredNodes(List<String> nodeNames) {
        desiredNodes = nodeNames;
        log.setDesiredNodes(nodeNames);
    }

    /** Like a server, a node knows the addresses in its configuration file and in the latest topology. */
    private Optional<NodeAddress> findAddress(String nodeName) {
        return initialNodes.contains(nodeName) || desiredNodes.contains(nodeName)
                ? Optional.of(new NodeAddress(nodeName, nodeName, 0))
                : Optional.empty();
    }

    /** A future would swallow the failure of a check in its callback. */
    private void scheduleCheck(Runnable check) {
        simulation.schedule(Duration.ZERO, check);
    }

    @Override
    public String toString() {
        return getName() + ": " + (machine.isRunning() ? getStatus() : "stopped");
    }
}
