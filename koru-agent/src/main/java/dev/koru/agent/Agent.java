package dev.koru.agent;

import dev.koru.agent.fencing.HoldResult;
import dev.koru.agent.fencing.ModelSupervisor;
import dev.koru.agent.link.GatewayLink;
import dev.koru.agent.link.GatewaySource;
import dev.koru.agent.report.FrameSender;
import dev.koru.agent.report.ReportAttributor;
import dev.koru.agent.report.ReportCollector;
import dev.koru.agent.report.ReportContext;
import dev.koru.agent.report.ReportSource;
import dev.koru.agent.report.ReportSpool;
import dev.koru.agent.storage.AgentState;
import dev.koru.agent.storage.ModelSlot;
import dev.koru.agent.storage.SpoolBlock;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.Capability;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.GrantRequest;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.Summary;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One run of a robot's agent. It has no threads and does no I/O of its own, so the daemon and the simulators run the
 * same logic. Construct and call it on its event loop.
 */
public final class Agent {
    private static final long STATUS_PERIOD_MILLIS = 5000;
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(1);

    private final EventLoop eventLoop;
    private final long bootId;
    private final GatewayLink link;
    private final ReportSpool spool;
    private final FrameSender sender;
    private final ReportCollector collector;
    private final ModelSupervisor supervisor;
    private final ReportAttributor attributor;
    private LongConsumer saveListener = sequence -> {};
    private long statusRefreshMillis = Long.MIN_VALUE;

    /** Creates an agent whose {@code network} authenticates as the robot. */
    public Agent(EventLoop eventLoop, Network network, RandomGenerator random, AgentConfig config, AgentPorts ports) {
        this(eventLoop, network, random, config, ports, config::gateways);
    }

    /** Creates an agent that takes its addresses from {@code gateways}. */
    public Agent(
            EventLoop eventLoop,
            Network network,
            RandomGenerator random,
            AgentConfig config,
            AgentPorts ports,
            GatewaySource gateways) {
        this.eventLoop = eventLoop;
        bootId = random.nextLong();
        link = new GatewayLink(eventLoop, network, random, gateways, new LinkListener());
        spool = new ReportSpool(
                ports.storage(), config.spoolCapacityBytes(), sequence -> saveListener.accept(sequence));
        sender = new FrameSender(eventLoop, random, spool, link::sendFrame);
        collector = new ReportCollector(eventLoop, random, bootId, spool, sender);
        supervisor = new ModelSupervisor(eventLoop, random, config, ports, new SupervisorListener());
        sender.setFailureListener(bootId, supervisor::recordUndeliveredSignals);
        AgentState state = supervisor.getState();
        long knownGoodModelId = ModelDigests.toModelId(state.getKnownGood().getDigest());
        boolean revertsPreviousModel =
                state.hasRunningModelId() && ports.controlProcess().isPreviousRevertRunning();
        attributor = new ReportAttributor(revertsPreviousModel ? state.getRunningModelId() : knownGoodModelId);
        if (state.hasRunningModelId() && state.getRunningModelId() != knownGoodModelId) {
            attributor.setPreviousCandidate(state.getRunningModelId(), state.getRunningRolloutId());
        }
        collector.setModel(attributor.getRunningSource(), false);
        applyDirective();
    }

    /** Assigns the known-good model to the control process, and connects to a gateway. */
    public void start() {
        supervisor.start();
        link.start();
    }

    /** Tells the gate of the stop, disconnects, and runs {@code onDurable} once all is saved. Only backlogs and gaps may follow. */
    public void stop(Runnable onDurable) {
        AtomicInteger pendingStepCount = new AtomicInteger(2);
        Runnable onStepDone = () -> {
            if (pendingStepCount.decrementAndGet() == 0) {
                link.stop();
                sender.onDisconnected();
                onDurable.run();
            }
        };
        sender.markStopping();
        supervisor.stop(onStepDone);
        sender.awaitSummaries(STOP_TIMEOUT, () -> spool.saveBlocks(onStepDone));
    }

    /** Sets the fields of the status that describe the installation, such as the agent's version. */
    public void setInstallation(RobotStatus installation) {
        sender.setInstallation(installation);
    }

    /** Returns why the robot has no working connection. */
    public Optional<String> findLinkFailure() {
        return link.findFailure();
    }

    /** Records a report that ends now, under the running model. Reports are numbered from 1 in submission order. */
    public void submitReport(HealthReport report) {
        addReport(report, eventLoop.getTimeMillis(), attributor.getRunningSource());
    }

    /** Records a report that may have waited for the agent, under the model that a {@link ReportAttributor} finds for it. */
    public void submitReport(HealthReport report, ReportContext context) {
        addReport(report, context.endMillis(), attributor.findSource(report, context));
    }

    /** See {@link ModelSupervisor#placeHold}. The caller has verified the origin of {@code request}. */
    public HoldResult placeHold(Hold request) {
        return supervisor.placeHold(request);
    }

    /** Returns the holds that no directive has released. */
    public List<Hold> listHolds() {
        return supervisor.getState().getHoldsList();
    }

    /** Runs {@code onDurable} once the holds of {@code component} are durable. */
    public void saveHolds(String component, Runnable onDurable) {
        supervisor.saveState(onDurable);
    }

    /** Records adjacent past reports, the last of which ends now. They are stored, and the gate does not read them. */
    public void submitBacklog(List<HealthReport> reports) {
        collector.addBacklog(reports);
    }

    /** Records that {@code reportCount} reports may be lost. They take sequence numbers like any others. */
    public void submitGap(int reportCount) {
        collector.addGap(reportCount);
    }

    /**
     * Records a gap that a client has numbered, after {@code offset} reports in its earlier gaps. The cluster takes {@code
     * clientId} for a boot id, and so counts each of these reports once. {@code onDurable} also covers all earlier reports.
     */
    public void submitNumberedGap(long clientId, long offset, int reportCount, Runnable onDurable) {
        collector.addNumberedGap(clientId, offset, reportCount, onDurable);
    }

    /**
     * Records that reports of an earlier boot may be lost. The gap omits those in the spool, which it could overtake, and the
     * cluster ignores those that it has stored.
     */
    public void submitEarlierGap(long earlierBootId, long firstSequence, long lastSequence, Runnable onDurable) {
        // The spool is written in order, so it has a prefix of the range, except what the cluster has acknowledged.
        long offset = Math.max(firstSequence - 1, spool.getLastSequence(earlierBootId));
        if (offset < lastSequence) {
            int reportCount = (int) Math.min(lastSequence - offset, SpoolBlock.MAX_GAP_REPORT_COUNT);
            collector.addNumberedGap(earlierBootId, offset, reportCount, onDurable);
        } else {
            spool.saveBlocks(onDurable);
        }
    }

    /** Runs {@code onDurable} once every submitted report and gap is durable. */
    public void saveReports(Runnable onDurable) {
        collector.closeSummary();
        spool.saveBlocks(onDurable);
    }

    /** Returns the sequence number of the last submitted report. */
    public long getLastSequence() {
        return collector.getLastSequence();
    }

    /** After each write of the spool, passes a sequence number through which all reports are durable. */
    public void setSaveListener(LongConsumer listener) {
        saveListener = listener;
    }

    public long getBootId() {
        return bootId;
    }

    public RobotStatus getStatus() {
        supervisor.refreshStatus();
        return supervisor.getStatus();
    }

    /** Returns the name of a model, if the cluster has named it since the agent's start and still does. */
    public Optional<String> findModelName(long modelId) {
        return supervisor.findModelName(modelId);
    }

    /** Returns the connected gateway, once it has sent its directive. */
    public Optional<NodeAddress> findGateway() {
        return link.findGateway();
    }

    /** Returns the stable id of the robot's cohort, once a directive has named it. */
    public Optional<Integer> findStableCohortId() {
        return Optional.of(supervisor.getState())
                .filter(state -> state.hasSiteId())
                .map(state -> state.getCohortId());
    }

    public long getUnacknowledgedReportCount() {
        return spool.getReportCount();
    }

    private void addReport(HealthReport report, long endMillis, ReportSource source) {
        collector.addReport(report, endMillis, source);
        if (!source.attribution().getAmbiguous()) {
            supervisor.evaluateGuards(report, source.modelId(), endMillis);
        }
    }

    private void applyDirective() {
        attributor.applyDesiredState(supervisor.getDesiredState());
        if (supervisor.getState().hasSiteId()) {
            collector.setSite(new SpoolBlock.Site(
                    supervisor.getState().getSiteId(),
                    supervisor.getState().getSiteName(),
                    supervisor.getState().getCohortId() + 1));
        }
    }

    private final class LinkListener implements GatewayLink.Listener {
        @Override
        public Hello.Builder createHello() {
            Hello.Builder hello = Hello.newBuilder()
                    .setBootId(bootId)
                    .addCapabilities(Capability.CAPABILITY_ACTIVATIONS)
                    .setHighestStamp(supervisor.getState().getHighestStamp());
            ModelSlot knownGood = supervisor.getState().getKnownGood();
            if (knownGood.hasCohortId()) {
                hello.getPromotionBuilder()
                        .setStableCohortId(knownGood.getCohortId())
                        .setDigest(knownGood.getDigest())
                        .setRolloutId(knownGood.getRolloutId());
            }
            return hello;
        }

        @Override
        public List<RevertOrder> listHeldOrders() {
            return supervisor.getState().getHeldOrdersList();
        }

        @Override
        public void onDirectiveUpdate(DirectiveUpdate update) {
            supervisor.onDirectiveUpdate(update);
            applyDirective();
        }

        @Override
        public void onConnected() {
            collector.getActivationCounter().onConnected();
            sender.onQueueingDelay(link.getQueueingDelayMillis());
            sender.onConnected();
        }

        @Override
        public void onDisconnected() {
            collector.getActivationCounter().onDisconnected();
            sender.onDisconnected();
        }

        @Override
        public void onMessage(GatewayMessage message, boolean current) {
            if (message.hasAcknowledgement()) {
                Acknowledgement acknowledgement = message.getAcknowledgement();
                collector.getActivationCounter().onAcknowledgement(acknowledgement);
                if (eventLoop.getTimeMillis() >= statusRefreshMillis) {
                    statusRefreshMillis = eventLoop.getTimeMillis() + STATUS_PERIOD_MILLIS;
                    supervisor.refreshStatus();
                }
                if (acknowledgement.getPing() != 0) {
                    supervisor.onQueueingDelay(link.getQueueingDelayMillis());
                    sender.onQueueingDelay(link.getQueueingDelayMillis());
                }
                sender.onAcknowledgement(acknowledgement);
                if (current) {
                    sender.findSendTime(acknowledgement.getLeaseNonce())
                            .ifPresent(sendTimeMillis -> supervisor.onContact(acknowledgement, sendTimeMillis));
                }
            } else if (message.hasGrant()) {
                supervisor.onGrant(message.getGrant());
                applyDirective();
            } else if (message.hasGrantRefusal()) {
                supervisor.onGrantRefusal(message.getGrantRefusal());
            }
        }
    }

    private final class SupervisorListener implements ModelSupervisor.Listener {
        @Override
        public void onGrantRequest(GrantRequest request) {
            link.sendGrantRequest(request);
        }

        @Override
        public void onStatus(RobotStatus status) {
            sender.setStatus(status);
        }

        @Override
        public void onModelChanged(@Nullable String digest, boolean granted, boolean betweenReports) {
            attributor.setRunningModel(digest, betweenReports, eventLoop.getTimeMillis());
            collector.setModel(attributor.getRunningSource(), granted);
        }

        @Override
        public void onSignal(Summary.Builder signal) {
            collector.addSignal(signal);
        }

        @Override
        public void onHolds(List<Hold> holds) {
            sender.setHolds("", holds);
        }
    }
}
