package dev.koru.netty;

import dev.koru.runtime.PeerKind;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.util.List;
import javax.net.ssl.SSLException;

/** The BoringSSL contexts of one identity. Thread-safe. */
final class TlsContexts {
    /** The version of the schemas that robots and operators use, negotiated through ALPN. */
    private static final String CLIENT_PROTOCOL = "koru/1";

    /** Nodes of the first release offer {@link #CLIENT_PROTOCOL}. Later releases differ by feature level instead. */
    private static final String NODE_PROTOCOL = "koru-node/2";

    private final Credentials credentials;
    private final SslContext clientContext;

    TlsContexts(Credentials credentials) {
        this.credentials = credentials;
        // Nodes are identified by the name in their certificate, which NettyConnection checks, not by host name.
        clientContext = buildContext(
                SslContextBuilder.forClient()
                        .keyManager(new ClientKeyManager(credentials.identity()))
                        .endpointIdentificationAlgorithm(null),
                PeerKind.NODE,
                List.of(CLIENT_PROTOCOL, NODE_PROTOCOL));
    }

    static String getWireProtocol(PeerKind clientKind) {
        return clientKind == PeerKind.NODE ? NODE_PROTOCOL : CLIENT_PROTOCOL;
    }

    SslContext getClientContext() {
        return clientContext;
    }

    SslContext createServerContext(PeerKind clientKind) {
        Identity identity = credentials.identity();
        return buildContext(
                SslContextBuilder.forServer(identity.privateKey(), identity.certificate())
                        .clientAuth(ClientAuth.REQUIRE),
                clientKind,
                List.of(getWireProtocol(clientKind)));
    }

    private SslContext buildContext(SslContextBuilder builder, PeerKind peerKind, List<String> wireProtocols) {
        try {
            return builder.sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
                    .protocols("TLSv1.3")
                    .option(OpenSslContextOption.GROUPS, new String[] {"X25519", "P-256"})
                    .trustManager(new RootTrustManager(credentials.trustRoots().getRoot(peerKind), peerKind))
                    .applicationProtocolConfig(new ApplicationProtocolConfig(
                            ApplicationProtocolConfig.Protocol.ALPN,
                            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                            wireProtocols))
                    .build();
        } catch (SSLException e) {
            throw new IllegalArgumentException("the credentials are not usable for TLS: " + e.getMessage(), e);
        }
    }
}
