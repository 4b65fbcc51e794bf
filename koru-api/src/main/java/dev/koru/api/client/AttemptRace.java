package dev.koru.api.client;

import dev.koru.api.ApiException;
import dev.koru.api.ErrorCode;
import dev.koru.api.endpoint.Endpoint;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One round of overlapping attempts, with staggered starts as in RFC 8305. The next attempt starts as soon as one fails,
 * or after a delay, and the first response wins. Name lookups and attempts block pooled threads; all other state
 * belongs to the calling thread, which receives their results as events.
 *
 * @param <R> response type
 */
final class AttemptRace<R> {
    /** The delay while no connection is established, and for a revert. */
    private static final long CONNECT_DELAY_MILLIS = 250;
    /** The delay once a server has the request. It is longer, so that clients add little load to a slow server. */
    private static final long RESPONSE_DELAY_MILLIS = 1500;

    /** The blocking steps of an attempt. Both throw {@link ApiException}. */
    interface Sender<R> {
        List<Destination> resolveDestinations(URI server);

        R sendRequest(Destination destination, BooleanSupplier sendPermission);
    }

    /** A response and its source. */
    record Winner<R>(Destination destination, R response) {}

    private final Endpoint.Kind kind;
    private final Duration extraDelay;
    private final Sender<R> sender;
    private final AttemptFailures failures;
    private final BlockingQueue<Runnable> events = new LinkedBlockingQueue<>();
    private final Deque<URI> unresolvedServers;
    private final Deque<Destination> candidates = new ArrayDeque<>();
    private final Set<Destination> knownDestinations = new HashSet<>();
    private final Set<Destination> unansweredDestinations = new HashSet<>();
    private int runningCount;
    private boolean closed;
    private @Nullable Winner<R> winner;
    private @Nullable ApiException finalFailure;
    /** It does not end the round, because its sender may be cut off from a majority that can save the request. */
    private @Nullable ApiException revertingResponse;
    /** It does not end the round either, and is the result only if no other controller gives one. */
    private @Nullable ApiException provisionalRefusal;

    AttemptRace(
            List<URI> servers,
            @Nullable Destination firstDestination,
            Endpoint.Kind kind,
            Duration extraDelay,
            Sender<R> sender,
            AttemptFailures failures) {
        this.unresolvedServers = new ArrayDeque<>(servers);
        this.kind = kind;
        this.extraDelay = extraDelay;
        this.sender = sender;
        this.failures = failures;
        if (firstDestination != null) {
            addCandidates(List.of(firstDestination));
        }
    }

    /** Returns empty if every attempt failed in a retryable way, and throws {@link ApiException} on any other failure. */
    Optional<Winner<R>> findWinner() throws InterruptedException {
        try {
            startNextAttempt();
            while (runningCount > 0 && winner == null && !isFailureCertain()) {
                Runnable event = events.poll(getDelayMillis(), TimeUnit.MILLISECONDS);
                if (event == null) {
                    startNextAttempt();
                } else {
                    event.run();
                }
            }
        } finally {
            forbidSending();
        }
        if (winner == null && finalFailure != null) {
            throw failures.concludeWith(finalFailure);
        }
        if (winner == null && revertingResponse != null) {
            throw revertingResponse;
        }
        if (winner == null && provisionalRefusal != null) {
            throw failures.concludeWith(provisionalRefusal);
        }
        return Optional.ofNullable(winner);
    }

    /** A refusal of a mutation is certain only once no other attempt can still take effect. */
    private boolean isFailureCertain() {
        return finalFailure != null && (kind.isRead() || !finalFailure.code().isRefusal() || !isAwaitingResponse());
    }

    private long getDelayMillis() {
        if (kind == Endpoint.Kind.REVERT || !isAwaitingResponse()) {
            return CONNECT_DELAY_MILLIS + extraDelay.toMillis();
        }
        return kind.isSlow() ? Long.MAX_VALUE : RESPONSE_DELAY_MILLIS + extraDelay.toMillis();
    }

    private void startNextAttempt() {
        if (finalFailure != null) {
            return;
        }
        if (!candidates.isEmpty()) {
            Destination destination = candidates.removeFirst();
            startStep(
                    destination,
                    () -> sender.sendRequest(destination, () -> beginSending(destination)),
                    response -> winner = new Winner<>(destination, response));
        } else if (!unresolvedServers.isEmpty()) {
            URI server = unresolvedServers.removeFirst();
            startStep(new Destination(server, null), () -> sender.resolveDestinations(server), destinations -> {
                addCandidates(destinations);
                startNextAttempt();
            });
        }
    }

    private void addCandidates(List<Destination> destinations) {
        destinations.stream().filter(knownDestinations::add).forEach(candidates::add);
    }

    private <T> void startStep(Destination destination, Supplier<T> step, Consumer<T> onResult) {
        runningCount++;
        CompletableFuture.supplyAsync(step, ClientThreads.POOL)
                .whenComplete((result, failure) -> events.add(() -> {
                    runningCount--;
                    if (failure == null) {
                        onResult.accept(result);
                    } else {
                        onFailure(destination, ApiException.classifyFailure(failure));
                    }
                }));
    }

    private void onFailure(Destination destination, ApiException failure) {
        if (failure.code() == ErrorCode.REVERTING) {
            failures.addFailure(destination, failure);
            revertingResponse = failure;
        } else if (failure.code().isRetryable()) {
            failures.addFailure(destination, failure);
            URI leader = failure.leaderUrl();
            if (leader != null && unresolvedServers.remove(leader)) {
                unresolvedServers.addFirst(leader);
            }
        } else if (failure.isProvisional()) {
            provisionalRefusal = failure;
        } else {
            forbidSending();
            finalFailure = failure;
        }
        endSending(destination);
        startNextAttempt();
    }

    /** Called by an attempt that has connected. A slow request is expensive, so only one server has it at a time. */
    private synchronized boolean beginSending(Destination destination) {
        while (!closed && kind.isSlow() && isAwaitingResponse() && !unansweredDestinations.contains(destination)) {
            try {
                wait();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                return false;
            }
        }
        if (!closed) {
            unansweredDestinations.add(destination);
            // Any event restarts the delay, now with its longer value.
            events.add(() -> {});
        }
        return !closed;
    }

    private synchronized void endSending(Destination destination) {
        unansweredDestinations.remove(destination);
        notifyAll();
    }

    private synchronized void forbidSending() {
        closed = true;
        notifyAll();
    }

    private synchronized boolean isAwaitingResponse() {
        return !unansweredDestinations.isEmpty();
    }
}
