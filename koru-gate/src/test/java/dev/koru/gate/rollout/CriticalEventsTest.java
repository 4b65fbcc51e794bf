package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.CANDIDATE_MODEL_ID;
import static dev.koru.gate.rollout.SimulatedFleet.COLLISION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.CountedCohort;
import dev.koru.count.CriticalMetrics;
import dev.koru.count.FleetCounts;
import dev.koru.count.PartitionCounter;
import dev.koru.gate.proto.GateSpec;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Events that arrive together: from before the rollout (e), from its stages (s) and from its watch (w). */
class CriticalEventsTest {
    private final SimulatedFleet fleet = new SimulatedFleet(2, 1);
    private long startMillis;

    @BeforeEach
    void promoteCandidate() {
        fleet.start(SimulatedFleet.createSpec(1)
                .addCriticalEvents(
                        GateSpec.CriticalEvent.newBuilder().setMetric(COLLISION).setCount(2)));
        startMillis = fleet.nowMillis;
        fleet.runFor(Duration.ofMinutes(1));
        fleet.gate.forceAdvance();
        fleet.runFor(Duration.ofMinutes(2));
    }

    @ParameterizedTest
    @ValueSource(strings = {"sw", "ws", "wsw", "wwws", "es", "se", "ewswe"})
    void countsEachEventByItsOwnTime(String batch) {
        addEvents(fleet.gate.getSummaries(), batch);
        fleet.runFor(Duration.ofSeconds(2));
        fleet.assertNoRollback();

        fleet.gate.failOver();
        addEvents(fleet.gate.getSummaries(), batch);

        assertRollbackAtTwoEvents();
    }

    /** A rebuilt partition counts from 0. A recovered one may have kept the events that the gate has counted. */
    @ParameterizedTest
    @CsvSource({"ww, ss, true", "sw, s, false", "sww, ss, true", "ws, ws, false", "wsw, wsww, false", "ws, wws, true"})
    void readsTheEventsOfANewGenerationFromItsStart(String batch, String newBatch, boolean rollsBack) {
        addEvents(fleet.gate.getSummaries(), batch);
        fleet.runFor(Duration.ofSeconds(2));

        assertThat(countRollbacksAfterRebuild(newBatch)).isEqualTo(rollsBack ? 1 : 0);
    }

    @Test
    void addsTheEventsOfARebuiltPartitionToThoseBeforeTheRebuild() {
        addEvents(fleet.gate.getSummaries(), "ws");
        fleet.runFor(Duration.ofSeconds(2));
        fleet.assertNoRollback();

        // This event is 1 ms later than the counted one.
        assertThat(countRollbacksAfterRebuild("s")).isOne();
    }

    @Test
    void keepsNoTimesForAFloodOfEventsInTheWatch() {
        addEvents(fleet.gate.getSummaries(), ("s" + "w".repeat(20_000)).repeat(2));

        assertThat(countPublishedTimes(0)).isEqualTo(3);
        assertRollbackAtTwoEvents();
    }

    @Test
    void publishesEachTimeOnceAndFreesThemAfterTheWatch() {
        PartitionCounter counter = fleet.gate.getSummaries();
        addEvents(counter, "e".repeat(3000));
        long version = counter.getVersion();
        addEvents(counter, "sw");
        assertThat(countPublishedTimes(version)).isEqualTo(2);
        assertThat(countPublishedTimes(0)).isEqualTo(1004);

        counter.setCriticalMetrics(List.of());

        assertThat(countPublishedTimes(0)).isZero();
    }

    @Test
    void restoresTheTimesFromASnapshot() {
        PartitionCounter counter = fleet.gate.getSummaries();
        addEvents(counter, "wsw");
        PartitionCounter restored =
                PartitionCounter.fromSnapshot(counter.createSnapshot().toByteArray());
        restored.setLateCounting(true);

        addEvents(counter, "wwsww");
        addEvents(restored, "wwsww");

        assertThat(restored.createSnapshot()).isEqualTo(counter.createSnapshot());
    }

    private long countRollbacksAfterRebuild(String newBatch) {
        PartitionCounter rebuilt = new PartitionCounter();
        rebuilt.configure(List.of(new CountedCohort(0, 1, List.of(5))), List.of(COLLISION));
        rebuilt.advanceTime(fleet.nowMillis);
        rebuilt.setCriticalMetrics(List.of(CriticalMetrics.createMetric(COLLISION, 2, CANDIDATE_MODEL_ID, true)));
        addEvents(rebuilt, newBatch);
        FleetCounts counts = new FleetCounts();
        counts.setGeneration(0, 2);
        counts.applyUpdate(0, rebuilt.createUpdate(0), fleet.nowMillis);

        Gate gate = new Gate(fleet.gate.getPlan(), counts, fleet.nowMillis);
        gate.restore(fleet.gate.getSaved(), fleet.nowMillis);
        return gate.decide(fleet.nowMillis, fleet.gate.getConditions(), 1).stream()
                .flatMap(step -> step.getRollbacksList().stream())
                .count();
    }

    private void assertRollbackAtTwoEvents() {
        assertThat(fleet.awaitRollback(Duration.ofSeconds(2))
                        .getEvidence()
                        .getCanary()
                        .getRawEventCount())
                .isEqualTo(2);
    }

    private void addEvents(PartitionCounter counter, String batch) {
        for (int index = 0; index < batch.length(); index++) {
            long offsetMillis = switch (batch.charAt(index)) {
                case 'e' -> -1L - index;
                case 's' -> 60_000L - index;
                default -> 60_001L + index;
            };
            counter.addSummary(5, CANDIDATE_MODEL_ID, startMillis + offsetMillis, 1, 1, 0, 0, 0, 0, 0, 0);
            counter.addCounter(counter.findHandle(COLLISION.getName()), 1);
        }
    }

    private int countPublishedTimes(long sinceVersion) {
        return fleet.gate.getSummaries().createUpdate(sinceVersion).getCohortsList().stream()
                .flatMap(cohort -> cohort.getModelsList().stream())
                .flatMap(model -> model.getIncidentsList().stream())
                .mapToInt(incidents -> incidents.getEventTimesCount())
                .sum();
    }
}
