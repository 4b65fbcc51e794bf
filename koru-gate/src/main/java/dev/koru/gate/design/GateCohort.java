package dev.koru.gate.design;

import java.util.List;

/**
 * One cohort that a rollout targets.
 *
 * @param labels of the form {@code key=value}; empty while a replica that has no scopes for them may run the gate
 */
public record GateCohort(
        int id, int siteId, String hardwareRevision, String task, int robotCount, List<String> labels) {
    public GateCohort(int id, int siteId, String hardwareRevision, String task, int robotCount) {
        this(id, siteId, hardwareRevision, task, robotCount, List.of());
    }
}
