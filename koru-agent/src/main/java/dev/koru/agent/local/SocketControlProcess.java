package dev.koru.agent.local;

import dev.koru.agent.control.Diagnosis;
import dev.koru.agent.control.ModelAssignment;
import dev.koru.protocol.report.HealthReport;
import dev.koru.protocol.wire.RobotStatus.Condition;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The client that has attached to the control socket. It enforces the deadlines itself. It may begin a switch just before
 * it reads the withdrawal of that model, so each withdrawal has a number, which the client returns once it has complied.
 */
public final class SocketControlProcess extends LocalControlProcess {
    private static final Logger LOG = LoggerFactory.getLogger(SocketControlProcess.class);

    /** A control process that has outlived the previous agent attaches within this time. */
    private static final long ATTACH_TIMEOUT_MILLIS = 20_000;

    /** A client that has been silent for this long gives way to a new one. A forked worker may be holding its socket. */
    private static final long TAKEOVER_SILENCE_MILLIS = 5000;

    /** After a pause of the agent, the unread requests of every client arrive within this time. */
    private static final long HANG_CONFIRMATION_MILLIS = 2000;

    /** Lets the last assignment reach the socket. */
    private static final Duration REPLACED_CLIENT_CLOSE_DELAY = Duration.ofSeconds(1);

    /**
     * The settings for attached clients.
     *
     * @param loadTimeout a slower load counts as a failure of its model
     * @param leaseWatchdog see {@link LeaseWatchdog#accept}
     * @param previouslyAttached the previous agent left a control process attached, which may still run any model
     * @param attachmentListener receives whether a control process is attached
     */
    public record Options(
            Path modelDirectory,
            Duration loadTimeout,
            boolean keepPreviousModelLoaded,
            Consumer<OptionalLong> leaseWatchdog,
            boolean previouslyAttached,
            Consumer<Boolean> attachmentListener) {}

    private final Options options;
    private final String componentLabel;
    private final HookRunner hookRunner;
    private final SafeStopHook safeStop;
    private final ModelChecker checker;
    private final DeadlineTimer attachTimer;
    private final DeadlineTimer loadTimer;
    private final DeadlineTimer fallbackLoadTimer;
    private @Nullable Listener listener;
    private @Nullable Attachment attachment;
    private ModelAssignment assignment = ModelAssignment.NONE;
    private @Nullable String runningDigest;
    private @Nullable String preloadedDigest;
    private @Nullable String failedDigest;
    private @Nullable String unretainableDigest;

    /** The last request of a client that had already stopped reporting when it was assigned its preload. */
    private OptionalLong stalledRequestMillis = OptionalLong.empty();

    private long hangTimeoutMillis = Long.MAX_VALUE;

    /** When a report of another client first showed that the hang timeout had passed. */
    private OptionalLong hangMillis = OptionalLong.empty();

    private long revertSequence;
    private boolean revertConfirmed;
    private boolean awaitingPreviousProcess;

    public SocketControlProcess(EventLoop eventLoop, Options options, HookRunner hookRunner, ModelChecker checker) {
        super(eventLoop);
        this.hookRunner = hookRunner;
        attachTimer = new DeadlineTimer(eventLoop, this::onAttachTimeout);
        loadTimer = new DeadlineTimer(eventLoop, this::onLoadTimeout);
        this.options = options;
        componentLabel = hookRunner.describeComponent();
        fallbackLoadTimer = new DeadlineTimer(eventLoop, this::onFallbackLoadTimeout);
        hookRunner.killAbandonedRuns();
        safeStop = new SafeStopHook(eventLoop, hookRunner, succeeded -> {});
        awaitingPreviousProcess = options.previouslyAttached();
        // That process repeats a number of the previous agent, which must confirm nothing. The clock outlives an agent.
        revertSequence = awaitingPreviousProcess ? 1 + Math.floorMod(eventLoop.getTimeMillis(), 1 << 30) : 0;
        this.checker = checker;
    }

    /** Makes it a failure of the running model if the process stops reporting for {@code timeout} while others go on. */
    public void setHangTimeout(Duration timeout) {
        hangTimeoutMillis = timeout.toMillis();
    }

    @Override
    public void start(Listener listener) {
        this.listener = listener;
        attachTimer.setDelay(ATTACH_TIMEOUT_MILLIS);
    }

    @Override
    public void applyAssignment(ModelAssignment assignment) {
        if (assignment.withdrawsModelOf(this.assignment)) {
            revertSequence++;
            revertConfirmed = false;
        }
        if (!Objects.equals(assignment.preloadDigest(), this.assignment.preloadDigest())) {
            preloadedDigest = null;
            stalledRequestMillis = attachment != null && isSilent(attachment.getClient()) && !isReporting()
                    ? OptionalLong.of(attachment.getClient().getLastRequestMillis())
                    : OptionalLong.empty();
            loadTimer.setDelay(options.loadTimeout().toMillis());
        }
        if (!Objects.equals(assignment.fallbackDigest(), this.assignment.fallbackDigest())) {
            fallbackLoadTimer.cancel();
        }
        this.assignment = assignment;
        if (attachment != null) {
            attachment.applyAssignment(assignment, revertSequence);
        }
        updateFallbackLoadTimer();
    }

    @Override
    public boolean isSwitchPending() {
        return attachment == null ? awaitingPreviousProcess || attachTimer.isPending() : !revertConfirmed;
    }

    @Override
    public boolean isAwaitingPreviousProcess() {
        return awaitingPreviousProcess;
    }

    @Override
    public void stopSafely(String reason) {
        if (attachment != null) {
            attachment.getClient().send(new ControlResponse.SafeStop(reason));
        }
        safeStop.stopRobot(reason);
    }

    @Override
    public Optional<Diagnosis> findProblem() {
        return attachment == null
                ? Optional.of(new Diagnosis(
                        Condition.CONDITION_NO_CONTROL_PROCESS, "no control process is attached to the control socket"))
                : super.findProblem().or(() -> Optional.ofNullable(attachment).map(this::findModelProblem));
    }

    @Override
    void handleRequest(SocketClient client, ControlRequest request) {
        Listener events = Objects.requireNonNull(listener);
        if (request instanceof ControlRequest.Attach attach) {
            attachClient(client, attach.version(), events);
        } else if (attachment == null || client != attachment.getClient()) {
            throw new IllegalArgumentException("the connection is not attached");
        } else if (request instanceof ControlRequest.SafePoint safePoint) {
            if (safePoint.clockMillis() != null) {
                attachment.recordClockOffset(
                        safePoint.clockMillis() - eventLoop.getTimeMillis() - CLOCK_RESOLUTION_MILLIS);
            }
            preloadedDigest = safePoint.digest();
            events.onSafePoint(safePoint.digest());
        } else if (request instanceof ControlRequest.Loaded loaded) {
            attachment.recordLoadedModel(loaded.digest());
        } else if (request instanceof ControlRequest.Running running) {
            attachment.recordRunningModel(running.digest());
            if (client.hasBacklog() && isLeavingCandidate(running)) {
                // The last lease in a full buffer can have expired, which is no failure of the model.
                events.onSwitchAborted();
            }
            recordRunningModel(running, events);
        } else if (request instanceof ControlRequest.Failed failed) {
            LOG.warn("Model {} failed in the control process", failed.digest());
            if (failed.digest().equals(assignment.retainedDigest())
                    && !failed.digest().equals(runningDigest)) {
                // The model was not going to run, and may merely not fit in memory beside the one that does.
                attachment.stopRetaining(failed.digest());
            } else {
                attachment.recordFailedModel(failed.digest());
                recordFailedModel(failed.digest(), events);
            }
        } else if (request instanceof ControlRequest.Detach) {
            closeAttachment();
            events.onDetached();
            events.onModelRunning(null);
        }
        updateFallbackLoadTimer();
    }

    /**
     * Without a {@code loaded} request, only a safe point ends a load, and an idle robot may not reach one. A client that waits
     * for a task while another one reports may not even read its assignment.
     */
    @Override
    void onReport(HealthReport report) {
        super.onReport(report);
        checkForHang();
        if (attachment != null
                && (!attachment.announcesLoads() || isSilent(attachment.getClient()))
                && !report.working()) {
            Stream.of(loadTimer, fallbackLoadTimer)
                    .filter(DeadlineTimer::isPending)
                    .forEach(timer -> timer.setDelay(options.loadTimeout().toMillis()));
        }
    }

    @Override
    boolean isAttached(SocketClient client) {
        return attachment != null && client == attachment.getClient();
    }

    @Override
    void onClientClosed(SocketClient client) {
        if (attachment != null && isAttached(client)) {
            // A crash during a load or a switch is attributed to the new model.
            String digest = isLoadingFallback() ? assignment.fallbackDigest() : runningDigest;
            if ((isLoading() && !isStalled()) || (assignment.preloadDigest() != null && assignment.permit() != null)) {
                digest = assignment.preloadDigest();
            }
            String retainedDigest = assignment.retainedDigest();
            if (retainedDigest != null && runningDigest != null && !attachment.isLoaded(retainedDigest)) {
                // A load that exhausts the memory would end every later process too.
                unretainableDigest = retainedDigest;
            }
            closeAttachment();
            Listener events = Objects.requireNonNull(listener);
            LOG.warn("The control process{} exited without detaching, on model {}", componentLabel, digest);
            if (digest != null) {
                events.onModelFailed(digest);
            }
            events.onModelRunning(null);
        }
    }

    /** The reports of other processes hide this one's silence from the gate. */
    private void checkForHang() {
        if (getOverdueMillis() < hangTimeoutMillis) {
            hangMillis = OptionalLong.empty();
        } else if (hangMillis.isEmpty()) {
            hangMillis = OptionalLong.of(eventLoop.getTimeMillis());
        } else if (eventLoop.getTimeMillis() - hangMillis.getAsLong() >= HANG_CONFIRMATION_MILLIS) {
            LOG.warn(
                    "The control process{} has not reported within hang_timeout_seconds, on model {}",
                    componentLabel,
                    runningDigest);
            hangMillis = OptionalLong.empty();
            recordFailedModel(Objects.requireNonNull(runningDigest), Objects.requireNonNull(listener));
        }
    }

    /** Returns 0 during a load or a switch, which may block the process and have their own timeouts. */
    private long getOverdueMillis() {
        return attachment == null || runningDigest == null || isLoading() || !assignment.allowsModel(runningDigest)
                ? 0
                : attachment.getClient().getOverdueMillis(eventLoop.getTimeMillis());
    }

    private boolean isSilent(SocketClient client) {
        return eventLoop.getTimeMillis() - client.getLastRequestMillis() >= TAKEOVER_SILENCE_MILLIS;
    }

    private boolean isLeavingCandidate(ControlRequest.Running running) {
        ModelAssignment.Permit permit = assignment.permit();
        return permit != null
                && permit.digest().equals(runningDigest)
                && !permit.digest().equals(running.digest());
    }

    private void closeAttachment() {
        Objects.requireNonNull(attachment).close();
        attachment = null;
        stalledRequestMillis = OptionalLong.empty();
        fallbackLoadTimer.cancel();
        options.attachmentListener().accept(false);
    }

    private @Nullable Diagnosis findModelProblem(Attachment current) {
        if (runningDigest == null && current.isDamaged(assignment.fallbackDigest())) {
            return DAMAGED_FALLBACK;
        }
        if (runningDigest == null && Objects.equals(failedDigest, assignment.fallbackDigest())) {
            return FAILED_FALLBACK;
        }
        if (getOverdueMillis() >= REPORT_TIMEOUT_MILLIS) {
            return new Diagnosis(
                    Condition.CONDITION_NOT_REPORTING,
                    "the control process stopped reporting during work, while others go on; it may be hung");
        }
        if (runningDigest == null || isLoading()) {
            return new Diagnosis(Condition.CONDITION_LOADING, "the control process has not loaded the model yet");
        }
        return Objects.equals(assignment.preloadDigest(), preloadedDigest) || assignment.preloadDigest() == null
                ? null
                : new Diagnosis(
                        Condition.CONDITION_AWAITING_SAFE_POINT, "the control process has not reached a safe point");
    }

    private boolean isLoading() {
        String digest = assignment.preloadDigest();
        return attachment != null && digest != null && !digest.equals(preloadedDigest) && !attachment.isLoaded(digest);
    }

    /** Returns true if the client has sent nothing since before its preload, which therefore is not the cause. */
    private boolean isStalled() {
        return attachment != null
                && stalledRequestMillis.equals(
                        OptionalLong.of(attachment.getClient().getLastRequestMillis()));
    }

    private void onLoadTimeout() {
        if (stalledRequestMillis.isPresent()) {
            // The load has not started, or started late.
            stalledRequestMillis = isStalled() ? stalledRequestMillis : OptionalLong.empty();
            loadTimer.setDelay(options.loadTimeout().toMillis());
        } else if (isLoading()) {
            failLoad(Objects.requireNonNull(assignment.preloadDigest()));
        }
    }

    private boolean isLoadingFallback() {
        String digest = assignment.fallbackDigest();
        return attachment != null
                && digest != null
                && runningDigest == null
                && !digest.equals(failedDigest)
                && !attachment.isLoaded(digest)
                && !attachment.isWithheld(digest);
    }

    private void updateFallbackLoadTimer() {
        if (!isLoadingFallback()) {
            fallbackLoadTimer.cancel();
        } else if (!fallbackLoadTimer.isPending()) {
            fallbackLoadTimer.setDelay(options.loadTimeout().toMillis());
        }
    }

    private void onFallbackLoadTimeout() {
        if (isLoadingFallback()) {
            failLoad(Objects.requireNonNull(assignment.fallbackDigest()));
        }
    }

    private void failLoad(String digest) {
        LOG.warn("Model {} did not load within load_timeout_seconds", digest);
        recordFailedModel(digest, Objects.requireNonNull(listener));
    }

    private void recordFailedModel(String digest, Listener events) {
        failedDigest = digest;
        if (digest.equals(runningDigest)) {
            runningDigest = null;
        }
        events.onModelFailed(digest);
    }

    private void recordRunningModel(ControlRequest.Running running, Listener events) {
        revertConfirmed = running.revertSequence() == revertSequence;
        if (revertConfirmed && running.digest() != null && assignment.allowsModel(running.digest())) {
            safeStop.cancelRetries();
        }
        if (running.digest() != null && running.digest().equals(failedDigest)) {
            failedDigest = null;
        }
        if (Objects.equals(running.digest(), runningDigest)) {
            events.onAssignmentConfirmed();
        } else {
            LOG.info("Running model{}: {}", componentLabel, Objects.requireNonNullElse(running.digest(), "none"));
            runningDigest = running.digest();
            events.onModelRunning(runningDigest);
        }
    }

    private void onAttachTimeout() {
        hookRunner.killPreviousSwitches();
        Objects.requireNonNull(listener).onAssignmentConfirmed();
    }

    private void attachClient(SocketClient client, int version, Listener events) {
        if (attachment != null) {
            SocketClient previous = attachment.getClient();
            if (!isSilent(previous)) {
                throw new IllegalArgumentException("a control process is already attached");
            }
            // The replaced client cannot attach again, so it would keep its fallback even after a recall.
            previous.send(new ControlResponse.Assignment(
                    options.modelDirectory().toString(), null, null, null, revertSequence, null));
            eventLoop.schedule(REPLACED_CLIENT_CLOSE_DELAY, previous::close);
            onClientClosed(previous);
        }
        // The previous agent may have had an activate hook, which must not switch after this client has confirmed a
        // revert.
        hookRunner.killPreviousSwitches();
        attachTimer.cancel();
        awaitingPreviousProcess = false;
        options.attachmentListener().accept(true);
        loadTimer.setDelay(options.loadTimeout().toMillis());
        attachment = new Attachment(
                eventLoop, client, version, options, checker, events::onModelDamaged, this::updateFallbackLoadTimer);
        attachment.setUnretainableDigest(unretainableDigest);
        revertConfirmed = false;
        runningDigest = null;
        preloadedDigest = null;
        failedDigest = null;
        applyAssignment(assignment);
    }
}
