package dev.koru.gate.rollout;

import dev.koru.gate.design.Baselines;
import dev.koru.gate.design.Layout;
import dev.koru.gate.design.StageSchedule;
import dev.koru.gate.design.Tolerances;
import dev.koru.gate.experiment.Observations;
import dev.koru.protocol.wire.Evidence;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Compares each canary of a narrow stage with the controls at its site, and rolls it back directly. One cohort's draw can
 * prove nothing, so the test relies on what local trouble looks like instead: it is at most about five times the usual
 * rate, it ends within minutes, or it affects a few robots. The test is a sequential probability ratio test of ten times
 * the expected rate against 1.5 times, restarted whenever it falls to 0.
 */
final class CohortTest {
    /** (10 - 1.5) / ln(10 / 1.5): the events per expected event at which the test neither gains nor loses. */
    private static final double BREAK_EVEN_RATIO = 4.5;

    /** The excess events that an alarm needs, in the first metric of up to {@link #NOMINAL_CANARY_COUNT} canaries. */
    private static final double MIN_EXCESS_COUNT = 8;

    private static final double NOMINAL_CANARY_COUNT = 25;
    private static final double OTHER_METRIC_EXTRA_COUNT = 5;

    /** Above this many expected events per hour, the threshold grows in proportion, so that a short shock cannot reach it. */
    private static final double NOMINAL_HOURLY_COUNT = 12;

    private static final double MIN_AFFECTED_SHARE = 0.7;
    private static final int SUFFICIENT_AFFECTED_COUNT = 9;
    private static final int MIN_AFFECTED_COUNT = 6;

    /** Cumulative counts of a canary on the candidate, and of its site on other models. */
    private record Totals(double seconds, long eventCount, double controlSeconds, long controlEventCount) {}

    record Warning(int cohort, int metric, double progress) {}

    /** A cohort's excess events and those that its own alarm needs, both relative to the minimum. */
    private record Excess(double share, double requiredShare) {}

    private static final class State {
        Totals start;

        /** How much worse than its site the cohort already was before it switched; at least 1. */
        final double ownLevel;

        final double minExcessCount;

        State(Totals start, double ownLevel, double minExcessCount) {
            this.start = start;
            this.ownLevel = ownLevel;
            this.minExcessCount = minExcessCount;
        }
    }

    private final RolloutContext context;
    private final Layout layout;
    private final int metricCount;

    /** Both by cohort * metric count + metric. */
    private final Map<Integer, State> states = new TreeMap<>();

    private final Set<Integer> changedTests = new TreeSet<>();
    private int stageIndex = -1;
    private boolean complete;

    CohortTest(RolloutContext context) {
        this.context = context;
        layout = context.layout;
        metricCount = layout.getIncidentMetricCount();
    }

    void addEvent(int cohort, int metric) {
        if (!states.isEmpty()) {
            changedTests.add(cohort * metricCount + metric);
        }
    }

    void runTests() {
        if (stageIndex != context.stage.getIndex() || !complete) {
            startTests();
        }
        if (changedTests.isEmpty()) {
            return;
        }
        for (int test : changedTests) {
            State state = states.get(test);
            int cohort = test / metricCount;
            int metric = test % metricCount;
            double progress = state == null ? 0 : computeProgress(state, cohort, metric);
            if (progress > 0 && areMostCanariesAffected(cohort, metric)) {
                context.alarms.raiseAlarm(Alarm.ofRule(
                        Evidence.Rule.RULE_COHORT,
                        layout.getFleetScope(),
                        metric,
                        "Most robots of most canary cohorts were affected, and the controls at their sites were not."));
            } else if (progress >= 1 && isWidespread(cohort, metric, 0)) {
                context.alarms.raiseAlarm(Alarm.ofRule(
                        Evidence.Rule.RULE_COHORT,
                        cohort,
                        metric,
                        countAffectedRobots(cohort, metric)
                                + " of the cohort's robots were affected, and the controls at its site were not."));
            } else if (state != null && progress <= 0) {
                state.start = readTotals(cohort, metric);
            }
        }
        changedTests.clear();
    }

    /** Returns the tests that are halfway to an alarm. */
    List<Warning> listWarnings() {
        return states.entrySet().stream()
                .filter(entry -> isWidespread(entry.getKey() / metricCount, entry.getKey() % metricCount, 2))
                .map(entry -> new Warning(
                        entry.getKey() / metricCount,
                        entry.getKey() % metricCount,
                        computeProgress(entry.getValue(), entry.getKey() / metricCount, entry.getKey() % metricCount)))
                .filter(warning -> warning.progress() >= 0.5)
                .toList();
    }

    private void startTests() {
        stageIndex = context.stage.getIndex();
        complete = true;
        StageSchedule schedule = context.stage.getSchedule();
        states.keySet().removeIf(test -> !schedule.isNarrow() || !context.assignments.isCanary(test / metricCount));
        double minExcessCount =
                MIN_EXCESS_COUNT + 2 * Math.max(0, Math.log(schedule.getCanaryCount() / NOMINAL_CANARY_COUNT));
        layout.streamCohorts()
                .filter(cohort -> schedule.isNarrow() && context.assignments.isCanary(cohort))
                .forEach(cohort -> {
                    boolean known = context.observations.getCohort(cohort).isKnown();
                    complete &= known;
                    IntStream.range(0, metricCount)
                            .filter(metric -> known && !layout.isAvailability(metric))
                            .forEach(metric -> states.computeIfAbsent(
                                    cohort * metricCount + metric,
                                    test -> new State(
                                            readTotals(cohort, metric),
                                            computeOwnLevel(cohort, metric),
                                            minExcessCount + (metric == 0 ? 0 : OTHER_METRIC_EXTRA_COUNT))));
                });
    }

    /** Returns the excess events over those that an alarm needs; 0 while the cohort cannot be tested. */
    private double computeProgress(State state, int cohort, int metric) {
        Excess excess = computeExcess(state, cohort, metric);
        return excess.share() / excess.requiredShare();
    }

    private Excess computeExcess(State state, int cohort, int metric) {
        Totals totals = readTotals(cohort, metric);
        double seconds = totals.seconds() - state.start.seconds();
        double controlSeconds = totals.controlSeconds() - state.start.controlSeconds();
        if (!context.assignments.isOnCandidate(cohort)
                || context.assignments.isProbed(cohort)
                || context.assignments.isInWashout(cohort)
                || controlSeconds <= seconds / 4) {
            return new Excess(0, 1);
        }
        double controlRate = streamNeighbors(cohort)
                        .mapToDouble(other -> context.offsets.getRate(metric, other) * layout.getRobotCount(other))
                        .sum()
                / streamNeighbors(cohort).map(layout::getRobotCount).sum();
        double controlCount = (double) (totals.controlEventCount() - state.start.controlEventCount());
        double siteLevel = Math.max(
                computeRecentSiteLevel(cohort, metric),
                (controlCount - Math.sqrt(controlCount)) / (controlRate * controlSeconds));
        double rate = context.offsets.getRate(metric, cohort)
                * state.ownLevel
                * siteLevel
                * Tolerances.getToleratedRatio(layout.getMetric(metric));
        double excessCount =
                (double) (totals.eventCount() - state.start.eventCount()) - BREAK_EVEN_RATIO * rate * seconds;
        double hourlyCount = 3600 * rate * context.observations.getUsualWorkingCount(cohort);
        return new Excess(excessCount / state.minExcessCount, Math.max(1, hourlyCount / NOMINAL_HOURLY_COUNT));
    }

    /** Local trouble rarely strikes two sites at once, so most of the canaries together need less evidence each. */
    private boolean areMostCanariesAffected(int cohort, int metric) {
        if (!isAffected(cohort, metric)) {
            return false;
        }
        int[] canaries =
                layout.streamCohorts().filter(context.assignments::isCanary).toArray();
        int[] affected = Arrays.stream(canaries)
                .filter(canary -> isAffected(canary, metric))
                .toArray();
        return 2 * affected.length > canaries.length
                && Arrays.stream(affected).map(layout::getSite).distinct().count() > 1;
    }

    private boolean isAffected(int cohort, int metric) {
        State state = states.get(cohort * metricCount + metric);
        return state != null
                && isWidespread(cohort, metric, 0)
                && computeExcess(state, cohort, metric).share() >= 0.5;
    }

    private boolean isWidespread(int cohort, int metric, int missingCount) {
        double requiredCount = Math.min(
                SUFFICIENT_AFFECTED_COUNT, MIN_AFFECTED_SHARE * context.observations.getUsualWorkingCount(cohort));
        return countAffectedRobots(cohort, metric) + missingCount >= Math.max(MIN_AFFECTED_COUNT, requiredCount);
    }

    private int countAffectedRobots(int cohort, int metric) {
        return context.observations
                .getCohort(cohort)
                .countAffectedRobots(
                        layout.getMetric(metric).getId(), layout.getSpec().getCandidateModelId());
    }

    private double computeOwnLevel(int cohort, int metric) {
        double count = sumRecentEvents(IntStream.of(cohort), metric);
        double expectedCount =
                sumRecentExpectedEvents(IntStream.of(cohort), metric) * computeRecentSiteLevel(cohort, metric);
        return Math.max(1, (count - 2 * Math.sqrt(count)) / Math.max(expectedCount, 0.1));
    }

    private double computeRecentSiteLevel(int cohort, int metric) {
        return (sumRecentEvents(streamNeighbors(cohort), metric) + Baselines.PRIOR_EVENT_COUNT)
                / (sumRecentExpectedEvents(streamNeighbors(cohort), metric) + Baselines.PRIOR_EVENT_COUNT);
    }

    private double sumRecentEvents(IntStream cohorts, int metric) {
        return cohorts.mapToDouble(cohort -> context.observations
                        .getCohort(cohort)
                        .getRecentTotals()
                        .getEventCount(layout.getMetric(metric).getId()))
                .sum();
    }

    private double sumRecentExpectedEvents(IntStream cohorts, int metric) {
        return cohorts.mapToDouble(cohort -> context.offsets.getRate(metric, cohort)
                        * context.observations
                                .getCohort(cohort)
                                .getRecentTotals()
                                .getWorkingSeconds())
                .sum();
    }

    private IntStream streamNeighbors(int cohort) {
        return Arrays.stream(layout.getMembers(layout.getSite(cohort))).filter(other -> other != cohort);
    }

    private Totals readTotals(int cohort, int metric) {
        int metricId = layout.getMetric(metric).getId();
        Observations observations = context.observations;
        double controlSeconds = 0;
        long controlCount = 0;
        for (int other : layout.getMembers(layout.getSite(cohort))) {
            if (other != cohort) {
                controlSeconds += observations.getCohort(other).getWorkingSeconds()
                        - observations.getCandidate(other).getWorkingSeconds();
                controlCount += observations.getCohort(other).getEventCount(metricId)
                        - observations.getCandidate(other).getEventCount(metricId);
            }
        }
        return new Totals(
                observations.getCandidate(cohort).getWorkingSeconds(),
                observations.getCandidate(cohort).getEventCount(metricId),
                controlSeconds,
                controlCount);
    }
}
