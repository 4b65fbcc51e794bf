package dev.koru.ingest.state;

import dev.koru.protocol.wire.RobotStatus;
import java.util.Optional;

/**
 * A period without frames from a robot whose last status had a leased model. Times are on the wall clock.
 *
 * @param endMillis the time of the next status, or {@link Long#MAX_VALUE}
 */
record CanarySilence(RobotStatus status, long startMillis, long endMillis) {
    /** Returns the silence since the robot's last frame, unless its model needs no lease. */
    static Optional<CanarySilence> findCurrentSilence(PartitionState state, RobotState robot, long endMillis) {
        return Optional.ofNullable(robot.getStatus())
                .filter(ModelRuns::needsLease)
                .map(status -> {
                    long contactMillis = robot.getLastSeenMillis().orElseThrow();
                    // The log clock has stood still in an outage of the partition, while the lease has not.
                    return new CanarySilence(
                            status,
                            state.findPastEpochMillis(contactMillis).orElse(state.toEpochMillis(contactMillis)),
                            endMillis);
                });
    }

    boolean isLeaseExpired(long modelId, long epochMillis, int leaseMillis) {
        return leaseMillis > 0
                && modelId == status.getRunningModelId()
                && epochMillis > startMillis + leaseMillis
                && epochMillis < endMillis;
    }
}
