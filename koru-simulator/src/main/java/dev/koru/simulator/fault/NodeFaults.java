package dev.koru.simulator.fault;

import dev.koru.api.client.KoruClient;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.api.endpoint.ClusterEndpoints;
import dev.koru.api.json.Json;
import dev.koru.netty.FreePorts;
import dev.koru.server.local.LocalCluster;
import dev.koru.server.local.LocalNode;
import dev.koru.simulator.cluster.ClusterProbe;
import dev.koru.simulator.cluster.DataFiles;
import dev.koru.simulator.cluster.RunClock;
import dev.koru.simulator.history.Interval;
import dev.koru.simulator.scenario.Action;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Applies the node faults of a scenario to a local cluster. Methods block, and any thread may call them. */
public final class NodeFaults {
    /** The kinds that need a {@link LinkProxy} between the nodes. */
    public static final Set<Action.Kind> LINK_KINDS =
            Set.of(Action.Kind.PARTITION, Action.Kind.FLAP, Action.Kind.RANDOM_FAULTS);

    private static final Duration OLD_DISK_AGE = Duration.ofSeconds(5);
    private static final Duration STALL_DELAY = Duration.ofDays(365);
    private static final long MAX_FLAP_MILLIS = 2_000;

    private final LocalCluster cluster;
    private final NodeStarter starter;
    private final LinkProxy proxy;
    private final Function<List<String>, Undo> gatewayCutter;
    private final TargetSelector selector;
    private final ClusterProbe probe;
    private final RunClock clock;
    private final MajorityTracker majority;
    private final AtomicInteger faultCount = new AtomicInteger();
    /** The nodes that a fault has killed and not yet restarted. */
    private final Set<String> killedNames = ConcurrentHashMap.newKeySet();

    /** {@code gatewayCutter} holds the robots' traffic with the named nodes until its result runs. */
    public NodeFaults(
            LocalCluster cluster,
            NodeStarter starter,
            LinkProxy proxy,
            Function<List<String>, Undo> gatewayCutter,
            ClusterProbe probe,
            RunClock clock)
            throws IOException {
        this.cluster = cluster;
        this.starter = starter;
        this.proxy = proxy;
        this.gatewayCutter = gatewayCutter;
        selector = new TargetSelector(cluster, probe);
        this.probe = probe;
        this.clock = clock;
        majority = new MajorityTracker(
                TargetSelector.listControllerNames(cluster.listNodes()).size(), clock::getMillis);
    }

    public Undo applyFault(Action action, RandomGenerator random) throws IOException, InterruptedException {
        List<LocalNode> nodes = selector.selectNodes(
                action.kind() == Action.Kind.ROLLING_RESTART ? Action.Target.ALL : action.target(),
                action.region(),
                random);
        String description = describeFault(action, nodes);
        clock.printProgress("Fault " + faultCount.incrementAndGet() + ": " + description);
        Undo undo = switch (action.kind()) {
            case KILL -> killNodes(nodes);
            case PAUSE -> pauseNodes(nodes);
            case PARTITION -> partitionNodes(nodes, action);
            case FLAP -> flapLinks(nodes, action, new SplittableRandom(random.nextLong()));
            case EMPTY_DISK -> damageDisks(nodes, DataFiles::deleteTree);
            case CORRUPT_DISK ->
                damageDisks(
                        nodes,
                        directory -> clock.printProgress("Corrupted "
                                + DataFiles.corruptRandomFile(directory, random)
                                        .map(Path::toString)
                                        .orElse("nothing: the disk has no data")));
            case SLOW_DISK -> delayDisks(nodes, action.syncDelay());
            case STALL_DISK -> delayDisks(nodes, STALL_DELAY);
            case OLD_DISK -> restoreOldDisks(nodes);
            case ROLLING_RESTART ->
                applyInTurn(nodes, node -> killNodes(List.of(node)).run());
            case REPLACE_NODE -> applyInTurn(nodes, this::replaceNode);
            default -> throw new IllegalArgumentException(action.kind() + " is not a node fault");
        };
        return () -> {
            undo.run();
            clock.printProgress("Ended " + description);
        };
    }

    /** Throws if a node has exited without a fault that killed it. */
    public void requireNodesRunning() throws IOException {
        for (LocalNode node : cluster.listNodes()) {
            String name = node.spec().name();
            if (!killedNames.contains(name) && node.findProcess().isEmpty() && !killedNames.contains(name)) {
                throw new IllegalStateException("node " + name + " exited by itself; see " + node.getLogFile());
            }
        }
    }

    public List<Interval> listMajorityLosses() {
        return majority.listLosses();
    }

    public int getFaultCount() {
        return faultCount.get();
    }

    private Undo killNodes(List<LocalNode> nodes) {
        nodes.forEach(node -> killedNames.add(node.spec().name()));
        nodes.parallelStream().forEach(LocalNode::kill);
        return trackMajority(nodes, () -> forEach(nodes, this::startNode));
    }

    private void startNode(LocalNode node) throws IOException {
        starter.startNode(node);
        killedNames.remove(node.spec().name());
    }

    private Undo pauseNodes(List<LocalNode> nodes) throws IOException, InterruptedException {
        forEach(nodes, LocalNode::pause);
        return trackMajority(nodes, () -> forEach(nodes, LocalNode::resume));
    }

    private Undo partitionNodes(List<LocalNode> nodes, Action action) throws IOException {
        Undo heal = blockLinks(nodes, action);
        if (!isCompleteCut(action)) {
            return heal;
        }
        // The nodes of a region still reach each other, so they keep a majority that they have.
        List<LocalNode> others = new ArrayList<>(cluster.listNodes());
        others.removeAll(nodes);
        boolean keepsMajority = action.target().isRegion()
                && TargetSelector.listControllerNames(nodes).size()
                        > TargetSelector.listControllerNames(others).size();
        return trackMajority(keepsMajority ? others : nodes, heal);
    }

    private Undo blockLinks(List<LocalNode> nodes, Action action) {
        List<String> names = nodes.stream().map(node -> node.spec().name()).toList();
        Undo healNodes = proxy.blockFlows(createBlockRule(names, action));
        Undo healRobots =
                action.target().isRegion() && isCompleteCut(action) ? gatewayCutter.apply(names) : Undo.NOTHING;
        return () -> {
            healNodes.run();
            healRobots.run();
        };
    }

    private static boolean isCompleteCut(Action action) {
        return action.ports().isEmpty() && action.direction() == Action.Direction.BOTH;
    }

    private Undo flapLinks(List<LocalNode> nodes, Action action, RandomGenerator random) {
        CountDownLatch stopped = new CountDownLatch(1);
        FutureTask<Boolean> flapping = new FutureTask<>(() -> {
            do {
                Undo heal = blockLinks(nodes, action);
                stopped.await(random.nextLong(MAX_FLAP_MILLIS), TimeUnit.MILLISECONDS);
                heal.run();
            } while (!stopped.await(random.nextLong(MAX_FLAP_MILLIS), TimeUnit.MILLISECONDS));
            return true;
        });
        Thread thread = new Thread(flapping, "flap");
        thread.start();
        return () -> {
            stopped.countDown();
            thread.join();
        };
    }

    private Undo damageDisks(List<LocalNode> nodes, Step<Path> damage) throws IOException, InterruptedException {
        Undo restart = killNodes(nodes);
        forEach(nodes, node -> damage.apply(node.layout().getDataDirectory()));
        return restart;
    }

    private Undo delayDisks(List<LocalNode> nodes, Duration delay) throws IOException {
        List<Undo> undos = new ArrayList<>();
        for (LocalNode node : nodes) {
            undos.add(starter.getDisks().addDelay(node.spec().name(), delay));
        }
        return () -> {
            for (Undo undo : undos) {
                undo.run();
            }
        };
    }

    private Undo restoreOldDisks(List<LocalNode> nodes) throws IOException, InterruptedException {
        UnaryOperator<Path> toImage = directory -> directory.resolveSibling("old-data");
        Undo resume = pauseNodes(nodes);
        forEach(
                nodes,
                node -> DataFiles.copyTree(
                        node.layout().getDataDirectory(),
                        toImage.apply(node.layout().getDataDirectory())));
        resume.run();
        Thread.sleep(OLD_DISK_AGE.toMillis());
        return damageDisks(nodes, directory -> {
            DataFiles.deleteTree(directory);
            Files.move(toImage.apply(directory), directory);
        });
    }

    private Undo applyInTurn(List<LocalNode> nodes, Step<LocalNode> step) throws IOException, InterruptedException {
        for (LocalNode node : nodes) {
            step.apply(node);
            probe.waitUntilHealthy();
        }
        return Undo.NOTHING;
    }

    private void replaceNode(LocalNode node) throws IOException {
        NodeSpec old = node.spec();
        NodeSpec replacement = new NodeSpec(
                old.name() + "r", old.host(), FreePorts.findBasePorts(1).get(0), old.roles(), old.region());
        killedNames.addAll(List.of(old.name(), replacement.name()));
        node.kill();
        KoruClient client = cluster.directory().connect();
        client.call(ClusterEndpoints.ADD_NODE, replacement);
        startNode(new LocalNode(replacement, cluster.directory().addNode(replacement)));
        client.call(ClusterEndpoints.REMOVE_NODE.forName(old.name()));
        cluster.directory().removeNode(old.name());
    }

    private Undo trackMajority(List<LocalNode> nodes, Undo undo) {
        majority.markDisabled(TargetSelector.listControllerNames(nodes));
        return () -> {
            majority.markEnabled(TargetSelector.listControllerNames(nodes));
            undo.run();
        };
    }

    private String describeFault(Action action, List<LocalNode> nodes) {
        String names = nodes.stream()
                .map(node -> node.spec().name() + (selector.isLeader(node) ? " (leader)" : ""))
                .collect(Collectors.joining(", "));
        String links = ", direction " + Json.formatEnum(action.direction()) + ", ports "
                + (action.ports().isEmpty() ? "all" : action.ports().toString());
        return Json.formatEnum(action.kind()) + " of " + names + (LINK_KINDS.contains(action.kind()) ? links : "");
    }

    private static Predicate<LinkProxy.Flow> createBlockRule(List<String> names, Action action) {
        return flow -> (action.ports().isEmpty() || action.ports().contains(flow.port()))
                && !(action.target().isRegion()
                        && names.contains(flow.senderName())
                        && names.contains(flow.receiverName()))
                && ((action.direction() != Action.Direction.INBOUND && names.contains(flow.senderName()))
                        || (action.direction() != Action.Direction.OUTBOUND && names.contains(flow.receiverName())));
    }

    private static void forEach(List<LocalNode> nodes, Step<LocalNode> step) throws IOException, InterruptedException {
        for (LocalNode node : nodes) {
            step.apply(node);
        }
    }

    private interface Step<T> {
        void apply(T subject) throws IOException, InterruptedException;
    }
}
