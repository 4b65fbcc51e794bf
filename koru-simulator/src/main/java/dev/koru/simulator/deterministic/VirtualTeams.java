package dev.koru.simulator.deterministic;

import dev.koru.api.ApiException;
import dev.koru.api.ControllerApi;
import dev.koru.api.ErrorCode;
import dev.koru.api.MutationContext;
import dev.koru.api.access.Role;
import dev.koru.api.access.TokenRequest;
import dev.koru.api.access.TokenSecrets;
import dev.koru.api.fleet.Selector;
import dev.koru.api.model.RecallRequest;
import dev.koru.api.rollout.Decision;
import dev.koru.api.rollout.DequeueRequest;
import dev.koru.api.rollout.PauseRequest;
import dev.koru.api.rollout.RollbackRequest;
import dev.koru.api.rollout.RolloutSpec;
import dev.koru.api.rollout.StageSpec;
import dev.koru.protocol.Components;
import dev.koru.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends commands with tokens that are limited to one component or one site, inside and outside their scopes. A random one
 * goes to a random controller, which may be stale or cut off. Its methods run the simulation, and throw {@link ApiException}.
 */
final class VirtualTeams {
    private static final Logger LOG = LoggerFactory.getLogger(VirtualTeams.class);
    private static final String REASON = "simulated";
    private static final String SITE = "site-0";
    private static final Selector SITE_SELECTOR = new Selector(List.of(SITE), List.of(), List.of());
    private static final String SITE_TOKEN = "team-" + SITE;

    private interface Request extends BiFunction<ControllerApi, MutationContext, CompletableFuture<?>> {}

    private final Simulation simulation;
    private final VirtualClient client;
    private final List<VirtualOperator> operators;
    private final List<String> violations = new ArrayList<>();

    /** {@code operators} has one for each of at least two components. */
    VirtualTeams(Simulation simulation, VirtualClient client, List<VirtualOperator> operators) {
        this.simulation = simulation;
        this.client = client;
        this.operators = operators;
    }

    void createTokens() {
        createToken(new TokenRequest(
                SITE_TOKEN, Role.OPERATOR, TokenSecrets.computeDigest(SITE_TOKEN), null, SITE_SELECTOR));
        for (VirtualOperator owner : operators) {
            String name = getTokenName(owner);
            createToken(new TokenRequest(
                    name,
                    Role.OPERATOR,
                    TokenSecrets.computeDigest(name),
                    null,
                    null,
                    List.of(Components.toDisplayName(owner.getComponent()))));
        }
    }

    void issueRandomCommand() {
        VirtualOperator owner = simulation.choose(operators);
        String model = new VirtualModel(owner.getComponent(), owner.getModelCount()).getName();
        if (owner.getModelCount() == 0) {
            return;
        }
        client.chooseRandomTarget();
        switch (simulation.getRandom().nextInt(8)) {
            case 0 -> sendPermitted(getTokenName(owner), createRollback(model, Selector.ALL));
            case 1 -> sendPermitted(SITE_TOKEN, createRollback(model, SITE_SELECTOR));
            // These may succeed if the model is left only at the token's site. The decision log shows their effect.
            case 2 -> sendRequest(SITE_TOKEN, createRollback(model, Selector.ALL));
            case 3 -> sendRequest(SITE_TOKEN, createRecall(model));
            default -> sendForbidden(owner, simulation.choose(listRequests(model)));
        }
    }

    /** Requires the refusal of each kind of request from a foreign token, and lets each owner queue and dequeue. Needs active rollouts. */
    void sendEveryRequest() {
        for (VirtualOperator owner : operators) {
            String model = new VirtualModel(owner.getComponent(), owner.getModelCount()).getName();
            client.call(api -> createEnqueue(model)
                    .apply(
                            api,
                            new MutationContext(
                                    getTokenName(owner), client.createContext().idempotencyKey())));
            Request dequeue = (api, context) ->
                    api.rollouts().dequeueRollout(context, new DequeueRequest(getQueuedName(model), REASON));
            List<Request> requests = new ArrayList<>(listRequests(model));
            requests.add(dequeue);
            for (Request request : requests) {
                ErrorCode code = sendForbidden(owner, request);
                if (code != ErrorCode.FORBIDDEN) {
                    throw new ApiException(code, "a foreign request on " + model + " failed with " + code);
                }
            }
            client.call(api -> dequeue.apply(
                    api,
                    new MutationContext(
                            getTokenName(owner), client.createContext().idempotencyKey())));
        }
    }

    /** Checks the responses, and that no saved change of a token is outside its scope. */
    List<String> findViolations(List<Decision> decisions) {
        List<String> found = new ArrayList<>(violations);
        decisions.stream()
                .filter(this::isOutsideScope)
                .forEach(decision -> found.add("a token decided outside its scope: " + decision));
        return found;
    }

    private boolean isOutsideScope(Decision decision) {
        if (decision.actor().equals(SITE_TOKEN)) {
            return decision.cohorts().stream().anyMatch(cohort -> !cohort.startsWith(SITE + "/"));
        }
        return operators.stream()
                .anyMatch(owner -> decision.actor().equals(getTokenName(owner))
                        && !owner.getComponent()
                                .equals(owner.getComponentsByDigest().get(decision.modelDigest())));
    }

    private void createToken(TokenRequest request) {
        client.mutate((api, context) -> api.access().createToken(context, request));
    }

    private void sendPermitted(String token, Request request) {
        try {
            sendRequest(token, request);
        } catch (ApiException failure) {
            if (failure.code() == ErrorCode.FORBIDDEN) {
                violations.add("a request inside the scope of " + token + " was refused: " + failure.getMessage());
            }
            throw failure;
        }
    }

    /** Sends {@code request} with the token of another component than that of {@code owner}, and returns its error code. */
    private ErrorCode sendForbidden(VirtualOperator owner, Request request) {
        String token = getTokenName(simulation.choose(
                operators.stream().filter(other -> !other.equals(owner)).toList()));
        try {
            sendRequest(token, request);
        } catch (ApiException failure) {
            LOG.info("A foreign request of {} failed: {}", token, failure.getMessage());
            if (failure.code() != ErrorCode.REVERTING) {
                return failure.code();
            }
        }
        violations.add("%s changed the component '%s' at %d ms"
                .formatted(token, Components.toDisplayName(owner.getComponent()), simulation.getTimeMillis()));
        return ErrorCode.FORBIDDEN;
    }

    /** Authenticates as the HTTP server does, because the API gives an unknown actor no limits. */
    private void sendRequest(String token, Request request) {
        MutationContext context =
                new MutationContext(token, client.createContext().idempotencyKey());
        client.call(api -> api.access()
                .findToken(TokenSecrets.computeDigest(token))
                .thenCompose(found -> {
                    if (found.isEmpty()) {
                        throw ApiException.unauthenticated();
                    }
                    return request.apply(api, context);
                }));
    }

    private static List<Request> listRequests(String model) {
        return List.of(
                createRollback(model, Selector.ALL),
                createRollback(model, SITE_SELECTOR),
                createRecall(model),
                createEnqueue(model),
                (api, context) -> api.rollouts().pauseRollout(context, model, new PauseRequest(null, REASON)));
    }

    private static Request createRollback(String rollout, Selector selector) {
        RollbackRequest request =
                new RollbackRequest(List.of(), REASON, List.of(), selector.equals(Selector.ALL) ? null : selector);
        return (api, context) -> api.rollouts().rollBack(context, rollout, request);
    }

    private static Request createRecall(String model) {
        return (api, context) -> api.models().recallModel(context, model, new RecallRequest(REASON, true));
    }

    private static Request createEnqueue(String model) {
        List<StageSpec> stages = List.of(StageSpec.of(1, false, 86_400L), StageSpec.of(100, false, 86_400L));
        RolloutSpec spec = new RolloutSpec(
                getQueuedName(model), model, Selector.ALL, stages, List.of(), null, false, false, List.of());
        return (api, context) -> api.rollouts().enqueueRollout(context, spec);
    }

    private static String getQueuedName(String model) {
        return model + "-queued";
    }

    private static String getTokenName(VirtualOperator owner) {
        return "team-" + Components.toDisplayName(owner.getComponent());
    }
}
