package dev.koru.gateway;

import dev.koru.protocol.Components;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.ConfirmationResponse;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.Grant;
import dev.koru.protocol.wire.GrantRefusal;
import dev.koru.protocol.wire.GrantRequest;
import dev.koru.runtime.EventLoop;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Holds the latest grant request of each session and component of a shard until a round that began after it is confirmed. */
final class GrantIssuer {
    private static final int RETRY_DELAY_MILLIS = 1000;

    private record WaitingRequest(GrantRequest request, long ticket) {}

    private final EventLoop eventLoop;
    private final GatewayServices services;
    private final Map<RobotSession, Map<String, WaitingRequest>> requests = new LinkedHashMap<>();

    GrantIssuer(EventLoop eventLoop, GatewayServices services) {
        this.eventLoop = eventLoop;
        this.services = services;
    }

    void addRequest(RobotSession session, GrantRequest request) {
        Map<String, WaitingRequest> byComponent = requests.computeIfAbsent(session, absent -> new TreeMap<>());
        byComponent.put(
                request.getComponent(),
                new WaitingRequest(request, services.confirmer().takeTicket()));
        HealthReport.checkRange(
                "the number of components with a grant request", byComponent.size(), Components.MAX_COUNT);
        services.confirmer().requestRound();
    }

    void removeRequest(RobotSession session) {
        requests.remove(session);
    }

    void answerRequests(ConfirmationResponse confirmation, FleetView view) {
        for (var iterator = requests.entrySet().iterator(); iterator.hasNext(); ) {
            var entry = iterator.next();
            RobotSession session = entry.getKey();
            for (WaitingRequest waiting : List.copyOf(entry.getValue().values())) {
                if (waiting.ticket <= confirmation.getRequestId() && session.isOpen()) {
                    // A grant must not overtake an order.
                    session.sendOutdatedDirective();
                    session.send(createAnswer(session, waiting.request, view, confirmation));
                    entry.getValue().remove(waiting.request.getComponent());
                }
            }
            if (entry.getValue().isEmpty()) {
                iterator.remove();
            }
        }
    }

    void refuseRequests() {
        requests.forEach((session, byComponent) -> byComponent
                .values()
                .forEach(waiting ->
                        session.send(createRefusal(waiting.request, GrantRefusal.Reason.REASON_NO_MAJORITY))));
        requests.clear();
    }

    private GatewayMessage createAnswer(
            RobotSession session, GrantRequest request, FleetView view, ConfirmationResponse confirmation) {
        DesiredState desired = session.getState(view, request.getComponent()).getMasked();
        String digest = request.getDigest();
        boolean isCandidate = digest.equals(desired.getCandidate().getDigest());
        if (!isCandidate && !digest.equals(desired.getKnownGood().getDigest())) {
            return createRefusal(request, GrantRefusal.Reason.REASON_NOT_DESIRED);
        }
        if (desired.getFrozen() && !request.getRunning() && !session.isOutOfService(request.getComponent())) {
            return createRefusal(request, GrantRefusal.Reason.REASON_NOT_DESIRED);
        }
        // After an outage of the partition, its first counts may show the harm that the gate has missed.
        boolean unread = confirmation
                .getUnreadPartitionIdsList()
                .contains(view.getPartitionId(session.getPlacement().siteId()));
        if (isCandidate && (!session.isMonitored() || unread)) {
            return createRefusal(request, GrantRefusal.Reason.REASON_NOT_MONITORED);
        }
        if (!request.getRunning()
                && !tryAcquireActivation(session.getPlacement().siteId(), view)) {
            return createRefusal(request, GrantRefusal.Reason.REASON_RATE_LIMITED);
        }
        services.metrics().grants().increment();
        return GatewayMessage.newBuilder()
                .setGrant(Grant.newBuilder()
                        .setNonce(request.getNonce())
                        .setDigest(digest)
                        .setComponent(request.getComponent())
                        .setDirective(session.createDirective()))
                .build();
    }

    /** With regions, a site's robots gather on its nearest gateways, so a gateway's share of the rate follows its share of them. */
    private boolean tryAcquireActivation(int siteId, FleetView view) {
        double tokenCount = view.getGatewayCount();
        if (!view.getAddresses().getRegion(services.nodeName()).isEmpty()) {
            tokenCount = Math.min(
                    tokenCount,
                    Math.max(
                            1,
                            (double) view.getRobotCount(siteId)
                                    / Math.max(1, services.sessions().getActiveCount(siteId))));
        }
        return services.activationLimiter()
                .tryAcquire(
                        siteId,
                        tokenCount,
                        view.getClusterView().settings().getSiteActivationsPerSecond(),
                        view.getGatewayCount(),
                        eventLoop.getTimeMillis());
    }

    private static GatewayMessage createRefusal(GrantRequest request, GrantRefusal.Reason reason) {
        return GatewayMessage.newBuilder()
                .setGrantRefusal(GrantRefusal.newBuilder()
                        .setNonce(request.getNonce())
                        .setReason(reason)
                        .setRetryAfterMillis(RETRY_DELAY_MILLIS))
                .build();
    }
}
