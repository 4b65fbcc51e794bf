package dev.koru.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HostLookupsTest {
    private static final InetAddress ADDRESS = InetAddress.getLoopbackAddress();

    private final CompletableFuture<Boolean> serverReturned = new CompletableFuture<>();
    private final AtomicInteger blockedCount = new AtomicInteger();
    private final Set<String> answeredHosts = ConcurrentHashMap.newKeySet();
    private final HostLookups lookups = new HostLookups(host -> {
        if (answeredHosts.contains(host)) {
            return ADDRESS;
        }
        blockedCount.incrementAndGet();
        serverReturned.join();
        throw new UnknownHostException(host);
    });

    @AfterEach
    void releaseLookups() {
        serverReturned.complete(true);
    }

    @Test
    void unansweredQueriesDelayNoLiteralAndNoOtherName() {
        List<CompletableFuture<InetAddress>> results = IntStream.range(0, 100)
                .mapToObj(index -> lookups.resolveHost("node" + index % 10))
                .toList();
        answeredHosts.add("balancer");

        assertThat(lookups.resolveHost("10.0.0.1")).isCompleted();
        assertThat(lookups.resolveHost("[fd00::1]")).isCompleted();
        assertThat(lookups.resolveHost("balancer").join()).isEqualTo(ADDRESS);
        serverReturned.complete(true);
        results.forEach(result -> assertThatThrownBy(result::join).hasCauseInstanceOf(UnknownHostException.class));
        assertThat(blockedCount).hasValue(10);
    }

    @Test
    void lookupIsRepeatedAfterAnyException() {
        AtomicInteger attemptCount = new AtomicInteger();
        HostLookups failingOnce = new HostLookups(host -> {
            if (attemptCount.incrementAndGet() == 1) {
                throw new IllegalStateException("the resolver failed");
            }
            return ADDRESS;
        });

        assertThat(failingOnce.resolveHost("node"))
                .failsWithin(Duration.ofSeconds(30))
                .withThrowableOfType(ExecutionException.class);
        assertThat(failingOnce.resolveHost("node").join()).isEqualTo(ADDRESS);
    }

    @Test
    void nameKeepsItsLastAddressWhileItsQueryIsUnansweredOrFails() {
        answeredHosts.add("node");
        lookups.resolveHost("node").join();
        answeredHosts.clear();

        assertThat(lookups.resolveHost("node").join()).isEqualTo(ADDRESS);
        serverReturned.complete(true);
        assertThat(lookups.resolveHost("node").join()).isEqualTo(ADDRESS);
    }
}
