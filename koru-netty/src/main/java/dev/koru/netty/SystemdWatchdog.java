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

/** Tells systemd that an event loop runs, as {@code sd_notify(3)} does. The JDK has no datagram Unix domain socket. */
public final class SystemdWatchdog {
    private static final Logger LOG = LoggerFactory.getLogger(SystemdWatchdog.class);
    private static final String MESSAGE = "WATCHDOG=1";

    private SystemdWatchdog() {}

    /** Does nothing unless {@code variables} come from a unit with {@code WatchdogSec}. */
    public static void startNotifying(Map<String, String> variables, EventLoop eventLoop) {
        String socketName = variables.get("NOTIFY_SOCKET");
        String timeoutMicros = variables.get("WATCHDOG_USEC");
        if (socketName != null && timeoutMicros != null) {
            eventLoop.scheduleRepeating(
                    Duration.of(Long.parseLong(timeoutMicros) / 4, ChronoUnit.MICROS),
                    () -> sendNotification(socketName));
        }
    }

    private static void sendNotification(String socketName) {
        try {
            if (!Epoll.isAvailable() || socketName.startsWith("@")) {
                new ProcessBuilder("systemd-notify", MESSAGE).inheritIO().start();
                return;
            }
            Socket socket = Socket.newSocketDomainDgram();
            try {
                ByteBuffer message =
                        ByteBuffer.allocateDirect(MESSAGE.length()).put(MESSAGE.getBytes(StandardCharsets.UTF_8));
                socket.sendToDomainSocket(message, 0, message.position(), socketName.getBytes(StandardCharsets.UTF_8));
            } finally {
                socket.close();
            }
        } catch (IOException e) {
            LOG.warn("Cannot notify systemd: {}", e.toString());
        }
    }
}
