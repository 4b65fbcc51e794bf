package dev.koru.simulator.deterministic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.koru.api.robot.RobotTimeline.ModelStart;
import dev.koru.api.robot.TimelineQuery;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The agent's own record dates what a robot ran without a connection. */
class OfflineTimelineTest extends LargeFleetFixture {
    private final VirtualModel model = startHeldRollout(List.of());
    private final List<VirtualRobot> canaries = fleet.listRobots().stream()
            .filter(robot -> robot.isRunning(model.getDigest()))
            .limit(2)
            .toList();

    OfflineTimelineTest() throws IOException {}

    @Test
    void changeKeepsItsTimeAlthoughTheWallClockStepsAcrossAReboot() {
        canaries.forEach(canary -> canary.getRobot().setLinkUp(false));
        simulation.runUntil(() -> !canaries.get(0).isRunning(model.getDigest()), Duration.ofMinutes(3));
        Instant leaseEndTime = getTime();
        simulation.runFor(Duration.ofMinutes(2));

        for (int index = 0; index < canaries.size(); index++) {
            VirtualRobot canary = canaries.get(index);
            canary.crash(true);
            canary.getMachine().reboot();
            canary.getMachine().setWallClockOffset(Duration.ofSeconds(index == 0 ? 60 : -60));
            restartRobot(canary);
        }
        simulation.runFor(Duration.ofMinutes(1));

        assertThat(canaries)
                .allSatisfy(canary ->
                        assertThat(findEndOfCandidate(canary)).isCloseTo(leaseEndTime, within(5, ChronoUnit.SECONDS)));
    }

    @Test
    void candidateLastsUntilItsAgentEndsAlthoughItsReportsAreLost() throws IOException {
        VirtualRobot canary = canaries.get(0);
        canary.getRobot().setLinkUp(false);
        simulation.runFor(Duration.ofSeconds(60));
        canary.crash(true);
        Instant crashTime = getTime();
        canary.getMachine().getDisk().getRoot().delete("spool");
        simulation.runFor(Duration.ofSeconds(60));

        restartRobot(canary);
        simulation.runFor(Duration.ofSeconds(30));

        assertThat(findEndOfCandidate(canary)).isCloseTo(crashTime, within(6, ChronoUnit.SECONDS));
    }

    private static void restartRobot(VirtualRobot robot) {
        robot.start();
        robot.getRobot().setLinkUp(true);
    }

    private Instant getTime() {
        return Simulation.START_TIME.plusMillis(simulation.getTimeMillis());
    }

    private Instant findEndOfCandidate(VirtualRobot robot) {
        return client
                .call(api -> api.robots()
                        .getTimeline(new TimelineQuery(robot.getMachine().getName())))
                .changes()
                .stream()
                .dropWhile(change -> !model.getDigest().equals(change.digest()))
                .filter(change -> !model.getDigest().equals(change.digest()))
                .map(ModelStart::time)
                .findFirst()
                .orElseThrow();
    }
}
