package dev.koru.controller.api;

import dev.koru.api.MutationContext;
import dev.koru.api.access.Grant;
import dev.koru.controller.peer.Futures;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.CommandOrBuilder;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.AuditLog;
import dev.koru.controller.state.Commands;
import dev.koru.runtime.Environment;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Runs API requests against the replica. Thread-safe. The returned futures complete on the query worker, so their
 * dependent stages never run on the replica's event loop.
 */
public final class RequestExecutor {
    private final Environment environment;
    private final Replica replica;
    private final Executor queryWorker;
    private final Executor bulkWorker;
    private final RandomGenerator random;

    public RequestExecutor(Environment environment, Replica replica) {
        this.environment = environment;
        this.replica = replica;
        queryWorker = environment.createWorker("controller-query");
        bulkWorker = environment.createWorker("controller-bulk");
        random = environment.createRandom();
    }

    Replica getReplica() {
        return replica;
    }

    /** Returns the thread for work that can take seconds, which must not delay status queries. */
    public Executor getBulkWorker() {
        return bulkWorker;
    }

    Instant getWallTime() {
        return environment.getWallTime();
    }

    /** Returns a random number from 1 to {@code maximum - 1}. */
    synchronized long generateNumber(long maximum) {
        return random.nextLong(1, maximum);
    }

    /** Creates a command with the actor and the permissions of {@code context}, but without its idempotency key. */
    static Command.Builder createUnkeyedCommand(MutationContext context) {
        Command.Builder command = Commands.createCommand(context.actor());
        Grant grant = context.grant();
        if (grant != null) {
            command.getExternalTokenBuilder()
                    .setName(context.actor())
                    .setRole(grant.role().name())
                    .addAllComponents(grant.components());
        }
        return command;
    }

    Command.Builder createCommand(MutationContext context, String action, String target, String detail) {
        Command.Builder command = createUnkeyedCommand(context);
        command.getOriginBuilder().setIdempotencyKey(context.idempotencyKey());
        return command.setOperation(Commands.createOperation(action, target, detail));
    }

    /** Creates a command whose decisions and audit record carry the operator's {@code reason}. */
    Command.Builder createDecision(MutationContext context, String action, String target, @Nullable String reason) {
        String text = Objects.requireNonNullElse(reason, "");
        return createCommand(context, action, target, text).setReason(text);
    }

    /** Returns a state that includes every mutation that completed before this call. */
    CompletableFuture<ControllerState> readState() {
        return startOnReplica(replica::confirmState);
    }

    /** Runs a short computation on the replica's event loop. */
    <T> CompletableFuture<T> callOnReplica(Supplier<T> computation) {
        return startOnReplica(() -> CompletableFuture.completedFuture(computation.get()));
    }

    <T> CompletableFuture<T> startOnReplica(Supplier<CompletableFuture<T>> operation) {
        return Futures.startOn(replica.getEventLoop(), operation)
                .whenCompleteAsync((result, failure) -> {}, queryWorker);
    }

    CompletableFuture<ControllerState> saveCommand(Command.Builder command) {
        Command built = command.build();
        return startOnReplica(() -> replica.confirmAndPropose(built));
    }

    /** Sends a rollback or recall to the robots, and then saves it. */
    CompletableFuture<ControllerState> revertAndSave(Command.Builder command) {
        return startOnReplica(new RevertRequest(replica, command.build())::execute);
    }

    /** Saves the command that {@code preparation} completes, unless a request with the same idempotency key was saved. */
    CompletableFuture<ControllerState> prepareAndSave(
            CommandOrBuilder header, Function<ControllerState, CompletableFuture<Command.Builder>> preparation) {
        return readState()
                .thenCompose(state -> AuditLog.containsRequest(state, header)
                        ? CompletableFuture.completedFuture(state)
                        : preparation.apply(state).thenCompose(this::saveCommand));
    }

    /** Saves {@code command} if {@code check} accepts the current state. */
    CompletableFuture<ControllerState> checkAndSave(Command.Builder command, Consumer<ControllerState> check) {
        return prepareAndSave(command, state -> {
            check.accept(state);
            return CompletableFuture.completedFuture(command);
        });
    }
}
