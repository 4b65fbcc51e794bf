package dev.koru.simulator.evaluation;

import dev.koru.gate.offline.OfflineGate;
import dev.koru.gate.site.SiteDetector;
import dev.koru.simulator.fleet.FleetLayout;
import dev.koru.simulator.fleet.FleetLayout.Site;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.fleet.ReportFeed;
import dev.koru.simulator.fleet.SiteNetworkListener;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Stands in for the site nodes of a trial: while a site has no uplink, the production {@link SiteDetector} can hold its robots. */
final class VirtualSiteNodes implements SiteNetworkListener {
    /** The time in which robots notice an outage that closes no connection, and tell the node. */
    private static final int NOTICE_SECONDS = 6;

    private final FleetModel model;
    private final FleetLayout layout;
    private final OfflineGate gate;
    private final ReportFeed feed;
    private final CostTracker costs;
    private final Consumer<String> log;

    // All by site index.
    private final int[] outageCounts;
    private final int[] outageStartSeconds;
    private final @Nullable SiteDetector[] detectors;
    private final BitSet changedSites = new BitSet();
    private final BitSet heldSites = new BitSet();

    VirtualSiteNodes(FleetModel model, OfflineGate gate, ReportFeed feed, CostTracker costs, Consumer<String> log) {
        this.model = model;
        this.gate = gate;
        this.feed = feed;
        this.costs = costs;
        this.log = log;
        layout = model.getLayout();
        outageCounts = new int[layout.getSites().size()];
        outageStartSeconds = new int[outageCounts.length];
        detectors = new SiteDetector[outageCounts.length];
    }

    @Override
    public void onUplinkOutage(int siteIndex, boolean started) {
        outageStartSeconds[siteIndex] =
                outageCounts[siteIndex] == 0 ? feed.getElapsedSeconds() : outageStartSeconds[siteIndex];
        outageCounts[siteIndex] += started ? 1 : -1;
        changedSites.set(siteIndex);
    }

    @Override
    public void onRobotState(int robot, boolean reportsOnCandidate, boolean working) {
        SiteDetector detector = findDetector(robot);
        if (detector != null) {
            detector.setRobotState(robot - getSite(robot).firstRobot(), reportsOnCandidate, working);
        }
    }

    @Override
    public void onCandidateIncident(int robot, int metric) {
        SiteDetector detector = findDetector(robot);
        if (detector != null) {
            detector.addEvent(robot - getSite(robot).firstRobot(), GateInputs.getMetricId(model.getMetrics(), metric));
        }
    }

    /** Must be called after each second of the feed. */
    void finishSecond() {
        for (int index = changedSites.nextSetBit(0); index >= 0; index = changedSites.nextSetBit(index + 1)) {
            Site site = layout.getSites().get(index);
            SiteDetector detector = detectors[index];
            if (outageCounts[index] == 0) {
                detectors[index] = null;
                changedSites.clear(index);
                releaseHold(site);
            } else if (detector != null) {
                detector.advanceTime(feed.getTimeMillis());
                detector.detectHarm(false).ifPresent(harm -> placeHold(site, harm));
            } else if (feed.getElapsedSeconds() == outageStartSeconds[index] + NOTICE_SECONDS
                    && !heldSites.get(index)) {
                startDetector(site);
            }
        }
    }

    private void startDetector(Site site) {
        gate.describeSite(site.index()).ifPresent(baselines -> {
            costs.recordOutage();
            detectors[site.index()] = new SiteDetector(
                    baselines, GateInputs.describeCohorts(List.of(site), site.firstRobot()), feed.getTimeMillis());
            IntStream.range(site.firstRobot(), site.firstRobot() + site.robotCount())
                    .forEach(feed::describeRobot);
        });
    }

    private void placeHold(Site site, SiteDetector.Harm harm) {
        log.accept("the node of " + site.name() + " holds the candidate for " + harm.metricName());
        costs.recordHold();
        detectors[site.index()] = null;
        heldSites.set(site.index());
        site.cohorts().forEach(cohort -> feed.setHeld(cohort, true));
    }

    private void releaseHold(Site site) {
        if (heldSites.get(site.index())) {
            heldSites.clear(site.index());
            site.cohorts().forEach(cohort -> feed.setHeld(cohort, false));
        }
    }

    private @Nullable SiteDetector findDetector(int robot) {
        SiteDetector detector = detectors[getSite(robot).index()];
        if (detector != null) {
            detector.advanceTime(feed.getTimeMillis());
        }
        return detector;
    }

    private Site getSite(int robot) {
        return layout.getSites().get(layout.getCohortOfRobot(robot).siteIndex());
    }
}
