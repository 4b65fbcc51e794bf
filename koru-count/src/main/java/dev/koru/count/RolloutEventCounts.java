package dev.koru.count;

import dev.koru.count.proto.CountUpdate;
import dev.koru.count.proto.CountUpdate.RolloutEvents;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The events of one cohort and model by the rollout that their robots named. They need no clock to tell a retry from its first attempt. */
final class RolloutEventCounts {
    /** Late events of earlier attempts must not displace those of the current one. */
    private static final int MAX_ROLLOUT_COUNT = 8;

    private Map<Integer, List<RolloutEvents>> eventsByMetricId = Map.of();

    RolloutEvents getEvents(int metricId, long rolloutId) {
        for (RolloutEvents events : listEvents(metricId)) {
            if (events.getRolloutId() == rolloutId) {
                return events;
            }
        }
        return RolloutEvents.getDefaultInstance();
    }

    void addEvents(int metricId, long rolloutId, long count, boolean ambiguous) {
        RolloutEvents previous = getEvents(metricId, rolloutId);
        List<RolloutEvents> list = new ArrayList<>(listEvents(metricId));
        list.remove(previous);
        list.add(RolloutEvents.newBuilder()
                .setRolloutId(rolloutId)
                .setEventCount(previous.getEventCount() + (ambiguous ? 0 : count))
                .setAmbiguousCount(previous.getAmbiguousCount() + (ambiguous ? count : 0))
                .build());
        setEvents(metricId, list.subList(Math.max(0, list.size() - MAX_ROLLOUT_COUNT), list.size()));
    }

    void writeRow(CountUpdate.Incidents.Builder row) {
        row.addAllRolloutEvents(listEvents(row.getMetricId()));
    }

    void applyRow(CountUpdate.Incidents row) {
        if (row.getRolloutEventsCount() > 0 || !eventsByMetricId.isEmpty()) {
            setEvents(row.getMetricId(), row.getRolloutEventsList());
        }
    }

    void clear() {
        eventsByMetricId = Map.of();
    }

    private List<RolloutEvents> listEvents(int metricId) {
        return eventsByMetricId.getOrDefault(metricId, List.of());
    }

    private void setEvents(int metricId, List<RolloutEvents> events) {
        if (eventsByMetricId.isEmpty()) {
            eventsByMetricId = new HashMap<>();
        }
        eventsByMetricId.put(metricId, events);
    }
}
