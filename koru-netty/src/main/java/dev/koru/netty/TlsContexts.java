package dev.koru.netty;

import dev.koru.runtime.PeerKind;
import dev.koru.security.Certificates;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import dev.koru.security.RootRole;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.security.cert.X509Certificate;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;

/** The BoringSSL contexts of one identity. Thread-safe. */
final class TlsContexts {
    /** The version of the schemas that robots and operators use, negotiated through ALPN. */
    private static final String CLIENT_PROTOCOL = "koru/1";

    /** Nodes of the first release offer {@link #CLIENT_PROTOCOL}. Later releases differ by feature level instead. */
    private static final String NODE_PROTOCOL = "koru-node/2";

    /** One side of a connection. */
    record Side(SslContext context, Identity identity, RootTrustManager trustManager) {}

    private final Credentials credentials;
    private final RootRole serverRole;
    private final Side clientSide;
    private final Map<PeerKind, Side> serverSides = new ConcurrentHashMap<>();

    /** {@code serverRole} is the role of the root under which the servers are certified that this identity connects to. */
    TlsContexts(Credentials credentials, RootRole serverRole) {
        this.credentials = credentials;
        this.serverRole = serverRole;
        Identity identity = credentials.identity();
        // Nodes are identified by the name in their certificate, which NettyConnection checks, not by host name.
        clientSide = buildSide(
                SslContextBuilder.forClient()
                        .keyManager(new ClientKeyManager(identity, listCertificates(identity)))
                        .endpointIdentificationAlgorithm(null),
                identity,
                new RootTrustManager(credentials.trustRoots(), serverRole, PeerKind.NODE),
                List.of(CLIENT_PROTOCOL, NODE_PROTOCOL));
    }

    static String getWireProtocol(PeerKind clientKind) {
        return clientKind == PeerKind.NODE ? NODE_PROTOCOL : CLIENT_PROTOCOL;
    }

    /** Returns the same sides under {@code next}. */
    TlsContexts withCredentials(Credentials next) {
        TlsContexts contexts = new TlsContexts(next, serverRole);
        serverSides.keySet().forEach(contexts::getServerSide);
        return contexts;
    }

    /** Returns whether {@code identity} is certified by a current root. */
    boolean isCurrent(Identity identity) {
        return Stream.of(RootRole.values())
                .anyMatch(role -> Certificates.isSignedBy(
                        identity.certificate(), credentials.trustRoots().getCurrent(role)));
    }

    Side getClientSide() {
        return clientSide;
    }

    Side getServerSide(PeerKind clientKind) {
        return serverSides.computeIfAbsent(clientKind, this::createServerSide);
    }

    private Side createServerSide(PeerKind clientKind) {
        Identity identity = clientKind == PeerKind.NODE ? credentials.identity() : credentials.getCompatibleIdentity();
        return buildSide(
                SslContextBuilder.forServer(identity.privateKey(), listCertificates(identity))
                        .clientAuth(ClientAuth.REQUIRE),
                identity,
                new RootTrustManager(
                        credentials.trustRoots(), RootRole.fromPeerKind(clientKind), clientKind, selectClock(identity)),
                List.of(getWireProtocol(clientKind)));
    }

    /** A site node must accept its robots whatever its clock says, so it uses the time at which a controller last certified it. */
    private InstantSource selectClock(Identity identity) {
        return credentials.trustRoots().listTrusted(RootRole.ROBOT).stream()
                        .anyMatch(root -> Certificates.isSignedBy(identity.certificate(), root))
                ? InstantSource.fixed(identity.certificate().getNotBefore().toInstant())
                : InstantSource.system();
    }

    private X509Certificate[] listCertificates(Identity identity) {
        return Stream.concat(
                        Stream.of(identity.certificate()),
                        credentials.trustRoots().chain().listCrossCertificates(identity.certificate()).stream())
                .toArray(X509Certificate[]::new);
    }

    private static Side buildSide(
            SslContextBuilder builder, Identity identity, RootTrustManager trustManager, List<String> wireProtocols) {
        try {
            SslContext context = builder.sslProvider(OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK)
                    .protocols("TLSv1.3")
                    .option(OpenSslContextOption.GROUPS, new String[] {"X25519", "P-256"})
                    .trustManager(trustManager)
                    .applicationProtocolConfig(new ApplicationProtocolConfig(
                            ApplicationProtocolConfig.Protocol.ALPN,
                            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                            wireProtocols))
                    .build();
            return new Side(context, identity, trustManager);
        } catch (SSLException e) {
            throw new IllegalArgumentException("the credentials are not usable for TLS: " + e.getMessage(), e);
        }
    }
}
