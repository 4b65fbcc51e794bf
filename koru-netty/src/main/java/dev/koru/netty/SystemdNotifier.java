package dev.koru.netty;

import dev.koru.runtime.EventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells systemd that a service is ready and alive, as {@code sd_notify(3)} does. The JDK has no such socket. */
public final class SystemdNotifier {
    private static final Logger LOG = LoggerFactory.getLogger(SystemdNotifier.class);

    private SystemdNotifier() {}

    /** Notifies from {@code eventLoop}, and does nothing unless {@code variables} come from a unit. */
    public static void startNotifying(Map<String, String> variables, EventLoop eventLoop) {
        String socketName = variables.get("NOTIFY_SOCKET");
        String timeoutMicros = variables.get("WATCHDOG_USEC");
        if (socketName == null) {
            return;
        }
        eventLoop.execute(() -> sendNotification(socketName, "READY=1"));
        if (timeoutMicros != null) {
            eventLoop.scheduleRepeating(
                    Duration.of(Long.parseLong(timeoutMicros) / 4, ChronoUnit.MICROS),
                    () -> sendNotification(socketName, "WATCHDOG=1"));
        }
    }

    private static void sendNotification(String socketName, String text) {
        try {
            if (!Epoll.isAvailable() || socketName.startsWith("@")) {
                new ProcessBuilder("systemd-notify", text).inheritIO().start();
                return;
            }
            Socket socket = Socket.newSocketDomainDgram();
            try {
                ByteBuffer message =
                        ByteBuffer.allocateDirect(text.length()).put(text.getBytes(StandardCharsets.UTF_8));
                socket.sendToDomainSocket(message, 0, message.position(), socketName.getBytes(StandardCharsets.UTF_8));
            } finally {
                socket.close();
            }
        } catch (IOException e) {
            LOG.warn("Cannot notify systemd: {}", e.toString());
        }
    }
}
