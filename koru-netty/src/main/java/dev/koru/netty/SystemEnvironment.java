package dev.koru.netty;

import dev.koru.runtime.Disk;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.LocalDisk;
import dev.koru.runtime.ProxySettings;
import dev.koru.security.Credentials;
import dev.koru.security.RootRole;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.epoll.Epoll;
import io.netty.handler.ssl.OpenSsl;
import io.netty.util.ResourceLeakDetector;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The environment of a real process. Its threads are daemon threads. */
public final class SystemEnvironment implements Environment, AutoCloseable {
    public static final String LOOPBACK_HOST = "127.0.0.1";

    private static final Logger LOG = LoggerFactory.getLogger(SystemEnvironment.class);
    private static final int HALT_EXIT_CODE = 70;

    static {
        ResourceLeakDetector.setLevel(ResourceLeakDetector.Level.DISABLED);
    }

    private final Disk disk;
    private final TlsNetwork network;
    private final List<NettyEventLoop> eventLoops = new CopyOnWriteArrayList<>();
    private final List<ExecutorService> workers = new CopyOnWriteArrayList<>();
    private final OptionalLong clockId = readClockId();
    private volatile boolean closed;

    /** Creates the environment of a process that only opens outgoing connections. */
    public SystemEnvironment(Path dataDirectory, Credentials credentials) throws IOException {
        this(dataDirectory, credentials, LOOPBACK_HOST, 0);
    }

    public SystemEnvironment(Path dataDirectory, Credentials credentials, String bindHost, int basePort)
            throws IOException {
        this(LocalDisk.open(dataDirectory), credentials, bindHost, basePort);
    }

    public SystemEnvironment(LocalDisk disk, Credentials credentials, String bindHost, int basePort)
            throws IOException {
        this.disk = disk;
        NativeLibraries.selectDirectory(disk.getDirectory());
        this.network = new NettyNetwork(new TlsContexts(credentials, RootRole.NODE), bindHost, basePort);
    }

    /** Loads the libraries of TLS and epoll, which the first environment would otherwise do. */
    public static void loadNativeLibraries(Path dataDirectory) {
        NativeLibraries.selectDirectory(dataDirectory);
        OpenSsl.isAvailable();
        Epoll.isAvailable();
    }

    /** Creates a network for outgoing connections under another identity, on the event loops of this environment. */
    public TlsNetwork createNetwork(Credentials credentials) {
        return new NettyNetwork(new TlsContexts(credentials, RootRole.NODE), LOOPBACK_HOST, 0);
    }

    /** Like {@link #createNetwork(Credentials)}, for connections to site caches, which have robot certificates. */
    public TlsNetwork createSiteNetwork(Credentials credentials) {
        return new NettyNetwork(new TlsContexts(credentials, RootRole.ROBOT), LOOPBACK_HOST, 0);
    }

    /** Like {@link #createNetwork(Credentials)}, through the HTTP proxy that {@code proxies} selects for each address. */
    public TlsNetwork createNetwork(Credentials credentials, ProxySettings proxies) {
        return new NettyNetwork(new TlsContexts(credentials, RootRole.NODE), LOOPBACK_HOST, 0, proxies);
    }

    @Override
    public EventLoop createEventLoop(String name) {
        return addEventLoop(name, DefaultSelectStrategyFactory.INSTANCE);
    }

    @Override
    public EventLoop createBatchingEventLoop(String name, Supplier<Duration> maxDelay) {
        return addEventLoop(name, () -> new BatchingSelectStrategy(maxDelay));
    }

    private EventLoop addEventLoop(String name, SelectStrategyFactory selectStrategy) {
        NettyEventLoop eventLoop = new NettyEventLoop(name, selectStrategy, this::guardTask);
        eventLoops.add(eventLoop);
        return eventLoop;
    }

    @Override
    public Executor createWorker(String name) {
        ExecutorService worker = Executors.newSingleThreadExecutor(new DefaultThreadFactory(name, true));
        workers.add(worker);
        return task -> worker.execute(guardTask(task));
    }

    @Override
    public TlsNetwork getNetwork() {
        return network;
    }

    @Override
    public Disk getDisk() {
        return disk;
    }

    @Override
    public RandomGenerator createRandom() {
        return new SecureRandom();
    }

    @Override
    public Instant getWallTime() {
        return Instant.now();
    }

    @Override
    public OptionalLong getClockId() {
        return clockId;
    }

    @Override
    public void halt(Throwable cause) {
        if (!closed) {
            LOG.error("Halting after an unrecoverable error", cause);
            LogQueue.drainStandardError();
            Runtime.getRuntime().halt(HALT_EXIT_CODE);
        }
    }

    /** Closes all sockets and stops all threads. */
    @Override
    public void close() {
        closed = true;
        eventLoops.forEach(NettyEventLoop::shutDown);
        workers.forEach(ExecutorService::shutdown);
        try {
            for (ExecutorService worker : workers) {
                worker.awaitTermination(10, TimeUnit.SECONDS);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    /** On Linux, {@link System#nanoTime} is {@code CLOCK_MONOTONIC}, which depends on the boot and on the time namespace. */
    private static OptionalLong readClockId() throws IOException {
        Path bootIdFile = Path.of("/proc/sys/kernel/random/boot_id");
        Path offsetsFile = Path.of("/proc/self/timens_offsets");
        if (!Files.isReadable(bootIdFile)) {
            return OptionalLong.empty();
        }
        String identity =
                Files.readString(bootIdFile) + (Files.isReadable(offsetsFile) ? Files.readString(offsetsFile) : "");
        return OptionalLong.of(UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8))
                .getLeastSignificantBits());
    }

    private Runnable guardTask(Runnable task) {
        return () -> {
            try {
                task.run();
            } catch (RuntimeException | Error e) {
                halt(e);
            }
        };
    }
}
