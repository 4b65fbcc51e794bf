package dev.koru.api.trust;

/**
 * The version of a cluster's root keys.
 *
 * @param version 1 at first. Each rotation and each retirement adds 1
 */
public record TrustVersion(int version) {}
