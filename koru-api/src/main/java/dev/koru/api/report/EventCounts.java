package dev.koru.api.report;

/** Event counts by metric, with the number of pick attempts. */
public record EventCounts(long takeovers, long stuckEvents, long safetyStops, long pickFailures, long pickAttempts) {
    public EventCounts addCounts(EventCounts other) {
        return new EventCounts(
                takeovers + other.takeovers,
                stuckEvents + other.stuckEvents,
                safetyStops + other.safetyStops,
                pickFailures + other.pickFailures,
                pickAttempts + other.pickAttempts);
    }
}
