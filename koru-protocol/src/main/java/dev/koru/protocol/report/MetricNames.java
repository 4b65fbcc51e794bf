package dev.koru.protocol.report;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The sorted names to which the readings of a block or a summary refer by index, so that an agent needs no metric
 * definitions. The encoding is their number in one byte and the names separated by commas, or empty. Immutable.
 */
public final class MetricNames {
    public static final int MAX_COUNT = 64;
    public static final int MAX_NAME_LENGTH = 64;
    public static final MetricNames EMPTY = new MetricNames(List.of());

    private final List<String> names;
    private final ByteString encoded;

    private MetricNames(Collection<String> sortedNames) {
        names = List.copyOf(sortedNames);
        encoded = names.isEmpty()
                ? ByteString.EMPTY
                : ByteString.copyFromUtf8((char) names.size() + String.join(",", names));
    }

    /** Throws {@link IllegalArgumentException} unless {@code encoded} is a result of {@link #encoded}. */
    public static MetricNames parseNames(ByteString encoded) {
        if (encoded.isEmpty()) {
            return EMPTY;
        }
        SortedSet<String> names =
                new TreeSet<>(List.of(encoded.substring(1).toStringUtf8().split(",", MAX_COUNT)));
        names.forEach(MetricNames::checkName);
        MetricNames parsed = new MetricNames(names);
        if (!parsed.encoded.equals(encoded)) {
            throw new IllegalArgumentException(
                    "metric_names is not a sorted list of " + countNames(encoded) + " distinct names");
        }
        return parsed;
    }

    /** Parses the lists of a batch or a segment. They are numbered from 1, and element 0 of the result is empty. */
    public static List<MetricNames> parseTable(List<ByteString> encodedLists) {
        return Stream.concat(Stream.of(EMPTY), encodedLists.stream().map(MetricNames::parseNames))
                .toList();
    }

    /** Returns the size of a valid list without parsing it. */
    public static int countNames(ByteString encoded) {
        return encoded.isEmpty() ? 0 : encoded.byteAt(0);
    }

    public static boolean isValidName(String name) {
        for (int index = 0; index < name.length(); index++) {
            char character = name.charAt(index);
            boolean isLetter = character >= 'a' && character <= 'z';
            boolean isDigit = character >= '0' && character <= '9';
            if (!isLetter && (index == 0 || !(isDigit || character == '_'))) {
                return false;
            }
        }
        return !name.isEmpty() && name.length() <= MAX_NAME_LENGTH;
    }

    /** Throws {@link IllegalArgumentException} unless {@link #isValidName}. */
    public static void checkName(String name) {
        if (!isValidName(name)) {
            throw new IllegalArgumentException(
                    "the metric name '%.80s' must be 1 to %d lowercase letters, digits or '_' and start with a letter"
                            .formatted(name.replaceAll("\\p{Cc}", "?"), MAX_NAME_LENGTH));
        }
    }

    /**
     * Returns a list that has the names of {@code report}: this instance if it does. It keeps the other names unless the
     * total would exceed {@link #MAX_COUNT}.
     */
    public MetricNames withNamesOf(HealthReport report) {
        if (hasNamesOf(report)) {
            return this;
        }
        SortedSet<String> reported = new TreeSet<>();
        report.readings().forEach(reading -> reported.add(reading.name()));
        SortedSet<String> union = new TreeSet<>(reported);
        union.addAll(names);
        return new MetricNames(union.size() <= MAX_COUNT ? union : reported);
    }

    /** Returns the list of the first {@link #MAX_COUNT} distinct names. */
    static MetricNames selectNames(Stream<String> names) {
        return new MetricNames(names.distinct().limit(MAX_COUNT).sorted().toList());
    }

    public boolean hasNamesOf(HealthReport report) {
        for (int index = 0; index < report.readings().size(); index++) {
            if (findIndex(report.readings().get(index).name()) < 0) {
                return false;
            }
        }
        return true;
    }

    public List<String> names() {
        return names;
    }

    public ByteString encoded() {
        return encoded;
    }

    /** Returns a negative number if the list lacks {@code name}. */
    int findIndex(String name) {
        return Collections.binarySearch(names, name);
    }
}
