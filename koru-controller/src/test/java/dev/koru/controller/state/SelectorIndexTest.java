package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.fleet.Selector;
import dev.koru.controller.proto.CohortLabels;
import dev.koru.controller.proto.Inventory;
import dev.koru.protocol.wire.FleetTable;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SelectorIndexTest {
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void agreesWithTheSelectorOnEveryCohort() {
        Inventory inventory = createInventory(100);
        for (int index = 0; index < 300; index++) {
            List<Selector.Exclusion> exclusions = Stream.generate(() -> new Selector.Exclusion(
                            drawValues("site-", 100), drawValues("rev-", 3), List.of("task-0"), drawLabels()))
                    .limit(random.nextInt(3))
                    .toList();
            Selector selector = new Selector(
                    drawValues("site-", 101), drawValues("rev-", 3), drawValues("task-", 3), drawLabels(), exclusions);

            assertThat(Cohorts.matchCohorts(inventory, selector))
                    .as("%s", selector)
                    .isEqualTo(Cohorts.toSet(IntStream.range(0, 400).filter(cohortId -> {
                        List<String> names = Cohorts.getNames(inventory.getTable(), cohortId);
                        return selector.matches(
                                names.get(0), names.get(1), names.get(2), Cohorts.getLabels(inventory, cohortId));
                    })));
        }
    }

    /** Testing each exclusion on each cohort takes minutes. */
    @Test
    @Timeout(30)
    void evaluatesManyExclusionsOnALargeFleet() {
        List<Selector.Exclusion> exclusions = IntStream.range(0, 24_999)
                .mapToObj(siteId ->
                        new Selector.Exclusion(List.of("site-" + siteId), List.of("rev-0"), List.of(), List.of()))
                .toList();
        Selector selector = new Selector(List.of(), List.of(), List.of(), List.of(), exclusions);

        assertThat(Cohorts.selectCohorts(createInventory(25_000), selector).cardinality())
                .isEqualTo(50_002);
    }

    private Inventory createInventory(int siteCount) {
        Inventory.Builder inventory = Inventory.newBuilder();
        FleetTable.Builder table = inventory.getTableBuilder();
        IntStream.range(0, siteCount).forEach(siteId -> table.addSitesBuilder().setName("site-" + siteId));
        for (int cohortId = 0; cohortId < 4 * siteCount; cohortId++) {
            table.addCohortsBuilder()
                    .setSiteId(cohortId / 4)
                    .setHardwareRevision("rev-" + cohortId % 2)
                    .setTask("task-" + cohortId / 2 % 2);
            inventory.putCohortLabels(
                    cohortId,
                    CohortLabels.newBuilder().addAllLabels(drawLabels()).build());
        }
        return inventory.build();
    }

    private List<String> drawLabels() {
        return Stream.concat(drawValues("zone=", 3).stream(), drawValues("shift=", 2).stream())
                .toList();
    }

    private List<String> drawValues(String prefix, int valueCount) {
        return random.ints(random.nextInt(3), 0, valueCount)
                .mapToObj(value -> prefix + value)
                .toList();
    }
}
