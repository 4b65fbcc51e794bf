package dev.koru.tools;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.koru.api.json.Json;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;

/** The exit code and output of a {@code koru} command that ran in this process. */
record CommandResult(int exitCode, String output, String errors) {
    static CommandResult run(String... arguments) {
        StringWriter output = new StringWriter();
        StringWriter errors = new StringWriter();
        int exitCode = KoruTools.createCommandLine(arguments)
                .setOut(new PrintWriter(output))
                .setErr(new PrintWriter(errors))
                .execute(arguments);
        return new CommandResult(exitCode, output.toString(), errors.toString());
    }

    CommandResult expectExitCode(int expected) {
        assertThat(exitCode).as(errors).isEqualTo(expected);
        return this;
    }

    JsonNode parseJson() throws IOException {
        return Json.MAPPER.readTree(output);
    }
}
