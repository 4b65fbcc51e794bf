package dev.koru.simulator.evaluation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.fencing.GuardWindow;
import dev.koru.controller.state.DefaultGuards;
import dev.koru.count.history.FleetHistory;
import dev.koru.gate.proto.GatePlan;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.LocalGuard;
import dev.koru.simulator.fleet.FleetLayout.Site;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.fleet.SiteListener;
import dev.koru.simulator.fleet.SiteSimulation;
import dev.koru.simulator.fleet.StageScript;
import dev.koru.simulator.scenario.MetricTable;
import dev.koru.simulator.scenario.ScenarioLoader;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Fits the default guard to a simulated history, and runs it on each robot through a week of a good model, with all of the simulator's
 * nuisance. The system properties {@code robotCount}, {@code history} and {@code seed} give the table in docs/holds.md.
 */
class DefaultGuardTest {
    private static final int ROBOT_COUNT = Integer.getInteger("robotCount", 3000);
    private static final HealthReport SAFETY_STOP = new HealthReport(1000, true, 0, 1, 0, 0, 0);

    @ParameterizedTest
    @CsvSource({"0.00001, 0", "0.001, 0", "0.005, 0", "0.05, 0", "0.005, 0.01", "0.001, 1", "0.05, 1"})
    void holdsAtMostOneRobotInAThousandInAWeek(double hourlyRate, double dailyObstructionCount) {
        FleetModel fleet = FleetModel.create(
                ScenarioLoader.parse("""
                        fleet: {robots: %d}
                        rates: {per_robot_hour: 0.01, by_metric: {safety_stop: %f}}
                        nuisance: {blocked_aisles: {per_day: %f}}
                        history: {duration: %s}
                        """.formatted(
                                ROBOT_COUNT, hourlyRate, dailyObstructionCount, System.getProperty("history", "1d"))),
                Long.getLong("seed", 1));

        for (FleetHistory history : List.of(Histories.createHistory(fleet), FleetHistory.EMPTY)) {
            LocalGuard guard = DefaultGuards.fitGuard(
                    BuiltInMetrics.ALL.get(BuiltInMetrics.SAFETY_STOP), describeCohorts(fleet), history);
            int heldCount = countHeldRobots(fleet.deriveTrial(0), guard);

            System.out.printf(
                    "rate %s, obstructions %s, history %b: %d incidents or %d events held %d of %d robots%n",
                    hourlyRate,
                    dailyObstructionCount,
                    history.getCohortCount() > 0,
                    guard.getCount(),
                    guard.getFloodEventCount(),
                    heldCount,
                    ROBOT_COUNT);
            assertThat(heldCount).isLessThanOrEqualTo(ROBOT_COUNT / 1000);
        }
    }

    private static List<GatePlan.Cohort> describeCohorts(FleetModel fleet) {
        return fleet.getLayout().getCohorts().stream()
                .map(cohort -> GatePlan.Cohort.newBuilder()
                        .setId(cohort.index())
                        .setRobotCount(cohort.robotCount())
                        .build())
                .toList();
    }

    private static int countHeldRobots(FleetModel run, LocalGuard guard) {
        GuardListener listener = new GuardListener(guard);
        BitSet canaries = new BitSet();
        canaries.set(0, run.getLayout().getCohorts().size());
        StageScript script = run.createStageScript(1, canaries);
        for (Site site : run.getLayout().getSites()) {
            SiteSimulation simulation = run.startSite(site.index(), listener);
            simulation.startStage(script);
            simulation.advanceTo(Duration.ofDays(7).toMillis());
        }
        return listener.heldRobots.cardinality();
    }

    private static final class GuardListener implements SiteListener {
        private final LocalGuard guard;
        private final Map<Integer, GuardWindow> windowsByRobot = new HashMap<>();
        private final BitSet heldRobots = new BitSet();

        GuardListener(LocalGuard guard) {
            this.guard = guard;
        }

        @Override
        public void onIncident(long timeMillis, int robotIndex, int metricIndex) {
            if (metricIndex == MetricTable.SAFETY_STOP
                    && windowsByRobot
                            .computeIfAbsent(robotIndex, absent -> new GuardWindow(guard))
                            .addReport(SAFETY_STOP, timeMillis)) {
                heldRobots.set(robotIndex);
            }
        }

        @Override
        public void onWorkingChanged(long timeMillis, int robotIndex, boolean working) {}

        @Override
        public void onLinkChanged(long timeMillis, int robotIndex, boolean linkUp) {}

        @Override
        public void onFrozenChanged(long timeMillis, int robotIndex, boolean frozen) {}

        @Override
        public void onCrash(long timeMillis, int robotIndex, int componentIndex) {}
    }
}
