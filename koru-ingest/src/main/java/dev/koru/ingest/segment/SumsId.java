package dev.koru.ingest.segment;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * The identity and name of a file of {@link RobotSums}, which is in the directory of its segments. A new format needs a new
 * extension.
 *
 * @param endNumber the number after that of the last segment
 * @param logGeneration that of the partition's log when the file was written. A forced recovery can seal other rows under a
 *     segment's id, so the sums of another generation are not used
 */
record SumsId(SegmentId firstSegment, long endNumber, long logGeneration) {
    private static final Pattern NAME_FORMAT = Pattern.compile("(\\d{1,18})-(\\d{1,18})-g(\\d{1,18})\\.sums");

    /** {@code sibling} is any segment of the file's directory. */
    static Optional<SumsId> parseName(SegmentId sibling, String fileName) {
        Matcher matcher = NAME_FORMAT.matcher(fileName);
        return matcher.matches() && Long.parseLong(matcher.group(1)) <= Long.parseLong(matcher.group(2))
                ? Optional.of(new SumsId(
                        sibling.withNumber(Long.parseLong(matcher.group(1))),
                        Long.parseLong(matcher.group(2)) + 1,
                        Long.parseLong(matcher.group(3))))
                : Optional.empty();
    }

    String getFileName() {
        return String.format(Locale.ROOT, "%010d-%010d-g%d.sums", firstSegment.number(), endNumber - 1, logGeneration);
    }

    List<SegmentId> listSegments() {
        return LongStream.range(firstSegment.number(), endNumber)
                .mapToObj(firstSegment::withNumber)
                .toList();
    }
}
