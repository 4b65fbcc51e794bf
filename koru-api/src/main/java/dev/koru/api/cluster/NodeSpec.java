package dev.koru.api.cluster;

import dev.koru.api.Validation;
import java.net.URI;
import java.util.List;

/**
 * The name, address and roles of a node.
 *
 * @param name unique in the cluster
 * @param host host name or IP address
 * @param basePort first of the consecutive ports that the node uses; it serves the HTTP API
 * @param roles the roles that the node runs
 */
public record NodeSpec(String name, String host, int basePort, List<NodeRole> roles) {
    static final int MAX_BASE_PORT = 65_500;

    public NodeSpec {
        Validation.requireName("name", name);
        Validation.requireHost("host", host);
        Validation.requireRange("base_port", basePort, 1, MAX_BASE_PORT);
        Validation.require(!roles.isEmpty(), "roles must not be empty");
    }

    /** Returns the base URL of the node's HTTP server. */
    public URI toUrl() {
        return createApiUrl(host, basePort);
    }

    public static URI createApiUrl(String host, int port) {
        return URI.create("https://" + (host.contains(":") ? "[" + host + "]" : host) + ":" + port);
    }
}
