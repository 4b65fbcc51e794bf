package dev.koru.netty;

import dev.koru.runtime.PeerKind;
import dev.koru.security.Identity;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.security.cert.X509Certificate;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fails the TLS handshake with a peer that does not speak the port's wire protocol, before any message is read. */
final class WireProtocolCheck extends ChannelInboundHandlerAdapter {
    private static final Logger LOG = LoggerFactory.getLogger(WireProtocolCheck.class);

    /** Nodes reconnect several times a second, so each is logged once. */
    private static final Set<String> REPORTED_NODE_NAMES = ConcurrentHashMap.newKeySet();

    private final PeerKind clientKind;

    WireProtocolCheck(PeerKind clientKind) {
        this.clientKind = clientKind;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws SSLException {
        SslHandler tls = context.pipeline().get(SslHandler.class);
        String expectedProtocol = TlsContexts.getWireProtocol(clientKind);
        if (!SslHandshakeCompletionEvent.SUCCESS.equals(event) || expectedProtocol.equals(tls.applicationProtocol())) {
            context.fireUserEventTriggered(event);
            return;
        }
        String peerName = Identity.getSubjectName(
                (X509Certificate) tls.engine().getSession().getPeerCertificates()[0]);
        String problem = peerName + " does not support wire protocol " + expectedProtocol;
        if (clientKind == PeerKind.NODE && REPORTED_NODE_NAMES.add(peerName)) {
            LOG.error(
                    "Refusing a node of an incompatible release: {}. Both nodes keep their data. Install this release on every server",
                    problem);
        }
        context.fireUserEventTriggered(new SslHandshakeCompletionEvent(new SSLException(problem)));
    }
}
