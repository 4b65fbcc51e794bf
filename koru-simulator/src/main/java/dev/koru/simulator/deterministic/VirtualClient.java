package dev.koru.simulator.deterministic;

import dev.koru.api.ApiException;
import dev.koru.api.ControllerApi;
import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.Validation;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DecisionKind;
import dev.koru.api.rollout.DecisionQuery;
import dev.koru.simulator.history.History;
import dev.koru.simulator.history.Interval;
import dev.koru.testkit.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Calls the API of one controller after another, and records what it sent and got back. Its methods run the simulation. */
final class VirtualClient {
    static final String ACTOR = "operator";
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(4);
    private static final int ATTEMPT_COUNT = 8;

    private final Simulation simulation;
    private final VirtualCluster cluster;
    private final List<History.OperatorCall> calls = new ArrayList<>();
    private final List<History.LogRead> logReads = new ArrayList<>();
    private int targetIndex;
    private int mutationCount;

    VirtualClient(Simulation simulation, VirtualCluster cluster) {
        this.simulation = simulation;
        this.cluster = cluster;
    }

    /** Throws {@link ApiException}, with {@link ErrorCode#OUTCOME_UNKNOWN} if any attempt had that outcome. */
    <T> T call(Function<ControllerApi, CompletableFuture<T>> request) {
        ApiException failure = new ApiException(ErrorCode.UNAVAILABLE, "no attempt was made");
        for (int attempt = 0; attempt < ATTEMPT_COUNT; attempt++, targetIndex++) {
            try {
                List<VirtualNode> controllers = cluster.listControllers();
                return callNode(controllers.get(targetIndex % controllers.size()), request);
            } catch (ApiException e) {
                failure = failure.code().isRefusal() ? e : failure;
                if (!e.code().isRetryable()) {
                    break;
                }
            }
            simulation.runFor(Duration.ofMillis(100));
        }
        throw failure;
    }

    <T> T mutate(BiFunction<ControllerApi, MutationContext, CompletableFuture<T>> request) {
        MutationContext context = createContext();
        return call(api -> request.apply(api, context));
    }

    /** Sends the next attempt to a random controller, which may be stale or cut off. */
    void chooseRandomTarget() {
        targetIndex = simulation.getRandom().nextInt(cluster.listControllers().size());
    }

    /** Makes a mutation that appears in the decision log as {@code kind}. */
    <T> void decide(
            DecisionKind kind,
            String rollout,
            BiFunction<ControllerApi, MutationContext, CompletableFuture<T>> request) {
        MutationContext context = createContext();
        long startMillis = simulation.getTimeMillis();
        History.Outcome outcome = History.Outcome.SAVED;
        try {
            call(api -> request.apply(api, context));
        } catch (ApiException e) {
            outcome = e.code().isRefusal() ? History.Outcome.REFUSED : History.Outcome.UNKNOWN;
            throw e;
        } finally {
            calls.add(new History.OperatorCall(
                    new Interval(startMillis, simulation.getTimeMillis()),
                    kind,
                    rollout,
                    context.idempotencyKey(),
                    outcome));
        }
        readLog();
    }

    List<Decision> readLog() {
        long startMillis = simulation.getTimeMillis();
        List<Decision> decisions =
                call(api -> api.rollouts().listDecisions(new DecisionQuery(null, null, 0, Validation.MAX_PAGE_SIZE)));
        logReads.add(new History.LogRead(new Interval(startMillis, simulation.getTimeMillis()), decisions));
        return decisions;
    }

    List<History.OperatorCall> listCalls() {
        return calls;
    }

    List<History.LogRead> listLogReads() {
        return logReads;
    }

    MutationContext createContext() {
        return new MutationContext(ACTOR, "key-" + mutationCount++);
    }

    /** Makes one attempt. */
    <T> T callNode(VirtualNode node, Function<ControllerApi, CompletableFuture<T>> request) {
        CompletableFuture<T> response = node.callApi(request);
        if (!simulation.tryRunUntil(response::isDone, ATTEMPT_TIMEOUT)) {
            throw new ApiException(ErrorCode.OUTCOME_UNKNOWN, "no response within " + ATTEMPT_TIMEOUT);
        }
        try {
            return response.join();
        } catch (CompletionException e) {
            throw e.getCause() instanceof ApiException cause ? cause : e;
        }
    }
}
