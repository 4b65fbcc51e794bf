package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.cli.common.FleetNames;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CohortListTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1,2,3                           | 1;2;3
            bonn/a/pick,7,lyon/a/pick       | bonn/a/pick;7;lyon/a/pick
            Bonn, South/a/pick              | Bonn, South/a/pick
            7,Bonn, South/a/pick,lyon/a,b/c | 7;Bonn, South/a/pick;lyon/a,b/c
            bonn/a/pick,pack                | bonn/a/pick,pack
            1,,2                            | 1,,2
            ','                             | ','
            ''                              | ''
            """)
    void splitsOnlyBetweenWholeCohorts(String list, String expectedCohorts) {
        assertThat(FleetNames.splitCohortList(list)).containsExactly(expectedCohorts.split(";"));
    }
}
