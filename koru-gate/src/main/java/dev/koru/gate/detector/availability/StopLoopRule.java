package dev.koru.gate.detector.availability;

import dev.koru.count.CohortStops;
import dev.koru.count.RobotGauge;
import dev.koru.count.proto.CountUpdate;
import dev.koru.gate.detector.Cusum;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.Evidence;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;

/**
 * Acts on scopes whose robots stop on the candidate again soon after each return. Power cuts and operators stop robots too,
 * so only unclean restarts that followed a switch and spared the controls roll back. Other loops start a probe.
 */
public final class StopLoopRule extends AvailabilityRule {
    private static final int MIN_ROBOT_COUNT = 3;
    private static final int MIN_CONTROL_ROBOT_COUNT = 2;

    /** The controls share a loop if they have had more stops per robot. */
    private static final double MAX_CONTROL_STOP_SHARE = 0.2;

    /** The cohorts that have a loop on the candidate, with the time of their last stop. */
    private final Map<Integer, Long> lastStopMillis = new TreeMap<>();

    /** Those whose loop began soon after a switch. */
    private final BitSet promptCohorts = new BitSet();

    /** The scopes in which a robot of a loop has stopped since the last check. */
    private final BitSet changedScopes = new BitSet();

    public StopLoopRule(RolloutContext context) {
        super(context);
    }

    public static CountUpdate.StopLoop getLoop(RolloutContext context, int cohort) {
        return context.observations
                .getCohort(cohort)
                .getStops()
                .getLoop(context.layout.getSpec().getCandidateModelId());
    }

    @Override
    void trackCohort(int cohort) {
        long stopMillis = getStops(cohort).getLastStopMillis();
        if (getLoop(context, cohort).getRobotCount() == 0
                || stopMillis < context.stage.getRecord().getRolloutStartMillis()) {
            lastStopMillis.remove(cohort);
            return;
        }
        Long previousMillis = lastStopMillis.put(cohort, stopMillis);
        if (previousMillis == null || stopMillis - previousMillis > CohortStops.LOOP_TIMEOUT_MILLIS) {
            promptCohorts.set(cohort, assignments.getMillisSinceSwitch(cohort) < MAX_ATTRIBUTION_DELAY_MILLIS);
        }
        if (previousMillis == null || stopMillis > previousMillis) {
            Arrays.stream(layout.getScopes(cohort)).forEach(changedScopes::set);
        }
    }

    @Override
    void checkCohorts() {
        BitSet judgedCohorts = new BitSet();
        // The widest scope comes first.
        for (int scope = changedScopes.length() - 1; scope >= 0; scope = changedScopes.previousSetBit(scope - 1)) {
            // The cohorts that have been rolled back still show how wide the loop is.
            int[] cohorts = Arrays.stream(layout.getMembers(scope))
                    .filter(cohort -> lastStopMillis.containsKey(cohort)
                            && !judgedCohorts.get(cohort)
                            && !assignments.isExcluded(cohort)
                            && getLoop(context, cohort).getRobotCount() > 0)
                    .toArray();
            if (isLooping(scope, cohorts, cohort -> getLoop(context, cohort).getRobotCount())) {
                judgeLoop(scope, cohorts);
                Arrays.stream(cohorts).forEach(judgedCohorts::set);
            }
        }
        changedScopes.clear();
    }

    /** Returns whether the {@code robotCounts} of {@code cohorts} are most of the robots of the scope's canaries. */
    private boolean isLooping(int scope, int[] cohorts, IntUnaryOperator robotCounts) {
        int robotCount = Arrays.stream(cohorts).map(robotCounts).sum();
        int[] affected = Arrays.stream(cohorts)
                .filter(cohort -> robotCounts.applyAsInt(cohort) > 0)
                .toArray();
        if (robotCount < MIN_ROBOT_COUNT
                || (!layout.isCohort(scope) && affected.length < 2)
                || (layout.isPooled(scope)
                        && Arrays.stream(affected)
                                        .map(layout::getSite)
                                        .distinct()
                                        .count()
                                < 2)) {
            return false;
        }
        return 2 * robotCount
                > Arrays.stream(layout.getMembers(scope))
                        .filter(cohort -> assignments.isOnCandidate(cohort)
                                || assignments.isHeldBackByProbe(cohort)
                                || Arrays.binarySearch(cohorts, cohort) >= 0)
                        .mapToDouble(cohort -> Math.max(
                                countReportingRobots(cohort), context.observations.getUsualWorkingCount(cohort)))
                        .sum();
    }

    private void judgeLoop(int scope, int[] cohorts) {
        int metric = layout.findMetric(BuiltInMetrics.SILENCE);
        int[] controls = listControls(layout.isCohort(scope) ? layout.getSite(scope) : scope, cohorts);
        if (controls.length == 0
                && (layout.isPooled(scope)
                        || context.stage.getSchedule().getCanaryCount() <= MAX_PROMPT_CANARY_COUNT)) {
            controls = listControls(layout.getFleetScope(), cohorts);
        }
        int controlRobotCount = Arrays.stream(controls)
                .map(control -> Math.min(CohortStops.MAX_STOP_COUNT, countReportingRobots(control)))
                .sum();
        int controlStopCount = Arrays.stream(controls)
                .map(control -> getStops(control).countStops(context.getTimeMillis() - CohortStops.LOOP_TIMEOUT_MILLIS))
                .sum();
        if (controlStopCount > MAX_CONTROL_STOP_SHARE * controlRobotCount) {
            return;
        }
        boolean attributed = controlRobotCount >= MIN_CONTROL_ROBOT_COUNT
                && isLooping(
                        scope,
                        cohorts,
                        cohort -> promptCohorts.get(cohort)
                                ? getLoop(context, cohort).getUncleanRobotCount()
                                : 0);
        reportFinding(
                attributed
                        ? Finding.ofRule(
                                Evidence.Rule.RULE_CRASH,
                                scope,
                                metric,
                                "Soon after their switch, most robots restarted twice on the candidate without an orderly stop. The controls did not.")
                        : Finding.ofStops(scope, metric, SUSPECTED_RATIO * Cusum.THRESHOLD, Cusum.THRESHOLD));
    }

    /** Returns the members of {@code scope} that were on the old model whenever one of {@code cohorts} lately had the candidate. */
    private int[] listControls(int scope, int[] cohorts) {
        long sinceMillis = context.getTimeMillis() - CohortStops.LOOP_TIMEOUT_MILLIS;
        long candidateMillis = sumCandidateMillis(cohorts, sinceMillis);
        return streamControls(scope)
                .filter(control -> assignments.isEligible(control)
                        && !lastStopMillis.containsKey(control)
                        && !assignments.isProbed(control))
                .filter(control -> assignments.getMillisSinceSwitch(control) >= CohortStops.LOOP_TIMEOUT_MILLIS
                        || sumCandidateMillis(
                                        cohorts, context.getTimeMillis() - assignments.getMillisSinceSwitch(control))
                                == candidateMillis)
                .toArray();
    }

    private long sumCandidateMillis(int[] cohorts, long sinceMillis) {
        return IntStream.of(cohorts)
                .mapToLong(cohort -> assignments.sumCandidateMillis(cohort, sinceMillis))
                .sum();
    }

    private int countReportingRobots(int cohort) {
        return context.observations.getCohort(cohort).getRobotCount(RobotGauge.REPORTING);
    }

    private CohortStops getStops(int cohort) {
        return context.observations.getCohort(cohort).getStops();
    }
}
