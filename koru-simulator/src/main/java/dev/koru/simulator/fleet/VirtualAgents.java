package dev.koru.simulator.fleet;

import static dev.koru.simulator.fleet.ReportDelivery.FROZEN;
import static dev.koru.simulator.fleet.ReportDelivery.LINK_DOWN;
import static dev.koru.simulator.fleet.ReportDelivery.ON_CANDIDATE;
import static dev.koru.simulator.fleet.ReportDelivery.SHUT_DOWN;
import static dev.koru.simulator.fleet.ReportDelivery.WORKING;

import dev.koru.simulator.scenario.Evaluation;
import java.util.BitSet;
import java.util.SplittableRandom;

/**
 * Stands in for the robots' agents: a reachable robot follows its assignment after the switch time. A robot leaves the
 * candidate by itself when its lease expires or the candidate fails, and retries a failed candidate once.
 */
final class VirtualAgents implements SiteListener {
    private static final int LEASE_SECONDS = 120;
    private static final int RETRY_DELAY_SECONDS = 10;
    private static final int MAX_FAILURE_COUNT = 2;
    /** The fastest switch of a trial, relative to its drawn switch time. */
    private static final double MIN_DRAWN_SWITCH_RATIO = 0.8;

    private final FleetLayout layout;
    private final int component;
    private final SiteGroup sites;
    private final SecondScheduler scheduler;
    private final ReportDelivery delivery;
    private final Exposure exposure;
    private final long minSwitchSeconds;
    private final long maxSwitchSeconds;
    private final SplittableRandom random;
    private final BitSet switchingRobots = new BitSet();
    private final byte[] failureCounts;
    private final int[] disconnectSeconds;
    private boolean leasesExpire = true;

    VirtualAgents(
            FleetModel model, SiteGroup sites, SecondScheduler scheduler, ReportDelivery delivery, Exposure exposure) {
        this.layout = model.getLayout();
        component = model.getComponentIndex();
        this.sites = sites;
        this.scheduler = scheduler;
        this.delivery = delivery;
        this.exposure = exposure;
        Evaluation.Field field = model.getScenario().evaluation().field();
        long minSeconds = field.minSwitchTime().toSeconds();
        long maxSeconds = field.maxSwitchTime().toSeconds();
        if (field.drawnSwitchTime()) {
            maxSeconds =
                    Sampling.createRandom(model.getRunSeed(), "switch time", 0).nextLong(minSeconds, maxSeconds + 1);
            minSeconds = Math.max(minSeconds, Math.round(MIN_DRAWN_SWITCH_RATIO * (double) maxSeconds));
        }
        minSwitchSeconds = minSeconds;
        maxSwitchSeconds = maxSeconds;
        random = Sampling.createRandom(model.getRunSeed(), "switches", 0);
        failureCounts = new byte[layout.getRobotCount()];
        disconnectSeconds = new int[layout.getRobotCount()];
        for (int robot = 0; field.neverSwitchingFraction() > 0 && robot < failureCounts.length; robot++) {
            // A switch that never completes blocks all later ones.
            switchingRobots.set(robot, random.nextDouble() < field.neverSwitchingFraction());
        }
    }

    void assignModel(int robot, boolean candidate) {
        exposure.setAssigned(robot, candidate);
        exposure.setReachable(robot, isReachable(robot));
        startSwitch(robot);
    }

    /** A hold reaches the robot over the site's own network. */
    void setHeld(int robot, boolean held) {
        exposure.setHeld(robot, held);
        startSwitch(robot);
    }

    /** A known-good model needs no lease. */
    void promoteCandidate() {
        leasesExpire = false;
    }

    @Override
    public void onIncident(long timeMillis, int robot, int metric) {
        delivery.addIncident(robot, metric);
    }

    @Override
    public void onWorkingChanged(long timeMillis, int robot, boolean working) {
        delivery.setFlag(robot, WORKING, working);
    }

    @Override
    public void onLinkChanged(long timeMillis, int robot, boolean linkUp) {
        changeConnection(robot, LINK_DOWN, !linkUp);
    }

    @Override
    public void onShutdownChanged(long timeMillis, int robot, boolean shutDown) {
        changeConnection(robot, SHUT_DOWN, shutDown);
    }

    @Override
    public void onFrozenChanged(long timeMillis, int robot, boolean frozen) {
        delivery.setFlag(robot, FROZEN, frozen);
    }

    @Override
    public void onCrash(long timeMillis, int robot, int componentIndex) {
        if (!delivery.hasAnyFlag(robot, ON_CANDIDATE)) {
            delivery.addCrash(robot, false);
            return;
        }
        scheduler.scheduleAction(0, () -> {
            if (delivery.hasAnyFlag(robot, ON_CANDIDATE)) {
                recordFailure(robot);
                runModel(robot, false);
            }
        });
    }

    @Override
    public void onUplinkOutage(int siteIndex, boolean started) {
        delivery.siteNetwork.onUplinkOutage(siteIndex, started);
    }

    @Override
    public void onRestarted(long timeMillis, int robot) {
        delivery.addRestart(robot);
    }

    @Override
    public void onHarmStarted(long timeMillis, int robot, int componentIndex) {
        exposure.recordHarm(layout.getCohortIndex(robot), timeMillis / 1_000.0);
    }

    @Override
    public void onDenseFactorsChanged(long timeMillis, int robot) {
        delivery.refreshDenseFactors(robot);
    }

    private void changeConnection(int robot, int flag, boolean disconnected) {
        boolean wasReachable = isReachable(robot);
        delivery.setFlag(robot, flag, disconnected);
        exposure.setReachable(robot, isReachable(robot));
        startSwitch(robot);
        if (wasReachable && leasesExpire && delivery.hasAnyFlag(robot, ON_CANDIDATE)) {
            int second = scheduler.getNowSeconds();
            disconnectSeconds[robot] = second;
            scheduler.scheduleAction(LEASE_SECONDS, () -> {
                if (!isReachable(robot) && disconnectSeconds[robot] == second) {
                    runModel(robot, false);
                }
            });
        }
    }

    private boolean isReachable(int robot) {
        return !delivery.hasAnyFlag(robot, LINK_DOWN | SHUT_DOWN);
    }

    private boolean needsSwitch(int robot) {
        if (exposure.isHeld(robot)) {
            return delivery.hasAnyFlag(robot, ON_CANDIDATE) && !delivery.hasAnyFlag(robot, SHUT_DOWN);
        }
        boolean candidate = exposure.isAssigned(robot) && failureCounts[robot] < MAX_FAILURE_COUNT;
        return isReachable(robot) && candidate != delivery.hasAnyFlag(robot, ON_CANDIDATE);
    }

    private void startSwitch(int robot) {
        if (needsSwitch(robot) && !switchingRobots.get(robot)) {
            switchingRobots.set(robot);
            long seconds = random.nextLong(minSwitchSeconds, maxSwitchSeconds + 1);
            scheduler.scheduleAction((int) seconds, () -> finishSwitch(robot));
        }
    }

    private void finishSwitch(int robot) {
        switchingRobots.clear(robot);
        if (!needsSwitch(robot)) {
            return;
        }
        boolean toCandidate = !delivery.hasAnyFlag(robot, ON_CANDIDATE);
        if (toCandidate && !synchronizeSite(robot).canLoadCandidate(robot, component)) {
            exposure.recordHarm(layout.getCohortIndex(robot), scheduler.getNowSeconds());
            recordFailure(robot);
        } else {
            runModel(robot, toCandidate);
        }
    }

    private void recordFailure(int robot) {
        failureCounts[robot]++;
        delivery.addCrash(robot, true);
        scheduler.scheduleAction(RETRY_DELAY_SECONDS, () -> startSwitch(robot));
    }

    private void runModel(int robot, boolean candidate) {
        SiteSimulation site = synchronizeSite(robot);
        exposure.setRunning(robot, candidate);
        exposure.setReachable(robot, isReachable(robot));
        delivery.setFlag(robot, ON_CANDIDATE, candidate);
        site.setCandidateRunning(robot, component, candidate);
    }

    private SiteSimulation synchronizeSite(int robot) {
        return sites.synchronizeSimulation(layout.getCohortOfRobot(robot).siteIndex());
    }
}
