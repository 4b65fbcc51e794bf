package dev.koru.runtime;

/**
 * Where a node listens.
 *
 * @param name the name that the node's certificate must have, or empty to accept any node of the cluster
 */
public record NodeAddress(String name, String host, int basePort) {
    public int getPort(Port port) {
        return basePort + port.getOffset();
    }
}
