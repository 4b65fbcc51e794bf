package dev.koru.api.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.koru.api.Validation;
import org.jspecify.annotations.Nullable;

/**
 * Where the robots of a site download models first.
 *
 * @param robotId the id under which the cache is enrolled; the inventory gives its site
 * @param address {@code HOST:BASE_PORT}, or empty to remove the cache
 * @param keyDigest the key with which the cache may hold its site, as a site node. In a change, empty revokes it and absent keeps it
 */
public record SiteCacheAddress(
        String robotId,
        String address,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String keyDigest) {
    public SiteCacheAddress {
        if (keyDigest != null && !keyDigest.isEmpty()) {
            Validation.requireDigest("key_digest", keyDigest);
        }
        Validation.require(
                address.isEmpty() || address.matches("([A-Za-z0-9.-]{1,253}|\\[[0-9A-Fa-f:.]{2,45}]):[0-9]{1,5}"),
                "address must have the form HOST:BASE_PORT, but is " + Validation.quote(address));
        if (!address.isEmpty()) {
            Validation.requireRange("the base port", parseBasePort(address), 1, NodeSpec.MAX_BASE_PORT);
        }
    }

    /** Creates a change that keeps the cache's key. */
    public SiteCacheAddress(String robotId, String address) {
        this(robotId, address, null);
    }

    /** {@code keyDigest} is empty for a cache that is no site node. */
    public static SiteCacheAddress of(String robotId, String host, int basePort, String keyDigest) {
        return new SiteCacheAddress(
                robotId, NodeSpec.formatAddress(host, basePort), keyDigest.isEmpty() ? null : keyDigest);
    }

    public String parseHost() {
        return address.replaceAll("^\\[|]?:[0-9]+$", "");
    }

    public int parseBasePort() {
        return address.isEmpty() ? 0 : parseBasePort(address);
    }

    private static int parseBasePort(String address) {
        return Integer.parseInt(address.substring(address.lastIndexOf(':') + 1));
    }
}
