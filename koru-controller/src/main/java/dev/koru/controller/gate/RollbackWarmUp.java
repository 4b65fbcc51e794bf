package dev.koru.controller.gate;

import dev.koru.cluster.NodeContext;
import dev.koru.controller.policy.Policies;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.OrderBuilder;
import dev.koru.controller.state.OrderControl;
import dev.koru.gate.offline.GateWarmUp;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.GateStep;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.protocol.wire.Scope;
import dev.koru.security.Identity;
import dev.koru.security.OrderSignatures;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the code from an alarm to its saved order on sample evidence, because loading it would delay the first rollback
 * (journal/first-rollback.md). It has no reference to the replica or the network, so it can send and save nothing.
 */
final class RollbackWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(RollbackWarmUp.class);

    /** Each round applies the command twice, and JDK 17 generates a class at the 16th call of a reflective accessor. */
    private static final int ROUND_COUNT = 8;

    /** From this many cohorts, uncompiled passes over them delay a rollback by tens of milliseconds. */
    private static final int LARGE_COHORT_COUNT = 10_000;

    private final Identity identity;
    private final Executor worker;
    private boolean started;
    private boolean gateWarmUpStarted;

    RollbackWarmUp(NodeContext context) {
        identity = context.credentials().identity();
        worker = context.environment().createWorker("controller-rollback-warm-up");
    }

    /** Compiles the gate on a worker, once the fleet of {@code state} is large. Call it on the gates' event loop. */
    void observeFleet(ControllerState state) {
        if (!gateWarmUpStarted && state.getInventory().getTable().getCohortsCount() >= LARGE_COHORT_COUNT) {
            gateWarmUpStarted = true;
            worker.execute(GateWarmUp::runManyRollbacks);
        }
    }

    /** Starts the warm-up on a worker, unless an earlier call has. Call it on the gates' event loop. */
    void startOnce(ControllerState state, RolloutRecord rollout, GateClock clock) {
        if (started) {
            return;
        }
        started = true;
        GateStep step = clock.toWallTime(createSampleStep());
        worker.execute(() -> {
            try {
                for (int round = 0; round < ROUND_COUNT; round++) {
                    runRound(state, rollout, step);
                }
            } catch (RuntimeException e) {
                // A failure must not halt every replica at the start of a rollout.
                LOG.debug("Skipping the warm-up of revert orders", e);
            }
        });
    }

    /** Returns the state that would follow {@code state}, and discards the order. */
    ControllerState runRound(ControllerState state, RolloutRecord rollout, GateStep step) {
        Command command = GateCommands.createRollback(state, rollout, step.getRollbacks(0));
        Policies.checkCommand(state, command);
        RevertOrder order = OrderSignatures.signAsNode(OrderBuilder.createOrder(state, command), identity);
        return Commands.applyCommand(state, OrderControl.createCommand(state, order));
    }

    static GateStep createSampleStep() {
        Evidence.Arm arm = Evidence.Arm.newBuilder()
                .setEventCount(1)
                .setWorkingSeconds(1)
                .setExpectedCount(1)
                .build();
        GateStep.Builder step = GateStep.newBuilder();
        step.addRollbacksBuilder()
                .getEvidenceBuilder()
                .setScope(Scope.newBuilder().setKind(Scope.Kind.KIND_FLEET))
                .setCanary(arm)
                .setControl(arm)
                .setOnsetMillis(0)
                .setRatioSinceOnset(1)
                .addWorstCohorts(Evidence.Contribution.getDefaultInstance())
                .addSeries(Evidence.Point.getDefaultInstance());
        return step.build();
    }
}
