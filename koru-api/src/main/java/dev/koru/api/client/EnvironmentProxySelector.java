package dev.koru.api.client;

import dev.koru.runtime.ProxySettings;
import dev.koru.runtime.ProxySettings.HttpProxy;
import java.io.IOException;
import java.net.Authenticator;
import java.net.InetSocketAddress;
import java.net.PasswordAuthentication;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.SocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Applies {@link ProxySettings} to the JDK's HTTP clients. Thread-safe. */
public final class EnvironmentProxySelector extends ProxySelector {
    static {
        // By default the JDK refuses basic authentication for CONNECT, the only scheme that the variables can express.
        System.getProperties().putIfAbsent("jdk.http.auth.tunneling.disabledSchemes", "");
    }

    private final ProxySettings settings;
    private final Authenticator authenticator = new Authenticator() {
        @Override
        protected @Nullable PasswordAuthentication getPasswordAuthentication() {
            return getRequestorType() == RequestorType.PROXY
                    ? findProxy(URI.create(getRequestingURL().toString()))
                            .map(HttpProxy::credentials)
                            .orElse(null)
                    : null;
        }
    };

    public EnvironmentProxySelector(ProxySettings settings) {
        this.settings = settings;
    }

    public Authenticator getAuthenticator() {
        return authenticator;
    }

    /** Returns the value of {@code Proxy-Authorization} for {@code url}, if its proxy has credentials. */
    public Optional<String> findAuthorization(URI url) {
        return findProxy(url)
                .map(HttpProxy::credentials)
                .map(credentials -> credentials.getUserName() + ":" + String.valueOf(credentials.getPassword()))
                .map(pair -> "Basic " + Base64.getEncoder().encodeToString(pair.getBytes(StandardCharsets.UTF_8)));
    }

    @Override
    public List<Proxy> select(URI url) {
        return List.of(findProxy(url)
                .map(proxy ->
                        new Proxy(Proxy.Type.HTTP, InetSocketAddress.createUnresolved(proxy.host(), proxy.port())))
                .orElse(Proxy.NO_PROXY));
    }

    @Override
    public void connectFailed(URI url, SocketAddress address, IOException failure) {
        // There is no other proxy to select, and the caller reports the failure.
    }

    Optional<HttpProxy> findProxy(URI url) {
        int defaultPort = url.getScheme().equals("https") ? 443 : 80;
        return settings.findProxy(url.getScheme(), url.getHost(), url.getPort() < 0 ? defaultPort : url.getPort());
    }
}
