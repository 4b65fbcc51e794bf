package dev.koru.controller.state;

import com.google.protobuf.ByteString;
import dev.koru.api.cluster.NodeRole;
import dev.koru.api.cluster.NodeSpec;
import dev.koru.controller.ClusterBootstrap;
import dev.koru.controller.api.NodeSpecs;
import dev.koru.controller.proto.ChangeRollout;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.CommitImport;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.InventoryFragment;
import dev.koru.controller.proto.RegisterModel;
import dev.koru.controller.proto.RollBack;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.SetBaseline;
import dev.koru.controller.proto.StartRollout;
import dev.koru.controller.proto.StepRollout;
import dev.koru.controller.proto.StoredSpec;
import dev.koru.protocol.Components;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.FleetChange;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.GateStep;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.Topology;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Applies commands directly to a state with three nodes, 8 cohorts, the baseline "v1" and the models "v2" and "v3". */
final class StateFixture {
    private ControllerState state;
    private boolean computesIds;

    StateFixture() {
        this(FeatureLevels.MAX_SUPPORTED);
    }

    StateFixture(int featureLevel) {
        Topology topology = PartitionPlacement.createTopology(
                Stream.of("n1", "n2", "n3").map(StateFixture::createNode).toList(), 3);
        state = Generations.createInitialState(
                ClusterBootstrap.createDefaultSettings("cluster").toBuilder()
                        .setFeatureLevel(featureLevel)
                        .build(),
                topology,
                "digest",
                Instant.EPOCH);
        addSite("a", "pick", "tote", "sort", "pack");
        addSite("b", "pick", "tote", "sort", "pack");
        registerModel("v1", true);
        registerModel("v2", false);
        registerModel("v3", false);
    }

    static Topology.Node createNode(String name) {
        return NodeSpecs.toTopologyNode(new NodeSpec(name, name, 7000, List.of(NodeRole.values())));
    }

    /** By default, a rollout's id is its number, which another one can get after a restore. */
    StateFixture withComputedIds() {
        computesIds = true;
        return this;
    }

    private long createRolloutId(String name, String model) {
        return computesIds ? Rollouts.computeId(state, name, model) : state.getRolloutsCount() + 1L;
    }

    ControllerState getState() {
        return state;
    }

    void setState(ControllerState newState) {
        state = newState;
    }

    /** The command has the level of the state, which it therefore keeps. */
    void applyCommand(UnaryOperator<Command.Builder> body) {
        state = Commands.applyCommand(
                state,
                body.apply(Commands.createCommand("admin")
                                .setFeatureLevel(FeatureLevels.getCommittedLevel(state.getSettings())))
                        .build());
    }

    /** Adds a site with one robot for each task. */
    void addSite(String name, String... tasks) {
        FleetTable table = state.getInventory().getTable();
        FleetTable.Builder additions =
                FleetTable.newBuilder().addSites(FleetTable.Site.newBuilder().setName(name));
        for (String task : tasks) {
            additions
                    .addRobotNames(name + task)
                    .addRobotCohortIds(table.getCohortsCount() + additions.getCohortsCount())
                    .addCohorts(FleetTable.Cohort.newBuilder()
                            .setSiteId(table.getSitesCount())
                            .setHardwareRevision("r1")
                            .setTask(task));
        }
        applyCommand(command -> command.setStageFragment(InventoryFragment.newBuilder()
                .setChange(FleetChange.newBuilder().setAdditions(additions))));
        applyCommand(command -> command.setCommitImport(CommitImport.newBuilder()
                .setFragmentCount(1)
                .setExpectedRevision(state.getInventory().getRevision())));
    }

    /** The digest of a model is its name in these tests. */
    void registerModel(String name, boolean baseline) {
        registerModel(name, Components.MAIN, baseline);
    }

    void registerModel(String name, String component, boolean baseline) {
        applyCommand(command -> command.setRegisterModel(RegisterModel.newBuilder()
                .setManifest(
                        ModelManifest.newBuilder().setName(name).setDigest(name).setComponent(component))
                .setBaseline(baseline)));
    }

    /** Starts a rollout whose stages add the cohorts {0, 1}, {2, 3} and {4, 5}. */
    void startRollout(String name, String model, boolean retry) {
        startRollout(name, model, retry, List.of(List.of(0, 1), List.of(2, 3), List.of(4, 5)));
    }

    void startRollout(String name, String model, boolean retry, List<List<Integer>> stages) {
        RolloutRecord.Builder rollout = RolloutRecord.newBuilder()
                .setId(createRolloutId(name, model))
                .setName(name)
                .setModel(Models.getModel(state, model).getManifest());
        stages.forEach(cohortIds -> rollout.addAllTargetCohortIds(cohortIds)
                .addStages(RolloutRecord.Stage.newBuilder().addAllAddedCohortIds(cohortIds)));
        applyCommand(command -> command.setStartRollout(
                StartRollout.newBuilder().setRollout(rollout).setRetry(retry)));
    }

    /** Starts a watched rollout of three stages on cohorts 0 to 5, with cohort 0 as its first canary. */
    void startDrawnRollout(String name, String model, boolean takeOver) {
        RolloutRecord.Builder rollout = RolloutRecord.newBuilder()
                .setId(createRolloutId(name, model))
                .setName(name)
                .setModel(Models.getModel(state, model).getManifest())
                .addAllTargetCohortIds(List.of(0, 1, 2, 3, 4, 5))
                .addAllStages(Collections.nCopies(3, RolloutRecord.Stage.getDefaultInstance()))
                .setWatchMillis(1000);
        applyCommand(command -> command.setStartRollout(StartRollout.newBuilder()
                .setRollout(rollout)
                .setTakeOver(takeOver)
                .setFirstStep(GateStep.newBuilder()
                        .setAdvance(GateStep.Advance.newBuilder().addAddedCohortIds(0)))));
    }

    void applyStep(String name, UnaryOperator<GateStep.Builder> step) {
        RolloutRecord rollout = getRollout(name);
        applyCommand(command -> command.setStepRollout(StepRollout.newBuilder()
                .setRolloutId(rollout.getId())
                .setStep(step.apply(GateStep.newBuilder().setExpectedStepCount(rollout.getGateStepCount())))));
    }

    RolloutRecord getRollout(String name) {
        return Rollouts.getRollout(state, name);
    }

    DecisionRecord getLastDecision() {
        return state.getDecisions(state.getDecisionsCount() - 1);
    }

    /** Returns the candidate, the known-good model and the fallbacks, as in "v3 v2 [v1]", with "-" for none. */
    String formatSlots(int cohortId) {
        DesiredState desired = getDesiredState(cohortId);
        return (desired.hasCandidate() ? desired.getCandidate().getName() : "-") + " "
                + (desired.hasKnownGood() ? desired.getKnownGood().getName() : "-") + " "
                + desired.getFallbacksList().stream()
                        .map(ModelManifest::getName)
                        .toList();
    }

    void changeRollout(String name, UnaryOperator<ChangeRollout.Builder> change) {
        applyCommand(command ->
                command.setChangeRollout(change.apply(ChangeRollout.newBuilder().setRollout(name))));
    }

    void advanceRollout(String name) {
        changeRollout(
                name,
                change -> change.setAdvanceFromRevision(
                        Rollouts.getRollout(state, name).getRevision()));
    }

    void promoteModel(String rolloutName, String model) {
        startRollout(rolloutName, model, false);
        IntStream.range(0, 3).forEach(stage -> advanceRollout(rolloutName));
    }

    /** Promotes a rollout of one stage on the cohorts that {@code spec} selects. By default, it is watched for a minute. */
    void promoteWatchedModel(String name, String model, UnaryOperator<StoredSpec.Builder> spec) {
        StoredSpec stored = spec.apply(StoredSpec.newBuilder()
                        .setName(name)
                        .setModel(model)
                        .setWatchSeconds(60)
                        .addStages(StoredSpec.Stage.newBuilder().setPercent(100)))
                .build();
        List<Integer> targets = Cohorts.toList(Cohorts.intersect(
                Cohorts.matchCohorts(state.getInventory(), RollbackScope.readSelector(stored.getSelector())),
                Lineages.findCohorts(
                        ComponentStates.selectByModel(state, model).getLineages(),
                        lineage -> lineage.getPromotionsCount() > 0)));
        applyCommand(command -> command.setStartRollout(StartRollout.newBuilder()
                .setRollout(RolloutRecord.newBuilder()
                        .setId(Rollouts.computeId(state, name, model))
                        .setName(name)
                        .setModel(Models.getModel(state, model).getManifest())
                        .setSpec(stored)
                        .setGatePlan(ByteString.copyFromUtf8("plan"))
                        .setWatchMillis(1000 * stored.getWatchSeconds())
                        .addAllTargetCohortIds(targets)
                        .addStages(RolloutRecord.Stage.newBuilder().addAllAddedCohortIds(targets)))));
        advanceRollout(name);
    }

    void rollBack(String name, Integer... cohortIds) {
        applyCommand(command ->
                command.setRollBack(RollBack.newBuilder().setRollout(name).addAllCohortIds(List.of(cohortIds))));
    }

    void recallModel(String name) {
        applyCommand(command -> command.setRecallModel(name).setConfirmed(true));
    }

    void setBaseline(String model, Integer... cohortIds) {
        applyCommand(command ->
                command.setSetBaseline(SetBaseline.newBuilder().setDigest(model).addAllCohortIds(List.of(cohortIds))));
    }

    DesiredState getDesiredState(int cohortId) {
        return DesiredStates.getState(DesiredStates.buildAssignments(state), cohortId);
    }

    /** Returns the desired model of each cohort, separated by spaces, with "-" for none. */
    String formatDesiredModels() {
        return IntStream.range(0, state.getInventory().getTable().getCohortsCount())
                .mapToObj(cohortId -> DesiredStates.findDesiredDigest(getDesiredState(cohortId))
                        .orElse("-"))
                .collect(Collectors.joining(" "));
    }
}
