package dev.koru.controller.gate;

import dev.koru.api.rollout.Explanation;
import dev.koru.api.rollout.RolloutState;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.Rollouts;
import dev.koru.protocol.wire.PartitionUpdate;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/**
 * Keeps a gate for each active rollout. Followers score too, so a new leader already has the evidence. Call it on the
 * replica's event loop, which runs neither planning nor API queries.
 */
public final class GateRunner {
    /** Advances and notices are considered at this period. Rollbacks are proposed as the scores arrive. */
    private static final Duration REVIEW_PERIOD = Duration.ofMillis(250);

    private final Environment environment;
    private final Replica replica;
    private final PartitionTracker partitions;
    private final Map<Long, RolloutDriver> drivers = new LinkedHashMap<>();
    private final Executor loader;
    private List<RolloutRecord> activeRollouts = List.of();

    public GateRunner(Environment environment, Replica replica, PartitionTracker partitions) {
        this.environment = environment;
        this.replica = replica;
        this.partitions = partitions;
        loader = environment.createWorker("controller-gate-loader");
    }

    /** Thread-safe. */
    public void start() {
        replica.getEventLoop()
                .scheduleRepeating(
                        REVIEW_PERIOD, () -> List.copyOf(drivers.values()).forEach(RolloutDriver::reviewRollout));
    }

    public void onState(ControllerState state) {
        List<RolloutRecord> previouslyActive = activeRollouts;
        activeRollouts = Rollouts.listActive(state);
        drivers.keySet()
                .retainAll(activeRollouts.stream().map(RolloutRecord::getId).toList());
        for (RolloutRecord rollout : activeRollouts) {
            RolloutDriver driver = drivers.get(rollout.getId());
            if (driver != null) {
                driver.getEvaluator().setSavedState(state, rollout);
                driver.checkAlarm();
            } else if (previouslyActive.stream().noneMatch(previous -> previous.getId() == rollout.getId())) {
                loadGate(state, rollout);
            }
        }
    }

    /** Scores {@code update}, which was sent at {@code sentTimeMillis} on this process's clock. */
    public void acceptUpdate(PartitionUpdate update, long sentTimeMillis) {
        long dataTimeMillis = sentTimeMillis - Integer.toUnsignedLong(update.getDataAgeMillis());
        partitions.recordUpdate(update, dataTimeMillis);
        for (PartitionUpdate.Scores scores : update.getRolloutsList()) {
            RolloutDriver driver = drivers.get(scores.getRolloutId());
            if (driver != null) {
                driver.getEvaluator()
                        .acceptScores(
                                update.getPartitionId(), update.getLogIndex(), scores.getScores(), dataTimeMillis);
                driver.checkAlarm();
            }
        }
    }

    /** Returns the current verdict of each active rollout, by rollout id. */
    public Map<Long, Explanation> explainRollouts() {
        Map<Long, Explanation> explanations = new HashMap<>();
        for (RolloutRecord rollout : activeRollouts) {
            RolloutDriver driver = drivers.get(rollout.getId());
            explanations.put(
                    rollout.getId(),
                    driver == null
                            ? explainLoading(rollout)
                            : driver.getEvaluator().explainVerdict());
        }
        return explanations;
    }

    /** Parses the plan, which can have megabytes, on the worker. Scores are cumulative, so those that arrive meanwhile are dropped. */
    private void loadGate(ControllerState state, RolloutRecord rollout) {
        EventLoop eventLoop = replica.getEventLoop();
        loader.execute(() -> {
            RolloutEvaluator evaluator = new RolloutEvaluator(environment, eventLoop, state, rollout);
            eventLoop.execute(() -> {
                drivers.put(rollout.getId(), new RolloutDriver(replica, evaluator));
                onState(replica.publishState());
            });
        });
    }

    private static Explanation explainLoading(RolloutRecord rollout) {
        return new Explanation(
                rollout.getName(),
                RolloutState.valueOf(rollout.getState().name()),
                rollout.getStageIndex() + 1,
                Explanation.Verdict.HOLD,
                List.of("The gate is loading its plan."),
                null,
                List.of());
    }
}
