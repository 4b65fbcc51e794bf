package dev.koru.ingest.state;

import dev.koru.gate.plan.GatePlan;
import dev.koru.protocol.wire.MonitoredRollout;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The parsed plans of the active rollouts, shared by a node's partitions. A rollout's plan never changes. Parsing that of
 * a large fleet takes as long as an election timeout, so a worker does it before the plan enters a log. Thread-safe.
 */
public final class GatePlanCache {
    private final Map<Long, GatePlan> plansByRolloutId = new ConcurrentHashMap<>();

    /** Computes what the partitions will need of {@code rollouts}, and discards all other plans. */
    public void preparePlans(List<MonitoredRollout> rollouts) {
        plansByRolloutId
                .keySet()
                .retainAll(rollouts.stream().map(MonitoredRollout::getRolloutId).toList());
        for (MonitoredRollout rollout : rollouts) {
            GatePlan plan = getPlan(rollout);
            plan.getDesign(rollout.getStageIndex());
            plan.toByteString();
        }
    }

    GatePlan getPlan(MonitoredRollout rollout) {
        return plansByRolloutId.computeIfAbsent(
                rollout.getRolloutId(),
                id -> GatePlan.fromBytes(rollout.getGatePlan().toByteArray()));
    }
}
