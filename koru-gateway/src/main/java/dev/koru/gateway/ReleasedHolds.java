package dev.koru.gateway;

import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.RobotOverrides;
import java.util.Collections;
import java.util.List;

/** Finds the releases of one robot in a view. A site's robots share the id of its hold, and each is released by itself. */
final class ReleasedHolds {
    private ReleasedHolds() {}

    static List<Long> listIds(FleetView view, int robotId) {
        RobotOverrides overrides = view.getClusterView().robotOverrides();
        int first = overrides.getReleasedRobotIdsCount() == 0
                ? -1
                : Collections.binarySearch(overrides.getReleasedRobotIdsList(), robotId);
        if (first < 0) {
            return List.of();
        }
        int end = first + 1;
        while (first > 0 && overrides.getReleasedRobotIds(first - 1) == robotId) {
            first--;
        }
        while (end < overrides.getReleasedRobotIdsCount() && overrides.getReleasedRobotIds(end) == robotId) {
            end++;
        }
        return List.copyOf(overrides.getReleasedHoldIdsList().subList(first, end));
    }

    /** Every component gets all ids, and ignores those that it lacks. */
    static Directive addIds(Directive directive, List<Long> holdIds) {
        if (holdIds.isEmpty()) {
            return directive;
        }
        Directive.Builder completed = directive.toBuilder();
        completed.getDesiredBuilder().addAllReleasedHoldIds(holdIds);
        completed
                .getComponentsBuilderList()
                .forEach(component -> component.getDesiredBuilder().addAllReleasedHoldIds(holdIds));
        return completed.build();
    }
}
