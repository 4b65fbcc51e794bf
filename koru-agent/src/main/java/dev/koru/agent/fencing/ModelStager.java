package dev.koru.agent.fencing;

import dev.koru.agent.control.Diagnosis;
import dev.koru.agent.storage.ModelSlot;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.DownloadStatus;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ReleaseFile;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.EventLoop;
import dev.koru.transfer.DelayFilter;
import dev.koru.transfer.ModelDownloader;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Verifies the signature of one model that the robot needs, and has it downloaded. */
final class ModelStager implements ModelDownloader.Listener {
    private static final Logger LOG = LoggerFactory.getLogger(ModelStager.class);

    /** Shorter failures are routine: a gateway fetches a model on the first request for it. */
    private static final long STALL_TIMEOUT_MILLIS = 5000;

    private static final long SILENT_STALL_TIMEOUT_MILLIS = 60_000;
    private static final long MAX_LINK_SAMPLE_AGE_MILLIS = 5000;
    private static final Duration SIGNATURE_CHECK_PERIOD = Duration.ofSeconds(5);

    private final EventLoop eventLoop;
    private final ComponentPorts ports;
    private final FencingState state;
    private final Runnable onChange;
    private ModelManifest manifest = ModelManifest.getDefaultInstance();
    private String hardwareRevision = "";
    private Cancellable download = () -> {};
    private boolean staged;

    private String rejection = "";
    private String lastFailure = "";
    private long progressMillis;
    private boolean background;
    private boolean paused;
    private final DelayFilter linkDelayFilter = new DelayFilter();
    private long linkQueueMillis;
    private long linkSampleMillis;
    private DownloadMeter meter = new DownloadMeter(0);

    ModelStager(EventLoop eventLoop, ComponentPorts ports, FencingState state, Runnable onChange) {
        this.state = state;
        this.eventLoop = eventLoop;
        this.ports = ports;
        this.onChange = onChange;
    }

    /** Replaces the model to stage. The default instance stages nothing. */
    void stageModel(ModelManifest nextManifest, String nextHardwareRevision) {

        if (nextManifest.equals(manifest)
                && (manifest.getFilesCount() == 0 || nextHardwareRevision.equals(hardwareRevision))) {
            return;
        }
        cancelStaging();
        manifest = nextManifest;
        hardwareRevision = nextHardwareRevision;
        if (manifest.getDigest().isEmpty()) {
            return;
        }
        if (ModelDigests.isValid(manifest.getDigest())) {
            meter = new DownloadMeter(ModelDigests.toModelId(manifest.getDigest()));
        }
        List<ReleaseFile> files = Releases.selectFiles(manifest, hardwareRevision);
        if (!isAuthentic()) {
            download = eventLoop.scheduleRepeating(SIGNATURE_CHECK_PERIOD, this::recheckSignature);
            rejection = "it lacks a valid signature of the operator";
            LOG.warn("Model {} does not have a valid signature of the operator", manifest.getDigest());
        } else if (files.isEmpty() && manifest.getFilesCount() > 0) {
            rejection = "it has no file for hardware revision " + hardwareRevision;
        } else {
            download = ports.modelSource()
                    .fetchModel(
                            manifest.toBuilder().clearFiles().addAllFiles(files).build(), listStoredDigests(), this);
        }
    }

    /** The known-good model is first, because a new model most likely derives from it. */
    private List<String> listStoredDigests() {
        return Stream.concat(Stream.of(state.getState().getKnownGood()), ModelSlots.streamSpareSlots(state.getState()))
                .map(ModelSlot::getDigest)
                .toList();
    }

    private boolean isAuthentic() {
        return ModelDigests.isValid(manifest.getDigest())
                && Releases.hasValidListing(manifest)
                && ports.verifier().isAuthentic(manifest);
    }

    /** The robot may have followed a key rotation since it rejected the model. */
    private void recheckSignature() {
        if (isAuthentic()) {
            cancelStaging();
            onChange.run();
        }
    }

    /** Sets whether the model is only a prefetch, which yields to the downloads that robots wait for. */
    void setBackground(boolean isBackground) {
        background = isBackground;
    }

    void setLinkQueueMillis(long queueMillis) {
        linkQueueMillis = linkDelayFilter.filterSample(queueMillis);
        linkSampleMillis = eventLoop.getTimeMillis();
    }

    void setPaused(boolean isPaused) {
        paused = isPaused;
        if (paused) {
            meter.recordPause();
        }
    }

    Optional<DownloadStatus> findDownload() {
        return Optional.of(meter.getStatus()).filter(status -> !staged && status.getModelId() != 0);
    }

    void cancelStaging() {
        download.cancel();
        download = () -> {};
        manifest = ModelManifest.getDefaultInstance();
        staged = false;
        rejection = "";

        meter = new DownloadMeter(0);
        onQueued();
    }

    /** Returns the empty string until the model is stored and verified. */
    String getStagedDigest() {
        return staged ? manifest.getDigest() : "";
    }

    Optional<Diagnosis> findProblem() {
        if (!staged && !rejection.isEmpty()) {
            return Optional.of(new Diagnosis(
                    RobotStatus.Condition.CONDITION_MODEL_REJECTED,
                    "model " + manifest.getName() + " is rejected: " + rejection));
        }
        long timeoutMillis = lastFailure.isEmpty() ? SILENT_STALL_TIMEOUT_MILLIS : STALL_TIMEOUT_MILLIS;
        if (!staged && !manifest.getDigest().isEmpty() && eventLoop.getTimeMillis() - progressMillis >= timeoutMillis) {
            return Optional.of(new Diagnosis(
                    RobotStatus.Condition.CONDITION_DOWNLOAD_STALLED,
                    "cannot download model " + manifest.getName() + ": "
                            + (lastFailure.isEmpty()
                                    ? "its server keeps postponing it, or the disk is slow"
                                    : lastFailure)));
        }
        return Optional.empty();
    }

    @Override
    public void onStored() {
        staged = true;
        download = () -> {};
        onChange.run();
    }

    @Override
    public void onProgress(long receivedBytes, long sizeBytes) {
        onQueued();
        meter.recordProgress(receivedBytes, sizeBytes, eventLoop.getTimeMillis());
    }

    @Override
    public void onQueued() {
        lastFailure = "";
        progressMillis = eventLoop.getTimeMillis();
    }

    @Override
    public long getLinkQueueMillis() {
        return eventLoop.getTimeMillis() - linkSampleMillis < MAX_LINK_SAMPLE_AGE_MILLIS ? linkQueueMillis : 0;
    }

    @Override
    public boolean isPaused() {
        return paused;
    }

    @Override
    public boolean isBackground() {
        return background;
    }

    @Override
    public void onAttemptFailed(String cause) {
        lastFailure = cause;
    }

    @Override
    public void onRejected() {
        rejection = "the downloaded file has the wrong digest or size";
        onChange.run();
    }
}
