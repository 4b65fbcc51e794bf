package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.cli.common.ExitCodes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class KoruTest {
    @TempDir
    Path directory;

    static Stream<String> listCommands() {
        return KoruTools.createCommandLine().getSubcommands().entrySet().stream()
                .flatMap(group -> Stream.concat(
                        Stream.of(group.getKey()),
                        group.getValue().getSubcommands().keySet().stream().map(verb -> group.getKey() + " " + verb)));
    }

    @ParameterizedTest
    @MethodSource("listCommands")
    void everyCommandHasHelp(String command) {
        assertThat(CommandResult.run((command + " --help").split(" "))
                        .expectExitCode(0)
                        .output())
                .startsWith("Usage: koru " + command);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            audit --from 2027-01-31              | --from: expected an ISO 8601 time with an offset
            report query --limit many            | --limit: expected an integer, but found 'many'
            metric define a --kind value         | --kind: expected one of incidents, failures, completions, values
            metric define a --kind values --limit 1,5 | --limit: expected a number, but found '1,5'
            webhook create a --url http://[      | --url: expected a URL
            """)
    void namesTheExpectedValuesOfAnOption(String command, String expectedMessage) {
        assertThat(CommandResult.run(command.split(" "))
                        .expectExitCode(ExitCodes.INVALID_INPUT)
                        .errors())
                .contains(expectedMessage);
    }

    @Test
    void completionCoversSubcommandsAndOptions() {
        assertThat(CommandResult.run("completion").expectExitCode(0).output())
                .contains("rollout rollback", "--known-good");
    }

    @Test
    void validatesAnInventoryOffline() throws IOException {
        Path file = Files.writeString(
                directory.resolve("fleet.csv"),
                "robot_id,site,hardware_revision,task\n1,a,x,pick\n2,a,x,pick\n3,a,y,pick\n");
        assertThat(CommandResult.run("fleet", "validate", file.toString(), "--json")
                        .expectExitCode(0)
                        .parseJson()
                        .toString())
                .isEqualTo("{\"robot_count\":3,\"site_count\":1,\"cohort_count\":2}");
    }

    @ParameterizedTest
    @ValueSource(strings = {"--json", "--json=true"})
    void reportsAMissingFileAsOneLineAndOneJsonObject(String option) throws IOException {
        Path file = directory.resolve("missing.csv");
        CommandResult result =
                CommandResult.run("fleet", "validate", file.toString(), option).expectExitCode(ExitCodes.INVALID_INPUT);
        assertThat(result.errors().lines()).containsExactly("error: " + file + ": no such file or directory");
        assertThat(result.parseJson().get("error").asText()).isEqualTo("invalid");
    }

    @Test
    void explainsHowToLocateACluster() {
        assertThat(CommandResult.run("rollout", "list", "--cluster-directory", directory.toString())
                        .expectExitCode(ExitCodes.INVALID_INPUT)
                        .errors())
                .contains("koru cluster init");
    }
}
