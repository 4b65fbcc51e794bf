package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.robot.TimelineQuery;
import dev.koru.simulator.history.ExactTimelines;
import dev.koru.simulator.history.Interval;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OfflineTimelineTest {
    @Test
    void datesTheEndOfALeaseByTheSpooledReports() throws IOException {
        Simulation simulation = new Simulation(1);
        RunningFleet fleet = RunningFleet.start(simulation);
        String digest = fleet.operator().startRollout(false).getDigest();
        simulation.runFor(Duration.ofSeconds(10));
        VirtualRobot canary = fleet.robots().stream()
                .filter(robot -> robot.isRunning(digest))
                .findFirst()
                .orElseThrow();
        canary.getRobot().setLinkUp(false);
        simulation.runFor(Duration.ofSeconds(160));
        assertThat(canary.isRunning(digest)).isFalse();

        canary.getRobot().setLinkUp(true);
        simulation.runFor(Duration.ofSeconds(40));

        TimelineQuery query = new TimelineQuery(canary.getMachine().getName());
        assertThat(ExactTimelines.findMismatches(
                        canary.getRobot().getHistory(),
                        fleet.client()
                                .call(api -> api.robots().getTimeline(query))
                                .changes(),
                        Simulation.START_TIME,
                        new Interval(0, simulation.getTimeMillis())))
                .isEmpty();
    }
}
