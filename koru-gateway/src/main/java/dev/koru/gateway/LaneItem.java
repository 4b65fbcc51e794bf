package dev.koru.gateway;

import dev.koru.protocol.report.BatchWriter;

/** One frame of a future batch. The lane's event loop calls the abstract methods. */
abstract class LaneItem<W extends BatchWriter> {
    private final RobotSession session;
    private final long generation;
    private final long arrivalMillis;

    LaneItem(RobotSession session, long generation, long arrivalMillis) {
        this.session = session;
        this.generation = generation;
        this.arrivalMillis = arrivalMillis;
    }

    abstract void writeTo(W batch, int waitMillis);

    /** Returns true if the item no longer needs to be sent. */
    abstract boolean isObsolete(long waitMillis);

    /** Runs on the session's event loop once the frame is durable on a majority. */
    void onStored(boolean gateReachable, long nowMillis) {}

    final RobotSession getSession() {
        return session;
    }

    /** Returns the generation of the view that gave the item its robot id. */
    final long getGeneration() {
        return generation;
    }

    final long getArrivalMillis() {
        return arrivalMillis;
    }
}
