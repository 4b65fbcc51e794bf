package dev.koru.agent.local;

import java.io.IOException;
import java.nio.channels.SocketChannel;

/** One connection to the control socket, as {@link RequestDispatcher} presents it to a control process. */
public final class FakeReporter {
    private final LocalControlProcess control;
    private final SocketClient client;

    public FakeReporter(LocalControlProcess control) throws IOException {
        this.control = control;
        try (SocketChannel channel = SocketChannel.open()) {
            client = new SocketClient(channel);
        }
    }

    public void sendReport() {
        control.recordReporter(client);
    }

    public void close() {
        control.onClientClosed(client);
    }
}
