package dev.koru.ingest.segment;

import com.google.protobuf.ByteString;
import dev.koru.ingest.proto.SegmentColumns;
import dev.koru.ingest.proto.SegmentDirectory;
import dev.koru.protocol.wire.ReportQuery;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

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

    ReportFilter withRobots(Set<String> names) {
        return new ReportFilter(
                Set.copyOf(names), siteNames, modelId, late, fromEpochMillis, toEpochMillis, component, cutoff);
    }

    /** Returns whether the directory of a segment can rule out any of its chunks. */
    boolean isSelective() {
        return !robotNames.isEmpty()
                || !siteNames.isEmpty()
                || cutoff.isPresent()
                || fromEpochMillis != Long.MIN_VALUE
                || toEpochMillis != Long.MAX_VALUE;
    }

    boolean overlapsSegment(SegmentColumns shared) {
        return !shared.hasMinArrivalEpochMillis()
                || overlapsArrivals(shared.getMinArrivalEpochMillis(), shared.getMaxArrivalEpochMillis());
    }

    /** Returns a test that is false only for chunks without a match. */
    Predicate<SegmentDirectory.Chunk> createChunkCondition() {
        long[] robotKeys = hashNames(robotNames);
        long[] siteKeys = hashNames(siteNames);
        return chunk -> (robotKeys.length == 0 || KeyFilter.mayContainAny(chunk.getKeyFilter(), robotKeys))
                && (siteKeys.length == 0 || KeyFilter.mayContainAny(chunk.getKeyFilter(), siteKeys))
                && cutoff.map(limit -> chunk.getMinEndEpochMillis() <= limit.getEndEpochMillis()
                                || (limit.hasExemptModelId()
                                        && KeyFilter.mayContainAny(chunk.getKeyFilter(), limit.getExemptModelId())))
                        .orElse(true);
    }

    boolean matchesLateFlag(boolean isLate) {
        return late.isEmpty() || late.get() == isLate;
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
        return matchesLateFlag(isLate) && overlapsArrivals(arrivalEpochMillis, arrivalEpochMillis);
    }

    boolean overlapsArrivals(long minEpochMillis, long maxEpochMillis) {
        return maxEpochMillis >= fromEpochMillis && (minEpochMillis < toEpochMillis || toEpochMillis == Long.MAX_VALUE);
    }

    private static long[] hashNames(Set<String> names) {
        return names.stream()
                .map(ByteString::copyFromUtf8)
                .mapToLong(KeyFilter::hashName)
                .toArray();
    }
}
