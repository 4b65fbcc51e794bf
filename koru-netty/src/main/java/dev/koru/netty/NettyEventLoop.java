package dev.koru.netty;

import dev.koru.runtime.Cancellable;
import dev.koru.runtime.EventLoop;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.channels.spi.SelectorProvider;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A Netty thread, with epoll on Linux and NIO elsewhere. */
final class NettyEventLoop implements EventLoop {
    private final EventLoopGroup group;
    private final UnaryOperator<Runnable> guard;

    private volatile @Nullable Thread thread;

    NettyEventLoop(String name, SelectStrategyFactory selectStrategy, UnaryOperator<Runnable> guard) {
        this.group = new MultiThreadIoEventLoopGroup(
                1,
                new DefaultThreadFactory(name, true),
                Epoll.isAvailable()
                        ? EpollIoHandler.newFactory(0, selectStrategy)
                        : NioIoHandler.newFactory(SelectorProvider.provider(), selectStrategy));
        this.guard = guard;
        group.execute(() -> thread = Thread.currentThread());
    }

    static Class<? extends Channel> getClientChannelType() {
        return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    static Class<? extends Channel> getServerChannelType() {
        return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
    }

    EventLoopGroup getGroup() {
        return group;
    }

    void shutDown() {
        group.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    @Override
    public void execute(Runnable task) {
        try {
            group.execute(guard.apply(task));
        } catch (RejectedExecutionException shutDown) {
            // The environment is closed, so the task has no observer.
        }
    }

    @Override
    public void executeUrgently(Runnable task) {
        execute(task);
        LockSupport.unpark(thread);
    }

    @Override
    public long getNanoTime() {
        return System.nanoTime();
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
        Future<?> future = group.schedule(guard.apply(task), delay.toNanos(), TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }

    @Override
    public Cancellable scheduleRepeating(Duration period, Runnable task) {
        Future<?> future = group.scheduleWithFixedDelay(
                guard.apply(task), period.toNanos(), period.toNanos(), TimeUnit.NANOSECONDS);
        return () -> future.cancel(false);
    }
}
