package dev.koru.agent.fencing;

import dev.koru.protocol.wire.Hold;

/** What a request for a hold has done. {@code hold} is the one that the robot keeps, or else the request. */
public record HoldResult(Outcome outcome, Hold hold) {
    public enum Outcome {
        /** The robot leaves the model, or stays off it. */
        HELD,
        /** The robot has no usable fallback, so it keeps the model until it has one. The hold is stored and uploaded. */
        ALERT_ONLY,
        /** A directive has already released this id. Nothing changed. */
        RELEASED,
        /** The robot neither has the model nor is assigned it. Nothing changed. */
        NOT_ASSIGNED
    }
}
