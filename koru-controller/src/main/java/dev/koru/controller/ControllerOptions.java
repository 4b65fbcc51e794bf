package dev.koru.controller;

/**
 * What a controller needs in addition to its {@link dev.koru.cluster.NodeContext}.
 *
 * @param maxHeapBytes heap size that every node is assumed to have; it limits the inventory
 */
public record ControllerOptions(long maxHeapBytes) {}
