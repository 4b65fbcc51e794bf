package dev.koru.protocol;

/** A rate limiter that starts full. Not thread-safe. */
public final class TokenBucket {
    private final double tokensPerSecond;
    private final double capacity;
    private double tokens;
    private long refillTimeMillis;

    public TokenBucket(double tokensPerSecond, double capacity, long nowMillis) {
        this.tokensPerSecond = tokensPerSecond;
        this.capacity = capacity;
        this.tokens = capacity;
        this.refillTimeMillis = nowMillis;
    }

    public boolean tryAcquire(double tokenCount, long nowMillis) {
        refillTokens(nowMillis);
        if (tokens < tokenCount) {
            return false;
        }
        tokens -= tokenCount;
        return true;
    }

    public boolean isFull(long nowMillis) {
        refillTokens(nowMillis);
        return tokens >= capacity;
    }

    private void refillTokens(long nowMillis) {
        if (nowMillis > refillTimeMillis) {
            tokens = Math.min(capacity, tokens + (nowMillis - refillTimeMillis) * tokensPerSecond / 1000);
            refillTimeMillis = nowMillis;
        }
    }
}
