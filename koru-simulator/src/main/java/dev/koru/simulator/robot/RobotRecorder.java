package dev.koru.simulator.robot;

import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.Directive;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.Grant;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.RobotMessage;
import dev.koru.protocol.wire.Summary;
import dev.koru.simulator.wire.ReceivedDirective;
import dev.koru.simulator.wire.ReceivedGrant;
import dev.koru.simulator.wire.ReceivedOrder;
import dev.koru.simulator.wire.RobotEvent;
import dev.koru.simulator.wire.RobotHistory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Builds a robot's history from its messages and model switches, without reading any state of the agent. */
final class RobotRecorder {
    private static final long MIN_RECORDED_CONTACT_LOSS_MILLIS = 10_000;
    /** Beyond this many unanswered messages of one kind, the oldest send time is forgotten. */
    private static final int MAX_SEND_TIMES = 512;

    /** In a recorded order, stands for the cohorts in which the robot never was. */
    private static final int OTHER_COHORT_ID = -1;

    private record SendTime(long key, long timeMillis) {}

    private final LongSupplier clock;
    private final RobotHost host;
    private final RobotHistory.Builder history;
    private final ReportRecorder reports;
    private final Deque<SendTime> grantNonces = new ArrayDeque<>(1);
    private final Deque<SendTime> leaseNonces = new ArrayDeque<>(2);
    private final Deque<SendTime> summaries = new ArrayDeque<>(2);
    private final Map<Integer, Integer> cohortIdsByStableId = new HashMap<>(2);
    private @Nullable ReceivedDirective lastDirective;
    private List<Long> lastOrderIds = List.of();
    private long lastRequestedModelId;
    private long lastContactMillis;
    private long lastSummarySequence;
    private long bootId;
    private boolean linkUp = true;

    RobotRecorder(String robotName, long installedModelId, LongSupplier clock, RobotHost host) {
        this.clock = clock;
        this.host = host;
        history = RobotHistory.newBuilder().setRobotName(robotName).setInstalledModelId(installedModelId);
        reports = new ReportRecorder(host);
        lastContactMillis = clock.getAsLong();
    }

    synchronized RobotHistory getHistory() {
        RobotHistory.Builder result = history.clone().setReports(reports.getCounts());
        for (int index = 0; index < result.getEventsCount(); index++) {
            RobotEvent event = result.getEvents(index);
            if (event.getOrder().getCohortIdsCount() > 0) {
                result.setEvents(index, event.toBuilder().setOrder(resolveCohortIds(event.getOrder())));
            }
        }
        return result.addEvents(RobotEvent.newBuilder()
                        .setTimeMillis(clock.getAsLong())
                        .setContactLostSinceMillis(lastContactMillis))
                .build();
    }

    boolean isCanary() {
        return lastDirective != null && lastDirective.getCandidateModelId() != 0;
    }

    void recordAgentRunning(boolean running) {
        addEvent(RobotEvent.newBuilder().setAgentRunning(running));
        if (!running) {
            reports.recordCrash();
            lastDirective = null;
            lastOrderIds = List.of();
            lastSummarySequence = 0;
            leaseNonces.clear();
            summaries.clear();
        }
    }

    void recordLinkUp(boolean up) {
        addEvent(RobotEvent.newBuilder().setLinkUp(up));
        linkUp = up;
        summaries.clear();
    }

    void recordControlProcessCrash() {
        addEvent(RobotEvent.newBuilder().setControlProcessCrashed(true));
    }

    void recordSwitchStarted(long modelId) {
        addEvent(RobotEvent.newBuilder().setSwitchStartedModelId(modelId));
    }

    void recordSwitchCompleted(long modelId) {
        addEvent(RobotEvent.newBuilder().setSwitchCompletedModelId(modelId));
        host.onModelRunning(modelId);
    }

    void recordDiskFaulty(boolean faulty) {
        reports.setDiskFaulty(faulty);
    }

    void recordProduced(int reportCount) {
        reports.recordProduced(reportCount, clock.getAsLong());
    }

    void recordDial() {
        if (linkUp) {
            host.onGatewayDialed();
        }
    }

    void recordConnectionLoss() {
        if (linkUp) {
            host.onConnectionLost();
        }
    }

    void recordSent(RobotMessage message) {
        if (message.hasHello()) {
            bootId = message.getHello().getBootId();
        } else if (message.hasFrame()) {
            recordFrame(message.getFrame());
        } else if (message.hasGrantRequest()) {
            addSendTime(grantNonces, message.getGrantRequest().getNonce());
            long modelId = ModelDigests.toModelId(message.getGrantRequest().getDigest());
            if (modelId != lastRequestedModelId) {
                lastRequestedModelId = modelId;
                addEvent(RobotEvent.newBuilder().setGrantRequestedModelId(modelId));
            }
        }
    }

    void recordReceived(GatewayMessage message, boolean firstOnConnection, String gatewayName, boolean standby) {
        if (firstOnConnection && !message.getDirectiveUpdate().hasDirective() && !message.hasRejection()) {
            addEvent(RobotEvent.newBuilder()
                    .setUnexpectedFirstMessage(message.getBodyCase().name()));
        }
        if (message.hasAcknowledgement()) {
            recordAcknowledgement(message.getAcknowledgement());
        } else if (message.hasGrant()) {
            recordGrant(message.getGrant());
        } else if (message.hasDirectiveUpdate()) {
            RobotEvent delivery = RobotEvent.newBuilder()
                    .setGatewayName(gatewayName)
                    .setStandby(standby)
                    .build();
            if (message.getDirectiveUpdate().hasDirective()) {
                recordDirective(summarizeDirective(message.getDirectiveUpdate().getDirective()), delivery);
            }
            recordOrders(message.getDirectiveUpdate().getRevertOrdersList(), delivery);
        }
    }

    private void recordDirective(ReceivedDirective directive, RobotEvent delivery) {
        if (!Objects.equals(directive, lastDirective)) {
            lastDirective = directive;
            lastRequestedModelId = 0;
            addEvent(delivery.toBuilder().setDirective(directive));
        }
    }

    private void recordOrders(List<RevertOrder> orders, RobotEvent delivery) {
        for (RevertOrder order : orders) {
            if (!lastOrderIds.contains(order.getOrderId())) {
                addEvent(delivery.toBuilder()
                        .setOrder(ReceivedOrder.newBuilder()
                                .setModelId(ModelDigests.toModelId(order.getDigest()))
                                .setRolloutId(order.getRolloutId())
                                .addAllCohortIds(order.getStableCohortIdsList())
                                .setIssueEpochMillis(order.getIssueEpochMillis())
                                .setIdempotencyKey(order.getIdempotencyKey())));
            }
        }
        lastOrderIds = orders.stream().map(RevertOrder::getOrderId).toList();
    }

    private void recordFrame(ReportFrame frame) {
        addSendTime(leaseNonces, frame.getLeaseNonce());
        if (frame.hasStatus()) {
            recordStatus();
        }
        frame.getBlocksList().forEach(block -> reports.recordSent(block, bootId, clock.getAsLong()));
        for (Summary summary : frame.getSummariesList()) {
            if (summary.getSequence() > lastSummarySequence) {
                lastSummarySequence = summary.getSequence();
                if (linkUp) {
                    addSendTime(summaries, summary.getSequence());
                }
            }
        }
    }

    private synchronized void recordStatus() {
        history.addStatusMillis(clock.getAsLong());
    }

    private void recordAcknowledgement(Acknowledgement acknowledgement) {
        acknowledgement.getRangesList().forEach(range -> reports.recordAcknowledged(range, clock.getAsLong()));
        while (!summaries.isEmpty() && summaries.getFirst().key() <= acknowledgement.getSummarySequence()) {
            SendTime sent = summaries.removeFirst();
            int distance = (int) Math.min(
                    acknowledgement.getSummarySequence() - sent.key(), acknowledgement.getEarlierDelaysMillisCount());
            int delayMillis = distance == 0
                    ? acknowledgement.getDelayMillis()
                    : acknowledgement.getEarlierDelaysMillis(distance - 1);
            host.onSummaryAcknowledged(clock.getAsLong() - delayMillis - sent.timeMillis());
        }
        while (!leaseNonces.isEmpty() && leaseNonces.getFirst().key() <= acknowledgement.getLeaseNonce()) {
            SendTime nonce = leaseNonces.removeFirst();
            if (nonce.key() == acknowledgement.getLeaseNonce()) {
                recordContact(nonce.timeMillis());
            }
        }
    }

    private void recordGrant(Grant grant) {
        ReceivedGrant.Builder received = ReceivedGrant.newBuilder()
                .setModelId(ModelDigests.toModelId(grant.getDigest()))
                .setDirective(summarizeDirective(grant.getDirective()));
        for (SendTime nonce : grantNonces) {
            if (nonce.key() == grant.getNonce()) {
                received.setNonceSentMillis(nonce.timeMillis());
                recordContact(nonce.timeMillis());
            }
        }
        addEvent(RobotEvent.newBuilder().setGrant(received));
    }

    private void recordContact(long nonceSentMillis) {
        if (clock.getAsLong() - lastContactMillis > MIN_RECORDED_CONTACT_LOSS_MILLIS) {
            addEvent(RobotEvent.newBuilder().setContactLostSinceMillis(lastContactMillis));
        }
        lastContactMillis = Math.max(lastContactMillis, nonceSentMillis);
    }

    private void addSendTime(Deque<SendTime> sendTimes, long key) {
        if (sendTimes.size() == MAX_SEND_TIMES) {
            sendTimes.removeFirst();
        }
        sendTimes.addLast(new SendTime(key, clock.getAsLong()));
    }

    /** The control process records the start of a switch from its own thread. */
    private synchronized void addEvent(RobotEvent.Builder event) {
        history.addEvents(event.setTimeMillis(clock.getAsLong()));
    }

    /** Replaces the order's stable cohort ids by those of the API. */
    private ReceivedOrder resolveCohortIds(ReceivedOrder order) {
        return order.toBuilder()
                .clearCohortIds()
                .addAllCohortIds(order.getCohortIdsList().stream()
                        .map(stableId -> cohortIdsByStableId.getOrDefault(stableId, OTHER_COHORT_ID))
                        .distinct()
                        .toList())
                .build();
    }

    private ReceivedDirective summarizeDirective(Directive directive) {
        cohortIdsByStableId.put(directive.getStableCohortId(), directive.getCohortId());
        DesiredState desired = directive.getDesired();
        return ReceivedDirective.newBuilder()
                .setStamp(directive.getStamp())
                .setCohortId(directive.getCohortId())
                .setKnownGoodModelId(
                        ModelDigests.toModelId(desired.getKnownGood().getDigest()))
                .setCandidateModelId(
                        ModelDigests.toModelId(desired.getCandidate().getDigest()))
                .setRolloutId(desired.getRolloutId())
                .addAllRevokedModelIds(desired.getRevokedDigestsList().stream()
                        .map(ModelDigests::toModelId)
                        .toList())
                .addAllFallbackModelIds(desired.getFallbacksList().stream()
                        .map(model -> ModelDigests.toModelId(model.getDigest()))
                        .toList())
                .build();
    }
}
