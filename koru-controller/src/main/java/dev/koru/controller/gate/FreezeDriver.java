package dev.koru.controller.gate;

import dev.koru.controller.proto.ChangeRollout;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.Lineages;
import dev.koru.controller.state.Rollouts;
import dev.koru.controller.state.StoredDocuments;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.runtime.Environment;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Saves the start and end of freeze windows while this replica leads. Directives then keep a robot that missed its
 * cohort's switch from making it during a window, without a clock on gateways or robots. Runs on the replica's event loop.
 */
public final class FreezeDriver {
    private static final Duration REVIEW_PERIOD = Duration.ofSeconds(1);

    private final Environment environment;
    private final Replica replica;
    private final Map<Long, FreezeSchedule> schedulesByRolloutId = new HashMap<>();
    private final Set<Long> pendingRolloutIds = new HashSet<>();

    public FreezeDriver(Environment environment, Replica replica) {
        this.environment = environment;
        this.replica = replica;
    }

    /** Thread-safe. */
    public void start() {
        replica.getEventLoop().execute(() -> replica.setLeadershipListener(this::reviewRollouts));
        replica.getEventLoop().scheduleRepeating(REVIEW_PERIOD, this::reviewRollouts);
    }

    /** A new leader proposes during its takeover wait, so that it confirms no grant before a missed window is saved. */
    private void reviewRollouts() {
        if (!replica.isLeader()) {
            return;
        }
        ControllerState state = replica.getState();
        Set<Long> promotingIds = ComponentStates.selectEach(state).stream()
                .flatMap(scoped -> scoped.getLineages().getLineagesList().stream())
                .map(Lineages::getPromotingRolloutId)
                .collect(Collectors.toSet());
        state.getRolloutsList().stream()
                .filter(rollout -> Rollouts.isActive(rollout) || promotingIds.contains(rollout.getId()))
                .forEach(rollout -> reviewRollout(rollout, state.getInventory().getTable()));
    }

    private void reviewRollout(RolloutRecord rollout, FleetTable table) {
        List<Integer> siteIds = schedulesByRolloutId
                .computeIfAbsent(
                        rollout.getId(),
                        absent -> new FreezeSchedule(
                                StoredDocuments.readSpec(rollout).freezeWindows()))
                .listFrozenSites(table, environment.getWallTime());
        boolean isSaved =
                siteIds.equals(rollout.getFrozenSiteIdsList()) && siteIds.containsAll(rollout.getUnfrozenSiteIdsList());
        if (!isSaved && pendingRolloutIds.add(rollout.getId())) {
            replica.propose(Commands.createCommand(Commands.SYSTEM_ACTOR)
                            .setChangeRollout(ChangeRollout.newBuilder()
                                    .setRollout(Rollouts.formatId(rollout))
                                    .setFrozenSites(
                                            ChangeRollout.Sites.newBuilder().addAllSiteIds(siteIds)))
                            .build())
                    .whenComplete((state, failure) -> pendingRolloutIds.remove(rollout.getId()));
        }
    }
}
