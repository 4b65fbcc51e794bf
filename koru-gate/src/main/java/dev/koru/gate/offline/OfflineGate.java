package dev.koru.gate.offline;

import dev.koru.count.CountedCohort;
import dev.koru.count.CriticalMetrics;
import dev.koru.count.EventCounter;
import dev.koru.count.FleetCounts;
import dev.koru.count.PartitionCounter;
import dev.koru.count.history.FleetHistory;
import dev.koru.gate.design.GateCohort;
import dev.koru.gate.design.Planner;
import dev.koru.gate.proto.GatePlan;
import dev.koru.gate.proto.GateSpec;
import dev.koru.gate.proto.SiteBaselines;
import dev.koru.gate.rollout.Explanation;
import dev.koru.gate.rollout.Gate;
import dev.koru.gate.state.CohortHold;
import dev.koru.gate.state.ConcurrentRollouts;
import dev.koru.gate.state.Conditions;
import dev.koru.gate.state.SavedRollout;
import dev.koru.protocol.wire.CriticalMetric;
import dev.koru.protocol.wire.GateHold;
import dev.koru.protocol.wire.GateStep;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The production gate without a cluster, for trials, replays, reference timings and warm-up. Steps are saved at once.
 *
 * <p>Feed it through one of two entries, never both: {@link #getSummaries} is the production path, with a partition and its
 * updates, and {@link #getEvents} skips both. Add what happened at one time, then call {@link #advanceTime} with the next.
 * History accumulates before {@link #start}. Not thread-safe.
 */
public final class OfflineGate {
    private final List<GateCohort> cohorts;
    private final List<CountedCohort> countedCohorts;
    private final List<MetricDefinition> metrics;
    private final FleetCounts counts = new FleetCounts();
    private final OfflineRollout rollout = new OfflineRollout();
    private @Nullable EventCounter events;
    private @Nullable PartitionCounter summaries;
    private @Nullable Gate gate;
    private FleetHistory importedHistory = FleetHistory.EMPTY;
    private Conditions conditions = new Conditions(0, true, false, false, Set.of());
    private RandomGenerator random = new SplittableRandom(0);
    private List<CohortHold> holds = List.of();
    private List<Integer> dismissedCohortIds = List.of();
    private ConcurrentRollouts concurrentRollouts = new ConcurrentRollouts();
    private String component = "";
    private long publishedVersion;

    /**
     * Creates a gate without a rollout.
     *
     * @param cohortIdByRobot indexed by robot id; negative for an id that is not in use
     * @param metrics the definitions of custom metrics in summaries
     */
    public OfflineGate(
            List<GateCohort> cohorts, int[] cohortIdByRobot, List<MetricDefinition> metrics, long startMillis) {
        this.cohorts = List.copyOf(cohorts);
        this.metrics = List.copyOf(metrics);
        Map<Integer, List<Integer>> robotIds = IntStream.range(0, cohortIdByRobot.length)
                .boxed()
                .collect(Collectors.groupingBy(robotId -> cohortIdByRobot[robotId]));
        countedCohorts = cohorts.stream()
                .map(cohort -> new CountedCohort(
                        cohort.id(), CountedCohort.ANY_MODEL, robotIds.getOrDefault(cohort.id(), List.of())))
                .toList();
        counts.advanceTime(startMillis);
    }

    /** Returns the fast entry, where working robots add working time by themselves. */
    public EventCounter getEvents() {
        if (events == null) {
            checkNoEntry();
            events = new EventCounter(counts);
            events.setLateCounting(true);
            events.configure(countedCohorts);
            events.importHistory(importedHistory);
            configureCriticalMetrics();
        }
        return events;
    }

    /** Returns the production entry. This class advances its clock and its watermark. */
    public PartitionCounter getSummaries() {
        if (summaries == null) {
            checkNoEntry();
            summaries = new PartitionCounter();
            summaries.setSharedPostingDelay(false);
            summaries.setDeferredSilence(true);
            summaries.setLateCounting(true);
            summaries.setDoublePeriodSupport(true);
            summaries.advanceWatermark(counts.getTimeMillis());
            summaries.configure(countedCohorts, metrics);
            summaries.importHistory(importedHistory);
            configureCriticalMetrics();
        }
        return summaries;
    }

    /** Replaces the whole history of each cohort that {@code history} has. */
    public void importHistory(FleetHistory history) {
        if (events != null) {
            events.importHistory(history);
        } else if (summaries != null) {
            summaries.importHistory(history);
        } else {
            importedHistory = FleetHistory.merge(List.of(importedHistory, history));
        }
    }

    /** Returns the history. It includes time on a candidate, so export it before {@link #start}. */
    public FleetHistory exportHistory() {
        if (events != null) {
            return events.captureHistory().get();
        }
        return summaries == null ? importedHistory : summaries.captureHistory().get();
    }

    /** Plans a rollout to all cohorts from the history so far, and returns the step that begins its first stage. */
    public GateStep start(GateSpec spec, long seed) {
        return start(Planner.createPlan(spec, cohorts, exportHistory(), seed));
    }

    /** Begins a rollout that is already planned. All of its draws follow from the plan's seed. */
    public GateStep start(GatePlan plan) {
        openGate(plan, SavedRollout.createInitial());
        return forceAdvance();
    }

    /** Takes over a rollout whose canaries are given. */
    public void adopt(GateSpec spec, int stageIndex, BitSet canaryCohortIds) {
        openGate(
                Planner.createPlan(spec, cohorts, exportHistory(), 0),
                new SavedRollout(0, Map.of(), stageIndex, canaryCohortIds, false, new BitSet(), new BitSet()));
    }

    /** Moves the clock, runs the gate, and saves and returns its step. */
    public Optional<GateStep> advanceTime(long nowMillis) {
        Optional<GateStep> step = decide(nowMillis);
        step.ifPresent(this::saveStep);
        return step;
    }

    /** Begins the next stage, or promotes, as an operator's override does. */
    public GateStep forceAdvance() {
        GateStep step = getGate().forceAdvance(counts.getTimeMillis(), conditions, random.nextLong());
        saveStep(step);
        return step;
    }

    /**
     * Adopts the draws and decisions of a rollout that a cluster runs, on the cluster's clock. This gate's cumulative
     * counts differ from the cluster's, so it keeps its own origins. Use it with {@link #peekStep}.
     */
    public void follow(GatePlan plan, SavedRollout saved) {
        if (gate == null || !plan.equals(rollout.getPlan())) {
            openGate(plan, SavedRollout.createInitial());
        }
        rollout.followRollout(saved);
        restoreGate();
    }

    /** Moves the clock, and returns what a leader would decide. Nothing but its origins is saved. */
    public Optional<GateStep> peekStep(long nowMillis) {
        Optional<GateStep> step = decide(nowMillis);
        step.ifPresent(decided -> {
            rollout.saveOrigins(decided);
            restoreGate();
        });
        return step;
    }

    /** Replaces the gate by one that has only the saved state, as after a restart of all controllers. */
    public void failOver() {
        getGate().close();
        createGate(rollout.getPlan());
        restoreGate();
    }

    /** Adds {@code copies}, which have the promoted model, to the watch, as an import does. */
    public void extendWatch(List<GateCohort> copies) {
        Gate previous = getGate();
        rollout.extendWatch(previous.extendWatch(copies));
        failOver();
        getGate().inheritScores(previous);
    }

    /** Takes cohorts out of the rollout, as another rollout or a change of their old model does. */
    public void setExcludedCohorts(BitSet cohortIds) {
        rollout.setExcludedCohorts(cohortIds);
        restoreGate();
    }

    /** Replaces the holds that robots have reported. A step that releases a cohort removes its entry. */
    public void setHolds(List<CohortHold> newHolds) {
        holds = List.copyOf(newHolds);
        getGate().setHolds(holds);
    }

    /** See {@link Gate#setDismissedCohorts}. */
    public void setDismissedCohorts(List<Integer> cohortIds) {
        dismissedCohortIds = List.copyOf(cohortIds);
        getGate().setDismissedCohorts(dismissedCohortIds);
    }

    /** See {@link Gate#joinRollouts}. Call it before the rollout's start. */
    public void joinRollouts(ConcurrentRollouts rollouts, String newComponent) {
        concurrentRollouts = rollouts;
        component = newComponent;
    }

    /** See {@link Gate#recordForeignRollback}. It does nothing before the rollout's start. */
    public void recordForeignRollback() {
        if (gate != null) {
            gate.recordForeignRollback(counts.getTimeMillis());
        }
    }

    public Conditions getConditions() {
        return conditions;
    }

    /** Replaces the conditions. A rollback of cohorts sets {@link Conditions#rollbackUnacknowledged}. */
    public void setConditions(Conditions newConditions) {
        conditions = newConditions;
    }

    public void setAdvanceAllowed(boolean allowed) {
        conditions = new Conditions(
                conditions.dataAgeMillis(),
                allowed,
                conditions.paused(),
                conditions.rollbackUnacknowledged(),
                conditions.frozenSiteIds(),
                conditions.freshPartitionIds(),
                conditions.supportsSequentialProbes());
    }

    /** Lets the rollout continue after a rollback of some cohorts. */
    public void acknowledgeRollbacks() {
        setRollbackUnacknowledged(false);
    }

    public boolean isOnCandidate(int cohortId) {
        return rollout.isOnCandidate(cohortId);
    }

    /** Returns whether the whole rollout was rolled back, or its watch has ended. */
    public boolean hasEnded() {
        return rollout.hasEnded();
    }

    public SavedRollout getSaved() {
        return rollout.getSaved();
    }

    public GatePlan getPlan() {
        return rollout.getPlan();
    }

    public List<GateHold> listHolds() {
        return getGate().listHolds(counts.getTimeMillis(), conditions);
    }

    /** See {@link Gate#describeSite}. It is empty before the rollout and after its end. */
    public Optional<SiteBaselines> describeSite(int siteId) {
        return gate == null || hasEnded() ? Optional.empty() : gate.describeSite(siteId);
    }

    public Explanation explain() {
        return getGate().explain(counts.getTimeMillis(), conditions);
    }

    private Optional<GateStep> decide(long nowMillis) {
        if (events != null) {
            events.advanceTime(nowMillis);
        }
        publishCounts(nowMillis);
        return gate == null ? Optional.empty() : gate.decide(nowMillis, conditions, random.nextLong());
    }

    private void publishCounts(long nowMillis) {
        counts.advanceTime(nowMillis);
        if (summaries != null) {
            summaries.advanceWatermark(nowMillis);
            counts.applyUpdate(0, summaries.createUpdate(publishedVersion), nowMillis);
            publishedVersion = summaries.getVersion();
        }
    }

    private void openGate(GatePlan plan, SavedRollout saved) {
        if (gate != null) {
            gate.close();
        }
        publishCounts(counts.getTimeMillis());
        rollout.beginRollout(plan, saved);
        random = new SplittableRandom(plan.getSeed()).split();
        createGate(plan);
        acknowledgeRollbacks();
        restoreGate();
    }

    private void createGate(GatePlan plan) {
        gate = new Gate(plan, counts, counts.getTimeMillis());
        gate.joinRollouts(concurrentRollouts, component);
    }

    private void saveStep(GateStep step) {
        rollout.applyStep(step);
        if (step.getReleasedHoldCohortIdsCount() > 0) {
            Set<Integer> releasedIds = Set.copyOf(step.getReleasedHoldCohortIdsList());
            holds = holds.stream()
                    .filter(hold -> !releasedIds.contains(hold.cohortId()))
                    .toList();
        }
        if (step.getRollbacksList().stream().anyMatch(rollback -> !rollback.getUndecided())) {
            setRollbackUnacknowledged(true);
        }
        restoreGate();
    }

    private void setRollbackUnacknowledged(boolean unacknowledged) {
        conditions = new Conditions(
                conditions.dataAgeMillis(),
                conditions.advanceAllowed(),
                conditions.paused(),
                unacknowledged,
                conditions.frozenSiteIds(),
                conditions.freshPartitionIds(),
                conditions.supportsSequentialProbes());
    }

    private void restoreGate() {
        getGate().setDismissedCohorts(dismissedCohortIds);
        getGate().setHolds(holds);
        getGate().restore(rollout.getSaved(), counts.getTimeMillis());
        configureCriticalMetrics();
    }

    private void configureCriticalMetrics() {
        GateSpec spec = rollout.getPlan().getSpec();
        List<CriticalMetric> criticalMetrics = spec.getCriticalEventsList().stream()
                .map(event -> CriticalMetrics.createMetric(
                        event.getMetric(),
                        event.getCount(),
                        spec.getCandidateModelId(),
                        rollout.getSaved().promoted()))
                .toList();
        if (events != null) {
            events.setCriticalMetrics(criticalMetrics);
        } else if (summaries != null) {
            summaries.setCriticalMetrics(criticalMetrics);
        }
    }

    private Gate getGate() {
        if (gate == null) {
            throw new IllegalStateException("No rollout has been started");
        }
        return gate;
    }

    private void checkNoEntry() {
        if (events != null || summaries != null) {
            throw new IllegalStateException("getEvents and getSummaries cannot both be used on one gate");
        }
    }
}
