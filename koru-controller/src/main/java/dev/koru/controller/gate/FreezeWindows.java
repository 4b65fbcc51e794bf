package dev.koru.controller.gate;

import dev.koru.api.rollout.RolloutSpec;
import dev.koru.controller.state.Cohorts;
import dev.koru.protocol.wire.FleetTable;
import java.time.Instant;
import java.util.BitSet;
import java.util.Optional;

/** Evaluates a rollout's freeze windows. They only delay the candidate, so they may depend on the wall clock. */
public final class FreezeWindows {
    private FreezeWindows() {}

    /** Returns why {@code cohortIds} must not receive the candidate at {@code time}, or empty if they may. */
    public static Optional<String> findFreeze(RolloutSpec spec, FleetTable table, BitSet cohortIds, Instant time) {
        return spec.freezeWindows().stream()
                .filter(window -> window.isActiveAt(time))
                .flatMap(window -> cohortIds.stream()
                        .mapToObj(cohortId -> Cohorts.getSite(table, cohortId).getName())
                        .filter(window::coversSite)
                        .map(site -> "Site %s is in a freeze window until %s.".formatted(site, window.describeEnd())))
                .findFirst();
    }
}
