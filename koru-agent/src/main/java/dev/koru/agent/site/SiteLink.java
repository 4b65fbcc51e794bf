package dev.koru.agent.site;

import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.HoldLimits;
import dev.koru.protocol.Services;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricReading;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.SiteHolds;
import dev.koru.protocol.wire.SiteReport;
import dev.koru.protocol.wire.SiteReport.HoldOutcome;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import dev.koru.security.SiteKey;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A robot's connection to one site node. It copies the robot's events, and places the node's holds. The node can do nothing else to
 * the robot, and the robot works as before without it. Confined to the agent's event loop.
 */
final class SiteLink implements ConnectionListener<SiteHolds> {
    /** Both sides send a message at least this often. */
    static final long HEARTBEAT_MILLIS = 2000;

    /** Either side closes a connection that has been silent for this long. */
    static final long TIMEOUT_MILLIS = 7000;

    private static final Logger LOG = LoggerFactory.getLogger(SiteLink.class);
    private static final long MIN_SEND_INTERVAL_MILLIS = 250;
    private static final long RETRY_MILLIS = 2000;

    private final EventLoop eventLoop;
    private final Network network;
    private final SiteLinks.Robot robot;
    private final ClusterAddresses.Address address;
    private final DeadlineTimer sendTimer;

    /** Closes a silent connection, or opens the next one. */
    private final DeadlineTimer connectionTimer;

    private final Set<String> eventNames = new TreeSet<>();
    private @Nullable Connection<SiteReport> connection;
    private List<Long> modelIds = List.of();
    private List<Hold> authenticHolds = List.of();
    private List<HoldOutcome> outcomes = List.of();
    private boolean working;
    private boolean closed;
    private long reportMillis;
    private long sendMillis;

    SiteLink(EventLoop eventLoop, Network network, SiteLinks.Robot robot, ClusterAddresses.Address address) {
        this.eventLoop = eventLoop;
        this.network = network;
        this.robot = robot;
        this.address = address;
        sendTimer = new DeadlineTimer(eventLoop, this::sendReport);
        connectionTimer = new DeadlineTimer(eventLoop, this::onConnectionTimeout);
        connectionTimer.setDelay(0);
    }

    ClusterAddresses.Address getAddress() {
        return address;
    }

    void close() {
        closed = true;
        connectionTimer.cancel();
        if (connection != null) {
            connection.close();
        }
    }

    void addReport(HealthReport report, long endMillis, List<Long> reportModelIds) {
        if (connection == null
                || !connection.isOpen()
                || eventLoop.getTimeMillis() - endMillis > RobotLimits.LATE_AGE_MILLIS) {
            return;
        }
        boolean switched = !reportModelIds.equals(modelIds);
        if (switched && !eventNames.isEmpty()) {
            sendReport();
        }
        boolean changed = switched || working != report.working();
        modelIds = reportModelIds;
        working = report.working();
        reportMillis = eventLoop.getTimeMillis();
        addEvents(BuiltInMetrics.TAKEOVER, report.takeoverCount());
        addEvents(BuiltInMetrics.STUCK, report.stuckCount());
        addEvents(BuiltInMetrics.SAFETY_STOP, report.safetyStopCount());
        addEvents(BuiltInMetrics.PICK_FAILURE, report.pickFailureCount());
        for (MetricReading reading : report.readings()) {
            if (reading.isCounter() && reading.value() > 0 && eventNames.size() < MetricNames.MAX_COUNT) {
                eventNames.add(reading.name());
            }
        }
        if (changed || !eventNames.isEmpty()) {
            sendTimer.setDeadline(sendMillis + MIN_SEND_INTERVAL_MILLIS);
        }
    }

    @Override
    public void onOpen() {
        sendReport();
    }

    @Override
    public void onMessage(SiteHolds message) {
        if (closed) {
            return;
        }
        connectionTimer.setDelay(TIMEOUT_MILLIS);
        List<Hold> holds =
                message.getHoldsList().stream().limit(HoldLimits.MAX_HOLD_COUNT).toList();
        authenticHolds = holds.stream()
                .filter(hold -> authenticHolds.contains(hold) || SiteKey.isAuthentic(hold, address.getKeyDigest()))
                .toList();
        List<HoldOutcome> previous = outcomes;
        outcomes = holds.stream()
                .map(hold -> HoldOutcome.newBuilder()
                        .setHoldId(hold.getHoldId())
                        .setKind(placeHold(hold))
                        .build())
                .toList();
        if (!outcomes.equals(previous)) {
            sendTimer.setDeadline(sendMillis + MIN_SEND_INTERVAL_MILLIS);
        }
    }

    @Override
    public void onClose(String reason) {
        LOG.debug("The connection to site node {} has ended: {}", address.getName(), reason);
        connection = null;
        eventNames.clear();
        outcomes = List.of();
        sendTimer.cancel();
        if (!closed) {
            connectionTimer.setDelay(RETRY_MILLIS);
        }
    }

    /** A hold without a digest would follow the robot from model to model, and one of another source would misname its origin. */
    private HoldOutcome.Kind placeHold(Hold hold) {
        if (!authenticHolds.contains(hold)
                || !robot.isOwnSite(hold)
                || (hold.getSource() != Hold.Source.SOURCE_SITE_COMMAND
                        && hold.getSource() != Hold.Source.SOURCE_SITE_DETECTOR)) {
            return HoldOutcome.Kind.KIND_REJECTED;
        }
        try {
            return switch (robot.placeHold(HoldLimits.validateHold(hold)).outcome()) {
                case HELD -> HoldOutcome.Kind.KIND_HELD;
                case ALERT_ONLY -> HoldOutcome.Kind.KIND_ALERT_ONLY;
                case RELEASED -> HoldOutcome.Kind.KIND_RELEASED;
                case NOT_ASSIGNED -> HoldOutcome.Kind.KIND_NOT_ASSIGNED;
            };
        } catch (IllegalArgumentException malformed) {
            return HoldOutcome.Kind.KIND_REJECTED;
        }
    }

    private void addEvents(int metricId, int count) {
        if (count > 0) {
            eventNames.add(BuiltInMetrics.ALL.get(metricId).getName());
        }
    }

    private void sendReport() {
        sendMillis = eventLoop.getTimeMillis();
        sendTimer.setDelay(HEARTBEAT_MILLIS);
        if (sendMillis - reportMillis > RobotLimits.LATE_AGE_MILLIS) {
            modelIds = List.of();
        }
        if (connection != null && connection.isWritable()) {
            connection.send(SiteReport.newBuilder()
                    .setOffline(robot.isOffline())
                    .addAllModelIds(modelIds)
                    .setWorking(working)
                    .addAllEventNames(eventNames)
                    .addAllRunningModels(robot.listRunningModels())
                    .addAllOutcomes(outcomes)
                    .build());
        }
        eventNames.clear();
    }

    private void onConnectionTimeout() {
        if (connection == null) {
            connection = network.connect(
                    Services.SITE,
                    new NodeAddress(address.getName(), address.getHost(), address.getBasePort()),
                    eventLoop,
                    this);
            connectionTimer.setDelay(TIMEOUT_MILLIS);
        } else {
            connection.close();
        }
    }
}
