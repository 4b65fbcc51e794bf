package dev.koru.api.fleet;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.JsonNode;
import dev.koru.api.ApiException;
import dev.koru.api.Labels;
import dev.koru.api.Validation;
import java.util.List;
import java.util.stream.Stream;

/**
 * A set of cohorts. A cohort must match every list that is present. In JSON and YAML, such a list must not be empty.
 *
 * @param labels entries {@code key=value}; for each key, the cohort must have one of the listed values
 * @param exclude sets of cohorts to leave out
 */
@JsonInclude(JsonInclude.Include.NON_EMPTY)
public record Selector(
        List<String> sites,
        List<String> hardwareRevisions,
        List<String> tasks,
        List<String> labels,
        List<Exclusion> exclude) {
    public static final Selector ALL = new Selector(List.of(), List.of(), List.of());

    /** The cohorts that match every list, of which at least one must not be empty. */
    @JsonInclude(JsonInclude.Include.NON_EMPTY)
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

    /**
     * Refuses a list that is present in {@code input} but has no elements, as a template or script produces when nothing matched.
     * Like an absent list, it would match every cohort.
     *
     * @param pathPrefix precedes the field's name in the message
     */
    public static void checkInput(JsonNode input, String pathPrefix) {
        for (String field : List.of("sites", "hardware_revisions", "tasks", "labels")) {
            if (input.has(field) && input.get(field).isEmpty()) {
                throw ApiException.invalid(pathPrefix + field
                        + " has no value; list at least one, or remove the key to match every cohort");
            }
        }
        JsonNode exclusions = input.path("exclude");
        for (int index = 0; index < exclusions.size(); index++) {
            checkInput(exclusions.path(index), pathPrefix + "exclude[" + index + "].");
        }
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
