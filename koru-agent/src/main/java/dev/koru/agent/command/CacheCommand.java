package dev.koru.agent.command;

import dev.koru.agent.daemon.DaemonConfig;
import dev.koru.agent.daemon.SiteCacheDaemon;
import dev.koru.api.Validation;
import dev.koru.netty.LogQueue;
import java.io.IOException;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "cache", description = "Serve models to the robots of a site, and download each model only once.")
final class CacheCommand implements Callable<Integer> {
    @Mixin
    DirectoryOption directoryOption;

    @Option(
            names = "--listen",
            paramLabel = "HOST:BASE_PORT",
            required = true,
            description = "The cache listens on BASE_PORT + 2.")
    String listenAddress;

    @Option(
            names = "--max-gigabytes",
            paramLabel = "N",
            description = "The size above which files are evicted (default: half of the available disk space).")
    @Nullable
    Double maxGigabytes;

    @Override
    public Integer call() throws IOException, InterruptedException {
        Validation.require(
                maxGigabytes == null || maxGigabytes > 0, "--max-gigabytes must be positive, but is " + maxGigabytes);
        LogQueue.replaceStandardError();
        return AgentCommand.runUntilShutdown(new SiteCacheDaemon(
                directoryOption.getDirectory(),
                DaemonConfig.parseAddress("", listenAddress),
                maxGigabytes == null ? OptionalLong.empty() : OptionalLong.of((long) (maxGigabytes * 1e9))));
    }
}
