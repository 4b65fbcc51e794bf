package dev.koru.tools.sim;

import dev.koru.api.json.Json;
import dev.koru.simulator.live.LiveRunner;
import dev.koru.simulator.live.RunResult;
import dev.koru.simulator.measurement.PhaseTable;
import dev.koru.simulator.measurement.RolloutResult;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The text form of a run's result. It omits the figures that were not measured. */
final class ReportFormatter {
    private final List<String> lines = new ArrayList<>();

    private ReportFormatter() {}

    static String formatReport(LiveRunner.Report report, boolean withPhases) {
        ReportFormatter formatter = new ReportFormatter();
        formatter.lines.add("\nTimeline");
        formatter.lines.addAll(report.timeline());
        for (RolloutResult rollout : report.result().rollouts()) {
            formatter.addRollout(rollout);
            if (withPhases) {
                formatter.lines.addAll(PhaseTable.formatLines(rollout));
            }
        }
        formatter.addRun(report.result());
        return String.join("\n", formatter.lines);
    }

    private void addRollout(RolloutResult rollout) {
        lines.add("\n" + rollout.rollout() + ": "
                + Json.formatEnum(rollout.outcome()).replace('_', ' '));
        addFigure("Onset of harm to last robot on the old model", rollout.onsetToRevertMs(), " ms");
        addFigure("Enough evidence to start of last revert", rollout.evidenceToRevertMs(), " ms");
        addFigure("Saved rollback to start of last revert", rollout.savedToRevertMs(), " ms");
        addFigure("Suspend to last robot on the old model", rollout.suspendToRevertMs(), " ms");
        addFigure("Majority loss to last robot on the old model", rollout.majorityLossToRevertMs(), " ms");
        addCount("Robots reverted", rollout.revertedRobotCount());
        addCount("Robots unreachable at the rollback", rollout.unreachableRobotCount());
        addCount("Robots that got a deposed leader's grant", rollout.staleGrantRobotCount());
    }

    private void addRun(RunResult result) {
        lines.add("\n%d robots, %d nodes, %d node faults"
                .formatted(result.robotCount(), result.nodeCount(), result.faultCount()));
        addFigure("Reports stored", result.storedReportCount(), "");
        addFigure("Reports flagged late", result.lateReportCount(), "");
        addFigure("Storm, offered", result.stormOfferedReportsPerSecond(), " reports/s");
        addFigure("Storm, acknowledged", result.stormReportsPerSecond(), " reports/s");
        addFigure("Storm, CPU of all servers", result.stormServerCores(), " cores");
        addFigure("Summary freshness, p99", result.freshnessP99Ms(), " ms");
        addFigure("Replay of the backlog", result.replayDrainMs(), " ms");
        addFigure("Reconnection", result.reconnectMs(), " ms");
        addFigure("Elections of the controllers", result.controllerElectionCount(), "");
        addFigure("Elections of the partitions", result.partitionElectionCount(), "");
        result.disruptions()
                .forEach(disruption ->
                        lines.add("  Disruption from " + disruption.startMs() + " ms: " + disruption.describe()));
        result.uplinks().forEach(uplink -> lines.add("  Limited uplinks: " + uplink.describe()));
        addFigure("Violations of the promises P1 to P5", result.violationCount(), "");
        lines.addAll(result.violations());
        lines.addAll(result.unmetExpectations());
        lines.addAll(result.errors());
    }

    private void addCount(String label, int count) {
        addFigure(label, count == 0 ? null : count, "");
    }

    private void addFigure(String label, @Nullable Number value, String unit) {
        if (value != null) {
            lines.add("  %-46s %s%s".formatted(label, value, unit));
        }
    }
}
