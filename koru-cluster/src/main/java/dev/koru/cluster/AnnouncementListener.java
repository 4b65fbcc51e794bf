package dev.koru.cluster;

import dev.koru.protocol.Services;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import java.util.List;

/** Lets a node without the controller role learn the current controllers, after all those that it knows were replaced. */
public final class AnnouncementListener implements ConnectionListener<ControllerRequest> {
    private final NodeDirectory directory;
    private final Connection<ControllerResponse> connection;

    private AnnouncementListener(NodeDirectory directory, Connection<ControllerResponse> connection) {
        this.directory = directory;
        this.connection = connection;
    }

    /** Listens on the controller port. It blocks, so do not call it on an event loop. */
    public static void listen(NodeContext context) {
        context.environment()
                .getNetwork()
                .listen(
                        Services.CONTROLLER,
                        List.of(context.environment().createEventLoop("announcements")),
                        connection -> new AnnouncementListener(context.directory(), connection));
    }

    @Override
    public void onMessage(ControllerRequest request) {
        if (request.hasLeaderAnnouncement()) {
            directory.acceptAnnouncement(request.getLeaderAnnouncement());
            connection.send(ControllerResponse.getDefaultInstance());
        } else {
            connection.close();
        }
    }

    @Override
    public void onClose(String reason) {}
}
