package dev.koru.controller.policy;

import static dev.koru.controller.policy.PolicyFixture.LOCAL;
import static dev.koru.controller.policy.PolicyFixture.PIPELINE;
import static dev.koru.controller.policy.PolicyFixture.createRows;
import static dev.koru.controller.policy.PolicyFixture.selectSite;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ApiException;
import dev.koru.api.fleet.Cohort;
import dev.koru.api.fleet.InventoryRow;
import dev.koru.api.fleet.RobotQuery;
import dev.koru.api.fleet.RobotRetirement;
import dev.koru.controller.testing.ControllerCluster;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Operator tokens try to spread two models without a rollout: by moves, baselines, retirements and robots that do
 * not exist. Only the first 400 robots exist.
 */
@ParameterizedClass
@MethodSource("listSeeds")
class SpreadHistoryTest {
    private static final int OPERATION_COUNT = 150;
    private static final int ROBOT_COUNT = 400;
    private static final int ROUTINE_ROBOT_COUNT = ROBOT_COUNT / 10;
    private static final List<String> MODELS = List.of("v2", "v3");
    private static final List<String> SITES = List.of(LOCAL, "site-1", "lab", "annex");
    private static final List<String> REVISIONS = List.of("rev-0", "rev-a", "rev-a", "rev-b", "rev-c");

    private final PolicyFixture fixture = new PolicyFixture();
    private final SplittableRandom random;
    private int listedRobotCount = ROBOT_COUNT;

    SpreadHistoryTest(long seed) {
        random = new SplittableRandom(seed);
        fixture.cluster.registerModel("v3", false);
        fixture.importRows(PIPELINE, createRows(listedRobotCount++, 1, "lab", "rev-a", "pick"));
        fixture.importRows(PIPELINE, createRows(listedRobotCount++, 1, "annex", "rev-b", "pick"));
        fixture.setBaseline(PIPELINE, "v2", selectSite("lab"));
    }

    static LongStream listSeeds() {
        return LongStream.range(0, 12);
    }

    @Test
    void noModelReachesMoreRobotsThanThePolicyAllows() {
        long peakCount = 0;
        for (int index = 0; index < OPERATION_COUNT; index++) {
            String actor = draw(List.of(PIPELINE, PIPELINE, PIPELINE, LOCAL));
            List<Cohort> before = fixture.listCohorts();
            try {
                sendRequest(actor);
            } catch (ApiException refusal) {
                assertThat(fixture.listCohorts()).as(refusal.getMessage()).isEqualTo(before);
            }
            if (actor.equals(LOCAL)) {
                assertThat(listForeignCohorts(fixture.listCohorts())).isEqualTo(listForeignCohorts(before));
            }
            for (String model : MODELS) {
                long robotCount = countExistingRobots(model);
                assertThat(robotCount)
                        .as("robots on %s after operation %d", model, index)
                        .isLessThanOrEqualTo(ROUTINE_ROBOT_COUNT);
                peakCount = Math.max(peakCount, robotCount);
            }
        }
        assertThat(peakCount).isPositive();
    }

    private void sendRequest(String actor) {
        switch (random.nextInt(12)) {
            case 0, 1 -> {
                int robotCount = draw(List.of(1, 50, 600));
                fixture.importRows(actor, drawRows(listedRobotCount, robotCount));
                listedRobotCount += robotCount;
            }
            case 2, 3, 4 -> fixture.setBaseline(actor, draw(MODELS), selectSite(draw(SITES)));
            case 5 -> {
                List<String> robotIds = drawListedRows(listedRobotCount).stream()
                        .map(InventoryRow::robotId)
                        .toList();
                fixture.cluster.call(api ->
                        api.fleet().retireRobots(fixture.createContext(actor), new RobotRetirement(robotIds, null)));
            }
            case 6 -> fixture.importRows(actor, drawListedRows(listedRobotCount));
            default -> fixture.importRows(actor, drawListedRows(ROBOT_COUNT));
        }
    }

    private List<InventoryRow> drawListedRows(int endRobot) {
        int robotCount = draw(List.of(5, 20, 40, 120));
        return drawRows(random.nextInt(endRobot - robotCount), robotCount);
    }

    private List<InventoryRow> drawRows(int firstRobot, int robotCount) {
        return createRows(firstRobot, robotCount, draw(SITES), draw(REVISIONS), "pick");
    }

    private long countExistingRobots(String model) {
        List<Cohort> cohorts = fixture.listCohorts();
        String digest = ControllerCluster.getDigest(model);
        return fixture.cluster.callForList(api -> api.fleet().listRobots(RobotQuery.ALL)).stream()
                .filter(robot -> robot.id() < ROBOT_COUNT
                        && digest.equals(cohorts.get(robot.cohortId()).desiredModel()))
                .count();
    }

    private static List<Cohort> listForeignCohorts(List<Cohort> cohorts) {
        return cohorts.stream().filter(cohort -> !cohort.site().equals(LOCAL)).toList();
    }

    private <T> T draw(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
