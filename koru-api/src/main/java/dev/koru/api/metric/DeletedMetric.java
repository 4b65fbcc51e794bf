package dev.koru.api.metric;

/** The confirmation that a definition no longer exists. */
public record DeletedMetric(String name) {}
