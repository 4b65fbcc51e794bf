package dev.koru.gateway;

import dev.koru.protocol.TokenBucket;
import java.util.HashMap;
import java.util.Map;

/** One token bucket per site. Thread-safe. */
final class SiteRateLimiter {
    private record Limit(double tokensPerSecond, TokenBucket bucket) {}

    private final Map<Integer, Limit> limitsBySite = new HashMap<>();

    /** A {@code tokensPerSecond} of 0 means unlimited. The burst is one second's tokens, and at least {@code minimumBurst}. */
    synchronized boolean tryAcquire(
            int siteId, double tokenCount, double tokensPerSecond, int minimumBurst, long nowMillis) {
        if (tokensPerSecond == 0) {
            return true;
        }
        Limit limit = limitsBySite.get(siteId);
        if (limit == null || limit.tokensPerSecond() != tokensPerSecond) {
            limit = new Limit(
                    tokensPerSecond,
                    new TokenBucket(tokensPerSecond, Math.max(minimumBurst, tokensPerSecond), nowMillis));
            limitsBySite.put(siteId, limit);
        }
        return limit.bucket().tryAcquire(tokenCount, nowMillis);
    }
}
