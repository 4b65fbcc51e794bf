package dev.koru.api.fleet;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Robots whose model an import or a baseline would change.
 *
 * @param fromModel name of the present model, or a prefix of its digest if it is not registered; absent if it is unknown
 * @param toModel absent if the robots would keep their model, but no rollback would reach them any longer
 * @param exampleCohort one of the cohorts that would have the robots
 */
public record ModelChange(
        @Nullable String fromModel, @Nullable String toModel, int robotCount, String exampleCohort) {
    /** Returns a verb phrase, such as "switch 8 robots from v2 to v1 (for example in berlin/rev-b/pick)". */
    public String describeChange() {
        return "switch %d robots from %s to %s (for example in %s)"
                .formatted(
                        robotCount,
                        Objects.requireNonNullElse(fromModel, "their installed model"),
                        Objects.requireNonNullElse(toModel, "a cohort without a known-good model"),
                        exampleCohort);
    }
}
