package dev.koru.agent.command;

import dev.koru.agent.daemon.SiteCacheDaemon;
import dev.koru.netty.LogQueue;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "cache", description = "Serve models to the robots of a site, and download each model only once.")
final class CacheCommand implements Callable<Integer> {
    @Mixin
    DirectoryOption directoryOption;

    @Mixin
    CacheOptions options;

    @Override
    public Integer call() throws IOException, InterruptedException {
        OptionalLong capacityBytes = options.parseCapacityBytes();
        LogQueue.replaceStandardError();
        return AgentCommand.runUntilShutdown(
                new SiteCacheDaemon(directoryOption.getDirectory(), options.parseListenAddress(), capacityBytes));
    }
}
