package dev.koru.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.ControllerApi;
import dev.koru.api.json.Json;
import dev.koru.api.robot.RobotApi;
import dev.koru.api.rollout.RolloutApi;
import dev.koru.api.rollout.RolloutProgress;
import dev.koru.api.rollout.RolloutStatus;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.lang.reflect.Proxy;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UnrevertedGaugeTest {
    private final List<String> queriedIds = new ArrayList<>();

    @Test
    void publishesAnOldRollbackUntilItIsConfirmedAndSkipsConfirmedOnes() {
        RolloutApi rollouts = createStub(
                RolloutApi.class,
                (method, arguments) -> CompletableFuture.completedFuture(
                        method.equals("getProgress") ? readProgress((String) arguments[0]) : listRollouts()));
        RobotApi robots =
                createStub(RobotApi.class, (method, arguments) -> CompletableFuture.completedFuture(List.of()));
        RolloutMetrics metrics = new RolloutMetrics(
                createStub(ControllerApi.class, (method, arguments) -> method.equals("robots") ? robots : rollouts),
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
        metrics.scrapeMetrics(false);
        queriedIds.clear();

        assertThat(metrics.scrapeMetrics(false)).contains("koru_rollout_unreverted_robots{rollout=\"r0\"} 3.0");
        assertThat(queriedIds).containsExactly("r0");
        assertThat(metrics.scrapeMetrics(true)).contains("{rollout=\"picker-0\"} 3.0");
        assertThat(metrics.scrapeMetrics(false)).doesNotContain("picker");
    }

    private RolloutProgress readProgress(String rolloutId) {
        queriedIds.add(rolloutId);
        return Json.MAPPER.convertValue(
                Map.of("unreverted_count", rolloutId.equals("r0") ? 3 : 0), RolloutProgress.class);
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
