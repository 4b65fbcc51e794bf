package dev.koru.agent.local;

import dev.koru.agent.control.Diagnosis;
import dev.koru.agent.control.ModelAssignment;
import dev.koru.agent.model.ModelFingerprints;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Switches models with command hooks. Only exit code 0 of a hook that ran alone completes a switch: {@code activate} for
 * a model, and {@code safe_stop} for none. A revert kills a running {@code activate} or {@code preload}. A safe stop
 * never waits, so it can overlap an {@code activate}, which is then repeated.
 */
public final class HookControlProcess extends LocalControlProcess {
    private static final Logger LOG = LoggerFactory.getLogger(HookControlProcess.class);

    /** {@code EX_TEMPFAIL}: {@code activate} has missed its grant deadline and changed nothing, or {@code preload} has no safe point. */
    private static final int DECLINED_EXIT_CODE = 75;

    /** From this code on, the hook timed out, was killed or could not be executed. */
    private static final int MIN_ABNORMAL_EXIT_CODE = 124;

    private static final String DEADLINE_VARIABLE = "KORU_GRANT_DEADLINE_MILLIS";

    /** Lets a live agent act first. */
    private static final long WATCHDOG_GRACE_MILLIS = 500;

    private static final long WATCHDOG_UPDATE_PERIOD_MILLIS = 1000;

    /** During a revert, the watchdog takes over from an agent that is silent for this long and runs no hook. */
    private static final long AGENT_TIMEOUT_MILLIS = 5000;

    private static final long FALLBACK_RETRY_MILLIS = 10_000;
    private static final long PRELOAD_RETRY_MILLIS = 1000;

    /** Consecutive late failures that count although the hook declines with their code, if the fallback met as many deadlines. */
    private static final int MIN_LATE_FAILURE_COUNT = 3;

    /** The same if the fallback missed deadlines in between. A good model reaches it with a probability of at most 2^-8. */
    private static final int MIN_TOTAL_LATE_FAILURE_COUNT = 8;

    /**
     * An exit of {@code activate} after its grant deadline, with a code that the hook may use to decline a switch.
     *
     * @param grantMillis the time from the start of the hook to the deadline
     * @param isDeclineCode the hook has returned {@code exitCode} for an expired deadline too
     */
    private record LateFailure(
            String digest, int exitCode, long grantDeadlineMillis, long grantMillis, boolean isDeclineCode) {
        LateFailure withDeclineCode() {
            return new LateFailure(digest, exitCode, grantDeadlineMillis, grantMillis, true);
        }
    }

    private final HookModelChecks checks;
    private final ModelFingerprints fingerprints;
    private final HookRunner hookRunner;
    private final HookWatchdog watchdog;
    private final SafeStopHook safeStop;
    private final DeadlineTimer retryTimer;
    private final DeadlineTimer watchdogTimer;
    private final DeadlineTimer preloadTimer;
    private final RestartDetector restartDetector;
    private final Duration preloadTimeout;

    /** The hooks and the watchdog of the previous agent. Its revert continues until this agent starts a switch. */
    private List<ProcessHandle> orphans;

    /** Reports have the previous agent's model, until its orphans exit by themselves or this agent's first switch ends. */
    private boolean previousRevertRunning;

    /** The model that the robot last certainly ran. Null before the first switch. */
    private @Nullable String certainDigest;

    /** A hook or the watchdog has since begun to activate another model. */
    private boolean modelAmbiguous;

    private @Nullable Listener listener;
    private ModelAssignment assignment = ModelAssignment.NONE;
    private @Nullable String selectedDigest;
    private @Nullable String preloadedDigest;

    /** The content of the assignment's preload model has been read, so a repeated preload compares only its fingerprint. */
    private boolean preloadVerified;

    private HookRunner.@Nullable Execution execution;
    private @Nullable Cancellable pendingCheck;
    private @Nullable Diagnosis fallbackProblem;
    private @Nullable LateFailure lateFailure;
    private @Nullable String lateFailureDigest;
    private int lateFailureCount;
    private int totalLateFailureCount;
    private long declinedGrantDeadlineMillis = Long.MIN_VALUE;

    /** The switch to {@link #selectedDigest} has not started. */
    private boolean switchDue = true;

    private boolean switchPending = true;

    /** The fallback is known to run, apart from the effects of a running {@code activate}. */
    private boolean fallbackRunning;

    private boolean watchdogNeeded;
    private boolean exiting;

    /** {@code eventLoop} must have the {@code CLOCK_BOOTTIME} clock. */
    public HookControlProcess(
            EventLoop eventLoop,
            HookRunner hookRunner,
            ModelChecker checker,
            ModelFingerprints fingerprints,
            Duration loadTimeout) {
        super(eventLoop);
        this.hookRunner = hookRunner;
        this.fingerprints = fingerprints;
        checks = new HookModelChecks(checker, fingerprints);
        boolean hadAbandonedRun = hookRunner.killAbandonedRuns();
        orphans = hookRunner.findProcesses();
        previousRevertRunning = hadAbandonedRun || !orphans.isEmpty();
        watchdog = new HookWatchdog(hookRunner);
        safeStop = new SafeStopHook(eventLoop, hookRunner, this::onSafeStopExit);
        retryTimer = new DeadlineTimer(eventLoop, this::retryFallback);
        watchdogTimer = new DeadlineTimer(eventLoop, this::followAssignment);
        preloadTimer = new DeadlineTimer(eventLoop, this::repeatPreload);
        restartDetector = new RestartDetector(eventLoop, () -> {
            recordCertainModel();
            Objects.requireNonNull(listener).onSwitchStarted(Objects.requireNonNull(selectedDigest));
        });
        preloadTimeout =
                Collections.max(List.of(loadTimeout, hookRunner.getHooks().resolveTimeout()));
    }

    @Override
    public void start(Listener listener) {
        this.listener = listener;
    }

    @Override
    public void applyAssignment(ModelAssignment next) {
        if (preloadedDigest != null && !preloadedDigest.equals(next.preloadDigest())) {
            preloadedDigest = null;
            cancelHook();
        }
        preloadVerified &= Objects.equals(next.preloadDigest(), assignment.preloadDigest());
        fallbackRunning &= Objects.equals(next.fallbackDigest(), assignment.fallbackDigest());
        assignment = next;
        followAssignment();
    }

    /** A killed or failed hook leaves the running model unknown, so only a successful one ends a switch. */
    @Override
    public boolean isSwitchPending() {
        return switchPending;
    }

    @Override
    public boolean isPreviousRevertRunning() {
        return previousRevertRunning;
    }

    @Override
    public boolean tryExpireSafePoint() {
        if (hookRunner.getHooks().preload().isEmpty()) {
            return false;
        }
        preloadTimer.setDelay(0);
        return true;
    }

    @Override
    public void stopSafely(String reason) {
        fallbackRunning = false;
        killOrphans();
        endPreviousRevert();
        safeStop.stopRobot(reason);
    }

    @Override
    public Optional<Diagnosis> findProblem() {
        return Optional.ofNullable(fallbackProblem).or(super::findProblem);
    }

    /** A container's other processes die with the agent, so it waits for the watchdog's revert. */
    @Override
    public CompletableFuture<?> prepareExit() {
        exiting = true;
        retryTimer.cancel();
        if (watchdog.isArmed() || pendingCheck != null) {
            cancelHook();
        }
        return watchdog.startRevert();
    }

    @Override
    void handleRequest(SocketClient client, ControlRequest request) {
        if (!(request instanceof ControlRequest.Failed failed)) {
            throw new IllegalArgumentException(
                    "hooks switch the model, so only identify, report, gap, failed and get_status are accepted");
        }
        reportFailure(failed.digest());
    }

    @Override
    void submitReport(SocketClient client, int intervalMillis, boolean confirm, Runnable submission) {
        detectEndOfPreviousRevert();
        // After a freeze of the agent, the waiting reports can precede the timer that notices the watchdog's revert.
        modelAmbiguous |= watchdog.isArmed() && eventLoop.getTimeMillis() >= watchdog.getDeadlineMillis();
        restartDetector.submitReport(client, intervalMillis, confirm, submission);
    }

    @Override
    public boolean isModelAmbiguous() {
        return modelAmbiguous || previousRevertRunning;
    }

    @Override
    void flushReports() {
        restartDetector.flushReports();
    }

    @Override
    void onClientClosed(SocketClient client) {
        restartDetector.recordClose(client);
    }

    private void followAssignment() {
        if (exiting) {
            return;
        }
        String digest = updateWatchdog() ? selectModel() : assignment.fallbackDigest();
        if (!Objects.equals(digest, selectedDigest)) {
            requestSwitch(digest);
        }
        String preloadDigest = assignment.preloadDigest();
        if (switchDue) {
            if (!safeStop.isRunning()) {
                startSwitch();
            }
        } else if (lateFailure != null) {
            if (!isBusy()) {
                classifyFailure(lateFailure);
            }
        } else if (!isBusy()
                && preloadDigest != null
                && !preloadDigest.equals(selectedDigest)
                && (preloadedDigest == null || assignment.permit() != null)) {
            preloadModel(preloadDigest);
        }
    }

    /** A switch under a permit starts at once or not at all, because of its grant deadline. */
    private @Nullable String selectModel() {
        ModelAssignment.Permit permit = assignment.permit();
        boolean blocked = permit != null
                && !permit.digest().equals(selectedDigest)
                && (safeStop.isRunning() || permit.grantDeadlineMillis() == declinedGrantDeadlineMillis);
        return blocked
                ? assignment.fallbackDigest()
                : assignment.selectModel(selectedDigest, eventLoop.getTimeMillis());
    }

    private void requestSwitch(@Nullable String digest) {
        fallbackRunning &= !switchPending;
        selectedDigest = digest;
        switchDue = true;
        switchPending = true;
        retryTimer.cancel();
        cancelHook();
    }

    /** Makes {@link #followAssignment} switch even to the model that was selected before. */
    private void forgetRunningModel() {
        fallbackRunning = false;
        requestSwitch(null);
    }

    private void retryFallback() {
        // The robot is out of service, and the preload of its replacement must be able to complete.
        if (isBusy()) {
            retryTimer.setDelay(FALLBACK_RETRY_MILLIS);
        } else {
            forgetRunningModel();
            followAssignment();
        }
    }

    private void startSwitch() {
        switchDue = false;
        preloadedDigest = null;
        String digest = selectedDigest;
        if (digest == null) {
            stopSafely(NO_MODEL_REASON);
        } else if (digest.equals(assignment.fallbackDigest())) {
            fallbackRunning = false;
            long stopCount = safeStop.getStartCount();
            pendingCheck = checks.checkFallback(digest, (intact, contentRead) -> {
                finishCheck(digest, intact, () -> activateModel(digest, stopCount, !contentRead));
            });
        } else {
            activateModel(digest, safeStop.getStartCount(), false);
        }
    }

    /** {@code stopCount} is the number of safe stops that had ended at the start of the switch. */
    private void activateModel(String digest, long stopCount, boolean verifyAfterwards) {
        killOrphans();
        if (safeStop.getStartCount() == stopCount) {
            safeStop.cancelRetries();
        }
        Map<String, String> variables = hookRunner.createModelVariables(digest);
        ModelAssignment.Permit permit = assignment.permit();
        boolean granted = permit != null && permit.digest().equals(digest);
        long grantDeadlineMillis = permit == null ? 0 : permit.grantDeadlineMillis();
        long grantMillis = grantDeadlineMillis - eventLoop.getTimeMillis();
        if (granted) {
            variables.put(DEADLINE_VARIABLE, Long.toString(grantDeadlineMillis));
        }
        modelAmbiguous |= certainDigest == null ? granted : !digest.equals(certainDigest);
        restartDetector.startDetection();
        startActivateHook(variables, exitCode -> {
            if (granted && exitCode == DECLINED_EXIT_CODE) {
                declineGrant(grantDeadlineMillis);
            } else if (granted
                    && exitCode > 0
                    && exitCode < MIN_ABNORMAL_EXIT_CODE
                    && eventLoop.getTimeMillis() + CLOCK_RESOLUTION_MILLIS >= grantDeadlineMillis) {
                lateFailure = new LateFailure(digest, exitCode, grantDeadlineMillis, grantMillis, false);
                fallbackRunning = false;
                Objects.requireNonNull(listener).onSwitchAborted();
            } else if (exitCode != 0) {
                reportFailure(digest);
            } else if (safeStop.getStartCount() != stopCount) {
                safeStop.cancelRetries();
                forgetRunningModel();
            } else {
                if (granted) {
                    lateFailureDigest = null;
                }
                completeSwitch();
                if (verifyAfterwards) {
                    checks.verifyContent(digest, () -> reportDamage(digest));
                }
            }
        });
        writeWatchdogDeadline();
    }

    private void declineGrant(long grantDeadlineMillis) {
        declinedGrantDeadlineMillis = grantDeadlineMillis;
        if (fallbackRunning) {
            selectedDigest = assignment.fallbackDigest();
            completeSwitch();
        } else {
            forgetRunningModel();
        }
    }

    /**
     * After the revert, activates the running fallback with the expired deadline. A hook that declines switches with the code
     * of {@code failure} returns that code again, and then gets a new deadline for the fallback. Any other result shows that
     * the model has failed.
     */
    private void classifyFailure(LateFailure failure) {
        String fallbackDigest = assignment.fallbackDigest();
        if (fallbackDigest == null || !fallbackRunning || fallbackDigest.equals(failure.digest())) {
            lateFailure = null;
            if (!failure.digest().equals(fallbackDigest)) {
                reportFailure(failure.digest());
            }
            return;
        }
        Map<String, String> variables = hookRunner.createModelVariables(fallbackDigest);
        long deadlineMillis = failure.isDeclineCode()
                ? eventLoop.getTimeMillis() + failure.grantMillis()
                : failure.grantDeadlineMillis();
        variables.put(DEADLINE_VARIABLE, Long.toString(deadlineMillis));
        long stopCount = safeStop.getStartCount();
        startActivateHook(variables, exitCode -> {
            lateFailure = null;
            if (exitCode != 0 || safeStop.getStartCount() != stopCount) {
                forgetRunningModel();
            }
            if (failure.isDeclineCode()) {
                finishComparison(failure, exitCode == 0);
            } else if (exitCode == failure.exitCode()) {
                lateFailure = failure.withDeclineCode();
            } else {
                reportFailure(failure.digest());
            }
        });
    }

    /** A hook that waits for a safe point misses the deadlines of both models equally often. */
    private void finishComparison(LateFailure failure, boolean fallbackMetDeadline) {
        if (!failure.digest().equals(lateFailureDigest)) {
            lateFailureDigest = failure.digest();
            lateFailureCount = 0;
            totalLateFailureCount = 0;
        }
        lateFailureCount = fallbackMetDeadline ? lateFailureCount + 1 : 0;
        totalLateFailureCount += fallbackMetDeadline ? 1 : 0;
        if (lateFailureCount >= MIN_LATE_FAILURE_COUNT
                || (fallbackMetDeadline && totalLateFailureCount >= MIN_TOTAL_LATE_FAILURE_COUNT)) {
            reportFailure(failure.digest());
        } else {
            LOG.warn(
                    "activate declines a late switch with exit code {} instead of {}, so the gate learns late"
                            + " of a model that fails with this code after {}",
                    failure.exitCode(),
                    DECLINED_EXIT_CODE,
                    DEADLINE_VARIABLE);
            Objects.requireNonNull(listener).onSwitchDeclined(failure.digest());
        }
    }

    private void onSafeStopExit(boolean succeeded) {
        if (succeeded && selectedDigest == null && switchPending && !switchDue) {
            completeSwitch();
        }
        followAssignment();
    }

    private void recordCertainModel() {
        certainDigest = selectedDigest;
        modelAmbiguous = false;
    }

    private void completeSwitch() {
        recordCertainModel();
        fallbackProblem = null;
        previousRevertRunning = false;
        switchPending = false;
        fallbackRunning = Objects.equals(selectedDigest, assignment.fallbackDigest());
        LOG.info(
                "Running model{}: {}",
                hookRunner.describeComponent(),
                Objects.requireNonNullElse(selectedDigest, "none"));
        Objects.requireNonNull(listener).onModelRunning(selectedDigest);
    }

    private void preloadModel(String digest) {
        preloadedDigest = digest;
        List<String> command = hookRunner.getHooks().preload();
        Runnable preload = command.isEmpty()
                ? () -> finishPreload(digest, 0)
                : () -> startHook(
                        command,
                        hookRunner.createModelVariables(digest),
                        preloadTimeout,
                        HookRunner.FailurePolicy.KEEP_PROGRAMS,
                        exitCode -> {
                            // The files can have changed during the hook, which is no failure of the model.
                            pendingCheck = checks.checkFallback(
                                    digest,
                                    (intact, contentRead) ->
                                            finishCheck(digest, intact, () -> finishPreload(digest, exitCode)));
                        });
        Consumer<Boolean> onChecked = intact -> {
            preloadVerified = intact;
            finishCheck(digest, intact, preload);
        };
        pendingCheck = preloadVerified
                ? checks.checkFallback(digest, (intact, contentRead) -> onChecked.accept(intact))
                : checks.checkContent(digest, onChecked);
    }

    private void finishPreload(String digest, int exitCode) {
        if (exitCode == 0) {
            Objects.requireNonNull(listener).onSafePoint(digest);
        } else if (exitCode == DECLINED_EXIT_CODE) {
            preloadTimer.setDelay(PRELOAD_RETRY_MILLIS);
        } else {
            reportFailure(digest);
        }
    }

    private void repeatPreload() {
        if (!isBusy()) {
            preloadedDigest = null;
            followAssignment();
        }
    }

    private void finishCheck(String digest, boolean intact, Runnable action) {
        pendingCheck = null;
        if (intact) {
            action.run();
        } else {
            reportDamage(digest);
        }
        continueAfterStep();
    }

    /** A completed preload is repeated by the next update of the watchdog, if its grant was missed. */
    private void continueAfterStep() {
        if (switchDue || preloadedDigest == null) {
            followAssignment();
        }
    }

    private void startActivateHook(Map<String, String> variables, IntConsumer onExit) {
        Hooks hooks = hookRunner.getHooks();
        startHook(hooks.activate(), variables, hooks.resolveTimeout(), HookRunner.FailurePolicy.KILL_PROGRAMS, onExit);
    }

    private void startHook(
            List<String> command,
            Map<String, String> variables,
            Duration timeout,
            HookRunner.FailurePolicy failurePolicy,
            IntConsumer onExit) {
        execution = hookRunner.startHook(command, variables, timeout, failurePolicy, exitCode -> {
            execution = null;
            restartDetector.stopDetection(exitCode != DECLINED_EXIT_CODE && exitCode < MIN_ABNORMAL_EXIT_CODE);
            // The result of a hook is void if the watchdog has acted meanwhile.
            updateWatchdog();
            if (!switchDue) {
                onExit.accept(exitCode);
            }
            continueAfterStep();
        });
    }

    private boolean isBusy() {
        return execution != null || pendingCheck != null;
    }

    private void cancelHook() {
        restartDetector.stopDetection(false);
        if (pendingCheck != null) {
            pendingCheck.cancel();
            pendingCheck = null;
        }
        if (execution != null) {
            execution.cancel();
            execution = null;
        }
    }

    private void detectEndOfPreviousRevert() {
        if (!orphans.isEmpty() && orphans.stream().noneMatch(ProcessHandle::isAlive)) {
            endPreviousRevert();
        }
    }

    private void endPreviousRevert() {
        if (previousRevertRunning && assignment.fallbackDigest() != null) {
            previousRevertRunning = false;
            Objects.requireNonNull(listener).onSwitchStarted(assignment.fallbackDigest());
        }
    }

    private void killOrphans() {
        detectEndOfPreviousRevert();
        orphans.forEach(hookRunner::killTree);
        orphans = List.of();
    }

    private void reportDamage(String digest) {
        if (digest.equals(assignment.fallbackDigest()) && digest.equals(selectedDigest)) {
            retryTimer.setDelay(FALLBACK_RETRY_MILLIS);
            fallbackProblem = DAMAGED_FALLBACK;
            stopSafely(DAMAGED_FALLBACK.cause());
        }
        Objects.requireNonNull(listener).onModelDamaged(digest);
    }

    private void reportFailure(String digest) {
        fallbackRunning &= !digest.equals(selectedDigest);
        if (digest.equals(assignment.fallbackDigest())) {
            fallbackProblem = FAILED_FALLBACK;
            retryTimer.setDelay(FALLBACK_RETRY_MILLIS);
        }
        Objects.requireNonNull(listener).onModelFailed(digest);
    }

    /** Takes over from a watchdog that may have started its revert. Returns false if it is needed and cannot be armed. */
    private boolean updateWatchdog() {
        if (exiting) {
            return false;
        }
        long previousDeadlineMillis = watchdog.getDeadlineMillis();
        boolean armed = writeWatchdogDeadline();
        if (eventLoop.getTimeMillis() + CLOCK_RESOLUTION_MILLIS < previousDeadlineMillis) {
            return armed;
        }
        modelAmbiguous |= !Objects.equals(certainDigest, assignment.fallbackDigest());
        watchdog.cancelRevert();
        forgetRunningModel();
        return writeWatchdogDeadline();
    }

    /** Keeps the watchdog armed from a permit until a hook has completed the revert. */
    private boolean writeWatchdogDeadline() {
        ModelAssignment.Permit permit = assignment.permit();
        String fallbackDigest = assignment.fallbackDigest();
        watchdogNeeded = permit != null
                || (watchdogNeeded && (switchPending || !Objects.equals(selectedDigest, fallbackDigest)));
        if (!watchdogNeeded) {
            watchdog.cancelRevert();
            return true;
        }
        watchdogTimer.setDelay(WATCHDOG_UPDATE_PERIOD_MILLIS);
        if (fallbackDigest != null && permit != null) {
            checks.verifyIfChanged(fallbackDigest, () -> reportDamage(fallbackDigest));
        }
        long hookMillis = execution == null && !safeStop.isRunning()
                ? 0
                : hookRunner.getHooks().resolveTimeout().toMillis();
        long deadlineMillis = permit != null
                ? permit.leaseDeadlineMillis()
                : eventLoop.getTimeMillis() + hookMillis + AGENT_TIMEOUT_MILLIS;
        try {
            watchdog.scheduleRevert(
                    fallbackDigest,
                    Optional.ofNullable(fallbackDigest).flatMap(fingerprints::findFingerprint),
                    deadlineMillis + WATCHDOG_GRACE_MILLIS);
            return true;
        } catch (IOException e) {
            LOG.error("Cannot arm the watchdog: {}", e.toString());
            return false;
        }
    }
}
