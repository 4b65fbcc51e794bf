package dev.koru.simulator.deterministic;

import dev.koru.runtime.Port;
import dev.koru.testkit.SimulatedDisk;
import dev.koru.testkit.SimulatedMachine;
import dev.koru.testkit.SimulatedNetwork;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The faults of a run. Each method injects one at random and returns the action that ends it. */
final class FaultCatalog {
    private static final Logger LOG = LoggerFactory.getLogger(FaultCatalog.class);

    private final Simulation simulation;
    private final SimulatedNetwork network;
    private final SplittableRandom random;
    private final VirtualCluster cluster;
    private final VirtualFleet fleet;
    /** Only one node loses data, because no replication survives the loss of a majority's disks. */
    private final VirtualNode unreliableNode;

    FaultCatalog(Simulation simulation, VirtualCluster cluster, VirtualFleet fleet) {
        this.simulation = simulation;
        this.network = simulation.getNetwork();
        this.random = simulation.getRandom();
        this.cluster = cluster;
        this.fleet = fleet;
        this.unreliableNode = simulation.choose(cluster.listControllers());
    }

    Runnable stopNode() {
        return stopNodes(List.of(chooseNode()));
    }

    Runnable stopMajority() {
        List<VirtualNode> controllers = new ArrayList<>(cluster.listControllers());
        for (int survivorCount = random.nextInt((controllers.size() + 1) / 2); survivorCount > 0; survivorCount--) {
            controllers.remove(simulation.choose(controllers));
        }
        return stopNodes(controllers);
    }

    /** Stops the nodes of one region, or cuts them off from the other nodes and from the robots. */
    Runnable loseRegion() {
        String region = simulation.choose(VirtualRegions.NAMES);
        List<VirtualNode> nodes = cluster.listNodes().stream()
                .filter(node -> node.getRegion().equals(region))
                .toList();
        boolean stopped = random.nextBoolean();
        LOG.info("{} is {}", region, stopped ? "stopped" : "cut off");
        if (stopped) {
            return stopNodes(nodes);
        }
        List<String> names = nodes.stream().map(VirtualNode::getName).toList();
        network.partition(
                names,
                listMachines().stream()
                        .map(SimulatedMachine::getName)
                        .filter(name -> !names.contains(name))
                        .toList());
        return network::heal;
    }

    Runnable cutAllPower() {
        cluster.listNodes().forEach(node -> node.getMachine().losePower());
        return stopNodes(cluster.listNodes());
    }

    Runnable cutPowerDuringWrite() {
        VirtualNode node = chooseNode();
        node.markDiskFaulty();
        node.getMachine().getDisk().losePowerAfter(random.nextInt(100));
        return node.getMachine()::losePower;
    }

    /** The damage happens when the fault ends, so that an old disk image is old. */
    Runnable damageDisk() {
        SimulatedDisk disk = unreliableNode.getMachine().getDisk();
        SimulatedDisk.Image image = disk.captureImage();
        return () -> {
            unreliableNode.getMachine().losePower();
            unreliableNode.markDiskFaulty();
            int damage = random.nextInt(3);
            LOG.info(
                    "The disk of {} is now {}",
                    unreliableNode.getName(),
                    List.of("empty", "old", "corrupt").get(damage));
            switch (damage) {
                case 0 -> disk.wipe();
                case 1 -> disk.restoreImage(image);
                default -> disk.corruptFile(path -> true);
            }
        };
    }

    Runnable fillDisk() {
        VirtualNode node = chooseNode();
        node.markDiskFaulty();
        node.getMachine()
                .getDisk()
                .setFreeBytes(random.nextBoolean() ? random.nextLong(4096) : random.nextLong(1 << 20));
        return () -> node.getMachine().getDisk().setFreeBytes(1L << 40);
    }

    Runnable failNodeDiskCalls() {
        VirtualNode node = chooseNode();
        node.markDiskFaulty();
        return failDiskCalls(node.getMachine().getDisk());
    }

    /** Half of these robots also restart, because an agent reads its files only at its start. */
    Runnable failRobotDiskCalls() {
        VirtualRobot robot = simulation.choose(fleet.listRobots());
        Runnable release = robot.markDiskFaulty();
        Runnable repair = failDiskCalls(robot.getMachine().getDisk());
        if (random.nextBoolean()) {
            robot.crash(false);
            robot.start();
        }
        return () -> {
            repair.run();
            release.run();
        };
    }

    Runnable slowDisk() {
        SimulatedMachine machine = chooseNode().getMachine();
        machine.setWorkerDelay(Duration.ofMillis(random.nextLong(20, 1500)));
        return () -> machine.setWorkerDelay(Duration.ofMillis(1));
    }

    Runnable slowLinks() {
        String name = chooseNode().getName();
        network.setLatency(name, Duration.ofMillis(random.nextLong(20, 700)));
        return () -> network.setLatency(name, Duration.ZERO);
    }

    Runnable resetConnections() {
        String name = chooseMachine().getName();
        network.resetConnections(name);
        return () -> network.resetConnections(name);
    }

    Runnable jumpWallClock() {
        SimulatedMachine machine = chooseMachine();
        machine.setWallClockOffset(Duration.ofHours(random.nextLong(-100_000, 100_000)));
        return () -> machine.setWallClockOffset(Duration.ZERO);
    }

    /** Cuts one node off from the other nodes, in one or both directions and on one or all ports. Its robots stay connected. */
    Runnable isolateNode() {
        String name = chooseNode().getName();
        int direction = random.nextInt(4);
        Port[] ports = random.nextBoolean()
                ? Port.values()
                : new Port[] {
                    simulation.choose(List.of(Port.CONTROLLER, Port.CONTROLLER_RAFT, Port.INGEST, Port.INGEST_RAFT))
                };
        for (VirtualNode peer : cluster.listNodes()) {
            if (direction != 0 && !peer.getName().equals(name)) {
                network.block(name, peer.getName(), ports);
            }
            if (direction != 1 && !peer.getName().equals(name)) {
                network.block(peer.getName(), name, ports);
            }
        }
        return network::heal;
    }

    /** Keeps every partition from committing, or from being reached. The controllers and gateways work on. */
    Runnable cutPartitions() {
        List<String> names =
                cluster.listNodes().stream().map(VirtualNode::getName).toList();
        network.partition(names, names, random.nextBoolean() ? Port.INGEST : Port.INGEST_RAFT);
        return network::heal;
    }

    /** Splits nodes and robots into two sides. */
    Runnable splitNetwork() {
        List<List<String>> sides = List.of(new ArrayList<>(), new ArrayList<>());
        listMachines().forEach(machine -> simulation.choose(sides).add(machine.getName()));
        network.partition(sides.get(0), sides.get(1));
        return network::heal;
    }

    Runnable crashRobot() {
        VirtualRobot robot = simulation.choose(fleet.listRobots());
        robot.crash(random.nextBoolean());
        return robot::start;
    }

    Runnable disconnectRobot() {
        VirtualRobot robot = simulation.choose(fleet.listRobots());
        robot.getRobot().setLinkUp(false);
        return () -> robot.getRobot().setLinkUp(true);
    }

    private Runnable failDiskCalls(SimulatedDisk disk) {
        disk.setErrorProbability(simulation.choose(List.of(0.002, 0.02, 0.2, 1.0)));
        return () -> disk.setErrorProbability(0);
    }

    private Runnable stopNodes(List<VirtualNode> nodes) {
        for (VirtualNode node : nodes) {
            switch (random.nextInt(3)) {
                case 0 -> node.getMachine().kill();
                case 1 -> node.getMachine().losePower();
                default -> node.getMachine().pause();
            }
        }
        List<Runnable> releases = nodes.stream().map(VirtualNode::hold).toList();
        return () -> releases.forEach(Runnable::run);
    }

    private VirtualNode chooseNode() {
        return simulation.choose(cluster.listNodes());
    }

    private SimulatedMachine chooseMachine() {
        return random.nextBoolean() ? chooseNode().getMachine() : simulation.choose(listMachines());
    }

    private List<SimulatedMachine> listMachines() {
        return Stream.concat(
                        cluster.listNodes().stream().map(VirtualNode::getMachine),
                        fleet.listRobots().stream().map(VirtualRobot::getMachine))
                .toList();
    }
}
