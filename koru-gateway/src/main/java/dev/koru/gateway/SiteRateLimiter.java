package dev.koru.gateway;

import dev.koru.protocol.TokenBucket;
import java.util.HashMap;
import java.util.Map;

/** One token bucket per site. Thread-safe. */
final class SiteRateLimiter {
    private final Map<Integer, TokenBucket> buckets = new HashMap<>();
    private double bucketRate;

    /** A {@code tokensPerSecond} of 0 means unlimited. The burst is one second's tokens, and at least {@code minimumBurst}. */
    synchronized boolean tryAcquire(
            int siteId, double tokenCount, double tokensPerSecond, int minimumBurst, long nowMillis) {
        if (tokensPerSecond != bucketRate) {
            bucketRate = tokensPerSecond;
            buckets.clear();
        }
        return tokensPerSecond == 0
                || buckets.computeIfAbsent(
                                siteId,
                                absent -> new TokenBucket(
                                        tokensPerSecond, Math.max(minimumBurst, tokensPerSecond), nowMillis))
                        .tryAcquire(tokenCount, nowMillis);
    }
}
