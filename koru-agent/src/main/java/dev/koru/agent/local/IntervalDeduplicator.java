package dev.koru.agent.local;

import java.util.HashMap;
import java.util.Map;

/**
 * Counts a robot's time once if the control processes of several components report it. The robot works while any of them does.
 * Confined to the agent's event loop.
 */
final class IntervalDeduplicator {
    /** A control loop spends some time between the intervals that it reports. */
    private static final long MAX_GAP_MILLIS = 50;

    /** A component's latest adjacent reports. */
    private record Span(long startMillis, long endMillis) {
        Span extend(Span next) {
            return next.startMillis > endMillis + MAX_GAP_MILLIS
                    ? next
                    : new Span(startMillis, Math.max(endMillis, next.endMillis));
        }

        long measureOverlap(Span other) {
            return Math.min(endMillis, other.endMillis) - Math.max(startMillis, other.startMillis);
        }
    }

    private final Map<String, Span> reportedSpans = new HashMap<>();
    private final Map<String, Span> workingSpans = new HashMap<>();

    /** Records a report of {@code component}, and returns the part of its interval that no other component has reported. */
    int recordInterval(String component, long endMillis, int intervalMillis, boolean working) {
        Span interval = new Span(endMillis - intervalMillis, endMillis);
        long overlapMillis = 0;
        for (Map.Entry<String, Span> other : (working ? workingSpans : reportedSpans).entrySet()) {
            if (!other.getKey().equals(component)) {
                overlapMillis = Math.max(overlapMillis, other.getValue().measureOverlap(interval));
            }
        }
        reportedSpans.merge(component, interval, Span::extend);
        if (working) {
            workingSpans.merge(component, interval, Span::extend);
        }
        return intervalMillis - (int) overlapMillis;
    }
}
