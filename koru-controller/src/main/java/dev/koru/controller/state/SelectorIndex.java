package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.api.Labels;
import dev.koru.api.Validation;
import dev.koru.api.fleet.Selector;
import dev.koru.controller.proto.Inventory;
import dev.koru.protocol.wire.FleetTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * Evaluates selectors on all cohorts of one inventory. {@link Selector#matches} would take the product of the cohorts and the
 * selector's size, and a rollback's selector is evaluated on the log's thread.
 */
final class SelectorIndex {
    private final int cohortCount;
    private final Column sites;
    private final Column hardwareRevisions;
    private final Column tasks;
    private final Column labels;

    SelectorIndex(Inventory inventory) {
        FleetTable table = inventory.getTable();
        cohortCount = table.getCohortsCount();
        sites = new Column(
                "site", cohortId -> List.of(Cohorts.getSite(table, cohortId).getName()));
        hardwareRevisions = new Column(
                "hardware revision",
                cohortId -> List.of(table.getCohorts(cohortId).getHardwareRevision()));
        tasks = new Column(
                "task", cohortId -> List.of(table.getCohorts(cohortId).getTask()));
        labels = new Column("label", cohortId -> Cohorts.getLabels(inventory, cohortId));
    }

    BitSet matchCohorts(Selector selector) {
        BitSet selected = new BitSet();
        selected.set(0, cohortCount);
        sites.retainMatches(selected, selector.sites());
        hardwareRevisions.retainMatches(selected, selector.hardwareRevisions());
        tasks.retainMatches(selected, selector.tasks());
        selector.labels().stream()
                .collect(Collectors.groupingBy(Labels::getKey))
                .values()
                .forEach(values -> labels.retainMatches(selected, values));
        selector.exclude().forEach(exclusion -> selected.andNot(matchCohorts(exclusion.toSelector())));
        return selected;
    }

    /** Throws {@link ApiException} if {@code selector} has a value that no cohort has. */
    void checkValues(Selector selector) {
        sites.checkValues(selector.sites());
        hardwareRevisions.checkValues(selector.hardwareRevisions());
        tasks.checkValues(selector.tasks());
        labels.checkValues(selector.labels());
        selector.exclude().forEach(exclusion -> checkValues(exclusion.toSelector()));
    }

    /** One property of the cohorts. It is indexed at its first use. */
    private final class Column {
        private final String name;
        private final IntFunction<List<String>> valuesByCohort;
        private final Map<String, List<Integer>> cohortIdsByValue = new HashMap<>();
        /** Only for values of many cohorts, because each set takes a bit per cohort of the fleet. */
        private final Map<String, BitSet> setsByValue = new HashMap<>();

        private boolean indexed;

        Column(String name, IntFunction<List<String>> valuesByCohort) {
            this.name = name;
            this.valuesByCohort = valuesByCohort;
        }

        void retainMatches(BitSet selected, List<String> values) {
            if (values.isEmpty()) {
                return;
            }
            BitSet matches = new BitSet();
            for (String value : values) {
                List<Integer> cohortIds = listCohortIds(value);
                if (cohortIds.size() * Long.SIZE > cohortCount) {
                    matches.or(setsByValue.computeIfAbsent(value, absent -> Cohorts.toSet(cohortIds)));
                } else {
                    cohortIds.forEach(matches::set);
                }
            }
            selected.and(matches);
        }

        void checkValues(List<String> values) {
            for (String value : values) {
                if (listCohortIds(value).isEmpty()) {
                    throw ApiException.invalid("the inventory has no " + name + " " + Validation.quote(value));
                }
            }
        }

        private List<Integer> listCohortIds(String value) {
            for (int cohortId = 0; !indexed && cohortId < cohortCount; cohortId++) {
                for (String cohortValue : valuesByCohort.apply(cohortId)) {
                    cohortIdsByValue
                            .computeIfAbsent(cohortValue, absent -> new ArrayList<>())
                            .add(cohortId);
                }
            }
            indexed = true;
            return cohortIdsByValue.getOrDefault(value, List.of());
        }
    }
}
