package dev.koru.gateway;

import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.PromotionReport;
import dev.koru.protocol.wire.PromotionReports;
import dev.koru.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Repeats to the controllers which promotions the robots had before a restore, until the leader has saved them. Runs on the
 * gateway's control event loop, unless a method is marked thread-safe.
 */
final class PromotionRelay {
    private static final int MAX_REPORTS_PER_REQUEST = 4096;

    private record Key(int stableCohortId, String component) {
        Key(PromotionReport report) {
            this(report.getStableCohortId(), report.getComponent());
        }
    }

    private final EventLoop eventLoop;
    private final Consumer<ControllerRequest> controllers;
    private final Map<Key, PromotionReport> reports = new LinkedHashMap<>();

    PromotionRelay(EventLoop eventLoop, Consumer<ControllerRequest> controllers) {
        this.eventLoop = eventLoop;
        this.controllers = controllers;
    }

    /** Keeps the report with the highest stamp of each cohort and component. Thread-safe. */
    void addReport(PromotionReport report) {
        eventLoop.execute(() -> reports.merge(
                new Key(report),
                report,
                (kept, added) -> Stamps.isOlder(kept.getStamp(), added.getStamp()) ? added : kept));
    }

    void sendReports() {
        if (!reports.isEmpty()) {
            controllers.accept(ControllerRequest.newBuilder()
                    .setPromotionReports(PromotionReports.newBuilder()
                            .addAllReports(reports.values().stream()
                                    .limit(MAX_REPORTS_PER_REQUEST)
                                    .toList()))
                    .build());
        }
    }

    void removeReports(PromotionReports saved) {
        saved.getReportsList().forEach(report -> reports.remove(new Key(report), report));
    }
}
