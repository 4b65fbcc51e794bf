package dev.koru.tools;

import dev.koru.cli.Koru;
import dev.koru.tools.gate.GateCommand;
import dev.koru.tools.sim.DemoCommand;
import dev.koru.tools.sim.SimCommand;
import java.util.Map;
import picocli.CommandLine;

/** The {@code koru} command with the {@code demo}, {@code gate} and {@code sim} groups added. */
public final class KoruTools {
    private KoruTools() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine(arguments).execute(arguments));
    }

    public static CommandLine createCommandLine(String... arguments) {
        return Koru.createCommandLine(
                Map.of("demo", DemoCommand.class, "gate", GateCommand.class, "sim", SimCommand.class), arguments);
    }
}
