package dev.koru.tools.sim;

import picocli.CommandLine.Command;

/** The {@code koru sim} command group. */
@Command(
        name = "sim",
        description = "Run scenarios against real server processes.",
        subcommands = {SeedsCommand.class, RunCommand.class, RobotsCommand.class})
public final class SimCommand {}
