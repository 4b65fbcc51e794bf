package dev.koru.gate.state;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** Tells the gates of one replica where the candidates of the other components run. It is in memory only, and not thread-safe. */
public final class ConcurrentRollouts {
    /** No finding is attributed from older events, so an ended rollout is kept for this long. */
    static final long LOOKBACK_MILLIS = Duration.ofHours(6).toMillis();

    private record Entry(String component, Exposure exposure, long expiryMillis) {}

    private final List<Entry> entries = new ArrayList<>();

    /** Returns a copy for a gate that only plans, so that the others do not see its draw. */
    public ConcurrentRollouts createCopy() {
        ConcurrentRollouts copy = new ConcurrentRollouts();
        copy.entries.addAll(entries);
        return copy;
    }

    /** Forgets the closed gates, whose times are wrong after a correction of the clock. */
    public void removeClosedGates() {
        entries.removeIf(entry -> entry.expiryMillis() < Long.MAX_VALUE);
    }

    void addGate(String component, Exposure exposure) {
        entries.add(new Entry(component, exposure, Long.MAX_VALUE));
    }

    void closeGate(Exposure exposure, long nowMillis) {
        exposure.endAllPeriods(nowMillis);
        entries.replaceAll(entry -> entry.exposure() == exposure
                ? new Entry(entry.component(), exposure, nowMillis + LOOKBACK_MILLIS)
                : entry);
        entries.removeIf(entry -> entry.expiryMillis() < nowMillis);
    }

    boolean hasOtherExposure(String component, Predicate<Exposure> filter) {
        for (Entry entry : entries) {
            if (!entry.component().equals(component) && filter.test(entry.exposure())) {
                return true;
            }
        }
        return false;
    }

    List<Exposure> listOtherExposures(String component) {
        return entries.stream()
                .filter(entry -> !entry.component().equals(component))
                .map(Entry::exposure)
                .toList();
    }
}
