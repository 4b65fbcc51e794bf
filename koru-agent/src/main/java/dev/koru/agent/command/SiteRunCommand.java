package dev.koru.agent.command;

import dev.koru.agent.daemon.DaemonConfig;
import dev.koru.agent.daemon.SiteNodeDaemon;
import dev.koru.netty.LogQueue;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code site run} command. */
@Command(
        name = "run",
        description = "Run a site node: a site cache that can also hold a model on the robots of its site.")
public final class SiteRunCommand implements Callable<Integer> {
    @Mixin
    DirectoryOption directoryOption;

    @Mixin
    CacheOptions options;

    @Option(
            names = "--metrics",
            paramLabel = "HOST:PORT",
            description = "Serve Prometheus metrics over HTTP at this address.")
    @Nullable
    String metricsAddress;

    @Override
    public Integer call() throws IOException, InterruptedException {
        OptionalLong capacityBytes = options.parseCapacityBytes();
        Optional<InetSocketAddress> metrics = Optional.ofNullable(metricsAddress)
                .map(text -> DaemonConfig.parseAddress("", text))
                .map(address -> new InetSocketAddress(address.host(), address.basePort()));
        LogQueue.replaceStandardError();
        return AgentCommand.runUntilShutdown(new SiteNodeDaemon(
                directoryOption.getDirectory(), options.parseListenAddress(), capacityBytes, metrics));
    }
}
