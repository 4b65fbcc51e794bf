package dev.koru.simulator.evaluation;

import dev.koru.controller.gate.GateConversions;
import dev.koru.gate.Metric;
import dev.koru.gate.history.FleetHistory;
import dev.koru.gate.plan.CohortProfile;
import dev.koru.gate.plan.GatePlan;
import dev.koru.gate.plan.GatePlanner;
import dev.koru.gate.plan.StageSpec;
import dev.koru.simulator.fleet.FleetLayout;
import dev.koru.simulator.fleet.FleetModel;
import dev.koru.simulator.scenario.Scenario;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.stream.Stream;

/** One run of a fleet, with the plan that the production planner made from the fleet's history. */
public record TrialSetup(FleetModel model, FleetHistory history, GatePlan plan) {

    static GatePlanner createPlanner(FleetModel model, FleetHistory history) {
        List<CohortProfile> cohorts = model.getLayout().getCohorts().stream()
                .map(cohort -> new CohortProfile(
                        cohort.index(),
                        cohort.siteIndex(),
                        cohort.hardwareRevision(),
                        cohort.task(),
                        cohort.robotCount(),
                        true,
                        true))
                .toList();
        return new GatePlanner(cohorts, history);
    }

    static TrialSetup create(FleetModel model, FleetHistory history, GatePlanner planner) {
        Scenario.Rollout rollout = model.getScenario().rollout();
        List<StageSpec> stages = GateConversions.toGateStages(rollout.stages());
        return new TrialSetup(
                model,
                history,
                planner.drawPlan(stages, EnumSet.allOf(Metric.class), rollout.allowUnwatched(), model.getRunSeed()));
    }

    /** Returns the number of stages that the trial runs. */
    public int countStages() {
        Integer lastStage = model.getScenario().evaluation().lastStage();
        return lastStage == null
                ? plan.getStages().size()
                : Math.min(lastStage, plan.getStages().size());
    }

    /** Returns the sites that the trial simulates in a stage. */
    public List<FleetLayout.Site> selectSites(int stageIndex) {
        // A disturbance can outlast its stage, so the sites of later stages must be running when it starts.
        boolean hasDisturbance = Stream.concat(
                        model.getScenario().effects().stream(), model.getScenario().scriptedNuisance().stream())
                .anyMatch(disturbance -> disturbance.stage() <= stageIndex + 1);
        return model.getScenario().evaluation().canarySitesOnly()
                ? listCanarySites(hasDisturbance ? countStages() - 1 : stageIndex)
                : model.getLayout().getSites();
    }

    /** Returns the sites that have a canary in a stage. */
    public List<FleetLayout.Site> listCanarySites(int stageIndex) {
        BitSet canaryCohorts = getCanaryCohorts(stageIndex);
        return model.getLayout().getSites().stream()
                .filter(site -> site.cohorts().stream().anyMatch(cohort -> canaryCohorts.get(cohort.index())))
                .toList();
    }

    /** Returns the layout indexes of the cohorts on the candidate in the stage with the 0-based {@code stageIndex}. */
    public BitSet getCanaryCohorts(int stageIndex) {
        BitSet canaryCohorts = new BitSet();
        plan.getCanaryCohortIds(stageIndex).forEach(canaryCohorts::set);
        return canaryCohorts;
    }
}
