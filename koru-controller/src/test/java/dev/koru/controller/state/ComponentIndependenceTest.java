package dev.koru.controller.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ApiException;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RollBack;
import dev.koru.protocol.Components;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.RevertOrder;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** In random histories, each of three components must behave exactly as it does in a cluster that has no other. */
class ComponentIndependenceTest {
    private static final List<String> COMPONENTS = List.of(Components.MAIN, "grasping", "navigation");
    private static final int HISTORY_COUNT = Integer.getInteger("koru.historyCount", 300);
    private static final int STEP_COUNT = 80;

    /** One cluster. The names of a component's models and rollouts begin with its prefix. */
    private static final class Cluster {
        private final StateFixture fixture = new StateFixture().withComputedIds();
        private ControllerState backup = fixture.getState();
        private ControllerState lostState = ControllerState.getDefaultInstance();

        void takeBackup() {
            backup = fixture.getState();
        }

        void restoreBackup() {
            lostState = fixture.getState();
            fixture.setState(Generations.createRecoveredState(
                    backup, Instant.EPOCH, lostState.getStamp().getGeneration() + 1));
        }

        void returnView() {
            fixture.setState(new SurvivingState(lostState).recoverRevocations(fixture.getState(), Instant.EPOCH));
        }

        /** Returns whether the cluster has accepted {@code operation}. */
        boolean tryApply(Consumer<Cluster> operation) {
            ControllerState.Builder next = fixture.getState().toBuilder();
            next.getStampBuilder().setIndex(next.getStamp().getIndex() + 1);
            fixture.setState(next.build());
            try {
                operation.accept(this);
                return true;
            } catch (ApiException rejection) {
                return false;
            }
        }

        /** Omits the ids and names of rollouts, which depend on the number of all rollouts. */
        List<String> describeComponent(String component) {
            ControllerState state = ComponentStates.selectComponent(fixture.getState(), component);
            Assignments assignments = DesiredStates.buildAssignments(state);
            Stream<String> cohorts = assignments.getCohortStateIndexesList().stream()
                    .map(assignments::getStates)
                    .map(desired -> List.of(
                                    desired.getKnownGood().getName(),
                                    desired.getCandidate().getName(),
                                    desired.getPrefetch().getName(),
                                    desired.getFallbacksList().stream()
                                            .map(ModelManifest::getName)
                                            .toList(),
                                    desired.getRevokedDigestsList(),
                                    desired.getWatched())
                            .toString());
            Stream<String> rollouts = state.getRolloutsList().stream()
                    .filter(rollout -> ComponentStates.isSelected(state, rollout))
                    .map(rollout -> List.of(
                                    rollout.getModel().getName(),
                                    rollout.getState(),
                                    rollout.getRevision(),
                                    Rollouts.getMonitoredCohorts(state, rollout))
                            .toString());
            return Stream.concat(cohorts, rollouts)
                    .map(line -> line.replace(component, ""))
                    .toList();
        }
    }

    @Test
    void noOperationAffectsAnotherComponent() {
        int acceptedCount = 0;
        for (int seed = 0; seed < HISTORY_COUNT; seed++) {
            acceptedCount += runHistory(seed);
        }
        assertThat(acceptedCount).isGreaterThan(HISTORY_COUNT * STEP_COUNT / 10);
    }

    /** Returns the number of accepted operations on single components. */
    private static int runHistory(int seed) {
        Random random = new Random(seed);
        Cluster shared = new Cluster();
        for (String component : COMPONENTS.subList(1, COMPONENTS.size())) {
            Stream.of("v1", "v2", "v3")
                    .forEach(name -> shared.fixture.registerModel(component + name, component, name.equals("v1")));
        }
        shared.takeBackup();
        List<Cluster> separate =
                Stream.generate(Cluster::new).limit(COMPONENTS.size()).toList();
        int acceptedCount = 0;
        for (int step = 0; step < STEP_COUNT; step++) {
            String label = "seed " + seed + ", step " + step;
            if (random.nextInt(10) == 0) {
                Consumer<Cluster> operation = drawClusterOperation(random, step);
                boolean accepted = shared.tryApply(operation);
                separate.forEach(cluster ->
                        assertThat(cluster.tryApply(operation)).as(label).isEqualTo(accepted));
            } else {
                int index = random.nextInt(COMPONENTS.size());
                BiConsumer<StateFixture, String> operation = drawComponentOperation(random);
                boolean accepted = shared.tryApply(cluster -> operation.accept(cluster.fixture, COMPONENTS.get(index)));
                assertThat(separate.get(index).tryApply(cluster -> operation.accept(cluster.fixture, "")))
                        .as(label)
                        .isEqualTo(accepted);
                acceptedCount += accepted ? 1 : 0;
            }
            assertThat(shared.fixture.getState().getSelectedComponent()).isEmpty();
            for (int index = 0; index < COMPONENTS.size(); index++) {
                assertThat(shared.describeComponent(COMPONENTS.get(index)))
                        .as(label)
                        .isEqualTo(separate.get(index).describeComponent(Components.MAIN));
            }
        }
        return acceptedCount;
    }

    private static Consumer<Cluster> drawClusterOperation(Random random, int step) {
        return switch (random.nextInt(6)) {
            case 0, 1 -> cluster -> cluster.fixture.addSite("site" + step, "pick", "weld");
            case 2 -> Cluster::takeBackup;
            case 3 -> Cluster::restoreBackup;
            default -> Cluster::returnView;
        };
    }

    private static BiConsumer<StateFixture, String> drawComponentOperation(Random random) {
        String model = "v" + (1 + random.nextInt(3));
        String rollout = "r" + random.nextInt(3);
        int cohortId = random.nextInt(6);
        boolean flag = random.nextBoolean();
        return switch (random.nextInt(14)) {
            case 0 -> (fixture, prefix) -> fixture.startRollout(prefix + rollout, prefix + model, flag);
            case 1, 2 -> (fixture, prefix) -> fixture.startDrawnRollout(prefix + rollout, prefix + model, flag);
            case 3 -> (fixture, prefix) -> fixture.promoteWatchedModel(prefix + rollout, prefix + model, spec -> spec);
            case 4 -> (fixture, prefix) -> fixture.rollBack(prefix + rollout, cohortId);
            case 5 ->
                (fixture, prefix) -> saveOrder(
                        fixture,
                        Commands.createCommand("admin")
                                .setRollBack(RollBack.newBuilder().setRollout(prefix + rollout)));
            case 6 ->
                (fixture, prefix) -> saveOrder(
                        fixture,
                        Commands.createCommand("admin")
                                .setRecallModel(prefix + model)
                                .setConfirmed(cohortId == 0));
            case 7, 8 -> (fixture, prefix) -> fixture.setBaseline(prefix + model, 0, 1, 2, 3, 4, 5, 6, 7);
            case 9 -> (fixture, prefix) -> fixture.applyCommand(command -> command.setDeleteModel(prefix + "v3"));
            default -> (fixture, prefix) -> fixture.advanceRollout(prefix + rollout);
        };
    }

    private static void saveOrder(StateFixture fixture, Command.Builder command) {
        ControllerState state = fixture.getState();
        RevertOrder order = OrderBuilder.createOrder(state, command.build()).build();
        assertThat(order.getDigest()).matches(order.getComponent() + "v.");
        fixture.setState(Commands.applyCommand(state, OrderControl.createCommand(state, order)));
    }
}
