package dev.koru.netty;

import dev.koru.runtime.PeerKind;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import javax.net.ssl.SSLException;

/** The BoringSSL contexts of one identity. Thread-safe. */
final class TlsContexts {
    /** The version of all wire schemas, negotiated through ALPN. */
    static final String WIRE_PROTOCOL = "koru/1";

    private final Credentials credentials;
    private final SslContext clientContext;

    TlsContexts(Credentials credentials) {
        this.credentials = credentials;
        // Nodes are identified by the name in their certificate, which NettyConnection checks, not by host name.
        clientContext = buildContext(
                SslContextBuilder.forClient()
                        .keyManager(new ClientKeyManager(credentials.identity()))
                        .endpointIdentificationAlgorithm(null),
                PeerKind.NODE);
    }

    SslContext getClientContext() {
        return clientContext;
    }

    SslContext createServerContext(PeerKind clientKind) {
        Identity identity = credentials.identity();
        return buildContext(
                SslContextBuilder.forServer(identity.privateKey(), identity.certificate())
                        .clientAuth(ClientAuth.REQUIRE),
                clientKind);
    }

    private SslContext buildContext(SslContextBuilder builder, PeerKind peerKind) {
        try {
            return builder.sslProvider(SslProvider.OPENSSL)
                    .protocols("TLSv1.3")
                    .option(OpenSslContextOption.GROUPS, new String[] {"X25519", "P-256"})
                    .trustManager(new RootTrustManager(credentials.trustRoots().getRoot(peerKind), peerKind))
                    .applicationProtocolConfig(new ApplicationProtocolConfig(
                            ApplicationProtocolConfig.Protocol.ALPN,
                            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                            WIRE_PROTOCOL))
                    .build();
        } catch (SSLException e) {
            throw new IllegalArgumentException("the credentials are not usable for TLS: " + e.getMessage(), e);
        }
    }
}
