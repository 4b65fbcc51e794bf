package dev.koru.agent.fencing;

import dev.koru.agent.control.ControlProcess;
import dev.koru.agent.control.Diagnosis;
import dev.koru.agent.storage.StateStorage;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.wire.DownloadStatus;
import dev.koru.protocol.wire.RobotStatus;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Decides what the robot confirms to the cluster. It confirms a recall only once a power loss can no longer undo it. */
final class StatusPublisher {
    private final FencingState state;
    private final ControlMonitor monitor;
    private final StateStorage storage;
    private final Consumer<RobotStatus> output;
    private RobotStatus status = RobotStatus.getDefaultInstance();
    private RobotStatus durableStatus = status;

    StatusPublisher(FencingState state, ControlMonitor monitor, StateStorage storage, Consumer<RobotStatus> output) {
        this.state = state;
        this.monitor = monitor;
        this.storage = storage;
        this.output = output;
    }

    RobotStatus getStatus() {
        return status;
    }

    /** {@code unusableCause} says why the known-good model may not run. {@code progress} applies unless the robot's disk, slots or control process have a problem. */
    void publishStatus(
            String stagedDigest,
            Optional<DownloadStatus> download,
            Optional<String> unusableCause,
            long holdId,
            Diagnosis progress) {
        Optional<Diagnosis> storageProblem = storage.findFailure()
                .map(cause -> new Diagnosis(RobotStatus.Condition.CONDITION_STORAGE_FAILED, cause));
        Diagnosis diagnosis = state.getKnownGoodDigest() == null || unusableCause.isPresent()
                ? new Diagnosis(
                        RobotStatus.Condition.CONDITION_OUT_OF_SERVICE,
                        unusableCause.orElse(ControlProcess.NO_MODEL_REASON)
                                + formatCause(storageProblem.orElse(progress)))
                : findProblem(storageProblem).orElse(progress);
        RobotStatus.Builder next = RobotStatus.newBuilder().setHoldId(holdId);
        download.ifPresent(next::setDownload);
        status = diagnosis.applyTo(next.setConfirmedStamp(
                        monitor.hasCompletedReverts() ? state.getState().getHighestStamp() : status.getConfirmedStamp())
                .setRunningModelId(toModelId(monitor.getRunningDigest()))
                .setKnownGoodModelId(toModelId(state.getKnownGoodDigest()))
                .setStagedModelId(toModelId(stagedDigest))
                .setSwitchMillis(monitor.getSwitchMillis()));
        if (state.isKnownGoodDurable()) {
            durableStatus = status;
            output.accept(status);
        } else {
            // The running model confirms nothing without the stamp, so it is always the current one.
            storageProblem.ifPresent(problem -> output.accept(
                    problem.applyTo(durableStatus.toBuilder().setRunningModelId(status.getRunningModelId()))));
        }
    }

    /** A failing disk must not hide that the robot has stopped. */
    private Optional<Diagnosis> findProblem(Optional<Diagnosis> storageProblem) {
        Optional<Diagnosis> controlProblem = monitor.findProblem();
        return controlProblem
                .filter(problem -> problem.condition() == RobotStatus.Condition.CONDITION_OUT_OF_SERVICE)
                .map(problem -> new Diagnosis(
                        problem.condition(), problem.cause() + formatCause(storageProblem.orElse(Diagnosis.NORMAL))))
                .or(() -> storageProblem)
                .or(() -> controlProblem);
    }

    private static String formatCause(Diagnosis diagnosis) {
        return diagnosis.cause().isEmpty() ? "" : "; " + diagnosis.cause();
    }

    static long toModelId(@Nullable String digest) {
        return digest == null ? 0 : ModelDigests.toModelId(digest);
    }
}
