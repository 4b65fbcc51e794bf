package dev.koru.api.robot;

/** Names a robot, whose id can have characters that a path cannot. */
public record TimelineQuery(String robotId) {}
