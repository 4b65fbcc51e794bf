package dev.koru.netty;

import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs at most one blocking lookup for each name, on a thread of its own, so that an unanswered query delays no other name.
 * If a lookup is slow or fails, the name keeps its last address; TLS authenticates the peer in any case. Thread-safe.
 */
final class HostLookups {
    private static final Duration STALE_ADDRESS_DELAY = Duration.ofSeconds(1);
    private static final Executor THREADS = Executors.newCachedThreadPool(new DefaultThreadFactory("resolver", true));

    /** A blocking lookup. */
    interface NameService {
        InetAddress findAddress(String host) throws UnknownHostException;
    }

    private final NameService nameService;
    private final Map<String, CompletableFuture<InetAddress>> pendingLookups = new HashMap<>();
    private final Map<String, InetAddress> lastAddresses = new HashMap<>();

    HostLookups(NameService nameService) {
        this.nameService = nameService;
    }

    synchronized CompletableFuture<InetAddress> resolveHost(String host) {
        // The parser of literals does not support the names of network interfaces.
        InetAddress literal = host.contains("%") ? null : NetUtil.createInetAddressFromIpAddressString(host);
        if (literal != null) {
            return CompletableFuture.completedFuture(literal);
        }
        return pendingLookups.computeIfAbsent(host, this::startLookup);
    }

    private CompletableFuture<InetAddress> startLookup(String host) {
        CompletableFuture<InetAddress> result = new CompletableFuture<>();
        InetAddress lastAddress = lastAddresses.get(host);
        if (lastAddress != null) {
            result.completeOnTimeout(lastAddress, STALE_ADDRESS_DELAY.toMillis(), TimeUnit.MILLISECONDS);
        }
        THREADS.execute(() -> {
            try {
                InetAddress address = nameService.findAddress(host);
                finishLookup(host, address);
                result.complete(address);
            } catch (UnknownHostException | RuntimeException e) {
                finishLookup(host, lastAddress);
                if (lastAddress == null) {
                    result.completeExceptionally(e);
                } else {
                    result.complete(lastAddress);
                }
            }
        });
        return result;
    }

    private synchronized void finishLookup(String host, @Nullable InetAddress address) {
        pendingLookups.remove(host);
        lastAddresses.compute(host, (name, previous) -> address);
    }
}
