package dev.koru.gateway;

import dev.koru.cluster.ClusterView;
import dev.koru.cluster.ControllerClient;
import dev.koru.cluster.NodeContext;
import dev.koru.gateway.migration.OrderMigration;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.ConfirmationResponse;
import dev.koru.protocol.wire.NodeHeartbeat;
import dev.koru.protocol.wire.PromotionReports;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The gateway role. Shards own the robots' connections, one thread forwards reports to the partitions, and one thread
 * follows the controllers, so a decision never queues behind reports.
 */
public final class Gateway {
    private static final Duration SHARD_BATCH_DELAY = Duration.ofMillis(15);

    /** With the double period, this keeps the number of frames that one wake-up serves. See journal/summary-period.md. */
    private static final Duration DOUBLE_SHARD_BATCH_DELAY = SHARD_BATCH_DELAY.multipliedBy(2);

    private final NodeContext context;
    private final List<Shard> shards = new ArrayList<>();
    private final ControllerClient controllers;
    private final QuorumConfirmer confirmer;
    private final IsolationDetector isolation = new IsolationDetector();
    private final EventLoop controlLoop;
    private final ViewKeeper keeper;
    private final OrderRelay relay;
    private final OrderMigration migration;
    private final ModelCache modelCache;
    private final GatewayServices services;
    private volatile boolean hasView;
    private volatile Duration shardBatchDelay = SHARD_BATCH_DELAY;

    private Gateway(NodeContext context, MeterRegistry registry, int shardCount) throws IOException {
        this.context = context;
        Environment environment = context.environment();
        controlLoop = environment.createEventLoop("gateway-control");
        SessionRegistry sessions = new SessionRegistry();
        keeper = new ViewKeeper(environment, controlLoop, this::publishView);
        controllers = new ControllerClient(
                context, controlLoop, new ControllerListener(), keeper.getView().getClusterView());
        confirmer = new QuorumConfirmer(controlLoop, controllers::broadcast);
        relay = new OrderRelay(context, controlLoop, keeper, sessions, controllers::broadcast);
        migration = new OrderMigration(context);
        modelCache = new ModelCache(context);
        EventLoop forwardLoop = environment.createEventLoop("gateway-forward");
        long bootId = environment.createRandom().nextLong();
        PartitionLinks partitions =
                new PartitionLinks(partitionId -> new PartitionLink(context, forwardLoop, partitionId, bootId));
        services = new GatewayServices(
                context.nodeName(),
                environment.getNetwork(),
                confirmer,
                relay,
                new GatewayHealth(confirmer, isolation, partitions),
                partitions,
                new CounterLink(context, shards),
                new SiteRateLimiter(),
                sessions,
                new GatewayMetrics(registry, sessions));
        for (int index = 0; index < shardCount; index++) {
            shards.add(new Shard(
                    environment.createBatchingEventLoop("gateway-shard", () -> shardBatchDelay), services, shardCount));
        }
    }

    /** Starts the role with {@code shardCount} threads for robot connections. */
    public static Gateway start(NodeContext context, MeterRegistry registry, int shardCount) throws IOException {
        Gateway gateway = new Gateway(context, registry, shardCount);
        gateway.startServices();
        return gateway;
    }

    /** Returns true if the controllers recently confirmed a majority. Thread-safe. */
    public boolean isReady() {
        return confirmer.hasMajority();
    }

    /** Returns true if the gateway has a view, and can therefore admit robots and deliver reverts. Thread-safe. */
    public boolean canRevert() {
        return hasView;
    }

    private void startServices() {
        RevertOrders.loadClasses();
        publishView(keeper.getView());
        controllers.start();
        confirmer.start();
        relay.start();
        services.counters().start();
        isolation.start(
                controlLoop, () -> shards.forEach(shard -> shard.getEventLoop().execute(shard::scanSessions)));
        new SuspendService(context, keeper, relay, services.sessions()).listen(controlLoop);
        modelCache.start();

        List<EventLoop> eventLoops = shards.stream().map(Shard::getEventLoop).toList();
        context.environment()
                .getNetwork()
                .listen(
                        Services.ROBOT,
                        eventLoops,
                        connection -> new RobotConnection(
                                connection, shards.get(eventLoops.indexOf(connection.getEventLoop()))));
    }

    private void publishView(FleetView published) {
        hasView = published.getGeneration() != 0;
        shardBatchDelay = published.permitsDoublePeriod() ? DOUBLE_SHARD_BATCH_DELAY : SHARD_BATCH_DELAY;
        services.counters().applyView(published);
        services.partitions()
                .applyTopology(
                        context.directory().getTopology(), published.getGeneration(), published.permitsDoublePeriod());
        shards.forEach(shard -> shard.getEventLoop().executeUrgently(() -> shard.applyView(published)));
        modelCache.applyView(published);
        confirmer.applyView(published);
    }

    private final class ControllerListener implements ControllerClient.Listener {
        @Override
        public void onView(ClusterView clusterView) {
            migration.convertOrders(clusterView, relay::acceptOrder);
            keeper.applyView(clusterView);
        }

        @Override
        public void onContact() {
            isolation.recordMessage();
        }

        @Override
        public void onOrder(RevertOrder order) {
            relay.acceptOrder(order);
        }

        @Override
        public void onSavedPromotions(PromotionReports reports) {
            relay.getPromotions().removeReports(reports);
        }

        @Override
        public void onSavedHolds(long batchId) {
            relay.getHolds().onBatchSaved(batchId);
        }

        @Override
        public void onConfirmation(ConfirmationResponse confirmation) {
            services.health()
                    .recordUnavailablePartitions(
                            confirmation.getUnavailablePartitionIdsList(), controlLoop.getTimeMillis());
            confirmer.recordConfirmation();
            shards.forEach(shard -> shard.getEventLoop().execute(() -> shard.applyConfirmation(confirmation)));
        }

        @Override
        public void onNewLeader() {
            confirmer.recordElection();
        }

        @Override
        public NodeHeartbeat createHeartbeat() {
            return services.sessions()
                    .getUnlistedRobots()
                    .describeRobots(NodeHeartbeat.newBuilder(), keeper.getView(), controlLoop.getTimeMillis())
                    .setConnectedRobotCount(services.sessions().getActiveCount())
                    .build();
        }
    }
}
