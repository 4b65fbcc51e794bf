package dev.koru.simulator.live;

import static java.util.Objects.requireNonNullElse;

import dev.koru.api.fleet.InventoryImport;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.json.Json;
import dev.koru.simulator.cluster.RunClock;
import dev.koru.simulator.cluster.WaitTimeoutException;
import dev.koru.simulator.fault.Undo;
import dev.koru.simulator.fleet.FleetLayout;
import dev.koru.simulator.measurement.UplinkUsage;
import dev.koru.simulator.scenario.Action;
import dev.koru.simulator.scenario.Link;
import dev.koru.simulator.wire.FleetCounters;
import dev.koru.simulator.wire.FleetEvent;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The actions of one rollout that apply to robots. Methods block, and any thread may call them. */
record FleetActions(RunContext context, LoadFigures figures) {
    /** The time within which the workers' counters reflect an event. */
    static final Duration STATUS_DELAY = Duration.ofMillis(500);

    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    Undo applyAction(Action action, RandomGenerator random) throws IOException, InterruptedException {
        BitSet selected = selectRobots(action, random);
        BitSet robots = action.kind() == Action.Kind.LIMIT_UPLINK || action.link() == Link.UPLINK
                ? context.model().getLayout().expandToSites(selected)
                : selected;
        context.clock()
                .printProgress("Action: " + Json.formatEnum(action.kind()) + " on " + robots.cardinality() + " robots");
        return switch (action.kind()) {
            case STORM -> startStorm(robots, action);
            case LIMIT_UPLINK -> limitUplinks(robots, action);
            case OUTAGE -> startOutage(robots, action);
            case RECONNECT -> reconnectRobots(robots);
            case REBOOT, CRASH_AGENT ->
                sendEvent(robots, FleetEvent.newBuilder().setRestartWithPowerLoss(action.kind() == Action.Kind.REBOOT));
            case MOVE_COHORT -> {
                moveRobots(robots, 1);
                yield () -> moveRobots(robots, 0);
            }
            case DELAY_COMMANDS -> delayCommands(robots);
            case DELIVER_COMMANDS -> sendEvent(robots, FleetEvent.newBuilder().setDeliverDelayedCommands(true));
            default -> throw new IllegalArgumentException(action.kind() + " is not an action on robots");
        };
    }

    private BitSet selectRobots(Action action, RandomGenerator random) {
        FleetLayout layout = context.model().getLayout();

        BitSet eligible = new BitSet();
        switch (action.robots()) {
            case ALL -> eligible.set(0, layout.getRobotCount());
            case CANARIES -> eligible.or(context.canaries().getLatestRobots());
            case NEXT_STAGE -> {
                eligible.set(0, layout.getRobotCount());
                eligible.andNot(context.canaries().getLatestRobots());
            }
        }
        List<FleetLayout.Site> sites = new ArrayList<>(layout.getSites());
        Collections.shuffle(sites, new Random(random.nextLong()));
        return sites.stream()
                .flatMapToInt(site -> IntStream.range(site.firstRobot(), site.firstRobot() + site.robotCount()))
                .filter(eligible::get)
                .limit(requireNonNullElse(action.count(), Integer.MAX_VALUE))
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }

    private Undo startStorm(BitSet robots, Action action) throws IOException {
        RunContext.OpenWindow window = context.openWindow();
        sendEvent(
                robots,
                FleetEvent.newBuilder()
                        .setStorm(FleetEvent.Storm.newBuilder()
                                .setReportsPerSecond(action.reportsPerSecond())
                                .setEventMetrics(context.model().getMetrics().toMask(action.eventMetrics()))));
        return () -> {
            figures.storms.add(window.close());
            sendEvent(
                    robots,
                    FleetEvent.newBuilder()
                            .setStorm(FleetEvent.Storm.newBuilder().setReportsPerSecond(1)));
            context.clock().printProgress("Ended the storm");
        };
    }

    private Undo limitUplinks(BitSet robots, Action action) {
        FleetCounters start = context.workers().sumCounters();
        long startMillis = context.clock().getMillis();
        sendEvent(
                robots,
                FleetEvent.newBuilder()
                        .setUplinkLimit(FleetEvent.UplinkLimit.newBuilder()
                                .setMegabitsPerSecond(requireNonNullElse(action.megabitsPerSecond(), 0.0))
                                .setLoadShare(requireNonNullElse(action.loadShare(), 0.0))
                                .setQueueBytes(action.queueKilobytes() * 1_000)));
        return () -> {
            UplinkUsage usage = UplinkUsage.computeUsage(
                    start, context.workers().sumCounters(), context.clock().getMillis() - startMillis);
            figures.uplinks.add(usage);
            sendEvent(robots, FleetEvent.newBuilder().setUplinkLimit(FleetEvent.UplinkLimit.getDefaultInstance()));
            context.clock().printProgress("Ended the limit of the uplinks: " + usage.describe());
        };
    }

    private Undo startOutage(BitSet robots, Action action) {
        sendEvent(robots, FleetEvent.newBuilder().setOutage(true));
        if (action.backlog().toSeconds() == 0) {
            return () -> sendEvent(robots, FleetEvent.newBuilder().setOutage(false));
        }
        sendEvent(
                robots,
                FleetEvent.newBuilder()
                        .setBacklog(FleetEvent.Backlog.newBuilder()
                                .setReportCount((int) action.backlog().toSeconds())
                                .setAcknowledgementLoss(action.acknowledgementLoss())));
        return () -> replayBacklog(robots);
    }

    private void replayBacklog(BitSet robots) throws IOException, InterruptedException {
        RunClock clock = context.clock();
        clock.waitUntil(() -> context.workers().sumCounters().getPendingBacklogCount() == 0, TIMEOUT);
        long startMillis = clock.getMillis();
        RunContext.OpenWindow window = context.openWindow();
        clock.printProgress("Ended the outage; the robots replay their backlog");
        sendEvent(robots, FleetEvent.newBuilder().setOutage(false));
        Thread.sleep(STATUS_DELAY.toMillis());
        if (!context.waitUntilDrained()) {
            throw new WaitTimeoutException("the replay of the backlog has stalled");
        }
        figures.replayDrainMillis.add(clock.getMillis() - startMillis);
        figures.replays.add(window.close());
        clock.printProgress("The backlog is stored");
    }

    private Undo reconnectRobots(BitSet robots) throws InterruptedException {
        long startMillis = context.clock().getMillis();
        sendEvent(robots, FleetEvent.newBuilder().setResetConnections(true));
        // The count is still zero while the workers are closing their sockets.
        context.clock()
                .waitUntil(() -> context.workers().sumCounters().getConnectingRobotCount() > 0, Duration.ofSeconds(3));
        context.waitUntilConnected();
        figures.reconnectMillis.add(context.clock().getMillis() - startMillis);
        return Undo.NOTHING;
    }

    /** Puts each robot in the cohort that is {@code offset} positions after its original one at its site. */
    private void moveRobots(BitSet robots, int offset) {
        FleetLayout layout = context.model().getLayout();
        List<InventoryRow> rows = robots.stream()
                .mapToObj(robotIndex -> {
                    FleetLayout.Cohort original = layout.getCohortOfRobot(robotIndex);
                    List<FleetLayout.Cohort> cohorts =
                            layout.getSites().get(original.siteIndex()).cohorts();
                    return RunSetup.createInventoryRow(
                            layout, robotIndex, cohorts.get((cohorts.indexOf(original) + offset) % cohorts.size()));
                })
                .toList();
        context.operator().getClient().fleet().importInventory(new InventoryImport(rows, false, true));
    }

    /** Every second robot is also isolated from later epochs. */
    private Undo delayCommands(BitSet robots) {
        for (boolean isolated : new boolean[] {false, true}) {
            BitSet half = robots.stream()
                    .filter(index -> (index % 2 == 0) == isolated)
                    .collect(BitSet::new, BitSet::set, BitSet::or);
            sendEvent(half, FleetEvent.newBuilder().setDelayCommandsIsolated(isolated));
        }
        return Undo.NOTHING;
    }

    private Undo sendEvent(BitSet robots, FleetEvent.Builder event) {
        context.workers().sendEvent(robots, event);
        return Undo.NOTHING;
    }
}
