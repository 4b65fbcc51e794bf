package dev.koru.count;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.count.proto.CountUpdate;
import dev.koru.protocol.BuiltInMetrics;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A split moves cohort 0 from partition 0 to partition 1. */
class FleetCountsTest implements CountListener {
    private final FleetCounts counts = new FleetCounts();
    private final PartitionCounter parent = new PartitionCounter();
    private final PartitionCounter child;
    private final CountUpdate updateBeforeSplit;
    private int eventCount;
    private double backlogSeconds;

    FleetCountsTest() {
        parent.configure(List.of(new CountedCohort(0, 1, List.of(0))), List.of());
        parent.addSummary(0, 1, 1000, 1000, 1000, 1, 0, 0, 0, 0, 0);
        parent.advanceTime(100_000);
        updateBeforeSplit = parent.createUpdate(0);
        counts.applyUpdate(0, updateBeforeSplit, 100_000);
        counts.getCohort(0).subscribe(this, 0);

        child = PartitionCounter.fromSnapshot(parent.createSnapshot().toByteArray());
        parent.configure(List.of(), List.of());
        child.addSummary(0, 1, 100_500, 1000, 1000, 1, 0, 0, 0, 0, 0);
        counts.applyUpdate(1, child.createUpdate(0), 100_500);
    }

    @Test
    void ignoresDelayedRowOfFormerPartition() {
        counts.applyUpdate(0, updateBeforeSplit, 100_600);
        counts.applyUpdate(1, child.createUpdate(0), 100_700);

        assertThat(eventCount).isEqualTo(1);
    }

    @Test
    void announcesNoGapOfFormerPartition() {
        parent.advanceTime(105_000);

        counts.applyUpdate(0, parent.createUpdate(0), 105_000);

        assertThat(backlogSeconds).isZero();
    }

    @Test
    void acceptsCohortIdThatReturnsAfterRestore() {
        counts.applyUpdate(0, updateBeforeSplit, 200_000);

        assertThat(counts.getCohort(0).getRawCount(BuiltInMetrics.TAKEOVER)).isEqualTo(1);
    }

    @Test
    void replacesTheCountsAtOnceWhenARecoverySetsTheLogClockBack() {
        PartitionCounter recovered = new PartitionCounter();
        recovered.configure(List.of(new CountedCohort(0, 1, List.of(0))), List.of());
        recovered.addSummary(0, 1, 1000, 1000, 1000, 0, 1, 0, 0, 0, 0);

        counts.setGeneration(1, 2);
        counts.applyUpdate(1, recovered.createUpdate(0), 101_000);

        assertThat(counts.getCohort(0).getRawCount(BuiltInMetrics.STUCK)).isEqualTo(1);
        assertThat(counts.getCohort(0).getRawCount(BuiltInMetrics.TAKEOVER)).isZero();
    }

    @Override
    public void onIncident(int cohort, int metricId, long modelId, IncidentKind kind) {
        eventCount += kind == IncidentKind.DROPPED ? 0 : 1;
    }

    @Override
    public void onBacklog(int cohort, long modelId, double workingSeconds) {
        backlogSeconds += workingSeconds;
    }

    @Override
    public void onRobotChange(int cohort) {}
}
