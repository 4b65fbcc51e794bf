package dev.koru.agent.command;

import picocli.CommandLine.Command;

/** The commands on the machine of a site node. */
@Command(
        name = "site",
        description = "Run a site node, which caches models and holds a harmful one without an uplink.",
        subcommands = {SiteRunCommand.class, SiteStatusCommand.class, SiteRevertCommand.class})
final class SiteCommand {}
