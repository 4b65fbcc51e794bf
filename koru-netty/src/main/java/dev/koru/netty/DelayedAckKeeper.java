package dev.koru.netty;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.EpollSocketChannel;
import java.util.concurrent.TimeUnit;

/**
 * Lets a gateway's next answer carry TCP's acknowledgement. Once a frame has had no answer, Linux acknowledges the next one
 * at once, in a packet of its own. Clearing {@code TCP_QUICKACK} undoes that.
 */
final class DelayedAckKeeper extends ChannelDuplexHandler {
    /** Longer than the kernel's longest delay, whose expiry sets the option. */
    private static final long DELAY_MILLIS = 250;

    private final EpollSocketChannel channel;
    private boolean answered;
    private boolean scheduled;

    DelayedAckKeeper(EpollSocketChannel channel) {
        this.channel = channel;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object frame) {
        answered = false;
        context.fireChannelRead(frame);
        if (!answered && !scheduled) {
            scheduled = true;
            context.executor().schedule(this::delayAcknowledgements, DELAY_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object frame, ChannelPromise promise) {
        answered = true;
        context.write(frame, promise);
    }

    private void delayAcknowledgements() {
        scheduled = false;
        if (channel.isActive()) {
            channel.config().setTcpQuickAck(false);
        }
    }
}
