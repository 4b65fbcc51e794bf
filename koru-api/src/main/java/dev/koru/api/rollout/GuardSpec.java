package dev.koru.api.rollout;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.koru.api.Validation;
import java.util.List;
import java.util.Locale;

/**
 * A rule by which a robot holds itself off a candidate or a watched model, without any server.
 *
 * @param metric a metric of incidents or failures; {@code crash} counts the failures of the model
 * @param count number of one robot's debounced events that places the hold; 2 if absent
 * @param windowSeconds time within which they must occur; 600 if absent
 */
public record GuardSpec(
        String metric,
        @JsonSetter(nulls = Nulls.SET) Integer count,
        @JsonSetter(nulls = Nulls.SET) Integer windowSeconds) {
    public static final int DEFAULT_COUNT = 2;
    public static final int DEFAULT_WINDOW_SECONDS = 600;
    private static final int MAX_GUARD_COUNT = 16;

    public GuardSpec {
        Validation.requireName("metric", metric);
        metric = metric.toLowerCase(Locale.ROOT);
        count = requireNonNullElse(count, DEFAULT_COUNT);
        windowSeconds = requireNonNullElse(windowSeconds, DEFAULT_WINDOW_SECONDS);
        Validation.requireRange("count", count, 1, 1000);
        Validation.requireRange("window_seconds", windowSeconds, 1, 7 * 86_400);
    }

    public static void checkCount(List<GuardSpec> guards) {
        Validation.requireRange("the number of local_guards", guards.size(), 0, MAX_GUARD_COUNT);
    }
}
