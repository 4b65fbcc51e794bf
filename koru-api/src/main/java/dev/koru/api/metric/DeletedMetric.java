package dev.koru.api.metric;

/**
 * The confirmation that a definition no longer exists.
 *
 * @param name the metric that is no longer defined
 */
public record DeletedMetric(String name) {}
