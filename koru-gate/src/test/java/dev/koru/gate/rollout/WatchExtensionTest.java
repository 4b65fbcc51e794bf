package dev.koru.gate.rollout;

import static dev.koru.gate.rollout.SimulatedFleet.createSpec;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.koru.count.FleetCounts;
import dev.koru.gate.design.GateCohort;
import dev.koru.gate.design.Layout;
import dev.koru.gate.state.SavedRollout;
import dev.koru.protocol.wire.Scope;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WatchExtensionTest {
    @Test
    void keepsAnOpenProbeAndItsScope() {
        SimulatedFleet fleet = new SimulatedFleet(3, 1);
        fleet.startWatch(createSpec(1));
        fleet.setBehavior(SimulatedFleet.multiplyTakeovers(20, robot -> robot.cohort.siteId() == 1));
        fleet.runFor(Duration.ofMinutes(5));
        SavedRollout saved = fleet.gate.getSaved();

        WatchExtension extension = WatchExtension.fromCohorts(
                new Layout(fleet.gate.getPlan()),
                saved,
                List.of(new GateCohort(100, 0, "c", "pick", 5), new GateCohort(101, 7, "a", "sort", 5)));
        Map<String, ByteString> records = new HashMap<>(saved.records());
        records.putAll(extension.step().getRecordsMap());
        FleetCounts counts = new FleetCounts();
        counts.applyUpdate(0, fleet.gate.getSummaries().createUpdate(0), fleet.nowMillis);
        Gate gate = new Gate(extension.plan(), counts, fleet.nowMillis);
        gate.restore(
                new SavedRollout(
                        saved.stepCount() + 1, records, 0, saved.canaryCohortIds(), true, new BitSet(), new BitSet()),
                fleet.nowMillis);

        assertThat(gate.explain(fleet.nowMillis, fleet.gate.getConditions()).probes())
                .singleElement()
                .satisfies(probe -> {
                    assertThat(probe.cohortIds()).containsExactly(6, 7, 8, 9, 10, 11);
                    assertThat(probe.evidence().getScope())
                            .isEqualTo(Scope.newBuilder()
                                    .setKind(Scope.Kind.KIND_SITE)
                                    .setId(1)
                                    .build());
                });
    }
}
