package dev.koru.api.model;

import dev.koru.api.Validation;
import dev.koru.api.fleet.Selector;
import dev.koru.api.rollout.FreezeWindow;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Has cohorts store a model ahead of its rollout.
 *
 * @param selector the cohorts; all if absent
 * @param window the daily period in which robots download; any time if absent
 * @param cancel whether the cohorts instead stop prefetching the model, and delete it
 */
public record PrefetchRequest(
        @Nullable Selector selector, @Nullable Window window, boolean cancel) {
    public PrefetchRequest {
        Validation.require(window == null || !cancel, "window cannot be combined with cancel");
    }

    /**
     * A daily period of local time.
     *
     * @param start a time of day such as {@code 22:00}
     * @param end exclusive, and on the next day unless it is after {@code start}
     * @param timeZone an IANA name such as {@code Europe/Berlin}
     */
    public record Window(String start, String end, String timeZone) {
        public Window {
            Validation.require(
                    start.matches(TIME_OF_DAY) && end.matches(TIME_OF_DAY) && !start.equals(end),
                    "a window needs two different times of day such as 22:00, but has " + Validation.quote(start)
                            + " and " + Validation.quote(end));
            Validation.require(
                    new FreezeWindow(List.of(), timeZone, List.of(), start, end)
                            .findZone()
                            .isPresent(),
                    "time_zone " + Validation.quote(timeZone) + " is unknown");
        }
    }

    private static final String TIME_OF_DAY = "([01][0-9]|2[0-3]):[0-5][0-9](:[0-5][0-9])?";
}
