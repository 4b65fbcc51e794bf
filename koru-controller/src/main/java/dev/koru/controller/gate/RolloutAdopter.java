package dev.koru.controller.gate;

import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.StepRollout;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.StoredDocuments;
import dev.koru.gate.history.FleetHistory;
import dev.koru.protocol.wire.GateStep;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plans the active rollouts whose plans an upgrade has discarded, while this replica leads. They keep their stage and
 * canaries, and their evidence starts anew. Runs on the replica's event loop.
 */
public final class RolloutAdopter {
    private static final Logger LOG = LoggerFactory.getLogger(RolloutAdopter.class);
    private static final Duration REVIEW_PERIOD = Duration.ofSeconds(1);

    private final Replica replica;
    private final PartitionCaller partitions;
    private final Executor worker;
    private CompletableFuture<?> pendingAdoption = CompletableFuture.allOf();

    public RolloutAdopter(Replica replica, PartitionCaller partitions, Executor worker) {
        this.replica = replica;
        this.partitions = partitions;
        this.worker = worker;
    }

    /** Thread-safe. */
    public void start() {
        replica.getEventLoop().scheduleRepeating(REVIEW_PERIOD, this::adoptRollouts);
    }

    private void adoptRollouts() {
        if (!replica.canAppend() || !pendingAdoption.isDone()) {
            return;
        }
        ControllerState state = replica.getState();
        List<RolloutRecord> rollouts = Rollouts.listActive(state).stream()
                .filter(rollout -> rollout.getGatePlan().isEmpty())
                .toList();
        if (rollouts.isEmpty()) {
            return;
        }
        pendingAdoption = GatePlans.fetchHistory(partitions, state, worker)
                .thenApplyAsync(
                        history -> rollouts.stream()
                                .map(rollout -> createCommand(state, rollout, history))
                                .toList(),
                        worker)
                .thenComposeAsync(
                        commands -> CompletableFuture.allOf(
                                commands.stream().map(replica::propose).toArray(CompletableFuture[]::new)),
                        replica.getEventLoop())
                .whenComplete((result, failure) -> {
                    if (failure != null) {
                        LOG.warn("Cannot plan the active rollouts yet: {}", failure.getMessage());
                    }
                });
    }

    private static Command createCommand(ControllerState state, RolloutRecord rollout, FleetHistory history) {
        return Commands.createCommand(Commands.SYSTEM_ACTOR)
                .setStepRollout(StepRollout.newBuilder()
                        .setRolloutId(rollout.getId())
                        .setStep(GateStep.newBuilder().setExpectedStepCount(rollout.getGateStepCount()))
                        .setGatePlan(GatePlans.createPlan(
                                        state,
                                        StoredDocuments.readSpec(rollout),
                                        rollout.getModel().getDigest(),
                                        Rollouts.getTargetCohorts(rollout),
                                        history,
                                        rollout.getId())
                                .toByteString()))
                .build();
    }
}
