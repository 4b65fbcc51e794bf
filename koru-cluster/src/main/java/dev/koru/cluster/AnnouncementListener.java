package dev.koru.cluster;

import dev.koru.protocol.Services;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import java.util.List;

/** Lets a node without the controller role learn the current controllers, after all those that it knows were replaced. It also receives rotated keys. */
public final class AnnouncementListener implements ConnectionListener<ControllerRequest> {
    private final NodeContext context;
    private final Connection<ControllerResponse> connection;

    private AnnouncementListener(NodeContext context, Connection<ControllerResponse> connection) {
        this.context = context;
        this.connection = connection;
    }

    /** Listens on the controller port. It blocks, so do not call it on an event loop. */
    public static void listen(NodeContext context) {
        context.environment()
                .getNetwork()
                .listen(
                        Services.CONTROLLER,
                        List.of(context.environment().createEventLoop("announcements")),
                        connection -> new AnnouncementListener(context, connection));
    }

    @Override
    public void onMessage(ControllerRequest request) {
        if (request.hasLeaderAnnouncement()) {
            context.directory().acceptAnnouncement(request.getLeaderAnnouncement());
            connection.send(ControllerResponse.getDefaultInstance());
        } else if (request.hasNodeKeys()) {
            context.trust()
                    .installKeys(request.getNodeKeys())
                    .thenAcceptAsync(connection::send, connection.getEventLoop());
        } else {
            connection.close();
        }
    }

    @Override
    public void onClose(String reason) {}
}
