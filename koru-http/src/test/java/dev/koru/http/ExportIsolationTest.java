package dev.koru.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.api.report.ReportPage;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ExportIsolationTest {
    @Test
    void exportsRunOneAtATimeAndDoNotDelayARolloutStart() throws Exception {
        Semaphore startedPages = new Semaphore(0);
        CompletableFuture<ReportPage> page = new CompletableFuture<>();
        ExecutorService clients = Executors.newCachedThreadPool();
        try (StubNode node = new StubNode()) {
            node.setAnswer("ReportApi.queryReports", arguments -> {
                startedPages.release();
                return page.join();
            });
            List<Future<HttpResponse<String>>> exports = Stream.generate(
                            () -> clients.submit(() -> node.send("GET", "/v1/reports", "viewer", "")))
                    .limit(8)
                    .toList();
            startedPages.acquire();

            boolean hasSecondPageStarted = startedPages.tryAcquire(1, TimeUnit.SECONDS);
            String startResponse = node.send("POST", "/v1/rollouts", "operator", "{\"name\": \"a\", \"model\": \"a\"}")
                    .body();
            page.complete(new ReportPage(List.of(), null));

            assertThat(hasSecondPageStarted).isFalse();
            assertThat(startResponse).contains("no answer is scripted");
            for (Future<HttpResponse<String>> export : exports) {
                assertThat(export.get().statusCode()).isEqualTo(200);
            }
        } finally {
            clients.shutdownNow();
        }
    }
}
