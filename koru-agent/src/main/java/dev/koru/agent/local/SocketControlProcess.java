package dev.koru.agent.local;

import dev.koru.agent.control.ModelAssignment;
import dev.koru.runtime.DeadlineTimer;
import dev.koru.runtime.EventLoop;
import java.nio.file.Path;
import java.util.Objects;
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

    private final Path modelDirectory;
    private final HookRunner hookRunner;
    private final DeadlineTimer attachTimer;
    private @Nullable Listener listener;
    private @Nullable SocketClient attachedClient;
    private ModelAssignment assignment = ModelAssignment.NONE;
    private @Nullable String runningDigest;
    private @Nullable String preloadedDigest;
    private long revertSequence;
    private boolean revertConfirmed;

    public SocketControlProcess(EventLoop eventLoop, Path modelDirectory, HookRunner hookRunner) {
        attachTimer = new DeadlineTimer(
                eventLoop, () -> Objects.requireNonNull(listener).onAssignmentConfirmed());
        this.modelDirectory = modelDirectory;
        this.hookRunner = hookRunner;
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
        this.assignment = assignment;
        if (attachedClient != null) {
            attachedClient.send(new ControlResponse.Assignment(
                    modelDirectory.toString(),
                    assignment.fallbackDigest(),
                    assignment.preloadDigest(),
                    assignment.permit(),
                    revertSequence));
        }
    }

    @Override
    public boolean isSwitchPending() {
        return attachedClient == null ? attachTimer.isPending() : !revertConfirmed;
    }

    @Override
    public void stopSafely(String reason) {
        if (attachedClient != null) {
            attachedClient.send(new ControlResponse.SafeStop(reason));
        }
        hookRunner.runSafeStop(reason);
    }

    @Override
    void handleRequest(SocketClient client, ControlRequest request) {
        Listener events = Objects.requireNonNull(listener);
        if (request instanceof ControlRequest.Attach) {
            attachClient(client);
        } else if (client != attachedClient) {
            throw new IllegalArgumentException("the connection is not attached");
        } else if (request instanceof ControlRequest.SafePoint safePoint) {
            preloadedDigest = safePoint.digest();
            events.onSafePoint(safePoint.digest());
        } else if (request instanceof ControlRequest.Running running) {
            recordRunningModel(running, events);
        } else if (request instanceof ControlRequest.Failed failed) {
            LOG.warn("Model {} failed in the control process", failed.digest());
            if (failed.digest().equals(runningDigest)) {
                runningDigest = null;
            }
            events.onModelFailed(failed.digest());
        } else if (request instanceof ControlRequest.Detach) {
            attachedClient = null;
            events.onModelRunning(null);
        }
    }

    @Override
    void onClientClosed(SocketClient client) {
        if (client == attachedClient) {
            attachedClient = null;
            Listener events = Objects.requireNonNull(listener);
            String digest = findCrashedModel();
            LOG.warn("The control process exited without detaching, on model {}", digest);
            if (digest != null) {
                events.onModelFailed(digest);
            }
            events.onModelRunning(null);
        }
    }

    private void recordRunningModel(ControlRequest.Running running, Listener events) {
        revertConfirmed = running.revertSequence() == revertSequence;
        if (Objects.equals(running.digest(), runningDigest)) {
            events.onAssignmentConfirmed();
        } else {
            LOG.info("Running model: {}", Objects.requireNonNullElse(running.digest(), "none"));
            runningDigest = running.digest();
            events.onModelRunning(runningDigest);
        }
    }

    private void attachClient(SocketClient client) {
        if (attachedClient != null) {
            throw new IllegalArgumentException("a control process is already attached");
        }
        attachTimer.cancel();
        attachedClient = client;
        revertConfirmed = false;
        runningDigest = null;
        preloadedDigest = null;
        applyAssignment(assignment);
    }

    /** Attributes a crash during a load or a switch to the new model. */
    private @Nullable String findCrashedModel() {
        String nextDigest = assignment.preloadDigest();
        boolean entering = nextDigest != null && (assignment.permit() != null || !nextDigest.equals(preloadedDigest));
        return entering ? nextDigest : runningDigest;
    }
}
