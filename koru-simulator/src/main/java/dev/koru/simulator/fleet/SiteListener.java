package dev.koru.simulator.fleet;

/**
 * Receives the events of one site in time order, on the thread that drives its {@link SiteSimulation}. Robot indexes
 * are fleet-wide. The simulation's getters already return the new state.
 */
public interface SiteListener {
    /** A robot had an incident. If the incident also cut the link, {@link #onLinkChanged} came first. */
    void onIncident(long timeMillis, int robotIndex, int metricIndex);

    void onWorkingChanged(long timeMillis, int robotIndex, boolean working);

    /** While its link is down, a robot works and records reports but cannot send them. */
    void onLinkChanged(long timeMillis, int robotIndex, boolean linkUp);

    /** A frozen robot produces no reports until it changes model or the disturbance ends. */
    void onFrozenChanged(long timeMillis, int robotIndex, boolean frozen);

    /** The control process crashed. The driver calls {@link SiteSimulation#setCandidateRunning} if the robot reverts. */
    void onCrash(long timeMillis, int robotIndex, int componentIndex);

    /** The agent and the control process died together, and run again now. The robot was frozen meanwhile. */
    default void onRestarted(long timeMillis, int robotIndex) {}

    /** A robot that is shut down does not work either. */
    default void onShutdownChanged(long timeMillis, int robotIndex, boolean shutDown) {}

    /** An outage of the site's uplink starts or ends. The site's own network works meanwhile. */
    default void onUplinkOutage(int siteIndex, boolean started) {}

    /** A harmful effect starts to apply to the robot. */
    default void onHarmStarted(long timeMillis, int robotIndex, int componentIndex) {}

    /** A disturbance changed the robot's completions or measured values. */
    default void onDenseFactorsChanged(long timeMillis, int robotIndex) {}
}
