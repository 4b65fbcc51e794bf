package dev.koru.gate.design;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.koru.count.history.FleetHistory;
import dev.koru.count.history.HistoryRow;
import dev.koru.gate.proto.GatePlan;
import dev.koru.gate.proto.GateSpec;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.MetricDefinition;
import dev.koru.protocol.wire.Scope;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlannerTest {
    private static final List<GateCohort> COHORTS = IntStream.range(0, 2500)
            .mapToObj(id -> new GateCohort(id, id / 8, "rev-" + id % 3, id == 0 ? "rare" : "task-" + id % 4, 17))
            .toList();

    @Test
    void spendsAtMostTheBudgetOnAllTestsOf32Metrics() {
        GateSpec.Builder spec = GateSpec.newBuilder().addAllMetrics(BuiltInMetrics.ALL);
        IntStream.range(BuiltInMetrics.FIRST_CUSTOM_ID, 32)
                .forEach(id -> spec.addMetrics(MetricDefinition.newBuilder()
                        .setId(id)
                        .setName("metric_" + id)
                        .setKindValue(id % 4)));
        Layout layout = new Layout(Planner.createPlan(spec.build(), COHORTS, FleetHistory.EMPTY, 0));
        ErrorBudget budget = new ErrorBudget(layout);
        double total = Arrays.stream(ErrorBudget.ProbeTier.values())
                .mapToDouble(tier -> IntStream.range(1, 100_000)
                        .mapToDouble(number -> budget.getProbeLevel(tier, number))
                        .sum())
                .sum();
        for (int scope : layout.listPooledScopes()) {
            for (int metric = 0; metric < layout.getMetricCount(); metric++) {
                total += budget.getLookLevel(0, scope, metric)
                        + budget.getLookLevel(1, scope, metric)
                        + budget.getLookLevel(2, scope, metric)
                        + (layout.isDense(metric)
                                ? 0
                                : budget.getCountTestLevel(scope, metric)
                                        + budget.getRateLevel(0, scope, metric)
                                        + budget.getRateLevel(1, scope, metric)
                                        + budget.getRateLevel(2, scope, metric));
            }
        }
        assertThat(total).isBetween(0.0084, 0.0085);
    }

    @Test
    void trimsBadDaysFromTheBaselines() {
        Baselines clean = new Baselines(new Layout(createPlan(age -> 1)));
        Baselines trimmed = new Baselines(new Layout(createPlan(age -> age < 2 ? 10 : 1)));
        assertThat(trimmed.getRate(0, 5)).isCloseTo(clean.getRate(0, 5), withinPercentage(2));
        assertThat(clean.getRate(0, 5) * clean.getDebouncedRatio(0, 5)).isCloseTo(1.0 / 3600, withinPercentage(2));
    }

    @Test
    void forecastsTheLimitsAndWhatIsLeftToTheWatch() {
        Forecast forecast = Forecast.fromPlan(createPlan(age -> 1));
        assertThat(forecast.stages()).map(Forecast.Stage::cohortCount).containsExactly(25, 250, 1250, 2500);
        assertThat(forecast.stages().get(2).limits())
                .contains(new Forecast.Limit(new Forecast.Test(Scope.getDefaultInstance(), "takeover"), 1.2));
        assertThat(forecast.testsLeftToWatch())
                .filteredOn(test -> test.metricName().equals("takeover"))
                .map(test -> test.scope().getName())
                .containsExactly("rare");
        assertThat(forecast.stages().get(0).detections().get(2).expectedDelay())
                .isBetween(Duration.ofSeconds(3), Duration.ofSeconds(10));
    }

    @Test
    void namesTheInvalidFieldOfASpec() {
        GateSpec.Stage half = GateSpec.Stage.newBuilder().setFraction(0.5).build();
        Map.of(
                        "last stage",
                        GateSpec.newBuilder().addStages(half),
                        "wider",
                        GateSpec.newBuilder().addStages(half).addStages(half),
                        "fleet_limit",
                        GateSpec.newBuilder().addStages(half.toBuilder().setFleetLimit(Double.NaN)),
                        "warm_up_millis",
                        GateSpec.newBuilder().setWarmUpMillis(-1))
                .forEach((expectedText, spec) -> assertThatThrownBy(
                                () -> Planner.createPlan(spec.build(), COHORTS, FleetHistory.EMPTY, 0))
                        .isInstanceOf(IllegalArgumentException.class)
                        .hasMessageContaining(expectedText));
    }

    private static GatePlan createPlan(IntUnaryOperator dailyFactors) {
        List<HistoryRow> rows = COHORTS.stream()
                .flatMap(cohort -> IntStream.range(0, 7)
                        .mapToObj(age -> new HistoryRow(
                                cohort.id(),
                                -age * FleetHistory.DAY_MILLIS,
                                17 * 86_400,
                                17L * 24 * dailyFactors.applyAsInt(age),
                                0,
                                0,
                                0,
                                0,
                                0)))
                .toList();
        return Planner.createPlan(GateSpec.getDefaultInstance(), COHORTS, FleetHistory.fromRows(rows), 0);
    }
}
