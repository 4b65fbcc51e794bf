package dev.koru.gateway;

import dev.koru.cluster.ClusterView;
import dev.koru.cluster.ComponentAssignments;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.RobotOverrides;
import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.Cancellable;
import dev.koru.transfer.FileRequest;
import dev.koru.transfer.Listings;
import dev.koru.transfer.ModelDownloader;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of the models that any cohort's desired state or any pin names. It downloads the listings of large releases, and deletes
 * all other files from the gateway's store. Confined to the event loop of its context.
 */
final class AssignedFiles {
    private static final Logger LOG = LoggerFactory.getLogger(AssignedFiles.class);
    private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

    record File(long sizeBytes, String modelDigest) {}

    private final ModelDownloader.Context context;
    private final ModelDownloader downloader;
    private final Consumer<Predicate<String>> onFilesChanged;
    private final Map<String, Model> modelsByDigest = new LinkedHashMap<>();

    private Map<String, File> filesByDigest = Map.of();

    /** The files that the worker must not delete. */
    private volatile Predicate<String> isRetained = digest -> true;

    /** {@code onFilesChanged} receives the test of whether a digest is assigned. */
    AssignedFiles(
            ModelDownloader.Context context, ModelDownloader downloader, Consumer<Predicate<String>> onFilesChanged) {
        this.context = context;
        this.downloader = downloader;
        this.onFilesChanged = onFilesChanged;
    }

    Optional<File> findFile(String digest) {
        return Optional.ofNullable(filesByDigest.get(digest));
    }

    void setAssignments(ClusterView view) {
        Map<String, ModelManifest> manifests = new LinkedHashMap<>();
        Stream.concat(
                        ComponentAssignments.streamStates(view.assignments()).flatMap(AssignedFiles::listModels),
                        view.robotOverrides().getPinsList().stream().map(RobotOverrides.Pin::getModel))
                .forEach(manifest -> manifests.putIfAbsent(manifest.getDigest(), manifest));
        boolean changed = !manifests.keySet().equals(modelsByDigest.keySet());
        for (Model model : List.copyOf(modelsByDigest.values())) {
            if (!model.manifest.equals(
                    manifests.getOrDefault(model.manifest.getDigest(), ModelManifest.getDefaultInstance()))) {
                modelsByDigest.remove(model.manifest.getDigest());
                model.step.cancel();
                changed = true;
            }
        }
        if (!changed) {
            return;
        }
        manifests.forEach((digest, manifest) -> modelsByDigest.computeIfAbsent(digest, key -> new Model(manifest)));
        updateFiles();
    }

    private void updateFiles() {
        Map<String, File> files = new HashMap<>();
        modelsByDigest.forEach((modelDigest, model) ->
                model.fileSizes.forEach((digest, size) -> files.putIfAbsent(digest, new File(size, modelDigest))));
        filesByDigest = files;
        // A release whose listing is still unknown may share any file.
        isRetained = modelsByDigest.values().stream().anyMatch(model -> model.awaitsListing)
                ? digest -> true
                : files::containsKey;
        onFilesChanged.accept(files::containsKey);
        context.worker().execute(() -> {
            try {
                context.store().retainFiles(digest -> isRetained.test(digest));
            } catch (IOException e) {
                LOG.warn("Cannot delete unused models from the cache: {}", e.toString());
            }
        });
    }

    private static Stream<ModelManifest> listModels(DesiredState state) {
        return Stream.concat(
                        Stream.of(
                                state.getKnownGood(),
                                state.getCandidate(),
                                state.getPrefetch(),
                                state.getScheduledPrefetch()),
                        state.getFallbacksList().stream())
                .filter(model -> !model.getDigest().isEmpty());
    }

    private final class Model {
        private final ModelManifest manifest;
        private Map<String, Long> fileSizes;
        private boolean awaitsListing;
        private Cancellable step = () -> {};

        Model(ModelManifest manifest) {
            this.manifest = manifest;
            fileSizes = Releases.getFileSizes(manifest);
            awaitsListing = Releases.hasListingFile(manifest);
            if (awaitsListing) {
                downloadListing();
            }
        }

        private void downloadListing() {
            step = downloader.startDownload(
                    new FileRequest(manifest.getDigest(), manifest.getListingSizeBytes(), "listings", ""),
                    this::readListing);
        }

        private void readListing() {
            BlockingCall.submit(
                    context.worker(),
                    context.eventLoop(),
                    () -> Listings.readFileSizes(context.store(), manifest),
                    sizes -> {
                        fileSizes = sizes;
                        awaitsListing = false;
                        updateFiles();
                    },
                    failure -> {
                        LOG.warn("Cannot read the listing of release {}: {}", manifest.getName(), failure.toString());
                        if (equals(modelsByDigest.get(manifest.getDigest()))) {
                            step = context.eventLoop().schedule(RETRY_DELAY, this::downloadListing);
                        }
                    });
        }
    }
}
