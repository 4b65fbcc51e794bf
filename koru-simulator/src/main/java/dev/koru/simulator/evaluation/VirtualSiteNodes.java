package dev.koru.simulator.evaluation;

import dev.koru.gate.offline.OfflineGate;
import dev.koru.gate.site.SiteDetector;
import dev.koru.gate.state.CohortHold;
import dev.koru.protocol.wire.GateStep;
import dev.koru.protocol.wire.Hold;
import dev.koru.simulator.fleet.FleetLayout;
import dev.koru.simulator.fleet.FleetLayout.Site;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.fleet.HarmedIncidents;
import dev.koru.simulator.fleet.ReportFeed;
import dev.koru.simulator.fleet.SiteNetworkListener;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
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
    /** By site index, the holds that its robots will report when the uplink returns. */
    private final Map<Integer, List<CohortHold>> unreportedHolds = new HashMap<>();
    /** By site index, the oracles that have not alarmed in this outage. */
    private final Map<Integer, List<SiteOracle>> oraclesBySite = new HashMap<>();
    /** By cohort id. */
    private final Map<Integer, CohortHold> reportedHolds = new TreeMap<>();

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
                oraclesBySite.remove(index);
                changedSites.clear(index);
                reportHolds(site);
            } else if (detector != null) {
                feed.getSimulation(index).describeHarm().ifPresent(incidents -> runOracles(site, incidents));
                detector.advanceTime(feed.getTimeMillis());
                detector.detectHarm(false).ifPresent(harm -> placeHold(site, harm));
            } else if (feed.getElapsedSeconds() == outageStartSeconds[index] + NOTICE_SECONDS) {
                startDetector(site);
            }
        }
    }

    /** Ends the holds that {@code step} releases. Call it after the step's assignments have reached the feed. */
    void releaseHolds(GateStep step) {
        for (int cohortId : step.getReleasedHoldCohortIdsList()) {
            reportedHolds.remove(cohortId);
            feed.setHeld(layout.getCohorts().get(cohortId), false);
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

    /** The oracles only log. One that has not alarmed by the time of the hold would have needed more incidents. */
    private void runOracles(Site site, HarmedIncidents incidents) {
        oraclesBySite
                .computeIfAbsent(site.index(), absent -> {
                    log.accept("the harm begins at " + site.name() + ", which has " + site.robotCount() + " robots");
                    return new ArrayList<>(List.of(new SiteOracle(1, incidents), new SiteOracle(2, incidents)));
                })
                .removeIf(oracle -> {
                    boolean alarms = oracle.addSecond(incidents);
                    if (alarms) {
                        log.accept("the oracle that tolerates x" + Math.round(oracle.getToleratedRatio())
                                + " alarms after " + Math.round(feed.sumExcessIncidents()) + " excess incidents");
                    }
                    return alarms;
                });
    }

    private void placeHold(Site site, SiteDetector.Harm harm) {
        log.accept("the node of " + site.name() + " holds the candidate for " + harm.metricName() + " after "
                + Math.round(feed.sumExcessIncidents()) + " excess incidents");
        costs.recordHold();
        detectors[site.index()] = null;
        OptionalInt metricId = IntStream.range(0, model.getMetrics().getCount())
                .filter(metric -> model.getMetrics().getMetric(metric).name().equals(harm.metricName()))
                .map(metric -> GateInputs.getMetricId(model.getMetrics(), metric))
                .findFirst();
        unreportedHolds.put(
                site.index(),
                site.cohorts().stream()
                        .filter(cohort -> gate.isOnCandidate(cohort.index()))
                        .map(cohort -> new CohortHold(
                                cohort.index(),
                                cohort.getEndRobot() - cohort.firstRobot(),
                                Hold.Source.SOURCE_SITE_DETECTOR,
                                metricId,
                                harm.flood(),
                                harm.getRoundedRatio()))
                        .toList());
        site.cohorts().stream()
                .filter(cohort -> gate.isOnCandidate(cohort.index()))
                .forEach(cohort -> feed.setHeld(cohort, true));
    }

    private void reportHolds(Site site) {
        List<CohortHold> holds = unreportedHolds.remove(site.index());
        if (holds != null && !gate.hasEnded()) {
            holds.forEach(hold -> reportedHolds.put(hold.cohortId(), hold));
            gate.setHolds(List.copyOf(reportedHolds.values()));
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
