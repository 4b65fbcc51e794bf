package dev.koru.simulator.history;

/** The check of one promise against one history. */
interface Invariant {
    /** Checks what operators sent and got back. */
    default void checkOperators(Violations violations) {}

    /** Several threads call it at once. */
    void checkRobot(RobotTimeline robot, Violations violations);
}
