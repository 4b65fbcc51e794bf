package dev.koru.agent.command;

import dev.koru.agent.daemon.DaemonConfig;
import dev.koru.api.Validation;
import dev.koru.runtime.NodeAddress;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that a site cache and a site node share. */
final class CacheOptions {
    @Option(
            names = "--listen",
            paramLabel = "HOST:BASE_PORT",
            required = true,
            description = "The cache listens on BASE_PORT + 2, and a site node also on BASE_PORT + 1.")
    String listenAddress;

    @Option(
            names = "--max-gigabytes",
            paramLabel = "N",
            description = "The size above which files are evicted (default: half of the available disk space).")
    @Nullable
    Double maxGigabytes;

    NodeAddress parseListenAddress() {
        return DaemonConfig.parseAddress("", listenAddress);
    }

    OptionalLong parseCapacityBytes() {
        Validation.require(
                maxGigabytes == null || maxGigabytes > 0, "--max-gigabytes must be positive, but is " + maxGigabytes);
        return maxGigabytes == null ? OptionalLong.empty() : OptionalLong.of((long) (maxGigabytes * 1e9));
    }
}
