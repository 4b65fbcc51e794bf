package dev.koru.api.client;

import java.net.InetAddress;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * One way to reach a server.
 *
 * @param address one of the addresses of the server's host name; absent if the JDK or a proxy resolves the name
 */
public record Destination(URI server, @Nullable InetAddress address) {
    @Override
    public String toString() {
        return address == null || server.getHost().equals(address.getHostAddress())
                ? server.toString()
                : server + " at " + address.getHostAddress();
    }
}
