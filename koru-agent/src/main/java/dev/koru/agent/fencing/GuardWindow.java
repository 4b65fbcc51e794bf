package dev.koru.agent.fencing;

import dev.koru.count.Debounce;
import dev.koru.count.IncidentKind;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.HoldLimits;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.report.MetricReading;
import dev.koru.protocol.wire.LocalGuard;
import java.util.ArrayDeque;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/**
 * The recent incidents of one local guard. Events that follow each other within the debounce time are one incident. The gate
 * counts such a burst again after a minute, which is too late for a robot that floods. So a guard either has a {@link FloodWindow},
 * or counts the burst again sooner.
 */
public final class GuardWindow {
    /** Without a {@link FloodWindow}, a burst counts again once this many further reports have had events. */
    private static final int FLOOD_REPORT_COUNT = 3;

    private static final long NEVER = Long.MIN_VALUE / 4;

    private final LocalGuard guard;
    private final @Nullable FloodWindow floodWindow;
    private final ArrayDeque<Long> incidentTimesMillis = new ArrayDeque<>(2);
    private long lastEventMillis = NEVER;
    private long lastIncidentMillis = NEVER;
    private int burstReportCount;
    private boolean flooded;

    /** The window in which the last report with events has completed a flood. */
    private OptionalInt floodSeconds = OptionalInt.empty();

    public GuardWindow(LocalGuard guard) {
        this.guard = guard;
        floodWindow = guard.getFloodEventCount() > 0 ? new FloodWindow(guard.getFloodEventCount()) : null;
    }

    /** Returns whether the guard fires on this report. */
    public boolean addReport(HealthReport report, long endMillis) {
        int eventCount = countEvents(report);
        if (eventCount == 0) {
            return false;
        }
        long gapMillis = endMillis - lastEventMillis;
        lastEventMillis = Math.max(lastEventMillis, endMillis);
        flooded = gapMillis < Debounce.MAX_MILLIS;
        if (floodWindow == null) {
            boolean incident = !flooded
                    || (++burstReportCount >= FLOOD_REPORT_COUNT
                            && endMillis - lastIncidentMillis >= HoldLimits.MIN_INCIDENT_GAP_MILLIS);
            return incident && addIncident(endMillis);
        }
        floodSeconds = floodWindow.addEvents(eventCount, report.intervalMillis(), endMillis);
        flooded |= floodSeconds.isPresent();
        IncidentKind kind = Debounce.classifyEvent(gapMillis, endMillis - lastIncidentMillis, Debounce.MAX_MILLIS);
        return floodSeconds.isPresent() || (kind != IncidentKind.DROPPED && addIncident(endMillis));
    }

    /** Returns whether the guard fires on this incident. */
    boolean addIncident(long timeMillis) {
        lastIncidentMillis = timeMillis;
        burstReportCount = 0;
        incidentTimesMillis.removeIf(earlierMillis -> timeMillis - earlierMillis > guard.getWindowSeconds() * 1000L);
        incidentTimesMillis.add(timeMillis);
        if (incidentTimesMillis.size() > guard.getCount()) {
            incidentTimesMillis.poll();
        }
        return incidentTimesMillis.size() == guard.getCount();
    }

    /** Returns whether the last report with events has continued a burst. */
    boolean isFlooded() {
        return flooded;
    }

    LocalGuard getGuard() {
        return guard;
    }

    /** Returns why the guard has just fired. */
    String describeCause() {
        if (floodWindow != null && floodSeconds.isPresent()) {
            return "a local guard counted %d events of %s within %d s"
                    .formatted(
                            floodWindow.countEventsAfter(lastEventMillis - floodSeconds.getAsInt() * 1000L),
                            guard.getMetric(),
                            floodSeconds.getAsInt());
        }
        return "a local guard counted %d %s of %s within %d s"
                .formatted(
                        guard.getCount(),
                        guard.getCount() == 1 ? "incident" : "incidents",
                        guard.getMetric(),
                        guard.getWindowSeconds());
    }

    private int countEvents(HealthReport report) {
        int count = selectCount(report.takeoverCount(), BuiltInMetrics.TAKEOVER)
                + selectCount(report.stuckCount(), BuiltInMetrics.STUCK)
                + selectCount(report.safetyStopCount(), BuiltInMetrics.SAFETY_STOP)
                + selectCount(report.pickFailureCount(), BuiltInMetrics.PICK_FAILURE);
        for (MetricReading reading : report.readings()) {
            count += reading.isCounter() && reading.name().equals(guard.getMetric()) ? (int) reading.value() : 0;
        }
        return count;
    }

    private int selectCount(int count, int builtInId) {
        return count > 0 && BuiltInMetrics.ALL.get(builtInId).getName().equals(guard.getMetric()) ? count : 0;
    }
}
