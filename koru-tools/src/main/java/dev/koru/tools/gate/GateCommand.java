package dev.koru.tools.gate;

import picocli.CommandLine.Command;

/** The {@code koru gate} command group. */
@Command(
        name = "gate",
        description = "Run the health gate offline, on simulated or recorded reports.",
        subcommands = {EvaluateCommand.class, CompareCommand.class, ComponentsCommand.class, ReplayCommand.class})
public final class GateCommand {}
