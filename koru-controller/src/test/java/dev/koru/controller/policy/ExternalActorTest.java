package dev.koru.controller.policy;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.access.AccessApi;
import dev.koru.api.access.Grant;
import dev.koru.api.access.IdentityProvider;
import dev.koru.api.access.Role;
import dev.koru.api.fleet.Selector;
import dev.koru.api.rollout.AdvanceRequest;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.QueuedRollout;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutState;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.protocol.FeatureLevels;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The callers of an identity provider have no token record, so their commands carry their permissions. */
class ExternalActorTest {
    private static final String ALICE = "corp:alice@example.com";
    private static final RollbackRequest WHOLE_ROLLOUT = new RollbackRequest(List.of(), null, List.of(), null);

    private final PolicyFixture fixture = new PolicyFixture();
    private final ControllerCluster cluster = fixture.cluster;

    @BeforeEach
    void startRollout() {
        cluster.runUntil(() -> FeatureLevels.supportsIdentityProviders(
                cluster.getEdge().getView().settings()));
        fixture.startRollout(PolicyFixture.ADMIN, "release", "v2", Selector.ALL, 50);
    }

    @Test
    void policyAndComponentsApply() {
        AdvanceRequest override =
                new AdvanceRequest(fixture.getStatus("release").revision(), true, "test");
        assertFails(
                ErrorCode.FORBIDDEN,
                "override_tokens",
                () -> cluster.call(api -> api.rollouts().advanceRollout(createContext("main"), "release", override)));
        assertFails(ErrorCode.FORBIDDEN, "limited to the components", () -> rollBack(createContext("grasping")));
        assertFails(ErrorCode.FORBIDDEN, "has no role", () -> rollBack(fixture.createContext(ALICE)));

        rollBack(createContext("main"));

        assertThat(fixture.getStatus("release").state()).isEqualTo(RolloutState.ROLLED_BACK);
        assertThat(cluster.listDecisions()).extracting(Decision::actor).contains(ALICE);
    }

    @Test
    void restartedReplicaKnowsTheProvidersWithoutMajority() {
        IdentityProvider provider = setProvider("corp");
        setProvider("corp");
        assertFails(ErrorCode.CONFLICT, "has the same issuer", () -> setProvider("alias"));
        cluster.runSeconds(2);
        ControllerCluster.NAMES.forEach(name -> cluster.getMachine(name).losePower());

        AccessApi access = cluster.startController("c1").getApi().access();

        assertThat(cluster.await(access.listAppliedProviders())).containsExactly(provider);
    }

    @Test
    void queuedRolloutStartsWithTheCallersRole() {
        enqueueRollout();
        setProvider("corp");

        rollBack(createContext("main"));
        cluster.runSeconds(5);

        assertThat(fixture.getStatus("next").state()).isEqualTo(RolloutState.RUNNING);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void queuedRolloutFailsAfterAChangeOfItsProvider(boolean deleted) {
        enqueueRollout();
        if (deleted) {
            cluster.mutate((api, context) -> api.access().deleteProvider(context, "corp"));
        } else {
            setProvider("corp", "groups=b");
        }

        fixture.rollBack(PolicyFixture.ADMIN, "release", null);
        cluster.runSeconds(5);

        assertThat(cluster.<List<QueuedRollout>>call(api -> api.rollouts().listQueue()))
                .singleElement()
                .satisfies(entry -> assertThat(entry.failure()).contains("was changed or deleted"));
    }

    private void enqueueRollout() {
        setProvider("corp");
        cluster.registerModel("v3", false);
        RolloutSpec spec = PolicyFixture.createSpec("next", "v3", Selector.ALL, 50);
        cluster.call(api -> api.rollouts().enqueueRollout(createContext("main"), spec));
    }

    private IdentityProvider setProvider(String name) {
        return setProvider(name, "groups=a");
    }

    private IdentityProvider setProvider(String name, String claim) {
        IdentityProvider.RoleRule rule = new IdentityProvider.RoleRule(List.of(claim), Role.OPERATOR, List.of("main"));
        IdentityProvider provider = new IdentityProvider(
                name,
                URI.create("https://provider.invalid"),
                "koru",
                List.of("api"),
                List.of("email"),
                "email",
                null,
                List.of(rule));
        return cluster.mutate((api, context) -> api.access().setProvider(context, provider));
    }

    private MutationContext createContext(String component) {
        return new MutationContext(
                ALICE, cluster.createContext().idempotencyKey(), new Grant(Role.OPERATOR, List.of(component)));
    }

    private void rollBack(MutationContext context) {
        cluster.call(api -> api.rollouts().rollBack(context, "release", WHOLE_ROLLOUT));
    }
}
