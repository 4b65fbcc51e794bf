package dev.koru.gate.scheduler;

import dev.koru.gate.detector.canary.RiseAttribution;
import dev.koru.gate.detector.incident.FloodCounts;
import dev.koru.gate.state.Blame;
import dev.koru.gate.state.Finding;
import dev.koru.gate.state.RolloutContext;
import dev.koru.gate.step.Decision;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.wire.Evidence;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Acts on the {@link Blame} for a finding. One that another component explains waits, because that component's gate is about to act.
 * If the cause is unknown, a rule that compares counts starts a probe instead of a rollback. Every suspected gate does so, and each then draws its own returns.
 */
public final class BlameResponse {
    private static final Set<Evidence.Rule> COUNTING_RULES = Set.of(
            Evidence.Rule.RULE_RATE,
            Evidence.Rule.RULE_COHORT,
            Evidence.Rule.RULE_GROSS_HARM,
            Evidence.Rule.RULE_SILENCE,
            Evidence.Rule.RULE_CRASH);

    /** Longer than an election. If no probe has been saved by then, every suspected component is rolled back. */
    private static final long PROBE_TIMEOUT_MILLIS = 10_000;

    private static final long CACHE_MILLIS = 500;

    /** Further anomalies within CACHE_MILLIS get the attribution of the fleet. */
    private static final int MAX_ATTRIBUTION_COUNT = 4;

    private static final double MIN_RATIO = 3;

    private final RolloutContext context;
    private final ExperimentScheduler scheduler;
    private final Map<List<Integer>, Blame.Attribution> attributions = new HashMap<>();

    /** The findings of unknown cause whose probe has not been saved, each with the time at which it was first seen. */
    private final Map<Finding, Long> unsavedFindings = new LinkedHashMap<>();

    private long cacheStartMillis;

    public BlameResponse(RolloutContext context, ExperimentScheduler scheduler) {
        this.context = context;
        this.scheduler = scheduler;
    }

    /** Returns whether the candidate of another component explains {@code finding}, and this one adds nothing so far. */
    public boolean blamesOther(Finding finding) {
        if (!isAttributable(finding)) {
            return false;
        }
        expireCache();
        // A storm raises hundreds of anomalies at once, and each attribution reads the event logs.
        boolean affordable = !finding.isAnomaly()
                || attributions.size() < MAX_ATTRIBUTION_COUNT
                || attributions.containsKey(List.of(finding.scope(), finding.metric()));
        return attributeEvents(affordable ? finding.scope() : context.layout.getFleetScope(), finding.metric())
                        .cause()
                == Blame.Cause.OTHER;
    }

    /** Returns whether a probe has taken the place of the rollback for {@code finding}. */
    public boolean deferFinding(Finding finding, Decision decision) {
        if (decision.isFinal() || !isAttributable(finding) || !context.canSwitchBack()) {
            return false;
        }
        Blame.Attribution attribution = attributeFinding(finding);
        if (attribution.cause() == Blame.Cause.OWN) {
            return false;
        }
        int[] exposed = context.streamEligible(finding.scope())
                .filter(context.assignments::isOnCandidate)
                .toArray();
        scheduler.startProbes(List.of(createAnomaly(finding, attribution, exposed)), decision);
        if (!isWithdrawn(finding)) {
            return false;
        }
        if (exposed.length > 0) {
            unsavedFindings.putIfAbsent(finding, context.getTimeMillis());
        }
        return true;
    }

    /** Must be called after the assignments have been restored. It queues the findings again whose probe was refused. */
    public void restore() {
        unsavedFindings.entrySet().removeIf(entry -> isWithdrawn(entry.getKey()) || hasExpired(entry.getValue()));
        unsavedFindings.keySet().forEach(context.findings::addFinding);
    }

    /** Returns those of {@code findings} and the earlier ones that justify a rollback by a replica that cannot save a probe. */
    public List<Finding> selectRollbacks(List<Finding> findings) {
        List<Finding> selected = new ArrayList<>();
        for (Finding finding : findings) {
            Blame.Cause cause = finding.isAnomaly() || !isAttributable(finding)
                    ? Blame.Cause.OWN
                    : attributeFinding(finding).cause();
            if (cause == Blame.Cause.OWN) {
                selected.add(finding);
            } else if (cause == Blame.Cause.UNKNOWN && !isWithdrawn(finding)) {
                unsavedFindings.putIfAbsent(finding, context.getTimeMillis());
            }
        }
        unsavedFindings.values().removeIf(this::hasExpired);
        unsavedFindings.forEach((finding, timeMillis) -> {
            if (context.getTimeMillis() - timeMillis >= PROBE_TIMEOUT_MILLIS && !blamesOther(finding)) {
                selected.add(finding);
            }
        });
        return selected;
    }

    private Finding createAnomaly(Finding finding, Blame.Attribution attribution, int[] exposedCohorts) {
        double expectedCount = attribution.expectedCount();
        double observedCount = Math.max(attribution.observedCount(), MIN_RATIO * expectedCount);
        if (finding.rule() == Evidence.Rule.RULE_CRASH) {
            return Finding.ofStops(finding.scope(), finding.metric(), observedCount, expectedCount);
        }
        long nowMillis = context.getTimeMillis();
        return !context.layout.isAvailability(finding.metric())
                        && FloodCounts.readCounts(
                                        context,
                                        finding.metric(),
                                        exposedCohorts,
                                        true,
                                        nowMillis - FloodReversal.LOOKBACK_MILLIS,
                                        nowMillis)
                                .isOverwhelming()
                ? Finding.ofFlood(finding.scope(), finding.metric(), RiseAttribution.OVERWHELMING_RATIO, 1)
                : Finding.ofAnomaly(finding.scope(), finding.metric(), observedCount, expectedCount);
    }

    private boolean hasExpired(long timeMillis) {
        return context.getTimeMillis() - timeMillis > 2 * PROBE_TIMEOUT_MILLIS;
    }

    private boolean isWithdrawn(Finding finding) {
        return context.streamEligible(finding.scope())
                .allMatch(cohort -> !context.assignments.isOnCandidate(cohort) || context.assignments.isProbed(cohort));
    }

    /** A crash belongs to the component of its control process. */
    private boolean isAttributable(Finding finding) {
        return (finding.isAnomaly() || COUNTING_RULES.contains(finding.rule()))
                && !finding.concernsHolds()
                && !context.layout.isDense(finding.metric())
                && context.layout.getMetricId(finding.metric()) != BuiltInMetrics.CRASH
                && !(finding.isAnomaly() && context.layout.isAvailability(finding.metric()))
                && context.blame.hasOtherComponents();
    }

    private void expireCache() {
        if (context.getTimeMillis() - cacheStartMillis >= CACHE_MILLIS) {
            cacheStartMillis = context.getTimeMillis();
            attributions.clear();
        }
    }

    private Blame.Attribution attributeFinding(Finding finding) {
        return attributeEvents(finding.scope(), finding.metric());
    }

    private Blame.Attribution attributeEvents(int scope, int metric) {
        expireCache();
        return attributions.computeIfAbsent(
                List.of(scope, metric), key -> context.blame.attributeEvents(scope, metric));
    }
}
