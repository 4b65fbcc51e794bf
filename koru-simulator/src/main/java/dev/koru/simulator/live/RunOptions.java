package dev.koru.simulator.live;

import dev.koru.runtime.NodeAddress;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Where a live run takes place.
 *
 * @param scenarioYaml a scenario without an {@code extends} key
 * @param clusterDirectory a running cluster that has no fleet yet, or null to start a local one
 * @param workDirectory where logs and data are kept, or null for a temporary directory
 * @param workerCount the number of robot processes, or null to derive it from the fleet size
 * @param listenAddress where workers that were started elsewhere connect, or null to start local workers
 * @param keepRunning whether the robots go on reporting after the last rollout, which skips the check of report totals
 * @param printsPhases whether the text output has the table of each rollback's phases
 */
public record RunOptions(
        String scenarioYaml,
        long seed,
        @Nullable Path clusterDirectory,
        @Nullable Path workDirectory,
        @Nullable Integer workerCount,
        @Nullable NodeAddress listenAddress,
        boolean keepRunning,
        boolean printsPhases) {}
