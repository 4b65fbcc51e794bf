package dev.koru.agent.fencing;

import static dev.koru.agent.FakeCluster.MODEL_A;
import static dev.koru.agent.FakeCluster.MODEL_B;
import static dev.koru.agent.FakeCluster.MODEL_C;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.agent.FakeCluster;
import dev.koru.agent.SingleRobotFixture;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.ModelManifest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Which models a robot enters without a grant, as it moves between cohorts with different histories. */
class CohortHistoryTest extends SingleRobotFixture {
    /** {@code history} ends with the known-good model. */
    private record Cohort(int id, List<ModelManifest> history, Set<ModelManifest> revoked) {
        void revokeModel(ModelManifest model) {
            history.remove(model);
            revoked.add(model);
        }

        List<ModelManifest> listNamedModels() {
            return IntStream.range(0, Math.min(3, history.size()))
                    .mapToObj(index -> history.get(history.size() - 1 - index))
                    .toList();
        }
    }

    private final List<Cohort> cohorts = IntStream.range(0, 3)
            .mapToObj(id -> new Cohort(id, new ArrayList<>(), new HashSet<>()))
            .toList();
    private final List<Cohort> formerCohorts = new ArrayList<>();
    private Cohort cohort = cohorts.get(0);
    private boolean frozen;

    @Test
    void recallDoesNotReturnToAnInstalledModelThatNoDecisionAllows() {
        promoteModels(MODEL_B);

        cohort.revokeModel(MODEL_B);
        publishWithoutGrants();

        assertThat(robot.control.getRunningDigest()).isNull();
    }

    @Test
    void recallDoesNotReturnToAModelThatLeftTheHistory() {
        promoteModels(MODEL_A, MODEL_B);
        cohort.history().clear();
        promoteModels(MODEL_C);

        cohort.revokeModel(MODEL_C);
        publishWithoutGrants();

        assertThat(robot.control.getRunningDigest()).isNull();
    }

    @Test
    void robotInACohortWithoutAModelFollowsTheRollbacksOfItsFormerCohort() {
        promoteModels(MODEL_A, MODEL_B, MODEL_C);
        moveRobot(cohorts.get(1));
        publishWithoutGrants();
        robot.cyclePower();

        cohorts.get(0).revokeModel(MODEL_C);
        publishWithoutGrants();
        assertThat(robot.control.getRunningDigest()).isEqualTo(MODEL_B.getDigest());

        cohorts.get(0).revokeModel(MODEL_B);
        publishWithoutGrants();
        assertThat(robot.control.getRunningDigest()).isEqualTo(MODEL_A.getDigest());
    }

    @Test
    void movedRobotLeavesARolledBackModelInAFreezeWindow() {
        promoteModels(MODEL_A, MODEL_B, MODEL_C);
        cohort.revokeModel(MODEL_C);
        moveRobot(cohorts.get(1));
        cohort.history().addAll(List.of(MODEL_A, MODEL_B));
        frozen = true;

        publishWithoutGrants();

        assertThat(robot.control.getRunningDigest()).isEqualTo(MODEL_B.getDigest());
    }

    @Test
    void movedRobotEntersAStoredModelThatItsNewCohortHadBeforeItsFallbacks() {
        promoteModels(MODEL_A, MODEL_B);
        moveRobot(cohorts.get(1));
        cohort.history().add(MODEL_A);
        IntStream.range(1, 4).forEach(size -> cohort.history().add(FakeCluster.createManifest(new byte[size])));
        cohort.revokeModel(MODEL_B);

        publishWithoutGrants();

        assertThat(robot.control.getRunningDigest()).isEqualTo(MODEL_A.getDigest());
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("koru.agent.seeds", 100));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void entersOnlyAllowedModelsAndStopsOnlyWithoutOne(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        promoteModels(MODEL_A, MODEL_B);
        // The cohort whose decision gave the robot its model, and the fallbacks that the robot stored there.
        Cohort source = cohort;
        List<ModelManifest> stored = cohort.listNamedModels();
        for (int step = 0; step < 30; step++) {
            String before = robot.control.getRunningDigest();
            // The robot learns of these decisions together, as after an offline period.
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                makeDecision(random, FakeCluster.createManifest(new byte[4 * step + count]));
            }
            if (random.nextInt(4) == 0) {
                robot.cyclePower();
            }
            frozen = random.nextBoolean();
            publishWithoutGrants();

            String after = robot.control.getRunningDigest();
            List<String> named = listDigests(cohort.listNamedModels().stream());
            boolean revoked = listDigests(cohort.revoked().stream()).contains(before)
                    || (listDigests(source.revoked().stream()).contains(before) && !named.contains(before));
            if (revoked) {
                assertThat(after).isNotEqualTo(before);
            }
            if (after == null) {
                assertThat(listDigests(stored.stream()))
                        .noneMatch(digest -> named.contains(digest) && !digest.equals(before));
                // In a cohort without a model, the robot has dropped what its source revoked.
                assertThat(listDigests(stored.stream().filter(Predicate.not(source.revoked()::contains))))
                        .noneMatch(digest ->
                                listDigests(cohort.history().stream()).contains(digest) && !digest.equals(before));
            } else if (!after.equals(before)) {
                assertThat(listDigests((named.isEmpty() ? source : cohort).history().stream()))
                        .contains(after);
            }

            if (!named.isEmpty()) {
                frozen = false;
                promoteModels();
                source = cohort;
                stored = cohort.listNamedModels();
            }
        }
    }

    private void makeDecision(SplittableRandom random, ModelManifest newModel) {
        Cohort selected = cohorts.get(random.nextInt(cohorts.size()));
        List<ModelManifest> history = selected.history();
        switch (random.nextInt(6)) {
            case 0 -> moveRobot(selected);
            case 1 -> history.add(newModel);
            case 2 ->
                cohorts.stream()
                        .filter(other -> other.id() != 2)
                        .forEach(other -> other.history().add(newModel));
            case 3, 4 -> {
                if (history.size() > 1) {
                    selected.revokeModel(history.get(history.size() - 1));
                }
            }
            default -> {
                if (!history.isEmpty()) {
                    ModelManifest recalled = history.get(random.nextInt(history.size()));
                    cohorts.forEach(other -> other.revokeModel(recalled));
                }
            }
        }
    }

    private void moveRobot(Cohort destination) {
        formerCohorts.add(cohort);
        cohort = destination;
    }

    private void promoteModels(ModelManifest... models) {
        cluster.granting = true;
        for (ModelManifest model : models) {
            cohort.history().add(model);
            publishCohort();
        }
        publishCohort();
        assertThat(robot.control.getRunningDigest())
                .isEqualTo(cohort.listNamedModels().get(0).getDigest());
    }

    private void publishWithoutGrants() {
        cluster.granting = false;
        publishCohort();
    }

    private void publishCohort() {
        DesiredState.Builder desired = DesiredState.newBuilder()
                .setFrozen(frozen)
                .addAllRevokedDigests(listDigests(cohort.revoked().stream()));
        List<ModelManifest> named = cohort.listNamedModels();
        if (!named.isEmpty()) {
            desired.setKnownGood(named.get(0)).addAllFallbacks(named.subList(1, named.size()));
        }
        listDigests(cohort.history().stream().filter(model -> !named.contains(model)))
                .forEach(desired::addOlderFallbackDigests);
        listDigests(formerCohorts.stream().flatMap(former -> former.revoked().stream()))
                .forEach(digest -> desired.addFormerRevokedModelIds(ModelDigests.toModelId(digest)));
        cluster.publishDirective(
                cluster.directive.toBuilder().setStableCohortId(cohort.id()).setDesired(desired));
        cluster.runSeconds(4);
    }

    private static List<String> listDigests(Stream<ModelManifest> models) {
        return models.map(ModelManifest::getDigest).sorted().collect(Collectors.toList());
    }
}
