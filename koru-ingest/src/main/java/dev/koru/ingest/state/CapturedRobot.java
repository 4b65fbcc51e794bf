package dev.koru.ingest.state;

import dev.koru.ingest.proto.RobotSnapshot;
import org.jspecify.annotations.Nullable;

/**
 * One robot in all snapshots until it changes. The first snapshot's thread serializes it, so the partition's thread only makes a shallow
 * copy, and a collection then finds one array instead of about 20 objects. Thread-safe.
 */
final class CapturedRobot {
    private static final byte[] NO_BYTES = {};

    private @Nullable RobotState copy;
    private byte[] bytes = NO_BYTES;

    CapturedRobot(RobotState robot) {
        copy = robot.copyStoredState();
    }

    /** {@code bytes} is a serialized {@link RobotSnapshot}. */
    CapturedRobot(byte[] bytes) {
        this.bytes = bytes;
    }

    /** Returns a serialized {@link RobotSnapshot}, which the caller must not change. */
    synchronized byte[] getBytes() {
        if (copy != null) {
            bytes = copy.createSnapshot().toByteArray();
            copy = null;
        }
        return bytes;
    }
}
