package dev.koru.controller.state;

import dev.koru.api.access.Role;
import dev.koru.controller.migration.Upgrades;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.GrantBound;
import dev.koru.controller.proto.Origin;
import dev.koru.controller.proto.RolloutRecord;
import dev.koru.controller.proto.TokenRecord;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.Topology;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** Creates the first state of a generation. */
public final class Generations {
    static final String RECOVERY_ACTION = "cluster.recover";

    private static final String ADMIN_TOKEN_NAME = "admin";

    private Generations() {}

    public static ControllerState createInitialState(
            ClusterSettings settings, Topology topology, String adminSecretSha256, Instant time) {
        ControllerState empty = ControllerState.newBuilder()
                .setStamp(createFirstStamp(1))
                .setSettings(settings)
                .setGrantBound(GrantBound.newBuilder().setTtlMillis(settings.getGrantTtlMillis()))
                .setTopology(topology)
                .build();
        Command command = Commands.createCommand(createOrigin(time))
                .setFeatureLevel(FeatureLevels.getCommittedLevel(settings))
                .setOperation(Commands.createOperation("cluster.init", settings.getClusterId(), ""))
                .setCreateToken(TokenRecord.newBuilder()
                        .setName(ADMIN_TOKEN_NAME)
                        .setRole(Role.ADMIN.name())
                        .setSecretSha256(adminSecretSha256))
                .build();
        return Commands.applyCommand(empty, command);
    }

    /**
     * Returns the state with which the cluster continues after the decisions that followed {@code survivor} were lost.
     *
     * <p>Any of those may have been a rollback or a recall, so the result assigns no model to any cohort: active rollouts
     * are rolled back and known-good models are cleared. Any may also have been a promotion, so the result revokes no
     * further model. Each robot keeps the known-good model that it has.
     *
     */
    public static ControllerState createRecoveredState(ControllerState survivor, Instant time, long generation) {
        ControllerState lastKnownState = Upgrades.raiseLevel(survivor, FeatureLevels.MIN_WRITTEN);
        Stamp last = lastKnownState.getStamp();

        String reason = "the controllers were recovered from index %d of generation %d, and later decisions are lost"
                .formatted(last.getIndex(), last.getGeneration());
        String detail = reason + "; the known-good models at that index were " + listKnownGoodNames(lastKnownState);
        Command command = Commands.createCommand(createOrigin(time))
                .setOperation(Commands.createOperation(
                        RECOVERY_ACTION, lastKnownState.getSettings().getClusterId(), detail))
                .setReason(reason)
                .build();
        Transaction transaction = new Transaction(lastKnownState, command);
        ControllerState.Builder state = transaction.getState();
        state.setStamp(createFirstStamp(generation))
                .clearStagedFragments()
                .clearSiteHolds()
                .clearPins()
                .clearQueue()
                .clearAnnouncedModels();
        RecoveryControl.recordRecoveredStamp(state, last);
        transaction.forEachComponent(Generations::endActiveRollouts);
        lastKnownState.getRolloutsList().stream()
                .filter(rollout -> Rollouts.isActive(rollout) || rollout.getState() == RolloutRecord.State.PROMOTED)
                .forEach(rollout -> state.addInterruptedRolloutIds(rollout.getId()));
        LostPromotions.keepPlans(state, lastKnownState);
        transaction.forEachComponent(scoped -> {
            Lineages.changeAllCohorts(state, ClearedHistories::clearHistory);
            RolloutReconciler.reconcileRollouts(scoped);
        });
        AuditLog.appendRecord(state, command);
        return state.build();
    }

    /** Like the other overload, in the lowest possible generation. */
    public static ControllerState createRecoveredState(ControllerState survivor, Instant time) {
        return createRecoveredState(
                survivor, time, getMinimumGeneration(survivor.getStamp().getGeneration(), time));
    }

    /** The generation follows the time in seconds, so that two restores of one backup get different generations. */
    public static long getMinimumGeneration(long previousGeneration, Instant time) {
        return Math.max(previousGeneration + 1, time.getEpochSecond());
    }

    /** Returns {@code backup} with the nodes of a rebuild. It remembers {@code formerNodes} and its own. */
    public static ControllerState replaceTopology(
            ControllerState backup, Topology topology, List<Topology.Node> formerNodes, Instant time) {
        ControllerState.Builder state = backup.toBuilder().setTopology(topology).clearFormerNodes();
        recordNodeChange(state, time, "a rebuild created the nodes");
        Stream.concat(backup.getTopology().getNodesList().stream(), formerNodes.stream())
                .distinct()
                .forEach(state::addFormerNodes);
        return state.build();
    }

    /** Audits nodes that differ from the backup's. {@link SurvivingState} compares {@code time} with that of a later backup's. */
    static void recordNodeChange(ControllerState.Builder state, Instant time, String detail) {
        AuditLog.appendRecord(
                state,
                Commands.createCommand(createOrigin(time))
                        .setOperation(Commands.createOperation(
                                "node.recover", state.getSettings().getClusterId(), detail))
                        .build());
    }

    /** Returns {@code state} with {@code node}, if the cluster has removed that. */
    public static ControllerState addRemovedNode(ControllerState state, Topology.Node node) {
        Topology topology = state.getTopology();
        return !state.hasTopology()
                        || topology.getNodesList().stream()
                                .anyMatch(listed -> listed.getName().equals(node.getName()))
                ? state
                : state.toBuilder()
                        .setTopology(PartitionPlacement.rebalancePartitions(
                                topology.toBuilder().addNodes(node).build()))
                        .build();
    }

    /** Returns a copy of {@code state} for a separate cluster, which calls none of the original's webhooks. */
    public static ControllerState createIsolatedCopy(
            ControllerState state, String clusterId, String adminSecretSha256) {
        return Commands.applyCommand(
                state.toBuilder()
                        .setSettings(state.getSettings().toBuilder()
                                .setClusterId(clusterId)
                                .clearTrustChain())
                        .clearWebhooks()
                        .build(),
                createAdminTokenCommand(adminSecretSha256));
    }

    /** Returns the command that adds an admin token in place of a lost one. It is idempotent. */
    public static Command createAdminTokenCommand(String secretSha256) {
        String name = ADMIN_TOKEN_NAME + "-"
                + ModelDigests.computeDigest(secretSha256.getBytes(StandardCharsets.UTF_8))
                        .substring(0, 8);
        return Commands.createCommand(
                        Origin.newBuilder().setActor(Commands.SYSTEM_ACTOR).setIdempotencyKey(name))
                .setOperation(Commands.createOperation("token.recover", name, "authorized by the node authority's key"))
                .setCreateToken(TokenRecord.newBuilder()
                        .setName(name)
                        .setRole(Role.ADMIN.name())
                        .setSecretSha256(secretSha256))
                .build();
    }

    /** Rolls them back without revoking their models. */
    private static void endActiveRollouts(Transaction transaction) {
        ControllerState lastKnownState = transaction.getPreviousState();
        ControllerState.Builder state = transaction.getState().clearDefaultModelDigest();
        RollbackControl.rollBackMatches(transaction, Rollouts::isActive, DecisionRecord.Kind.ROLLBACK);
        state.setLineages(lastKnownState.getLineages());
        for (RolloutRecord rollout : Rollouts.listSelectedActive(lastKnownState)) {
            // The id is negated, so that a later rollback of the same rollout changes the directive again.
            Lineages.changeCohorts(
                    state,
                    Rollouts.getExposedCohorts(rollout)::get,
                    lineage -> lineage.toBuilder()
                            .setWithdrawnRolloutId(-rollout.getId())
                            .build());
        }
    }

    private static List<String> listKnownGoodNames(ControllerState state) {
        return ComponentStates.selectEach(state).stream()
                .flatMap(scoped -> scoped.getLineages().getLineagesList().stream())
                .flatMap(lineage -> Lineages.findKnownGood(lineage).stream())
                .map(promotion -> Models.getModel(state, promotion.getDigest())
                        .getManifest()
                        .getName())
                .distinct()
                .toList();
    }

    private static Origin.Builder createOrigin(Instant time) {
        return Origin.newBuilder().setActor(Commands.SYSTEM_ACTOR).setEpochMillis(time.toEpochMilli());
    }

    /** Returns whether {@code stamp} is that of the decisions which a restore itself makes. */
    static boolean isFirstStamp(Stamp stamp) {
        return stamp.equals(createFirstStamp(stamp.getGeneration()));
    }

    /** A formatted group starts at term 1 and index 1. */
    private static Stamp createFirstStamp(long generation) {
        return Stamp.newBuilder()
                .setGeneration(generation)
                .setEpoch(1)
                .setIndex(1)
                .build();
    }
}
