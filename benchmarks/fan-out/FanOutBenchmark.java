import dev.koru.security.ClusterAuthority;
import dev.koru.security.Identity;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.FixedRecvByteBufAllocator;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;

/**
 * Connects clients with their own certificates to one {@link Broker}. Each sends a frame every second, and records when an order
 * arrives. The arguments are the system, the connection count, the server's CPUs, a base port and an empty directory.
 */
public final class FanOutBenchmark {
    private static final int MAX_PENDING_HANDSHAKES = 256;
    private static final int WARM_UP_SECONDS = 10;
    private static final int CPU_WINDOW_SECONDS = 10;
    private static final int ORDER_COUNT = 3;

    /** Above all other messages of a round together. */
    private static final int MIN_ORDER_BYTES = 400;

    private final Broker broker;
    private final long[] arrivalNanos;
    private final int[] receivedBytes;
    private final Semaphore handshakePermits = new Semaphore(MAX_PENDING_HANDSHAKES);
    private final LongAdder frameCount = new LongAdder();
    private final LongAdder closedCount = new LongAdder();
    private volatile CountDownLatch pendingOrders = new CountDownLatch(0);

    private FanOutBenchmark(Broker broker, int connectionCount) {
        this.broker = broker;
        arrivalNanos = new long[connectionCount];
        receivedBytes = new int[connectionCount];
    }

    public static void main(String[] arguments) throws Exception {
        int connectionCount = Integer.parseInt(arguments[1]);
        int basePort = Integer.parseInt(arguments[3]);
        Path directory = Path.of(arguments[4]);
        ClusterAuthority authority = ClusterAuthority.create();
        Broker broker = switch (arguments[0]) {
            case "koru" -> new KoruBroker(authority, directory, arguments[2], basePort, connectionCount);
            case "nats" -> new NatsBroker(authority, directory, arguments[2], basePort);
            default -> throw new IllegalArgumentException("the system is " + arguments[0] + ", expected koru or nats");
        };
        int exitCode = 0;
        try {
            new FanOutBenchmark(broker, connectionCount).run(arguments[0], authority);
        } catch (Exception e) {
            e.printStackTrace();
            exitCode = 1;
        }
        broker.getProcess().destroyForcibly().waitFor();
        System.exit(exitCode);
    }

    static String getRobotName(int index) {
        return "robot-" + index;
    }

    private void run(String systemName, ClusterAuthority authority) throws Exception {
        TimeUnit.SECONDS.sleep(4);
        Channel publisher = connectClients(authority);
        TimeUnit.SECONDS.sleep(WARM_UP_SECONDS);
        System.err.println("Measuring process " + broker.getProcess().pid());
        long startCpuNanos = readCpuNanos();
        frameCount.reset();
        TimeUnit.SECONDS.sleep(CPU_WINDOW_SECONDS);
        StringBuilder result = new StringBuilder("%s: %d frames/s, %.1f us per frame; ms to half/99%%/last:"
                .formatted(
                        systemName,
                        frameCount.sum() / CPU_WINDOW_SECONDS,
                        (readCpuNanos() - startCpuNanos) / 1e3 / frameCount.sum()));
        for (int round = 0; round < ORDER_COUNT; round++) {
            result.append(timeOrder(publisher));
            broker.prepareOrder();
            TimeUnit.SECONDS.sleep(3);
        }
        System.out.println(result);
    }

    private Channel connectClients(ClusterAuthority authority) throws Exception {
        Bootstrap bootstrap = new Bootstrap()
                .group(new MultiThreadIoEventLoopGroup(
                        Runtime.getRuntime().availableProcessors(), EpollIoHandler.newFactory()))
                .channel(EpollSocketChannel.class)
                .option(ChannelOption.RECVBUF_ALLOCATOR, new FixedRecvByteBufAllocator(4096))
                .option(ChannelOption.SO_LINGER, 0);
        Channel channel = null;
        for (int index = 0; index < arrivalNanos.length; index++) {
            Identity identity =
                    authority.issueRobotCredentials(getRobotName(index)).identity();
            SslContext tls = SslContextBuilder.forClient()
                    .sslProvider(SslProvider.OPENSSL)
                    .protocols("TLSv1.3")
                    .keyManager(identity.privateKey(), identity.certificate())
                    .trustManager(InsecureTrustManagerFactory.INSTANCE)
                    .endpointIdentificationAlgorithm(null)
                    .applicationProtocolConfig(new ApplicationProtocolConfig(
                            ApplicationProtocolConfig.Protocol.ALPN,
                            ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
                            ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
                            "koru/1"))
                    .build();
            acquirePermits(1);
            channel = bootstrap
                    .handler(new Client(index, tls))
                    .connect("127.0.0.1", broker.getPort())
                    .channel();
        }
        acquirePermits(MAX_PENDING_HANDSHAKES);
        return channel;
    }

    private void acquirePermits(int count) throws InterruptedException {
        if (!handshakePermits.tryAcquire(count, 30, TimeUnit.SECONDS)) {
            throw new IllegalStateException("a client had no answer within 30 s");
        }
    }

    private String timeOrder(Channel publisher) throws Exception {
        Arrays.fill(arrivalNanos, 0);
        Arrays.fill(receivedBytes, 0);
        pendingOrders = new CountDownLatch(arrivalNanos.length);
        long startNanos = System.nanoTime();
        broker.sendOrder(publisher);
        if (!pendingOrders.await(10, TimeUnit.SECONDS)) {
            throw new IllegalStateException(pendingOrders.getCount() + " clients had no order within 10 s, and " + closedCount + " are closed");
        }
        long[] millis = Arrays.stream(arrivalNanos)
                .map(nanos -> (nanos - startNanos) / 1_000_000)
                .sorted()
                .toArray();
        return " %d/%d/%d".formatted(millis[millis.length / 2], millis[millis.length * 99 / 100], millis[millis.length - 1]);
    }

    private long readCpuNanos() {
        return broker.getProcess().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private final class Client extends SimpleChannelInboundHandler<ByteBuf> {
        private final int index;
        private final SslContext tls;
        private boolean encrypted;
        private boolean subscribed;
        private long sequence;

        Client(int index, SslContext tls) {
            this.index = index;
            this.tls = tls;
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            if (!broker.sendsGreeting()) {
                startTls(context);
            }
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, ByteBuf data) {
            if (!encrypted) {
                startTls(context);
            } else if (!subscribed) {
                subscribed = true;
                handshakePermits.release();
                context.executor()
                        .scheduleAtFixedRate(() -> sendFrame(context), index % 1000, 1000, TimeUnit.MILLISECONDS);
            } else if (pendingOrders.getCount() > 0 && arrivalNanos[index] == 0) {
                receivedBytes[index] += data.readableBytes();
                if (receivedBytes[index] >= MIN_ORDER_BYTES) {
                    arrivalNanos[index] = System.nanoTime();
                    pendingOrders.countDown();
                }
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            closedCount.increment();
        }

        /** The next order then fails the run. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }

        private void startTls(ChannelHandlerContext context) {
            encrypted = true;
            context.pipeline().addFirst(tls.newHandler(context.alloc()));
            context.writeAndFlush(Unpooled.wrappedBuffer(broker.createSubscription()));
        }

        private void sendFrame(ChannelHandlerContext context) {
            frameCount.increment();
            context.writeAndFlush(Unpooled.wrappedBuffer(broker.createFrame(++sequence)), context.voidPromise());
        }
    }
}
