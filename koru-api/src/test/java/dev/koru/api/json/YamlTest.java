package dev.koru.api.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.ApiException;
import dev.koru.api.rollout.RolloutSpec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class YamlTest {
    @TempDir
    Path directory;

    record Hook(
            List<String> command,
            int timeoutSeconds,
            boolean enabled,
            @Nullable Instant expiresAt) {}

    record Hooks(List<Hook> hooks) {}

    @Test
    void expandsAliasesAndMergeKeys() throws IOException {
        assertThat(readHooks("""
                        - &first {command: [&ctl /usr/bin/ctl, load], timeout_seconds: 1_000, enabled: yes, expires_at: }
                        - <<: *first
                          command: [*ctl, stop]
                        - *first
                        """))
                .containsExactly(
                        new Hook(List.of("/usr/bin/ctl", "load"), 1000, true, null),
                        new Hook(List.of("/usr/bin/ctl", "stop"), 1000, true, null),
                        new Hook(List.of("/usr/bin/ctl", "load"), 1000, true, null));
    }

    @Test
    void neverReadsDigitsAsOctal() throws IOException {
        assertThat(readHooks("- {command: [chmod, 0600, 1.10, '*', 22:00, 2027-01-01], timeout_seconds: 0600}"))
                .containsExactly(
                        new Hook(List.of("chmod", "0600", "1.10", "*", "22:00", "2027-01-01"), 600, false, null));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            - command: [*ctl]                          | undefined alias ctl
            - command: &loop [*loop]                   | the aliases are recursive
            - {timeout_seconds: 01, timeout_seconds: 2} | Duplicate field
            - expires_at: 20270131                     | expires_at: expected an ISO 8601 time
            """)
    void namesTheCauseOfAnError(String items, String expectedMessage) {
        assertThatThrownBy(() -> readHooks(items))
                .isInstanceOf(ApiException.class)
                .hasMessageContaining(expectedMessage);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            stages: [{percent: 100, require_approval: ""}]  | stages/0/require_approval
            stages: [{percent: 100, require_approval: ' '}] | stages/0/require_approval
            stages: [{percent: 100, pilot_sites: }]         | stages/0/pilot_sites
            selector: {exclude: [{sites: [a], tasks: }]}    | selector/exclude/0/tasks
            critical_events:                                | critical_events
            freeze_windows: # * makes the expander rewrite  | freeze_windows
            watch_seconds: ""                               | watch_seconds
            """)
    void refusesABlankValueInARequest(String line, String expectedPath) throws IOException {
        Path file = Files.writeString(directory.resolve("spec.yaml"), "name: a\nmodel: m\n" + line + "\n");

        assertThatThrownBy(() -> Yaml.readRequest(file, RolloutSpec.class))
                .hasMessageEndingWith(": " + expectedPath + " has no value; remove it to use the default");
    }

    @Test
    void readsAWrittenRequestWithItsExplicitNulls() throws IOException {
        Path file = directory.resolve("spec.yaml");
        RolloutSpec spec = RolloutSpec.of("a", "m", List.of(), null);
        Yaml.write(file, spec);

        assertThat(Yaml.readRequest(file, RolloutSpec.class)).isEqualTo(spec);
    }

    @Test
    void refusesExponentialExpansion() {
        String items = IntStream.range(0, 40)
                .mapToObj(level -> "- &a%d [*a%d, *a%d]\n".formatted(level + 1, level, level))
                .collect(Collectors.joining("", "- &a0 x\n", ""));

        assertThatThrownBy(() -> readHooks(items)).hasMessageContaining("expand to more than");
    }

    private List<Hook> readHooks(String items) throws IOException {
        return Yaml.read(Files.writeString(directory.resolve("hooks.yaml"), "hooks:\n" + items), Hooks.class)
                .hooks();
    }
}
