package dev.koru.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.FleetTable;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StableIdsTest {
    private static final FleetTable EMPTY = FleetTable.getDefaultInstance();

    @Test
    void repeatedImportYieldsTheSameCohortIdsInAnyOrder() {
        FleetTable lost = importSites(EMPTY, List.of("berlin", "leeds"));
        FleetTable restored = importSites(EMPTY, List.of("lyon", "leeds", "berlin"));

        assertThat(StableIds.findCohortIds(restored, List.of(StableIds.getStableCohortId(lost, 0))))
                .containsExactly(2);
    }

    @Test
    void stableSiteIdContainsTheIndexAndTheNameHash() {
        int lostId = StableIds.getStableSiteId(importSites(EMPTY, List.of("leeds", "berlin")), 1);
        FleetTable restored = importSites(EMPTY, List.of("berlin", "lyon"));

        assertThat(StableIds.toSiteId(lostId)).isOne();
        assertThat(StableIds.isSameSite(lostId, StableIds.getStableSiteId(restored, 0)))
                .isTrue();
        assertThat(StableIds.isSameSite(lostId, StableIds.getStableSiteId(restored, 1)))
                .isFalse();
    }

    @Test
    void idsOfTheFirstReleaseAreKeptAndNeverIssued() {
        FleetTable table = importSites(appendSites(EMPTY, List.of("berlin")), List.of("leeds"));

        assertThat(StableIds.findCohortIds(table, List.of(0, 1))).containsExactly(0);
        assertThat(StableIds.getStableSiteId(table, 0)).isZero();
        assertThat(StableIds.isSameSite(1, StableIds.getStableSiteId(table, 0))).isFalse();
        assertThat(StableIds.isSameSite(1, StableIds.getStableSiteId(table, 1))).isFalse();
    }

    @Test
    void collidingCohortTakesTheNextUnusedId() {
        int hash = StableIds.getStableCohortId(importSites(EMPTY, List.of("leeds")), 0);
        FleetTable.Builder previous = importSites(EMPTY, List.of("berlin")).toBuilder();
        previous.getCohortsBuilder(0).setStableId(hash);

        FleetTable table = importSites(previous.build(), List.of("leeds"));

        assertThat(IntStream.range(0, 2).map(cohortId -> StableIds.getStableCohortId(table, cohortId)))
                .containsExactly(hash, hash + 1);
    }

    private static FleetTable importSites(FleetTable previous, List<String> names) {
        return StableIds.assignStableIds(appendSites(previous, names), previous);
    }

    /** Adds one cohort for each site, without stable ids. */
    private static FleetTable appendSites(FleetTable previous, List<String> names) {
        FleetTable.Builder table = previous.toBuilder();
        for (String name : names) {
            table.addCohorts(FleetTable.Cohort.newBuilder().setSiteId(table.getSitesCount()))
                    .addSites(FleetTable.Site.newBuilder().setName(name));
        }
        return table.build();
    }
}
