package dev.koru.simulator.evaluation;

import dev.koru.gate.offline.OfflineGate;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import dev.koru.simulator.fleet.FleetLayout.Cohort;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.fleet.ReportFeed;
import dev.koru.simulator.fleet.Sampling;
import dev.koru.simulator.fleet.StageScript;
import dev.koru.simulator.scenario.Scenario;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One component's rollout through the production gate, until its harm is reverted, a stage times out or the watch ends. The operator
 * acknowledges the rollback of a site or cohort at once, so the rollout continues. Not thread-safe.
 */
final class RolloutTrial {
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
    private final GateTrial trial;
    private final Scenario.Component component;
    private final int startSeconds;
    private final BitSet canaryCohorts = new BitSet();
    private final BitSet assignedCohorts = new BitSet();
    /** The cohorts that were rolled back, excluded, or left on the old model by an undecided probe. */
    private final BitSet revertedCohorts = new BitSet();
    /** The cohorts that are assigned the candidate, or would be without a probe. */
    private final BitSet candidateCohorts = new BitSet();

    private final BitSet excludedCohorts = new BitSet();
    private final NavigableMap<Long, BitSet> exclusionsBySecond = new TreeMap<>();
    private TrialResult.@Nullable Harm finalHarm;
    private boolean finished;
    private boolean rolledBack;
    private boolean promoted;
    private boolean lastStageEnded;

    RolloutTrial(FleetModel model, OfflineGate gate, ReportFeed feed, GateTrial trial) {
        this.model = model;
        this.gate = gate;
        this.feed = feed;
        this.trial = trial;
        scenario = model.getScenario();
        component = scenario.listComponents().get(model.getComponentIndex());
        cohorts = model.getLayout().getCohorts();
        stages = new StageClock(
                scenario.evaluation(), scenario.rollout().stages().size());
        harm = new HarmTracker(model.getLayout(), feed);
        costs = new CostTracker(model.getLayout().getRobotCount());
        siteNodes = new VirtualSiteNodes(model, gate, feed, costs, this::logDecision);
        if (scenario.fleet().siteNodes()) {
            feed.setSiteNetworkListener(siteNodes);
        }
        startSeconds =
                (int) scenario.evaluation().warmUp().plus(component.start()).toSeconds();
    }

    void startIfDue() {
        if (!hasStarted() && getNowSeconds() >= 0) {
            applyStep(
                    gate.start(GateInputs.createSpec(model), Sampling.deriveSeed(model.getRunSeed(), "gate", 0)), true);
        }
    }

    /** Returns whether the rollout has reached its end. Its gate still runs afterwards, while those of other components do. */
    boolean tryFinish() {
        if (!finished && hasStarted() && hasReachedEnd()) {
            finishRollout();
        }
        return finished;
    }

    void finishRollout() {
        if (!finished) {
            finished = true;
            if (hasStarted() && !lastStageEnded && !stages.isInWatch() && !isRolloutReverted()) {
                gate.listHolds().forEach(hold -> logDecision("hold: " + hold.getMessage()));
            }
            finalHarm = harm.createResult(candidateCohorts);
            if (finalHarm != null) {
                logDecision("the harm has caused " + Math.round(feed.sumExcessIncidents()) + " excess incidents");
            }
            logDecision(finalHarm != null && finalHarm.escaped() ? "end: the harm escaped" : "end");
        }
    }

    /** Returns null until the rollout has finished, and if its candidate had done no harm by then. */
    TrialResult.@Nullable Harm getHarm() {
        return finalHarm;
    }

    void recordForeignRollback() {
        gate.recordForeignRollback();
    }

    /** Removes from {@code cohortIndexes} those that this candidate does not harm, or has left for good. */
    void retainHarmedCohorts(BitSet cohortIndexes) {
        cohortIndexes.and(candidateCohorts);
        harm.retainHarmedCohorts(cohortIndexes);
    }

    boolean isPromoted() {
        return promoted;
    }

    boolean hasRollback() {
        return rolledBack;
    }

    StageClock getStages() {
        return stages;
    }

    TrialResult.Costs createCosts() {
        return costs.createResult();
    }

    private boolean hasStarted() {
        return stages.getStageNumber() > 0;
    }

    private int getNowSeconds() {
        return feed.getElapsedSeconds() - startSeconds;
    }

    private boolean isRolloutReverted() {
        return revertedCohorts.nextClearBit(0) == cohorts.size();
    }

    private boolean hasReachedEnd() {
        if (lastStageEnded
                || stages.isTrialOver(getNowSeconds(), feed.getExposure().getHarmOnsetSeconds() - startSeconds)) {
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
                        || model.listEffects().stream().anyMatch(effect -> effect.stage() > stages.getStageNumber()));
    }

    void prepareSecond() {
        if (!exclusionsBySecond.isEmpty() && exclusionsBySecond.firstKey() <= getNowSeconds()) {
            excludeCohorts(exclusionsBySecond.pollFirstEntry().getValue());
        }
    }

    void finishSecond() {
        siteNodes.finishSecond();
        harm.observeExposure();
        if (stages.isInWatch()) {
            costs.recordWatchSecond();
        }
        Optional<GateStep> step = gate.advanceTime(feed.getTimeMillis());
        if (step.isPresent() && !lastStageEnded) {
            applyStep(step.get(), false);
            siteNodes.releaseHolds(step.get());
        }
    }

    void checkHeldStage() {
        if (!hasStarted() || lastStageEnded || !stages.isStageHeld() || isRolloutReverted()) {
            return;
        }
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
            promoted = !rolledBack && stages.hasPassedAllStages();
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
        rolledBack = true;
        trial.recordRollback(
                this,
                new TrialResult.Rollback(
                        component.name(), label, GateLabels.formatConstant(evidence.getRule()), !harmed));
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
        script.streamHarmfulComponents()
                .forEach(index -> trial.getRollout(index).harm.addScript(script));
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
        trial.logDecision(component, text);
    }
}
