package dev.koru.api.client;

import dev.koru.api.ApiException;
import dev.koru.api.Validation;
import dev.koru.api.endpoint.Endpoint;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Repeats rounds of attempts on every address of every endpoint, until one answers or the retry timeout passes. Blocking
 * and thread-safe.
 *
 * <p>If the leader is not among the configured endpoints, as behind a load balancer, or if the client cannot connect to
 * it, followers forward the requests.
 */
final class FailoverTransport {
    /** It doubles with each round. */
    private static final Duration INITIAL_READ_TIMEOUT = Duration.ofSeconds(4);

    private static final Duration SLOW_READ_TIMEOUT = Duration.ofMinutes(11);
    private static final Duration MAX_READ_TIMEOUT = Duration.ofSeconds(16);
    private static final long ROUND_DELAY_MILLIS = 100;

    private final HttpsTransport transport;
    private final List<URI> servers;
    private final Optional<LearnedEndpoints> learned;
    private final Duration extraDelay;
    /** The servers whose latest attempt did not get a connection. */
    private final Set<URI> unreachableServers = ConcurrentHashMap.newKeySet();

    private volatile @Nullable Destination preferredDestination;
    private volatile boolean needsForwarding;

    FailoverTransport(
            HttpsTransport transport, List<URI> servers, Optional<LearnedEndpoints> learned, Duration extraDelay) {
        Validation.require(!servers.isEmpty(), "at least one endpoint is required");
        for (URI server : servers) {
            Validation.require(
                    isServerUrl(server), "an endpoint must have the form https://HOST:PORT, but is " + server);
        }
        this.transport = transport;
        this.servers = List.copyOf(servers);
        this.learned = learned;
        this.extraDelay = extraDelay;
    }

    static boolean isServerUrl(URI url) {
        return "https".equals(url.getScheme()) && url.getHost() != null;
    }

    FailoverTransport withLearnedEndpoints(LearnedEndpoints endpoints) {
        return new FailoverTransport(transport, servers, Optional.of(endpoints), extraDelay);
    }

    FailoverTransport withExtraDelay(Duration delay) {
        return new FailoverTransport(transport, servers, learned, delay);
    }

    /** Tries every destination at least once, even if {@code retryTimeout} is zero. */
    <R> R send(ApiRequest<R> request, Duration retryTimeout) {
        AttemptFailures failures = new AttemptFailures(request);
        try {
            return repeatRounds(request, retryTimeout, failures);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw failures.createUnknownOutcome("the call was interrupted");
        }
    }

    private <R> R repeatRounds(ApiRequest<R> request, Duration retryTimeout, AttemptFailures failures)
            throws InterruptedException {
        long startNanos = System.nanoTime();
        Endpoint.Kind kind = request.endpoint().kind();
        Duration readTimeout = kind.isSlow() ? SLOW_READ_TIMEOUT : INITIAL_READ_TIMEOUT;
        List<URI> candidates = Stream.concat(
                        servers.stream(), learned.stream().flatMap(endpoints -> endpoints.readEndpoints().stream()))
                .toList();
        for (int roundIndex = 0; ; roundIndex++) {
            Optional<AttemptRace.Winner<R>> winner = new AttemptRace<>(
                            candidates,
                            preferredDestination,
                            kind,
                            extraDelay,
                            createSender(request, readTimeout.plus(extraDelay)),
                            failures)
                    .findWinner();
            preferredDestination = winner.map(AttemptRace.Winner::destination).orElse(null);
            if (winner.isPresent()) {
                return winner.get().response();
            }
            if (kind.isSlow() && roundIndex == 0) {
                // The first attempt of a slow request can outlast the whole retry timeout.
                startNanos = System.nanoTime();
            }
            // A follower may have named the leader before the connection to it failed, and was then not asked to
            // forward.
            boolean hasUntriedRoute = roundIndex == 0 && failures.namesLeader(unreachableServers);
            if (!hasUntriedRoute && System.nanoTime() - startNanos >= retryTimeout.toNanos()) {
                throw failures.summarizeFailures();
            }
            if (readTimeout.compareTo(MAX_READ_TIMEOUT) < 0) {
                readTimeout = readTimeout.multipliedBy(2);
            }
            Thread.sleep(ROUND_DELAY_MILLIS);
        }
    }

    private <R> AttemptRace.Sender<R> createSender(ApiRequest<R> request, Duration readTimeout) {
        return new AttemptRace.Sender<>() {
            @Override
            public List<Destination> resolveDestinations(URI server) {
                try {
                    return transport.resolveDestinations(server);
                } catch (ApiException failure) {
                    unreachableServers.add(server);
                    throw failure;
                }
            }

            @Override
            public R sendRequest(Destination destination, BooleanSupplier sendPermission) {
                if (!needsForwarding) {
                    try {
                        return sendOnce(destination, request, readTimeout, sendPermission);
                    } catch (ApiException failure) {
                        URI leader = failure.leaderUrl();
                        if (leader == null || (servers.contains(leader) && !unreachableServers.contains(leader))) {
                            throw failure;
                        }
                        if (!servers.contains(leader)) {
                            needsForwarding = true;
                            learned.ifPresent(endpoints -> endpoints.addEndpoint(leader));
                        }
                    }
                }
                R response = sendOnce(destination, request.withForwarding(), readTimeout, sendPermission);
                // A listed leader that has merely failed does not get here, so its successor is called directly.
                needsForwarding = true;
                return response;
            }
        };
    }

    private <R> R sendOnce(
            Destination destination, ApiRequest<R> request, Duration readTimeout, BooleanSupplier sendPermission) {
        AtomicBoolean connected = new AtomicBoolean();
        try {
            return transport.send(
                    destination, request, readTimeout, CallWatchdog.SILENCE_TIMEOUT.plus(extraDelay), () -> {
                        connected.set(true);
                        unreachableServers.remove(destination.server());
                        return sendPermission.getAsBoolean();
                    });
        } finally {
            if (!connected.get()) {
                unreachableServers.add(destination.server());
            }
        }
    }
}
