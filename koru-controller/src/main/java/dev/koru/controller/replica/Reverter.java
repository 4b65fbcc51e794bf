package dev.koru.controller.replica;

import com.google.protobuf.ByteString;
import dev.koru.api.ApiException;
import dev.koru.cluster.NodeContext;
import dev.koru.consensus.LogStatus;
import dev.koru.consensus.UnreadableDataException;
import dev.koru.controller.policy.Policies;
import dev.koru.controller.proto.Command;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.Origin;
import dev.koru.controller.state.AuditLog;
import dev.koru.controller.state.Commands;
import dev.koru.controller.state.ComponentStates;
import dev.koru.controller.state.Enrollments;
import dev.koru.controller.state.OrderBuilder;
import dev.koru.controller.state.OrderControl;
import dev.koru.controller.state.OrderParts;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.RevertOrders;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.security.OrderSignatures;
import dev.koru.security.RootRole;
import java.time.Duration;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reverts first and saves next. It holds every unsettled revert order that this replica has issued or received, passes
 * each to its listener until the order is settled, and proposes it while this replica leads. Call it on the replica's
 * event loop.
 */
public final class Reverter {
    private static final Logger LOG = LoggerFactory.getLogger(Reverter.class);
    private static final Duration REPEAT_PERIOD = Duration.ofMillis(500);

    /** Beyond this, a revert needs a majority. Orders from other nodes are still accepted. */
    private static final int MAX_ISSUED_ORDERS = 4096;

    /**
     * An order that is not settled yet.
     *
     * @param receipt completes once a gateway with any robots, or every gateway, has fsynced the order
     * @param storage completes once a gateway with affected robots, or every gateway, has fsynced the order
     * @param settlement completes with the first applied state that has settled it
     */
    public record PendingOrder(
            RevertOrder order,
            CompletableFuture<Void> receipt,
            CompletableFuture<Void> storage,
            CompletableFuture<ControllerState> settlement) {}

    /**
     * The order of one request.
     *
     * @param omissions describes the cohorts of the request that the order leaves out
     * @param lacksEnrolledRobots tells whether no enrolled robot belongs to the rollout, or has its model from elsewhere
     */
    public record IssuedOrder(
            PendingOrder pending, Supplier<List<String>> omissions, BooleanSupplier lacksEnrolledRobots) {}

    private final NodeContext context;
    private final Replica replica;
    private final Executor warmUpWorker;
    private final Map<Long, PendingOrder> pendingOrders = new LinkedHashMap<>();
    private final Set<Long> proposedOrderIds = new HashSet<>();
    private Consumer<RevertOrder> listener = order -> {};
    private long scannedIndex;

    Reverter(NodeContext context, Replica replica) {
        this.context = context;
        this.replica = replica;
        warmUpWorker = context.environment().createWorker("controller-warm-up");
    }

    public void setListener(Consumer<RevertOrder> orderListener) {
        listener = orderListener;
    }

    public List<RevertOrder> listOrders() {
        return pendingOrders.values().stream().map(PendingOrder::order).toList();
    }

    /**
     * Sends the order for a rollback or recall. The result is empty, and nothing is sent, if that order is already
     * settled, exceeds a limit, or would stop robots that a saved decision keeps in service.
     *
     * @throws ApiException if {@code command} is invalid as far as this replica knows
     */
    public Optional<IssuedOrder> issueOrder(Command command) {
        ControllerState applied = replica.publishState();
        if (AuditLog.containsRequest(applied, command)) {
            return Optional.empty();
        }
        ControllerState state = getLoggedState(command);
        Policies.checkCommand(state, command);
        Command.Builder ordered = command.toBuilder();
        ordered.getOriginBuilder()
                .setOrderEpochMillis(context.environment().getWallTime().toEpochMilli());
        return issueOrder(state, ordered.build());
    }

    /** Returns the state in which {@code command} is judged. Without a leader, it includes the end of the log. */
    public ControllerState getLoggedState(Command command) {
        return applyLogTail(replica.getState(), entry -> !repeatsRequest(entry, command), (previous, entry) -> {});
    }

    /** Accepts an order from another node, unless it is known or not authentic. */
    public void acceptOrder(RevertOrder order) {
        if (isKnown(order)) {
            return;
        }
        // The sender may have accepted the order before the retirement, and could sign a node's order itself.
        if (context.isAuthentic(order) || context.hasRetiredSigner(order)) {
            adoptOrder(order);
        } else {
            LOG.warn(
                    "Ignoring a revert order for model {} that no node or operator of this cluster signed",
                    order.getDigest());
        }
    }

    private boolean isKnown(RevertOrder order) {
        return pendingOrders.containsKey(order.getOrderId())
                || OrderControl.isSettled(replica.getState(), order.getOrderId());
    }

    private Optional<PendingOrder> adoptOrder(RevertOrder order) {
        if (!isKnown(order)) {
            pendingOrders.put(
                    order.getOrderId(),
                    new PendingOrder(
                            order, new CompletableFuture<>(), new CompletableFuture<>(), new CompletableFuture<>()));
            sendOrder(order);
            LOG.info(
                    "Reverting model {} by order {}",
                    order.getDigest(),
                    HexFormat.of().toHexDigits(order.getOrderId()));
        }
        return findOrder(order.getOrderId());
    }

    public Optional<PendingOrder> findOrder(long orderId) {
        return Optional.ofNullable(pendingOrders.get(orderId));
    }

    void start() {
        replica.getEventLoop().scheduleRepeating(REPEAT_PERIOD, this::repeatOrders);
        // The first signature of a process takes far longer than the others.
        warmUpWorker.execute(() -> context.signOrder(RevertOrder.newBuilder()));
    }

    void settleOrders(ControllerState state) {
        for (PendingOrder pending : List.copyOf(pendingOrders.values())) {
            if (OrderControl.isSettled(state, pending.order.getOrderId())) {
                pendingOrders.remove(pending.order.getOrderId());
                pending.settlement.complete(state);
            }
        }
    }

    void repeatOrders() {
        listOrders().forEach(this::sendOrder);
        LogStatus log = replica.getLogStatus();
        if (log.leaderName().isEmpty() && log.appliedIndex() >= log.commitIndex() && scannedIndex != log.lastIndex()) {
            // Without a leader, no replica may know that the last entries were committed.
            scannedIndex = log.lastIndex();
            applyLogTail(replica.getState(), entry -> true, this::resendRevert);
        }
    }

    private void resendRevert(ControllerState state, Command entry) {
        if (entry.hasRevertOrder()) {
            adoptOrder(entry.getRevertOrder().toBuilder()
                    .setCommand(entry.toByteString())
                    .build());
        } else if (OrderControl.isRevert(entry)) {
            try {
                issueOrder(state, entry);
            } catch (ApiException rejection) {
                LOG.info("Not sending a revert of the log, because of an unsettled order: {}", rejection.getMessage());
            }
        }
    }

    private Optional<IssuedOrder> issueOrder(ControllerState logged, Command command) {
        ControllerState published =
                applyLogTail(replica.getState(), entry -> !OrderControl.isRevert(entry), (previous, entry) -> {});
        ControllerState state = logged;
        // An earlier order may have taken the fallback that this one relies on.
        for (RevertOrder earlier : listOrders()) {
            if (!hasOrigin(command, earlier.getActor(), earlier.getIdempotencyKey())) {
                state = tryApply(state, OrderControl.createCommand(state, earlier))
                        .orElse(state);
            }
        }
        ControllerState ordered = state;
        return OrderBuilder.tryCreateOrder(published, ordered, command)
                .flatMap(order -> signAndAdoptOrder(order)
                        .or(() -> adoptParts(order))
                        .map(pending -> new IssuedOrder(
                                pending,
                                () -> OrderBuilder.describeOmissions(ordered, command, order),
                                () -> OrderBuilder.lacksEnrolledRobots(published, command)
                                        && Enrollments.excludesModel(
                                                ComponentStates.selectComponent(published, order.getComponent()),
                                                order.getDigest()))));
    }

    /** Sends an order that exceeds the size limit in parts, and returns the last. A leader saves the request sooner. */
    private Optional<PendingOrder> adoptParts(RevertOrder.Builder order) {
        Optional<PendingOrder> last = Optional.empty();
        if (replica.getLogStatus().leaderName().isEmpty()
                && !OrderControl.isSettled(replica.getState(), order.getOrderId())) {
            for (RevertOrder.Builder part : OrderParts.splitOrder(order)) {
                last = signAndAdoptOrder(part);
            }
        }
        return last;
    }

    /** Only an operator's requests have keys. */
    private static boolean repeatsRequest(Command entry, Command command) {
        Origin origin = entry.getOrigin();
        return !origin.getIdempotencyKey().isEmpty()
                && hasOrigin(command, origin.getActor(), origin.getIdempotencyKey())
                && entry.getOperation().equals(command.getOperation());
    }

    private static boolean hasOrigin(Command command, String actor, String idempotencyKey) {
        return command.getOrigin().getActor().equals(actor)
                && command.getOrigin().getIdempotencyKey().equals(idempotencyKey);
    }

    private Optional<PendingOrder> signAndAdoptOrder(RevertOrder.Builder unsigned) {
        if (pendingOrders.containsKey(unsigned.getOrderId()) || pendingOrders.size() >= MAX_ISSUED_ORDERS) {
            return findOrder(unsigned.getOrderId());
        }
        RevertOrder order = context.signOrder(unsigned);
        return order.getSerializedSize() - order.getCommand().size() > RevertOrders.MAX_ORDER_BYTES
                ? Optional.empty()
                : adoptOrder(order);
    }

    private void sendOrder(RevertOrder order) {
        listener.accept(order);
        if (replica.isLeader() && proposedOrderIds.add(order.getOrderId())) {
            Command.Builder command = OrderControl.createCommand(replica.getState(), order).toBuilder();
            command.setHasRetiredSigner(
                    FeatureLevels.supportsKeyRotation(replica.getState().getSettings())
                            && OrderSignatures.getSignerRole(order) == RootRole.OPERATOR
                            && context.hasRetiredSigner(order));
            replica.propose(command.build())
                    .whenComplete((state, failure) -> proposedOrderIds.remove(order.getOrderId()));
        }
    }

    /**
     * Returns {@code applied} while this replica has a leader. Otherwise it applies the unapplied entries that match
     * {@code filter}, and passes each valid one to {@code visitor} with the state before it.
     */
    private ControllerState applyLogTail(
            ControllerState applied, Predicate<Command> filter, BiConsumer<ControllerState, Command> visitor) {
        if (replica.getLogStatus().leaderName().isPresent()) {
            return applied;
        }
        ControllerState state = applied;
        try {
            for (ByteString bytes : replica.listUnappliedCommands()) {
                Command entry = DecisionStateMachine.parseCommand(bytes);
                Optional<ControllerState> next = filter.test(entry) ? tryApply(state, entry) : Optional.empty();
                if (next.isPresent()) {
                    visitor.accept(state, entry);
                    state = next.get();
                }
            }
        } catch (UnreadableDataException e) {
            LOG.warn("Ignoring the end of the decision log: {}", e.getMessage());
        }
        return state;
    }

    private static Optional<ControllerState> tryApply(ControllerState state, Command command) {
        try {
            return Optional.of(Commands.applyCommand(state, command));
        } catch (ApiException rejection) {
            return Optional.empty();
        }
    }
}
