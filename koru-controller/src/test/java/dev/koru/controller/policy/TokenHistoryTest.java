package dev.koru.controller.policy;

import static dev.koru.controller.policy.PolicyFixture.ADMIN;
import static dev.koru.controller.policy.PolicyFixture.LOCAL;
import static dev.koru.controller.policy.PolicyFixture.PIPELINE;
import static dev.koru.controller.policy.PolicyFixture.createRows;
import static dev.koru.controller.policy.PolicyFixture.selectSite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ApiException;
import dev.koru.api.fleet.Cohort;
import dev.koru.api.fleet.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Checks the effects of the accepted requests in random histories, whatever the rules that accepted them. */
@ParameterizedClass
@MethodSource("listSeeds")
class TokenHistoryTest {
    private static final int OPERATION_COUNT = 80;
    private static final List<String> MODELS = List.of("v2", "v3", "v4", "v5");
    private static final List<String> SITES = List.of(LOCAL, LOCAL, LOCAL, "site-1", "annex");
    private static final int ROBOT_COUNT = 400;
    private static final int ROUTINE_ROBOT_COUNT = ROBOT_COUNT / 10;

    private final PolicyFixture fixture = new PolicyFixture();
    private final List<String> rollouts = new ArrayList<>(List.of("absent"));
    private final SplittableRandom random;

    TokenHistoryTest(long seed) {
        random = new SplittableRandom(seed);
        MODELS.forEach(model -> fixture.cluster.registerModel(model, false));
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 12);
    }

    @Test
    void noTokenExceedsItsRights() {
        int acceptedCount = 0;
        for (int index = 0; index < OPERATION_COUNT; index++) {
            String actor = draw(List.of(ADMIN, PIPELINE, LOCAL, LOCAL));
            String model = draw(MODELS);
            List<Cohort> before = fixture.listCohorts();
            try {
                sendRequest(actor, model, before);
                acceptedCount++;
            } catch (ApiException refusal) {
                assertThat(fixture.listCohorts()).as(refusal.getMessage()).isEqualTo(before);
            }
            if (actor.equals(LOCAL)) {
                assertThat(listForeignModels(fixture.listCohorts())).isEqualTo(listForeignModels(before));
            }
        }
        assertThat(acceptedCount).isGreaterThan(OPERATION_COUNT / 8);
    }

    private void sendRequest(String actor, String model, List<Cohort> cohorts) {
        String rollout = rollouts.get(Math.max(0, rollouts.size() - 1 - random.nextInt(2)));
        switch (random.nextInt(12)) {
            case 0, 1, 2 -> {
                String name = "rollout-" + rollouts.size();
                fixture.startRollout(actor, name, model, selectSite(draw(SITES)), 50);
                rollouts.add(name);
                if (actor.equals(ADMIN) || random.nextBoolean()) {
                    fixture.promoteRollout(name);
                }
            }
            case 3, 4 -> fixture.rollBack(actor, rollout, random.nextBoolean() ? null : selectSite(draw(SITES)));
            case 5 -> recallModel(actor, model, cohorts);
            case 6 -> fixture.setBaseline(actor, model, random.nextBoolean() ? Selector.ALL : selectSite(draw(SITES)));
            default -> moveRobots(actor, draw(cohorts));
        }
    }

    private void recallModel(String actor, String model, List<Cohort> cohorts) {
        fixture.recallModel(actor, model);
        if (actor.equals(LOCAL)) {
            assertThat(cohorts)
                    .as("cohorts that may run the recalled model as their installed one")
                    .noneMatch(cohort ->
                            !cohort.site().equals(LOCAL) && cohort.robotCount() > 0 && cohort.knownGoodModel() == null);
        }
    }

    private void moveRobots(String actor, Cohort destination) {
        List<Integer> countsBefore = MODELS.stream().map(fixture::countRobots).toList();
        boolean isLarge = random.nextInt(3) == 0;
        fixture.importRows(
                actor,
                createRows(
                        random.nextInt(isLarge ? 300 : 35),
                        isLarge ? 100 : 5,
                        draw(SITES),
                        random.nextInt(6) == 0 ? "rev-new" : destination.hardwareRevision(),
                        random.nextInt(6) == 0 ? "sort" : destination.task()));
        for (int index = 0; index < MODELS.size() && !actor.equals(ADMIN); index++) {
            if (2 * countsBefore.get(index) <= ROBOT_COUNT) {
                assertThat(fixture.countRobots(MODELS.get(index)))
                        .as("robots on %s after an import", MODELS.get(index))
                        .isLessThanOrEqualTo(countsBefore.get(index) + ROUTINE_ROBOT_COUNT);
            }
        }
    }

    private static List<String> listForeignModels(List<Cohort> cohorts) {
        return cohorts.stream()
                .filter(cohort -> !cohort.site().equals(LOCAL))
                .map(cohort -> cohort.desiredModel() + " " + cohort.knownGoodModel())
                .toList();
    }

    private <T> T draw(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
