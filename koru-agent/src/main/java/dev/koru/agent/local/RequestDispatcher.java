package dev.koru.agent.local;

import dev.koru.agent.Agent;
import dev.koru.agent.report.ReportContext;
import dev.koru.api.Validation;
import dev.koru.api.json.Json;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.RobotStatus;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the requests of the control socket's clients. Confined to the agent's event loop. */
public final class RequestDispatcher {
    private static final Logger LOG = LoggerFactory.getLogger(RequestDispatcher.class);
    private static final long WARNING_PERIOD_MILLIS = 60_000;

    private final Agent agent;
    private final LocalControlProcess control;
    private final ReceiptLedger ledger;
    private final GapFiles gapFiles;
    private final Supplier<Optional<String>> daemonProblem;
    private final ReportClock reportClock;
    private final Map<SocketClient, ReportConfirmer> confirmers = new LinkedHashMap<>();
    private final Map<SocketClient, ControlRequest.GapId> nextGapIds = new HashMap<>();
    private final Map<SocketClient, ClientNumbering> numberings = new HashMap<>();
    private final Map<SocketClient, Long> lastReportEndsMillis = new HashMap<>();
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
            LocalControlProcess control,
            ReceiptLedger ledger,
            GapFiles gapFiles,
            Supplier<Optional<String>> daemonProblem) {
        this.agent = agent;
        this.control = control;
        this.ledger = ledger;
        this.gapFiles = gapFiles;
        this.daemonProblem = daemonProblem;
        reportClock = new ReportClock(control.eventLoop);
    }

    void start() {
        agent.setSaveListener(this::confirmReports);
    }

    void beginShutdown() {
        shuttingDown = true;
        control.flushReports();
    }

    void onClientClosed(SocketClient client) {
        control.onClientClosed(client);
        confirmers.remove(client);
        nextGapIds.remove(client);
        numberings.remove(client);
        lastReportEndsMillis.remove(client);
        reportClock.removeClient(client);
    }

    /** Throws {@link IllegalArgumentException} to refuse {@code request}. See {@link SocketClient#getBurstLineCount}. */
    void handleRequest(SocketClient client, ControlRequest request, int burstLineCount) {
        client.recordRequest(control.eventLoop.getTimeMillis());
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
            HoldResponder.placeHold(agent, control.eventLoop, client, hold);
        } else if (request instanceof ControlRequest.GetStatus) {
            client.send(createStatus());
        } else {
            ControlRequest.GapId gapId = request instanceof ControlRequest.Detach ? nextGapIds.remove(client) : null;
            if (gapId != null) {
                control.flushReports();
                agent.saveReports(() -> gapFiles.deleteFiles(gapId.clientId()));
            }
            if (!shuttingDown) {
                control.handleRequest(client, request);
            }
        }
    }

    /** A refused report that asked for a confirmation becomes a gap, so that the totals show its loss. */
    void refuseRequest(SocketClient client, boolean confirmedReport, IllegalArgumentException cause) {
        client.send(new ControlResponse.Refusal(String.valueOf(cause.getMessage())));
        if (confirmedReport) {
            recordWarning("a report was refused: " + cause.getMessage());
            control.flushReports();
            numberReport(client).run();
            agent.submitGap(1);
            requestConfirmation(client, 1);
        }
    }

    private void submitReport(SocketClient client, ControlRequest.Report report, int burstLineCount) {
        HealthReport healthReport = report.toHealthReport(this::recordOmission);
        Runnable confirmation = report.confirm() ? () -> requestConfirmation(client, 1) : () -> {};
        Runnable receipt = report.confirm() ? numberReport(client) : () -> {};
        if (shuttingDown) {
            receipt.run();
            // A summary after the stop signal would make the silence that follows count as evidence.
            agent.submitBacklog(List.of(healthReport));
            confirmation.run();
        } else {
            control.onReport(healthReport);
            long endMillis = reportClock.findEndMillis(client, report, burstLineCount);
            long startMillis = Math.max(
                    endMillis - healthReport.intervalMillis(),
                    lastReportEndsMillis.getOrDefault(client, Long.MIN_VALUE));
            lastReportEndsMillis.put(client, endMillis);
            String digest = report.findDigest(this::recordOmission);
            Long switchMillis = report.runningMillis() == null ? null : endMillis - report.runningMillis();
            control.submitReport(client, healthReport.intervalMillis(), report.confirm(), () -> {
                receipt.run();
                agent.submitReport(
                        healthReport,
                        new ReportContext(startMillis, endMillis, digest, switchMillis, control.isModelAmbiguous()));
                confirmation.run();
            });
        }
    }

    /** Returns a task that must run just before the agent is given the report. */
    private Runnable numberReport(SocketClient client) {
        ClientNumbering next = numberings.computeIfPresent(client, (key, numbering) -> numbering.addReports(1));
        return next == null ? () -> {} : () -> ledger.recordReceipt(next.clientId(), next.offset(), 1);
    }

    private void submitGap(SocketClient client, ControlRequest.Gap gap) {
        control.flushReports();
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
        if (control.eventLoop.getTimeMillis() >= omissionExpiryMillis) {
            omissionExpiryMillis = control.eventLoop.getTimeMillis() + WARNING_PERIOD_MILLIS;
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
                        control.eventLoop.getTimeMillis() < omissionExpiryMillis ? omission : "")
                .filter(text -> !text.isEmpty())
                .collect(Collectors.joining("\n"));
        return new ControlResponse.Status(
                agent.findGateway()
                        .map(gateway -> gateway.host() + ":" + gateway.basePort())
                        .orElse(null),
                agent.findGateway().isEmpty() && status.getCause().isEmpty()
                        ? "disconnected"
                        : Json.formatEnum(status.getCondition()).replace("condition_", ""),
                cause.isEmpty() ? null : cause,
                HexFormat.of().toHexDigits(status.getRunningModelId()),
                agent.findModelName(status.getRunningModelId()).orElse(null),
                HexFormat.of().toHexDigits(status.getKnownGoodModelId()),
                agent.findModelName(status.getKnownGoodModelId()).orElse(null),
                agent.getUnacknowledgedReportCount());
    }
}
