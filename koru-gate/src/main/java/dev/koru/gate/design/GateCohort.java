package dev.koru.gate.design;

/** One cohort that a rollout targets. */
public record GateCohort(int id, int siteId, String hardwareRevision, String task, int robotCount) {}
