package dev.koru.api.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The name, address and roles of a node.
 *
 * @param name unique in the cluster
 * @param host host name or IP address
 * @param basePort first of the consecutive ports that the node uses; it serves the HTTP API
 * @param roles the roles that the node runs
 * @param region the failure domain, such as a cloud region. Either every node has one or none has
 */
public record NodeSpec(
        String name,
        String host,
        int basePort,
        List<NodeRole> roles,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String region) {
    static final int MAX_BASE_PORT = 65_500;

    public NodeSpec {
        Validation.requireName("name", name);
        Validation.requireHost("host", host);
        Validation.requireRange("base_port", basePort, 1, MAX_BASE_PORT);
        Validation.require(!roles.isEmpty(), "roles must not be empty");
        if (region != null) {
            Validation.requireName("region", region);
        }
    }

    /** Creates a node without a region. */
    public NodeSpec(String name, String host, int basePort, List<NodeRole> roles) {
        this(name, host, basePort, roles, null);
    }

    /** An empty {@code otherRegion} removes the region. */
    public NodeSpec withRegion(String otherRegion) {
        return new NodeSpec(name, host, basePort, roles, otherRegion.isEmpty() ? null : otherRegion);
    }

    /** Returns the base URL of the node's HTTP server. */
    public URI toUrl() {
        return createApiUrl(host, basePort);
    }

    public static URI createApiUrl(String host, int port) {
        return URI.create("https://" + formatAddress(host, port));
    }

    /** Returns {@code HOST:PORT}. It accepts any host, because earlier releases saved malformed ones. */
    public static String formatAddress(String host, int port) {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }

    /** Checks the host of a new request. Constructors must not, because they also read what was saved. */
    public static void checkNewHost(String field, String host) {
        try {
            createApiUrl(host, 1);
        } catch (IllegalArgumentException e) {
            throw ApiException.invalid(
                    field + " must be a host name or an IP address, but is " + Validation.quote(host));
        }
    }
}
