package dev.koru.api.cluster;

import dev.koru.api.Validation;

/**
 * Where the robots of a site download models first.
 *
 * @param robotId the id under which the cache is enrolled; the inventory gives its site
 * @param address {@code HOST:BASE_PORT}, or empty to remove the cache
 */
public record SiteCacheAddress(String robotId, String address) {
    public SiteCacheAddress {
        Validation.require(
                address.isEmpty() || address.matches("([A-Za-z0-9.-]{1,253}|\\[[0-9A-Fa-f:.]{2,45}]):[0-9]{1,5}"),
                "address must have the form HOST:BASE_PORT, but is " + Validation.quote(address));
        if (!address.isEmpty()) {
            Validation.requireRange("the base port", parseBasePort(address), 1, NodeSpec.MAX_BASE_PORT);
        }
    }

    public static SiteCacheAddress of(String robotId, String host, int basePort) {
        return new SiteCacheAddress(robotId, NodeSpec.formatAddress(host, basePort));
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
