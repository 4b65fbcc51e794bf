package dev.koru.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.protocol.wire.FleetTable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CohortIdsTest {
    /** Each site has one cohort. Their stable ids are 500 and 600, and the robot is in the first. */
    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "the present cohort,                  501, 0, 60000, true,  1",
        "a former cohort,                     601, 1, 60000, true,  2",
        "a site that a restore has reassigned, 601, 0, 60000, true,  0",
        "a cohort that a restore has removed, 701, 0, 60000, true,  0",
        "a cohort that the view lacks,        701, 0, 60000, false, 2147483647",
        "a cohort from the standby gateway,   701, 0,   500, true,  2147483647",
        "a current report without a cohort,     0, 0,   500, true,  1",
        "the same from a former site,           0, 1,   500, true,  0",
        "a late report without a cohort,        0, 0, 60000, false, 0"
    })
    void resolvesCohort(
            String name, int cohortNumber, int siteId, long ageMillis, boolean viewIsCurrent, int expectedNumber) {
        FleetTable.Builder fleet = FleetTable.newBuilder();
        fleet.addCohortsBuilder().setSiteId(0).setStableId(500);
        fleet.addCohortsBuilder().setSiteId(1).setStableId(600);

        assertThat(new CohortIds(fleet.build())
                        .resolveCohort(
                                new FleetView.Placement(0, 0, 0), cohortNumber, siteId, ageMillis, viewIsCurrent))
                .as(name)
                .isEqualTo(expectedNumber);
    }
}
