package dev.koru.api.report;

/**
 * How many posted incidents were new, and how many had been counted before.
 *
 * @param countedCount new incidents
 * @param duplicateCount incidents that had been counted before
 */
public record IncidentSummary(int countedCount, int duplicateCount) {
    public static final IncidentSummary EMPTY = new IncidentSummary(0, 0);

    public IncidentSummary addSummary(IncidentSummary other) {
        return new IncidentSummary(countedCount + other.countedCount, duplicateCount + other.duplicateCount);
    }
}
