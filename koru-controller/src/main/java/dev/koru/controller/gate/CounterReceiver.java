package dev.koru.controller.gate;

import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.state.Cohorts;
import dev.koru.controller.state.Rollouts;
import dev.koru.count.CohortCounts;
import dev.koru.gate.state.Conditions;
import dev.koru.protocol.Components;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.CounterBatch;
import dev.koru.protocol.wire.CounterReceipt;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.IncidentCounter;
import dev.koru.protocol.wire.RobotCounters;
import dev.koru.protocol.wire.RobotGauges;
import dev.koru.runtime.EventLoop;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Adds the counters and gauges from the gateways to the counts that all gates read. Runs on the gates' event loop. */
final class CounterReceiver {
    /** The gauges are requested early, so that those of all gateways have arrived when they take effect. */
    private static final long GAUGE_REQUEST_AGE_MILLIS = 1250;

    private static final long GAUGE_USE_AGE_MILLIS = 2000;
    private static final long GAUGE_PERIOD_MILLIS = 100;

    /** A debounce time within this share of the cohort's is kept. */
    private static final double DEBOUNCE_TOLERANCE = 0.2;

    private final GateInputs inputs;
    private final EventLoop gateLoop;
    private ControllerState state = ControllerState.getDefaultInstance();
    private Set<Long> uncontrolledModelIds = Set.of();
    private List<Integer> delayedPartitionIds = List.of();
    private List<Integer> stalePartitionIds = List.of();
    private final long startMillis;
    private long nextGaugeMillis = Long.MIN_VALUE;

    CounterReceiver(GateInputs inputs, EventLoop gateLoop) {
        this.inputs = inputs;
        this.gateLoop = gateLoop;
        startMillis = gateLoop.getTimeMillis();
    }

    void setState(ControllerState newState) {
        state = newState;
        uncontrolledModelIds = Rollouts.listMonitored(state).stream()
                .filter(rollout ->
                        Rollouts.isWatched(rollout) || rollout.getStageIndex() == rollout.getStagesCount() - 1)
                .map(rollout -> ModelDigests.toModelId(rollout.getModel().getDigest()))
                .collect(Collectors.toSet());
    }

    /** Applies {@code batch}, which was sent at {@code sentTimeMillis} on this process's clock. */
    CounterReceipt acceptBatch(String gatewayName, CounterBatch batch, long sentTimeMillis) {
        CounterReceipt.Builder receipt = CounterReceipt.newBuilder()
                .setTimeMillis(gateLoop.getTimeMillis())
                .addAllDelayedPartitionIds(delayedPartitionIds)
                .addAllStalePartitionIds(stalePartitionIds);
        if (batch.getGeneration() != state.getStamp().getGeneration()) {
            return receipt.build();
        }
        inputs.counts().forEach(counts -> counts.advanceTime(inputs.clock().getTimeMillis()));
        FleetTable fleet = state.getInventory().getTable();
        long transitMillis = gateLoop.getTimeMillis() - sentTimeMillis;
        for (RobotCounters counters : batch.getCountersList()) {
            if (counters.getRobotId() < fleet.getRobotNamesCount()
                    && counters.getCohortId() < fleet.getCohortsCount()) {
                inputs.counts().addCounters(counters, transitMillis, this::mayJudge);
                addDebounces(receipt, counters);
            }
        }
        for (RobotGauges gauges : batch.getGaugesList()) {
            inputs.counts().setGatewayGauges(gatewayName, gauges, this::mayJudge);
        }
        return receipt.build();
    }

    /** Selects the partitions whose working time comes from the gateways, if that is due. */
    void updateGauges() {
        if (gateLoop.getTimeMillis() >= nextGaugeMillis) {
            nextGaugeMillis = gateLoop.getTimeMillis() + GAUGE_PERIOD_MILLIS;
            delayedPartitionIds = listPartitionsOlderThan(GAUGE_REQUEST_AGE_MILLIS);
            stalePartitionIds = listPartitionsOlderThan(Conditions.MAX_DATA_AGE_MILLIS);
            inputs.counts().forEach(counts -> counts.advanceTime(inputs.clock().getTimeMillis()));
            Set<Integer> gaugedIds = Set.copyOf(listPartitionsOlderThan(GAUGE_USE_AGE_MILLIS));
            inputs.counts().forEach(counts -> counts.setDelayedPartitions(gaugedIds, this::isInSilentPartition));
        }
    }

    private boolean isInSilentPartition(int cohortId) {
        FleetTable fleet = state.getInventory().getTable();
        return gateLoop.getTimeMillis() - startMillis > GAUGE_USE_AGE_MILLIS
                && cohortId < fleet.getCohortsCount()
                && inputs.partitions()
                        .findDataAgeMillis(Cohorts.getSite(fleet, cohortId).getPartitionId())
                        .isEmpty();
    }

    /**
     * A replica that acts without a majority may see only its own region, during an outage that raises incidents. Without controls,
     * only stored counts may then lead to a rollback.
     */
    private boolean mayJudge(long modelId) {
        return inputs.replica().canAppend()
                || !inputs.replica().mayActOnAlarm()
                || !uncontrolledModelIds.contains(modelId);
    }

    private void addDebounces(CounterReceipt.Builder receipt, RobotCounters counters) {
        CohortCounts cohort = inputs.counts().getCounts(Components.MAIN).getCohort(counters.getCohortId());
        for (IncidentCounter counter : counters.getCounts().getCountersList()) {
            if (counter.getAgeMillis() > 0 || !cohort.isPublished()) {
                continue;
            }
            int debounceMillis = (int) cohort.getDebounceMillis(counter.getMetricId());
            if (Math.abs(counter.getDebounceMillis() - debounceMillis) > DEBOUNCE_TOLERANCE * debounceMillis) {
                receipt.addDebouncesBuilder()
                        .setCohortId(counters.getCohortId())
                        .setMetricId(counter.getMetricId())
                        .setDebounceMillis(debounceMillis);
            }
        }
    }

    /** Includes the partitions that have published nothing. */
    private List<Integer> listPartitionsOlderThan(long maxAgeMillis) {
        return IntStream.range(0, state.getTopology().getPartitionsCount())
                .filter(id -> inputs.partitions().findDataAgeMillis(id).orElse(Long.MAX_VALUE) > maxAgeMillis)
                .boxed()
                .toList();
    }
}
