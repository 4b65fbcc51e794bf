package dev.koru.ingest.segment;

import dev.koru.protocol.wire.ReportQuery;
import java.util.Optional;
import java.util.Set;

/** The conditions of a {@link ReportQuery}. An empty set or optional matches everything. */
public record ReportFilter(
        Set<String> robotNames,
        Set<String> siteNames,
        Optional<Long> modelId,
        Optional<Boolean> late,
        long fromEpochMillis,
        long toEpochMillis,
        String component,
        Optional<ReportQuery.Cutoff> cutoff) {
    public static final ReportFilter ALL = fromQuery(ReportQuery.getDefaultInstance());

    public static ReportFilter fromQuery(ReportQuery query) {
        return new ReportFilter(
                Set.copyOf(query.getRobotNamesList()),
                Set.copyOf(query.getSiteNamesList()),
                query.hasModelId() ? Optional.of(query.getModelId()) : Optional.empty(),
                query.hasLate() ? Optional.of(query.getLate()) : Optional.empty(),
                query.hasFromEpochMillis() ? query.getFromEpochMillis() : Long.MIN_VALUE,
                query.hasToEpochMillis() ? query.getToEpochMillis() : Long.MAX_VALUE,
                query.getComponent(),
                query.hasCutoff() ? Optional.of(query.getCutoff()) : Optional.empty());
    }

    /** Drops the conditions in which two copies of one report can differ. */
    ReportFilter withoutArrivalConditions() {
        return new ReportFilter(
                robotNames, siteNames, modelId, Optional.empty(), Long.MIN_VALUE, Long.MAX_VALUE, component, cutoff);
    }

    boolean matchesStream(ReportStream stream) {
        return (robotNames.isEmpty() || robotNames.contains(stream.robotName()))
                && (siteNames.isEmpty() || siteNames.contains(stream.siteName()))
                && (modelId.isEmpty() || modelId.get() == stream.getModelId(component));
    }

    /** Returns the end time from which the reports of {@code stream} may be omitted. */
    long getCutoffEpochMillis(ReportStream stream) {
        return cutoff.filter(
                        limit -> !limit.hasExemptModelId() || limit.getExemptModelId() != stream.getModelId(component))
                .map(ReportQuery.Cutoff::getEndEpochMillis)
                .orElse(Long.MAX_VALUE);
    }

    boolean matchesRow(long arrivalEpochMillis, boolean isLate) {
        return late.orElse(isLate) == isLate && overlapsArrivals(arrivalEpochMillis, arrivalEpochMillis);
    }

    boolean overlapsArrivals(long minEpochMillis, long maxEpochMillis) {
        return maxEpochMillis >= fromEpochMillis && (minEpochMillis < toEpochMillis || toEpochMillis == Long.MAX_VALUE);
    }
}
