package dev.koru.http;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.koru.api.json.Json;
import dev.koru.security.Identity;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/** Serves the discovery document and the keys of an OpenID Connect provider on loopback, under the CA of {@link StubNode}. */
final class StubProvider implements AutoCloseable {
    private static final String HOST = "127.0.0.1";

    private final HttpsServer server =
            HttpsServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final CompletableFuture<Void> hungRequest = new CompletableFuture<>();
    private volatile JWKSet keys = new JWKSet();
    private volatile boolean hung;

    StubProvider() throws IOException, GeneralSecurityException {
        Identity identity =
                StubNode.AUTHORITY.issueNodeCredentials("provider", HOST).identity();
        KeyStore store = KeyStore.getInstance("PKCS12");
        store.load(null, null);
        store.setKeyEntry("provider", identity.privateKey(), new char[0], new Certificate[] {identity.certificate()});
        KeyManagerFactory managers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        managers.init(store, new char[0]);
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(managers.getKeyManagers(), null, null);
        server.setHttpsConfigurator(new HttpsConfigurator(tls));
        server.createContext("/", this::handleRequest);
        server.start();
    }

    static ECKey generateKey(String keyId) throws JOSEException {
        return new ECKeyGenerator(Curve.P_256).keyID(keyId).generate();
    }

    URI getIssuer() {
        return URI.create("https://" + HOST + ":" + server.getAddress().getPort());
    }

    void publishKeys(JWK... published) {
        keys = new JWKSet(List.of(published));
    }

    /** Answers no further request. The result completes when one has arrived. */
    CompletableFuture<Void> stopAnswering() {
        hung = true;
        return hungRequest;
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        if (hung) {
            hungRequest.complete(null);
            return;
        }
        byte[] body = Json.encode(
                exchange.getRequestURI().getPath().equals("/keys")
                        ? keys.toJSONObject()
                        : Map.of("issuer", getIssuer(), "jwks_uri", getIssuer() + "/keys"));
        exchange.sendResponseHeaders(200, body.length);
        exchange.getResponseBody().write(body);
        exchange.close();
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
