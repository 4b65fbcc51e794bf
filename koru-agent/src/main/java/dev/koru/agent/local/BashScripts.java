package dev.koru.agent.local;

import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Builds and recognizes the command lines of the Bash scripts in this package's resources. */
final class BashScripts {
    private BashScripts() {}

    /** Returns a command that runs the concatenation of {@code scriptNames} with {@code processName} as {@code $0}. */
    static List<String> createCommand(String processName, List<String> scriptNames, List<String> arguments)
            throws IOException {
        StringBuilder script = new StringBuilder();
        for (String scriptName : scriptNames) {
            try (InputStream input = Objects.requireNonNull(BashScripts.class.getResourceAsStream(scriptName))) {
                script.append(new String(input.readAllBytes(), StandardCharsets.UTF_8));
            }
        }
        List<String> command = new ArrayList<>(List.of("bash", "-c", script.toString(), processName));
        command.addAll(arguments);
        return command;
    }

    static boolean hasProcessName(List<String> command, String processName) {
        return command.size() > 3
                && command.get(0).equals("bash")
                && command.get(3).equals(processName);
    }
}
