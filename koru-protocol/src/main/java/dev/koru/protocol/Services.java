package dev.koru.protocol;

import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.protocol.wire.GatewayMessage;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.RobotMessage;
import dev.koru.protocol.wire.SiteHolds;
import dev.koru.protocol.wire.SiteReport;
import dev.koru.protocol.wire.SuspendRequest;
import dev.koru.protocol.wire.SuspendResponse;
import dev.koru.runtime.Port;
import dev.koru.runtime.Service;

/** The services that more than one module speaks. */
public final class Services {
    private static final int KIB = 1024;
    private static final int MIB = 1024 * KIB;

    public static final Service<RobotMessage, GatewayMessage> ROBOT =
            new Service<>(Port.ROBOT, RobotMessage.parser(), RobotLimits.MAX_FRAME_BYTES, GatewayMessage.parser(), MIB);
    public static final Service<SiteReport, SiteHolds> SITE =
            new Service<>(Port.ROBOT, SiteReport.parser(), 16 * KIB, SiteHolds.parser(), 16 * KIB);
    public static final Service<SuspendRequest, SuspendResponse> SUSPEND = createSuspendService(Port.SUSPEND);
    public static final Service<SuspendRequest, SuspendResponse> SUSPEND_RELAY =
            createSuspendService(Port.SUSPEND_RELAY);
    public static final Service<ControllerRequest, ControllerResponse> CONTROLLER = new Service<>(
            Port.CONTROLLER, ControllerRequest.parser(), 64 * MIB, ControllerResponse.parser(), 256 * MIB);
    public static final Service<IngestRequest, IngestResponse> INGEST =
            new Service<>(Port.INGEST, IngestRequest.parser(), 64 * MIB, IngestResponse.parser(), 256 * MIB);

    private Services() {}

    private static Service<SuspendRequest, SuspendResponse> createSuspendService(Port port) {
        return new Service<>(port, SuspendRequest.parser(), MIB, SuspendResponse.parser(), MIB);
    }
}
