package dev.koru.controller.api;

import dev.koru.api.ApiException;
import dev.koru.api.MutationContext;
import dev.koru.api.fleet.Robot;
import dev.koru.api.robot.Pin;
import dev.koru.api.robot.PinApi;
import dev.koru.api.robot.PinRequest;
import dev.koru.api.robot.UnpinRequest;
import dev.koru.controller.proto.ChangePins;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.PinRecord;
import dev.koru.controller.state.Models;
import dev.koru.controller.state.StoredDocuments;
import dev.koru.protocol.FeatureLevels;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Pins single robots to models. */
public final class PinService implements PinApi {
    private final RequestExecutor requests;
    private final RobotIndex robotIndex = new RobotIndex();

    public PinService(RequestExecutor requests) {
        this.requests = requests;
    }

    @Override
    public CompletableFuture<List<Pin>> listPins() {
        return requests.readState().thenApply(PinService::describePins);
    }

    @Override
    public CompletableFuture<List<Pin>> pinRobot(MutationContext context, PinRequest request) {
        Command.Builder command = requests.createCommand(
                context, "robot.pin", request.robotId(), StoredDocuments.formatAuditDetail(request));
        return requests.checkAndSave(
                        command,
                        state -> command.setChangePins(ChangePins.newBuilder().setAdded(createPin(state, request))))
                .thenApply(PinService::describePins);
    }

    @Override
    public CompletableFuture<List<Pin>> unpinRobot(MutationContext context, UnpinRequest request) {
        Command.Builder command = requests.createCommand(
                context, "robot.unpin", request.robotId(), StoredDocuments.formatAuditDetail(request));
        return requests.checkAndSave(command, state -> {
                    int robotId = robotIndex.getRobot(state, request.robotId()).id();
                    command.setChangePins(ChangePins.newBuilder()
                            .addRemoved(state.getPinsList().stream()
                                    .filter(pin -> pin.getRobotId() == robotId)
                                    .findFirst()
                                    .orElseThrow(() ->
                                            ApiException.conflict("robot '" + request.robotId() + "' has no pin"))));
                })
                .thenApply(PinService::describePins);
    }

    private PinRecord createPin(ControllerState state, PinRequest request) {
        if (!FeatureLevels.supportsPins(state.getSettings())) {
            throw ApiException.conflict("a pin needs feature level 7; upgrade every node first");
        }
        Robot robot = robotIndex.getRobot(state, request.robotId());
        return PinRecord.newBuilder()
                .setPinId(1 + requests.generateNumber(Long.MAX_VALUE - 1))
                .setRobotId(robot.id())
                .setCohortId(robot.cohortId())
                .setDigest(Models.getUsableModel(state, request.model()).getDigest())
                .setExpiryEpochMillis(requests.getWallTime()
                        .plusSeconds(request.durationSeconds())
                        .toEpochMilli())
                .build();
    }

    private static List<Pin> describePins(ControllerState state) {
        return state.getPinsList().stream()
                .map(pin -> new Pin(
                        state.getInventory().getTable().getRobotNames(pin.getRobotId()),
                        Models.getModel(state, pin.getDigest()).getManifest().getName(),
                        Instant.ofEpochMilli(pin.getExpiryEpochMillis()),
                        pin.getActor()))
                .toList();
    }
}
