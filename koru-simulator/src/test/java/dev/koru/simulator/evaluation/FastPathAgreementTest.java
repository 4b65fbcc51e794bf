package dev.koru.simulator.evaluation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.koru.count.history.FleetHistory;
import dev.koru.count.proto.CohortDay;
import dev.koru.gate.offline.OfflineGate;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.fleet.HealthSink;
import dev.koru.simulator.fleet.ReportFeed;
import dev.koru.simulator.scenario.ScenarioLoader;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the same fleets through the event-driven entry point and through per-second summaries. */
class FastPathAgreementTest {
    private static final int COHORT_COUNT = 50;

    /** Delays cluster at the times of the looks, so the median of a few trials jumps between them. */
    private static final int TRIAL_COUNT = 45;

    private static final String FLEET = """
            fleet: {robots: 500, cohorts: 50}
            metrics:
              - {name: cycle_time, kind: mean, per_robot_hour: 600}
              - {name: latency, kind: share, per_robot_hour: 36000, share: 0.1}
            history: {duration: 1d}
            rollout: {stages: [{percent: 50}, {percent: 100}]}
            evaluation: {warm_up: 6m, last_stage: 1, stage_holds: [10m]}
            """;

    private enum Entry {
        EVENTS,
        SUMMARIES;

        HealthSink createSink(FleetModel model, OfflineGate gate) {
            return this == EVENTS
                    ? new CounterSink(gate.getEvents(), model.getMetrics())
                    : new SummarySink(model, gate.getSummaries());
        }
    }

    private static FleetHistory recordHour(Entry entry) {
        FleetModel model = FleetModel.create(ScenarioLoader.parse(FLEET), 1);
        OfflineGate gate = GateInputs.createGate(model, 0);
        ReportFeed feed = new ReportFeed(model, model.getLayout().getSites(), 0, 10, entry.createSink(model, gate));
        while (feed.getElapsedSeconds() < 3_600) {
            feed.advanceOneSecond();
        }
        return gate.exportHistory();
    }

    private static double sumCohorts(FleetHistory history, ToDoubleFunction<CohortDay> measure) {
        return IntStream.range(0, COHORT_COUNT)
                .mapToDouble(
                        cohort -> measure.applyAsDouble(history.getDays(cohort).get(0)))
                .sum();
    }

    private static EvaluationSummary evaluateEffect(String effect, Entry entry) {
        List<TrialResult> results = new TrialRunner(1, TRIAL_COUNT, 3, () -> {})
                .runTrials(
                        List.of(ScenarioLoader.parse(FLEET + "effects: [{" + effect + "}]")),
                        setup -> new GateTrial(setup, gate -> entry.createSink(setup.model(), gate)).finishTrial())
                .get(0);
        return EvaluationSummary.summarizeTrials(effect, results);
    }

    @Test
    void countsTheSameIncidentsAndWork() {
        FleetHistory actual = recordHour(Entry.EVENTS);
        FleetHistory expected = recordHour(Entry.SUMMARIES);

        for (int cohort = 0; cohort < COHORT_COUNT; cohort++) {
            assertThat(actual.getDays(cohort).get(0).getEventCountsList().subList(0, BuiltInMetrics.SILENCE))
                    .isEqualTo(
                            expected.getDays(cohort).get(0).getEventCountsList().subList(0, BuiltInMetrics.SILENCE));
        }
        List<ToDoubleFunction<CohortDay>> measures =
                List.of(CohortDay::getWorkingSeconds, day -> (double) day.getPickAttemptCount(), day ->
                        (double) day.getDistinctCounts(BuiltInMetrics.TAKEOVER));
        assertThat(measures)
                .allSatisfy(measure -> assertThat(sumCohorts(actual, measure))
                        .isPositive()
                        .isCloseTo(sumCohorts(expected, measure), withinPercentage(1)));
        // A summary's timeout ends one second later, which the shortest gaps do not reach.
        ToDoubleFunction<CohortDay> silences = day -> (double) day.getEventCounts(BuiltInMetrics.SILENCE);
        assertThat(sumCohorts(actual, silences)).isCloseTo(sumCohorts(expected, silences), withinPercentage(10));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            factor: 10                               | 2
            kind: freeze                             | 2
            metrics: [throughput], factor: 0.5       | 10
            metrics: [cycle_time], factor: 1.5       | 10
            metrics: [latency], factor: 5            | 10
            """)
    void rollsBackAfterTheSameDelay(String effect, double toleranceSeconds) {
        EvaluationSummary actual = evaluateEffect(effect, Entry.EVENTS);
        EvaluationSummary expected = evaluateEffect(effect, Entry.SUMMARIES);

        assertThat(actual.rollbackCount()).isEqualTo(expected.rollbackCount()).isEqualTo(TRIAL_COUNT);
        assertThat(actual.detectionP50Seconds())
                .isCloseTo(Objects.requireNonNull(expected.detectionP50Seconds()), within(toleranceSeconds));
    }

    @Test
    void keepsAGoodModel() {
        assertThat(Entry.values())
                .allMatch(entry -> evaluateEffect("factor: 1", entry).rollbackCount() == 0);
    }
}
