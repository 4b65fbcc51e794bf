package dev.koru.agent.local;

import dev.koru.agent.Agent;
import dev.koru.api.json.Json;
import dev.koru.protocol.wire.RobotStatus;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.Map;

/** Applies the requests of the control socket's clients. Confined to the agent's event loop. */
final class RequestDispatcher {
    private final Agent agent;
    private final LocalControlProcess control;
    private final Map<SocketClient, ReportConfirmer> confirmers = new LinkedHashMap<>();

    RequestDispatcher(Agent agent, LocalControlProcess control) {
        this.agent = agent;
        this.control = control;
    }

    void start() {
        agent.setSaveListener(this::confirmReports);
    }

    void onClientClosed(SocketClient client) {
        confirmers.remove(client);
        control.onClientClosed(client);
    }

    /** Throws {@link IllegalArgumentException} to refuse {@code request}. */
    void handleRequest(SocketClient client, ControlRequest request) {
        if (request instanceof ControlRequest.Report report) {
            agent.submitReport(report.toHealthReport());
            if (report.confirm()) {
                requestConfirmation(client, 1);
            }
        } else if (request instanceof ControlRequest.Gap gap) {
            agent.submitGap(gap.reportCount());
            requestConfirmation(client, gap.reportCount());
        } else if (request instanceof ControlRequest.GetStatus) {
            client.send(createStatus());
        } else {
            control.handleRequest(client, request);
        }
    }

    private void requestConfirmation(SocketClient client, int reportCount) {
        confirmers.computeIfAbsent(client, ReportConfirmer::new).addReports(reportCount, agent.getLastSequence());
    }

    private void confirmReports(long durableSequence) {
        confirmers.values().forEach(confirmer -> confirmer.confirmReports(durableSequence));
    }

    private ControlResponse.Status createStatus() {
        RobotStatus status = agent.getStatus();
        return new ControlResponse.Status(
                agent.findGateway()
                        .map(gateway -> gateway.host() + ":" + gateway.basePort())
                        .orElse(null),
                Json.formatEnum(status.getCondition()).replace("condition_", ""),
                HexFormat.of().toHexDigits(status.getRunningModelId()),
                HexFormat.of().toHexDigits(status.getKnownGoodModelId()),
                agent.getUnacknowledgedReportCount());
    }
}
