package dev.koru.controller.state;

import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** List operations that the JDK lacks. */
public final class Lists {
    private Lists() {}

    static <T> OptionalInt findIndex(List<T> elements, Predicate<T> filter) {
        return IntStream.range(0, elements.size())
                .filter(index -> filter.test(elements.get(index)))
                .findFirst();
    }

    public static <T> List<T> takeLast(List<T> elements, int maxCount) {
        return elements.subList(Math.max(0, elements.size() - maxCount), elements.size());
    }

    /** Returns a copy of {@code elements} without those that match {@code filter}. */
    public static <T> List<T> removeMatches(List<T> elements, Predicate<T> filter) {
        return elements.stream().filter(filter.negate()).toList();
    }
}
