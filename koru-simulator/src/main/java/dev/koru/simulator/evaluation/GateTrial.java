package dev.koru.simulator.evaluation;

import dev.koru.gate.offline.OfflineGate;
import dev.koru.gate.state.ConcurrentRollouts;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.fleet.HealthSink;
import dev.koru.simulator.fleet.ReportFeed;
import dev.koru.simulator.scenario.Scenario;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One rollout of each component through the production gate, on one fleet. All gates run until every rollout has ended, or until harm
 * has escaped. Not thread-safe.
 */
public final class GateTrial {
    private static final int SUM_INTERVAL_SECONDS = 10;

    private final Scenario scenario;
    private final ReportFeed feed;
    private final int cohortCount;
    private final List<RolloutTrial> rollouts = new ArrayList<>();
    private final List<TrialResult.Rollback> rollbacks = new ArrayList<>();
    private final StringBuilder decisionLog = new StringBuilder();

    GateTrial(TrialSetup setup, Function<OfflineGate, HealthSink> sinkFactory) {
        FleetModel model = setup.model();
        scenario = model.getScenario();
        cohortCount = model.getLayout().getCohorts().size();
        long startMillis = model.getHistorySeconds() / SUM_INTERVAL_SECONDS * SUM_INTERVAL_SECONDS * 1_000;
        List<OfflineGate> gates = scenario.listComponents().stream()
                .map(component -> GateInputs.createGate(model, startMillis))
                .toList();
        gates.forEach(gate -> gate.importHistory(setup.history()));
        List<ReportFeed> feeds = ReportFeed.createFeeds(
                model,
                startMillis,
                SUM_INTERVAL_SECONDS,
                gates.stream().map(sinkFactory).toList());
        feed = feeds.get(0);
        ConcurrentRollouts concurrentRollouts = new ConcurrentRollouts();
        for (int index = 0; index < gates.size(); index++) {
            gates.get(index)
                    .joinRollouts(
                            concurrentRollouts,
                            scenario.listComponents().get(index).name());
            rollouts.add(new RolloutTrial(model.selectComponent(index), gates.get(index), feeds.get(index), this));
        }
        while (feed.getElapsedSeconds() < scenario.evaluation().warmUp().toSeconds()) {
            runSecond();
        }
        rollouts.forEach(RolloutTrial::startIfDue);
    }

    /** Runs the warm-up and starts the first stage. */
    public static GateTrial startTrial(TrialSetup setup) {
        return new GateTrial(
                setup, gate -> new CounterSink(gate.getEvents(), setup.model().getMetrics()));
    }

    public static TrialResult runTrial(TrialSetup setup) {
        return startTrial(setup).finishTrial();
    }

    /** Returns one line per effect and decision so far, each with the seconds since the end of the warm-up. */
    public String getDecisionLog() {
        return decisionLog.toString();
    }

    /** Runs the trial to its end. Must be called at most once. */
    public TrialResult finishTrial() {
        while (!isFinished()) {
            runSecond();
            rollouts.forEach(RolloutTrial::checkHeldStage);
            rollouts.forEach(RolloutTrial::startIfDue);
        }
        rollouts.forEach(RolloutTrial::finishRollout);
        List<RolloutTrial> harmed =
                rollouts.stream().filter(rollout -> rollout.getHarm() != null).toList();
        RolloutTrial measured = harmed.stream().min(orderByOutcome()).orElse(rollouts.get(0));
        return new TrialResult(
                rollbacks,
                rollouts.stream().allMatch(RolloutTrial::isPromoted),
                measured.getStages().getPassSeconds(),
                measured.getStages().getFullExposureSeconds(),
                hasJointHarm() ? describeJointHarm(measured.getHarm(), harmed) : measured.getHarm(),
                measured.createCosts(),
                !harmed.isEmpty()
                        && rollouts.stream().anyMatch(rollout -> !harmed.contains(rollout) && rollout.hasRollback()));
    }

    void recordRollback(RolloutTrial source, TrialResult.Rollback rollback) {
        rollouts.stream().filter(other -> !other.equals(source)).forEach(RolloutTrial::recordForeignRollback);
        rollbacks.add(rollback);
    }

    RolloutTrial getRollout(int componentIndex) {
        return rollouts.get(componentIndex);
    }

    void logDecision(Scenario.Component component, String text) {
        decisionLog.append("%9d s  %s%s\n"
                .formatted(
                        feed.getElapsedSeconds()
                                - scenario.evaluation().warmUp().toSeconds(),
                        rollouts.size() > 1 ? component.name() + ": " : "",
                        text));
    }

    private void runSecond() {
        rollouts.forEach(RolloutTrial::prepareSecond);
        feed.advanceOneSecond();
        rollouts.forEach(RolloutTrial::finishSecond);
    }

    private boolean isFinished() {
        boolean finished = true;
        for (RolloutTrial rollout : rollouts) {
            finished &= rollout.tryFinish();
        }
        return finished || (!hasJointHarm() && rollouts.stream().anyMatch(rollout -> hasEscaped(rollout.getHarm())));
    }

    /** Harm that needs two candidates ends with the revert of either, and separate harms with that of both. */
    private Comparator<RolloutTrial> orderByOutcome() {
        Comparator<RolloutTrial> bestFirst = Comparator.comparing(
                rollout -> Objects.requireNonNull(rollout.getHarm()),
                Comparator.comparing(TrialResult.Harm::escaped)
                        .thenComparingDouble(TrialResult.Harm::detectionSeconds));
        return hasJointHarm() ? bestFirst : bestFirst.reversed();
    }

    /** Joint harm has escaped only in a cohort that still has both candidates. */
    private TrialResult.@Nullable Harm describeJointHarm(TrialResult.@Nullable Harm harm, List<RolloutTrial> harmed) {
        BitSet cohorts = new BitSet();
        cohorts.set(0, cohortCount);
        harmed.forEach(rollout -> rollout.retainHarmedCohorts(cohorts));
        return harm == null
                ? null
                : new TrialResult.Harm(
                        harm.detectionSeconds(),
                        harm.cutSeconds(),
                        harm.revertSeconds(),
                        harm.excessIncidents(),
                        harm.escaped() && !cohorts.isEmpty());
    }

    private boolean hasJointHarm() {
        return scenario.effects().stream().anyMatch(effect -> effect.withComponent() != null);
    }

    private static boolean hasEscaped(TrialResult.@Nullable Harm harm) {
        return harm != null && harm.escaped();
    }
}
