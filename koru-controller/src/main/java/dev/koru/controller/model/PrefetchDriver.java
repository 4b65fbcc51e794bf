package dev.koru.controller.model;

import dev.koru.controller.proto.ChangePrefetches;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.PrefetchRecord;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.Prefetches;
import dev.koru.runtime.Environment;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;

/**
 * Saves the opening and closing of download windows while this replica leads, so robots and gateways need no wall clock.
 * Runs on the replica's event loop.
 */
public final class PrefetchDriver {
    private static final Duration REVIEW_PERIOD = Duration.ofSeconds(1);

    private final Environment environment;
    private final Replica replica;
    private CompletableFuture<?> proposal = CompletableFuture.allOf();

    public PrefetchDriver(Environment environment, Replica replica) {
        this.environment = environment;
        this.replica = replica;
    }

    /** Thread-safe. */
    public void start() {
        replica.getEventLoop().scheduleRepeating(REVIEW_PERIOD, this::reviewPrefetches);
    }

    private void reviewPrefetches() {
        ComponentStates.selectEach(replica.getState()).forEach(this::reviewComponent);
    }

    private void reviewComponent(ControllerState state) {
        if (!replica.canAppend() || !proposal.isDone()) {
            return;
        }
        Instant now = environment.getWallTime();
        ChangePrefetches.Builder change = ChangePrefetches.newBuilder();
        for (PrefetchRecord prefetch : state.getPrefetchesList()) {
            boolean closed = Prefetches.isOutsideWindow(prefetch, now);
            if (now.toEpochMilli() >= prefetch.getExpiryEpochMillis()) {
                change.addExpiredIds(prefetch.getId());
            } else if (closed && !prefetch.getPaused()) {
                change.addPausedIds(prefetch.getId());
            } else if (!closed && prefetch.getPaused()) {
                change.addResumedIds(prefetch.getId());
            }
        }
        if (!change.build().equals(ChangePrefetches.getDefaultInstance())) {
            proposal = replica.propose(Commands.createCommand(Commands.SYSTEM_ACTOR)
                    .setChangePrefetches(change.setComponent(state.getSelectedComponent()))
                    .build());
        }
    }
}
