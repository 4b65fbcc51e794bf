package dev.koru.agent.daemon;

import com.sun.net.httpserver.HttpServer;
import dev.koru.agent.local.SiteSocket;
import dev.koru.agent.model.CacheStatus;
import dev.koru.agent.site.SiteNodeStatus;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.function.Supplier;

/** Serves a site node's status at {@code /metrics}, in Prometheus's text format and without TLS. */
final class SiteMetrics implements Closeable {
    private final HttpServer server;

    SiteMetrics(InetSocketAddress address, Supplier<SiteSocket.Response> statusReader) throws IOException {
        try {
            server = HttpServer.create(address, 0);
        } catch (IOException e) {
            throw new IOException("cannot serve metrics on " + address + ": " + e.getMessage(), e);
        }
        server.createContext("/metrics", exchange -> {
            try (exchange) {
                SiteSocket.Response status = statusReader.get();
                byte[] body = formatMetrics(status.node(), status.cache()).getBytes(StandardCharsets.UTF_8);
                exchange.getResponseHeaders().set("Content-Type", "text/plain; version=0.0.4");
                exchange.sendResponseHeaders(200, body.length);
                exchange.getResponseBody().write(body);
            }
        });
        server.start();
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private static String formatMetrics(SiteNodeStatus node, CacheStatus cache) {
        return formatMetric("uplink_down", node.uplinkDown() ? 1 : 0)
                + formatMetric(
                        "sync_age_seconds", node.syncAgeMillis() == null ? "+Inf" : node.syncAgeMillis() / 1000.0)
                + formatMetric("robots", node.robotCount())
                + formatMetric("connected_robots", node.connectedRobotCount())
                + formatMetric("watched_models", node.watchedModels().size())
                + formatMetric("holds", node.holds().size())
                + formatMetric(
                        "held_robots",
                        node.holds().stream()
                                .mapToInt(SiteNodeStatus.SiteHold::heldRobotCount)
                                .max()
                                .orElse(0))
                + formatMetric("problems", node.problems().size())
                + formatMetric("cache_used_bytes", cache.usedBytes())
                + formatMetric("cache_capacity_bytes", cache.capacityBytes())
                + formatMetric("cache_pending_files", cache.pendingFileCount())
                + formatMetric("cache_downloaded_bytes_total", cache.downloadedBytes())
                + formatMetric("cache_served_bytes_total", cache.servedBytes());
    }

    private static String formatMetric(String name, Object value) {
        return "# TYPE koru_site_" + name + (name.endsWith("_total") ? " counter" : " gauge") + "\nkoru_site_" + name
                + " " + value + "\n";
    }
}
