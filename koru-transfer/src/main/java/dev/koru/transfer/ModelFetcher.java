package dev.koru.transfer;

import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.Cancellable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Downloads whole models: first a release's listing file, and then, once the disk has room for all of them, its files.
 * Call it, and receive its events, on the event loop of its context.
 */
public final class ModelFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(ModelFetcher.class);
    private static final int MAX_CONCURRENT_FILES = 64;

    /** A background download of a smaller model begins at once. */
    private static final long MAX_IMMEDIATE_BYTES = 64 * 1024;

    private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

    /** {@code storedBytes} has, by the index of each file, the bytes that the disk already had. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Plan(FileList files, long[] storedBytes, long totalBytes, long missingBytes, long availableBytes) {
        static final Plan EMPTY = new Plan(new FileList(), new long[0], 0, 0, 0);
    }

    private final ModelDownloader.Context context;
    private final ModelDownloader downloader;
    private final ModelDownloader listingDownloader;
    private final Set<Fetch> fetches = new LinkedHashSet<>();

    public ModelFetcher(ModelDownloader.Context context) {
        this(context, context.store());
    }

    /** Keeps the listing files in {@code listingStore}. */
    public ModelFetcher(ModelDownloader.Context context, ModelStore listingStore) {
        this.context = context;
        downloader = new ModelDownloader(context);
        listingDownloader = listingStore.equals(context.store())
                ? downloader
                : new ModelDownloader(context.withStore(listingStore));
    }

    /**
     * Verifies or downloads files until all are durable, or the result is cancelled. The progress counts all of them.
     *
     * @param group as in {@link FileRequest}
     * @param planner lists the files, each digest once. It runs on the worker, when the listing file is stored
     */
    public Cancellable fetchModel(
            ModelManifest model, String group, BlockingCall<FileList> planner, ModelDownloader.Listener listener) {
        Fetch fetch = new Fetch(model, group, planner, listener);
        fetches.add(fetch);
        fetch.start();
        return fetch;
    }

    private final class Fetch implements Cancellable {
        private final ModelManifest model;
        private final String group;
        private final BlockingCall<FileList> planner;
        private final ModelDownloader.Listener listener;
        private final List<FileListener> activeFiles = new ArrayList<>();
        private Cancellable retry = () -> {};
        private Plan plan = Plan.EMPTY;
        private int startedCount;
        private long receivedBytes;
        private boolean hasFailed;
        private long backgroundStartMillis = Long.MIN_VALUE;

        Fetch(ModelManifest model, String group, BlockingCall<FileList> planner, ModelDownloader.Listener listener) {
            this.model = model;
            this.group = group;
            this.planner = planner;
            this.listener = listener;
            if (listener.isBackground() && model.getSizeBytes() > MAX_IMMEDIATE_BYTES) {
                backgroundStartMillis = context.eventLoop().getTimeMillis()
                        + context.random().nextInt(DownloadWindow.BACKGROUND_START_PERIOD_MILLIS);
            }
        }

        void start() {
            plan = Plan.EMPTY;
            if (Releases.hasListingFile(model)) {
                new FileListener(new FileRequest(model.getDigest(), model.getListingSizeBytes(), group, ""), true, 0)
                        .start();
            } else {
                planFiles();
            }
        }

        @Override
        public void cancel() {
            fetches.remove(this);
            retry.cancel();
            activeFiles.forEach(file -> file.download.cancel());
            activeFiles.clear();
        }

        private void planFiles() {
            BlockingCall.submit(
                    context.worker(), context.eventLoop(), this::createPlan, this::acceptPlan, this::onFailure);
        }

        private Plan createPlan() throws IOException {
            FileList files = planner.call();
            long totalBytes = 0;
            long missingBytes = 0;
            long[] storedBytes = new long[files.getFileCount()];
            for (int index = 0; index < files.getFileCount(); index++) {
                totalBytes += files.getSizeBytes(index);
                long missingFileBytes =
                        context.store().countMissingBytes(files.getDigest(index), files.getSizeBytes(index));
                missingBytes += missingFileBytes;
                storedBytes[index] = Math.max(0, files.getSizeBytes(index) - missingFileBytes);
            }
            return new Plan(
                    files,
                    storedBytes,
                    totalBytes,
                    missingBytes,
                    context.store().getAvailableBytes());
        }

        private void acceptPlan(Plan newPlan) {
            if (!fetches.contains(this)) {
                return;
            }
            long reservedBytes = fetches.stream()
                    .filter(other -> !other.model.getDigest().equals(model.getDigest()))
                    .filter(other -> listener.isBackground() || !other.listener.isBackground())
                    .mapToLong(Fetch::getReservedBytes)
                    .sum();
            long availableBytes = Math.max(0, newPlan.availableBytes() - reservedBytes);
            if (newPlan.missingBytes() > availableBytes) {
                onFailure(new IOException("the disk is too full: the download needs " + newPlan.missingBytes()
                        + " more bytes, and " + availableBytes + " are available"));
            } else {
                plan = newPlan;
                startedCount = 0;
                receivedBytes = LongStream.of(plan.storedBytes()).sum();
                if (receivedBytes > 0) {
                    listener.onProgress(receivedBytes, plan.totalBytes());
                }
                if (fetches.contains(this)) {
                    startFiles();
                }
            }
        }

        /** A fetch that waits for a server reserves nothing, because its files may be lost for good. */
        private long getReservedBytes() {
            return activeFiles.stream().allMatch(file -> file.failing)
                    ? 0
                    : Math.min(plan.missingBytes(), plan.totalBytes() - receivedBytes);
        }

        private void startFiles() {
            FileList files = plan.files();
            for (; startedCount < files.getFileCount() && activeFiles.size() < MAX_CONCURRENT_FILES; startedCount++) {
                new FileListener(
                                new FileRequest(
                                        files.getDigest(startedCount),
                                        files.getSizeBytes(startedCount),
                                        group,
                                        files.getBaseDigest(startedCount)),
                                false,
                                plan.storedBytes()[startedCount])
                        .start();
            }
            if (activeFiles.isEmpty()) {
                BlockingCall.submit(
                        context.worker(),
                        context.eventLoop(),
                        () -> {
                            context.store().syncNames();
                            return true;
                        },
                        synced -> {
                            if (fetches.remove(this)) {
                                listener.onStored();
                            }
                        },
                        this::onFailure);
            }
        }

        private void onFailure(IOException cause) {
            if (fetches.contains(this)) {
                if (!hasFailed) {
                    hasFailed = true;
                    LOG.warn("Cannot store model {}, retrying: {}", model.getDigest(), cause.getMessage());
                }
                retry = context.eventLoop().schedule(RETRY_DELAY, this::start);
                listener.onAttemptFailed("cannot store the model: " + cause.getMessage());
            }
        }

        private final class FileListener implements ModelDownloader.Listener {
            private final FileRequest request;
            private final boolean isListing;
            private Cancellable download = () -> {};
            private long fileBytes;
            private boolean failing;

            FileListener(FileRequest request, boolean isListing, long storedBytes) {
                fileBytes = storedBytes;
                this.request = request;
                this.isListing = isListing;
            }

            void start() {
                activeFiles.add(this);
                download = (isListing ? listingDownloader : downloader).startDownload(request, this);
            }

            @Override
            public void onStored() {
                activeFiles.remove(this);
                onProgress(request.maxSizeBytes(), request.maxSizeBytes());
                if (!fetches.contains(Fetch.this)) {
                    return;
                }
                if (isListing) {
                    planFiles();
                } else {
                    startFiles();
                }
            }

            @Override
            public void onProgress(long newFileBytes, long sizeBytes) {
                failing = false;
                if (isListing) {
                    listener.onQueued();
                } else {
                    receivedBytes += newFileBytes - fileBytes;
                    fileBytes = newFileBytes;
                    listener.onProgress(receivedBytes, plan.totalBytes());
                }
            }

            @Override
            public void onQueued() {
                listener.onQueued();
            }

            @Override
            public void onAttemptFailed(String cause) {
                failing = true;
                listener.onAttemptFailed(cause);
            }

            @Override
            public void onRejected() {
                listener.onRejected();
            }

            @Override
            public boolean needsDurableName() {
                return isListing;
            }

            @Override
            public long getLinkQueueMillis() {
                return listener.getLinkQueueMillis();
            }

            @Override
            public boolean isPaused() {
                return listener.isPaused()
                        || (listener.isBackground() && context.eventLoop().getTimeMillis() < backgroundStartMillis);
            }

            @Override
            public boolean isBackground() {
                return listener.isBackground();
            }
        }
    }
}
