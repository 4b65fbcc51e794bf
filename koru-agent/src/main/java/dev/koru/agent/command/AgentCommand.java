package dev.koru.agent.command;

import dev.koru.agent.daemon.AgentDaemon;
import dev.koru.netty.LogQueue;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The {@code koru agent} command. */
@Command(
        name = "agent",
        description = "Run the agent on a robot, or manage it with a subcommand.",
        subcommands = {
            EnrollCommand.class,
            StatusCommand.class,
            RevertCommand.class,
            CacheCommand.class,
            SiteCommand.class
        })
public final class AgentCommand implements Callable<Integer> {
    @Mixin
    DirectoryOption directoryOption;

    @Override
    public Integer call() throws IOException, InterruptedException {
        LogQueue.replaceStandardError();
        return runUntilShutdown(new AgentDaemon(directoryOption.getDirectory()));
    }

    /** Blocks until a signal ends the process, and closes {@code daemon} first. */
    static int runUntilShutdown(Closeable daemon) throws InterruptedException {
        CountDownLatch closed = new CountDownLatch(1);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            try {
                daemon.close();
            } catch (IOException e) {
                System.err.println("error: " + e.getMessage());
            }
            LogQueue.drainStandardError();
            closed.countDown();
        }));
        closed.await();
        return CommandLine.ExitCode.OK;
    }
}
