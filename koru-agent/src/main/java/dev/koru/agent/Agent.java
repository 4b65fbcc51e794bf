package dev.koru.agent;

import dev.koru.agent.fencing.HoldResult;
import dev.koru.agent.fencing.ModelSupervisor;
import dev.koru.agent.link.GatewayLink;
import dev.koru.agent.link.GatewaySource;
import dev.koru.agent.report.ActivationRecorder;
import dev.koru.agent.report.FrameSender;
import dev.koru.agent.report.ReportAttributor;
import dev.koru.agent.report.ReportCollector;
import dev.koru.agent.report.ReportContext;
import dev.koru.agent.report.ReportSource;
import dev.koru.agent.report.ReportSpool;
import dev.koru.agent.site.SiteLinks;
import dev.koru.agent.storage.AgentState;
import dev.koru.agent.storage.SpoolBlock;
import dev.koru.protocol.Components;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.Capability;
import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.protocol.wire.DirectiveUpdate;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.GrantRequest;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.SiteReport;
import dev.koru.protocol.wire.Summary;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Network;
import dev.koru.runtime.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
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

    /** The source of a report in each component, by its wire name, and their combination. */
    private record Sources(Map<String, ReportSource> byComponent, ReportSource combined) {}

    private final EventLoop eventLoop;
    private final long bootId;
    private final GatewayLink link;
    private final ReportSpool spool;
    private final FrameSender sender;
    private final ActivationRecorder activations;
    private final ReportCollector collector;
    private final ComponentSet components;
    private final SiteLinks siteLinks;
    private final GatewaySource gateways;

    /** Those of the running models, or null after a change. Collecting them would load every component into the CPU cache. */
    private @Nullable Sources runningSources;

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
        this.gateways = gateways;
        bootId = random.nextLong();
        siteLinks = new SiteLinks(eventLoop, network, new SiteRobot());
        link = new GatewayLink(eventLoop, network, random, gateways, new LinkListener());
        spool = new ReportSpool(
                ports.storage(), config.spoolCapacityBytes(), sequence -> saveListener.accept(sequence));
        sender = new FrameSender(eventLoop, random, spool, link::sendFrame);
        activations = sender.getActivations();
        collector = new ReportCollector(eventLoop, random, bootId, spool, sender);
        components = new ComponentSet(eventLoop, random, config, ports, new ComponentListener());
        sender.setFailureListener(bootId, components.getMainSupervisor()::recordUndeliveredSignals);
        ModelSupervisor main = components.getMainSupervisor();
        activations.start(bootId, main.getState(), main::recordActivationLog);
        collector.setModel(getRunningSources().combined(), false);
        applyDirective();
    }

    /** Assigns the known-good models to the control processes, and connects to a gateway. */
    public void start() {
        components.start();
        link.start();
        siteLinks.setCaches(gateways.listSiteCaches());
    }

    /** Tells the gate of the stop, disconnects, and runs {@code onDurable} once all is saved. Only backlogs and gaps may follow. */
    public void stop(Runnable onDurable) {
        AtomicInteger pendingStepCount =
                new AtomicInteger(components.getComponents().size() + 1);
        Runnable onStepDone = () -> {
            if (pendingStepCount.decrementAndGet() == 0) {
                link.stop();
                siteLinks.setCaches(List.of());
                sender.onDisconnected();
                onDurable.run();
            }
        };
        sender.markStopping();
        components.stop(onStepDone);
        sender.awaitSummaries(STOP_TIMEOUT, () -> spool.saveBlocks(onStepDone));
    }

    /** Sets the fields of the status that describe the installation, such as the agent's version. */
    public void setInstallation(RobotStatus installation) {
        sender.setInstallation(installation);
    }

    /** Adds a component unless it exists, or throws {@link IllegalArgumentException} if there are too many. */
    public void openComponent(String component) {
        components.openComponent(component);
    }

    /** Returns why the robot has no working connection. */
    public Optional<String> findLinkFailure() {
        return link.findFailure();
    }

    /** Records a report that ends now, under the running model. Reports are numbered from 1 in submission order. */
    public void submitReport(HealthReport report) {
        addReport(report, eventLoop.getTimeMillis(), getRunningSources());
    }

    /** Records a report whose {@code context} holds for every component. */
    public void submitReport(HealthReport report, ReportContext context) {
        submitReport(report, context.endMillis(), component -> context);
    }

    /**
     * Records a report that may have waited for the agent, under the models that each component's {@link ReportAttributor} finds.
     *
     * @param contexts takes a component's wire name
     */
    public void submitReport(HealthReport report, long endMillis, Function<String, ReportContext> contexts) {
        addReport(
                report,
                endMillis,
                collectSources((name, attributor) -> attributor.findSource(report, contexts.apply(name))));
    }

    /** See {@link ModelSupervisor#placeHold}. The caller has verified the origin of {@code request}. */
    public HoldResult placeHold(Hold request) {
        return components
                .findComponent(request.getComponent())
                .map(component -> component.getSupervisor().placeHold(request))
                .orElse(new HoldResult(HoldResult.Outcome.NOT_ASSIGNED, request));
    }

    /** Returns the holds that no directive has released. */
    public List<Hold> listHolds() {
        return components.getComponents().stream()
                .flatMap(
                        component -> component
                                .labelHolds(component.getSupervisor().getState().getHoldsList())
                                .stream())
                .toList();
    }

    /** Runs {@code onDurable} once the holds of {@code component} are durable. */
    public void saveHolds(String component, Runnable onDurable) {
        components.findComponent(component).orElseThrow().getSupervisor().saveState(onDurable);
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

    /** Returns the status of all components, including those that the cluster does not know. */
    public RobotStatus getStatus() {
        forEachSupervisor(ModelSupervisor::refreshStatus);
        return components.createLocalStatus();
    }

    /** Returns the name of a model, if the cluster has named it since the agent's start and still does. */
    public Optional<String> findModelName(long modelId) {
        return components.getComponents().stream()
                .flatMap(component -> component.getSupervisor().findModelName(modelId).stream())
                .findFirst();
    }

    /** Returns the connected gateway, once it has sent its directive. */
    public Optional<NodeAddress> findGateway() {
        return link.findGateway();
    }

    /** Returns the stable id of the robot's cohort, once a directive has named it. */
    public Optional<Integer> findStableCohortId() {
        return Optional.of(components.getMainSupervisor().getState())
                .filter(state -> state.hasSiteId())
                .map(state -> state.getCohortId());
    }

    public long getUnacknowledgedReportCount() {
        return spool.getReportCount();
    }

    private void addReport(HealthReport report, long endMillis, Sources sources) {
        collector.addReport(report, endMillis, sources.combined());
        if (activations.isSaveDue(endMillis)
                && components.getComponents().stream().anyMatch(Component::runsCandidate)) {
            activations.saveRunningModels();
        }
        siteLinks.addReport(
                report,
                endMillis,
                () -> sources.byComponent().values().stream()
                        .filter(source -> !source.attribution().getAmbiguous())
                        .map(ReportSource::modelId)
                        .toList());
        if (report.hasEvents()) {
            evaluateGuards(report, endMillis, sources.byComponent());
        }
    }

    private void evaluateGuards(HealthReport report, long endMillis, Map<String, ReportSource> sources) {
        sources.forEach((name, source) -> {
            if (!source.attribution().getAmbiguous()) {
                components
                        .findComponent(name)
                        .orElseThrow()
                        .getSupervisor()
                        .evaluateGuards(report, source.modelId(), endMillis);
            }
        });
    }

    private Sources getRunningSources() {
        if (runningSources == null) {
            runningSources = collectSources((name, attributor) -> attributor.getRunningSource());
        }
        return runningSources;
    }

    private Sources collectSources(BiFunction<String, ReportAttributor, ReportSource> findSource) {
        Map<String, ReportSource> byComponent = components.collectSources(findSource);
        return new Sources(byComponent, ReportSource.combine(byComponent));
    }

    private void forEachSupervisor(Consumer<ModelSupervisor> action) {
        components.getComponents().forEach(component -> action.accept(component.getSupervisor()));
    }

    private void applyDirective() {
        runningSources = null;
        AgentState state = components.getMainSupervisor().getState();
        if (state.hasSiteId()) {
            collector.setSite(new SpoolBlock.Site(state.getSiteId(), state.getSiteName(), state.getCohortId() + 1));
            activations.setCohort(state.getCohortId() + 1);
        }
        // A directive can register a component without changing its status.
        sender.setStatus(components.createPublishedStatus());
    }

    private final class LinkListener implements GatewayLink.Listener {
        @Override
        public Hello.Builder createHello() {
            Hello.Builder hello = Hello.newBuilder()
                    .setBootId(bootId)
                    .addCapabilities(Capability.CAPABILITY_ACTIVATIONS)
                    .addCapabilities(Capability.CAPABILITY_COMPONENTS)
                    .setHighestStamp(components.getMainSupervisor().getState().getHighestStamp());
            for (Component component : components.getComponents()) {
                component
                        .findPromotion()
                        .ifPresent(
                                component.getName().equals(Components.MAIN)
                                        ? hello::setPromotion
                                        : hello::addComponentPromotions);
            }
            return hello;
        }

        @Override
        public List<RevertOrder> listHeldOrders() {
            return components.listHeldOrders();
        }

        @Override
        public void onDirectiveUpdate(DirectiveUpdate update) {
            if (update.getCapabilitiesList().contains(Capability.CAPABILITY_ACTIVATIONS)) {
                activations.markSupported();
            }
            components.onDirectiveUpdate(update);
            applyDirective();
        }

        @Override
        public void onAddresses(ClusterAddresses addresses) {
            siteLinks.setCaches(addresses.getSiteCachesList());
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
                    forEachSupervisor(ModelSupervisor::refreshStatus);
                }
                if (acknowledgement.getPing() != 0) {
                    forEachSupervisor(supervisor -> supervisor.onQueueingDelay(link.getQueueingDelayMillis()));
                    sender.onQueueingDelay(link.getQueueingDelayMillis());
                }
                sender.onAcknowledgement(acknowledgement);
                if (current) {
                    sender.findSendTime(acknowledgement.getLeaseNonce())
                            .ifPresent(sendTimeMillis -> components
                                    .getComponents()
                                    .forEach(component -> component.onContact(acknowledgement, sendTimeMillis)));
                }
            } else if (message.hasGrant()) {
                components.onGrant(message.getGrant());
                applyDirective();
            } else if (message.hasGrantRefusal()) {
                forEachSupervisor(supervisor -> supervisor.onGrantRefusal(message.getGrantRefusal()));
            }
        }
    }

    private final class SiteRobot implements SiteLinks.Robot {
        @Override
        public boolean isOffline() {
            return link.findGateway().isEmpty();
        }

        @Override
        public List<SiteReport.Model> listRunningModels() {
            return components.getComponents().stream()
                    .flatMap(component -> component.describeRunningModel().stream())
                    .toList();
        }

        @Override
        public boolean isOwnSite(Hold hold) {
            AgentState state = components.getMainSupervisor().getState();
            return state.hasSiteId()
                    && state.getSiteId() == hold.getStableSiteId()
                    && state.getClusterId().equals(hold.getClusterId());
        }

        @Override
        public HoldResult placeHold(Hold hold) {
            return Agent.this.placeHold(hold);
        }
    }

    private final class ComponentListener implements Component.Listener {
        @Override
        public void onGrantRequest(GrantRequest request) {
            link.sendGrantRequest(request);
        }

        @Override
        public void onStatusChanged() {
            sender.setStatus(components.createPublishedStatus());
        }

        @Override
        public void onModelChanged(boolean granted) {
            runningSources = null;
            collector.setModel(getRunningSources().combined(), granted);
        }

        @Override
        public void onModelRunning(String component, long modelId) {
            // The cluster may have registered the component during an outage. A partition ignores unknown ones.
            activations.setRunningModel(component, modelId);
        }

        @Override
        public void onRegistered(String component) {
            activations.addUnreportedTime(component);
        }

        @Override
        public void onSignal(Summary.Builder signal) {
            // A cluster that predates components would count the signal for the main one.
            if (components.isRegistered(signal.getComponent())) {
                collector.addSignal(signal);
            }
        }

        @Override
        public void onHolds(String component, List<Hold> holds) {
            if (components.isRegistered(component)) {
                sender.setHolds(component, holds);
            }
        }
    }
}
