package dev.koru.http;

import dev.koru.api.client.HttpsTransport;
import dev.koru.api.client.ServerTrust;
import dev.koru.runtime.ProxySettings;
import dev.koru.security.RootRole;
import dev.koru.security.TrustRoots;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The transport to the leader, under the node roots that are trusted now. Thread-safe. */
final class LeaderTransports implements Supplier<HttpsTransport> {
    private final Supplier<TrustRoots> trustRoots;
    private final Map<List<X509Certificate>, HttpsTransport> transports = new ConcurrentHashMap<>();

    LeaderTransports(Supplier<TrustRoots> trustRoots) {
        this.trustRoots = trustRoots;
        // The first forwarded request must not wait for the classes of TLS.
        HttpsTransport unused = get();
    }

    @Override
    public HttpsTransport get() {
        // Nodes reach each other directly, whichever proxy the environment names for webhooks.
        return transports.computeIfAbsent(
                trustRoots.get().listTrusted(RootRole.NODE),
                roots -> new HttpsTransport(new ServerTrust(roots, false), new ProxySettings(Map.of())));
    }
}
