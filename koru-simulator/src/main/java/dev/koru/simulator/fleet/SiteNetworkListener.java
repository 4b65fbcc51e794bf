package dev.koru.simulator.fleet;

/** Receives what a machine on a site's own network learns at once, whether or not the uplink works. Indexes are those of a {@link HealthSink}. */
public interface SiteNetworkListener {
    SiteNetworkListener NONE = new SiteNetworkListener() {};

    /** Outages of one site can overlap. */
    default void onUplinkOutage(int siteIndex, boolean started) {}

    /** See {@link ReportFeed#describeRobot}. */
    default void onRobotState(int robotIndex, boolean reportsOnCandidate, boolean working) {}

    default void onCandidateIncident(int robotIndex, int metric) {}
}
