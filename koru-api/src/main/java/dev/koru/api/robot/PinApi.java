package dev.koru.api.robot;

import dev.koru.api.MutationContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The pins of single robots. Each method returns all pins. See {@link dev.koru.api.ControllerApi} for the threading and durability contract. */
public interface PinApi {
    CompletableFuture<List<Pin>> listPins();

    /** Replaces the robot's earlier pin. */
    CompletableFuture<List<Pin>> pinRobot(MutationContext context, PinRequest request);

    CompletableFuture<List<Pin>> unpinRobot(MutationContext context, UnpinRequest request);
}
