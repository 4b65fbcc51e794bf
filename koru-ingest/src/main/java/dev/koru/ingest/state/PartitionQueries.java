package dev.koru.ingest.state;

import dev.koru.gate.history.FleetHistory;
import dev.koru.ingest.proto.PartitionConfiguration;
import dev.koru.protocol.wire.MonitoredRollout;
import dev.koru.protocol.wire.PartitionStatus;
import dev.koru.protocol.wire.PartitionUpdate;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** Read access to the state of a partition, on its event loop. */
public final class PartitionQueries {
    private final PartitionState state;

    PartitionQueries(PartitionState state) {
        this.state = state;
    }

    public RobotQueries getRobots() {
        return new RobotQueries(state);
    }

    public int getFeatureLevel() {
        return state.featureLevel;
    }

    public long getClockMillis() {
        return state.clockMillis;
    }

    public long getWatermarkMillis() {
        return state.gateways.getWatermarkMillis();
    }

    public PartitionConfiguration getConfiguration() {
        return state.configuration;
    }

    public Optional<MonitoredRollout> findRollout(long rolloutId) {
        return state.configuration.getRolloutsList().stream()
                .filter(rollout -> rollout.getRolloutId() == rolloutId)
                .findFirst();
    }

    public long getEvidenceVersion() {
        return state.monitor.getEvidenceVersion();
    }

    public List<PartitionUpdate.Scores> getScores() {
        return state.configuration.getRolloutsList().stream()
                .map(rollout -> PartitionUpdate.Scores.newBuilder()
                        .setRolloutId(rollout.getRolloutId())
                        .setScores(
                                state.monitor.getScores(rollout.getRolloutId()).toByteString())
                        .build())
                .toList();
    }

    /** Any thread may call the result. */
    public Supplier<FleetHistory> captureHistory() {
        return state.monitor.captureHistory();
    }

    public boolean hasUnsealedArrivalBefore(long epochMillis) {
        return state.openSegment.captureRows().getMinArrivalEpochMillis() < epochMillis;
    }

    /** Returns a status in which only the retention fields are set. */
    public PartitionStatus.Builder describeRetention() {
        return PartitionStatus.newBuilder()
                .setRetentionDays(state.configuration.getRetentionDays())
                .setRetainedReportCount(
                        state.openSegment.captureRows().getReportCount() + state.catalog.countReports());
    }
}
