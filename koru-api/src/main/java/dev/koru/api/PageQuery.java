package dev.koru.api;

import java.util.List;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * A page of a list of named items that grows at its end. The page is in the order of the list.
 *
 * @param before name of the item that follows the page; the page ends with the newest item if absent
 * @param limit maximum number of items; unlimited if absent
 */
public record PageQuery(@Nullable String before, @Nullable Integer limit) {
    public static final PageQuery ALL = new PageQuery(null, null);

    public PageQuery {
        Validation.requireRange("limit", limit, 1, Validation.MAX_PAGE_SIZE);
    }

    /** Selects the page from {@code items}. {@code indexFinder} returns the index of the item with a name. */
    public <T> List<T> selectPage(List<T> items, ToIntFunction<String> indexFinder) {
        int endIndex = before == null ? items.size() : indexFinder.applyAsInt(before);
        return items.subList(limit == null ? 0 : Math.max(0, endIndex - limit), endIndex);
    }
}
