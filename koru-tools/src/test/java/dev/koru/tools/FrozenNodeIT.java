package dev.koru.tools;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.server.local.LocalNode;
import java.nio.file.Files;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Commands of every kind that begin as a node freezes succeed on the other two, long before a slow request's timeout. */
@Timeout(300)
class FrozenNodeIT {
    @RegisterExtension
    static final ClusterExtension cluster = new ClusterExtension();

    @ParameterizedTest
    @CsvSource({"bonn, true", "lyon, false"})
    void commandsSucceedWhileANodeIsFrozen(String site, boolean freezesLeader) throws Exception {
        cluster.createRelease(site);
        cluster.runCommand("rollout start ./" + site + ".yaml", 0);
        Files.write(cluster.resolvePath("large.bin"), site.repeat(4 << 20).getBytes(UTF_8));
        Files.writeString(
                cluster.resolvePath("incidents.csv"),
                "robot_id,metric,time,idempotency_key\nrome-pick,takeover,%s,%s\n".formatted(Instant.now(), site));
        String leaderName = cluster.runCommand("cluster status --json", 0)
                .parseJson()
                .get("leader")
                .asText();
        LocalNode frozen = cluster.getServers().listNodes().stream()
                .filter(node -> node.spec().name().equals(leaderName) == freezesLeader)
                .findFirst()
                .orElseThrow();
        ExecutorService threads = Executors.newCachedThreadPool();

        frozen.pause();
        try {
            List<CompletableFuture<CommandResult>> results = Stream.of(
                            "rollout list",
                            "report totals",
                            "report query",
                            "model label base frozen=" + site,
                            "rollout rollback " + site + " --wait",
                            "report post-incidents ./incidents.csv",
                            "fleet import ./fleet.csv",
                            "model register ./large.bin --name large-" + site,
                            "cluster backup ./backup-" + site)
                    .map(command -> CompletableFuture.supplyAsync(() -> cluster.runCommand(command, 0), threads))
                    .toList();

            assertThat(results).allSatisfy(result -> assertThat(result).succeedsWithin(Duration.ofMinutes(2)));
        } finally {
            threads.shutdownNow();
            frozen.resume();
        }
    }
}
