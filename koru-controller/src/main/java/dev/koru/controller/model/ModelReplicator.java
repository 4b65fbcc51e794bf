package dev.koru.controller.model;

import dev.koru.cluster.NodeContext;
import dev.koru.controller.proto.ControllerState;
import dev.koru.protocol.wire.ModelChunkRequest;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.BlockingCall;
import dev.koru.runtime.Cancellable;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import dev.koru.transfer.FileList;
import dev.koru.transfer.Listings;
import dev.koru.transfer.ModelDownloader;
import dev.koru.transfer.ModelFetcher;
import dev.koru.transfer.ModelServer;
import dev.koru.transfer.ModelServices;
import dev.koru.transfer.ModelStore;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a verified copy of every registered or announced model on this controller and nothing else, and serves the copies
 * to other nodes. Thread-safe; its state is confined to its event loop.
 */
public final class ModelReplicator {
    private static final Logger LOG = LoggerFactory.getLogger(ModelReplicator.class);
    private static final Duration VERIFICATION_PERIOD = Duration.ofDays(1);
    private static final Duration SWEEP_PERIOD = Duration.ofMinutes(1);

    private final ModelStore store;
    private final EventLoop eventLoop;
    private final RegistryIndex index;
    private final Executor registryWorker;
    private final Executor downloadWorker;
    private final Executor verificationWorker;
    private final ModelFetcher fetcher;
    private final AtomicBoolean updateQueued = new AtomicBoolean();
    private final Map<String, Cancellable> fetchesByModel = new HashMap<>();
    private final Set<String> completeDigests = ConcurrentHashMap.newKeySet();
    private Set<String> modelDigests = Set.of();
    private Set<String> announcedDigests = Set.of();
    private volatile ControllerState latestState = ControllerState.getDefaultInstance();

    /** Starts serving. It blocks, so do not call it on an event loop. */
    public ModelReplicator(NodeContext context, ModelStore store, EventLoop eventLoop, UploadTracker uploads) {
        this.store = store;
        this.eventLoop = eventLoop;
        Environment environment = context.environment();
        index = new RegistryIndex(store);
        registryWorker = environment.createWorker("controller-model-registry");
        downloadWorker = environment.createWorker("controller-model-download");
        verificationWorker = environment.createWorker("controller-model-verification");
        fetcher = new ModelFetcher(new ModelDownloader.Context(
                store,
                environment.getNetwork(),
                ModelServices.NODE_MODELS,
                () -> listPeers(context),
                eventLoop,
                downloadWorker,
                environment.createRandom()));
        new ModelServer(
                        store,
                        eventLoop,
                        environment.createWorker("controller-model-read"),
                        new ServerPolicy(context, uploads))
                .listen(environment.getNetwork(), ModelServices.NODE_MODELS);
        eventLoop.scheduleRepeating(VERIFICATION_PERIOD, () -> verifyModels(listNewestFirst()));
        eventLoop.scheduleRepeating(SWEEP_PERIOD, this::sweepStore);
    }

    /** A task that is given to {@link #getRegistryWorker} afterwards sees the models of {@code state}. */
    public void onState(ControllerState state) {
        latestState = state;
        if (!updateQueued.getAndSet(true)) {
            registryWorker.execute(() -> {
                updateQueued.set(false);
                if (index.updateState(latestState)) {
                    eventLoop.execute(this::updateFetches);
                }
            });
        }
    }

    /** Returns the only thread that deletes intact files. */
    public Executor getRegistryWorker() {
        return registryWorker;
    }

    /** Returns whether all files of a model were here at the last check. */
    boolean isComplete(ModelManifest model) {
        return completeDigests.contains(model.getDigest());
    }

    RegistryIndex getIndex() {
        return index;
    }

    private void updateFetches() {
        Set<String> previousDigests = modelDigests;
        Set<String> previouslyAnnounced = announcedDigests;
        List<ModelManifest> models = listNewestFirst();
        modelDigests = toDigests(models);
        announcedDigests = toDigests(index.getState().getAnnouncedModelsList());
        completeDigests.retainAll(modelDigests);
        previousDigests.stream()
                .filter(digest -> !modelDigests.contains(digest))
                .sorted()
                .forEach(this::cancelFetch);
        List<ModelManifest> newModels = new ArrayList<>();
        for (ModelManifest model : models) {
            boolean announced = announcedDigests.contains(model.getDigest());
            boolean wasAnnounced = previouslyAnnounced.contains(model.getDigest());
            if (!previousDigests.contains(model.getDigest()) || (announced && !wasAnnounced)) {
                newModels.add(model);
            }
            if (!previousDigests.contains(model.getDigest()) || announced != wasAnnounced) {
                // A fetch in progress may be in a long backoff. The partial files are kept.
                cancelFetch(model.getDigest());
                fetchModel(model);
            }
        }
        verifyModels(newModels);
        if (previousDigests.isEmpty() || !modelDigests.containsAll(previousDigests)) {
            sweepStore();
        }
    }

    /** The newest model is the most likely to be requested. */
    private List<ModelManifest> listNewestFirst() {
        List<ModelManifest> models = new ArrayList<>(index.getModels().values());
        Collections.reverse(models);
        return models;
    }

    private void fetchModel(ModelManifest model) {
        String digest = model.getDigest();
        if (!modelDigests.contains(digest) || fetchesByModel.containsKey(digest)) {
            return;
        }
        String group = announcedDigests.contains(digest) ? digest : "";
        fetchesByModel.put(digest, fetcher.fetchModel(model, group, () -> listAbsentFiles(model), () -> {
            fetchesByModel.remove(digest);
            completeDigests.add(digest);
        }));
    }

    private void cancelFetch(String modelDigest) {
        Optional.ofNullable(fetchesByModel.remove(modelDigest)).ifPresent(Cancellable::cancel);
    }

    private void repairModel(ModelManifest model) {
        completeDigests.remove(model.getDigest());
        fetchModel(model);
    }

    private FileList listAbsentFiles(ModelManifest model) throws IOException {
        registryWorker.execute(index::readListings);
        FileList files = new FileList();
        for (Map.Entry<String, Long> file : Listings.readFileSizes(store, model).entrySet()) {
            if (!store.containsReadable(file.getKey())) {
                files.addFile(file.getKey(), file.getValue(), "");
            }
        }
        return files;
    }

    /** Reads each stored file once, however many of {@code models} have it. */
    private void verifyModels(List<ModelManifest> models) {
        Set<String> verifiedDigests = new HashSet<>();
        for (ModelManifest model : models) {
            BlockingCall<Boolean> verification = () -> {
                boolean damaged = false;
                for (String digest : Listings.readFileSizes(store, model).keySet()) {
                    damaged |= verifiedDigests.add(digest) && store.contains(digest) && !store.verifyModel(digest);
                }
                return damaged;
            };
            BlockingCall.submit(
                    verificationWorker,
                    eventLoop,
                    verification,
                    damaged -> {
                        if (damaged) {
                            // A fetch in progress has taken the damaged file as present.
                            cancelFetch(model.getDigest());
                            repairModel(model);
                        }
                    },
                    failure -> repairModel(model));
        }
    }

    /** The download worker first finishes the writes of cancelled fetches. */
    private void sweepStore() {
        downloadWorker.execute(() -> BlockingCall.submit(
                registryWorker,
                eventLoop,
                index::deleteGarbage,
                incompleteModels -> incompleteModels.forEach(this::repairModel),
                failure -> LOG.warn("Cannot delete unused model files, and will try again: {}", failure.toString())));
    }

    private static Set<String> toDigests(List<ModelManifest> models) {
        return new HashSet<>(models.stream().map(ModelManifest::getDigest).toList());
    }

    private static List<NodeAddress> listPeers(NodeContext context) {
        return context.directory().getNodeNames(Topology.Node::getController).stream()
                .filter(name -> !name.equals(context.nodeName()))
                .flatMap(name -> context.directory().findAddress(name).stream())
                .toList();
    }

    private final class ServerPolicy implements ModelServer.Policy {
        private final NodeContext context;
        private final UploadTracker uploads;
        private final Executor probeWorker;

        ServerPolicy(NodeContext context, UploadTracker uploads) {
            this.context = context;
            this.uploads = uploads;
            probeWorker = context.environment().createWorker("controller-model-check");
        }

        /** A refusal sends the client to another controller at once. A registration never counts a copy that is garbage. */
        @Override
        public boolean isAuthorized(String peerName, String digest) {
            return !context.diskHealth().isHung() && !index.isGarbage(digest);
        }

        /** The store discards a file that fails its verification during a read. */
        @Override
        public void onMiss(ModelChunkRequest request) {
            index.findFile(request.getDigest()).ifPresent(file -> repairModel(file.model()));
        }

        /** The other controllers copy an upload while it arrives, so it survives the loss of this one. */
        @Override
        public Optional<ModelServer.PendingFile> findPendingFile(String digest) {
            return index.findFile(digest)
                    .filter(file -> uploads.isLocal(file.model().getDigest()))
                    .map(file -> new ModelServer.PendingFile(
                            OptionalLong.of(file.sizeBytes()),
                            uploads.isArriving(file.model().getDigest())));
        }

        @Override
        public void countMissingBytes(String modelDigest, long logIndex, Consumer<OptionalLong> onResult) {
            boolean current = index.getState().getStamp().getIndex() >= logIndex;
            ModelManifest model = index.getModels().get(modelDigest);
            if (!current || model == null || context.diskHealth().isHung()) {
                onResult.accept(OptionalLong.empty());
                return;
            }
            BlockingCall<Long> count = () -> {
                long missingBytes = store.countMissingBytes(Listings.readFileSizes(store, model));
                store.syncNames();
                return missingBytes;
            };
            BlockingCall.submit(
                    probeWorker,
                    eventLoop,
                    count,
                    missingBytes -> {
                        if (missingBytes > 0) {
                            repairModel(model);
                        }
                        onResult.accept(OptionalLong.of(missingBytes));
                    },
                    failure -> onResult.accept(OptionalLong.empty()));
        }
    }
}
