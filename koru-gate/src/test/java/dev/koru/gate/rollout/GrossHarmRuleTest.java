package dev.koru.gate.rollout;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.FleetCounts;
import dev.koru.count.PartitionCounter;
import dev.koru.count.proto.CountUpdate;
import dev.koru.protocol.wire.Evidence;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A promoted model on 1,440 robots, which usually have 0.4 takeovers a second. Their evidence arrives in bursts. */
class GrossHarmRuleTest {
    private static final int SITE_COUNT = 20;
    private static final int ROBOT_COUNT =
            SITE_COUNT * SimulatedFleet.COHORTS_PER_SITE * SimulatedFleet.ROBOTS_PER_COHORT;

    enum Delay {
        /** A congested connection skips updates. */
        SKIPPED_UPDATES,
        /** Updates wait for a paused controller. */
        QUEUED_UPDATES,
        /** Summaries wait at the gateways, and updates continue. */
        QUEUED_SUMMARIES,
        /** Summaries wait and no update is sent, as in an election. */
        LEADERLESS_PARTITION
    }

    private final FleetCounts counts = new FleetCounts();
    private final PartitionCounter partition;
    private final Gate gate;
    private long nowMillis;

    GrossHarmRuleTest() {
        SimulatedFleet fleet = new SimulatedFleet(SITE_COUNT, 1);
        fleet.hourlyTakeoverCount = 1;
        fleet.importHistory(age -> 1);
        fleet.startWatch(SimulatedFleet.createSpec(1));
        nowMillis = fleet.nowMillis;
        partition = fleet.gate.getSummaries();
        counts.applyUpdate(0, partition.createUpdate(0), nowMillis);
        gate = new Gate(fleet.gate.getPlan(), counts, nowMillis);
        gate.restore(fleet.gate.getSaved(), nowMillis);
    }

    @ParameterizedTest
    @EnumSource
    void findsTenfoldHarmDespiteGaps(Delay delay) {
        for (int burst = 0; burst < 6; burst++) {
            runGap(delay, 3, 4);
        }

        assertThat(listRollbackRules()).contains(Evidence.Rule.RULE_GROSS_HARM);
    }

    @ParameterizedTest
    @EnumSource
    void ignoresBurstAfterLongGap(Delay delay) {
        runGap(delay, 1, 8);

        runGap(delay, 30, 1);

        assertThat(listRollbackRules()).isEmpty();
    }

    private List<Evidence.Rule> listRollbackRules() {
        return gate.listRollbacks(0).stream()
                .map(rollback -> rollback.getEvidence().getRule())
                .toList();
    }

    private void runGap(Delay delay, int secondCount, int takeoversPerSecond) {
        List<Long> summaryTimesMillis = new ArrayList<>();
        List<CountUpdate> updates = new ArrayList<>();
        for (int second = 1; second <= secondCount; second++) {
            boolean last = second == secondCount;
            nowMillis += 1000;
            partition.advanceTime(nowMillis);
            summaryTimesMillis.add(nowMillis);
            if (last || delay == Delay.SKIPPED_UPDATES || delay == Delay.QUEUED_UPDATES) {
                summaryTimesMillis.forEach(endMillis -> addSummaries(endMillis, takeoversPerSecond));
                summaryTimesMillis.clear();
                partition.advanceWatermark(nowMillis);
            }
            if (last || delay == Delay.QUEUED_SUMMARIES || delay == Delay.QUEUED_UPDATES) {
                updates.add(partition.createUpdate(0));
            }
            if (last || delay != Delay.QUEUED_UPDATES) {
                updates.forEach(update -> counts.applyUpdate(0, update, nowMillis));
                updates.clear();
            }
            gate.observe(nowMillis);
        }
    }

    /** The factor 77 spreads consecutive takeovers over the sites. */
    private void addSummaries(long endMillis, int takeoverCount) {
        for (int index = 0; index < ROBOT_COUNT; index++) {
            int robotId = (int) ((endMillis / 100 + index) * 77 % ROBOT_COUNT);
            partition.addSummary(
                    robotId,
                    SimulatedFleet.CANDIDATE_MODEL_ID,
                    endMillis,
                    1000,
                    1000,
                    index < takeoverCount ? 1 : 0,
                    0,
                    0,
                    0,
                    0,
                    0);
        }
    }
}
