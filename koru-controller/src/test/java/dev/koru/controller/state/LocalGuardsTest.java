package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.json.Json;
import dev.koru.api.rollout.GuardSpec;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.controller.proto.ChangeAccess;
import dev.koru.controller.proto.StoredGuard;
import dev.koru.controller.proto.StoredPolicy;
import dev.koru.controller.proto.StoredSpec;
import dev.koru.count.history.FleetHistory;
import dev.koru.count.proto.CohortDay;
import dev.koru.gate.proto.GatePlan;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.LocalGuard;
import dev.koru.protocol.wire.MetricDefinition;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LocalGuardsTest {
    private static final StoredGuard STUCK = StoredGuard.newBuilder()
            .setMetric("stuck")
            .setCount(3)
            .setWindowSeconds(60)
            .build();

    private StateFixture fixture = new StateFixture();

    @Test
    void defaultsCountFailuresAndCriticalEventsUntilTheWatchEnds() {
        promoteModel(spec -> spec.addCriticalEvents(
                StoredSpec.CriticalEvent.newBuilder().setMetric("safety_stop").setCount(5)));
        assertThat(formatGuards()).containsExactly("crash 2 600", "safety_stop 20 2400");

        fixture.applyStep("release", step -> step.setEndWatch(true));
        assertThat(formatGuards()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "collision_count, 0, 0, 20, 14",
        "collision_count, 1, 1, 4, 10",
        "collision_count, 1000, 1000, 11, 10",
        "collision_count, 1000, 250, 16, 10",
        "crash, 0, 0, 2, 0",
        "crash, 1000, 1000, 3, 0"
    })
    void defaultFollowsTheRateAndTheRepeatsOfTheHistory(
            String metric, long eventCount, long distinctCount, int expectedCount, int expectedFloodEventCount) {
        CohortDay day = CohortDay.newBuilder()
                .setWorkingSeconds(40_000f * 86_400)
                .addEventCounts(eventCount)
                .addDistinctCounts(distinctCount)
                .build();

        LocalGuard guard = DefaultGuards.fitGuard(
                MetricDefinition.newBuilder().setName(metric).build(),
                List.of(GatePlan.Cohort.newBuilder().setRobotCount(40_000).build()),
                new FleetHistory(Map.of(0, List.of(day))));

        assertThat(List.of(guard.getCount(), guard.getFloodEventCount()))
                .containsExactly(expectedCount, expectedFloodEventCount);
    }

    @Test
    void specReplacesTheDefaultsButNotThePolicy() {
        promoteModel(spec -> spec.setLocalGuards(StoredSpec.Guards.getDefaultInstance()));
        assertThat(formatGuards()).isEmpty();

        fixture.applyCommand(command -> command.setChangeAccess(
                ChangeAccess.newBuilder().setPolicy(StoredPolicy.newBuilder().addLocalGuards(STUCK))));
        assertThat(formatGuards()).containsExactly("stuck 3 60");
    }

    @Test
    void previousFeatureLevelHasNoGuards() {
        fixture = new StateFixture(FeatureLevels.SIXTH);
        promoteModel(spec -> spec);

        assertThat(formatGuards()).isEmpty();
        assertThatThrownBy(() -> LocalGuards.checkGuards(fixture.getState(), List.of()))
                .hasMessageContaining("needs feature level 7");
    }

    @Test
    void storedSpecTellsAnEmptyListFromAnAbsentOne() {
        RolloutSpec absent = RolloutSpec.of("release", "v2", List.of(), null);

        for (RolloutSpec spec : List.of(
                absent,
                absent.withLocalGuards(List.of()),
                absent.withLocalGuards(List.of(new GuardSpec("stuck", 3, 60))))) {
            assertThat(StoredDocuments.readDocument(
                            StoredDocuments.writeDocument(spec, StoredSpec.newBuilder())
                                    .build(),
                            RolloutSpec.class))
                    .isEqualTo(spec);
        }
        // A server of the previous release refuses the field.
        assertThat(new String(Json.encode(absent), StandardCharsets.UTF_8)).doesNotContain("local_guards");
    }

    @ParameterizedTest
    @CsvSource({
        "colision, 2, 600, colision",
        "throughput, 2, 600, expected incidents or failures",
        "silence, 2, 600, only the servers observe",
        "stuck, 5, 30, needs window_seconds of at least 40",
        "stuck, 0, 600, count",
        "stuck, 2, 0, window_seconds"
    })
    void badGuardNamesItsCause(String metric, int count, int windowSeconds, String expectedMessage) {
        assertThatThrownBy(() -> LocalGuards.checkGuards(
                        fixture.getState(), List.of(new GuardSpec(metric, count, windowSeconds))))
                .hasMessageContaining(expectedMessage);
    }

    private void promoteModel(UnaryOperator<StoredSpec.Builder> spec) {
        fixture.promoteWatchedModel("release", "v2", spec);
    }

    private List<String> formatGuards() {
        return fixture.getDesiredState(0).getLocalGuardsList().stream()
                .map(guard -> guard.getMetric() + " " + guard.getCount() + " " + guard.getWindowSeconds())
                .toList();
    }
}
