package dev.koru.netty;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import dev.koru.security.Identity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.security.cert.X509Certificate;
import java.util.Objects;
import java.util.function.Function;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The last handler of a channel: checks the peer's name, and converts between frames and messages. */
final class NettyConnection<I, O extends MessageLite> extends SimpleChannelInboundHandler<ByteBuf>
        implements Connection<O> {
    private static final Logger LOG = LoggerFactory.getLogger(NettyConnection.class);

    private final EventLoop eventLoop;
    private final Parser<I> parser;
    private final String expectedPeerName;
    private final Function<Connection<O>, ConnectionListener<I>> listenerFactory;
    private @Nullable ConnectionListener<I> listener;
    private @Nullable ChannelHandlerContext channelContext;
    private String peerName = "";
    private boolean open;
    private boolean closed;
    private boolean flushScheduled;

    NettyConnection(
            EventLoop eventLoop,
            Parser<I> parser,
            String expectedPeerName,
            Function<Connection<O>, ConnectionListener<I>> listenerFactory) {
        super(ByteBuf.class);
        this.eventLoop = eventLoop;
        this.parser = parser;
        this.expectedPeerName = expectedPeerName;
        this.listenerFactory = listenerFactory;
    }

    static <I, O extends MessageLite> NettyConnection<I, O> createOutgoing(
            EventLoop eventLoop, Parser<I> parser, String expectedPeerName, ConnectionListener<I> listener) {
        NettyConnection<I, O> connection =
                new NettyConnection<>(eventLoop, parser, expectedPeerName, opened -> listener);
        connection.listener = listener;
        return connection;
    }

    @Override
    public void send(O message) {
        ChannelHandlerContext context = channelContext;
        if (!open || context == null) {
            return;
        }
        context.write(encodeFrame(context, message), context.voidPromise());
        if (!flushScheduled) {
            flushScheduled = true;
            eventLoop.execute(() -> {
                flushScheduled = false;
                context.flush();
            });
        }
    }

    @Override
    public void sendAndFlush(O message) {
        ChannelHandlerContext context = channelContext;
        if (open && context != null) {
            context.writeAndFlush(encodeFrame(context, message), context.voidPromise());
        }
    }

    private static ByteBuf encodeFrame(ChannelHandlerContext context, MessageLite message) {
        int size = message.getSerializedSize();
        ByteBuf frame = context.alloc().directBuffer(Integer.BYTES + size).writeInt(size);
        try {
            message.writeTo(CodedOutputStream.newInstance(frame.nioBuffer(Integer.BYTES, size)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return frame.writerIndex(Integer.BYTES + size);
    }

    @Override
    public boolean isOpen() {
        return open;
    }

    @Override
    public boolean isWritable() {
        return open && channelContext != null && channelContext.channel().isWritable();
    }

    @Override
    public boolean hasUnacknowledgedData() {
        return open
                && channelContext != null
                && channelContext.channel() instanceof EpollSocketChannel socket
                && socket.isOpen()
                && socket.tcpInfo().unacked() > 0;
    }

    @Override
    public void close() {
        closeWithReason("closed locally");
    }

    @Override
    public String getPeerName() {
        return peerName;
    }

    @Override
    public EventLoop getEventLoop() {
        return eventLoop;
    }

    void closeWithReason(String reason) {
        if (closed) {
            return;
        }
        closed = true;
        open = false;
        if (channelContext != null) {
            channelContext.flush().close();
        }
        ConnectionListener<I> closedListener = listener;
        if (closedListener != null) {
            eventLoop.execute(() -> closedListener.onClose(reason));
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext context) {
        channelContext = context;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) throws SSLException {
        if (!(event instanceof SslHandshakeCompletionEvent handshake) || closed) {
            return;
        }
        if (!handshake.isSuccess()) {
            closeWithReason("TLS handshake failed: "
                    + Objects.requireNonNullElse(handshake.cause().getCause(), handshake.cause()));
            return;
        }
        SslHandler tls = context.pipeline().get(SslHandler.class);
        peerName = Identity.getSubjectName(
                (X509Certificate) tls.engine().getSession().getPeerCertificates()[0]);
        if (!expectedPeerName.isEmpty() && !expectedPeerName.equals(peerName)) {
            closeWithReason("the peer is " + peerName + ", expected " + expectedPeerName);
        } else {
            open = true;
            listener = listenerFactory.apply(this);
            listener.onOpen();
        }
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object frame) throws Exception {
        if (frame instanceof ByteString bytes) {
            // The message's fields of bytes then share the frame's array.
            CodedInputStream input = bytes.newCodedInput();
            input.enableAliasing(true);
            deliverMessage(parser.parseFrom(input));
        } else {
            super.channelRead(context, frame);
        }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) throws InvalidProtocolBufferException {
        if (open) {
            deliverMessage(parser.parseFrom(frame.nioBuffer()));
        }
    }

    private void deliverMessage(I message) {
        if (!open || listener == null) {
            return;
        }
        try {
            listener.onMessage(message);
        } catch (RuntimeException e) {
            LOG.error("Closing the connection to {} after a failure to process its message", peerName, e);
            closeWithReason(e.toString());
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        eventLoop.execute(() -> {
            if (isWritable() && listener != null) {
                listener.onWritable();
            }
        });
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        closeWithReason("closed by the peer");
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        boolean refused = cause.toString().matches("(?is).*alert.*certificate.*");
        closeWithReason(
                refused
                        ? "the peer refuses this side's certificate, which has expired, or is of another cluster or a retired root"
                        : cause.toString());
    }
}
