package dev.koru.tools.gate;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.koru.api.json.Json;
import dev.koru.cli.common.ExitCodes;
import dev.koru.tools.KoruTools;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import org.junit.jupiter.api.Test;

class GateCommandTest {
    private static JsonNode runCommand(String arguments, int expectedExitCode) throws IOException {
        StringWriter output = new StringWriter();
        int exitCode = KoruTools.createCommandLine("gate")
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(Writer.nullWriter()))
                .execute(("gate " + arguments + " --json").split(" ", -1));
        assertThat(exitCode).as(output.toString()).isEqualTo(expectedExitCode);
        return Json.MAPPER.readTree(output.toString());
    }

    @Test
    void evaluatesAScenarioIndependentlyOfTheThreadCount() throws IOException {
        String arguments =
                "evaluate ../scenarios/bad-release.yaml --trials 4 --trials-per-fleet 2 --set fleet.robots=1000 --set history.duration=2d --threads ";

        JsonNode result = runCommand(arguments + 1, ExitCodes.SUCCESS);

        assertThat(result.get("trial_count").asInt()).isEqualTo(4);
        assertThat(result.get("rollback_count").asInt()).isEqualTo(4);
        assertThat(result.get("promotion_count").asInt()).isZero();
        assertThat(result.get("detection_p50_seconds").asDouble())
                .isBetween(1.0, result.get("detection_p95_seconds").asDouble());
        assertThat(result.get("promotion_p50_seconds").isNull()).isTrue();
        assertThat(runCommand(arguments + 3, ExitCodes.SUCCESS)).isEqualTo(result);
    }

    @Test
    void rejectsAnUnknownOverride() throws IOException {
        JsonNode result =
                runCommand("evaluate ../scenarios/bad-release.yaml --set rates.rate=6", ExitCodes.INVALID_INPUT);

        assertThat(result.get("message").asText()).contains("rates.rate: unknown field");
    }

    @Test
    void replaysTheExample() throws IOException {
        JsonNode result = runCommand(
                "replay ../examples/replay/reports.csv --history ../examples/replay/history.csv", ExitCodes.SUCCESS);

        assertThat(result.get("outcome").asText()).isEqualTo("rolled_back");
        assertThat(result.get("report_count").asInt()).isEqualTo(320);
    }

    @Test
    void replaysWithoutHistory() throws IOException {
        JsonNode result = runCommand("replay ../examples/replay/reports.csv", ExitCodes.SUCCESS);

        assertThat(result.get("outcome").asText()).isEqualTo("rolled_back");
    }
}
