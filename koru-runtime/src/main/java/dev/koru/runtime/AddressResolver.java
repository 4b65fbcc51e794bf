package dev.koru.runtime;

import java.util.Optional;

/** Maps node names to addresses without blocking. Thread-safe. */
@FunctionalInterface
public interface AddressResolver {
    /** Returns the address that this node dials. */
    Optional<NodeAddress> findAddress(String nodeName);

    /** Returns the address that may be passed on to other nodes. */
    default Optional<NodeAddress> findAdvertisedAddress(String nodeName) {
        return findAddress(nodeName);
    }
}
