package dev.koru.ingest.migration;

/** The log rules that older entries lack. Each of them applies to every entry that this release writes. */
public enum PartitionFeature {
    /** Rows arrive at the time of their log entry, which does not decrease. */
    MONOTONIC_ARRIVAL_TIMES(3),
    /** A timeline keeps the first and the last evidence of each model. {@link ChangeListTimelines} has the earlier rules. */
    TIMELINE_RUNS(3),
    /** A report counts in the totals of the site where it was made. */
    SITE_TOTALS(3),
    /** A robot keeps its stays in the cohorts that the partition has lost. */
    FORMER_COHORT_PERIODS(3),
    /** A robot that has left the partition keeps no cohort and no events. */
    RELEASED_ROBOT_CLEANUP(3),
    /** Each posted incident has its own delay. */
    SCHEDULED_POSTED_INCIDENTS(3),
    /** The model that a posted incident names overrides the robot's timeline. */
    RESOLVED_INCIDENT_MODELS(3),
    /** The reports of a boot that has sent only signals are scored. */
    SIGNAL_ONLY_BOOTS(3),
    /** A critical event in the spool of an earlier boot follows that boot's last contact. */
    CRITICAL_EVENTS_AFTER_LAST_CONTACT(3),
    /** A spooled boot belongs to the first robot that sends it. */
    BOOT_ADOPTION(3),
    /** A robot that timed out while silence was masked becomes silent unless it returns. */
    DEFERRED_SILENCE(4),
    /** Scored ranges are merged across stored reports, so that no unscored report is given up. */
    MERGED_SCORED_RANGES(4),
    /** A move is recorded also for a robot that has sent no frame. */
    DEPARTURES_WITHOUT_CONTACT(4),
    /** A status precedes the reports that have overtaken it. */
    OVERTAKEN_STATUSES(4),
    /** A block that spans an outage corrects the timeline. */
    BLOCK_SPAN_DELAY(4),
    /** A block that has waited at its gateway corrects the timeline. */
    GATEWAY_WAIT_DELAY(5),
    /** Statuses are dated by their sending, and a candidate ends with its agent. */
    ORDERED_TIMELINE_EVIDENCE(5),
    /** Departures and past offsets of the wall clock are recorded on the log clock. */
    LOG_CLOCK_HISTORY(5),
    /** A timely block is scored if its summary never arrives. */
    DEFERRED_BLOCKS(5),
    /** In a timeline, the spool of an earlier boot follows that boot's last contact. */
    SPOOLS_AFTER_LAST_CONTACT(5),
    /** A status does not discard the period of a recent backlog. */
    RETAINED_BACKLOG_PERIODS(6),
    /** A short run of another model does not remain the last one. */
    RESTORED_RUNNING_MODEL(6);

    private final int firstLevel;

    PartitionFeature(int firstLevel) {
        this.firstLevel = firstLevel;
    }

    public boolean isSupportedAt(int featureLevel) {
        return featureLevel >= firstLevel;
    }
}
