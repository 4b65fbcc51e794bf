package dev.koru.agent.control;

import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.RobotStatus;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;

/** A robot's condition, and its cause in words for an operator. */
public record Diagnosis(RobotStatus.Condition condition, String cause) {
    public static final Diagnosis NORMAL = new Diagnosis(RobotStatus.Condition.CONDITION_NORMAL, "");

    /** Shortens the cause to the limit of the wire. */
    public RobotStatus applyTo(RobotStatus.Builder status) {
        CharBuffer text = CharBuffer.wrap(cause);
        if (!cause.isEmpty()) {
            StandardCharsets.UTF_8.newEncoder().encode(text, ByteBuffer.allocate(RobotLimits.MAX_CAUSE_BYTES), true);
        }
        return status.setCondition(condition).setCause(text.flip().toString()).build();
    }
}
