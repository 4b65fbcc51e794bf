package dev.koru.protocol.report;

/** Identifies the readings of one name and kind. */
public record MetricKey(String name, boolean isCounter) {}
