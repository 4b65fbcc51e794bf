package dev.koru.controller.gate;

import dev.koru.api.Validation;
import dev.koru.api.rollout.FreezeWindow;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.controller.state.Cohorts;
import dev.koru.protocol.wire.FleetTable;
import java.time.Instant;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Evaluates a rollout's freeze windows. They only delay the candidate, so they may depend on the wall clock. */
public final class FreezeWindows {
    private static final int MAX_WINDOW_COUNT = 2000;

    private FreezeWindows() {}

    /** Throws {@link ApiException} unless a new rollout may have the windows of {@code spec}. */
    public static void checkWindows(RolloutSpec spec) {
        Validation.requireRange(
                "the number of freeze_windows", spec.freezeWindows().size(), 0, MAX_WINDOW_COUNT);
        for (FreezeWindow window : spec.freezeWindows()) {
            Validation.require(
                    window.findZone().isPresent(),
                    "time_zone must be a time zone such as Europe/Berlin, but is "
                            + Validation.quote(window.timeZone()));
        }
    }

    /** Returns why {@code cohortIds} must not receive the candidate at {@code time}, or empty if they may. */
    public static Optional<String> findFreeze(RolloutSpec spec, FleetTable table, BitSet cohortIds, Instant time) {
        List<FreezeWindow> activeWindows = spec.freezeWindows().stream()
                .filter(window -> window.isActiveAt(time))
                .toList();
        if (activeWindows.isEmpty()) {
            return Optional.empty();
        }
        Set<String> siteNames = cohortIds.stream()
                .mapToObj(cohortId -> Cohorts.getSite(table, cohortId).getName())
                .collect(Collectors.toCollection(LinkedHashSet::new));
        return activeWindows.stream()
                .flatMap(window -> (window.sites().isEmpty() ? siteNames : window.sites())
                        .stream()
                                .filter(siteNames::contains)
                                .map(site -> "Site %s is in a freeze window until %s."
                                        .formatted(site, window.describeEnd())))
                .findFirst();
    }

    /** Returns the ids of the sites of {@code cohortIds} that are in a window at {@code time}, in ascending order. */
    public static List<Integer> listFrozenSites(RolloutSpec spec, FleetTable table, BitSet cohortIds, Instant time) {
        Set<Integer> siteIds = cohortIds.stream()
                .mapToObj(cohortId -> table.getCohorts(cohortId).getSiteId())
                .collect(Collectors.toSet());
        return new FreezeSchedule(spec.freezeWindows())
                .listFrozenSites(table, time).stream().filter(siteIds::contains).toList();
    }
}
