package dev.koru.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ApiException;
import dev.koru.api.ControllerApi;
import dev.koru.api.ErrorCode;
import dev.koru.api.json.Json;
import dev.koru.api.model.ModelApi;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.robot.RobotApi;
import dev.koru.api.robot.RobotCounts;
import dev.koru.api.robot.RobotCounts.ModelCount;
import dev.koru.api.robot.RobotCountsQuery;
import dev.koru.api.rollout.RolloutApi;
import dev.koru.api.rollout.RolloutProgress;
import dev.koru.api.rollout.RolloutStatus;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnrevertedGaugeTest {
    private final List<String> queriedIds = new ArrayList<>();
    private final Map<String, Map<String, Object>> countsById =
            new HashMap<>(Map.of("r0", Map.of("unreverted_count", 3)));
    private final List<ModelInfo> models = new ArrayList<>();
    private final List<RobotCounts> sites = new ArrayList<>();
    private final List<RobotCounts> graspingSites = new ArrayList<>();
    private boolean partitionDown;
    private boolean progressUnavailable;
    private int rolledBackCohortCount = 1;
    private final RolloutMetrics metrics = createMetrics();

    @Test
    void publishesAnOldRollbackUntilItIsConfirmedAndSkipsConfirmedOnes() {
        metrics.scrapeMetrics(false);
        queriedIds.clear();

        assertThat(metrics.scrapeMetrics(false)).contains("koru_rollout_unreverted_robots{rollout=\"r0\"} 3.0");
        assertThat(queriedIds).containsExactly("r0");
        assertThat(metrics.scrapeMetrics(true)).contains("{rollout=\"picker-0\"} 3.0");
        assertThat(metrics.scrapeMetrics(false)).doesNotContain("picker");
    }

    @Test
    void publishesARobotThatReturnsWithTheModelAfterItsLeaseHasExpired() {
        listRollouts()
                .forEach(rollout ->
                        countsById.put(rollout.id(), Map.of("unreverted_count", 1, "expired_lease_count", 1)));
        metrics.scrapeMetrics(false);
        queriedIds.clear();
        metrics.scrapeMetrics(false);
        assertThat(queriedIds).hasSize(8);

        countsById.put("r7", Map.of("unreverted_count", 1));
        metrics.scrapeMetrics(false);
        metrics.scrapeMetrics(false);

        for (int scrapeIndex = 0; scrapeIndex < 3; scrapeIndex++) {
            assertThat(metrics.scrapeMetrics(false)).contains("koru_rollout_unreverted_robots{rollout=\"r7\"} 1.0");
        }
    }

    /** The rollouts have the digest {@code d}. */
    @ParameterizedTest
    @CsvSource({"e, true, true, 10", "e, false, true, 10", "d, true, true, 10", "d, false, true, 0", "e, true, false, 0"
    })
    void countsRobotsOnARecalledModelThatNoRolloutCovers(
            String digest, boolean baseline, boolean recalled, int expectedCount) {
        models.add(new ModelInfo("m", digest, 1, Instant.EPOCH, "admin", baseline, recalled));
        List<ModelCount> counts = List.of(new ModelCount("m", digest, 5), new ModelCount("unregistered", null, 2));
        for (String site : List.of("bonn", "lyon")) {
            sites.add(new RobotCounts(site, null, null, null, 7, 2, 5, 0, 0, counts));
        }

        assertThat(metrics.scrapeMetrics(false)).contains("\nkoru_recall_unreverted_robots " + expectedCount + ".0\n");
    }

    @Test
    void countsRobotsOnARecalledModelWhoseRegistrationARestoreHasLost() {
        List<ModelCount> counts = List.of(new ModelCount("lost", "e", 5), new ModelCount("unregistered", null, 2));
        sites.add(new RobotCounts("bonn", null, null, null, 7, 2, 5, 0, 0, counts));

        assertThat(metrics.scrapeMetrics(false)).contains("\nkoru_recall_unreverted_robots 5.0\n");
    }

    @Test
    void countsRobotsThatKeepARecalledModelAfterAllOfItsRolloutsAreConfirmed() {
        countsById.clear();
        addRecalledModelOnFiveRobots();

        assertThat(metrics.scrapeMetrics(false)).contains("\nkoru_recall_unreverted_robots 5.0\n");
    }

    /** Five robots last reported the model. The canary is one of them if it has a report of {@code d}. */
    @ParameterizedTest
    @CsvSource({", offline, 5", "d, offline, 4", "e, offline, 5", "d, retired, 5"})
    void countsRobotsThatKeepARecalledModelWhileACanaryWithoutALeaseIsAbsent(
            String observedModel, String condition, int expectedCount) {
        List<RolloutProgress.DivergentRobot> canary =
                List.of(new RolloutProgress.DivergentRobot("canary", "bonn", 0, "e", observedModel, null, condition));
        for (String rolloutId : List.of("r0", "r1")) {
            countsById.put(
                    rolloutId, Map.of("unreverted_count", 1, "expired_lease_count", 1, "divergent_robots", canary));
        }
        addRecalledModelOnFiveRobots();

        assertThat(metrics.scrapeMetrics(false)).contains("\nkoru_recall_unreverted_robots " + expectedCount + ".0\n");
    }

    @Test
    void countsRobotsThatKeepAModelWhichWasRecalledBeforeAnyCohortReceivedIt() {
        rolledBackCohortCount = 0;
        addRecalledModelOnFiveRobots();

        assertThat(metrics.scrapeMetrics(false)).contains("\nkoru_recall_unreverted_robots 5.0\n");
    }

    @Test
    void omitsTheRecallGaugeIfTheProgressOfItsRolloutsIsUnknown() {
        progressUnavailable = true;
        addRecalledModelOnFiveRobots();

        assertThat(metrics.scrapeMetrics(false)).doesNotContain("koru_recall_unreverted_robots");
    }

    @Test
    void countsRecalledAndStuckRobotsInEveryComponent() {
        models.add(new ModelInfo(
                "g",
                "e",
                1,
                Instant.EPOCH,
                "admin",
                true,
                true,
                false,
                List.of(),
                1,
                List.of(),
                "grasping",
                null,
                List.of()));
        sites.add(new RobotCounts("bonn", null, null, null, 5, 5, 0, 0, 0, List.of()));
        graspingSites.add(
                new RobotCounts("bonn", null, null, null, 5, 5, 0, 0, 2, List.of(new ModelCount("g", "e", 4))));

        assertThat(metrics.scrapeMetrics(true))
                .contains("koru_recall_unreverted_robots 4.0", "koru_site_stuck_robots{site=\"bonn\"} 2.0");
    }

    private void addRecalledModelOnFiveRobots() {
        models.add(new ModelInfo("m", "d", 1, Instant.EPOCH, "admin", false, true));
        sites.add(new RobotCounts("bonn", null, null, null, 5, 0, 5, 0, 0, List.of(new ModelCount("m", "d", 5))));
    }

    @Test
    void marksTheGaugesAsIncompleteWhileAPartitionIsDown() {
        assertThat(metrics.scrapeMetrics(false)).contains("koru_rollout_gauges_complete 1.0");

        partitionDown = true;

        assertThat(metrics.scrapeMetrics(false))
                .contains("koru_rollout_gauges_complete 0.0")
                .doesNotContain("unreverted_robots");
    }

    private RolloutMetrics createMetrics() {
        Map<String, Object> resources = Map.of(
                "rollouts",
                createStub(
                        RolloutApi.class,
                        (method, arguments) -> method.equals("getProgress")
                                ? queryPartitions(
                                        readProgress((String) arguments[0]), partitionDown || progressUnavailable)
                                : CompletableFuture.completedFuture(listRollouts())),
                "robots",
                createStub(
                        RobotApi.class,
                        (method, arguments) -> queryPartitions(
                                ((RobotCountsQuery) arguments[0]).component() == null ? sites : graspingSites,
                                partitionDown)),
                "models",
                createStub(ModelApi.class, (method, arguments) -> CompletableFuture.completedFuture(models)));
        return new RolloutMetrics(
                createStub(ControllerApi.class, (method, arguments) -> resources.get(method)),
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
    }

    private static CompletableFuture<Object> queryPartitions(Object result, boolean fails) {
        return fails
                ? CompletableFuture.failedFuture(new ApiException(ErrorCode.UNAVAILABLE, "partition 0 has no leader"))
                : CompletableFuture.completedFuture(result);
    }

    private RolloutProgress readProgress(String rolloutId) {
        queriedIds.add(rolloutId);
        return Json.MAPPER.convertValue(countsById.getOrDefault(rolloutId, Map.of()), RolloutProgress.class);
    }

    private List<RolloutStatus> listRollouts() {
        return IntStream.range(0, 20)
                .mapToObj(index -> Json.MAPPER.convertValue(
                        Map.of(
                                "id",
                                "r" + index,
                                "name",
                                "picker-" + index,
                                "model_name",
                                "m",
                                "model_digest",
                                "d",
                                "state",
                                "rolled_back",
                                "rolled_back_cohort_count",
                                rolledBackCohortCount,
                                "revision",
                                1,
                                "started_at",
                                Instant.EPOCH,
                                "stage_started_at",
                                Instant.EPOCH,
                                "stamp",
                                Map.of()),
                        RolloutStatus.class))
                .toList();
    }

    private static <T> T createStub(Class<T> type, BiFunction<String, Object[], Object> handler) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (proxy, method, arguments) -> handler.apply(method.getName(), arguments)));
    }
}
