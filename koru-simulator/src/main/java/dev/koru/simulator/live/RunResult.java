package dev.koru.simulator.live;

import dev.koru.simulator.measurement.Disruption;
import dev.koru.simulator.measurement.RolloutResult;
import dev.koru.simulator.measurement.UplinkUsage;
import dev.koru.simulator.scenario.LiveRun;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The output of {@code koru sim run}, which docs/simulator.md defines. A figure that was not measured is null. */
public record RunResult(
        LiveRun.Outcome outcome,
        boolean passed,
        long violationCount,
        int robotCount,
        @Nullable Long onsetToRevertMs,
        @Nullable Long evidenceToRevertMs,
        @Nullable Long savedToRevertMs,
        long staleActivationCount,
        @Nullable Long lostReportCount,
        @Nullable Long doubleCountedReportCount,
        @Nullable Long lateReportCount,
        @Nullable Long stormReportsPerSecond,
        @Nullable Double stormServerCores,
        @Nullable Long freshnessP99Ms,
        @Nullable Long replayDrainMs,
        @Nullable Long stormOfferedReportsPerSecond,
        @Nullable Long freshnessMaxMs,
        long generatorLagMaxMs,
        @Nullable Long storedReportCount,
        long resentReportCount,
        @Nullable Double storedBytesPerReport,
        @Nullable Long peakServerRssBytes,
        long connectMs,
        @Nullable Long reconnectMs,
        @Nullable Long recoveryMs,
        int faultCount,
        long controllerElectionCount,
        long partitionElectionCount,
        int nodeCount,
        int workerCount,
        long clockErrorMs,
        long seed,
        List<RolloutResult> rollouts,
        List<Disruption> disruptions,
        List<UplinkUsage> uplinks,
        List<String> violations,
        List<String> unmetExpectations,
        List<String> errors) {}
