package dev.koru.controller.policy;

import static dev.koru.controller.policy.PolicyFixture.ADMIN;
import static dev.koru.controller.policy.PolicyFixture.PIPELINE;
import static dev.koru.controller.policy.PolicyFixture.createRows;
import static dev.koru.controller.policy.PolicyFixture.selectSite;
import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.api.ErrorCode;
import dev.koru.api.fleet.Cohort;
import dev.koru.api.fleet.RobotRetirement;
import dev.koru.api.fleet.Selector;
import dev.koru.api.json.Json;
import dev.koru.api.policy.Policy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class RolloutRulesTest {
    private final PolicyFixture fixture = new PolicyFixture();

    @Test
    void importDoesNotSpreadTheBaselineOfOneRobot() {
        fixture.importRows(PIPELINE, createRows(400, 1, "lab", "rev-new", "pick"));
        fixture.setBaseline(PIPELINE, "v2", selectSite("lab"));

        assertFails(
                ErrorCode.FORBIDDEN,
                "to the model 'v2' needs a token in override_tokens",
                () -> fixture.importRows(PIPELINE, createRows(0, 400, "site-0", "rev-new", "pick")));
        setPolicy(Map.of("override_tokens", List.of(PIPELINE)));
        fixture.importRows(PIPELINE, createRows(0, 400, "site-0", "rev-new", "pick"));
        assertThat(fixture.countRobots("v2")).isEqualTo(401);
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void smallImportsDoNotSpreadTheBaselineOfOneRobot() {
        fixture.importRows(PIPELINE, createRows(400, 1, "lab", "rev-new", "pick"));
        fixture.setBaseline(PIPELINE, "v2", selectSite("lab"));

        Throwable refusal = catchThrowable(() -> {
            for (int firstRobot = 0; firstRobot < 400; firstRobot += 40) {
                fixture.importRows(PIPELINE, createRows(firstRobot, 40, "lab", "rev-new", "pick"));
            }
        });

        int robotCount = fixture.countRobots("v2");
        assertAll(() ->
                assertThat(robotCount).as("robots on v2; refusal: %s", refusal).isLessThanOrEqualTo(101));
    }

    @Test
    void baselineDoesNotSwitchTheRobotsThatImportsHaveMoved() {
        fixture.importRows(PIPELINE, createRows(400, 1, "lab", "rev-new", "pick"));
        fixture.importRows(PIPELINE, createRows(0, 30, "lab", "rev-new", "pick"));
        fixture.importRows(PIPELINE, createRows(30, 30, "lab", "rev-new", "pick"));

        assertFails(
                ErrorCode.FORBIDDEN,
                "a baseline that switches 60 robots",
                () -> fixture.setBaseline(PIPELINE, "v2", selectSite("lab")));
        fixture.setBaseline(PIPELINE, "v1", selectSite("lab"));
        assertThat(fixture.countRobots("v1")).isEqualTo(401);
    }

    @Test
    void baselineMayCoverAnyNumberOfNewRobots() {
        fixture.importRows(PIPELINE, createRows(400, 200, "lab", "rev-new", "pick"));
        fixture.importRows(PIPELINE, createRows(0, 30, "lab", "rev-new", "pick"));

        fixture.setBaseline(PIPELINE, "v2", selectSite("lab"));
        assertThat(fixture.countRobots("v2")).isEqualTo(230);
    }

    @Test
    void importMayReturnManyRobotsToTheModelOfMostOfTheFleet() {
        fixture.startRollout(
                ADMIN, "release", "v2", new Selector(List.of("site-0", "site-1"), List.of(), List.of()), 50);
        fixture.promoteRollout("release");

        fixture.importRows(PIPELINE, createRows(0, 80, "site-2", "rev-0", "pick"));
        assertThat(fixture.countRobots("v1")).isEqualTo(400);
    }

    @Test
    void smallImportsDoNotAddUpToAWiderStage() {
        fixture.startRollout(PIPELINE, "release", "v2", selectSite("site-0"), 25);
        Cohort canary = fixture.listCohorts("v2").get(0);
        int robotCount = fixture.countRobots("v2");

        moveRobots(100, 40, canary);
        assertFails(ErrorCode.FORBIDDEN, "active rollout 'release'", () -> moveRobots(140, 1, canary));
        fixture.importRows(PIPELINE, createRows(200, 10, "site-9", "rev-0", "pick"));
        assertThat(fixture.countRobots("v2")).isEqualTo(robotCount + 40);

        fixture.advanceRollout("release");
        moveRobots(140, 1, canary);
    }

    @Test
    void baselineAfterARecallCountsRetiredRobots() {
        fixture.recallModel(PIPELINE, "v1");
        List<String> robotIds = createRows(0, 400, "site-0", "rev-0", "pick").stream()
                .map(row -> row.robotId())
                .toList();
        fixture.cluster.call(
                api -> api.fleet().retireRobots(fixture.createContext(PIPELINE), new RobotRetirement(robotIds, null)));

        assertFails(ErrorCode.FORBIDDEN, "override_tokens", () -> fixture.setBaseline(PIPELINE, "v2", Selector.ALL));
    }

    @Test
    void firstStagesOfOneModelShareTheLimit() {
        setPolicy(Map.of("required_stages", List.of(Map.of("max_percent", 5))));
        fixture.startRollout(PIPELINE, "first", "v2", selectSite("site-0"), 5);
        fixture.startRollout(PIPELINE, "second", "v2", selectSite("site-1"), 5);

        assertFails(
                ErrorCode.FORBIDDEN,
                "3 of 40 cohorts",
                () -> fixture.startRollout(PIPELINE, "third", "v2", selectSite("site-2"), 5));
        fixture.advanceRollout("first");
        fixture.startRollout(PIPELINE, "third", "v2", selectSite("site-2"), 5);
    }

    private void moveRobots(int firstRobot, int robotCount, Cohort cohort) {
        fixture.importRows(
                PIPELINE, createRows(firstRobot, robotCount, cohort.site(), cohort.hardwareRevision(), cohort.task()));
    }

    private void setPolicy(Map<String, Object> fields) {
        Policy policy = Json.MAPPER.convertValue(fields, Policy.class);
        fixture.cluster.mutate((api, context) -> api.policy().setPolicy(context, policy));
    }
}
