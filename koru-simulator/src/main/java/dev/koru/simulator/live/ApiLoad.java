package dev.koru.simulator.live;

import dev.koru.api.ApiException;
import dev.koru.api.client.KoruClient;
import dev.koru.api.endpoint.ReportEndpoints;
import dev.koru.api.endpoint.RolloutEndpoints;
import dev.koru.api.report.ReportQuery;
import dev.koru.protocol.Components;
import dev.koru.simulator.fault.Undo;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/** What a busy operations team asks of the API during a rollout: exports, open dashboards and a large upload. */
final class ApiLoad {
    private static final int EXPORT_COUNT = 8;
    private static final int EXPORT_PAGE_SIZE = 20_000;
    private static final int POLLER_COUNT = 50;
    private static final Duration POLL_PERIOD = Duration.ofSeconds(1);
    private static final int UPLOAD_BYTES = 1 << 30;

    private final RunContext context;
    private final String rollout;
    private final LongAdder exportedReports = new LongAdder();
    private final LongAdder failedRequests = new LongAdder();
    private volatile boolean stopped;

    ApiLoad(RunContext context, String rollout) {
        this.context = context;
        this.rollout = rollout;
    }

    Undo startLoad() {
        List<CompletableFuture<Void>> clients = new ArrayList<>();
        for (int index = 0; index < EXPORT_COUNT + POLLER_COUNT; index++) {
            clients.add(context.tasks().start(index < EXPORT_COUNT ? this::exportReports : this::pollRollout));
        }
        clients.add(context.tasks().start(this::uploadModel));
        return () -> {
            stopped = true;
            clients.forEach(CompletableFuture::join);
            context.clock()
                    .printProgress("Ended the API load: %s reports exported, %s requests failed"
                            .formatted(exportedReports, failedRequests));
        };
    }

    private void exportReports() throws IOException {
        KoruClient client = context.clusterDirectory().connect();
        String cursor = null;
        while (!stopped) {
            try {
                var page = client.call(
                        ReportEndpoints.QUERY_REPORTS,
                        new ReportQuery(null, null, null, null, false, cursor, EXPORT_PAGE_SIZE));
                exportedReports.add(page.reports().size());
                cursor = page.nextCursor();
            } catch (ApiException e) {
                failedRequests.increment();
            }
        }
    }

    private void pollRollout() throws IOException, InterruptedException {
        KoruClient client = context.clusterDirectory().connect();
        while (!stopped) {
            try {
                client.rollouts().getRolloutStatus(rollout);
                client.rollouts().getProgress(rollout);
                client.call(RolloutEndpoints.EXPLAIN_ROLLOUT.forName(rollout));
            } catch (ApiException e) {
                failedRequests.increment();
            }
            Thread.sleep(POLL_PERIOD.toMillis());
        }
    }

    private void uploadModel() throws IOException {
        String name = "upload-" + rollout;
        context.operator()
                .registerModel(name, Components.MAIN_DISPLAY_NAME, UPLOAD_BYTES, false, context.workDirectory());
        context.clock().printProgress("Uploaded a model of 1 GiB");
    }
}
