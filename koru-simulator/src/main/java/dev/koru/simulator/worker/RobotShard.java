package dev.koru.simulator.worker;

import dev.koru.runtime.EventLoop;
import dev.koru.simulator.fleet.FleetLayout;
import dev.koru.simulator.fleet.SiteListener;
import dev.koru.simulator.fleet.SiteSimulation;
import dev.koru.simulator.fleet.StageScript;
import dev.koru.simulator.wire.FleetEvent;
import dev.koru.simulator.wire.RobotHistory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The consecutive robots of one event loop, and the open-loop schedule that drives them. Confined to that event loop.
 *
 * <p>The fleet model runs {@link #LOOKAHEAD_MILLIS} ahead of the robots. The reference gate therefore knows the moment
 * of its alarm in advance, and a fault can strike at that moment instead of after the cluster has acted.
 */
final class RobotShard implements SiteListener {
    private static final int LOOKAHEAD_MILLIS = 150;
    private static final int TICK_MILLIS = 10;
    private static final int TICKS_PER_SECOND = 1_000 / TICK_MILLIS;
    /** Bounds the prepared reports of a shard that is behind its schedule. */
    private static final int MAX_TICKS_PER_RUN = 50;
    /** Each tick visits every tenth robot, so a robot in a storm submits its reports every 100 ms. */
    private static final int TICKS_PER_VISIT = 10;
    /** The start waits for this many connecting robots per gateway. The action {@code reconnect} has no such limit. */
    private static final int MAX_STARTING_PER_GATEWAY = 150;

    private record Effect(long timeMillis, Runnable task) {}

    private final EventLoop eventLoop;
    private final RobotFactory factory;
    private final RobotRange range;
    private final SplittableRandom random;
    private final List<SiteSimulation> sites = new ArrayList<>();
    private final List<RobotDriver> robots = new ArrayList<>();
    private final Deque<Effect> effects = new ArrayDeque<>();
    private final TaskPacer pacer = new TaskPacer();
    private final List<RobotDriver> startingRobots = new ArrayList<>();
    private int startedCount;
    private long startMillis;
    private long tickIndex;
    private long candidateModelId;
    private boolean candidateScripted;
    private boolean reportingStopped;
    private volatile long watermarkMillis;

    RobotShard(EventLoop eventLoop, RobotFactory factory, RobotRange range) {
        this.eventLoop = eventLoop;
        this.factory = factory;
        this.range = range;
        random = factory.createRandom("shard", range.first());
        for (FleetLayout.Site site : factory.model().getLayout().getSites()) {
            int firstRobot = Math.max(site.firstRobot(), range.first());
            int endRobot = Math.min(site.firstRobot() + site.robotCount(), range.end());
            if (firstRobot < endRobot) {
                SiteSimulation simulation = factory.model().startSite(site.index(), this);
                sites.add(simulation);
                IntStream.range(firstRobot, endRobot)
                        .forEach(index -> robots.add(new RobotDriver(index, this, simulation, factory)));
            }
        }
    }

    EventLoop getEventLoop() {
        return eventLoop;
    }

    /** Returns the time through which all signals have been queued. Thread-safe. */
    long getWatermarkMillis() {
        return watermarkMillis;
    }

    long getCandidateModelId() {
        return candidateModelId;
    }

    boolean isCandidateScripted() {
        return candidateScripted;
    }

    boolean isReportingStopped() {
        return reportingStopped;
    }

    void start(long fleetStartMillis) {
        startMillis = fleetStartMillis;

        runDueTicks();
    }

    /** {@code script} is null for a harmless release, and while the script is deferred. */
    void startStage(long newCandidateModelId, boolean scripted, @Nullable StageScript script) {
        if (newCandidateModelId != candidateModelId) {
            sites.forEach(SiteSimulation::endCandidateEffects);
        }
        candidateModelId = newCandidateModelId;
        candidateScripted = scripted;
        robots.forEach(RobotDriver::refreshCandidate);
        if (script != null) {
            sites.forEach(site -> site.startStage(script));
        }
    }

    void applyEvent(FleetEvent event, IntPredicate isSelected) {
        IntStream.range(range.first(), range.end())
                .filter(isSelected)
                .forEach(index -> applyToRobot(index, robot -> robot.applyEvent(getModelMillis(), event)));
    }

    void stopReporting() {
        reportingStopped = true;
        robots.forEach(RobotDriver::drainSpool);
    }

    List<RobotHistory> listHistories(int offset, int maxCount) {
        return robots.stream()
                .skip(offset)
                .limit(maxCount)
                .map(RobotDriver::getHistory)
                .toList();
    }

    /** Runs {@code task} at {@code timeMillis}, which must not be earlier than that of the previous call. */
    void scheduleEffect(long timeMillis, Runnable task) {
        effects.addLast(new Effect(timeMillis, task));
    }

    TaskPacer getPacer() {
        return pacer;
    }

    @Override
    public void onIncident(long timeMillis, int robotIndex, int metric) {
        applyToRobot(robotIndex, robot -> robot.addIncident(metric));
    }

    @Override
    public void onLinkChanged(long timeMillis, int robotIndex, boolean linkUp) {
        applyToRobot(robotIndex, robot -> robot.changeOutage(getModelMillis(), !linkUp));
    }

    @Override
    public void onCrash(long timeMillis, int robotIndex, int componentIndex) {
        applyToRobot(robotIndex, robot -> robot.crashControlProcess(getModelMillis()));
    }

    @Override
    public void onWorkingChanged(long timeMillis, int robotIndex, boolean working) {}

    @Override
    public void onFrozenChanged(long timeMillis, int robotIndex, boolean frozen) {}

    /** A site can span several shards, each of which runs the whole site model and ignores the other robots. */
    private void applyToRobot(int robotIndex, Consumer<RobotDriver> action) {
        if (!reportingStopped && robotIndex >= range.first() && robotIndex < range.end()) {
            action.accept(robots.get(robotIndex - range.first()));
        }
    }

    private long getModelMillis() {
        return startMillis + tickIndex * TICK_MILLIS;
    }

    private void runDueTicks() {
        long nowMillis = factory.clock().getAsLong();
        long firstTickIndex = tickIndex;
        while (getModelMillis() < nowMillis + LOOKAHEAD_MILLIS && tickIndex - firstTickIndex < MAX_TICKS_PER_RUN) {
            prepareNextTick();
        }
        watermarkMillis = getModelMillis();
        while (!effects.isEmpty() && effects.getFirst().timeMillis() <= nowMillis) {
            Effect effect = effects.removeFirst();
            if (nowMillis - effect.timeMillis() > TICK_MILLIS) {
                factory.metrics().generatorLagMillis.accumulateAndGet(nowMillis - effect.timeMillis(), Math::max);
            }
            effect.task().run();
        }
        startMoreRobots();
        pacer.runTicks(tickIndex - firstTickIndex);
        eventLoop.schedule(
                Duration.ofMillis(TICK_MILLIS - Math.floorMod(factory.clock().getAsLong() - startMillis, TICK_MILLIS)),
                this::runDueTicks);
    }

    private void startMoreRobots() {
        startingRobots.removeIf(robot -> !robot.isConnecting());
        long limit = 1
                + (long) MAX_STARTING_PER_GATEWAY
                        * factory.gateways().size()
                        * robots.size()
                        / factory.model().getLayout().getRobotCount();
        while (startedCount < robots.size() && startingRobots.size() < limit) {
            RobotDriver robot = robots.get(startedCount++);
            startingRobots.add(robot);
            robot.start();
        }
    }

    private void prepareNextTick() {
        tickIndex++;
        sites.forEach(site -> site.advanceTo(tickIndex * TICK_MILLIS));
        double gapProbability = factory.getSettings().roamingGapsPerHour() * TICKS_PER_VISIT / TICKS_PER_SECOND / 3_600;
        for (int index = (int) (tickIndex % TICKS_PER_VISIT); index < robots.size(); index += TICKS_PER_VISIT) {
            RobotDriver robot = robots.get(index);
            robot.prepareReports(
                    getModelMillis(),
                    (range.first() / TICKS_PER_VISIT * TICKS_PER_VISIT + index - tickIndex) % TICKS_PER_SECOND == 0);
            if (random.nextDouble() < gapProbability) {
                startRoamingGap(robot);
            }
        }
    }

    private void startRoamingGap(RobotDriver robot) {
        robot.changeOutage(getModelMillis(), true);
        Duration gap = Duration.ofMillis(
                random.nextLong(factory.getSettings().maxRoamingGap().toMillis()));
        eventLoop.schedule(gap, () -> robot.changeOutage(getModelMillis(), false));
    }
}
