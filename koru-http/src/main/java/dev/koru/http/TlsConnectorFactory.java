package dev.koru.http;

import dev.koru.security.Identity;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import org.eclipse.jetty.server.Connector;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.server.SslConnectionFactory;
import org.eclipse.jetty.util.ssl.SslContextFactory;

/** Creates the Jetty connector that serves HTTP/1.1 over TLS with a node's certificate. */
record TlsConnectorFactory(String host, int port, Identity identity, ConnectionEvictor evictor) {
    private static final int ACCEPT_QUEUE_SIZE = 1024;

    private static final long IDLE_TIMEOUT_MILLIS = 30_000;

    Connector createConnector(Server server, HttpConfiguration configuration) {
        // Clients verify the host name. The server's own check would refuse health probes that use another address.
        configuration.addCustomizer(new SecureRequestCustomizer(false));
        SslContextFactory.Server tls = new SslContextFactory.Server();
        tls.setKeyStore(createKeyStore());
        tls.setKeyStorePassword("");
        HttpConnectionFactory http = new HttpConnectionFactory(configuration);
        http.addEventListener(evictor);
        ServerConnector connector = new ServerConnector(server, 1, 1, new SslConnectionFactory(tls, "http/1.1"), http);
        connector.setHost(host);
        connector.setPort(port);
        connector.setIdleTimeout(IDLE_TIMEOUT_MILLIS);
        connector.setAcceptQueueSize(ACCEPT_QUEUE_SIZE);
        return connector;
    }

    private KeyStore createKeyStore() {
        try {
            KeyStore keyStore = KeyStore.getInstance("PKCS12");
            keyStore.load(null, null);
            keyStore.setKeyEntry(
                    "node", identity.privateKey(), new char[0], new Certificate[] {identity.certificate()});
            return keyStore;
        } catch (GeneralSecurityException | IOException e) {
            throw new IllegalStateException("cannot load the node's private key for HTTPS", e);
        }
    }
}
