package dev.koru.api.trust;

/**
 * A rotation or a retirement of root keys.
 *
 * @param chain the cluster's chain with further versions, in Base64
 * @param force whether to retire a root although nodes or robots depend on it
 */
public record TrustChange(String chain, boolean force) {}
