package dev.koru.netty;

import dev.koru.runtime.PeerKind;
import dev.koru.security.Credentials;
import dev.koru.security.Identity;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslHandler;
import java.security.cert.X509Certificate;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** The open channels of one network, and the TLS contexts for further ones. Thread-safe. */
final class TlsChannels {
    /** {@code clientKind} is absent on the client side. */
    private record Link(TlsContexts.Side side, @Nullable PeerKind clientKind, SslHandler handler) {}

    private final Map<Channel, Link> links = new ConcurrentHashMap<>();
    private volatile TlsContexts contexts;

    TlsChannels(TlsContexts contexts) {
        this.contexts = contexts;
    }

    /** Builds the context of a server, which would otherwise delay its first connection. */
    synchronized void prepareServer(PeerKind clientKind) {
        contexts.getServerSide(clientKind);
    }

    /** Returns the TLS handler of a new channel. {@code clientKind} is absent on the client side. */
    SslHandler addChannel(Channel channel, @Nullable PeerKind clientKind) {
        TlsContexts used = contexts;
        TlsContexts.Side side = getSide(used, clientKind);
        SslHandler handler = side.context().newHandler(channel.alloc());
        links.put(channel, new Link(side, clientKind, handler));
        channel.closeFuture().addListener(closed -> links.remove(channel));
        if (!used.equals(contexts)) {
            // A concurrent setCredentials may not have seen the channel.
            channel.eventLoop().execute(channel::close);
        }
        return handler;
    }

    /** See {@link TlsNetwork#setCredentials}. */
    synchronized void setCredentials(Credentials credentials) {
        TlsContexts next = contexts.withCredentials(credentials);
        contexts = next;
        Map<Identity, Boolean> currentIdentities = new HashMap<>();
        Predicate<Identity> isCurrent = identity -> currentIdentities.computeIfAbsent(identity, next::isCurrent);
        links.forEach((channel, link) -> {
            TlsContexts.Side side = getSide(next, link.clientKind);
            // Robots leave such a connection themselves, and not all at once.
            boolean hasReplacedIdentity = link.clientKind != PeerKind.ROBOT
                    && isCurrent.test(side.identity())
                    && !isCurrent.test(link.side.identity());
            if (hasReplacedIdentity || !isPeerTrusted(link, side.trustManager())) {
                channel.close();
            }
        });
    }

    private static TlsContexts.Side getSide(TlsContexts contexts, @Nullable PeerKind clientKind) {
        return clientKind == null ? contexts.getClientSide() : contexts.getServerSide(clientKind);
    }

    private static boolean isPeerTrusted(Link link, RootTrustManager trustManager) {
        if (trustManager.includesRoots(link.side.trustManager())) {
            return true;
        }
        try {
            return link.handler.handshakeFuture().isSuccess()
                    && trustManager.isTrusted(
                            Stream.of(link.handler.engine().getSession().getPeerCertificates())
                                    .map(X509Certificate.class::cast)
                                    .toArray(X509Certificate[]::new));
        } catch (SSLPeerUnverifiedException closedMeanwhile) {
            return false;
        }
    }
}
