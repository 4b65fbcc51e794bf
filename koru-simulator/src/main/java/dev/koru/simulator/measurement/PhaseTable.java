package dev.koru.simulator.measurement;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The text form of a rollout's phases and exposure. */
public final class PhaseTable {
    private static final int SLOWEST_COUNT = 3;
    private static final String ROW_FORMAT = "  %-46s %7s %7s %7s %7s %7s %7s %7s";

    private final List<String> lines = new ArrayList<>();

    private PhaseTable() {}

    /** Returns no lines if no robot was harmed or reverted. */
    public static List<String> formatLines(RolloutResult result) {
        PhaseTable table = new PhaseTable();
        RevertPhases phases = result.phases();
        HarmExposure exposure = result.exposure();
        if (phases != null) {
            table.addTime("Onset to the reference gate's alarm", phases.onsetToEvidenceMs());
            table.addTime("That alarm to the first order", phases.evidenceToOrderMs());
            table.addTime("Onset to the first order", phases.onsetToOrderMs());
            table.addTime("First order to the saved rollback", phases.orderToSavedMs());
        }
        if (phases != null || exposure != null) {
            table.lines.add(
                    ROW_FORMAT.formatted("Milliseconds", "count", "first", "50%", "90%", "99%", "99.9%", "last"));
        }
        if (exposure != null) {
            table.addRow("Onset to a harmed robot's first revert", exposure.onsetToFirstRevertMs());
            if (exposure.evidenceToFirstRevertMs() != null) {
                table.addRow("Reference gate's withdrawal to that revert", exposure.evidenceToFirstRevertMs());
            }
        }
        if (phases != null) {
            table.addFanOut(phases);
        }
        if (exposure != null && exposure.returnedRobotCount() > 0) {
            table.lines.add("  %d harmed robots got the model back, each for %d ms at most"
                    .formatted(exposure.returnedRobotCount(), exposure.maxReturnMs()));
        }
        return table.lines;
    }

    private void addFanOut(RevertPhases phases) {
        addRow("First order to a worker's last revert", phases.orderToWorkerFinishedMs());
        addRow("First order to a robot's revert", phases.orderToRevertMs());
        addSlowest("worker", phases.workers());
        addSlowest("gateway", phases.gateways());
        phases.lastRobots().stream()
                .limit(SLOWEST_COUNT)
                .forEach(robot -> lines.add("  Among the last: %s at %s, worker %s, reverted after %d ms; %s"
                        .formatted(
                                robot.robot(),
                                robot.site(),
                                robot.worker(),
                                robot.orderToRevertMs(),
                                describeDelivery(robot))));
    }

    private static String describeDelivery(RevertPhases.LastRobot robot) {
        return robot.orderToDeliveryMs() == null
                ? "no order reached it"
                : "its %s gateway %s delivered after %d ms"
                        .formatted(robot.standby() ? "standby" : "active", robot.gateway(), robot.orderToDeliveryMs());
    }

    private void addSlowest(String kind, Map<String, Distribution> groups) {
        groups.entrySet().stream()
                .limit(SLOWEST_COUNT)
                .forEach(group -> addRow(
                        group.getKey().isEmpty() ? "  without an order" : "  of " + kind + " " + group.getKey(),
                        group.getValue()));
    }

    private void addTime(String label, @Nullable Long millis) {
        if (millis != null) {
            lines.add("  %-46s %d ms".formatted(label, millis));
        }
    }

    private void addRow(String label, Distribution times) {
        lines.add(ROW_FORMAT.formatted(
                label,
                times.count(),
                times.first(),
                times.p50(),
                times.p90(),
                times.p99(),
                times.p999(),
                times.last()));
    }
}
