package dev.koru.gateway;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.cluster.ClusterView;
import dev.koru.cluster.NodeContext;
import dev.koru.cluster.SuspendClient;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.MonitoredRollout;
import dev.koru.protocol.wire.SuspendOrder;
import dev.koru.protocol.wire.SuspendRequest;
import dev.koru.protocol.wire.SuspendResponse;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import dev.koru.security.Signatures;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Verifies suspend orders, and repeats them to the controllers and the other gateways until a majority has ended their
 * rollouts. Orders are also written to disk, so that they survive the restarts that restore a majority. Runs on the
 * gateway's control event loop.
 */
final class SuspendService {
    private static final Logger LOG = LoggerFactory.getLogger(SuspendService.class);
    private static final String FILE_NAME = "suspend-orders.v1";
    private static final Duration RELAY_PERIOD = Duration.ofSeconds(1);
    /** An order outlasts its rollout by this many relay periods, for gateways that are still cut off. */
    private static final int RETAINED_PERIODS = 150;

    private static final int MAX_ORDER_BYTES = 4096;

    private final NodeContext context;
    private final EventLoop eventLoop;
    private final Executor diskWorker;
    private final Consumer<ControllerRequest> controllers;
    private final QuorumConfirmer confirmer;
    private final IntSupplier robotCount;
    private final Runnable changeListener;
    private final Map<Long, SuspendOrder> orders = new TreeMap<>();
    private final Map<Long, Integer> periodsSinceEnd = new HashMap<>();
    private List<MonitoredRollout> activeRollouts = List.of();

    SuspendService(
            NodeContext context,
            EventLoop eventLoop,
            Consumer<ControllerRequest> controllers,
            QuorumConfirmer confirmer,
            IntSupplier robotCount,
            Runnable changeListener)
            throws IOException {
        this.context = context;
        this.eventLoop = eventLoop;
        this.diskWorker = context.environment().createWorker("gateway-disk");
        this.controllers = controllers;
        this.confirmer = confirmer;
        this.robotCount = robotCount;
        this.changeListener = changeListener;
        loadOrders();
    }

    void start() {
        for (var service : List.of(Services.SUSPEND, Services.SUSPEND_RELAY)) {
            context.environment()
                    .getNetwork()
                    .listen(service, List.of(eventLoop), connection -> new ConnectionListener<SuspendRequest>() {
                        @Override
                        public void onMessage(SuspendRequest request) {
                            connection.send(handleRequest(request));
                        }

                        @Override
                        public void onClose(String reason) {}
                    });
        }
        eventLoop.scheduleRepeating(RELAY_PERIOD, () -> {
            removeEndedOrders();
            relayOrders();
        });
    }

    List<SuspendOrder> getOrders() {
        return List.copyOf(orders.values());
    }

    void applyView(ClusterView view) {
        Set<Long> canaryRolloutIds = view.assignments().getStatesList().stream()
                .filter(DesiredState::hasCandidate)
                .map(DesiredState::getRolloutId)
                .collect(Collectors.toSet());
        activeRollouts = view.rollouts().getRolloutsList().stream()
                .filter(rollout -> canaryRolloutIds.contains(rollout.getRolloutId()))
                .toList();
    }

    private SuspendResponse handleRequest(SuspendRequest request) {
        SuspendResponse.Builder response = SuspendResponse.newBuilder().setConnectedRobotCount(robotCount.getAsInt());
        List<SuspendOrder> newOrders = request.getOrdersList().stream()
                .filter(order -> !orders.containsKey(order.getRolloutId()))
                .toList();
        if (!newOrders.stream().allMatch(this::isValid)) {
            response.setError("an order must be signed by this cluster's operator key and have at most "
                    + MAX_ORDER_BYTES + " bytes");
        } else if (!newOrders.isEmpty()) {
            newOrders.forEach(order -> orders.put(order.getRolloutId(), order));
            publishOrders();
            relayOrders();
        }
        for (MonitoredRollout rollout : activeRollouts) {
            response.addRollouts(SuspendResponse.Rollout.newBuilder()
                    .setRolloutId(rollout.getRolloutId())
                    .setName(rollout.getName())
                    .setSuspended(orders.containsKey(rollout.getRolloutId())));
        }
        return response.setClusterId(context.clusterId())
                .setTopology(context.directory().getTopology())
                .build();
    }

    private boolean isValid(SuspendOrder order) {
        return order.getSerializedSize() <= MAX_ORDER_BYTES
                && order.getClusterId().equals(context.clusterId())
                && Signatures.isAuthentic(order, context.trustRoots());
    }

    private void relayOrders() {
        if (orders.isEmpty()) {
            return;
        }
        orders.values()
                .forEach(order -> controllers.accept(
                        ControllerRequest.newBuilder().setSuspendOrder(order).build()));
        for (String name : context.directory()
                .getNodeNames(node -> node.getGateway() && !node.getName().equals(context.nodeName()))) {
            context.directory()
                    .findAddress(name)
                    .ifPresent(address -> SuspendClient.send(
                            context.environment().getNetwork(),
                            eventLoop,
                            Services.SUSPEND_RELAY,
                            address,
                            createRequest()));
        }
    }

    private void removeEndedOrders() {
        if (!confirmer.hasMajority()) {
            return;
        }
        for (long rolloutId : List.copyOf(orders.keySet())) {
            boolean ended = activeRollouts.stream().noneMatch(rollout -> rollout.getRolloutId() == rolloutId);
            if (ended && periodsSinceEnd.merge(rolloutId, 1, Integer::sum) > RETAINED_PERIODS) {
                periodsSinceEnd.remove(rolloutId);
                orders.remove(rolloutId);
                publishOrders();
            }
        }
    }

    private SuspendRequest createRequest() {
        return SuspendRequest.newBuilder().addAllOrders(orders.values()).build();
    }

    private void publishOrders() {
        changeListener.run();
        byte[] content = createRequest().toByteArray();
        diskWorker.execute(() -> {
            try {
                context.environment().getDisk().replaceFile(FILE_NAME, content);
            } catch (IOException e) {
                LOG.warn("Cannot write {}; the orders remain in force in memory: {}", FILE_NAME, e.toString());
            }
        });
    }

    private void loadOrders() throws IOException {
        try {
            SuspendRequest.parseFrom(
                            context.environment().getDisk().readFile(FILE_NAME).orElse(new byte[0]))
                    .getOrdersList()
                    .stream()
                    .filter(this::isValid)
                    .forEach(order -> orders.put(order.getRolloutId(), order));
        } catch (InvalidProtocolBufferException e) {
            LOG.warn("Ignoring the corrupt file {}; the other gateways repeat their orders", FILE_NAME);
        }
    }
}
