package dev.koru.cli.cluster;

import picocli.CommandLine.Command;

/** The {@code koru cluster} command group. */
@Command(
        name = "cluster",
        description = "Create, inspect and change a cluster.",
        subcommands = {
            InitCommand.class,
            StartCommand.class,
            StopCommand.class,
            StatusCommand.class,
            SettingsCommand.class,
            SplitCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            RebuildCommand.class,
            DrillCommand.class,
            RecoverCommand.class,
            ResetAdminTokenCommand.class,
            ReissueCertificatesCommand.class,
        })
public final class ClusterCommand {}
