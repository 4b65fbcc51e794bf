package dev.koru.api.robot;

/** How a robot takes part in rollouts. */
public enum LiveState {
    CONNECTED,
    /** Connected, in a condition that an ordinary model change does not pass through. */
    STUCK,
    OFFLINE,
    NEVER_CONNECTED
}
