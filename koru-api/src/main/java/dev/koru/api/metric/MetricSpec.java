package dev.koru.api.metric;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.koru.api.Validation;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The definition of a metric.
 *
 * @param name the name under which robots report it
 * @param kind how readings are counted and compared
 * @param unit for display only
 * @param worse the direction of harm; lower for completions and otherwise higher if absent
 * @param toleratedChange the relative worsening that is no harm, such as 0.03; the default of the kind if absent
 * @param limit if present, measured values are judged by the share that is beyond it
 */
public record MetricSpec(
        String name,
        MetricKind kind,
        @Nullable String unit,
        @JsonSetter(nulls = Nulls.SET) Direction worse,
        @Nullable Double toleratedChange,
        @Nullable Double limit) {
    private static final int MAX_UNIT_LENGTH = 32;

    /** A direction in which a metric changes. */
    public enum Direction {
        HIGHER,
        LOWER
    }

    public MetricSpec {
        worse = Objects.requireNonNullElse(worse, kind.getDefaultDirection());
        Validation.require(
                unit == null
                        || (unit.length() <= MAX_UNIT_LENGTH && unit.chars().noneMatch(Character::isISOControl)),
                "unit must be one line of at most " + MAX_UNIT_LENGTH + " characters");
        Validation.require(
                worse == Direction.HIGHER || !kind.countsEvents(), "worse must be higher for incidents and failures");
        Validation.require(
                limit == null || (kind == MetricKind.VALUES && Double.isFinite(limit)),
                "limit must be a finite number, and needs the kind values");
        Validation.require(
                toleratedChange == null || (toleratedChange >= 0 && toleratedChange < 1),
                "tolerated_change must be a fraction from 0 to below 1, such as 0.03, but is " + toleratedChange);
    }
}
