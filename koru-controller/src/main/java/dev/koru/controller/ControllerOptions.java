package dev.koru.controller;

import dev.koru.security.CertificateAuthority;

/**
 * What a controller needs in addition to its {@link dev.koru.cluster.NodeContext}.
 *
 * @param robotAuthority issues certificates on enrollment and renewal
 * @param maxHeapBytes heap size that every node is assumed to have; it limits the inventory
 */
public record ControllerOptions(CertificateAuthority robotAuthority, long maxHeapBytes) {}
