package dev.koru.agent.local;

import dev.koru.agent.Agent;
import dev.koru.agent.report.ReportContext;
import dev.koru.api.Validation;
import dev.koru.api.json.Json;
import dev.koru.protocol.Components;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.runtime.EventLoop;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the requests of the control socket's clients. Confined to the agent's event loop. */
public final class RequestDispatcher {
    private static final Logger LOG = LoggerFactory.getLogger(RequestDispatcher.class);
    private static final long WARNING_PERIOD_MILLIS = 60_000;

    private final Agent agent;
    private final EventLoop eventLoop;
    private final ControlProcesses controls;
    private final ReceiptLedger ledger;
    private final GapFiles gapFiles;
    private final Supplier<Optional<String>> daemonProblem;
    private final ReportClock reportClock;
    private final Map<SocketClient, ReportConfirmer> confirmers = new LinkedHashMap<>();
    private final Map<SocketClient, ControlRequest.GapId> nextGapIds = new HashMap<>();
    private final Map<SocketClient, ClientNumbering> numberings = new HashMap<>();
    private final Map<SocketClient, Long> lastReportEndsMillis = new HashMap<>();
    private final IntervalDeduplicator intervals = new IntervalDeduplicator();

    /** The wire name in each connection's latest {@code attach}, even a refused one. */
    private final Map<SocketClient, String> clientComponents = new HashMap<>();

    private final Map<SocketClient, String> lastReportComponents = new HashMap<>();
    private long durableSequence;
    private boolean shuttingDown;
    private String omission = "";
    private long omissionExpiryMillis = Long.MIN_VALUE;

    /** The connection's next report or gap follows the first {@code offset} reports of an identified client. */
    private record ClientNumbering(String clientId, long offset) {
        ClientNumbering addReports(int reportCount) {
            return new ClientNumbering(clientId, offset + reportCount);
        }
    }

    /** {@code daemonProblem} adds to the cause in the status. */
    public RequestDispatcher(
            Agent agent,
            EventLoop eventLoop,
            ControlProcesses controls,
            ReceiptLedger ledger,
            GapFiles gapFiles,
            Supplier<Optional<String>> daemonProblem) {
        this.agent = agent;
        this.eventLoop = eventLoop;
        this.controls = controls;
        this.ledger = ledger;
        this.gapFiles = gapFiles;
        this.daemonProblem = daemonProblem;
        reportClock = new ReportClock(eventLoop);
    }

    void start() {
        agent.setSaveListener(this::confirmReports);
    }

    void beginShutdown() {
        shuttingDown = true;
        controls.flushReports();
    }

    void onClientClosed(SocketClient client) {
        controls.getProcesses().forEach(control -> control.onClientClosed(client));
        clientComponents.remove(client);
        lastReportComponents.remove(client);
        confirmers.remove(client);
        nextGapIds.remove(client);
        numberings.remove(client);
        lastReportEndsMillis.remove(client);
        reportClock.removeClient(client);
    }

    /** Refuses {@code request} with an {@link IllegalArgumentException} or a failed {@link Validation}. See {@link SocketClient#getBurstLineCount}. */
    void handleRequest(SocketClient client, ControlRequest request, int burstLineCount) {
        client.recordRequest(eventLoop.getTimeMillis());
        if (request instanceof ControlRequest.Report report) {
            submitReport(client, report, burstLineCount);
        } else if (request instanceof ControlRequest.Identify identify) {
            numberings.put(client, new ClientNumbering(identify.clientId(), identify.offset()));
            reportClock.recordClientTime(client, identify.clockMillis());
            client.send(new ControlResponse.Identified(true));
        } else if (request instanceof ControlRequest.GapId gapId) {
            nextGapIds.put(client, gapId);
        } else if (request instanceof ControlRequest.Gap gap) {
            submitGap(client, gap);
        } else if (request instanceof ControlRequest.PlaceHold hold) {
            Validation.require(!shuttingDown, "the agent is shutting down");
            HoldResponder.placeHold(agent, eventLoop, client, getComponent(client, hold.component()), hold.reason());
        } else if (request instanceof ControlRequest.GetStatus) {
            client.send(createStatus());
        } else {
            ControlRequest.GapId gapId = request instanceof ControlRequest.Detach ? nextGapIds.remove(client) : null;
            if (gapId != null) {
                controls.flushReports();
                agent.saveReports(() -> gapFiles.deleteFiles(gapId.clientId()));
            }
            if (!shuttingDown) {
                handleModelRequest(client, request);
            }
        }
    }

    /** A refused report that asked for a confirmation becomes a gap, so that the totals show its loss. */
    void refuseRequest(SocketClient client, boolean confirmedReport, RuntimeException cause) {
        client.send(new ControlResponse.Refusal(String.valueOf(cause.getMessage())));
        if (confirmedReport) {
            recordWarning("a report was refused: " + cause.getMessage());
            controls.flushReports();
            numberReport(client).run();
            agent.submitGap(1);
            requestConfirmation(client, 1);
        }
    }

    private void handleModelRequest(SocketClient client, ControlRequest request) {
        String component =
                getComponent(client, request instanceof ControlRequest.Failed failed ? failed.component() : null);
        if (request instanceof ControlRequest.Attach attach) {
            component = Components.toWireName(Objects.requireNonNullElse(attach.component(), Components.MAIN));
            bindClient(client, component);
            agent.openComponent(component);
        }
        Optional<LocalControlProcess> control = controls.findProcess(component);
        Validation.require(control.isPresent(), "the agent has no component " + Validation.quote(component));
        control.orElseThrow().handleRequest(client, request);
    }

    private String getComponent(SocketClient client, @Nullable String displayName) {
        return displayName == null
                ? clientComponents.getOrDefault(client, Components.MAIN)
                : Components.toWireName(displayName);
    }

    private void bindClient(SocketClient client, String component) {
        String previous = getComponent(client, null);
        if (!previous.equals(component)
                && controls.findProcess(previous)
                        .filter(control -> control.isAttached(client))
                        .isPresent()) {
            throw new IllegalArgumentException("the connection is attached to the component "
                    + Components.toDisplayName(previous) + ", and each component needs its own");
        }
        clientComponents.put(client, component);
    }

    private void submitReport(SocketClient client, ControlRequest.Report report, int burstLineCount) {
        HealthReport healthReport = report.toHealthReport(this::recordOmission);
        String component = getComponent(client, report.component());
        String previousComponent = lastReportComponents.put(client, component);
        if (previousComponent != null && !previousComponent.equals(component)) {
            // The connection's reports keep their order, although the previous component's hook may defer one.
            controls.flushReports();
        }
        Runnable confirmation = report.confirm() ? () -> requestConfirmation(client, 1) : () -> {};
        Runnable receipt = report.confirm() ? numberReport(client) : () -> {};
        if (shuttingDown) {
            receipt.run();
            // A summary after the stop signal would make the silence that follows count as evidence.
            agent.submitBacklog(List.of(healthReport));
            confirmation.run();
        } else {
            client.recordReport(healthReport);
            controls.getProcesses().forEach(control -> control.onReport(healthReport));
            long endMillis = reportClock.findEndMillis(client, report, burstLineCount);
            long startMillis = Math.max(
                    endMillis - healthReport.intervalMillis(),
                    lastReportEndsMillis.getOrDefault(client, Long.MIN_VALUE));
            lastReportEndsMillis.put(client, endMillis);
            String digest = report.findDigest(this::recordOmission);
            Long switchMillis = report.runningMillis() == null ? null : endMillis - report.runningMillis();
            Optional<LocalControlProcess> sender = controls.findProcess(component);
            if (sender.isEmpty()) {
                recordOmission("the agent has no component " + Validation.quote(component));
            }
            HealthReport countedReport = healthReport.withIntervalMillis(intervals.recordInterval(
                    sender.isPresent() ? component : Components.MAIN,
                    endMillis,
                    healthReport.intervalMillis(),
                    healthReport.working()));
            Runnable submission = () -> {
                receipt.run();
                agent.submitReport(countedReport, endMillis, name -> {
                    boolean switching = controls.findProcess(name).orElseThrow().isModelAmbiguous();
                    return name.equals(component)
                            ? new ReportContext(startMillis, endMillis, digest, switchMillis, switching)
                            : new ReportContext(startMillis, endMillis, null, null, switching);
                });
                confirmation.run();
            };
            sender.ifPresentOrElse(
                    control ->
                            control.submitReport(client, healthReport.intervalMillis(), report.confirm(), submission),
                    submission);
        }
    }

    /** Returns a task that must run just before the agent is given the report. */
    private Runnable numberReport(SocketClient client) {
        ClientNumbering next = numberings.computeIfPresent(client, (key, numbering) -> numbering.addReports(1));
        return next == null ? () -> {} : () -> ledger.recordReceipt(next.clientId(), next.offset(), 1);
    }

    private void submitGap(SocketClient client, ControlRequest.Gap gap) {
        controls.flushReports();
        ControlRequest.GapId gapId = nextGapIds.remove(client);
        ClientNumbering numbering = numberings.get(client);
        if (numbering != null) {
            submitExactGap(client, numbering, gap.reportCount());
        } else if (gapId == null) {
            agent.submitGap(gap.reportCount());
            requestConfirmation(client, gap.reportCount());
        } else {
            agent.submitNumberedGap(
                    HexFormat.fromHexDigitsToLong(gapId.clientId()),
                    gapId.offset(),
                    gap.reportCount(),
                    confirmers
                            .computeIfAbsent(client, ReportConfirmer::new)
                            .addNumberedGap(gap.reportCount(), agent.getLastSequence()));
        }
    }

    private void submitExactGap(SocketClient client, ClientNumbering numbering, int reportCount) {
        numberings.put(client, numbering.addReports(reportCount));
        int missingCount = ledger.countMissingReports(numbering.clientId(), numbering.offset(), reportCount);
        if (missingCount > 0) {
            ledger.recordReceipt(numbering.clientId(), numbering.offset() + reportCount, missingCount);
            agent.submitGap(missingCount);
        }
        requestConfirmation(client, reportCount);
        // Without a missing report, no write of the spool may follow.
        confirmReports(durableSequence);
    }

    private void requestConfirmation(SocketClient client, int reportCount) {
        confirmers.computeIfAbsent(client, ReportConfirmer::new).addReports(reportCount, agent.getLastSequence());
    }

    private void recordOmission(String reason) {
        recordWarning("part of a report was omitted: " + reason);
    }

    private void recordWarning(String warning) {
        if (eventLoop.getTimeMillis() >= omissionExpiryMillis) {
            omissionExpiryMillis = eventLoop.getTimeMillis() + WARNING_PERIOD_MILLIS;
            omission = warning;
            LOG.warn("{}{}", Character.toUpperCase(warning.charAt(0)), warning.substring(1));
        }
    }

    private void confirmReports(long sequence) {
        durableSequence = sequence;
        ledger.recordDurableSequence(durableSequence);
        confirmers.values().forEach(confirmer -> confirmer.confirmReports(durableSequence));
    }

    private ControlResponse.Status createStatus() {
        RobotStatus status = agent.getStatus();
        String cause = Stream.of(
                        status.getCause(),
                        agent.findLinkFailure().orElse(""),
                        daemonProblem.get().orElse(""),
                        eventLoop.getTimeMillis() < omissionExpiryMillis ? omission : "")
                .filter(text -> !text.isEmpty())
                .collect(Collectors.joining("\n"));
        return new ControlResponse.Status(
                agent.findGateway()
                        .map(gateway -> gateway.host() + ":" + gateway.basePort())
                        .orElse(null),
                agent.findGateway().isEmpty() && status.getCause().isEmpty() ? "disconnected" : formatCondition(status),
                cause.isEmpty() ? null : cause,
                HexFormat.of().toHexDigits(status.getRunningModelId()),
                agent.findModelName(status.getRunningModelId()).orElse(null),
                HexFormat.of().toHexDigits(status.getKnownGoodModelId()),
                agent.findModelName(status.getKnownGoodModelId()).orElse(null),
                agent.getUnacknowledgedReportCount(),
                new TreeMap<>(status.getComponentStatusesMap())
                        .entrySet().stream()
                                .map(entry -> describeComponent(entry.getKey(), entry.getValue()))
                                .toList());
    }

    private ControlResponse.ComponentStatus describeComponent(String component, RobotStatus status) {
        return new ControlResponse.ComponentStatus(
                component,
                formatCondition(status),
                status.getCause().isEmpty() ? null : status.getCause(),
                HexFormat.of().toHexDigits(status.getRunningModelId()),
                agent.findModelName(status.getRunningModelId()).orElse(null),
                HexFormat.of().toHexDigits(status.getKnownGoodModelId()),
                agent.findModelName(status.getKnownGoodModelId()).orElse(null));
    }

    private static String formatCondition(RobotStatus status) {
        return Json.formatEnum(status.getCondition()).replace("condition_", "");
    }
}
