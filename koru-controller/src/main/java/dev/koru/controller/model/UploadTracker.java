package dev.koru.controller.model;

import dev.koru.api.model.PendingUpload;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.state.Commands;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.ModelManifest;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Ends the uploads that fail or that nobody continues. An announcement in the decision log keeps an upload's files on every
 * controller, so the leader withdraws it: at once after a failure, and otherwise after {@link PendingUpload#IDLE_TIMEOUT}.
 * Thread-safe.
 */
public final class UploadTracker {
    private static final Duration CHECK_PERIOD = Duration.ofSeconds(1);
    private static final long ARRIVAL_MILLIS = 1000;

    /** An upload without a request for this long yields its disk space to a new one. */
    private static final long INACTIVE_MILLIS = 10_000;

    private static final class Upload {
        private int requestCount;
        private long activityMillis;
        private boolean local;
        private boolean failed;
    }

    private final Replica replica;
    private final Map<String, Upload> uploadsByDigest = new HashMap<>();
    private CompletableFuture<?> withdrawal = CompletableFuture.allOf();

    public UploadTracker(Replica replica) {
        this.replica = replica;
    }

    public void start() {
        replica.getEventLoop().scheduleRepeating(CHECK_PERIOD, this::withdrawUploads);
    }

    /** Keeps the upload of a model until the result is finished. Call it before the announcement is proposed. */
    public synchronized Request beginRequest(String modelDigest) {
        Upload upload = getUpload(modelDigest);
        upload.requestCount++;
        upload.local = true;
        upload.failed = false;
        Request request = new Request(upload);
        request.recordProgress();
        return request;
    }

    /** Withdraws an upload as soon as it has no request in progress. */
    public synchronized void abandonUpload(String modelDigest) {
        getUpload(modelDigest).failed = true;
        replica.getEventLoop().execute(this::withdrawUploads);
    }

    public synchronized boolean isActive(String modelDigest) {
        Upload upload = uploadsByDigest.get(modelDigest);
        return upload != null
                && upload.local
                && (upload.requestCount > 0 || (!upload.failed && getIdleMillis(upload) < INACTIVE_MILLIS));
    }

    /** Returns whether this controller receives the upload. */
    synchronized boolean isLocal(String modelDigest) {
        Upload upload = uploadsByDigest.get(modelDigest);
        return upload != null && upload.local;
    }

    synchronized boolean isArriving(String modelDigest) {
        Upload upload = uploadsByDigest.get(modelDigest);
        return upload != null && getIdleMillis(upload) < ARRIVAL_MILLIS;
    }

    /** A request that begins later announces its model again, and that entry follows the withdrawal in the log. */
    private synchronized void withdrawUploads() {
        List<String> announcedDigests = replica.getState().getAnnouncedModelsList().stream()
                .map(ModelManifest::getDigest)
                .toList();
        if (!replica.isLeader()) {
            uploadsByDigest.clear();
            return;
        }
        uploadsByDigest
                .entrySet()
                .removeIf(entry -> !announcedDigests.contains(entry.getKey())
                        && (entry.getValue().requestCount == 0 || isOver(entry.getValue())));
        if (!withdrawal.isDone()
                || !replica.canAppend()
                || !FeatureLevels.supportsResumableUploads(replica.getState().getSettings())) {
            return;
        }
        withdrawal = CompletableFuture.allOf(announcedDigests.stream()
                .filter(digest -> isOver(getUpload(digest)))
                .map(digest -> replica.propose(Commands.createCommand(Commands.SYSTEM_ACTOR)
                        .setWithdrawModel(digest)
                        .build()))
                .toArray(CompletableFuture<?>[]::new));
    }

    private boolean isOver(Upload upload) {
        return (upload.failed && upload.requestCount == 0)
                || getIdleMillis(upload) >= PendingUpload.IDLE_TIMEOUT.toMillis();
    }

    private long getIdleMillis(Upload upload) {
        return replica.getEventLoop().getTimeMillis() - upload.activityMillis;
    }

    /** The idle time of an earlier leader's upload starts now. */
    private Upload getUpload(String modelDigest) {
        return uploadsByDigest.computeIfAbsent(modelDigest, digest -> {
            Upload upload = new Upload();
            upload.activityMillis = replica.getEventLoop().getTimeMillis();
            return upload;
        });
    }

    /** One API request that works on an upload. Only the first call that finishes it counts. */
    public final class Request {
        private final Upload upload;
        private boolean finished;

        private Request(Upload upload) {
            this.upload = upload;
        }

        public void recordProgress() {
            synchronized (UploadTracker.this) {
                upload.activityMillis = replica.getEventLoop().getTimeMillis();
            }
        }

        /** Without {@code resumable}, the upload is discarded unless a later request continues it. */
        public void finish(boolean resumable) {
            synchronized (UploadTracker.this) {
                if (!finished) {
                    finished = true;
                    upload.requestCount--;
                    upload.failed |= !resumable;
                    replica.getEventLoop().execute(UploadTracker.this::withdrawUploads);
                }
            }
        }
    }
}
