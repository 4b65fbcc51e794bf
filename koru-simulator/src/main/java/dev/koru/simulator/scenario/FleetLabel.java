package dev.koru.simulator.scenario;

import java.util.List;
import java.util.Map;

/**
 * A label column of the inventory. Each site or cohort has one of its values.
 *
 * @param shares the relative number of sites or cohorts by value
 */
public record FleetLabel(String name, Unit per, Map<String, Double> shares) {
    public FleetLabel {
        Checks.require(
                name != null && name.matches("[a-z][a-z0-9_]{0,39}"),
                "name must be a lowercase letter followed by up to 39 lowercase letters, digits or underscores");
        FleetShape.requireDistinctNames("shares", List.copyOf(shares.keySet()));
        shares.values().forEach(share -> Checks.requireRange("shares", share == null ? 0 : share, 1e-6, 1e6));
    }

    /** Returns {@code NAME=VALUE} for each value, in the order of {@code shares}. */
    public List<String> listLabels() {
        return shares.keySet().stream().map(value -> name + "=" + value).toList();
    }

    /** What has one value of the label. */
    public enum Unit {
        SITE,
        COHORT
    }
}
