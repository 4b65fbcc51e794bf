package dev.koru.simulator.deterministic;

import dev.koru.simulator.history.Interval;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Injects overlapping faults from a random subset of the catalog, and records when they excuse a delay. */
final class FaultSchedule {
    private static final Logger LOG = LoggerFactory.getLogger(FaultSchedule.class);

    private static final String WALL_CLOCK_JUMP = "wall clock jump";

    /** More overlapping faults would keep the cluster down, which tests nothing. */
    private static final int MAX_ACTIVE_WEIGHT = 4;

    /** How much of the cluster a fault can disable. Weights that add up to 2 may leave robots without a current gateway. */
    private enum Scope {
        NONE(0),
        ONE_NODE(1),
        /** As harmless as one node, until a change of members gives a region half of a group. */
        REGION(1),
        SEVERAL_NODES(2),
        MAJORITY(2);

        private final int weight;

        Scope(int weight) {
            this.weight = weight;
        }
    }

    private record Fault(String name, Scope scope, Supplier<Runnable> injector) {}

    private final Simulation simulation;
    private final VirtualCluster cluster;
    private final List<Fault> faults = new ArrayList<>();
    private final List<Interval> majorityLosses = new ArrayList<>();
    private final List<Interval> outages = new ArrayList<>();

    private final long meanGapMillis;
    private long endMillis;
    private int activeWeight;
    private long outageStartMillis;
    private int faultCount;

    /** Starts the schedule. Every fault has ended at {@code endMillis}. */
    FaultSchedule(Simulation simulation, VirtualCluster cluster, FaultCatalog catalog, long endMillis) {
        this.simulation = simulation;
        this.cluster = cluster;
        this.endMillis = endMillis;
        this.meanGapMillis = simulation.getRandom().nextLong(1500, 15_000);
        faults.add(new Fault("stopped node", Scope.ONE_NODE, catalog::stopNode));
        Stream.of(
                        new Fault("stopped majority", Scope.MAJORITY, catalog::stopMajority),
                        new Fault("power loss of all nodes", Scope.MAJORITY, catalog::cutAllPower),
                        new Fault("power loss during a write", Scope.ONE_NODE, catalog::cutPowerDuringWrite),
                        new Fault("empty, old or corrupt disk", Scope.ONE_NODE, catalog::damageDisk),
                        new Fault("full disk", Scope.ONE_NODE, catalog::fillDisk),
                        new Fault("disk errors", Scope.ONE_NODE, catalog::failNodeDiskCalls),
                        new Fault("disk errors on a robot", Scope.NONE, catalog::failRobotDiskCalls),
                        new Fault("slow disk", Scope.ONE_NODE, catalog::slowDisk),
                        new Fault("slow links", Scope.ONE_NODE, catalog::slowLinks),
                        new Fault("isolated node", Scope.ONE_NODE, catalog::isolateNode),
                        new Fault("unavailable partitions", Scope.NONE, catalog::cutPartitions),
                        new Fault("split network", Scope.SEVERAL_NODES, catalog::splitNetwork),
                        new Fault("connection reset", Scope.NONE, catalog::resetConnections),
                        new Fault(WALL_CLOCK_JUMP, Scope.NONE, catalog::jumpWallClock),
                        new Fault("robot crash", Scope.NONE, catalog::crashRobot),
                        new Fault("offline robot", Scope.NONE, catalog::disconnectRobot))
                .filter(fault -> simulation.getRandom().nextBoolean())
                .forEach(faults::add);
        if (cluster.hasRegions()) {
            faults.add(new Fault("lost region", Scope.REGION, catalog::loseRegion));
        }
        scheduleNextFault();
    }

    /** Continues a schedule that has ended, until {@code newEndMillis}. */
    void resumeFaults(long newEndMillis) {
        endMillis = newEndMillis;
        scheduleNextFault();
    }

    List<Interval> listMajorityLosses() {
        return majorityLosses;
    }

    List<Interval> listOutages() {
        return outages;
    }

    boolean includesWallClockJumps() {
        return faults.stream().anyMatch(fault -> fault.name().equals(WALL_CLOCK_JUMP));
    }

    int getFaultCount() {
        return faultCount;
    }

    private void scheduleNextFault() {
        long gapMillis = simulation.getRandom().nextLong(2 * meanGapMillis);
        if (simulation.getTimeMillis() + gapMillis < endMillis) {
            simulation.schedule(Duration.ofMillis(gapMillis), () -> {
                if (activeWeight < MAX_ACTIVE_WEIGHT) {
                    injectFault(simulation.choose(faults));
                }
                scheduleNextFault();
            });
        }
    }

    private void injectFault(Fault fault) {
        long startMillis = simulation.getTimeMillis();
        Interval interval = new Interval(startMillis, Math.min(endMillis, startMillis + drawDurationMillis()));
        LOG.info("Fault {}: {} during {}", ++faultCount, fault.name, interval);
        Runnable undo = fault.injector.get();
        if (fault.scope == Scope.MAJORITY && cluster.hasInitialMembers()) {
            majorityLosses.add(interval);
        }
        int weight = (fault.scope == Scope.REGION && !cluster.hasInitialMembers() ? Scope.SEVERAL_NODES : fault.scope)
                .weight;
        addWeight(weight);
        simulation.schedule(Duration.ofMillis(interval.getDurationMillis()), undo);
        // A restarted node counts toward no majority until it has caught up, or has heard from all of its peers.
        simulation.schedule(Duration.ofMillis(interval.getDurationMillis()).plusSeconds(3), () -> addWeight(-weight));
    }

    /** Most faults are about as long as an election or a connection timeout. Some outlast a lease. */
    private long drawDurationMillis() {
        SplittableRandom random = simulation.getRandom();
        return random.nextInt(25) == 0
                ? random.nextLong(115_000, 140_000)
                : random.nextLong(simulation.choose(List.of(1000L, 4000L, 8000L, 40_000L)));
    }

    /** An outage begins when two nodes are affected, and ends when none is, because of the restart rule. */
    private void addWeight(int weight) {
        activeWeight += weight;
        if (activeWeight >= Scope.SEVERAL_NODES.weight && outageStartMillis == 0) {
            outageStartMillis = simulation.getTimeMillis();
        } else if (activeWeight == 0 && outageStartMillis != 0) {
            outages.add(new Interval(outageStartMillis, simulation.getTimeMillis()));
            outageStartMillis = 0;
        }
    }
}
