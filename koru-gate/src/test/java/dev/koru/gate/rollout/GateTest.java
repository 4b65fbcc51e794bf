package dev.koru.gate.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.koru.count.CountedCohort;
import dev.koru.count.EventCounter;
import dev.koru.count.FleetCounts;
import dev.koru.count.history.FleetHistory;
import dev.koru.gate.design.GateCohort;
import dev.koru.gate.design.Planner;
import dev.koru.gate.proto.GatePlan;
import dev.koru.gate.state.Conditions;
import dev.koru.gate.state.SavedRollout;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Two replicas of one gate, on 200 cohorts of 10 robots. */
class GateTest {
    private static final Conditions CONDITIONS = new Conditions(0, true, false, false, Set.of());
    private static final int COHORT_COUNT = 200;

    private final FleetCounts counts = new FleetCounts();
    private final EventCounter events = new EventCounter(counts);
    private final Map<String, ByteString> records = new HashMap<>();
    private final BitSet canaries = new BitSet();
    private final Gate leader;
    private final Gate follower;
    private long stepCount;

    GateTest() {
        events.configure(IntStream.range(0, COHORT_COUNT)
                .mapToObj(id -> new CountedCohort(
                        id, 1, IntStream.range(10 * id, 10 * id + 10).boxed().toList()))
                .toList());
        GatePlan plan = Planner.createPlan(
                SimulatedFleet.createSpec(0.05).build(),
                IntStream.range(0, COHORT_COUNT)
                        .mapToObj(id -> new GateCohort(id, id / 8, "a", "pick", 10))
                        .toList(),
                FleetHistory.EMPTY,
                1);
        leader = new Gate(plan, counts, 0);
        follower = new Gate(plan, counts, 0);
        saveStep(leader.forceAdvance(0, CONDITIONS, 1));
        IntStream.range(0, 10 * COHORT_COUNT)
                .forEach(robotId -> events.setRobotState(
                        robotId,
                        true,
                        canaries.get(robotId / 10) ? SimulatedFleet.CANDIDATE_MODEL_ID : SimulatedFleet.OLD_MODEL_ID));
    }

    @Test
    void aNewLeaderActsOnEvidenceThatCrossedDuringTheElection() {
        saveStep(leader.decide(1000, CONDITIONS, 2).orElseThrow());
        canaries.stream()
                .forEach(id ->
                        events.addIncident(10 * id, BuiltInMetrics.TAKEOVER, SimulatedFleet.CANDIDATE_MODEL_ID, 0));
        LongStream.rangeClosed(2, 30).forEach(second -> follower.observe(1000 * second));
        assertThat(follower.listRollbacks(0)).hasSize(1);
        assertThat(follower.decide(30_010, CONDITIONS, 3)
                        .orElseThrow()
                        .getRollbacks(0)
                        .getEvidence()
                        .getRule())
                .isEqualTo(Evidence.Rule.RULE_LOOK);
    }

    @Test
    void repeatsAStepThatWasNotSaved() {
        Set<String> keys =
                leader.decide(1000, CONDITIONS, 2).orElseThrow().getRecordsMap().keySet();
        assertThat(leader.decide(1050, CONDITIONS, 3)).isEmpty();
        restoreGates();
        assertThat(leader.decide(1100, CONDITIONS, 4).orElseThrow().getRecordsMap())
                .containsOnlyKeys(keys);
    }

    @Test
    void isUnchangedByAnAdvanceThatWasNotSaved() {
        saveStep(leader.decide(1000, CONDITIONS, 2).orElseThrow());
        assertThat(leader.forceAdvance(1000, CONDITIONS, 3).getAdvance().getAddedCohortIdsList())
                .hasSize(190);
        assertThat(leader.decide(1000, CONDITIONS, 4)).isEmpty();
        assertThat(leader.explain(1000, CONDITIONS)).isEqualTo(follower.explain(1000, CONDITIONS));
    }

    private void saveStep(GateStep step) {
        assertThat(step.getExpectedStepCount()).isEqualTo(stepCount);
        stepCount++;
        records.putAll(step.getRecordsMap());
        step.getAdvance().getAddedCohortIdsList().forEach(canaries::set);
        restoreGates();
    }

    private void restoreGates() {
        SavedRollout saved =
                new SavedRollout(stepCount, Map.copyOf(records), 0, canaries, false, new BitSet(), new BitSet());
        leader.restore(saved, counts.getTimeMillis());
        follower.restore(saved, counts.getTimeMillis());
    }
}
