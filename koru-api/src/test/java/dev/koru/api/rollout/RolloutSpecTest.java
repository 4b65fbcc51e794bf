package dev.koru.api.rollout;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.ApiException;
import dev.koru.api.fleet.Selector;
import dev.koru.api.json.Json;
import dev.koru.api.json.Yaml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RolloutSpecTest {
    private static final String MINIMAL = "name: picker-2\nmodel: 1.10\n";

    @TempDir
    Path directory;

    @Test
    void appliesDefaultsAndKeepsNumericNamesAsText() throws IOException {
        RolloutSpec spec = readSpec(MINIMAL);
        assertThat(spec.model()).isEqualTo("1.10");
        assertThat(spec.stages()).isEqualTo(StageSpec.DEFAULT_STAGES);
        assertThat(spec.metrics()).isEmpty();
        assertThat(spec.selector()).isEqualTo(Selector.ALL);
    }

    @ParameterizedTest
    @CsvSource({"selector:", "selector: {sites: }", "'stages: [{percent: 100, require_approval: }]'"})
    void refusesASelectorOrApprovalWithoutAValue(String line) {
        assertThatThrownBy(() -> readSpec(MINIMAL + line)).hasMessageContaining("has no value");
    }

    @Test
    void readsNoBreakSpacesAsSpaces() throws IOException {
        assertThat(readSpec(MINIMAL.replace(' ', '\u00a0'))).isEqualTo(readSpec(MINIMAL));
    }

    @Test
    void readsWindowsFiles() throws IOException {
        assertThat(readSpec("\ufeff" + MINIMAL.replace("\n", "\r\n"))).isEqualTo(readSpec(MINIMAL));
    }

    @Test
    void roundTripsEveryFieldThroughJson() throws IOException {
        RolloutSpec spec = readSpec(MINIMAL + """
                selector: {sites: [NO, 010], tasks: [pick]}
                stages:
                  - {percent: 0.5, min_soak_seconds: 60, require_approval: true}
                  - {percent: 100, holdback: true}
                  - {percent: 100}
                metrics: [safety_stop]
                shadow: true
                freeze_windows:
                  - {time_zone: Europe/Berlin, days: [friday], start: 22:00, end: 06:00}
                """);
        assertThat(spec.selector().sites()).containsExactly("NO", "010");
        assertThat(spec.freezeWindows().get(0).start()).isEqualTo("22:00");
        assertThat(Json.MAPPER.readValue(Json.encode(spec), RolloutSpec.class)).isEqualTo(spec);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            stagse: []                            | stagse: unknown field; expected one of
            stages: 5                             | stages: expected a list
            stages: [{percent: 10%}]              | stages[0].percent: expected a number, but found '10%'
            stages: [{percent: 150}]              | stages[0]: percent must be above 0 and at most 100
            stages: [{percent: 10}, {percent: 5}] | stage 2 (percent 5.0) must be wider than stage 1
            stages: [{percent: 10}]               | the last stage must have percent 100
            stages: [{percent: 100, max_fleet_rate_ratio: 1}] | max_fleet_rate_ratio must be above 1
            name: other                           | Duplicate field 'name'
            shadow: maybe                         | shadow: expected true or false
            selector: {sites: [null]}             | selector.sites[0]: a value is required
            freeze_windows: [{start: 08:00}]      | freeze_windows[0].time_zone: a value is required
            selector: {sites: [a                  | line 3
            freeze_windows: [{time_zone: UTC, start: 2027-12-20, end: 06:00}]      | both be times of day, or both be dates
            freeze_windows: [{time_zone: UTC, start: 2027-12-20, end: 2027-01-06}] | must be after start
            freeze_windows: [{time_zone: UTC, start: 2027-12-20T08:00Z, end: 2028-01-06}] | but one is '2027-12-20T08:00Z'
            """)
    void namesTheCauseOfAnError(String line, String expectedMessage) {
        assertThatThrownBy(() -> readSpec(MINIMAL + line))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining(expectedMessage);
    }

    @Test
    void rejectsMissingModelAndSecondDocument() {
        assertThatThrownBy(() -> readSpec("name: a")).hasMessageContaining("model: a value is required");
        assertThatThrownBy(() -> readSpec(MINIMAL + "---\n" + MINIMAL)).hasMessageContaining("exactly one mapping");
    }

    private RolloutSpec readSpec(String text) throws IOException {
        return Yaml.read(Files.writeString(directory.resolve("spec.yaml"), text), RolloutSpec.class);
    }
}
