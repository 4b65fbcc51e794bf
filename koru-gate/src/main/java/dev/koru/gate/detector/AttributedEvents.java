package dev.koru.gate.detector;

import dev.koru.count.proto.CountUpdate;
import dev.koru.gate.state.RolloutContext;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** One critical metric's events that robots have attributed to this rollout's candidate. No clock affects them. */
final class AttributedEvents {
    private final RolloutContext context;
    private final int metricId;
    private final BitSet changedCohorts = new BitSet();
    private final Map<Integer, CountUpdate.RolloutEvents> eventsByCohort = new TreeMap<>();

    AttributedEvents(RolloutContext context, int metricId) {
        this.context = context;
        this.metricId = metricId;
        changedCohorts.set(0, context.layout.getCohortCount());
    }

    void markChanged(int cohort) {
        changedCohorts.set(cohort);
    }

    /** Returns the cohorts that have any such event. */
    Map<Integer, CountUpdate.RolloutEvents> getEventsByCohort() {
        long rolloutId = context.assignments.getRolloutId();
        if (rolloutId != 0 && !changedCohorts.isEmpty()) {
            changedCohorts.stream().forEach(cohort -> {
                CountUpdate.RolloutEvents events =
                        context.observations.getCandidate(cohort).getRolloutEvents(metricId, rolloutId);
                eventsByCohort.compute(cohort, (key, previous) -> events.getRolloutId() == 0 ? null : events);
            });
            changedCohorts.clear();
        }
        return eventsByCohort;
    }

    long countAmbiguousEvents() {
        long count = 0;
        for (CountUpdate.RolloutEvents events : getEventsByCohort().values()) {
            count += events.getAmbiguousCount();
        }
        return count;
    }

    IntStream streamAmbiguousCohorts() {
        return getEventsByCohort().entrySet().stream()
                .filter(entry -> entry.getValue().getAmbiguousCount() > 0)
                .mapToInt(Map.Entry::getKey);
    }
}
