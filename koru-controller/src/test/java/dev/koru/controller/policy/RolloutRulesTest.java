package dev.koru.controller.policy;

import static dev.koru.controller.policy.PolicyFixture.ADMIN;
import static dev.koru.controller.policy.PolicyFixture.PIPELINE;
import static dev.koru.controller.policy.PolicyFixture.createRows;
import static dev.koru.controller.policy.PolicyFixture.selectSite;
import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ErrorCode;
import dev.koru.api.fleet.Cohort;
import dev.koru.api.fleet.RobotRetirement;
import dev.koru.api.fleet.Selector;
import dev.koru.api.json.Json;
import dev.koru.api.policy.Policy;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.controller.Controller;
import dev.koru.controller.testing.ControllerCluster;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    void smallImportsDoNotSpreadTheBaselineOfOneRobot() {
        createLab(1);
        moveToLab(PIPELINE, 0, 40);

        assertFails(ErrorCode.FORBIDDEN, "41 robots in all, of at most 40", () -> moveToLab(PIPELINE, 40, 1));

        assertThat(fixture.countRobots("v2")).isEqualTo(41);
    }

    @Test
    void smallImportsDoNotSpreadAPromotedModel() {
        fixture.startRollout(ADMIN, "release", "v2", selectSite("site-0"), 50);
        fixture.promoteRollout("release");
        Cohort holder = fixture.listCohorts("v2").get(0);
        moveRobots(100, 40, holder);

        assertFails(ErrorCode.FORBIDDEN, "to the model 'v2'", () -> moveRobots(140, 40, holder));
    }

    @Test
    void smallBaselinesAddUp() {
        fixture.importRows(PIPELINE, createRows(400, 1, "first", "rev-a", "pick"));
        fixture.importRows(PIPELINE, createRows(401, 1, "second", "rev-b", "pick"));
        fixture.importRows(PIPELINE, createRows(0, 30, "first", "rev-a", "pick"));
        fixture.importRows(PIPELINE, createRows(30, 30, "second", "rev-b", "pick"));
        fixture.setBaseline(PIPELINE, "v2", selectSite("first"));

        assertFails(
                ErrorCode.FORBIDDEN,
                "60 robots in all",
                () -> fixture.setBaseline(PIPELINE, "v2", selectSite("second")));
    }

    @Test
    void robotsThatNeverEnrolledMakeNoMajorityAndNoRoom() {
        createLab(2000);

        assertFails(ErrorCode.FORBIDDEN, "to the model 'v2'", () -> moveToLab(PIPELINE, 0, 400));
        moveToLab(PIPELINE, 0, 40);
        fixture.importRows(PIPELINE, createRows(400, 40, "site-0", "rev-0", "pick"));
        assertFails(ErrorCode.FORBIDDEN, "to the model 'v2'", () -> moveToLab(PIPELINE, 40, 40));
    }

    @Test
    void importsDoNotSpreadABaselineAsAFallback() {
        createLab(4);
        fixture.startRollout(ADMIN, "release", "v1", selectSite("lab"), 50);
        fixture.promoteRollout("release");

        assertFails(ErrorCode.FORBIDDEN, "to the model 'v2'", () -> moveToLab(PIPELINE, 0, 400));
    }

    @Test
    void robotsMayRotateBetweenTwoModelsWithoutEnd() {
        createLab(1);
        moveToLab(ADMIN, 0, 100);

        for (int firstRobot = 0; firstRobot < 300; firstRobot += 30) {
            moveToLab(PIPELINE, firstRobot + 100, 30);
            fixture.importRows(PIPELINE, createRows(firstRobot, 30, "site-0", "rev-0", "pick"));
        }
        fixture.importRows(PIPELINE, createRows(300, 100, "renamed-lab", "rev-new", "pick"));

        assertThat(fixture.countRobots("v2")).isEqualTo(101);
    }

    @Test
    void importOfAnAdminRenewsTheLimit() {
        createLab(1);
        moveToLab(PIPELINE, 0, 40);

        moveToLab(ADMIN, 40, 1);
        moveToLab(PIPELINE, 41, 40);

        assertThat(fixture.countRobots("v2")).isEqualTo(82);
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

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recallOfAnUnusedModelDoesNotLimitAFirstBaseline(boolean precedesImport) {
        fixture.cluster.registerModel("v3", false);
        if (precedesImport) {
            fixture.recallModel(PIPELINE, "v3");
        }
        fixture.importRows(PIPELINE, createRows(400, 1, "lab", "rev-new", "pick"));
        fixture.recallModel(PIPELINE, "v3");

        fixture.setBaseline(PIPELINE, "v2", selectSite("lab"));

        assertThat(fixture.countRobots("v2")).isOne();
        fixture.recallModel(PIPELINE, "v2");
        assertFails(ErrorCode.FORBIDDEN, "was recalled", () -> fixture.setBaseline(PIPELINE, "v1", selectSite("lab")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void baselineAfterARestoreNeedsAnOverrideUnlessTheHistoryHasItsModel(boolean hasRevocation) throws IOException {
        if (hasRevocation) {
            fixture.cluster.registerModel("v3", false);
            fixture.recallModel(PIPELINE, "v3");
        }
        restoreBackup();

        assertFails(ErrorCode.FORBIDDEN, "override_tokens", () -> fixture.setBaseline(PIPELINE, "v2", Selector.ALL));
        fixture.setBaseline(PIPELINE, "v1", Selector.ALL);
        assertThat(fixture.countRobots("v1")).isEqualTo(400);
    }

    @Test
    void baselineDoesNotSwitchTheRobotsThatLeftAClearedHistory() throws IOException {
        restoreBackup();
        fixture.importRows(PIPELINE, createRows(400, 1, "lab", "rev-new", "pick"));
        fixture.importRows(PIPELINE, createRows(0, 60, "lab", "rev-new", "pick"));

        assertFails(
                ErrorCode.FORBIDDEN,
                "a baseline that switches 60 robots",
                () -> fixture.setBaseline(PIPELINE, "v2", selectSite("lab")));
        fixture.setBaseline(PIPELINE, "v1", selectSite("lab"));
        assertThat(fixture.countRobots("v1")).isEqualTo(61);
    }

    private void restoreBackup() throws IOException {
        byte[] backup = fixture.cluster.call(api -> api.cluster().createBackup());
        ControllerCluster.NAMES.forEach(name -> fixture.cluster.getMachine(name).kill());
        Controller.restore(
                fixture.cluster.getMachine("c1").getDisk().getRoot(),
                "c1",
                new ByteArrayInputStream(backup),
                Instant.EPOCH);
        fixture.cluster.startController("c1");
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

    @Test
    void refusedOverridesDoNotSuspendTheGate() {
        ControllerCluster cluster = fixture.cluster;
        cluster.startRelease();
        String leader = cluster.awaitLeader();

        for (int attempt = 0; attempt < 2400 && cluster.getReleaseStatus().stage() == 1; attempt++) {
            AdvanceRequest request =
                    new AdvanceRequest(cluster.getReleaseStatus().revision(), true, "test");
            cluster.getApi(leader).rollouts().advanceRollout(fixture.createContext(PIPELINE), "release", request);
            cluster.getSimulation().runFor(Duration.ofMillis(500));
        }

        assertThat(cluster.getReleaseStatus().stage()).isEqualTo(2);
    }

    /** Adds {@code robotCount} robots with the baseline "v2". */
    private void createLab(int robotCount) {
        fixture.importRows(PIPELINE, createRows(400, robotCount, "lab", "rev-new", "pick"));
        fixture.setBaseline(PIPELINE, "v2", selectSite("lab"));
    }

    private void moveToLab(String actor, int firstRobot, int robotCount) {
        fixture.importRows(actor, createRows(firstRobot, robotCount, "lab", "rev-new", "pick"));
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
