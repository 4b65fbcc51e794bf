package dev.koru.api.report;

/**
 * Event counts by metric, with the number of pick attempts.
 *
 * @param takeovers times that a person took control
 * @param stuckEvents times that a robot was stuck
 * @param safetyStops stops by the safety system
 * @param pickFailures failed picks
 * @param pickAttempts all picks, including the failed ones
 */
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
