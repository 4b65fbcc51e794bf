package dev.koru.cluster;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.Services;
import dev.koru.protocol.Stamps;
import dev.koru.protocol.wire.ConfirmationResponse;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.protocol.wire.NodeHeartbeat;
import dev.koru.protocol.wire.PromotionReports;
import dev.koru.protocol.wire.ResponseChunk;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Keeps a connection to every controller replica and follows the highest stamp, so a controller failure does not delay
 * a committed decision. Construct it on any thread; call it, and receive its events, on its event loop.
 */
public final class ControllerClient {
    private static final Duration HEARTBEAT_PERIOD = Duration.ofMillis(250);
    /** Longer than the transfer of the largest view, during which no other message arrives. */
    private static final long SILENCE_TIMEOUT_MILLIS = 10_000;

    private static final long LEADER_CONTACT_TIMEOUT_MILLIS = 3000;

    /** A longer interval between two heartbeats is a pause of this process. */
    private static final long MIN_PAUSE_MILLIS = 1000;

    /** Receives the client's events. */
    public interface Listener {
        /** Runs for each view whose stamp is higher than all earlier ones. */
        void onView(ClusterView view);

        /** Runs after {@link #onView} has delivered every decision that was committed before the request was sent. */
        default void onConfirmation(ConfirmationResponse confirmation) {}

        /** Runs when a replica first answers a heartbeat as the leader. Not a basis for fencing. */
        default void onNewLeader() {}

        /** Runs for every message from any replica. */
        default void onContact() {}

        /** Runs, on a gateway only, each time that a replica sends an order that it has not settled. */
        default void onOrder(RevertOrder order) {}

        /** Runs, on a gateway only, when the leader no longer needs {@code reports}. */
        default void onSavedPromotions(PromotionReports reports) {}

        /** Runs, on a gateway only, when the leader no longer needs a batch of holds. */
        default void onSavedHolds(long batchId) {}

        default NodeHeartbeat createHeartbeat() {
            return NodeHeartbeat.getDefaultInstance();
        }
    }

    private final NodeContext context;
    private final EventLoop eventLoop;
    private final Listener listener;
    private final Map<String, Replica> replicas = new TreeMap<>();
    private ClusterView view;
    private long leaderContactDeadlineMillis = Long.MIN_VALUE;
    private long lastMaintenanceMillis = Long.MAX_VALUE;
    /** Until then, only a pause has made the leader seem unreachable. Outdated replicas would act on such a report. */
    private long pauseGraceEndMillis = Long.MIN_VALUE;

    public ControllerClient(NodeContext context, EventLoop eventLoop, Listener listener) {
        this(context, eventLoop, listener, ClusterView.EMPTY);
    }

    /** Creates a client that delivers only the views that are newer than {@code initialView}. */
    public ControllerClient(NodeContext context, EventLoop eventLoop, Listener listener, ClusterView initialView) {
        this.view = initialView;
        this.context = context;
        this.eventLoop = eventLoop;
        this.listener = listener;
    }

    /** Starts connecting. Any thread may call it. */
    public void start() {
        eventLoop.execute(this::maintainConnections);
        eventLoop.scheduleRepeating(HEARTBEAT_PERIOD, this::maintainConnections);
    }

    /** Sends {@code request} to every replica whose connection is writable. Callers repeat what must arrive. */
    public void broadcast(ControllerRequest request) {
        listWritableConnections().forEach(connection -> connection.send(request));
    }

    /** Returns the connections to replicas that can take another message. A closed one is never reused. */
    public List<Connection<ControllerRequest>> listWritableConnections() {
        return replicas.values().stream()
                .map(replica -> replica.connection)
                .filter(Connection::isWritable)
                .toList();
    }

    /** Like {@link #listWritableConnections}, without the replicas whose gates have a backlog of the partitions' updates. */
    public List<Connection<ControllerRequest>> listCountReceivers() {
        return replicas.values().stream()
                .filter(replica -> !replica.congested && replica.connection.isWritable())
                .map(replica -> replica.connection)
                .toList();
    }

    /** Returns true if a controller leader answered a heartbeat during the last 3 s. */
    public boolean isLeaderReachable() {
        return eventLoop.getTimeMillis() < leaderContactDeadlineMillis;
    }

    private void maintainConnections() {
        long nowMillis = eventLoop.getTimeMillis();
        if (lastMaintenanceMillis < leaderContactDeadlineMillis
                && nowMillis - lastMaintenanceMillis > MIN_PAUSE_MILLIS) {
            pauseGraceEndMillis = nowMillis
                    + Math.min(LEADER_CONTACT_TIMEOUT_MILLIS, leaderContactDeadlineMillis - lastMaintenanceMillis);
        }
        lastMaintenanceMillis = nowMillis;
        List<String> names = new ArrayList<>(context.directory().getNodeNames(Topology.Node::getController));
        if (!isLeaderReachable()) {
            context.directory().findAnnouncedLeaderName().ifPresent(names::add);
        }
        replicas.forEach((name, replica) -> {
            // A rebuild can give a controller's name to another machine.
            if (eventLoop.getTimeMillis() - replica.lastMessageMillis > SILENCE_TIMEOUT_MILLIS
                    || !context.directory().findAddress(name).equals(Optional.of(replica.address))) {
                replica.connection.close();
            }
        });
        for (String name : names) {
            if (!replicas.containsKey(name)) {
                context.directory().findAddress(name).ifPresent(address -> replicas.put(name, new Replica(address)));
            }
        }
        replicas.values().forEach(Replica::sendHeartbeat);
    }

    private final class Replica implements ConnectionListener<ControllerResponse> {
        private final String name;
        private final NodeAddress address;
        private final Connection<ControllerRequest> connection;
        private ClusterView replicaView = ClusterView.EMPTY;
        private final NodeHeartbeat.Builder heartbeat = NodeHeartbeat.newBuilder()
                .setMinFeatureLevel(FeatureLevels.MIN_WRITTEN)
                .setMaxFeatureLevel(FeatureLevels.MAX_SUPPORTED);
        private long lastMessageMillis = eventLoop.getTimeMillis();
        private boolean leader;
        private boolean congested;
        private ByteString receivedChunks = ByteString.EMPTY;

        Replica(NodeAddress address) {
            this.address = address;
            name = address.name();
            connection = context.environment().getNetwork().connect(Services.CONTROLLER, address, eventLoop, this);
        }

        void sendHeartbeat() {
            if (connection.isWritable()) {
                NodeDirectory directory = context.directory();
                directory
                        .findNode(context.nodeName())
                        .filter(node -> !directory.getTopology().getNodesList().contains(node))
                        .ifPresentOrElse(heartbeat::setUnlistedNode, heartbeat::clearUnlistedNode);
                context.environment()
                        .getClockId()
                        .ifPresent(id -> heartbeat.setClockId(id).setClockMillis(eventLoop.getTimeMillis()));
                connection.send(ControllerRequest.newBuilder()
                        .setHeartbeat(heartbeat
                                .clearUnlistedRobots()
                                .mergeFrom(listener.createHeartbeat())
                                .setViewStamp(view.stamp())
                                .setLeaderReachable(
                                        isLeaderReachable() || eventLoop.getTimeMillis() < pauseGraceEndMillis)
                                .setOmitsReceiver(view.topology().getNodesList().stream()
                                        .noneMatch(node -> node.getController()
                                                && node.getName().equals(name)))
                                .setDiskProblem(context.diskHealth().getProblem()))
                        .build());
            }
        }

        @Override
        public void onOpen() {
            sendHeartbeat();
        }

        @Override
        public void onMessage(ControllerResponse response) {
            lastMessageMillis = eventLoop.getTimeMillis();
            listener.onContact();
            if (response.hasChunk()) {
                addChunk(response.getChunk());
                return;
            }
            if (response.hasHeartbeat()) {
                heartbeat.setEchoedTimeMillis(response.getHeartbeat().getTimeMillis());
                congested = response.getHeartbeat().getCongested();
            }
            if (response.hasViewUpdate()) {
                replicaView = replicaView.applyUpdate(response.getViewUpdate()).shareSections(view);
                if (!Stamps.isOlder(replicaView.stamp(), view.stamp())) {
                    context.directory().update(replicaView.stamp(), replicaView.topology());
                }
                context.trust().acceptSettings(replicaView.settings());
                adoptView(replicaView);
            } else if (response.hasStoredView()) {
                // The replica's disk may be old, so the directory keeps its topology.
                adoptView(
                        ClusterView.EMPTY.applyUpdate(response.getStoredView()).shareSections(view));
            } else if (response.hasRevertOrder()) {
                listener.onOrder(response.getRevertOrder());
            } else if (response.hasSavedPromotionReports()) {
                listener.onSavedPromotions(response.getSavedPromotionReports());
            } else if (response.hasSavedHoldBatchId()) {
                listener.onSavedHolds(response.getSavedHoldBatchId());
            }
            // The survivors of a generation that a forced recovery replaced may still form a majority of their own.
            if (replicaView.stamp().getGeneration() < Math.max(1, view.stamp().getGeneration())) {
                return;
            }
            if (response.getConfirmationResponse().getConfirmed()) {
                listener.onConfirmation(response.getConfirmationResponse());
            } else if (response.hasHeartbeat()) {
                recordRole(response.getHeartbeat().getLeader());
            }
        }

        private void addChunk(ResponseChunk chunk) {
            ByteString content = receivedChunks.concat(chunk.getData());
            receivedChunks = chunk.getLast() ? ByteString.EMPTY : content;
            Optional<ClusterView> received = replicas.values().stream()
                    .map(replica -> replica.replicaView)
                    .filter(other -> chunk.hasViewStamp() && other.stamp().equals(chunk.getViewStamp()))
                    .findFirst();
            if (chunk.getLast() && received.isPresent()) {
                replicaView = received.get();
            } else if (chunk.getLast()) {
                try {
                    onMessage(ControllerResponse.parseFrom(content));
                } catch (InvalidProtocolBufferException e) {
                    throw new UncheckedIOException("the chunks from controller " + name + " are not a response", e);
                }
            }
        }

        private void recordRole(boolean nowLeader) {
            if (nowLeader) {
                leaderContactDeadlineMillis = lastMessageMillis + LEADER_CONTACT_TIMEOUT_MILLIS;
                if (!leader) {
                    listener.onNewLeader();
                }
            }
            leader = nowLeader;
        }

        private void adoptView(ClusterView candidate) {
            if (Stamps.isOlder(view.stamp(), candidate.stamp())) {
                view = candidate;
                listener.onView(view);
            }
        }

        @Override
        public void onClose(String reason) {
            replicas.remove(name);
        }
    }
}
