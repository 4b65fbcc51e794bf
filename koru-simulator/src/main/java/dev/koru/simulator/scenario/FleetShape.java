package dev.koru.simulator.scenario;

import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The size and composition of a fleet.
 *
 * @param sites the site count, or null to scale it from 310 sites per 42,000 robots, up to 400
 * @param cohorts the cohort count, or null to scale it from 2,500 cohorts per 42,000 robots
 * @param siteSizeSigma lognormal sigma of the number of cohorts per site
 * @param cohortSizeSigma lognormal sigma applied to the cohorts outside the 8 to 15 robot range
 * @param drawn whether each fleet draws its classes, their skewed shares, the two sigmas and its rate differences
 * @param siteNodes whether every site has a site node
 */
public record FleetShape(
        int robots,
        @Nullable Integer sites,
        @Nullable Integer cohorts,
        List<String> hardwareRevisions,
        List<String> tasks,
        double siteSizeSigma,
        double cohortSizeSigma,
        boolean drawn,
        List<FleetLabel> labels,
        boolean siteNodes) {

    public FleetShape {
        Checks.requireRange("robots", robots, 1, 2_000_000);
        if (cohorts != null) {
            Checks.requireRange("cohorts", cohorts, 1, robots);
        }
        if (sites != null) {
            Checks.requireRange("sites", sites, 1, cohorts == null ? robots : cohorts);
        }
        requireDistinctNames("hardware_revisions", hardwareRevisions);
        requireDistinctNames("tasks", tasks);
        Checks.require(
                labels.stream().map(FleetLabel::name).distinct().count() == labels.size(),
                "labels must have distinct names");
        Checks.requireRange("site_size_sigma", siteSizeSigma, 0, 3);
        Checks.requireRange("cohort_size_sigma", cohortSizeSigma, 0, 3);
    }

    public int resolveCohortCount() {
        if (cohorts != null) {
            return cohorts;
        }
        return Math.max(sites == null ? 1 : sites, (int) Math.round(robots * 2_500.0 / 42_000));
    }

    public int resolveSiteCount() {
        if (sites != null) {
            return sites;
        }
        return Math.max(1, Math.min(400, (int) Math.round(resolveCohortCount() * 310.0 / 2_500)));
    }

    /** Returns {@code NAME=VALUE} for each value of each label. */
    public List<String> listLabels() {
        return labels.stream().flatMap(label -> label.listLabels().stream()).toList();
    }

    static void requireDistinctNames(String key, List<String> names) {
        Checks.require(
                !names.isEmpty() && new HashSet<>(names).size() == names.size(),
                key + " must be a non-empty list of distinct names");
        for (String name : names) {
            Checks.require(
                    name != null && name.matches("[A-Za-z0-9_-]{1,40}"),
                    "%s: '%s' must consist of 1 to 40 letters, digits, hyphens or underscores".formatted(key, name));
        }
    }
}
