package dev.koru.cli.rollout;

import dev.koru.cli.summary.VerifyReportCommand;
import dev.koru.cli.summary.WriteReportCommand;
import picocli.CommandLine.Command;

/** The {@code koru rollout} command group. */
@Command(
        name = "rollout",
        description = "Plan, start, inspect and control rollouts.",
        subcommands = {
            PlanCommand.class,
            StartCommand.class,
            ListCommand.class,
            QueueCommands.ListQueue.class,
            QueueCommands.Dequeue.class,
            StatusCommand.class,
            WatchCommand.class,
            ExplainCommand.class,
            HistoryCommand.class,
            WriteReportCommand.class,
            VerifyReportCommand.class,
            PauseCommand.class,
            ResumeCommand.class,
            ApproveCommand.class,
            AcknowledgeCommand.class,
            AdvanceCommand.class,
            RollbackCommand.class,
            SuspendCommand.class,
            RetryCommand.class,
        })
public final class RolloutCommand {}
