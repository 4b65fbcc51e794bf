package dev.koru.protocol.report;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Resolves the tags of one {@link MetricNames} once, so that a loop over readings hashes no name. Not thread-safe.
 *
 * @param <T> what the caller keeps for each metric
 */
public final class TagCache<T> {
    private final MetricNames names;
    private final Function<MetricKey, T> resolver;
    private final List<@Nullable T> values = new ArrayList<>(Collections.nCopies(MetricTag.COUNT, null));

    public TagCache(MetricNames names, Function<MetricKey, T> resolver) {
        this.names = names;
        this.resolver = resolver;
    }

    /** {@code tag} must not have {@link MetricTag#HAS_NEXT}. */
    public T resolveTag(int tag) {
        T value = values.get(tag);
        if (value == null) {
            value = resolver.apply(
                    new MetricKey(names.names().get(MetricTag.getNameIndex(tag)), MetricTag.isCounter(tag)));
            values.set(tag, value);
        }
        return value;
    }
}
