package dev.koru.agent.local;

import dev.koru.agent.control.ControlProcess;
import dev.koru.agent.control.Diagnosis;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.runtime.EventLoop;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A control process on this machine. Called on the agent's event loop. */
public abstract sealed class LocalControlProcess implements ControlProcess
        permits SocketControlProcess, HookControlProcess {
    static final Diagnosis DAMAGED_FALLBACK = new Diagnosis(
            RobotStatus.Condition.CONDITION_OUT_OF_SERVICE,
            "the known-good model's file is damaged or missing, and has not been downloaded again yet");
    static final Diagnosis FAILED_FALLBACK = new Diagnosis(
            RobotStatus.Condition.CONDITION_OUT_OF_SERVICE, "the known-good model failed to load or to run");

    /** The agent's clock can lag by this much. */
    static final long CLOCK_RESOLUTION_MILLIS = 10;

    static final long REPORT_TIMEOUT_MILLIS = 10_000;

    final EventLoop eventLoop;
    private long reportDeadlineMillis;

    LocalControlProcess(EventLoop eventLoop) {
        this.eventLoop = eventLoop;
        reportDeadlineMillis = eventLoop.getTimeMillis() + REPORT_TIMEOUT_MILLIS;
    }

    /** Completes once the agent may exit without leaving the robot on a candidate. */
    public CompletableFuture<?> prepareExit() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public Optional<Diagnosis> findProblem() {
        return isReporting()
                ? Optional.empty()
                : Optional.of(new Diagnosis(
                        RobotStatus.Condition.CONDITION_NOT_REPORTING,
                        "no process writes reports to the control socket; it may be frozen or have exited"));
    }

    boolean isReporting() {
        return eventLoop.getTimeMillis() < reportDeadlineMillis;
    }

    void onReport(HealthReport report) {
        reportDeadlineMillis = eventLoop.getTimeMillis() + report.intervalMillis() + REPORT_TIMEOUT_MILLIS;
    }

    /** Returns true if the robot may run either of two models, and nothing has shown which. */
    public boolean isModelAmbiguous() {
        return false;
    }

    /** Runs the {@code submission} of a report once its model is known. The order of all reports is kept. */
    void submitReport(SocketClient client, int intervalMillis, boolean confirm, Runnable submission) {
        submission.run();
    }

    /** Runs the deferred submissions. Call it before anything that must follow them into the spool. */
    void flushReports() {}

    /** Handles a request about models, or throws {@link IllegalArgumentException} to refuse it. */
    abstract void handleRequest(SocketClient client, ControlRequest request);

    boolean isAttached(SocketClient client) {
        return false;
    }

    void onClientClosed(SocketClient client) {}
}
