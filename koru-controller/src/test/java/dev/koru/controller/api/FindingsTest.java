package dev.koru.controller.api;

import static dev.koru.controller.testing.ApiAssertions.assertFails;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.koru.api.ErrorCode;
import dev.koru.api.robot.WorstRobot;
import dev.koru.api.robot.WorstRobotQuery;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.rollout.Evidence;
import dev.koru.api.rollout.Explanation;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.RolloutState;
import dev.koru.api.rollout.RolloutStatus;
import dev.koru.api.webhook.WebhookBatch;
import dev.koru.api.webhook.WebhookSpec;
import dev.koru.controller.testing.ControllerCluster;
import dev.koru.controller.testing.Inventories;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.WorstRobots;
import java.net.URI;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the API tells about a rollout that went wrong. */
class FindingsTest {
    private final ControllerCluster cluster = ControllerCluster.createWithFleet();

    @Test
    void alarmRemainsTheFirstReasonAndEvidenceOfARollback() {
        cluster.startRelease();
        cluster.getEdge().harmCanaries();
        cluster.awaitRelease(status -> status.state() == RolloutState.ROLLED_BACK);
        Decision rollback = cluster.listDecisions().stream()
                .filter(decision -> decision.kind() == DecisionKind.ROLLBACK)
                .findFirst()
                .orElseThrow();

        Explanation explanation = cluster.call(api -> api.rollouts().explainRollout("release"));

        assertThat(explanation.reasons()).first().isEqualTo(rollback.reason());
        assertThat(explanation.evidence()).first().isEqualTo(rollback.evidence().get(0));
    }

    @Test
    void certifiedTestsOfAPromotedRolloutOutlastItsWatch() {
        cluster.startRelease();
        cluster.awaitRelease(status -> status.state() == RolloutState.PROMOTED);
        cluster.registerModel("v3", false);
        cluster.startRollout(
                RolloutSpec.of("next", "v3", List.of(ControllerCluster.FIRST_STAGE, ControllerCluster.LAST_STAGE), 1L));
        cluster.awaitRelease(status -> status.watchedUntil() == null);

        Explanation explanation = cluster.call(api -> api.rollouts().explainRollout("release"));

        assertThat(explanation.reasons()).contains("The tests are those at the end of stage 1.");
        assertThat(explanation.evidence())
                .filteredOn(test -> test.rateRatioLimit() != null)
                .allMatch(test -> Double.valueOf(1).equals(test.advanceEvidence()))
                .extracting(Evidence::scope)
                .contains(Evidence.Scope.FLEET);
    }

    @Test
    void suspicionOutlastsTheRollbackOfAnOperatorWhoActsOnIt() {
        cluster.startRelease();
        cluster.awaitRelease(status -> status.state() == RolloutState.PROMOTED);
        cluster.runSeconds(300);
        cluster.mutate((api, context) -> api.webhooks()
                .createWebhook(context, new WebhookSpec("pager", URI.create("http://localhost"), "0123456789abcdef")));
        String digest = ControllerCluster.getDigest("v2");
        cluster.getEdge()
                .setTakeoverFactors(cohortId -> cohortId < Inventories.COHORTS_PER_SITE
                                && cluster.getEdge().getDesiredDigest(cohortId).equals(digest)
                        ? 12
                        : 1);
        cluster.awaitRelease(status -> status.oldArmCohortCount() > 0);
        assertThat(cluster.callForList(api -> api.webhooks().listPendingBatches()))
                .flatExtracting(WebhookBatch::notifications)
                .extracting(WebhookBatch.Notification::summary)
                .anySatisfy(
                        summary -> assertThat(summary).contains("probe start", "Metric takeover is worse", "site-0"));
        cluster.await(cluster.requestRollback(cluster.awaitLeader()));

        Explanation explanation = cluster.call(api -> api.rollouts().explainRollout("release"));

        assertThat(explanation.reasons()).containsExactly("Decision 'rollback' by admin.");
        assertThat(explanation.evidence())
                .filteredOn(test -> test.rule() != null)
                .extracting(Evidence::metric)
                .contains("takeover");
    }

    @Test
    void assignedCountsOmitTheOldArmOfAProbeAndTheCanariesOfALaterRollout() {
        cluster.startRelease();
        RolloutStatus promoted = cluster.awaitRelease(status -> status.state() == RolloutState.PROMOTED);
        assertThat(promoted.assignedRobotCount()).isEqualTo(promoted.canaryRobotCount());
        cluster.registerModel("v3", false);
        RolloutStatus next = cluster.startRollout(
                RolloutSpec.of("next", "v3", List.of(ControllerCluster.FIRST_STAGE, ControllerCluster.LAST_STAGE), 1L));
        assertThat(cluster.getReleaseStatus().assignedRobotCount())
                .isEqualTo(promoted.canaryRobotCount() - next.canaryRobotCount());
        cluster.mutate(
                (api, context) -> api.rollouts().rollBack(context, "next", new RollbackRequest(List.of(), null)));
        cluster.runSeconds(300);

        cluster.getEdge().setTakeoverFactors(cohortId -> cohortId < Inventories.COHORTS_PER_SITE ? 12 : 1);
        RolloutStatus probed = cluster.awaitRelease(status -> status.oldArmCohortCount() > 0);

        assertThat(probed.assignedCohortCount()).isEqualTo(promoted.canaryCohortCount() - probed.oldArmCohortCount());
    }

    @Test
    void worstRobotsAreThoseOfTheScope() {
        cluster.startRelease();
        setEventCounts(0);

        assertThat(listWorstRobots(Evidence.Scope.SITE, "site-3"))
                .extracting(WorstRobot::site)
                .hasSize(4)
                .containsOnly("site-3");
        assertFails(ErrorCode.INVALID, "has no site 'oslo'", () -> listWorstRobots(Evidence.Scope.SITE, "oslo"));
    }

    @Test
    void worstRobotsHaveTheirEventsOfAllPartitions() {
        cluster.startRelease();
        WorstRobots.Robot.Builder moved = WorstRobots.Robot.newBuilder().setRobotId(1);
        cluster.getEdge().setQueryHandler(request -> {
            WorstRobots.Builder worst =
                    WorstRobots.newBuilder().addRobots(moved.setCohortId(0).setEventCount(1));
            moved.setCohortId(-1).setEventCount(40);
            if (request.getWorstRobotsQuery().getRobotIdsCount() > 0) {
                worst.addRobots(moved);
            } else {
                worst.addMovedRobots(moved).addRobotsBuilder().setRobotId(2).setEventCount(2);
            }
            return IngestResponse.newBuilder().setWorstRobots(worst);
        });

        assertThat(listWorstRobots(null, null))
                .extracting(WorstRobot::eventCount)
                .containsExactly(41, 2);
    }

    @Test
    void worstRobotsOfARollbackDoNotChangeWithLaterCounts() {
        cluster.startRelease();
        setEventCounts(0);
        cluster.await(cluster.requestRollback(cluster.awaitLeader()));
        cluster.runSeconds(25);

        setEventCounts(1000);
        cluster.isolateController(cluster.awaitLeader());
        cluster.runSeconds(25);

        assertThat(listWorstRobots(null, null))
                .extracting(WorstRobot::metric, WorstRobot::eventCount)
                .hasSize(20)
                .startsWith(tuple("takeover", 39), tuple("takeover", 38));
    }

    @Test
    void pollersShareTheQueriesOfThePartitions() {
        cluster.startRelease();
        AtomicInteger queryCount = new AtomicInteger();
        cluster.getEdge().setQueryHandler(request -> {
            queryCount.incrementAndGet();
            return IngestResponse.newBuilder();
        });
        cluster.call(api -> api.rollouts().getProgress("release"));
        int singleQueryCount = queryCount.getAndSet(0);
        cluster.runSeconds(1);
        var rollouts = cluster.getApi(cluster.awaitLeader()).rollouts();

        Stream.generate(() -> rollouts.getProgress("release"))
                .limit(50)
                .toList()
                .forEach(cluster::await);

        assertThat(queryCount.get()).isPositive().isEqualTo(singleQueryCount);
    }

    /** Each cohort has one robot with events, whose count is {@code offset} plus the cohort's id. */
    private void setEventCounts(int offset) {
        cluster.getEdge().setQueryHandler(request -> {
            WorstRobots.Builder worst = WorstRobots.newBuilder();
            request.getWorstRobotsQuery()
                    .getCohortIdsList()
                    .forEach(cohortId -> worst.addRobots(WorstRobots.Robot.newBuilder()
                            .setRobotId(cohortId)
                            .setCohortId(cohortId)
                            .setEventCount(offset + cohortId)));
            return IngestResponse.newBuilder().setWorstRobots(worst);
        });
    }

    private List<WorstRobot> listWorstRobots(Evidence.Scope scope, String scopeName) {
        return cluster.call(
                api -> api.robots().listWorstRobots("release", new WorstRobotQuery(null, scope, scopeName, 0)));
    }
}
