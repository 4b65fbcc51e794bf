package dev.koru.netty;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Lets a gateway's next answer carry TCP's acknowledgement. Once a frame has had no answer, Linux acknowledges the next one
 * at once, in a packet of its own. Clearing {@code TCP_QUICKACK} undoes that.
 */
final class DelayedAckKeeper extends ChannelDuplexHandler {
    /** Longer than the kernel's longest delay, whose expiry sets the option. */
    private static final long DELAY_MILLIS = 250;

    /** One timer per event loop serves all connections, because one per frame costs more than the system call. */
    private static final FastThreadLocal<Batches> BATCHES = new FastThreadLocal<>() {
        @Override
        protected Batches initialValue() {
            return new Batches();
        }
    };

    private static final long BATCH_MILLIS = 50;

    /** The connections that have had an unanswered frame during the current {@link #BATCH_MILLIS}. */
    private static final class Batches {
        private List<DelayedAckKeeper> keepers = List.of();
        private long endNanos = System.nanoTime();

        void addKeeper(DelayedAckKeeper keeper, EventExecutor executor) {
            long nowNanos = System.nanoTime();
            if (nowNanos - endNanos >= 0) {
                List<DelayedAckKeeper> batch = new ArrayList<>();
                keepers = batch;
                endNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(BATCH_MILLIS);
                executor.schedule(
                        () -> batch.forEach(DelayedAckKeeper::delayAcknowledgements),
                        BATCH_MILLIS + DELAY_MILLIS,
                        TimeUnit.MILLISECONDS);
            }
            keepers.add(keeper);
        }
    }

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
            BATCHES.get().addKeeper(this, context.executor());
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
