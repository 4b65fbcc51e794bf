package dev.koru.simulator.robot;

import dev.koru.runtime.EventLoop;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** The simulation that hosts one robot: it paces the robot's handshakes and receives its measurements, on its event loop. */
public interface RobotHost {
    /** Runs {@code dial}, which returns false if the attempt was abandoned, now or later. Robots that share a thread must spread out their TLS handshakes. */
    default void admitConnection(BooleanSupplier dial) {
        boolean unused = dial.getAsBoolean();
    }

    /** Runs {@code download} now or later. It is {@code urgent} unless it is a prefetch. */
    default void admitDownload(Runnable download, boolean urgent) {
        download.run();
    }

    /** Returns the thread on which the control process ends its lease, if other robots can delay the agent's. */
    default Optional<EventLoop> findDeadlineLoop() {
        return Optional.empty();
    }

    /** A switch of {@code component}, a wire name, has completed. {@code modelId} is 0 if no model runs. */
    default void onModelRunning(String component, long modelId) {}

    /** Counts only the reports that were not acknowledged before. */
    default void onReportsAcknowledged(long reportCount) {}

    default void onReportsResent(long reportCount) {}

    /** The agent has dialed a gateway while its link was up. */
    default void onGatewayDialed() {}

    /** An established gateway connection has ended while the link was up. */
    default void onConnectionLost() {}

    /** {@code latencyMillis} runs from the first sending. Summaries that a link outage delayed are omitted. */
    default void onSummaryAcknowledged(long latencyMillis) {}
}
