package dev.koru.simulator.scenario;

/** What fails in an outage. */
public enum Link {
    /** The wireless link of each selected robot. */
    ROBOT,
    /** The uplink of each site that has a selected robot. It separates all robots of the site from the servers. */
    UPLINK
}
