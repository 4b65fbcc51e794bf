package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.cli.common.ExitCodes;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Four of the ten cohorts are in the north. */
class StageLabelsIT {
    @RegisterExtension
    static final ClusterExtension cluster = new ClusterExtension();

    @BeforeAll
    static void importLabels() throws IOException {
        StringBuilder rows = new StringBuilder("robot_id,site,hardware_revision,task,region\n");
        for (String site : List.of("bonn", "lyon", "oslo", "riga", "rome")) {
            for (String task : List.of("pick", "tote")) {
                String region = List.of("oslo", "riga").contains(site) ? "north" : "south";
                rows.append("%1$s-%2$s,%1$s,rev-a,%2$s,%3$s\n".formatted(site, task, region));
            }
        }
        Files.writeString(cluster.resolvePath("fleet.csv"), rows);
        cluster.runCommand("fleet import ./fleet.csv", 0);
        cluster.runCommand("token create author --role operator --secret-file ./author.token", 0);
        cluster.createRelease("bonn");
        cluster.createRelease("lyon");
    }

    @Test
    void givesTheModelToOneRegionFirst() throws IOException {
        Files.writeString(cluster.resolvePath("north.yaml"), """
                name: north
                model: bonn
                stages:
                  - {percent: 50, labels: [region=north]}
                  - {percent: 100, labels: [region=north]}
                  - {percent: 70}
                  - {percent: 100}
                """);
        assertThat(cluster.runCommand("rollout plan ./north.yaml --json", 0)
                        .parseJson()
                        .get("stages")
                        .findValuesAsText("cohort_count"))
                .containsExactly("2", "4", "7", "10");
        assertThat(cluster.runCommand("rollout start ./north.yaml --token-file ./author.token", 0)
                        .output())
                .contains("1 of 4 (50% of region=north)");
        cluster.runCommand("rollout advance north --override --reason test", 0);

        String history = cluster.runCommand("rollout history north --json", 0).output();
        assertThat(history)
                .contains("oslo/rev-a/pick", "oslo/rev-a/tote", "riga/rev-a/pick", "riga/rev-a/tote")
                .doesNotContain("bonn/", "lyon/", "rome/");
        cluster.runCommand("rollout rollback north", 0);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            stages: [{percent: 10, labels: [region=west]}, {percent: 100}]                                     | region=west
            stages: [{percent: 10, labels: [north]}, {percent: 100}]                                           | KEY=VALUE
            stages: [{percent: 10}, {percent: 100, labels: [region=north]}]                                    | the last stage
            stages: [{percent: 100, labels: [region=south]}, {percent: 50}, {percent: 100}]                    | already have 60.0%
            stages: [{percent: 50}, {percent: 10, labels: [region=north]}, {percent: 100}]                     | must be wider
            stages: [{percent: 100, labels: [region=north, region=south]}, {percent: 100}]                     | no target cohort on the old model
            stages: [{percent: 10, labels: [region=north], pilot_sites: [rome]}, {percent: 100}]               | cannot have pilot_sites
            selector: {sites: [rome]}, stages: [{percent: 10, labels: [region=north]}, {percent: 100}]         | no target cohort matches
            """)
    void refusesAStageThatCannotWork(String fields, String expectedMessage) throws IOException {
        Files.writeString(cluster.resolvePath("spec.yaml"), "{name: refused, model: lyon, " + fields + "}");

        assertThat(cluster.runCommand("rollout start ./spec.yaml", ExitCodes.INVALID_INPUT)
                        .errors())
                .contains(expectedMessage);
    }

    @Test
    void policyLimitsTheShareOfAllTargets() throws IOException {
        Files.writeString(
                cluster.resolvePath("south.yaml"),
                "{name: south, model: lyon, stages: [{percent: 100, labels: [region=south]}, {percent: 100}]}");

        assertThat(cluster.runCommand("rollout start ./south.yaml --token-file ./author.token", ExitCodes.ACCESS_DENIED)
                        .errors())
                .contains("at most 50.0 of all target cohorts");
    }
}
