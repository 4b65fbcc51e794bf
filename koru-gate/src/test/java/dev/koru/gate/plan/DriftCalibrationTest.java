package dev.koru.gate.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.koru.gate.Metric;
import dev.koru.gate.TestFleet;
import dev.koru.gate.history.FleetHistory;
import dev.koru.gate.proto.Calibration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DriftCalibrationTest {
    private static final TestFleet FLEET = new TestFleet(100, 8, 1);
    private static final double BASELINE_INFLATION = Math.sqrt(8 / 7.0);

    private final Random random = new Random(1);

    @Test
    void cohortDriftIsRecoveredAndIsNotTakenForClassDrift() {
        Calibration calibration =
                calibrate(FLEET.createHistory((cohort, day) -> drawCount(0.25 * random.nextGaussian())));

        assertThat(calibration.getCohortDrift()).isCloseTo(0.25 * BASELINE_INFLATION, within(0.015));
        assertThat(calibration.getWithinClassDrift()).isCloseTo(0.25 * BASELINE_INFLATION, within(0.015));
        assertThat(calibration.getClassDrift()).isCloseTo(0.05 * BASELINE_INFLATION, within(0.001));
    }

    @Test
    void driftThatATaskSharesIsRecovered() {
        double[] logRatios = {0.2, -0.2, 0.2, -0.2, 0.2, -0.2, 0};

        Calibration calibration = calibrate(
                FLEET.createHistory((cohort, day) -> drawCount(cohort.task().equals("pick") ? logRatios[day] : 0)));

        // The tasks differ by 0.2, and the hardware revisions not at all.
        assertThat(calibration.getClassDrift()).isCloseTo(0.2 / Math.sqrt(2) * BASELINE_INFLATION, within(0.015));
    }

    @Test
    void driftThatATaskSharesIsNotDriftWithinIt() {
        Calibration calibration = calibrate(
                FLEET.createHistory((cohort, day) -> drawCount(cohort.task().equals("pick") ? day % 2 * 0.8 : 0)));

        assertThat(calibration.getCohortDrift()).isGreaterThan(0.2);
        assertThat(calibration.getWithinClassDrift()).isCloseTo(0.1 * BASELINE_INFLATION, within(0.001));
    }

    @Test
    void changesThatAWholeSiteSharesAreNoDrift() {
        Calibration calibration =
                calibrate(FLEET.createHistory((cohort, day) -> drawCount((cohort.siteId() + day) % 3 - 1)));

        assertThat(calibration.getCohortDrift()).isCloseTo(0.12 * BASELINE_INFLATION, within(0.001));
    }

    private double drawCount(double logRatio) {
        double mean = 100 * Math.exp(logRatio);
        return Math.max(0, mean + Math.sqrt(mean) * random.nextGaussian());
    }

    private static Calibration calibrate(FleetHistory history) {
        return GatePlanner.createPlan(FLEET.listCohorts(), history, StageSpec.DEFAULTS, false, 1)
                .getCalibration(Metric.TAKEOVER);
    }
}
