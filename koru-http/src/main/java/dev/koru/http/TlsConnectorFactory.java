package dev.koru.http;

import dev.koru.security.ApiCertificates;
import java.security.GeneralSecurityException;
import java.util.function.Supplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/** Creates the Jetty connector that serves HTTP/1.1 over TLS with a node's certificate. */
record TlsConnectorFactory(String host, int port, Supplier<ApiCertificates> certificates, ConnectionEvictor evictor) {
    private static final int ACCEPT_QUEUE_SIZE = 1024;

    private static final long IDLE_TIMEOUT_MILLIS = 30_000;

    Connector createConnector(Server server, HttpConfiguration configuration) {
        // Clients verify the host name. The server's own check would refuse health probes that use another address.
        configuration.addCustomizer(new SecureRequestCustomizer(false));
        SslContextFactory.Server tls = new SslContextFactory.Server();
        tls.setSslContext(createTlsContext());
        HttpConnectionFactory http = new HttpConnectionFactory(configuration);
        http.addEventListener(evictor);
        ServerConnector connector = new ServerConnector(server, 1, 1, new SslConnectionFactory(tls, "http/1.1"), http);
        connector.setHost(host);
        connector.setPort(port);
        connector.setIdleTimeout(IDLE_TIMEOUT_MILLIS);
        connector.setAcceptQueueSize(ACCEPT_QUEUE_SIZE);
        return connector;
    }

    private SSLContext createTlsContext() {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(new KeyManager[] {new ApiKeyManager(certificates)}, new TrustManager[0], null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot create the TLS context of the API", e);
        }
    }
}
