package dev.koru.controller.model;

import dev.koru.cluster.NodeContext;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.proto.ModelRecord;
import dev.koru.controller.state.Models;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import dev.koru.transfer.ModelDownloader;
import dev.koru.transfer.ModelServer;
import dev.koru.transfer.ModelServices;
import dev.koru.transfer.ModelStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a verified copy of every registered or announced model on this controller, and serves the copies to other nodes.
 * Thread-safe; its state is confined to its event loop.
 */
public final class ModelReplicator {
    private static final Logger LOG = LoggerFactory.getLogger(ModelReplicator.class);
    private static final Duration VERIFICATION_PERIOD = Duration.ofDays(1);

    private final ModelStore store;
    private final EventLoop eventLoop;
    private final Executor verificationWorker;
    private final Executor deletionWorker;
    private final ModelDownloader downloader;
    private final Set<String> checkedDigests = new HashSet<>();
    /** These files are not served, so that a registration never counts a copy that is about to be deleted. */
    private final Set<String> deletingDigests = new HashSet<>();

    private ControllerState state = ControllerState.getDefaultInstance();
    /** The sizes of the files of stored and announced models, by digest. The deletion worker reads it too. */
    private volatile Map<String, Long> usedFileSizes = Map.of();

    /** Starts serving. It blocks, so do not call it on an event loop. */
    public ModelReplicator(NodeContext context, ModelStore store, EventLoop eventLoop) {
        this.store = store;
        this.eventLoop = eventLoop;
        Environment environment = context.environment();
        verificationWorker = environment.createWorker("controller-model-verification");
        deletionWorker = environment.createWorker("controller-model-deletion");
        downloader = new ModelDownloader(new ModelDownloader.Context(
                store,
                environment.getNetwork(),
                ModelServices.NODE_MODELS,
                () -> listPeers(context),
                eventLoop,
                environment.createWorker("controller-model-download"),
                environment.createRandom()));
        new ModelServer(store, eventLoop, environment.createWorker("controller-model-read"), new ModelServer.Policy() {
                    /** A refusal sends the client to another controller at once. */
                    @Override
                    public boolean isAuthorized(String peerName, String digest) {
                        return !context.diskHealth().isHung() && !deletingDigests.contains(digest);
                    }

                    @Override
                    public void onMiss(String digest) {
                        repairFile(digest);
                    }
                })
                .listen(environment.getNetwork(), ModelServices.NODE_MODELS);
        eventLoop.scheduleRepeating(VERIFICATION_PERIOD, () -> {
            checkedDigests.clear();
            checkRegisteredModels();
        });
    }

    public void onState(ControllerState newState) {
        eventLoop.execute(() -> {
            ControllerState previous = state;
            state = newState;
            if (!state.getModelsList().equals(previous.getModelsList())
                    || !state.getAnnouncedModelsList().equals(previous.getAnnouncedModelsList())) {
                updateFiles(previous);
            }
        });
    }

    private void updateFiles(ControllerState previous) {
        checkRegisteredModels();
        usedFileSizes = collectFileSizes(
                Stream.concat(Models.listStoredModels(state).stream(), state.getAnnouncedModelsList().stream()));
        Predicate<String> isUnused = digest -> !usedFileSizes.containsKey(digest);
        collectFileSizes(previous.getAnnouncedModelsList().stream()).keySet().stream()
                .filter(isUnused)
                .forEach(downloader::cancelDownload);
        collectFileSizes(state.getAnnouncedModelsList().stream()
                        .filter(model -> !previous.getAnnouncedModelsList().contains(model)))
                .forEach(this::fetchFile);
        Set<ModelRecord> previousRecords = new HashSet<>(previous.getModelsList());
        collectFileSizes(state.getModelsList().stream()
                        .filter(model -> model.getDeleted() && !previousRecords.contains(model))
                        .map(ModelRecord::getManifest))
                .keySet()
                .stream()
                .filter(isUnused)
                .forEach(this::deleteFile);
    }

    /** Starts with the newest model, which is the most likely to be requested. */
    private void checkRegisteredModels() {
        List<ModelManifest> models = new ArrayList<>(Models.listStoredModels(state));
        Collections.reverse(models);
        Map<String, Long> fileSizes = collectFileSizes(models.stream());
        checkedDigests.retainAll(fileSizes.keySet());
        fileSizes.forEach((digest, sizeBytes) -> {
            if (checkedDigests.add(digest)) {
                BlockingCall.submit(
                        verificationWorker,
                        eventLoop,
                        () -> store.verifyModel(digest),
                        intact -> {
                            if (!intact && checkedDigests.contains(digest)) {
                                fetchFile(digest, sizeBytes);
                            }
                        },
                        failure -> fetchFile(digest, sizeBytes));
            }
        });
    }

    /** Restarts a download that is in progress, because it may be in a long backoff. The partial file is kept. */
    private void fetchFile(String digest, long sizeBytes) {
        downloader.cancelDownload(digest);
        downloader.startDownload(digest, sizeBytes, () -> LOG.debug("Stored model file {}", digest));
    }

    /** The store discards a file that fails its verification during a read. */
    private void repairFile(String digest) {
        Long sizeBytes =
                collectFileSizes(Models.listStoredModels(state).stream()).get(digest);
        if (sizeBytes != null) {
            downloader.startDownload(digest, sizeBytes, () -> LOG.info("Restored model file {}", digest));
        }
    }

    /** The file can be announced again before the worker runs, or while it deletes. */
    private void deleteFile(String digest) {
        downloader.cancelDownload(digest);
        if (!deletingDigests.add(digest)) {
            return;
        }
        BlockingCall.submit(
                deletionWorker,
                eventLoop,
                () -> {
                    boolean isUnused = !usedFileSizes.containsKey(digest);
                    if (isUnused) {
                        store.deleteModel(digest);
                    }
                    return isUnused;
                },
                deleted -> finishDeletion(digest, !deleted),
                failure -> {
                    LOG.warn("Cannot delete model file {}; the next start tries again: {}", digest, failure.toString());
                    finishDeletion(digest, false);
                });
    }

    private void finishDeletion(String digest, boolean skipped) {
        deletingDigests.remove(digest);
        Long sizeBytes = usedFileSizes.get(digest);
        if (sizeBytes != null) {
            fetchFile(digest, sizeBytes);
        } else if (skipped) {
            deleteFile(digest);
        }
    }

    private static Map<String, Long> collectFileSizes(Stream<ModelManifest> models) {
        Map<String, Long> sizes = new LinkedHashMap<>();
        models.map(Releases::getFileSizes).forEachOrdered(sizes::putAll);
        return sizes;
    }

    private static List<NodeAddress> listPeers(NodeContext context) {
        return context.directory().getNodeNames(Topology.Node::getController).stream()
                .filter(name -> !name.equals(context.nodeName()))
                .flatMap(name -> context.directory().findAddress(name).stream())
                .toList();
    }
}
