package dev.koru.controller.state;

import dev.koru.api.access.Role;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.GrantBound;
import dev.koru.controller.proto.Origin;
import dev.koru.controller.proto.TokenRecord;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.Topology;
import java.time.Instant;
import java.util.List;

/** Creates the first state of a generation. */
public final class Generations {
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
                .setOperation(Commands.createOperation("cluster.init", settings.getClusterId(), ""))
                .setCreateToken(TokenRecord.newBuilder()
                        .setName(ADMIN_TOKEN_NAME)
                        .setRole(Role.ADMIN.name())
                        .setSecretSha256(adminSecretSha256))
                .build();
        return Commands.applyCommand(empty, command);
    }

    /**
     * Returns the state with which the cluster continues after the decisions that followed {@code lastKnownState} were lost.
     *
     * <p>Any of those may have been a rollback or a recall, so the result assigns no model to any cohort: active rollouts
     * are rolled back and known-good models are cleared. Each robot keeps the known-good model that it has.
     *
     * <p>The generation is the time in seconds, so that two restores of one backup get different generations.
     */
    public static ControllerState createRecoveredState(ControllerState lastKnownState, Instant time) {
        Stamp last = lastKnownState.getStamp();
        long generation = Math.max(last.getGeneration() + 1, time.getEpochSecond());
        String reason = "the controllers were recovered from index %d of generation %d, and later decisions are lost"
                .formatted(last.getIndex(), last.getGeneration());
        String detail = reason + "; the known-good models at that index were " + listKnownGoodNames(lastKnownState);
        Command command = Commands.createCommand(createOrigin(time))
                .setOperation(Commands.createOperation(
                        "cluster.recover", lastKnownState.getSettings().getClusterId(), detail))
                .setReason(reason)
                .build();
        Transaction transaction = new Transaction(lastKnownState, command);
        ControllerState.Builder state = transaction.getState();
        state.setStamp(createFirstStamp(generation))
                .clearDefaultModelDigest()
                .clearStagedFragments()
                .clearAnnouncedModels();
        RollbackControl.rollBackMatches(transaction, Rollouts::isActive, DecisionRecord.Kind.ROLLBACK);
        Lineages.changeAllCohorts(
                state, lineage -> lineage.toBuilder().clearPromotions().build());
        AuditLog.appendRecord(state, command);
        return state.build();
    }

    private static List<String> listKnownGoodNames(ControllerState state) {
        return state.getLineages().getLineagesList().stream()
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

    /** A formatted group starts at term 1 and index 1. */
    private static Stamp createFirstStamp(long generation) {
        return Stamp.newBuilder()
                .setGeneration(generation)
                .setEpoch(1)
                .setIndex(1)
                .build();
    }
}
