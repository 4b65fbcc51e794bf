package dev.koru.gate.detector.availability;

import dev.koru.count.CohortCounts;
import dev.koru.count.RobotGauge;
import dev.koru.gate.detector.Cusum;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.Evidence;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Acts on cohorts that went silent on the candidate. */
public final class SilenceRule extends AvailabilityRule {
    /** Longer than robots take to reconnect, or to regain their model, after an outage. */
    private static final long CONFIRMATION_MILLIS = 20_000;

    /** Longer than the outage of an access point. */
    private static final long LASTING_LOSS_MILLIS = 600_000;

    /** After a loss of this length, leases expire. If the old model restores the links, the robots retry the candidate. */
    private static final long LEASE_LOSS_MILLIS = 90_000;

    /** A loss that follows such a retry within this time continues the previous one. */
    private static final long RELAPSE_MILLIS = 180_000;

    /** Among a few canaries, an outage of an access point rarely begins this soon after the switch. */
    private static final long MAX_PROMPT_DELAY_MILLIS = 120_000;

    /** A loss is attributed by its timing only if the controls' outages make that less likely than this in any canary. */
    private static final double MAX_COINCIDENCE_PROBABILITY = 5e-4;

    /** An outage does not end when leases expire, so a loss that has relapsed this often follows the candidate. */
    private static final int MIN_RELAPSE_COUNT = 2;

    private static final double MIN_CONTROL_SHARE = 0.08;
    private static final double MAX_CHANCE_PROBABILITY = 1e-6;

    /** The loss of most of the fleet is itself rare, so its test has few chances to err. */
    private static final double MAX_FLEET_SURVIVAL_PROBABILITY = 1e-3;

    /** Among thousands of cohorts, some access point is nearly always down. */
    private static final double MAX_LOST_SHARE = 0.002;

    // The cohorts on the candidate that are lost, with the time since which they have been.
    private final Map<Integer, Long> lostSinceMillis = new TreeMap<>();
    // The cohorts of lostSinceMillis that are silent now and those that report again, with the time since which they
    // have.
    private final Map<Integer, Long> silentSinceMillis = new TreeMap<>();
    private final Map<Integer, Long> recoveredSinceMillis = new TreeMap<>();

    private final Map<Integer, Integer> relapseCounts = new HashMap<>();

    /** By cohort, the start of its first lasting loss that followed a switch. */
    private final Map<Integer, Long> firstLossMillis = new HashMap<>();

    private final BitSet judgedLosses = new BitSet();
    private final OutageHistory outages;
    private boolean hadFleetLoss;
    private int[] checkedLostCohorts = new int[0];
    private long nextRejudgementMillis;

    public SilenceRule(RolloutContext context) {
        super(context);
        outages = new OutageHistory(context);
    }

    public void inheritLosses(SilenceRule previous) {
        lostSinceMillis.putAll(previous.lostSinceMillis);
        silentSinceMillis.putAll(previous.silentSinceMillis);
        recoveredSinceMillis.putAll(previous.recoveredSinceMillis);
        relapseCounts.putAll(previous.relapseCounts);
        hadFleetLoss = previous.hadFleetLoss;
    }

    @Override
    void trackCohort(int cohort) {
        outages.trackCohort(cohort);
        trackLoss(cohort, isMostlySilent(cohort));
    }

    @Override
    void checkCohorts() {
        outages.countControlOutages(LASTING_LOSS_MILLIS, this::isSiteReachable);
        if (!recoveredSinceMillis.isEmpty()) {
            Arrays.stream(streamLasting(recoveredSinceMillis, RELAPSE_MILLIS).toArray())
                    .forEach(this::endLoss);
        }
        if (!lostSinceMillis.isEmpty()) {
            checkPooledLosses();
            checkLastingLosses();
        }
    }

    /** Returns the lost canaries at sites that still report, if there are more than the controls explain. */
    public int[] listUnexplainedLosses() {
        int[] lostCohorts =
                streamLasting(lostSinceMillis, 0).filter(this::isSiteReachable).toArray();
        double canaryCount = (double)
                layout.streamCohorts().filter(assignments::isOnCandidate).count();
        return lostCohorts.length > (MAX_LOST_SHARE + 2 * computeOutageShare(layout.getFleetScope())) * canaryCount
                ? lostCohorts
                : new int[0];
    }

    /** Returns whether the fleet has had a lasting loss, and most canaries are silent now. */
    public boolean isFleetLost() {
        return hadFleetLoss
                && layout.streamCohorts()
                                .filter(assignments::isEligible)
                                .map(cohort -> isMostlySilent(cohort) ? 1 : -1)
                                .sum()
                        > 0;
    }

    private void trackLoss(int cohort, boolean silent) {
        long nowMillis = context.getTimeMillis();
        boolean onCandidate = assignments.isOnCandidate(cohort);
        if (onCandidate && silent) {
            lostSinceMillis.putIfAbsent(cohort, nowMillis);
            silentSinceMillis.putIfAbsent(cohort, nowMillis);
            if (recoveredSinceMillis.remove(cohort) != null) {
                relapseCounts.merge(cohort, 1, Integer::sum);
            }
        } else if (lostSinceMillis.containsKey(cohort)) {
            // A silence that ends before any lease expires is a poor link, even if it recurs.
            Long sinceMillis = silentSinceMillis.remove(cohort);
            if (onCandidate && (sinceMillis == null || nowMillis - sinceMillis >= LEASE_LOSS_MILLIS)) {
                recoveredSinceMillis.putIfAbsent(cohort, nowMillis);
            } else {
                endLoss(cohort);
            }
        }
    }

    private void endLoss(int cohort) {
        lostSinceMillis.remove(cohort);
        recoveredSinceMillis.remove(cohort);
        relapseCounts.remove(cohort);
        judgedLosses.clear(cohort);
    }

    /** Returns the cohorts that are silent now, in a loss of at least {@code durationMillis}. */
    private IntStream streamLost(long durationMillis) {
        return streamLasting(lostSinceMillis, durationMillis).filter(silentSinceMillis::containsKey);
    }

    private boolean isMostlySilent(int cohort) {
        int silentCount = context.observations.getCandidate(cohort).getRobotCount(RobotGauge.SILENT);
        return silentCount > 0
                && silentCount > context.observations.getCohort(cohort).getRobotCount(RobotGauge.REPORTING)
                && 2 * silentCount > context.observations.getUsualWorkingCount(cohort);
    }

    private void checkPooledLosses() {
        if (lostSinceMillis.size() < MIN_SITE_COUNT) {
            return;
        }
        int[] lostCohorts = streamLost(CONFIRMATION_MILLIS).toArray();
        if (Arrays.equals(lostCohorts, checkedLostCohorts)) {
            return;
        }
        checkedLostCohorts = lostCohorts;
        // A small class may have no lost control, although single cohorts lose their links throughout the fleet.
        double outageShare = computeOutageShare(layout.getFleetScope());
        for (int scope : layout.listPooledScopes()) {
            if (spansSites(lostCohorts, scope) && isMajority(lostCohorts, scope)) {
                // A bound on the chance that most canaries are lost if each is as likely to be as a control.
                double probability = Math.pow(
                        4
                                * Math.max(
                                        outageShare,
                                        computeLostShare(streamControls(scope)).orElse(1)),
                        (double) streamMembers(lostCohorts, scope).count());
                if ((probability <= MAX_CHANCE_PROBABILITY && hasMatchedControls(lostCohorts, scope))
                        || computeSurvivalProbability(lostCohorts, scope)
                                <= (scope == layout.getFleetScope()
                                        ? MAX_FLEET_SURVIVAL_PROBABILITY
                                        : MAX_CHANCE_PROBABILITY)) {
                    reportFinding(Finding.ofRule(
                            Evidence.Rule.RULE_SILENCE,
                            scope,
                            layout.findMetric(BuiltInMetrics.SILENCE),
                            "Most cohorts on the candidate went silent, and their controls did not."));
                }
            }
        }
    }

    private boolean hasMatchedControls(int[] lostCohorts, int scope) {
        long controlCount = streamControls(scope).count();
        return controlCount >= MIN_SITE_COUNT
                && (double) controlCount >= MIN_CONTROL_SHARE * layout.getMembers(scope).length
                && countMatchedSites(lostCohorts, scope) >= MIN_SITE_COUNT;
    }

    /**
     * Returns a bound on the chance that the few cohorts on the old model, which probes and local rollbacks keep there, would
     * report at that many sites with losses if each were as likely to as a cohort on the candidate.
     */
    private double computeSurvivalProbability(int[] lostCohorts, int scope) {
        int[] canaries = Arrays.stream(layout.getMembers(layout.getFleetScope()))
                .filter(assignments::isOnCandidate)
                .toArray();
        double share = (Arrays.stream(canaries).filter(this::isReachable).count() + 1.0) / (canaries.length + 1);
        double expectedCount = share * (layout.getCohortCount() - canaries.length);
        double probability = 1;
        for (long count = countMatchedSites(lostCohorts, scope); count > 0; count--) {
            probability *= expectedCount / (double) count;
        }
        return probability;
    }

    /** Returns the number of sites at which a member of {@code scope} is lost and a cohort on the old model reports. */
    private long countMatchedSites(int[] lostCohorts, int scope) {
        return streamMembers(lostCohorts, scope)
                .filter(this::hasReachableControl)
                .map(layout::getSite)
                .distinct()
                .count();
    }

    private boolean hasReachableControl(int cohort) {
        return streamControls(layout.getSite(cohort)).anyMatch(this::isReachable);
    }

    private void checkLastingLosses() {
        // A loss that its site or the controls explained may outlast theirs.
        if (context.getTimeMillis() >= nextRejudgementMillis) {
            nextRejudgementMillis = context.getTimeMillis() + RELAPSE_MILLIS;
            judgedLosses.clear();
        }
        if (streamLost(LASTING_LOSS_MILLIS).allMatch(judgedLosses::get)) {
            return;
        }
        int[] lostCohorts = streamLost(LASTING_LOSS_MILLIS).toArray();
        OptionalInt lostScope = Arrays.stream(layout.listPooledScopes())
                .filter(scope -> context.stage.getSchedule().isLast()
                        && (scope == layout.getFleetScope() || spansSites(lostCohorts, scope))
                        && isMajority(lostCohorts, scope))
                .findFirst();
        lostScope.ifPresent(
                scope -> suspectLoss(scope, streamMembers(lostCohorts, scope).toArray()));
        for (int cohort : lostCohorts) {
            if (!judgedLosses.get(cohort) && lostScope.stream().noneMatch(scope -> layout.isMember(cohort, scope))) {
                judgeLoss(cohort);
            }
            judgedLosses.set(cohort);
        }
    }

    /** A probe gives the robots the old model when they return. The anomaly is repeated until a probe can start. */
    private void suspectLoss(int scope, int[] lostCohorts) {
        hadFleetLoss |= scope == layout.getFleetScope();
        long untestedCount = Arrays.stream(lostCohorts)
                .filter(cohort ->
                        outages.needsProbe(cohort, context.getTimeMillis() - lostSinceMillis.getOrDefault(cohort, 0L)))
                .count();
        if (2 * untestedCount > lostCohorts.length) {
            Arrays.stream(lostCohorts)
                    .filter(cohort -> !assignments.isProbed(cohort))
                    .forEach(outages::markSuspected);
            reportFinding(Finding.ofAnomaly(scope, layout.findMetric(BuiltInMetrics.SILENCE), Cusum.THRESHOLD, 1));
        }
    }

    private void judgeLoss(int cohort) {
        int metric = layout.findMetric(BuiltInMetrics.SILENCE);
        boolean sharedByControls = Arrays.stream(layout.getScopes(cohort))
                .anyMatch(scope -> computeOutageShare(scope) > 10 * MAX_LOST_SHARE);
        if (sharedByControls) {
            return;
        }
        if (!isSiteReachable(cohort)) {
            judgeSiteLoss(cohort);
        } else if (hasReachableControl(cohort) && !context.stage.getSchedule().isLast() && attributeLoss(cohort)) {
            reportFinding(
                    Finding.ofRule(
                            Evidence.Rule.RULE_SILENCE,
                            cohort,
                            metric,
                            "The cohort went silent soon after it switched and stayed so for 10 minutes, while the controls at its site reported."));
        } else {
            suspectLoss(cohort, new int[] {cohort});
        }
    }

    /** A silent site has an outage, unless it has no control to show that and the loss of {@code cohort} followed a switch. */
    private void judgeSiteLoss(int cohort) {
        int site = layout.getSite(cohort);
        if (getLossDelayMillis(cohort) <= LASTING_LOSS_MILLIS
                && streamControls(site).findAny().isEmpty()
                && computeLostShare(streamControls(layout.getFleetScope())).orElse(0) < 0.5) {
            suspectLoss(site, streamMembers(streamLost(0).toArray(), site).toArray());
        }
    }

    /** Returns the time from the last switch of a lost cohort to the start of its loss. */
    private long getLossDelayMillis(int cohort) {
        return assignments.getMillisSinceSwitch(cohort)
                - (context.getTimeMillis() - lostSinceMillis.getOrDefault(cohort, 0L));
    }

    /** Records a lasting loss, and returns whether it follows the cohort's switches too closely to be an outage. */
    private boolean attributeLoss(int cohort) {
        long sinceMillis = lostSinceMillis.getOrDefault(cohort, 0L);
        long delayMillis = getLossDelayMillis(cohort);
        // The link of one faulty robot can fail for minutes again and again.
        if (relapseCounts.containsKey(cohort)
                && context.observations.getCandidate(cohort).getRobotCount(RobotGauge.SILENT) == 1) {
            return false;
        }
        boolean repeated = delayMillis <= LASTING_LOSS_MILLIS
                && firstLossMillis.computeIfAbsent(cohort, key -> sinceMillis) < sinceMillis;
        boolean relapsing = delayMillis <= MAX_ATTRIBUTION_DELAY_MILLIS
                && relapseCounts.getOrDefault(cohort, 0) >= MIN_RELAPSE_COUNT;
        boolean prompt = delayMillis <= MAX_PROMPT_DELAY_MILLIS
                && context.stage.getSchedule().getCanaryCount() <= MAX_PROMPT_CANARY_COUNT;
        int activationCount = (layout.getSpec().getSwitchLimit() - assignments.countRemainingSwitches(cohort) + 1) / 2;
        return relapsing
                || (repeated && isCoincidenceRare(activationCount * LASTING_LOSS_MILLIS, 2))
                || (prompt && isCoincidenceRare(activationCount * MAX_PROMPT_DELAY_MILLIS, 1));
    }

    /** Returns whether hardly any canary would begin {@code lossCount} outages, 1 or 2, in {@code windowMillis} by chance. */
    private boolean isCoincidenceRare(long windowMillis, int lossCount) {
        double expectedCount = outages.estimateOutageCount(
                streamControls(layout.getFleetScope()).count(), windowMillis);
        return context.stage.getSchedule().getCanaryCount() * Math.pow(expectedCount, lossCount) / lossCount
                <= MAX_COINCIDENCE_PROBABILITY;
    }

    /** Returns the share of controls that are lost, at sites that report. The outage of a whole site explains no loss elsewhere. */
    private double computeOutageShare(int scope) {
        return computeLostShare(
                        streamControls(scope).filter(control -> isReachable(control) || isSiteReachable(control)))
                .orElse(0);
    }

    private OptionalDouble computeLostShare(IntStream controls) {
        return controls.filter(control -> isReachable(control)
                        || context.observations.getCohort(control).getRobotCount(RobotGauge.SILENT) > 0)
                .map(control -> isReachable(control) ? 0 : 1)
                .average();
    }

    private boolean isReachable(int cohort) {
        CohortCounts counts = context.observations.getCohort(cohort);
        return counts.getRobotCount(RobotGauge.REPORTING) > counts.getRobotCount(RobotGauge.SILENT);
    }

    private boolean isSiteReachable(int cohort) {
        return Arrays.stream(layout.getMembers(layout.getSite(cohort))).anyMatch(this::isReachable);
    }
}
