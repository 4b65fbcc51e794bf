package dev.koru.controller.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.koru.api.MutationContext;
import dev.koru.api.access.AuditQuery;
import dev.koru.api.cluster.Settings;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.StageSpec;
import dev.koru.api.webhook.Webhook;
import dev.koru.api.webhook.WebhookSpec;
import dev.koru.controller.testing.ControllerCluster;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WebhookServiceTest {
    private static final WebhookSpec SPEC =
            new WebhookSpec("pager", URI.create("http://localhost/private-path"), "0123456789abcdef");

    private final ControllerCluster cluster = ControllerCluster.createWithFleet();

    @Test
    void cursorStartsAtLatestDecisionNeverDecreasesAndSurvivesFailover() {
        cluster.startRelease();
        assertThat(createWebhook().deliveredSequence()).isEqualTo(1);
        cluster.await(cluster.requestRollback(cluster.awaitLeader()));

        cluster.call(api -> api.webhooks().saveCursor("pager", true, 2));
        cluster.call(api -> api.webhooks().saveCursor("pager", true, 1));
        cluster.getMachine(cluster.awaitLeader()).kill();

        assertThat(cluster.callForList(api -> api.webhooks().listWebhooks())).containsExactly(new Webhook(SPEC, 2));
    }

    @Test
    void deletionIsIdempotentAndTheAuditLogHasNoSecret() {
        createWebhook();
        MutationContext context = cluster.createContext();

        cluster.call(api -> api.webhooks().deleteWebhook(context, "pager"));
        cluster.call(api -> api.webhooks().deleteWebhook(context, "pager"));

        assertThat(cluster.callForList(api -> api.webhooks().listWebhooks())).isEmpty();
        assertThat(cluster.callForList(api -> api.access().listAuditEntries(new AuditQuery(0, null)))
                        .toString())
                .containsOnlyOnce("webhook.delete")
                .doesNotContain(SPEC.secret(), "private-path");
    }

    @Test
    void namesApprovalsAndHoldsAndQueuesARollbackSeparately() {
        createWebhook();
        cluster.startRollout(RolloutSpec.of(
                "release",
                "v2",
                List.of(new StageSpec(25, false, null, 2L, true, null, null), StageSpec.of(100, false, null)),
                1L));
        cluster.runSeconds(6);
        cluster.await(cluster.requestRollback(cluster.awaitLeader()));

        assertThat(listPendingEvents(false)).containsExactly("start", "awaiting_approval", "notice", "held");
        cluster.call(api -> api.webhooks().saveCursor("pager", false, 3));
        assertThat(listPendingEvents(false)).isEmpty();
        assertThat(listPendingEvents(true)).containsExactly("rollback", "urgent");
    }

    @Test
    void deliveredSequenceEndsBeforeThePendingDecisionOfEitherQueue() {
        createWebhook();
        cluster.startRelease();
        cluster.await(cluster.requestRollback(cluster.awaitLeader()));

        cluster.call(api -> api.webhooks().saveCursor("pager", true, 2));
        assertThat(cluster.callForList(api -> api.webhooks().listWebhooks())).containsExactly(new Webhook(SPEC, 0));

        cluster.call(api -> api.webhooks().saveCursor("pager", false, 1));
        assertThat(cluster.callForList(api -> api.webhooks().listWebhooks())).containsExactly(new Webhook(SPEC, 2));
    }

    @Test
    void cohortRollbackStaysHeldAfterItsRolloutHasEnded() {
        createWebhook();
        cluster.startRelease();
        int canaryId = cluster.listDecisions().get(0).cohortIds().get(0);
        cluster.mutate((api, context) ->
                api.rollouts().rollBack(context, "release", new RollbackRequest(List.of(canaryId), null)));
        assertThat(listPendingEvents(true)).containsExactly("cohort_rollback", "urgent", "held");

        cluster.await(cluster.requestRollback(cluster.awaitLeader()));

        assertThat(listPendingEvents(true)).containsExactly("cohort_rollback", "urgent", "held", "rollback", "urgent");
    }

    @Test
    void linksUseTheDashboardUrlAfterAFailoverUntilItIsCleared() {
        setDashboardUrl("https://koru.example.com");
        cluster.getMachine(cluster.awaitLeader()).kill();
        assertThat(getLinkUrl()).hasToString("https://koru.example.com");

        setDashboardUrl("");
        assertThat(getLinkUrl().getHost()).isNotEqualTo("koru.example.com");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "koru.example.com",
                "http://koru",
                "https://user@koru",
                "https://koru/path",
                "https://koru#a",
                "https://a b"
            })
    void refusesADashboardUrlThatIsNoHttpsOrigin(String url) {
        assertThatThrownBy(() -> setDashboardUrl(url)).hasMessageContaining("dashboard_url must have the form");
    }

    private void setDashboardUrl(String url) {
        Settings change = new Settings(null, null, null, null, List.of(), url, null);
        cluster.mutate((api, context) -> api.cluster().changeSettings(context, change));
    }

    private URI getLinkUrl() {
        return cluster.call(api -> api.webhooks().getSource()).dashboardUrl();
    }

    private List<String> listPendingEvents(boolean urgent) {
        return cluster.callForList(api -> api.webhooks().listPendingBatches()).stream()
                .filter(batch -> batch.urgent() == urgent)
                .flatMap(batch -> batch.notifications().stream())
                .flatMap(notification -> notification.events().stream())
                .toList();
    }

    private Webhook createWebhook() {
        return cluster.mutate((api, context) -> api.webhooks().createWebhook(context, SPEC));
    }
}
