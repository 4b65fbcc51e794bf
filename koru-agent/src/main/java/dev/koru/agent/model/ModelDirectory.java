package dev.koru.agent.model;

import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.LocalDisk;
import dev.koru.transfer.FileList;
import dev.koru.transfer.ModelDownloader;
import dev.koru.transfer.ModelFetcher;
import dev.koru.transfer.ModelStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The models of a real robot, as files and release directories that its control process can read. While a release is
 * fetched, each of its files is named by its digest: it is downloaded, or linked from another release.
 */
public final class ModelDirectory implements ModelSource {
    private static final Logger LOG = LoggerFactory.getLogger(ModelDirectory.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

    /** A listing has the digest of its release, which names the release's directory. */
    private static final String LISTING_DIRECTORY_NAME = ".listings";

    private record Retention(List<String> digests, List<ModelManifest> releases) {}

    private final Path listingDirectory;
    private final ModelDownloader.Context context;
    private final ModelFingerprints fingerprints;
    private final ModelStore listings;
    private final ModelFetcher fetcher;
    private final ReleaseDirectories releases;
    private final Map<String, Object> verificationLocks = new ConcurrentHashMap<>();

    /** The worker reads these two. */
    private final List<ModelFetch> fetches = new CopyOnWriteArrayList<>();

    private volatile Optional<Retention> retention = Optional.empty();

    /** The store of {@code context} must be in {@code root}. */
    public ModelDirectory(Path root, ModelFingerprints fingerprints, ModelDownloader.Context context) {
        this.context = context;
        this.fingerprints = fingerprints;
        listingDirectory = root.resolve(LISTING_DIRECTORY_NAME);
        listings = ModelStore.openLazily(LocalDisk.openLazily(listingDirectory));
        fetcher = new ModelFetcher(context, listings);
        releases = new ReleaseDirectories(root, listings);
    }

    /** Returns true if the model is present and intact. It blocks, and any thread may call it. */
    public boolean verifyModel(String digest) throws IOException {
        // A large model is then read once for concurrent checks.
        synchronized (verificationLocks.computeIfAbsent(digest, key -> new Object())) {
            return fingerprints.verifyModel(
                    digest,
                    () -> releases.containsRelease(digest)
                            ? releases.verifyFiles(digest)
                            : context.store().verifyModel(digest));
        }
    }

    @Override
    public Cancellable fetchModel(ModelManifest manifest, List<String> baseDigests, ModelDownloader.Listener listener) {
        // The other log lines have only digests.
        LOG.info("Model {} has the digest {}", manifest.getName(), manifest.getDigest());
        ModelFetch fetch = new ModelFetch(manifest, baseDigests, listener);
        fetches.add(fetch);
        fetch.start();
        return fetch;
    }

    @Override
    public void retainModels(List<String> digests, List<ModelManifest> pendingReleases) {
        retention = Optional.of(new Retention(digests, pendingReleases));
        fingerprints.retainModels(digests);
        verificationLocks.keySet().retainAll(digests);
        context.worker().execute(this::deleteUnusedFiles);
    }

    /** A complete release needs no file under its digest. */
    private void deleteUnusedFiles() {
        if (retention.isEmpty()) {
            return;
        }
        Retention current = retention.get();
        List<String> digests = new ArrayList<>(current.digests());
        List<ModelManifest> incompleteModels = new ArrayList<>(current.releases());
        incompleteModels.removeIf(release -> releases.containsRelease(release.getDigest()));
        for (ModelFetch fetch : fetches) {
            digests.add(fetch.manifest.getDigest());
            if (!fetch.complete) {
                incompleteModels.add(fetch.manifest);
            }
        }
        try {
            DigestSet retained = DownloadingModelSource.collectDigests(listings, digests, incompleteModels);
            fetches.forEach(fetch -> retained.addFiles(fetch.plan));
            if (!context.store().listDigests().stream().allMatch(retained::containsDigest)) {
                fingerprints.changeLinks(() -> context.store().retainFiles(retained::containsDigest));
            }
            if (Files.isDirectory(listingDirectory)) {
                listings.retainFiles(digests::contains);
            }
        } catch (IOException e) {
            LOG.warn("Cannot delete unused models: {}", e.toString());
        }
    }

    private final class ModelFetch implements ModelDownloader.Listener, Cancellable {
        private final ModelManifest manifest;
        private final List<String> baseDigests;
        private final ModelDownloader.Listener listener;
        private Cancellable step = () -> {};

        private volatile boolean complete;

        /** Confined to the worker. */
        private FileList plan = new FileList();

        ModelFetch(ModelManifest manifest, List<String> baseDigests, ModelDownloader.Listener listener) {
            this.manifest = manifest;
            this.baseDigests = baseDigests;
            this.listener = listener;
        }

        void start() {
            callOnWorker(this::verifyStoredModel, intact -> {
                if (intact) {
                    finishFetch();
                } else {
                    step = fetcher.fetchModel(manifest, manifest.getDigest(), this::planFiles, this);
                }
            });
        }

        private boolean verifyStoredModel() throws IOException {
            if (Releases.hasListingFile(manifest)) {
                LocalDisk.createDirectories(listingDirectory);
            }
            return (manifest.getFilesCount() == 0 || releases.hasFilesOf(manifest))
                    && verifyModel(manifest.getDigest());
        }

        /** The downloader verifies the linked files, and replaces a damaged one. The bases are linked too. */
        private FileList planFiles() throws IOException {
            plan = DownloadingModelSource.listFiles(listings, manifest, collectBases());
            DigestSet digests = new DigestSet();
            digests.addFiles(plan);
            fingerprints.changeLinks(() -> {
                releases.linkStoredFiles(digests);
                return true;
            });
            return plan;
        }

        private DeltaBases collectBases() throws IOException {
            DeltaBases bases = new DeltaBases();
            for (String digest : baseDigests) {
                if (ModelDigests.isValid(digest)
                        && !digest.equals(manifest.getDigest())
                        && context.store().contains(digest)) {
                    if (releases.containsRelease(digest)) {
                        releases.collectBases(digest, bases);
                    } else {
                        context.store().findSize(digest).ifPresent(sizeBytes -> bases.addFile("", digest, sizeBytes));
                    }
                    break;
                }
            }
            return bases;
        }

        private boolean completeModel() throws IOException {
            plan = new FileList();
            DigestSet digests = DownloadingModelSource.collectDigests(listings, List.of(), List.of(manifest));
            fingerprints.changeLinks(() -> {
                releases.replaceCopies(digests, fingerprints::recordReplacement);
                // Another fetch may have assembled it, and the control process may be reading it.
                if (manifest.getFilesCount() > 0 && !releases.isLinkedFromStore(manifest)) {
                    releases.assembleRelease(manifest);
                }
                return true;
            });
            fingerprints.recordIntactModel(manifest.getDigest());
            complete = true;
            deleteUnusedFiles();
            return true;
        }

        private void callOnWorker(BlockingCall<Boolean> call, Consumer<Boolean> onResult) {
            BlockingCall.submit(
                    context.worker(),
                    context.eventLoop(),
                    call,
                    result -> {
                        if (fetches.contains(this)) {
                            onResult.accept(result);
                        }
                    },
                    failure -> {
                        if (fetches.contains(this)) {
                            step = context.eventLoop().schedule(RETRY_DELAY, this::start);
                            onAttemptFailed("cannot store the model: " + failure.getMessage());
                        }
                    });
        }

        private void finishFetch() {
            cancel();
            listener.onStored();
        }

        @Override
        public void cancel() {
            step.cancel();
            if (fetches.remove(this) && !complete) {
                context.worker().execute(ModelDirectory.this::deleteUnusedFiles);
            }
        }

        @Override
        public void onStored() {
            callOnWorker(this::completeModel, completed -> finishFetch());
        }

        @Override
        public void onProgress(long receivedBytes, long sizeBytes) {
            listener.onProgress(receivedBytes, sizeBytes);
        }

        @Override
        public void onQueued() {
            listener.onQueued();
        }

        @Override
        public void onAttemptFailed(String cause) {
            listener.onAttemptFailed(cause);
        }

        @Override
        public void onRejected() {
            listener.onRejected();
        }

        @Override
        public long getLinkQueueMillis() {
            return listener.getLinkQueueMillis();
        }

        @Override
        public boolean isPaused() {
            return listener.isPaused();
        }

        @Override
        public boolean isBackground() {
            return listener.isBackground();
        }
    }
}
