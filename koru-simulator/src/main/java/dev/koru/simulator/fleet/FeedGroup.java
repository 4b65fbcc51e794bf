package dev.koru.simulator.fleet;

import dev.koru.simulator.fleet.FleetLayout.Site;
import java.util.ArrayList;
import java.util.List;

/** The sites and the clock that the {@link ReportFeed}s of a fleet's components share. Each feed gets every event of a robot. */
final class FeedGroup implements SiteListener {
    final SecondScheduler scheduler = new SecondScheduler();
    final SiteGroup sites;

    /** By component index. */
    private final List<ReportFeed> feeds = new ArrayList<>();

    private final long nominalStageSeconds;
    private VirtualAgents[] agents = new VirtualAgents[0];
    private long nextStageNuisanceSeconds;

    FeedGroup(FleetModel model, List<Site> siteList) {
        sites = new SiteGroup(model, siteList, scheduler);
        nominalStageSeconds = model.getScenario().nuisance().stageDuration().toSeconds();
        nextStageNuisanceSeconds = nominalStageSeconds;
    }

    void addFeed(ReportFeed feed) {
        feeds.add(feed);
    }

    List<ReportFeed> getFeeds() {
        return feeds;
    }

    /** Call it once all feeds are added. */
    void startSites() {
        agents = feeds.stream().map(ReportFeed::getAgents).toArray(VirtualAgents[]::new);
        sites.startSites(agents.length == 1 ? agents[0] : this);
        feeds.forEach(ReportFeed::startRobots);
    }

    void advanceOneSecond() {
        // Switches that take no time were scheduled after the previous second's actions ran.
        scheduler.runDueActions();
        scheduler.startNextSecond();
        feeds.forEach(ReportFeed::startSecond);
        sites.runDueEvents();
        scheduler.runDueActions();
        feeds.forEach(ReportFeed::runPeriodicTasks);
        if (scheduler.getNowSeconds() >= nextStageNuisanceSeconds) {
            startStageNuisance();
        }
        feeds.forEach(ReportFeed::finishSecond);
    }

    /** The once-per-stage nuisance recurs in the history, in long stages and in the watch. */
    void startStageNuisance() {
        sites.getSites()
                .forEach(site -> sites.synchronizeSimulation(site.index()).startStageNuisance(-1));
        postponeStageNuisance();
    }

    void postponeStageNuisance() {
        nextStageNuisanceSeconds = scheduler.getNowSeconds() + nominalStageSeconds;
    }

    @Override
    public void onCrash(long timeMillis, int robotIndex, int componentIndex) {
        agents[componentIndex].onCrash(timeMillis, robotIndex, componentIndex);
    }

    @Override
    public void onHarmStarted(long timeMillis, int robotIndex, int componentIndex) {
        agents[componentIndex].onHarmStarted(timeMillis, robotIndex, componentIndex);
    }

    @Override
    public void onIncident(long timeMillis, int robotIndex, int metricIndex) {
        for (VirtualAgents each : agents) {
            each.onIncident(timeMillis, robotIndex, metricIndex);
        }
    }

    @Override
    public void onWorkingChanged(long timeMillis, int robotIndex, boolean working) {
        for (VirtualAgents each : agents) {
            each.onWorkingChanged(timeMillis, robotIndex, working);
        }
    }

    @Override
    public void onLinkChanged(long timeMillis, int robotIndex, boolean linkUp) {
        for (VirtualAgents each : agents) {
            each.onLinkChanged(timeMillis, robotIndex, linkUp);
        }
    }

    @Override
    public void onFrozenChanged(long timeMillis, int robotIndex, boolean frozen) {
        for (VirtualAgents each : agents) {
            each.onFrozenChanged(timeMillis, robotIndex, frozen);
        }
    }

    @Override
    public void onRestarted(long timeMillis, int robotIndex) {
        for (VirtualAgents each : agents) {
            each.onRestarted(timeMillis, robotIndex);
        }
    }

    @Override
    public void onShutdownChanged(long timeMillis, int robotIndex, boolean shutDown) {
        for (VirtualAgents each : agents) {
            each.onShutdownChanged(timeMillis, robotIndex, shutDown);
        }
    }

    @Override
    public void onUplinkOutage(int siteIndex, boolean started) {
        for (VirtualAgents each : agents) {
            each.onUplinkOutage(siteIndex, started);
        }
    }

    @Override
    public void onDenseFactorsChanged(long timeMillis, int robotIndex) {
        for (VirtualAgents each : agents) {
            each.onDenseFactorsChanged(timeMillis, robotIndex);
        }
    }
}
