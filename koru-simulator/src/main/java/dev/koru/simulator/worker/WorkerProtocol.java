package dev.koru.simulator.worker;

import com.google.protobuf.ByteString;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.runtime.NodeAddress;
import dev.koru.runtime.Port;
import dev.koru.runtime.Service;
import dev.koru.simulator.wire.CoordinatorMessage;
import dev.koru.simulator.wire.WorkerMessage;
import java.nio.ByteBuffer;
import org.HdrHistogram.Histogram;

/** The link between robot workers and the coordinator. Both sides authenticate with node certificates. */
public final class WorkerProtocol {
    private static final int MAX_MESSAGE_BYTES = 64 << 20;

    public static final Service<WorkerMessage, CoordinatorMessage> SERVICE = new Service<>(
            Port.CONTROLLER, WorkerMessage.parser(), MAX_MESSAGE_BYTES, CoordinatorMessage.parser(), MAX_MESSAGE_BYTES);
    public static final String COORDINATOR_NAME = "simulator";
    public static final int HISTOGRAM_DIGITS = 2;
    private static final long STALE_MILLIS = 3_000;

    private WorkerProtocol() {}

    /** A robot whose link is up is stale this long after the last acknowledgement of a summary, which is 1 s after the next was due. */
    public static long getStaleMillis(int robotCount) {
        return STALE_MILLIS
                + (robotCount >= RobotLimits.ACKNOWLEDGEMENT_DELAY_ROBOT_COUNT
                        ? RobotLimits.MAX_ACKNOWLEDGEMENT_DELAY_MILLIS
                        : 0);
    }

    /** Returns the address of a coordinator that listens on {@code port}. */
    public static NodeAddress createAddress(String host, int port) {
        return new NodeAddress(COORDINATOR_NAME, host, port - SERVICE.port().getOffset());
    }

    public static Histogram parseHistogram(ByteString serialized) {
        // A histogram that has resized itself encodes its original range, which is too small for its counts.
        return Histogram.decodeFromByteBuffer(ByteBuffer.wrap(serialized.toByteArray()), Integer.MAX_VALUE);
    }
}
