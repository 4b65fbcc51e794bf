package dev.koru.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.koru.api.ApiException;
import dev.koru.api.ControllerApi;
import dev.koru.api.ErrorCode;
import dev.koru.api.json.Json;
import dev.koru.api.model.ModelApi;
import dev.koru.api.model.ModelInfo;
import dev.koru.api.robot.RobotApi;
import dev.koru.api.robot.RobotCounts;
import dev.koru.api.robot.RobotCounts.ModelCount;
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
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

class UnrevertedGaugeTest {
    private final List<String> queriedIds = new ArrayList<>();
    private final Map<String, Map<String, Integer>> countsById =
            new HashMap<>(Map.of("r0", Map.of("unreverted_count", 3)));
    private final List<ModelInfo> models = new ArrayList<>();
    private final List<RobotCounts> sites = new ArrayList<>();
    private boolean partitionDown;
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
    void countsRobotsThatKeepARecalledModelAfterAllOfItsRolloutsAreConfirmed() {
        countsById.clear();
        models.add(new ModelInfo("m", "d", 1, Instant.EPOCH, "admin", false, true));
        sites.add(new RobotCounts("bonn", null, null, null, 5, 0, 5, 0, 0, List.of(new ModelCount("m", "d", 5))));

        assertThat(metrics.scrapeMetrics(false)).contains("\nkoru_recall_unreverted_robots 5.0\n");
    }

    @Test
    @ExpectedToFail(withExceptions = MultipleFailuresError.class)
    void countsRobotsThatKeepARecalledModelWhileACanaryHasNeverConnected() {
        countsById.put("r0", Map.of("unreverted_count", 1, "expired_lease_count", 1));
        models.add(new ModelInfo("m", "d", 1, Instant.EPOCH, "admin", false, true));
        sites.add(new RobotCounts("bonn", null, null, null, 5, 0, 5, 0, 0, List.of(new ModelCount("m", "d", 5))));

        String text = metrics.scrapeMetrics(false);

        assertAll(() -> assertThat(text).doesNotContain("\nkoru_recall_unreverted_robots 0.0\n"));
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
                                ? queryPartitions(readProgress((String) arguments[0]))
                                : CompletableFuture.completedFuture(listRollouts())),
                "robots",
                createStub(RobotApi.class, (method, arguments) -> queryPartitions(sites)),
                "models",
                createStub(ModelApi.class, (method, arguments) -> CompletableFuture.completedFuture(models)));
        return new RolloutMetrics(
                createStub(ControllerApi.class, (method, arguments) -> resources.get(method)),
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
    }

    private CompletableFuture<Object> queryPartitions(Object result) {
        return partitionDown
                ? CompletableFuture.failedFuture(new ApiException(ErrorCode.UNAVAILABLE, "partition 0 has no leader"))
                : CompletableFuture.completedFuture(result);
    }

    private RolloutProgress readProgress(String rolloutId) {
        queriedIds.add(rolloutId);
        return Json.MAPPER.convertValue(countsById.getOrDefault(rolloutId, Map.of()), RolloutProgress.class);
    }

    private static List<RolloutStatus> listRollouts() {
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
                                1,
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
