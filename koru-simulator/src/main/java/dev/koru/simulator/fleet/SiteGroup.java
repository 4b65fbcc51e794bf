package dev.koru.simulator.fleet;

import dev.koru.simulator.fleet.FleetLayout.Site;
import java.util.List;

/** Sites on one clock. A site costs time only in the seconds in which it has an event. Not thread-safe. */
final class SiteGroup {
    private final FleetModel model;
    private final List<Site> sites;
    private final SecondScheduler clock;
    private final SiteSimulation[] simulations;
    private final double[] nextEventSeconds;
    private final int[] offsetBySiteIndex;
    private final int[] dueOffsets;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private double prefetchedSum;

    SiteGroup(FleetModel model, List<Site> sites, SecondScheduler clock) {
        this.model = model;
        this.sites = sites;
        this.clock = clock;
        simulations = new SiteSimulation[sites.size()];
        nextEventSeconds = new double[sites.size()];
        dueOffsets = new int[sites.size()];
        offsetBySiteIndex = new int[model.getLayout().getSites().size()];
    }

    /** Must be called once, before the methods that use the simulations. */
    void startSites(SiteListener listener) {
        for (int offset = 0; offset < simulations.length; offset++) {
            offsetBySiteIndex[sites.get(offset).index()] = offset;
            simulations[offset] = model.startSite(sites.get(offset).index(), listener);
        }
    }

    List<Site> getSites() {
        return sites;
    }

    void runDueEvents() {
        double nowSeconds = clock.getNowSeconds();
        int dueCount = 0;
        for (int offset = 0; offset < simulations.length; offset++) {
            dueOffsets[dueCount] = offset;
            dueCount += nextEventSeconds[offset] <= nowSeconds ? 1 : 0;
        }
        for (int index = 0; index < dueCount; index++) {
            prefetchedSum += simulations[dueOffsets[index]].prefetchState();
        }
        for (int index = 0; index < dueCount; index++) {
            nextEventSeconds[dueOffsets[index]] = simulations[dueOffsets[index]].runEvents(nowSeconds);
        }
    }

    /** Returns a site's simulation for reading. Its clock can lag. */
    SiteSimulation getSimulation(int siteIndex) {
        return simulations[offsetBySiteIndex[siteIndex]];
    }

    /** Returns a site's simulation at the current time, for a change. Must not be called from its listener. */
    SiteSimulation synchronizeSimulation(int siteIndex) {
        int offset = offsetBySiteIndex[siteIndex];
        simulations[offset].runEvents(clock.getNowSeconds());
        nextEventSeconds[offset] = 0;
        return simulations[offset];
    }
}
