package dev.koru.simulator.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.koru.simulator.scenario.ScenarioLoader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SiteSimulationTest {
    private static final long HOUR_MILLIS = 3_600_000;
    private static final int ROBOT_COUNT = 200;
    private static final String NO_NUISANCE = "nuisance: {enabled: false}\n";

    private record Event(long timeMillis, int robotIndex, String name) {}

    private static final class RecordedSite implements SiteListener {
        final List<Event> events = new ArrayList<>();
        final SiteSimulation simulation;

        /** Starts stage 1 with the first {@code candidateCount} robots on the candidate. */
        RecordedSite(String yaml, int candidateCount) {
            FleetModel model = FleetModel.create(ScenarioLoader.parse("fleet: {robots: 200, sites: 1}\n" + yaml), 1);
            simulation = model.startSite(0, this);
            IntStream.range(0, candidateCount).forEach(robot -> simulation.setCandidateRunning(robot, true));
            simulation.startStage(model.createStageScript(1, BitSet.valueOf(new long[] {1})));
        }

        List<Event> findEvents(String name) {
            return events.stream().filter(event -> event.name().equals(name)).toList();
        }

        @Override
        public void onIncident(long timeMillis, int robotIndex, int metric) {
            events.add(new Event(
                    timeMillis,
                    robotIndex,
                    List.of("TAKEOVER", "STUCK", "SAFETY_STOP", "PICK_FAILURE").get(metric)));
        }

        @Override
        public void onWorkingChanged(long timeMillis, int robotIndex, boolean working) {
            events.add(new Event(timeMillis, robotIndex, working ? "WORKING" : "IDLE"));
        }

        @Override
        public void onLinkChanged(long timeMillis, int robotIndex, boolean linkUp) {
            events.add(new Event(timeMillis, robotIndex, linkUp ? "LINK_UP" : "LINK_DOWN"));
        }

        @Override
        public void onFrozenChanged(long timeMillis, int robotIndex, boolean frozen) {
            events.add(new Event(timeMillis, robotIndex, frozen ? "FROZEN" : "UNFROZEN"));
        }

        @Override
        public void onCrash(long timeMillis, int robotIndex, int componentIndex) {
            events.add(new Event(timeMillis, robotIndex, "CRASH"));
        }
    }

    @Test
    void eventsDoNotDependOnStepSize() {
        RecordedSite stepped = new RecordedSite("effects: [{factor: 10, onset: 1h}]", 50);
        RecordedSite jumped = new RecordedSite("effects: [{factor: 10, onset: 1h}]", 50);

        for (long time = 0; time <= 5 * HOUR_MILLIS; time += 100) {
            stepped.simulation.advanceTo(time);
            stepped.simulation.drawSuccessfulPicks(0, 100);
        }
        jumped.simulation.advanceTo(5 * HOUR_MILLIS);

        assertThat(stepped.events)
                .hasSizeGreaterThan(5_000)
                .isEqualTo(jumped.events)
                .isSortedAccordingTo(Comparator.comparingLong(Event::timeMillis));
    }

    @Test
    void appliesAnEffectOnlyToCandidateRobotsAfterItsOnset() {
        RecordedSite site = new RecordedSite(NO_NUISANCE + "effects: [{factor: 10, onset: 50h}]", 100);

        site.simulation.advanceTo(50 * HOUR_MILLIS);
        assertThat(site.findEvents("TAKEOVER").size()).isCloseTo(10_000, withinPercentage(4));
        site.events.clear();
        site.simulation.advanceTo(100 * HOUR_MILLIS);

        assertThat(site.findEvents("TAKEOVER").stream()
                        .filter(event -> event.robotIndex() < 100)
                        .count())
                .isCloseTo(50_000, withinPercentage(2));
        assertThat(site.findEvents("TAKEOVER").stream()
                        .filter(event -> event.robotIndex() >= 100)
                        .count())
                .isCloseTo(5_000, withinPercentage(6));
        assertThat(site.findEvents("STUCK").size()).isCloseTo(10_000, withinPercentage(4));
    }

    @Test
    void movesOnlyAShareOfTheEffectsIncidentsToOtherRobots() {
        RecordedSite site =
                new RecordedSite("nuisance: {enabled: false, interference: 0.5}\neffects: [{factor: 201}]", 1);

        site.simulation.advanceTo(100 * HOUR_MILLIS);

        List<Event> takeovers = site.findEvents("TAKEOVER");
        int ownCount = (int)
                takeovers.stream().filter(event -> event.robotIndex() == 0).count();
        assertThat(ownCount).isCloseTo(100 + 10_000, withinPercentage(4));
        assertThat(takeovers.size() - ownCount).isCloseTo(19_900 + 10_000, withinPercentage(3));
        assertThat(site.simulation.getExcessIncidentCount()).isCloseTo(20_000, withinPercentage(3));
    }

    @Test
    void raisesOneMetricInASingleMetricShock() {
        RecordedSite site = new RecordedSite("""
                nuisance:
                  site_shocks: {per_day: 1, min_factor: 100, max_factor: 100, single_metric_fraction: 1}
                  faulty_robots: {fraction: 0, in_canary_cohort: false}
                """, 0);

        site.simulation.advanceTo(480 * HOUR_MILLIS);

        Map<Long, List<String>> raisedMetricsByMinute = new HashMap<>();
        for (String name : List.of("TAKEOVER", "STUCK", "SAFETY_STOP", "PICK_FAILURE")) {
            site.findEvents(name).stream()
                    .collect(Collectors.groupingBy(event -> event.timeMillis() / 60_000, Collectors.counting()))
                    .forEach((minute, count) -> {
                        if (count > 100) {
                            raisedMetricsByMinute
                                    .computeIfAbsent(minute, key -> new ArrayList<>())
                                    .add(name);
                        }
                    });
        }
        assertThat(raisedMetricsByMinute.values()).hasSizeGreaterThan(50).allMatch(names -> names.size() == 1);
        assertThat(raisedMetricsByMinute.values().stream().distinct()).hasSizeGreaterThan(2);
    }

    @Test
    void endsCurrentAndScheduledEffectsOfACandidate() {
        RecordedSite site =
                new RecordedSite(NO_NUISANCE + "effects: [{factor: 10}, {factor: 10, onset: 2h}]", ROBOT_COUNT);
        site.simulation.advanceTo(HOUR_MILLIS);
        site.events.clear();

        site.simulation.endCandidateEffects();
        site.simulation.advanceTo(51 * HOUR_MILLIS);

        assertThat(site.findEvents("TAKEOVER").size()).isCloseTo(10_000, withinPercentage(4));
    }

    @Test
    void matchesTheExpectedTotalsUnderNuisance() {
        RecordedSite site = new RecordedSite("""
                nuisance:
                  baselines: {cohort_sigma: 0, robot_sigma: 0}
                  drift: {cohort_sigma: 0, hardware_sigma: 0, task_sigma: 0}
                  faulty_robots: {fraction: 0, in_canary_cohort: false}
                """, 0);

        site.simulation.advanceTo(480 * HOUR_MILLIS);

        double robotHours = 480.0 * ROBOT_COUNT;
        double shockFactor = Math.exp(3 * 8.5 / 480);
        double aisleIncidents = 20 * 12 * 2.5 * 6;
        double primaryIncidents = (robotHours * shockFactor + aisleIncidents) * 5 / 6;
        assertThat((double) site.findEvents("TAKEOVER").size()).isCloseTo(primaryIncidents * 1.8, withinPercentage(4));
        assertThat((double) site.findEvents("IDLE").size()).isCloseTo(robotHours, withinPercentage(2));
        assertThat((double) site.findEvents("LINK_DOWN").size())
                .isCloseTo(robotHours * 0.21 + 4 * primaryIncidents * 0.02, withinPercentage(4));
    }

    @Test
    void keepsARobotFrozenUntilItChangesModel() {
        RecordedSite site = new RecordedSite(NO_NUISANCE + "effects: [{kind: freeze, mean_interval: 1s}]", 1);

        site.simulation.advanceTo(10 * HOUR_MILLIS);
        site.simulation.setCandidateRunning(0, false);

        assertThat(site.events)
                .filteredOn(event -> event.robotIndex() == 0)
                .extracting(Event::name)
                .containsExactly("FROZEN", "UNFROZEN");
        assertThat(site.findEvents("FROZEN")).hasSize(1);
    }

    @Test
    void appliesAScriptedOutageWhicheverModelRuns() {
        RecordedSite site = new RecordedSite(
                NO_NUISANCE + "scripted_nuisance: [{kind: outage, max_robots: 30, onset: 10s, duration: 1m}]", 0);

        site.simulation.advanceTo(HOUR_MILLIS);

        assertThat(site.findEvents("LINK_DOWN")).hasSize(30).allMatch(event -> event.timeMillis() == 10_000);
        assertThat(site.findEvents("LINK_UP")).hasSize(30).allMatch(event -> event.timeMillis() == 70_000);
    }

    @Test
    void takesDownAWholeSiteInAnUplinkOutageAndRaisesItsIncidentsMeanwhile() {
        RecordedSite site = new RecordedSite(
                NO_NUISANCE
                        + "scripted_nuisance: [{kind: outage, link: uplink, scope: cohort, factor: 2, duration: 50h}]",
                0);

        site.simulation.advanceTo(100 * HOUR_MILLIS);

        assertThat(site.findEvents("LINK_DOWN")).hasSize(ROBOT_COUNT);
        assertThat(site.findEvents("STUCK").stream()
                        .filter(event -> event.timeMillis() < 50 * HOUR_MILLIS)
                        .count())
                .isCloseTo(20_000, withinPercentage(3));
        assertThat(site.findEvents("STUCK").size()).isCloseTo(30_000, withinPercentage(3));
    }

    @Test
    void rejectsAnUnknownScopeName() {
        assertThatThrownBy(() -> new RecordedSite("effects: [{scope: task, name: weld}]", 0))
                .hasMessageContaining("no task named 'weld'");
    }
}
