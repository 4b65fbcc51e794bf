package dev.koru.controller.policy;

import static dev.koru.controller.policy.PolicyFixture.ADMIN;
import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ActionRequest;
import dev.koru.api.ControllerApi;
import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.access.Role;
import dev.koru.api.access.TokenRequest;
import dev.koru.api.fleet.RobotRetirement;
import dev.koru.api.fleet.Selector;
import dev.koru.api.json.Json;
import dev.koru.api.model.LabelRequest;
import dev.koru.api.model.ModelRegistration;
import dev.koru.api.model.PrefetchRequest;
import dev.koru.api.model.RecallRequest;
import dev.koru.api.robot.PinRequest;
import dev.koru.api.robot.UnpinRequest;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.ApprovalRequest;
import dev.koru.api.rollout.DequeueRequest;
import dev.koru.api.rollout.PauseRequest;
import dev.koru.api.rollout.QueuedRollout;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutState;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.protocol.FeatureLevels;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The models "v1" and "v2" belong to the component "main". */
class ComponentScopeTest {
    private static final String OWNER = "main";
    private static final String OTHER = "grasping";
    private static final String REFUSAL = "limited to the components [grasping], but model";
    private static final RollbackRequest WHOLE_ROLLOUT = new RollbackRequest(List.of(), null, List.of(), null);

    private final PolicyFixture fixture = new PolicyFixture();
    private final ControllerCluster cluster = fixture.cluster;

    @BeforeEach
    void createTokens() {
        cluster.runUntil(() ->
                FeatureLevels.supportsTeamTokens(cluster.getEdge().getView().settings()));
        List.of(OWNER, OTHER).forEach(this::createToken);
    }

    @Test
    void refusesEveryChangeOfAnotherComponentsRollout() {
        assertFails(ErrorCode.FORBIDDEN, REFUSAL, () -> fixture.startRollout(OTHER, "release", "v2", Selector.ALL, 50));
        long revision =
                fixture.startRollout(OWNER, "release", "v2", Selector.ALL, 50).revision();

        assertRefused((api, context) -> api.rollouts()
                .pauseRollout(context, "release", Json.MAPPER.convertValue(Map.of(), PauseRequest.class)));
        assertRefused((api, context) -> api.rollouts()
                .resumeRollout(context, "release", Json.MAPPER.convertValue(Map.of(), PauseRequest.class)));
        assertRefused(
                (api, context) -> api.rollouts().approveStage(context, "release", new ApprovalRequest(revision, null)));
        assertRefused((api, context) ->
                api.rollouts().advanceRollout(context, "release", new AdvanceRequest(revision, true, "test")));
        assertRefused((api, context) -> api.rollouts().rollBack(context, "release", WHOLE_ROLLOUT));
        assertThat(fixture.getStatus("release").state()).isEqualTo(RolloutState.RUNNING);

        fixture.rollBack(OWNER, "release", null);
        assertThat(fixture.getStatus("release").state()).isEqualTo(RolloutState.ROLLED_BACK);
    }

    @Test
    void refusesEveryChangeOfAnotherComponentsModel() {
        ModelRegistration registration =
                ControllerCluster.createRegistration("v3", false, ControllerCluster.AUTHORITY.operator());
        assertRefused((api, context) -> api.uploads().beginUpload(context, registration, new byte[0]));
        cluster.call(api -> api.uploads().beginUpload(fixture.createContext(OWNER), registration, new byte[0]));
        assertRefused((api, context) -> api.uploads().cancelUpload(context, "v3"));
        assertRefused((api, context) -> api.models().recallModel(context, "v2", new RecallRequest(null, true)));
        assertRefused((api, context) -> api.models().deleteModel(context, "v2", new ActionRequest(null)));
        assertRefused((api, context) -> api.models().labelModel(context, "v2", new LabelRequest(List.of("a=b"))));
        assertRefused((api, context) -> api.downloads()
                .prefetchModel(context, "v2", Json.MAPPER.convertValue(Map.of(), PrefetchRequest.class)));
        assertFails(ErrorCode.FORBIDDEN, REFUSAL, () -> fixture.setBaseline(OTHER, "v2", Selector.ALL));

        Map<String, Object> pin = Map.of("robot_id", "robot-1", "model", "v2", "duration_seconds", 600);
        assertRefused((api, context) -> api.pins().pinRobot(context, Json.MAPPER.convertValue(pin, PinRequest.class)));
        cluster.call(api ->
                api.pins().pinRobot(fixture.createContext(OWNER), Json.MAPPER.convertValue(pin, PinRequest.class)));
        assertRefused((api, context) -> api.pins()
                .unpinRobot(context, Json.MAPPER.convertValue(Map.of("robot_id", "robot-1"), UnpinRequest.class)));
        fixture.recallModel(OWNER, "v2");
    }

    @Test
    void queuesAndDequeuesOnlyInItsOwnComponent() {
        String refusal = "but queued rollout 'next' belongs to component 'main'";
        RolloutSpec spec = PolicyFixture.createSpec("next", "v2", Selector.ALL, 50);
        DequeueRequest removal = new DequeueRequest("next", null);
        cluster.registerModel("v3", false);
        fixture.startRollout(OWNER, "release", "v3", Selector.ALL, 50);

        assertFails(
                ErrorCode.FORBIDDEN,
                refusal,
                () -> cluster.call(api -> api.rollouts().enqueueRollout(fixture.createContext(OTHER), spec)));
        assertThat(cluster.<List<QueuedRollout>>call(
                        api -> api.rollouts().enqueueRollout(fixture.createContext(OWNER), spec)))
                .hasSize(1);
        assertFails(
                ErrorCode.FORBIDDEN,
                refusal,
                () -> cluster.call(api -> api.rollouts().dequeueRollout(fixture.createContext(OTHER), removal)));
        assertThat(cluster.<List<QueuedRollout>>call(
                        api -> api.rollouts().dequeueRollout(fixture.createContext(OWNER), removal)))
                .isEmpty();

        cluster.call(api -> api.rollouts().enqueueRollout(fixture.createContext(OWNER), spec));
        fixture.rollBack(OWNER, "release", null);
        cluster.runSeconds(5);
        assertThat(fixture.getStatus("next").state()).isEqualTo(RolloutState.RUNNING);
    }

    @Test
    void refusesAStartThatWouldRemoveAQueuedRolloutOutsideItsScope() {
        Selector otherSite = PolicyFixture.selectSite("site-1");
        cluster.registerModel("v3", false);
        fixture.startRollout(OWNER, "release", "v3", otherSite, 50);
        RolloutSpec spec = PolicyFixture.createSpec("next", "v2", otherSite, 50);
        cluster.call(api -> api.rollouts().enqueueRollout(fixture.createContext(OWNER), spec));

        assertFails(
                ErrorCode.FORBIDDEN,
                "which excludes",
                () -> fixture.startRollout(
                        PolicyFixture.LOCAL, "next", "v2", PolicyFixture.selectSite(PolicyFixture.LOCAL), 50));

        assertThat(cluster.<List<QueuedRollout>>call(api -> api.rollouts().listQueue()))
                .hasSize(1);
    }

    @Test
    void refusesAChangeOfTheInventory() {
        RobotRetirement retirement = new RobotRetirement(List.of("robot-1"), null);
        assertFails(
                ErrorCode.FORBIDDEN,
                "applies to all components",
                () -> cluster.call(api -> api.fleet().retireRobots(fixture.createContext(OWNER), retirement)));
    }

    @Test
    void refusesARevertOfAnotherComponentWithoutMajority() {
        fixture.startRollout(ADMIN, "release", "v2", Selector.ALL, 50);
        cluster.runSeconds(2);
        ControllerCluster.NAMES.forEach(cluster::isolateController);
        cluster.runSeconds(5);
        ControllerApi api = cluster.getApi("c1");

        assertFails(
                ErrorCode.FORBIDDEN,
                REFUSAL,
                () -> cluster.await(api.rollouts().rollBack(fixture.createContext(OTHER), "release", WHOLE_ROLLOUT)));
        assertFails(
                ErrorCode.FORBIDDEN,
                REFUSAL,
                () -> cluster.await(
                        api.models().recallModel(fixture.createContext(OTHER), "v2", new RecallRequest(null, true))));
        assertFails(
                ErrorCode.OUTCOME_UNKNOWN,
                "this controller keeps sending it",
                () -> cluster.await(api.rollouts().rollBack(fixture.createContext(OWNER), "release", WHOLE_ROLLOUT)));
    }

    private void createToken(String component) {
        TokenRequest request = new TokenRequest(
                component, Role.OPERATOR, ControllerCluster.getDigest(component), null, null, List.of(component));
        assertThat(cluster.mutate((api, context) -> api.access().createToken(context, request))
                        .components())
                .containsExactly(component);
    }

    private <T> void assertRefused(BiFunction<ControllerApi, MutationContext, CompletableFuture<T>> request) {
        assertFails(
                ErrorCode.FORBIDDEN,
                REFUSAL,
                () -> cluster.call(api -> request.apply(api, fixture.createContext(OTHER))));
    }
}
