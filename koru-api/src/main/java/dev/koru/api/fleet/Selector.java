package dev.koru.api.fleet;

import dev.koru.api.Labels;
import dev.koru.api.Validation;
import java.util.List;
import java.util.stream.Stream;

/**
 * A set of cohorts. A cohort must match every list; an empty list matches every value.
 *
 * @param labels entries {@code key=value}; for each key, the cohort must have one of the listed values
 * @param exclude sets of cohorts to leave out
 */
public record Selector(
        List<String> sites,
        List<String> hardwareRevisions,
        List<String> tasks,
        List<String> labels,
        List<Exclusion> exclude) {
    public static final Selector ALL = new Selector(List.of(), List.of(), List.of());

    /** The cohorts that match every list, of which at least one must not be empty. */
    public record Exclusion(
            List<String> sites, List<String> hardwareRevisions, List<String> tasks, List<String> labels) {
        public Exclusion {
            Validation.require(
                    !Stream.of(sites, hardwareRevisions, tasks, labels).allMatch(List::isEmpty),
                    "an entry of exclude must name sites, hardware_revisions, tasks or labels");
        }

        public Selector toSelector() {
            return new Selector(sites, hardwareRevisions, tasks, labels, List.of());
        }
    }

    public Selector {
        labels.forEach(Labels::checkLabel);
    }

    /** Creates a selector without labels or exclusions. */
    public Selector(List<String> sites, List<String> hardwareRevisions, List<String> tasks) {
        this(sites, hardwareRevisions, tasks, List.of(), List.of());
    }

    public boolean matches(String site, String hardwareRevision, String task, List<String> cohortLabels) {
        return (sites.isEmpty() || sites.contains(site))
                && (hardwareRevisions.isEmpty() || hardwareRevisions.contains(hardwareRevision))
                && (tasks.isEmpty() || tasks.contains(task))
                && (labels.isEmpty()
                        || Labels.getKeys(labels)
                                .equals(Labels.getKeys(labels.stream()
                                        .filter(cohortLabels::contains)
                                        .toList())))
                && exclude.stream()
                        .noneMatch(exclusion ->
                                exclusion.toSelector().matches(site, hardwareRevision, task, cohortLabels));
    }

    /** Matches a cohort that has no labels. */
    public boolean matches(String site, String hardwareRevision, String task) {
        return matches(site, hardwareRevision, task, List.of());
    }
}
