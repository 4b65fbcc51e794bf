package dev.koru.ingest.segment;

import dev.koru.ingest.proto.SegmentPeriod;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The identity and path of a segment. A forced recovery can reuse a number, so the generation is part of both.
 *
 * @param clockHour the hour of the log clock in which the segment was sealed
 */
public record SegmentId(long number, long generation, long clockHour, String directoryName) {
    private static final DateTimeFormatter LABEL_FORMAT =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmm'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);
    private static final Pattern PATH_FORMAT = Pattern.compile(".*-h(\\d{1,18})-g(\\d{1,18})/(\\d{1,18})\\.segment");

    static SegmentId createFirstId(SegmentPeriod period) {
        String directoryName = LABEL_FORMAT.format(Instant.ofEpochMilli(period.getLabelEpochMillis())) + "-h"
                + period.getClockHour() + "-g" + period.getGeneration();
        return new SegmentId(
                period.getFirstSegmentNumber(), period.getGeneration(), period.getClockHour(), directoryName);
    }

    static Optional<SegmentId> parsePath(String directoryName, String fileName) {
        Matcher matcher = PATH_FORMAT.matcher(directoryName + "/" + fileName);
        if (!matcher.matches()) {
            return Optional.empty();
        }
        return Optional.of(new SegmentId(
                Long.parseLong(matcher.group(3)),
                Long.parseLong(matcher.group(2)),
                Long.parseLong(matcher.group(1)),
                directoryName));
    }

    static boolean isSegmentDirectory(String name) {
        return parsePath(name, "0.segment").isPresent();
    }

    SegmentId withNumber(long otherNumber) {
        return new SegmentId(otherNumber, generation, clockHour, directoryName);
    }

    /** Returns the id under which an archive stores this segment if it has another one with this id. */
    SegmentId getAlternativeId() {
        return new SegmentId(number, generation, clockHour, "recovered-" + directoryName);
    }

    String getFileName() {
        return String.format(Locale.ROOT, "%010d.segment", number);
    }

    @Override
    public String toString() {
        return directoryName + "/" + getFileName();
    }
}
