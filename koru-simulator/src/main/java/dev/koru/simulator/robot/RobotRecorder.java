package dev.koru.simulator.robot;

import static java.util.Objects.requireNonNull;

import dev.koru.protocol.Components;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.Grant;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RobotMessage;
import dev.koru.protocol.wire.Summary;
import dev.koru.simulator.wire.RobotEvent;
import dev.koru.simulator.wire.RobotHistory;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.LongSupplier;

/** Builds a robot's history from its messages and model switches, without reading any state of the agent. */
final class RobotRecorder {
    private static final long MIN_RECORDED_CONTACT_LOSS_MILLIS = 10_000;
    /** Beyond this many unanswered messages of one kind, the oldest send time is forgotten. */
    private static final int MAX_SEND_TIMES = 512;

    private record SendTime(long key, long timeMillis) {}

    private final LongSupplier clock;
    private final RobotHost host;
    private final String robotName;
    private final Map<String, ComponentRecorder> components = new ConcurrentSkipListMap<>();
    private final ReportRecorder reports;
    private final Deque<SendTime> grantNonces = new ArrayDeque<>(1);
    private final Deque<SendTime> leaseNonces = new ArrayDeque<>(2);
    private final Deque<SendTime> summaries = new ArrayDeque<>(2);
    private long lastContactMillis;
    private long lastSummarySequence;
    private long bootId;
    private boolean linkUp = true;

    RobotRecorder(String robotName, LongSupplier clock, RobotHost host) {
        this.clock = clock;
        this.host = host;
        this.robotName = robotName;
        reports = new ReportRecorder(host);
        lastContactMillis = clock.getAsLong();
    }

    /** Records the further events of {@code component}. Call it while no agent runs. */
    void addComponent(String component, long installedModelId) {
        ComponentRecorder recorder = new ComponentRecorder(robotName, component, installedModelId, clock);
        components.put(component, recorder);
        if (!linkUp) {
            recorder.addEvent(RobotEvent.newBuilder().setLinkUp(false));
        }
    }

    RobotHistory getHistory() {
        RobotEvent end = RobotEvent.newBuilder()
                .setTimeMillis(clock.getAsLong())
                .setContactLostSinceMillis(lastContactMillis)
                .build();
        Map<String, RobotHistory> histories = new TreeMap<>();
        components.forEach((name, recorder) ->
                histories.put(name, recorder.copyHistory().addEvents(end).build()));
        return requireNonNull(histories.remove(Components.MAIN)).toBuilder()
                .setReports(reports.getCounts())
                .putAllComponentHistories(histories)
                .build();
    }

    boolean isCanary() {
        return components.values().stream().anyMatch(ComponentRecorder::isCanary);
    }

    void recordAgentRunning(boolean running) {
        addEvent(RobotEvent.newBuilder().setAgentRunning(running));
        if (!running) {
            reports.recordCrash();
            components.values().forEach(ComponentRecorder::forgetMessages);
            lastSummarySequence = 0;
            leaseNonces.clear();
            summaries.clear();
            for (String component : components.keySet()) {
                recordSwitchStarted(component, 0);
                recordSwitchCompleted(component, 0);
            }
        }
    }

    void recordLinkUp(boolean up) {
        addEvent(RobotEvent.newBuilder().setLinkUp(up));
        linkUp = up;
        summaries.clear();
    }

    void recordControlProcessCrash(String component) {
        addEvent(component, RobotEvent.newBuilder().setControlProcessCrashed(true));
    }

    void recordSwitchStarted(String component, long modelId) {
        addEvent(component, RobotEvent.newBuilder().setSwitchStartedModelId(modelId));
    }

    void recordSwitchCompleted(String component, long modelId) {
        addEvent(component, RobotEvent.newBuilder().setSwitchCompletedModelId(modelId));
        host.onModelRunning(component, modelId);
    }

    /** See {@link ComponentRecorder#recordHold}. */
    boolean recordHold(Hold hold, long fallbackModelId) {
        return findRecorder(hold.getComponent())
                .filter(recorder -> recorder.recordHold(hold, fallbackModelId))
                .isPresent();
    }

    void recordSavedHold(Hold hold) {
        addEvent(hold.getComponent(), RobotEvent.newBuilder().setSavedHoldId(hold.getHoldId()));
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
            findRecorder(message.getGrantRequest().getComponent())
                    .ifPresent(recorder -> recorder.recordGrantRequest(modelId));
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
            DirectiveUpdate update = message.getDirectiveUpdate();
            for (ComponentRecorder recorder : components.values()) {
                if (update.hasDirective()) {
                    recorder.recordDirective(update.getDirective(), delivery);
                }
                recorder.recordOrders(update.getRevertOrdersList(), delivery);
            }
        }
    }

    private void recordFrame(ReportFrame frame) {
        addSendTime(leaseNonces, frame.getLeaseNonce());
        frame.getHoldsList().forEach(hold -> recordHold(hold, 0));
        if (frame.hasStatus()) {
            components.values().forEach(ComponentRecorder::recordStatus);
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
        OptionalLong nonceSentMillis = grantNonces.stream()
                .filter(nonce -> nonce.key() == grant.getNonce())
                .mapToLong(SendTime::timeMillis)
                .findFirst();
        nonceSentMillis.ifPresent(this::recordContact);
        components.values().forEach(recorder -> recorder.recordGrant(grant, nonceSentMillis));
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

    private Optional<ComponentRecorder> findRecorder(String component) {
        return Optional.ofNullable(components.get(component));
    }

    /** Adds an event of the whole robot. */
    private void addEvent(RobotEvent.Builder event) {
        components.values().forEach(recorder -> recorder.addEvent(event));
    }

    private void addEvent(String component, RobotEvent.Builder event) {
        findRecorder(component).ifPresent(recorder -> recorder.addEvent(event));
    }
}
