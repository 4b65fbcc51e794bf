package dev.koru.controller.state;

import dev.koru.api.ApiException;
import dev.koru.controller.proto.ChangePins;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.DecisionRecord;
import dev.koru.controller.proto.PinRecord;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.RobotOverrides;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The models that operators try on single robots. A pin never gives a robot a model that a rollout's decisions control there, so
 * no rollback has to know of pins.
 */
public final class Pins {
    static final int MAX_PIN_COUNT = 100;

    private Pins() {}

    /** Returns the pins as a view has them. */
    public static List<RobotOverrides.Pin> describePins(ControllerState state) {
        return state.getPinsList().stream()
                .map(pin -> RobotOverrides.Pin.newBuilder()
                        .setRobotId(pin.getRobotId())
                        .setPinId(pin.getPinId())
                        .setModel(Models.getModel(state, pin.getDigest()).getManifest())
                        .build())
                .toList();
    }

    static void changePins(Transaction transaction, ChangePins change) {
        ControllerState before = transaction.getPreviousState();
        List<PinRecord> pins = Lists.removeMatches(
                before.getPinsList(),
                pin -> change.getRemovedList().contains(pin)
                        || (change.hasAdded()
                                && pin.getRobotId() == change.getAdded().getRobotId()));
        transaction.getState().clearPins().addAllPins(pins);
        if (!change.hasAdded()) {
            return;
        }
        PinRecord added = change.getAdded();
        checkPin(before, added);
        if (pins.size() >= MAX_PIN_COUNT) {
            throw ApiException.conflict("a cluster can have " + MAX_PIN_COUNT + " pins; see 'koru robot pins'");
        }
        // A repeated pin only extends its time, so the robot's lease continues.
        long pinId = before.getPinsList().stream()
                .filter(pin -> pin.getRobotId() == added.getRobotId()
                        && pin.getDigest().equals(added.getDigest()))
                .mapToLong(PinRecord::getPinId)
                .findFirst()
                .orElse(added.getPinId());
        transaction
                .getState()
                .addPins(added.toBuilder()
                        .setPinId(pinId)
                        .setActor(transaction.getOrigin().getActor()));
        transaction
                .withReason("Robot %s is pinned to the model until %s."
                        .formatted(
                                before.getInventory().getTable().getRobotNames(added.getRobotId()),
                                Instant.ofEpochMilli(added.getExpiryEpochMillis())))
                .saveModelDecision(DecisionRecord.Kind.NOTICE, added.getDigest(), new BitSet());
    }

    /** Ends the pins that could no longer be made. */
    static ControllerState removeInvalidPins(ControllerState before, ControllerState state) {
        if (state.getPinsCount() == 0
                || (HoldControl.hasSameAssignments(before, state)
                        && before.getModelsList().equals(state.getModelsList())
                        && before.getAccess().equals(state.getAccess()))) {
            return state;
        }
        return state.toBuilder()
                .clearPins()
                .addAllPins(state.getPinsList().stream()
                        .filter(pin -> isValid(state, pin))
                        .toList())
                .build();
    }

    private static boolean isValid(ControllerState state, PinRecord pin) {
        try {
            checkPin(state, pin);
            return true;
        } catch (ApiException invalid) {
            return false;
        }
    }

    private static void checkPin(ControllerState unselected, PinRecord pin) {
        FleetTable table = unselected.getInventory().getTable();
        if (table.getRobotCohortIds(pin.getRobotId()) != pin.getCohortId()) {
            throw ApiException.conflict("the robot has left its cohort");
        }
        ModelManifest model = Models.getUsableModel(unselected, pin.getDigest());
        ControllerState state = ComponentStates.selectComponent(unselected, model.getComponent());
        BitSet cohortIds = Cohorts.toSet(IntStream.of(pin.getCohortId()));
        if (Lineages.isKnownGood(Lineages.getLineage(state.getLineages(), pin.getCohortId()), pin.getDigest())) {
            return;
        }
        SigningKeys.checkSigner(state, model);
        Models.checkHardware(table, model, cohortIds);
        StartValidator.checkKnownGoodModels(state, cohortIds);
        RequirementControl.checkStart(state, model, cohortIds);
        Rollouts.listMonitored(state).stream()
                .filter(rollout -> Rollouts.hasModel(rollout, pin.getDigest()))
                .findFirst()
                .ifPresent(rollout -> {
                    throw ApiException.conflict("rollout '%s' decides which robots run model '%s', until its watch ends"
                            .formatted(rollout.getName(), model.getName()));
                });
        if (StartValidator.findRevokingCohorts(state, pin.getDigest()).intersects(cohortIds)
                || StartValidator.findRejectingRollout(state, pin.getDigest(), cohortIds)
                        .isPresent()) {
            throw ApiException.conflict("model '%s' was rolled back, so only 'koru rollout retry' runs it again"
                    .formatted(model.getName()));
        }
    }
}
