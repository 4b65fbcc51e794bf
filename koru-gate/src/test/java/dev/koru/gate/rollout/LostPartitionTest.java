package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.COHORTS_PER_SITE;
import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.FleetCounts;
import dev.koru.count.proto.CountUpdate;
import dev.koru.gate.proto.GateSpec;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.ActivationCounts;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.IncidentCounter;
import dev.koru.protocol.wire.RobotCounters;
import dev.koru.protocol.wire.RobotGauges;
import dev.koru.protocol.wire.Scope;
import java.time.Duration;
import java.util.Set;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

class LostPartitionTest {
    private static final int LIVE_COHORT_COUNT = 4 * COHORTS_PER_SITE;

    private final SimulatedFleet fleet = new SimulatedFleet(30, 1);
    private final FleetCounts counts = new FleetCounts();

    /** The three pilot sites have no controls of their own, so the fleet's level predicts their rates. */
    @Test
    void rollsBackNoPilotWhileMostControlsAreUnpublished() {
        fleet.importHistory(age -> 1);
        fleet.start(createSpec(0.5)
                .addStages(
                        0,
                        GateSpec.Stage.newBuilder()
                                .setFraction(0.01)
                                .addPilotSiteIds(0)
                                .addPilotSiteIds(1)
                                .addPilotSiteIds(2)));
        fleet.gate.setAdvanceAllowed(false);
        publishCounts(0, id -> id < LIVE_COHORT_COUNT);
        publishCounts(1, id -> id >= LIVE_COHORT_COUNT);
        try (Gate gate = new Gate(fleet.gate.getPlan(), counts, fleet.nowMillis)) {
            gate.restore(fleet.gate.getSaved(), fleet.nowMillis);
            for (int second = 0; second < 1800; second++) {
                fleet.runFor(Duration.ofSeconds(1));
                publishCounts(0, id -> id < LIVE_COHORT_COUNT);
                gate.observe(fleet.nowMillis);
                assertThat(gate.listRollbacks(0)).isEmpty();
            }
        }
    }

    @Test
    void evidenceHasTheProvisionalCountsOfAPartitionThatNeverPublished() {
        fleet.importHistory(age -> 1);
        fleet.start(createSpec(0.5));
        int canaryId = fleet.listCandidateCohortIds().get(0);
        try (Gate gate = new Gate(fleet.gate.getPlan(), counts, fleet.nowMillis)) {
            gate.restore(fleet.gate.getSaved(), fleet.nowMillis);
            counts.setGatewayGauges(
                    "gateway",
                    RobotGauges.newBuilder()
                            .addModelIds(SimulatedFleet.CANDIDATE_MODEL_ID)
                            .addCohortIds(canaryId)
                            .addModelIndexes(0)
                            .addReportingCounts(10)
                            .addWorkingCounts(10)
                            .build());
            counts.setDelayedPartitions(Set.of(0), cohortId -> true);
            gate.observe(fleet.nowMillis + 2000);
            counts.addCounters(
                    RobotCounters.newBuilder()
                            .setCohortId(canaryId)
                            .setModelId(SimulatedFleet.CANDIDATE_MODEL_ID)
                            .setCounts(ActivationCounts.newBuilder()
                                    .setFirstReportSequence(1)
                                    .setReportCount(1)
                                    .addCounters(IncidentCounter.newBuilder()
                                            .setMetricId(BuiltInMetrics.TAKEOVER)
                                            .setRawCount(3)
                                            .setDebouncedCount(1)
                                            .setAddedRawCount(3)
                                            .setAddedDebouncedCount(1)))
                            .build(),
                    0);

            Evidence row = gate.explain(fleet.nowMillis + 2000, fleet.gate.getConditions()).evidence().stream()
                    .filter(evidence -> evidence.getScope().getKind() == Scope.Kind.KIND_FLEET
                            && evidence.getMetricId() == BuiltInMetrics.TAKEOVER)
                    .findFirst()
                    .orElseThrow();

            assertThat(row.getCanary().getEventCount()).isEqualTo(1);
            assertThat(row.getCanary().getRawEventCount()).isEqualTo(3);
            assertThat(row.getCanary().getWorkingSeconds()).isEqualTo(20);
        }
    }

    private void publishCounts(int partitionId, IntPredicate cohortIds) {
        CountUpdate update = fleet.gate.getSummaries().createUpdate(0);
        counts.applyUpdate(
                partitionId,
                update.toBuilder()
                        .clearCohorts()
                        .addAllCohorts(update.getCohortsList().stream()
                                .filter(row -> cohortIds.test(row.getCohortId()))
                                .toList())
                        .build(),
                fleet.nowMillis);
    }
}
