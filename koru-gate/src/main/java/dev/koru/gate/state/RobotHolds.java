package dev.koru.gate.state;

import dev.koru.gate.design.Layout;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The saved, unreleased holds on the candidate, by the index of their cohort. */
public final class RobotHolds {
    private final Layout layout;
    private final Map<Integer, Integer> cohortsById = new HashMap<>();
    private final Map<Integer, CohortHold> holdsByCohort = new TreeMap<>();
    private final BitSet dismissedCohorts = new BitSet();

    RobotHolds(Layout layout) {
        this.layout = layout;
    }

    /** Ignores the cohorts that the plan lacks. */
    public void setHolds(List<CohortHold> holds) {
        holdsByCohort.clear();
        holds.forEach(hold -> findCohort(hold.cohortId()).ifPresent(cohort -> holdsByCohort.put(cohort, hold)));
    }

    /** Replaces the cohorts in which an operator has released every hold, and no robot has held since. */
    public void setDismissedCohorts(List<Integer> cohortIds) {
        dismissedCohorts.clear();
        cohortIds.forEach(cohortId -> findCohort(cohortId).ifPresent(dismissedCohorts::set));
    }

    public boolean isDismissed(int cohort) {
        return dismissedCohorts.get(cohort);
    }

    public OptionalInt findCohort(int cohortId) {
        if (cohortsById.isEmpty()) {
            layout.streamCohorts().forEach(cohort -> cohortsById.put(layout.getCohortId(cohort), cohort));
        }
        Integer cohort = cohortsById.get(cohortId);
        return cohort == null ? OptionalInt.empty() : OptionalInt.of(cohort);
    }

    public boolean isEmpty() {
        return holdsByCohort.isEmpty();
    }

    public IntStream streamCohorts() {
        return holdsByCohort.keySet().stream().mapToInt(Integer::intValue);
    }

    public Optional<CohortHold> findHold(int cohort) {
        return Optional.ofNullable(holdsByCohort.get(cohort));
    }

    public int countRobots(int cohort) {
        return findHold(cohort).map(CohortHold::robotCount).orElse(0);
    }
}
