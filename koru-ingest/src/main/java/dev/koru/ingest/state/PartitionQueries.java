package dev.koru.ingest.state;

import dev.koru.count.history.FleetHistory;
import dev.koru.count.proto.CountUpdate;
import dev.koru.ingest.proto.PartitionConfiguration;
import dev.koru.protocol.wire.IncidentContext;
import dev.koru.protocol.wire.IncidentKeyQuery;
import dev.koru.protocol.wire.PartitionStatus;
import java.util.List;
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

    public SplitState getSplits() {
        return state.splits;
    }

    public int getFeatureLevel() {
        return state.featureLevel;
    }

    public long getClockMillis() {
        return state.clockMillis;
    }

    /** Returns what was applied since the last call. */
    public EventTally drainTally() {
        EventTally drained = state.tally;
        state.tally = new EventTally();
        return drained;
    }

    public long getWatermarkMillis() {
        return state.gateways.getWatermarkMillis();
    }

    public PartitionConfiguration getConfiguration() {
        return state.configuration;
    }

    /** See {@link PartitionCounter#getVersion}. */
    public long getCountVersion() {
        return state.components.getVersion();
    }

    /** See {@link PartitionCounter#createUpdate}. */
    public CountUpdate createCountUpdate(long sinceVersion) {
        return state.components.createUpdate(counter -> counter.createUpdate(sinceVersion));
    }

    /** See {@link PartitionCounter#createCompleteUpdate}. */
    public CountUpdate createCompleteCountUpdate(long sinceVersion) {
        return state.components.createUpdate(counter -> counter.createCompleteUpdate(sinceVersion));
    }

    /** Any thread may call the result. */
    public Supplier<FleetHistory> captureHistory() {
        return state.counter.captureHistory();
    }

    /** Throws {@link IllegalArgumentException} if the key of an incident may have been forgotten. */
    public List<IncidentContext> describeIncidents(IncidentKeyQuery query) {
        state.incidentKeys.findAgeProblem(query.getIncidentsList()).ifPresent(problem -> {
            throw new IllegalArgumentException(problem);
        });
        return query.getIncidentsList().stream()
                .map(incident -> IncidentApplier.describeContext(state, incident, query.getLeaseMillis()))
                .toList();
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
