package dev.koru.simulator.evaluation;

import dev.koru.gate.offline.OfflineGate;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import dev.koru.simulator.fleet.FleetLayout.Cohort;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.fleet.HealthSink;
import dev.koru.simulator.fleet.ReportFeed;
import dev.koru.simulator.fleet.Sampling;
import dev.koru.simulator.fleet.StageScript;
import dev.koru.simulator.scenario.Scenario;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * One rollout through the production gate, until its harm is reverted, a stage times out or the watch ends. The operator
 * acknowledges the rollback of a site or cohort at once, so the rollout continues. Not thread-safe.
 */
public final class GateTrial {
    private static final int SUM_INTERVAL_SECONDS = 10;
    private static final int PASS_CHECK_SECONDS = 60;

    private final FleetModel model;
    private final Scenario scenario;
    private final List<Cohort> cohorts;
    private final OfflineGate gate;
    private final ReportFeed feed;
    private final StageClock stages;
    private final HarmTracker harm;
    private final CostTracker costs;
    private final VirtualSiteNodes siteNodes;
    private final int warmUpSeconds;
    private final BitSet canaryCohorts = new BitSet();
    private final BitSet assignedCohorts = new BitSet();
    /** The cohorts that were rolled back, excluded, or left on the old model by an undecided probe. */
    private final BitSet revertedCohorts = new BitSet();
    /** The cohorts that are assigned the candidate, or would be without a probe. */
    private final BitSet candidateCohorts = new BitSet();

    private final BitSet excludedCohorts = new BitSet();
    private final NavigableMap<Long, BitSet> exclusionsBySecond = new TreeMap<>();
    private final List<TrialResult.Rollback> rollbacks = new ArrayList<>();
    private final StringBuilder decisionLog = new StringBuilder();
    private boolean promoted;
    private boolean lastStageEnded;

    GateTrial(TrialSetup setup, Function<OfflineGate, HealthSink> sinkFactory) {
        model = setup.model();
        scenario = model.getScenario();
        cohorts = model.getLayout().getCohorts();
        long startMillis = model.getHistorySeconds() / SUM_INTERVAL_SECONDS * SUM_INTERVAL_SECONDS * 1_000;
        gate = GateInputs.createGate(model, startMillis);
        gate.importHistory(setup.history());
        feed = new ReportFeed(
                model, model.getLayout().getSites(), startMillis, SUM_INTERVAL_SECONDS, sinkFactory.apply(gate));
        stages = new StageClock(
                scenario.evaluation(), scenario.rollout().stages().size());
        harm = new HarmTracker(model.getLayout(), feed);
        costs = new CostTracker(model.getLayout().getRobotCount());
        siteNodes = new VirtualSiteNodes(model, gate, feed, costs, this::logDecision);
        if (scenario.fleet().siteNodes()) {
            feed.setSiteNetworkListener(siteNodes);
        }
        warmUpSeconds = (int) scenario.evaluation().warmUp().toSeconds();
        while (feed.getElapsedSeconds() < warmUpSeconds) {
            runSecond();
        }
        applyStep(gate.start(GateInputs.createSpec(model), Sampling.deriveSeed(model.getRunSeed(), "gate", 0)), true);
    }

    /** Runs the warm-up and starts the first stage. */
    public static GateTrial startTrial(TrialSetup setup) {
        return new GateTrial(
                setup, gate -> new CounterSink(gate.getEvents(), setup.model().getMetrics()));
    }

    public static TrialResult runTrial(TrialSetup setup) {
        return startTrial(setup).finishTrial();
    }

    /** Returns one line per effect and decision so far, each with the seconds since the start of the rollout. */
    public String getDecisionLog() {
        return decisionLog.toString();
    }

    /** Runs the trial to its end. Must be called at most once. */
    public TrialResult finishTrial() {
        while (!isFinished()) {
            runSecond();
            if (stages.isStageHeld() && !isRolloutReverted()) {
                checkHeldStage();
            }
        }
        if (!lastStageEnded && !stages.isInWatch() && !isRolloutReverted()) {
            gate.listHolds().forEach(hold -> logDecision("hold: " + hold.getMessage()));
        }
        TrialResult.Harm result = harm.createResult(candidateCohorts);
        logDecision(result != null && result.escaped() ? "end: the harm escaped" : "end");
        return new TrialResult(
                rollbacks,
                promoted,
                stages.getPassSeconds(),
                stages.getFullExposureSeconds(),
                result,
                costs.createResult());
    }

    private int getNowSeconds() {
        return feed.getElapsedSeconds() - warmUpSeconds;
    }

    private boolean isRolloutReverted() {
        return revertedCohorts.nextClearBit(0) == cohorts.size();
    }

    private boolean isFinished() {
        if (lastStageEnded
                || stages.isTrialOver(getNowSeconds(), feed.getExposure().getHarmOnsetSeconds() - warmUpSeconds)) {
            return true;
        }
        if (!harm.hasHarmStarted()) {
            return isRolloutReverted();
        }
        return harm.isReverted(candidateCohorts) && (isRolloutReverted() || !canLaterStagesHarm());
    }

    private boolean canLaterStagesHarm() {
        return stages.getStageNumber() < scenario.countEvaluatedStages()
                && (!harm.isCoveredBy(revertedCohorts)
                        || scenario.effects().stream().anyMatch(effect -> effect.stage() > stages.getStageNumber()));
    }

    private void runSecond() {
        if (!exclusionsBySecond.isEmpty() && exclusionsBySecond.firstKey() <= getNowSeconds()) {
            excludeCohorts(exclusionsBySecond.pollFirstEntry().getValue());
        }
        feed.advanceOneSecond();
        siteNodes.finishSecond();
        harm.observeExposure();
        if (stages.isInWatch()) {
            costs.recordWatchSecond();
        }
        Optional<GateStep> step = gate.advanceTime(feed.getTimeMillis());
        if (step.isPresent()) {
            applyStep(step.get(), false);
        }
    }

    private void checkHeldStage() {
        boolean holdOver = stages.isHoldOver(getNowSeconds());
        if (!stages.hasPassedStage()
                && (holdOver || getNowSeconds() % PASS_CHECK_SECONDS == 0)
                && gate.listHolds().isEmpty()) {
            stages.recordPass(getNowSeconds());
        }
        if (holdOver) {
            applyStep(gate.forceAdvance(), true);
        }
    }

    private void applyStep(GateStep step, boolean forced) {
        GateLabels.describeStep(step).forEach(this::logDecision);
        step.getNoticesList().stream().filter(GateStep.Notice::getPage).forEach(notice -> costs.recordPage());
        step.getRollbacksList().forEach(this::applyRollback);
        // An advance to the current stage only draws further canaries.
        boolean startsStage = step.hasAdvance() && step.getAdvance().getStageIndex() >= stages.getStageNumber();
        if (!forced && (startsStage || step.getPromote())) {
            stages.recordPass(getNowSeconds());
        }
        if (startsStage) {
            lastStageEnded = stages.getStageNumber() == scenario.countEvaluatedStages();
        }
        if (lastStageEnded || step.getPromote()) {
            promoted = rollbacks.isEmpty() && stages.hasPassedAllStages();
        }
        if (lastStageEnded) {
            return;
        }
        step.getAdvance().getAddedCohortIdsList().forEach(canaryCohorts::set);
        if (startsStage) {
            startStage();
        }
        if (step.getPromote()) {
            stages.recordPromotion(getNowSeconds());
            feed.promoteCandidate();
        }
        assignModels();
    }

    private void applyRollback(GateStep.Rollback rollback) {
        BitSet members = new BitSet();
        rollback.getCohortIdsList().forEach(members::set);
        if (members.isEmpty()) {
            members.set(0, cohorts.size());
        }
        boolean harmed = harm.recordRollback(members, rollback.getUndecided());
        int robotCount = revertCohorts(members);
        if (rollback.getUndecided()) {
            costs.recordLeftRobots(harmed ? 0 : robotCount);
            return;
        }
        gate.acknowledgeRollbacks();
        costs.recordRolledBackRobots(robotCount);
        Evidence evidence = rollback.getEvidence();
        String label = String.join(
                " ",
                stages.isInWatch() ? "watch" : "stage " + stages.getStageNumber(),
                GateLabels.formatConstant(evidence.getScope().getKind()),
                evidence.getMetricName());
        rollbacks.add(new TrialResult.Rollback(label, GateLabels.formatConstant(evidence.getRule()), !harmed));
        if (!harmed) {
            logDecision("the rollback was false");
        }
    }

    private void excludeCohorts(BitSet members) {
        logDecision("another rollout takes " + members.cardinality() + " cohorts");
        excludedCohorts.or(members);
        gate.setExcludedCohorts(excludedCohorts);
        costs.recordRolledBackRobots(revertCohorts(members));
        assignModels();
    }

    /** Returns the number of robots that had not yet lost the candidate for good. */
    private int revertCohorts(BitSet members) {
        int robotCount = members.stream()
                .filter(index -> !revertedCohorts.get(index))
                .map(index -> cohorts.get(index).robotCount())
                .sum();
        revertedCohorts.or(members);
        return robotCount;
    }

    private void startStage() {
        stages.startStage(getNowSeconds());
        gate.setAdvanceAllowed(!stages.isStageHeld());
        StageScript script = model.createStageScript(stages.getStageNumber(), canaryCohorts);
        script.describeHarm(model.getLayout()).forEach(this::logDecision);
        script.forEachExclusion(
                (onset, robots) -> robots.stream()
                        .map(model.getLayout()::getCohortIndex)
                        .forEach(exclusionsBySecond.computeIfAbsent(
                                getNowSeconds() + onset.toSeconds(), second -> new BitSet())::set));
        harm.addScript(script);
        feed.startStage(script);
    }

    private void assignModels() {
        for (Cohort cohort : cohorts) {
            boolean candidate = gate.isOnCandidate(cohort.index());
            if (candidate != assignedCohorts.get(cohort.index())) {
                assignedCohorts.set(cohort.index(), candidate);
                feed.assignModel(cohort, candidate);
                costs.recordSwitch(cohort.robotCount(), candidate);
            }
        }
        candidateCohorts.clear();
        candidateCohorts.or(canaryCohorts);
        candidateCohorts.andNot(revertedCohorts);
        candidateCohorts.or(assignedCohorts);
    }

    private void logDecision(String text) {
        decisionLog.append("%9d s  %s\n".formatted(getNowSeconds(), text));
    }
}
