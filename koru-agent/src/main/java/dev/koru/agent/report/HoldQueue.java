package dev.koru.agent.report;

import dev.koru.protocol.HoldLimits;
import dev.koru.protocol.wire.Hold;
import dev.koru.protocol.wire.ReportFrame;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The holds that a robot uploads. They need no acknowledgement, because a gateway repeats them until they are saved. */
final class HoldQueue {
    /** A restore can lose holds, and leave the robot's directive as it was. */
    private static final long REPEAT_PERIOD_MILLIS = 300_000;

    private final Map<String, List<Hold>> holdsByComponent = new TreeMap<>();
    private final List<Hold> unsentHolds = new ArrayList<>(0);
    private long lastSendMillis;

    /** Replaces the holds of {@code component}, and sends all of them again. */
    void setHolds(String component, List<Hold> holds) {
        List<Hold> named = holds.stream()
                .map(hold -> hold.toBuilder().setComponent(component).build())
                .toList();
        holdsByComponent.put(component, named);
        unsentHolds.removeIf(hold -> hold.getComponent().equals(component));
        unsentHolds.addAll(named);
    }

    boolean hasUnsentHolds() {
        return !unsentHolds.isEmpty();
    }

    void restartSending() {
        unsentHolds.clear();
        holdsByComponent.values().forEach(unsentHolds::addAll);
    }

    void moveHoldsTo(ReportFrame.Builder frame, long nowMillis) {
        if (!holdsByComponent.isEmpty() && nowMillis - lastSendMillis >= REPEAT_PERIOD_MILLIS) {
            restartSending();
        }
        if (!unsentHolds.isEmpty()) {
            lastSendMillis = nowMillis;
            List<Hold> sent = unsentHolds.subList(0, Math.min(unsentHolds.size(), HoldLimits.MAX_HOLD_COUNT));
            frame.addAllHolds(sent);
            sent.clear();
        }
    }
}
