package dev.koru.simulator.measurement;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Where the time of one rollback went; docs/simulator.md defines the figures. A robot's time runs from the first order
 * to the start of its revert.
 *
 * @param workers the robots' times by worker process, slowest first
 * @param gateways the robots' times by the gateway that delivered the order, slowest first
 */
public record RevertPhases(
        long orderEpochMs,
        @Nullable Long onsetToEvidenceMs,
        @Nullable Long evidenceToOrderMs,
        @Nullable Long onsetToOrderMs,
        long orderToSavedMs,
        Distribution orderToRevertMs,
        Distribution orderToWorkerFinishedMs,
        int standbyRobotCount,
        Map<String, Distribution> workers,
        Map<String, Distribution> gateways,
        List<LastRobot> lastRobots) {

    /** One of the robots that reverted last. {@code gateway} is empty if it reverted without an order or a directive. */
    public record LastRobot(
            String robot,
            String site,
            String worker,
            String gateway,
            boolean standby,
            @Nullable Long orderToDeliveryMs,
            long orderToRevertMs) {}
}
