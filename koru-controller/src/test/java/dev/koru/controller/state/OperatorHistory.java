package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ApiException;
import dev.koru.controller.ClusterBootstrap;
import dev.koru.controller.migration.Upgrades;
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
import dev.koru.controller.state.ReferenceFleet.Group;
import dev.koru.controller.state.ReferenceFleet.Release;
import dev.koru.controller.state.ReferenceFleet.Slots;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.FleetChange;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.GateStep;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.Topology;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** Applies one seeded sequence of operations to both the state machine and {@link ReferenceFleet}, and compares them. */
final class OperatorHistory {
    private static final int SITE_COUNT = 4;
    private static final int TASK_COUNT = 3;
    private static final int INITIAL_ROBOT_COUNT = 8;

    private final SplittableRandom random;
    private final ReferenceFleet reference = new ReferenceFleet();
    private int commandCount;
    private List<DesiredState> desiredStates = List.of();
    private ControllerState state = Generations.createInitialState(
            ClusterBootstrap.createDefaultSettings("cluster"), Topology.getDefaultInstance(), "digest", Instant.EPOCH);
    private int modelCount;

    OperatorHistory(long seed) {
        random = new SplittableRandom(seed);
        state = Upgrades.raiseLevel(state, FeatureLevels.MAX_SUPPORTED);
        IntStream.range(0, INITIAL_ROBOT_COUNT).forEach(robotId -> placeRobot(robotId, robotId % 3, robotId % 2));
        IntStream.range(0, 3).forEach(index -> registerModel("v" + modelCount++));
        setBaseline("v0");
    }

    List<DecisionRecord> listDecisions() {
        return state.getDecisionsList();
    }

    void applyRandomOperation() {
        if (random.nextInt(250) == 0) {
            reference.restoreBackup();
            state = Generations.createRecoveredState(state, Instant.EPOCH);
            desiredStates = listDesiredStates();
        }
        applyRandomCommand();
    }

    ControllerState getState() {
        return state;
    }

    /** Like {@link #applyRandomOperation}, without restores. */
    void applyRandomCommand() {
        String model = "v" + Math.max(0, modelCount - 1 - random.nextInt(random.nextBoolean() ? 3 : modelCount));
        boolean confirmed = random.nextInt(4) == 0;
        switch (random.nextInt(reference.releases.isEmpty() ? 23 : 64)) {
            case 0, 1, 2, 3, 4, 5, 6, 7, 8, 9 -> startRelease(model);
            case 10, 11 -> registerModel(random.nextInt(4) == 0 ? model : "v" + modelCount++);
            case 12 ->
                checkCommand(
                        reference.recallModel(model, confirmed),
                        command -> command.setRecallModel(model).setConfirmed(confirmed));
            case 13 -> checkCommand(reference.deleteModel(model), command -> command.setDeleteModel(model));
            case 14, 15, 16 -> setBaseline(model);
            case 17, 18, 19, 20 ->
                placeRobot(
                        random.nextInt(reference.robotCohorts.size() + 1),
                        random.nextInt(SITE_COUNT),
                        random.nextInt(TASK_COUNT));
            case 21, 22 -> retireRobot(random.nextInt(reference.robotCohorts.size()));
            default ->
                changeRelease(reference.releases.size()
                        - 1
                        - random.nextInt(random.nextInt(3) == 0 ? reference.releases.size() : 1));
        }
    }

    private void registerModel(String name) {
        reference.deleted.remove(name);
        checkCommand(
                true,
                command -> command.setRegisterModel(RegisterModel.newBuilder()
                        .setManifest(ModelManifest.newBuilder().setName(name).setDigest(name))));
    }

    private void setBaseline(String model) {
        checkCommand(
                reference.setBaseline(model),
                command -> command.setSetBaseline(SetBaseline.newBuilder()
                        .setDigest(model)
                        .addAllCohortIds(reference.selectCohorts(cohortId -> true))));
    }

    private void startRelease(String model) {
        boolean wholeFleet = random.nextBoolean();
        Set<Integer> targets = reference.selectCohorts(cohortId -> reference.countRobots(cohortId) > 0
                && !reference.cohorts.get(cohortId).getKnownGood().equals(model)
                && (wholeFleet ? !reference.cohorts.get(cohortId).history.isEmpty() : random.nextInt(3) == 0));
        if (targets.isEmpty()) {
            return;
        }
        Set<Integer> canaries = drawCohorts();
        StartRollout.Builder start = StartRollout.newBuilder()
                .setRetry(random.nextBoolean())
                .setTakeOver(random.nextInt(6) == 0)
                .setFirstStep(GateStep.newBuilder()
                        .setAdvance(GateStep.Advance.newBuilder().addAllAddedCohortIds(canaries)))
                .setRollout(RolloutRecord.newBuilder()
                        .setId(state.getRolloutsCount() + 1L)
                        .setName("r" + state.getRolloutsCount())
                        .setModel(Models.getModel(state, model).getManifest())
                        .addAllTargetCohortIds(targets)
                        .addAllStages(Collections.nCopies(
                                ReferenceFleet.STAGE_COUNT, RolloutRecord.Stage.getDefaultInstance()))
                        .setWatchMillis(1));
        checkCommand(
                reference.startRelease(model, targets, canaries, start.getRetry(), start.getTakeOver()),
                command -> command.setStartRollout(start));
    }

    private void changeRelease(int index) {
        Release release = reference.releases.get(index);
        RolloutRecord rollout = state.getRollouts(index);
        Set<Integer> cohortIds = drawCohorts();
        int choice = random.nextInt(20);
        if (choice < 3) {
            Set<Integer> scope =
                    choice == 0 ? Set.of(random.nextInt(reference.cohorts.size())) : choice == 1 ? cohortIds : Set.of();
            checkCommand(
                    reference.rollBack(release, scope),
                    command -> command.setRollBack(RollBack.newBuilder()
                            .setRollout(rollout.getName())
                            .addAllCohortIds(scope)
                            .setSuspend(random.nextBoolean())));
            return;
        }
        GateStep.Builder step = GateStep.newBuilder().setExpectedStepCount(rollout.getGateStepCount());
        boolean accepted;
        if (choice == 3 && !cohortIds.isEmpty()) {
            step.addRollbacks(GateStep.Rollback.newBuilder().setUndecided(true).addAllCohortIds(cohortIds));
            accepted = reference.leaveUndecided(release, cohortIds);
        } else if (choice < 8) {
            Set<Integer> oldArm = drawCohorts();
            Set<Integer> cleared = drawCohorts();
            step.addAllCandidateArmCohortIds(cohortIds.stream()
                            .filter(cohortId -> !oldArm.contains(cohortId) && !cleared.contains(cohortId))
                            .toList())
                    .addAllOldArmCohortIds(oldArm)
                    .addAllClearedArmCohortIds(cleared);
            accepted = reference.assignArms(release, Set.copyOf(step.getCandidateArmCohortIdsList()), true)
                    && reference.assignArms(release, oldArm, false)
                    && reference.assignArms(release, cleared, null);
        } else {
            if (release.stageIndex == ReferenceFleet.STAGE_COUNT - 1) {
                step.setPromote(true);
            } else {
                step.setAdvance(GateStep.Advance.newBuilder()
                        .setStageIndex(release.stageIndex + 1)
                        .addAllAddedCohortIds(cohortIds));
            }
            accepted = reference.advanceRelease(release, cohortIds);
        }
        checkCommand(
                accepted,
                command -> command.setStepRollout(
                        StepRollout.newBuilder().setRolloutId(rollout.getId()).setStep(step)));
    }

    private void placeRobot(int robotId, int site, int task) {
        Group destination = reference.cohorts.stream()
                .filter(cohort -> cohort.site == site && cohort.task == task)
                .findFirst()
                .orElse(new Group(site, task));
        FleetChange.Builder change = FleetChange.newBuilder();
        IntStream.range(state.getInventory().getTable().getSitesCount(), SITE_COUNT)
                .forEach(siteId -> change.getAdditionsBuilder()
                        .addSites(FleetTable.Site.newBuilder().setName("s" + siteId)));
        int cohortId = reference.cohorts.indexOf(destination);
        if (cohortId < 0) {
            cohortId = reference.cohorts.size();
            change.getAdditionsBuilder()
                    .addCohorts(FleetTable.Cohort.newBuilder().setSiteId(site).setTask("t" + task));
        }
        if (robotId == reference.robotCohorts.size()) {
            change.getAdditionsBuilder().addRobotNames("robot" + robotId).addRobotCohortIds(cohortId);
        } else {
            change.addMovedRobotIds(robotId).addMovedCohortIds(cohortId);
        }
        boolean confirmed = random.nextBoolean();
        stageChange(change);
        commitImport(reference.placeRobot(robotId, destination, confirmed), confirmed);
    }

    private void retireRobot(int robotId) {
        stageChange(FleetChange.newBuilder().addMovedRobotIds(robotId).addMovedCohortIds(Cohorts.RETIRED));
        reference.retiredRobots.add(robotId);
        commitImport(true, false);
    }

    private void stageChange(FleetChange.Builder change) {
        state = Commands.applyCommand(
                state,
                Commands.createCommand("admin")
                        .setStageFragment(InventoryFragment.newBuilder().setChange(change))
                        .build());
    }

    private void commitImport(boolean expectedAcceptance, boolean confirmed) {
        checkCommand(
                expectedAcceptance,
                command -> command.setConfirmed(confirmed)
                        .setCommitImport(CommitImport.newBuilder()
                                .setFragmentCount(1)
                                .setExpectedRevision(state.getInventory().getRevision())));
    }

    private Set<Integer> drawCohorts() {
        return reference.selectCohorts(cohortId -> random.nextInt(4) == 0);
    }

    private void checkCommand(boolean expectedAcceptance, UnaryOperator<Command.Builder> body) {
        Command command = body.apply(Commands.createCommand("admin")).build();
        commandCount++;
        List<DesiredState> before = desiredStates;
        String refusal = "";
        try {
            state = Commands.applyCommand(state, command);
        } catch (ApiException e) {
            refusal = e.getMessage();
        }
        List<DesiredState> after = listDesiredStates();
        desiredStates = after;
        assertThat(refusal.isEmpty())
                .as("acceptance of command %d (%s): %s", commandCount, refusal, command)
                .isEqualTo(expectedAcceptance);
        assertThat(after.stream().map(OperatorHistory::toSlots).toList())
                .as("directives after command %d: %s", commandCount, command)
                .isEqualTo(IntStream.range(0, reference.cohorts.size())
                        .mapToObj(reference::getSlots)
                        .toList());
        assertThat(state.getRolloutsList().stream()
                        .map(rollout -> rollout.getState() + " " + Rollouts.isWatched(rollout))
                        .toList())
                .as("rollouts after command %d: %s", commandCount, command)
                .isEqualTo(reference.releases.stream()
                        .map(release -> release.state + " " + release.watched)
                        .toList());
        for (int cohortId = 0; cohortId < before.size(); cohortId++) {
            if (reference.countRobots(cohortId) > 0 && !command.hasCommitImport()) {
                checkTransition(
                        before.get(cohortId),
                        after.get(cohortId),
                        reference.cohorts.get(cohortId).getKnownGood(),
                        command);
            }
        }
    }

    /** These rules hold whatever the reference says. Revocations that last let a robot be offline for any time. */
    private void checkTransition(DesiredState previous, DesiredState next, String promotedModel, Command command) {
        Slots before = toSlots(previous);
        Slots after = toSlots(next);
        boolean stopped = !before.knownGood().isEmpty() && after.knownGood().isEmpty();
        assertThat(stopped && !command.getConfirmed())
                .as("robots stopped without a confirmation by %s", command)
                .isFalse();
        assertThat(after.revoked().containsAll(reference.recalled))
                .as("recalls are revoked after %s", command)
                .isTrue();
        assertThat(after.candidate().isEmpty() || !after.knownGood().isEmpty())
                .as("the candidate has a fallback after %s", command)
                .isTrue();
        assertThat(before.revoked().stream()
                        .allMatch(model -> after.revoked().contains(model)
                                || model.equals(after.knownGood())
                                || model.equals(promotedModel)))
                .as("revocations outlast %s", command)
                .isTrue();
        if (!stopped && !command.hasStepRollout() && after.revoked().contains(before.knownGood())) {
            boolean stored = before.fallbacks().contains(after.knownGood())
                    || List.of(before.candidate(), previous.getPrefetch().getName())
                            .contains(after.knownGood());
            assertThat(stored)
                    .as("the robot has the model that it reverts to after %s", command)
                    .isTrue();
        }
    }

    private List<DesiredState> listDesiredStates() {
        Assignments assignments = DesiredStates.buildAssignments(state);
        return assignments.getCohortStateIndexesList().stream()
                .map(assignments::getStates)
                .toList();
    }

    private static Slots toSlots(DesiredState desired) {
        return new Slots(
                desired.getCandidate().getName(),
                desired.getKnownGood().getName(),
                desired.getFallbacksList().stream().map(ModelManifest::getName).toList(),
                Set.copyOf(desired.getRevokedDigestsList()));
    }
}
