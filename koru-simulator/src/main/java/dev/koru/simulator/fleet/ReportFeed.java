package dev.koru.simulator.fleet;

import dev.koru.simulator.fleet.FleetLayout.Cohort;
import dev.koru.simulator.fleet.FleetLayout.Site;
import dev.koru.simulator.scenario.Evaluation;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Stands in for agents, links and gateways in virtual time: runs a set of sites, switches their robots, and tells a
 * {@link HealthSink} what their reports would show. It has the models of one component, and shares its sites and its clock with
 * the feeds of the others. One thread drives them.
 *
 * <p>A signal is sent at the end of the second in which it occurs. The cost is proportional to the number of events and
 * cohorts, not to the number of robot-seconds.
 */
public final class ReportFeed {
    private static final int FLEET_STALL_PERIOD_SECONDS = 600;
    private static final int MAX_CONGESTION_FACTOR = 3;

    private final FleetLayout layout;
    private final Evaluation.Field field;
    private final FeedGroup group;
    private final int componentIndex;
    private final long startMillis;
    private final int sumIntervalSeconds;
    private final HealthSink sink;
    private final SecondScheduler scheduler;
    private final SiteGroup sites;
    private final CohortSampler sampler;
    private final ReportDelivery delivery;
    private final Exposure exposure;
    private final VirtualAgents agents;
    private final SplittableRandom congestionRandom;
    private final BitSet stalledSites = new BitSet();
    private final int[] stallEndSeconds;

    /**
     * Starts {@code siteList} at {@code startMillis} on the sink's clock and reports the state of each robot.
     *
     * @param sumIntervalSeconds the time between two sums of a cohort's dense metrics
     */
    public ReportFeed(
            FleetModel model, List<Site> siteList, long startMillis, int sumIntervalSeconds, HealthSink target) {
        this(new FeedGroup(model, siteList), model, startMillis, sumIntervalSeconds, target);
        group.startSites();
    }

    private ReportFeed(FeedGroup group, FleetModel model, long startMillis, int sumIntervalSeconds, HealthSink target) {
        this.group = group;
        componentIndex = model.getComponentIndex();
        scheduler = group.scheduler;
        this.layout = model.getLayout();
        this.startMillis = startMillis;
        this.sumIntervalSeconds = sumIntervalSeconds;
        field = model.getScenario().evaluation().field();
        int maxDelaySeconds = (int) field.maxReportDelay().toSeconds();
        sink = maxDelaySeconds > 0 ? new DelayedSink(model, maxDelaySeconds, target) : target;
        sites = group.sites;
        sampler = new CohortSampler(model, sites, scheduler, sink);
        delivery = new ReportDelivery(layout.getRobotCount(), scheduler, sink, sampler);
        exposure = new Exposure(layout.getRobotCount());
        agents = new VirtualAgents(model, sites, scheduler, delivery, exposure);
        congestionRandom = Sampling.createRandom(model.getRunSeed(), "congestion", 0);
        stallEndSeconds = new int[layout.getSites().size()];
        sink.advanceTime(startMillis);
        group.addFeed(this);
    }

    /** Starts all sites with one feed for each of the scenario's components, whose sinks are {@code targets}. */
    public static List<ReportFeed> createFeeds(
            FleetModel model, long startMillis, int sumIntervalSeconds, List<HealthSink> targets) {
        FeedGroup group = new FeedGroup(model, model.getLayout().getSites());
        List<ReportFeed> feeds = IntStream.range(0, targets.size())
                .mapToObj(index -> new ReportFeed(
                        group, model.selectComponent(index), startMillis, sumIntervalSeconds, targets.get(index)))
                .toList();
        group.startSites();
        return feeds;
    }

    VirtualAgents getAgents() {
        return agents;
    }

    void startRobots() {
        for (Site site : sites.getSites()) {
            for (int robot = site.firstRobot(); robot < site.firstRobot() + site.robotCount(); robot++) {
                delivery.startRobot(robot, sites.getSimulation(site.index()).isWorking(robot));
            }
        }
    }

    public int getElapsedSeconds() {
        return scheduler.getNowSeconds();
    }

    /** Returns the current time on the sink's clock. */
    public long getTimeMillis() {
        return startMillis + getElapsedSeconds() * 1_000L;
    }

    public Exposure getExposure() {
        return exposure;
    }

    /** Returns the simulation of a site at the current time. */
    public SiteSimulation getSimulation(int siteIndex) {
        return sites.synchronizeSimulation(siteIndex);
    }

    /** Returns the expected number of incidents so far, without repeats, that the old model would not have had. */
    public double sumExcessIncidents() {
        return sites.getSites().stream()
                .mapToDouble(site -> sites.getSimulation(site.index()).getExcessIncidentCount())
                .sum();
    }

    /** Only the stages of the first component bring their own nuisance. */
    public void startStage(StageScript script) {
        if (componentIndex == 0) {
            sites.getSites().forEach(site -> getSimulation(site.index()).startStage(script));
            group.postponeStageNuisance();
        } else {
            sites.getSites().forEach(site -> getSimulation(site.index()).scheduleDisturbances(script, 0));
        }
    }

    /** Tells the robots of a cohort to switch to the candidate or to the old model. */
    public void assignModel(Cohort cohort, boolean candidate) {
        for (int robot = cohort.firstRobot(); robot < cohort.getEndRobot(); robot++) {
            agents.assignModel(robot, candidate);
        }
        int congestionSeconds = (int) field.switchCongestion().toSeconds();
        if (congestionSeconds > 0) {
            Site site = layout.getSites().get(cohort.siteIndex());
            double addedSeconds = Sampling.drawUniform(congestionRandom, 0.5, 1.5)
                    * congestionSeconds
                    * cohort.robotCount()
                    / site.robotCount();
            int seconds = Math.max(0, stallEndSeconds[site.index()] - getElapsedSeconds())
                    + (int) (addedSeconds + congestionRandom.nextDouble());
            group.getFeeds()
                    .forEach(
                            feed -> feed.stallSite(site, Math.min(seconds, MAX_CONGESTION_FACTOR * congestionSeconds)));
        }
    }

    public void setSiteNetworkListener(SiteNetworkListener listener) {
        delivery.siteNetwork = listener;
    }

    /** Tells the {@link SiteNetworkListener} the state of a robot, as each of its changes does. */
    public void describeRobot(int robot) {
        delivery.describeRobot(robot);
    }

    /** Places or releases a hold on the candidate in one cohort. */
    public void setHeld(Cohort cohort, boolean held) {
        for (int robot = cohort.firstRobot(); robot < cohort.getEndRobot(); robot++) {
            agents.setHeld(robot, held);
        }
    }

    public void promoteCandidate() {
        agents.promoteCandidate();
    }

    /** Also advances the feeds of the other components. */
    public void advanceOneSecond() {
        group.advanceOneSecond();
    }

    void startSecond() {
        sink.advanceTime(getTimeMillis());
    }

    void runPeriodicTasks() {
        int nowSeconds = getElapsedSeconds();
        if (nowSeconds % sumIntervalSeconds == 0) {
            for (Site site : sites.getSites()) {
                if (!stalledSites.get(site.index())) {
                    sampler.sendSums(site);
                }
            }
        }
        if (nowSeconds % FLEET_STALL_PERIOD_SECONDS == FLEET_STALL_PERIOD_SECONDS / 2) {
            sites.getSites()
                    .forEach(site -> stallSite(site, (int) field.fleetStall().toSeconds()));
        }
    }

    void finishSecond() {
        sink.finishSecond(this);
    }

    /** Starts a part of the history, {@code elapsedSeconds} after the start of {@code script}. */
    void startHistory(StageScript script, double elapsedSeconds) {
        group.startStageNuisance();
        sites.getSites().forEach(site -> getSimulation(site.index()).scheduleDisturbances(script, elapsedSeconds));
    }

    private void stallSite(Site site, int seconds) {
        int endSeconds = getElapsedSeconds() + seconds;
        if (seconds > 0 && endSeconds > stallEndSeconds[site.index()]) {
            stallEndSeconds[site.index()] = endSeconds;
            setStalled(site, true);
            scheduler.scheduleAction(seconds, () -> setStalled(site, stallEndSeconds[site.index()] > endSeconds));
        }
    }

    private void setStalled(Site site, boolean stalled) {
        if (stalledSites.get(site.index()) != stalled) {
            stalledSites.set(site.index(), stalled);
            for (int robot = site.firstRobot(); robot < site.firstRobot() + site.robotCount(); robot++) {
                delivery.setFlag(robot, ReportDelivery.STALLED, stalled);
            }
        }
    }
}
