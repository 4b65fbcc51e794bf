package dev.koru.agent.fencing;

import dev.koru.count.Debounce;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.HoldLimits;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.LocalGuard;
import java.util.ArrayDeque;

/**
 * The recent incidents of one local guard. Events that follow each other within the debounce time are one incident. The gate
 * counts such a burst again after a minute, which is too late for a robot that floods, so a guard does so sooner.
 */
public final class GuardWindow {
    /** A burst counts again once this many further reports have had events. */
    private static final int FLOOD_REPORT_COUNT = 3;

    private static final long NEVER = Long.MIN_VALUE / 4;

    private final LocalGuard guard;
    private final ArrayDeque<Long> incidentTimesMillis = new ArrayDeque<>(2);
    private long lastEventMillis = NEVER;
    private long lastIncidentMillis = NEVER;
    private int burstReportCount;
    private boolean flooded;

    public GuardWindow(LocalGuard guard) {
        this.guard = guard;
    }

    /** Returns whether the guard fires on this report. */
    public boolean addReport(HealthReport report, long endMillis) {
        if (!hasEvents(report)) {
            return false;
        }
        flooded = endMillis - lastEventMillis < Debounce.MAX_MILLIS;
        boolean incident = !flooded
                || (++burstReportCount >= FLOOD_REPORT_COUNT
                        && endMillis - lastIncidentMillis >= HoldLimits.MIN_INCIDENT_GAP_MILLIS);
        lastEventMillis = Math.max(lastEventMillis, endMillis);
        return incident && addIncident(endMillis);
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

    private boolean hasEvents(HealthReport report) {
        String metric = guard.getMetric();
        return (report.takeoverCount() > 0 && isMetric(BuiltInMetrics.TAKEOVER))
                || (report.stuckCount() > 0 && isMetric(BuiltInMetrics.STUCK))
                || (report.safetyStopCount() > 0 && isMetric(BuiltInMetrics.SAFETY_STOP))
                || (report.pickFailureCount() > 0 && isMetric(BuiltInMetrics.PICK_FAILURE))
                || report.readings().stream()
                        .anyMatch(reading -> reading.isCounter()
                                && reading.value() > 0
                                && reading.name().equals(metric));
    }

    private boolean isMetric(int builtInId) {
        return BuiltInMetrics.ALL.get(builtInId).getName().equals(guard.getMetric());
    }
}
