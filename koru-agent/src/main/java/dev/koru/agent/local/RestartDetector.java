package dev.koru.agent.local;

import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Detects that a hook has replaced the robot's program: a lasting connection that reported before it has closed, and a new
 * one keeps reporting. The first report of a new connection can also come from an exit handler of the old program, so it is
 * deferred until its model is known. Later reports of all connections are queued behind it. Confined to the agent's event loop.
 */
final class RestartDetector {
    /** The reports of an exit handler follow each other more closely. */
    private static final long MIN_REPORTING_MILLIS = 500;

    /** Allows for a report every second or two. An exit handler may be waiting for its confirmation. */
    private static final long DEFERRAL_TIMEOUT_MILLIS = 2500;

    /** Without a confirmation, a deferral outlasts the report's interval by this margin, up to the maximum. */
    private static final long INTERVAL_MARGIN_MILLIS = 1500;

    /** An older report would be flagged late. */
    private static final long MAX_DEFERRAL_MILLIS = 9000;

    private static final int MAX_DEFERRED_REPORTS = 1024;

    private record DeferredReport(SocketClient client, Runnable submission) {}

    private final EventLoop eventLoop;
    private final Runnable onRestart;
    private final DeadlineTimer deferralTimer;
    private final Set<SocketClient> reporters = new HashSet<>();

    /** The open connections that have sent several reports. */
    private final Set<SocketClient> lastingReporters = new HashSet<>();

    private final Deque<DeferredReport> deferredReports = new ArrayDeque<>();

    /** The open connections that can belong to the new program. */
    private final Map<SocketClient, Long> firstReportTimesMillis = new HashMap<>();

    /** The reporters at the start of the hook. Empty outside a detection. */
    private Set<SocketClient> previousReporters = Set.of();

    private boolean previousProgramExited;
    private long deferralDeadlineMillis;

    /** {@code onRestart} runs between the submissions of the old program's reports and those of the new one's. */
    RestartDetector(EventLoop eventLoop, Runnable onRestart) {
        this.eventLoop = eventLoop;
        this.onRestart = onRestart;
        deferralTimer = new DeadlineTimer(eventLoop, this::flushReports);
    }

    void startDetection() {
        previousReporters = Set.copyOf(reporters);
    }

    /** If the hook has {@code completed}, even with a failure, a new connection that is still open belongs to the new program. */
    void stopDetection(boolean completed) {
        if (completed && !firstReportTimesMillis.isEmpty()) {
            completeRestart(firstReportTimesMillis.keySet());
        }
        previousReporters = Set.of();
        previousProgramExited = false;
        firstReportTimesMillis.clear();
        flushReports();
    }

    void submitReport(SocketClient client, int intervalMillis, boolean confirm, Runnable submission) {
        if (!reporters.add(client)) {
            lastingReporters.add(client);
        }
        deferredReports.add(new DeferredReport(client, submission));
        long nowMillis = eventLoop.getTimeMillis();
        boolean isNew = previousProgramExited && !previousReporters.contains(client);
        if (isNew
                && nowMillis - firstReportTimesMillis.computeIfAbsent(client, key -> nowMillis)
                        >= MIN_REPORTING_MILLIS) {
            completeRestart(Set.of(client));
            stopDetection(false);
        } else if ((!isNew && deferredReports.size() == 1) || deferredReports.size() >= MAX_DEFERRED_REPORTS) {
            flushReports();
        } else if (confirm || !deferralTimer.isPending()) {
            long nextReportMillis =
                    confirm ? 0 : Math.min(MAX_DEFERRAL_MILLIS, intervalMillis + INTERVAL_MARGIN_MILLIS);
            long deadlineMillis = nowMillis + Math.max(DEFERRAL_TIMEOUT_MILLIS, nextReportMillis);
            deferralDeadlineMillis =
                    deferralTimer.isPending() ? Math.min(deferralDeadlineMillis, deadlineMillis) : deadlineMillis;
            deferralTimer.setDeadline(deferralDeadlineMillis);
        }
    }

    void recordClose(SocketClient client) {
        reporters.remove(client);
        previousProgramExited |= lastingReporters.remove(client) && previousReporters.contains(client);
        firstReportTimesMillis.remove(client);
        while (deferredReports.stream().anyMatch(report -> report.client().equals(client))) {
            deferredReports.remove().submission().run();
        }
        submitReportsBefore(firstReportTimesMillis.keySet());
    }

    /** Submits the deferred reports under the present model. */
    void flushReports() {
        submitReportsBefore(Set.of());
    }

    private void completeRestart(Set<SocketClient> newClients) {
        submitReportsBefore(newClients);
        onRestart.run();
    }

    /** Submits the deferred reports that precede the first one of {@code clients}. */
    private void submitReportsBefore(Set<SocketClient> clients) {
        while (!deferredReports.isEmpty()
                && !clients.contains(deferredReports.element().client())) {
            deferredReports.remove().submission().run();
        }
        if (deferredReports.isEmpty()) {
            deferralTimer.cancel();
        }
    }
}
