package dev.koru.simulator.worker;

import static java.util.Objects.requireNonNull;

import dev.koru.protocol.Components;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.runtime.EventLoop;
import dev.koru.simulator.fleet.SiteSimulation;
import dev.koru.simulator.robot.RobotHost;
import dev.koru.simulator.robot.SimulatedRobot;
import dev.koru.simulator.wire.FleetEvent;
import dev.koru.simulator.wire.RobotHistory;
import dev.koru.simulator.worker.WorkerMetrics.CountedFlag;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * Connects one simulated robot to the model of its site. Methods with a time parameter are called ahead of that time,
 * and schedule their effect on the robot. Confined to the shard's event loop.
 */
final class RobotDriver implements RobotHost {
    /** The agent needs up to a summary period to move its last reports to the spool. */
    private static final Duration SPOOL_DELAY = Duration.ofMillis(RobotLimits.MAX_SUMMARY_PERIOD_MILLIS + 500);

    private static final Duration AGENT_RESTART_TIME = Duration.ofSeconds(1);
    private static final Duration REBOOT_TIME = Duration.ofSeconds(5);

    private final int robotIndex;
    private final RobotShard shard;
    private final SiteSimulation site;
    private final RobotProcess.Machine machine;
    private final WorkerMetrics metrics;
    private final RobotFactory factory;
    private final SimulatedRobot robot;
    private final String measuredComponent;
    private final SignalTracer tracer;
    private final ReportGenerator generator;
    private final CountedFlag connected;
    private final CountedFlag connecting;
    private final CountedFlag onCandidate;
    private final CountedFlag offlineOnCandidate;
    private final CountedFlag draining;
    private final CountedFlag stale;
    private final long staleMillis;
    private RobotProcess process;
    private boolean awaitingConnection = true;
    private boolean inStorm;
    private boolean reporting;
    private boolean hasBacklog;

    /** The reports of the latest frames await their acknowledgement until the robot stops reporting. */
    private int drainedReportCount = 30;

    private boolean spoolComplete = true;
    private int outageCount;
    private long runningModelId;
    /** The time of the last acknowledgement, or the last one at which the link was down or no report was due yet. */
    private long acknowledgedMillis;

    RobotDriver(int robotIndex, RobotShard shard, SiteSimulation site, RobotFactory factory) {
        this.robotIndex = robotIndex;
        this.shard = shard;
        this.site = site;
        machine = factory.createMachine(robotIndex, shard.getEventLoop());
        metrics = factory.metrics();
        this.factory = factory;
        robot = new SimulatedRobot(factory.createConfig(robotIndex), factory.clock(), this);
        factory.installedModels().forEach((component, content) -> {
            if (!component.equals(Components.MAIN)) {
                robot.addComponent(component, content);
            }
        });
        measuredComponent = factory.model().getScenario().getMeasuredComponent().getWireName();
        generator = new ReportGenerator(new CustomReadings(factory.model().getMetrics(), site, robotIndex));
        tracer = new SignalTracer(robotIndex, metrics.signals::add);
        connected = new CountedFlag(metrics.connectedRobots);
        connecting = new CountedFlag(metrics.connectingRobots);
        onCandidate = new CountedFlag(metrics.candidateRobots);
        offlineOnCandidate = new CountedFlag(metrics.offlineCandidateRobots);
        draining = new CountedFlag(metrics.drainingRobots);
        stale = new CountedFlag(metrics.staleRobots);
        staleMillis = WorkerProtocol.getStaleMillis(factory.model().getLayout().getRobotCount());
        process = new RobotProcess(machine);
        connecting.setValue(true);
    }

    void start() {
        robot.start(process, process);
    }

    /**
     * Prepares the reports that are due at {@code timeMillis}. A robot begins to report at the first start of its own
     * second after it has connected, so that the fleet's reports are spread evenly.
     */
    void prepareReports(long timeMillis, boolean startOfSecond) {
        if (!reporting) {
            acknowledgedMillis = machine.sharedLoop().getTimeMillis();
        }
        if (startOfSecond || awaitingConnection) {
            refreshCounts();
            tracer.checkSilence(timeMillis);
        }
        if (!startOfSecond && !inStorm) {
            return;
        }
        if (!reporting || shard.isReportingStopped() || !robot.isRunning() || site.isFrozen(robotIndex)) {
            reporting |= startOfSecond && connected.isSet();
            generator.skipUntil(timeMillis);
            return;
        }
        List<HealthReport> reports = generator.createReports(
                timeMillis, site.isWorking(robotIndex), millis -> site.drawSuccessfulPicks(robotIndex, millis));
        if (!reports.isEmpty()) {
            int pickAttemptCount = 0;
            for (HealthReport report : reports) {
                pickAttemptCount += report.pickAttemptCount();
            }
            tracer.addReport(timeMillis, reports.get(reports.size() - 1), pickAttemptCount, runningModelId);
            shard.scheduleEffect(timeMillis, () -> {
                reports.forEach(robot::submitReport);
                metrics.producedReports.add(reports.size());
            });
        }
    }

    boolean isConnecting() {
        return robot.isLinkUp() && !robot.isConnected();
    }

    void addIncident(int metric) {
        generator.addIncident(metric);
    }

    /** Starts or ends one of the possibly overlapping causes of a link outage. */
    void changeOutage(long timeMillis, boolean started) {
        outageCount += started ? 1 : -1;
        boolean linkUp = outageCount == 0;
        tracer.setLinkUp(timeMillis, linkUp);
        shard.scheduleEffect(timeMillis, () -> {
            if (!robot.isLinkUp()) {
                acknowledgedMillis = machine.sharedLoop().getTimeMillis();
            }
            robot.setLinkUp(linkUp || shard.isReportingStopped());
            refreshCounts();
        });
    }

    void crashControlProcess(long timeMillis) {
        tracer.addCrash(timeMillis);
        shard.scheduleEffect(timeMillis, () -> robot.crashControlProcess(measuredComponent));
    }

    void applyEvent(long timeMillis, FleetEvent event) {
        switch (event.getBodyCase()) {
            case STORM -> {
                inStorm = event.getStorm().getReportsPerSecond() > 1;
                generator.setReportsPerSecond(event.getStorm().getReportsPerSecond());
                generator.setRepeatedEvents(event.getStorm().getEventMetrics());
            }
            case GATEWAY_CUT ->
                robot.changeGatewayCut(
                        event.getGatewayCut().getNamesList(),
                        event.getGatewayCut().getStarted());
            case UPLINK_LIMIT -> factory.limitUplink(robotIndex, event.getUplinkLimit());
            case OUTAGE -> changeOutage(timeMillis, event.getOutage());
            case BACKLOG -> addBacklog(event.getBacklog());
            case RESET_CONNECTIONS -> {
                robot.resetConnections();
                process.execute(() -> awaitingConnection = true);
            }
            case RESTART_WITH_POWER_LOSS -> restart(event.getRestartWithPowerLoss());
            case DELAY_COMMANDS_ISOLATED -> robot.delayCommands(event.getDelayCommandsIsolated());
            case DELIVER_DELAYED_COMMANDS -> robot.deliverDelayedCommands();
            case BODY_NOT_SET -> throw new IllegalArgumentException("the fleet event has no body");
        }
    }

    /** Restores the link, and counts the robot as draining until its spool is empty. */
    void drainSpool() {
        drainedReportCount = 0;
        robot.setLinkUp(true);
        hasBacklog = true;
        draining.setValue(true);
        spoolComplete = false;
        machine.sharedLoop().schedule(robot.isRunning() ? SPOOL_DELAY : REBOOT_TIME.plus(SPOOL_DELAY), () -> {
            spoolComplete = true;
            checkDrained();
        });
    }

    void refreshCandidate() {
        onCandidate.setValue(runningModelId != 0 && runningModelId == shard.getCandidateModelId());
        offlineOnCandidate.setValue(onCandidate.isSet() && !robot.isLinkUp());
        site.setCandidateRunning(robotIndex, onCandidate.isSet() && shard.isCandidateScripted());
    }

    /** The top level is the measured component, and the others have their display names. */
    RobotHistory getHistory() {
        RobotHistory main = robot.getHistory();
        Map<String, RobotHistory> histories = new HashMap<>(main.getComponentHistoriesMap());
        histories.put(
                Components.MAIN_DISPLAY_NAME,
                main.toBuilder().clearComponentHistories().clearReports().build());
        return requireNonNull(histories.remove(Components.toDisplayName(measuredComponent))).toBuilder()
                .putAllComponentHistories(histories)
                .setReports(main.getReports())
                .setRobotIndex(robotIndex)
                .build();
    }

    @Override
    public void admitConnection(BooleanSupplier dial) {
        metrics.dials.increment();
        shard.getPacer().addDial(dial, robot.isConnected());
    }

    @Override
    public void admitDownload(Runnable download, boolean urgent) {
        shard.getPacer().addBackgroundTask(urgent, download);
    }

    @Override
    public Optional<EventLoop> findDeadlineLoop() {
        return Optional.of(factory.deadlineLoop());
    }

    @Override
    public void onModelRunning(String component, long modelId) {
        if (component.equals(measuredComponent)) {
            runningModelId = modelId;
            refreshCandidate();
        }
    }

    @Override
    public void onReportsAcknowledged(long reportCount) {
        metrics.acknowledgedReports.add(reportCount);
        if (hasBacklog) {
            process.execute(this::checkDrained);
        }
    }

    @Override
    public void onReportsResent(long reportCount) {
        metrics.resentReports.add(reportCount);
    }

    @Override
    public void onGatewayDialed() {
        metrics.gatewayDials.increment();
    }

    @Override
    public void onConnectionLost() {
        metrics.lostConnections.increment();
    }

    @Override
    public void onSummaryAcknowledged(long latencyMillis) {
        acknowledgedMillis = machine.sharedLoop().getTimeMillis();
        stale.setValue(false);
        metrics.freshnessMillis.recordValue(Math.max(0, latencyMillis));
    }

    private void refreshCounts() {
        awaitingConnection &= isConnecting();
        connected.setValue(robot.isConnected());
        connecting.setValue(awaitingConnection);
        stale.setValue(robot.isLinkUp() && machine.sharedLoop().getTimeMillis() - acknowledgedMillis > staleMillis);
        draining.setValue(hasBacklog && robot.isLinkUp());
        offlineOnCandidate.setValue(onCandidate.isSet() && !robot.isLinkUp());
    }

    private void addBacklog(FleetEvent.Backlog backlog) {
        metrics.pendingBacklogs.increment();
        shard.getPacer().addBackgroundTask(false, () -> {
            robot.submitBacklog(ReportGenerator.createBacklog(
                    backlog.getReportCount(),
                    machine.random(),
                    millis -> site.drawSuccessfulPicks(robotIndex, millis)));
            robot.setAcknowledgementLoss(backlog.getAcknowledgementLoss());
            metrics.producedReports.add(backlog.getReportCount());
            metrics.pendingBacklogs.decrement();
            hasBacklog = true;
        });
    }

    private void checkDrained() {
        if (spoolComplete && robot.getUnacknowledgedReportCount() <= drainedReportCount) {
            hasBacklog = false;
            draining.setValue(false);
            robot.setAcknowledgementLoss(0);
        }
    }

    private void restart(boolean powerLoss) {
        if (robot.isRunning()) {
            process.kill();
            robot.recordCrash();
            if (powerLoss) {
                machine.disk().losePower();
            }
            process = new RobotProcess(machine);
            process.schedule(powerLoss ? REBOOT_TIME : AGENT_RESTART_TIME, this::start);
        }
    }
}
