package dev.koru.ingest.segment;

import dev.koru.ingest.proto.SegmentPeriod;
import dev.koru.ingest.proto.SegmentRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;

/** The segments that every replica should have. It has one element per retained hour, whatever the report rate. */
public record SegmentCatalog(List<SegmentPeriod> periods, long nextSegmentNumber) {
    public static final SegmentCatalog EMPTY = new SegmentCatalog(List.of(), 0);

    private static final long HOUR_MILLIS = Duration.ofHours(1).toMillis();

    public SegmentCatalog {
        periods = List.copyOf(periods);
    }

    public SegmentCatalog withSegment(SegmentRows rows, long generation, long clockMillis) {
        long clockHour = clockMillis / HOUR_MILLIS;
        List<SegmentPeriod> updated = new ArrayList<>(periods);
        int lastIndex = updated.size() - 1;
        boolean extendsLast = lastIndex >= 0
                && updated.get(lastIndex).getClockHour() == clockHour
                && updated.get(lastIndex).getGeneration() == generation;
        SegmentPeriod.Builder period = extendsLast
                ? updated.remove(lastIndex).toBuilder()
                : SegmentPeriod.newBuilder()
                        .setClockHour(clockHour)
                        .setGeneration(generation)
                        .setFirstSegmentNumber(nextSegmentNumber)
                        .setLabelEpochMillis(rows.getMinArrivalEpochMillis())
                        .setMinArrivalEpochMillis(Long.MAX_VALUE)
                        .setMaxArrivalEpochMillis(Long.MIN_VALUE);
        recordArrivals(period, rows, Duration.ofMillis(clockMillis).toMinutesPart());
        updated.add(period.setSegmentCount(period.getSegmentCount() + 1)
                .setReportCount(period.getReportCount() + rows.getReportCount())
                .setMinArrivalEpochMillis(Math.min(period.getMinArrivalEpochMillis(), rows.getMinArrivalEpochMillis()))
                .setMaxArrivalEpochMillis(Math.max(period.getMaxArrivalEpochMillis(), rows.getMaxArrivalEpochMillis()))
                .build());
        return new SegmentCatalog(updated, nextSegmentNumber + 1);
    }

    public boolean hasPeriodBefore(long clockMillis) {
        return !periods.isEmpty() && endsBefore(periods.get(0), clockMillis);
    }

    public SegmentCatalog withoutPeriodsBefore(long clockMillis) {
        return new SegmentCatalog(
                periods.stream()
                        .filter(period -> !endsBefore(period, clockMillis))
                        .toList(),
                nextSegmentNumber);
    }

    public long countReports() {
        return periods.stream().mapToLong(SegmentPeriod::getReportCount).sum();
    }

    public long getFirstSegmentNumber() {
        return periods.isEmpty() ? nextSegmentNumber : periods.get(0).getFirstSegmentNumber();
    }

    public Optional<SegmentId> findSegment(long number) {
        return findNextSegment(number, Long.MIN_VALUE, Long.MAX_VALUE).filter(id -> id.number() == number);
    }

    /** Returns the first segment from {@code minNumber} on that can have arrivals in the given half-open interval. */
    public Optional<SegmentId> findNextSegment(long minNumber, long fromEpochMillis, long toEpochMillis) {
        return periods.stream()
                .filter(period -> getEndNumber(period) > minNumber)
                .filter(period -> period.getMaxArrivalEpochMillis() >= fromEpochMillis
                        && period.getMinArrivalEpochMillis() < toEpochMillis)
                .flatMap(period -> LongStream.range(
                                Math.max(minNumber, period.getFirstSegmentNumber()), getEndNumber(period))
                        .filter(number -> canHaveArrivals(period, number, fromEpochMillis, toEpochMillis))
                        .limit(1)
                        .mapToObj(SegmentId.createFirstId(period)::withNumber))
                .findFirst();
    }

    /** A file that a forced recovery left outside the catalog expires together with the hour in which it was sealed. */
    boolean isExpired(SegmentId id) {
        return id.number() < getFirstSegmentNumber()
                && (periods.isEmpty() || id.clockHour() < periods.get(0).getClockHour());
    }

    private static long getEndNumber(SegmentPeriod period) {
        return period.getFirstSegmentNumber() + period.getSegmentCount();
    }

    private static boolean canHaveArrivals(
            SegmentPeriod period, long number, long fromEpochMillis, long toEpochMillis) {
        boolean overlaps = true;
        for (SegmentPeriod.Minute minute : period.getMinutesList()) {
            if (period.getFirstSegmentNumber() + minute.getFirstSegmentIndex() <= number) {
                overlaps = period.getLabelEpochMillis() + minute.getMinArrivalMillis() < toEpochMillis
                        && period.getLabelEpochMillis() + minute.getMaxArrivalMillis() >= fromEpochMillis;
            }
        }
        return overlaps;
    }

    private static void recordArrivals(SegmentPeriod.Builder period, SegmentRows rows, int minuteOfHour) {
        if (period.getMinutesCount() == 0
                || period.getMinutes(period.getMinutesCount() - 1).getMinuteOfHour() != minuteOfHour) {
            period.addMinutesBuilder()
                    .setMinuteOfHour(minuteOfHour)
                    .setFirstSegmentIndex(period.getSegmentCount())
                    .setMinArrivalMillis(Long.MAX_VALUE)
                    .setMaxArrivalMillis(Long.MIN_VALUE);
        }
        SegmentPeriod.Minute.Builder minute = period.getMinutesBuilder(period.getMinutesCount() - 1);
        minute.setMinArrivalMillis(Math.min(
                        minute.getMinArrivalMillis(), rows.getMinArrivalEpochMillis() - period.getLabelEpochMillis()))
                .setMaxArrivalMillis(Math.max(
                        minute.getMaxArrivalMillis(), rows.getMaxArrivalEpochMillis() - period.getLabelEpochMillis()));
    }

    private static boolean endsBefore(SegmentPeriod period, long clockMillis) {
        return (period.getClockHour() + 1) * HOUR_MILLIS <= clockMillis;
    }
}
