package dev.koru.agent.local;

import dev.koru.agent.control.Diagnosis;
import dev.koru.agent.control.ModelAssignment;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Switches models with command hooks, one at a time. A revert kills the running hook instead of waiting for it. */
public final class HookControlProcess extends LocalControlProcess {
    private static final Logger LOG = LoggerFactory.getLogger(HookControlProcess.class);
    /** Lets a live agent act first. */
    private static final long WATCHDOG_GRACE_MILLIS = 500;

    private static final long FALLBACK_RETRY_MILLIS = 10_000;

    private final ModelChecker checker;
    private final HookRunner hookRunner;
    private final HookWatchdog watchdog;
    private final DeadlineTimer retryTimer;
    private @Nullable Listener listener;
    private ModelAssignment assignment = ModelAssignment.NONE;
    private @Nullable String selectedDigest;
    private @Nullable String preloadedDigest;
    private HookRunner.@Nullable Execution execution;
    private boolean switchPending;
    private @Nullable Diagnosis fallbackProblem;

    /** Identifies the file check that precedes the next hook. */
    private @Nullable Object pendingCheck;

    /** {@code eventLoop} must have the {@code CLOCK_BOOTTIME} clock. */
    public HookControlProcess(EventLoop eventLoop, HookRunner hookRunner, ModelChecker checker) {
        super(eventLoop);
        this.checker = checker;
        this.hookRunner = hookRunner;
        watchdog = new HookWatchdog(hookRunner);
        retryTimer = new DeadlineTimer(eventLoop, () -> {
            selectedDigest = null;
            followAssignment();
        });
    }

    @Override
    public void start(Listener listener) {
        this.listener = listener;
    }

    @Override
    public void applyAssignment(ModelAssignment next) {
        if (!Objects.equals(next.preloadDigest(), preloadedDigest)) {
            preloadedDigest = null;
        }
        assignment = next;
        followAssignment();
    }

    /** A killed or failed hook leaves the running model unknown, so only a successful one ends a switch. */
    @Override
    public boolean isSwitchPending() {
        return switchPending;
    }

    @Override
    public void stopSafely(String reason) {
        hookRunner.runSafeStop(reason);
    }

    @Override
    public Optional<Diagnosis> findProblem() {
        return Optional.ofNullable(fallbackProblem).or(super::findProblem);
    }

    /** A container's other processes die with the agent, so it waits for the watchdog's revert. */
    @Override
    public CompletableFuture<?> prepareExit() {
        retryTimer.cancel();
        pendingCheck = null;
        if (watchdog.isArmed()) {
            cancelHook();
        }
        return watchdog.startRevert();
    }

    @Override
    void handleRequest(SocketClient client, ControlRequest request) {
        if (!(request instanceof ControlRequest.Failed failed)) {
            throw new IllegalArgumentException(
                    "hooks switch the model, so only report, gap, failed and get_status are accepted");
        }
        reportFailure(failed.digest());
    }

    private void followAssignment() {
        String digest = updateWatchdog()
                ? assignment.selectModel(selectedDigest, eventLoop.getTimeMillis())
                : assignment.fallbackDigest();
        String preloadDigest = assignment.preloadDigest();
        if (!Objects.equals(digest, selectedDigest)) {
            activateModel(digest);
            updateWatchdog();
        } else if (!isBusy()
                && preloadDigest != null
                && !preloadDigest.equals(selectedDigest)
                && (preloadedDigest == null || assignment.permit() != null)) {
            preloadModel(preloadDigest);
        }
    }

    private void preloadModel(String digest) {
        preloadedDigest = digest;
        Runnable announceSafePoint = () -> Objects.requireNonNull(listener).onSafePoint(digest);
        List<String> command = hookRunner.getHooks().preload();
        runIfIntact(
                digest, command.isEmpty() ? announceSafePoint : () -> startHook(command, digest, announceSafePoint));
    }

    private void activateModel(@Nullable String digest) {
        selectedDigest = digest;
        switchPending = true;
        preloadedDigest = null;
        retryTimer.cancel();
        cancelHook();
        Runnable announceSwitch = () -> {
            fallbackProblem = null;
            switchPending = !Objects.equals(digest, selectedDigest);
            LOG.info("Running model: {}", Objects.requireNonNullElse(digest, "none"));
            Objects.requireNonNull(listener).onModelRunning(digest);
        };
        if (digest == null) {
            eventLoop.execute(announceSwitch);
        } else if (digest.equals(assignment.fallbackDigest())) {
            runIfIntact(digest, () -> startHook(hookRunner.getHooks().activate(), digest, announceSwitch));
        } else {
            startHook(hookRunner.getHooks().activate(), digest, announceSwitch);
        }
    }

    private boolean isBusy() {
        return execution != null || pendingCheck != null;
    }

    private void cancelHook() {
        pendingCheck = null;
        if (execution != null) {
            execution.cancel();
            execution = null;
        }
    }

    private void runIfIntact(String digest, Runnable action) {
        Object check = new Object();
        pendingCheck = check;
        checker.checkModel(digest, intact -> {
            if (pendingCheck != check) {
                return;
            }
            pendingCheck = null;
            if (intact) {
                action.run();
            } else {
                reportDamage(digest);
            }
            followAssignment();
        });
    }

    private void reportDamage(String digest) {
        if (digest.equals(assignment.fallbackDigest())) {
            retryTimer.setDelay(FALLBACK_RETRY_MILLIS);
            fallbackProblem = DAMAGED_FALLBACK;
            stopSafely(DAMAGED_FALLBACK.cause());
        }
        Objects.requireNonNull(listener).onModelDamaged(digest);
    }

    private void startHook(List<String> command, String digest, Runnable onSuccess) {
        Map<String, String> variables = hookRunner.createModelVariables(digest);
        ModelAssignment.Permit permit = assignment.permit();
        if (permit != null && permit.digest().equals(selectedDigest)) {
            variables.put("KORU_GRANT_DEADLINE_MILLIS", Long.toString(permit.grantDeadlineMillis()));
        }
        execution = hookRunner.startHook(command, variables, succeeded -> {
            execution = null;
            if (succeeded) {
                onSuccess.run();
            } else {
                reportFailure(digest);
            }
            followAssignment();
        });
    }

    private void reportFailure(String digest) {
        if (digest.equals(assignment.fallbackDigest())) {
            fallbackProblem = FAILED_FALLBACK;
            retryTimer.setDelay(FALLBACK_RETRY_MILLIS);
        }
        Objects.requireNonNull(listener).onModelFailed(digest);
    }

    /** Keeps the watchdog armed from a permit until the end of the revert. Returns false if it cannot be armed. */
    private boolean updateWatchdog() {
        ModelAssignment.Permit permit = assignment.permit();
        boolean reverted = !isBusy() && Objects.equals(selectedDigest, assignment.fallbackDigest());
        if (permit == null && (reverted || !watchdog.isArmed())) {
            watchdog.cancelRevert();
            return true;
        }
        long deadlineMillis = permit != null
                ? permit.leaseDeadlineMillis()
                : eventLoop.getTimeMillis()
                        + hookRunner.getHooks().resolveTimeout().toMillis();
        try {
            watchdog.scheduleRevert(
                    assignment.fallbackDigest(),
                    deadlineMillis + WATCHDOG_GRACE_MILLIS,
                    execution == null ? 0 : execution.getProcessGroupId());
            return true;
        } catch (IOException e) {
            LOG.error("Cannot arm the watchdog: {}", e.toString());
            return false;
        }
    }
}
