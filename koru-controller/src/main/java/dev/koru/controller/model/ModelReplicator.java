package dev.koru.controller.model;

import dev.koru.cluster.NodeContext;
import dev.koru.controller.proto.ControllerState;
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
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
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
    private final ModelDownloader downloader;
    private final Set<String> checkedDigests = new HashSet<>();
    private ControllerState state = ControllerState.getDefaultInstance();

    /** Starts serving. It blocks, so do not call it on an event loop. */
    public ModelReplicator(NodeContext context, ModelStore store, EventLoop eventLoop) {
        this.store = store;
        this.eventLoop = eventLoop;
        Environment environment = context.environment();
        verificationWorker = environment.createWorker("controller-model-verification");
        downloader = new ModelDownloader(new ModelDownloader.Context(
                store,
                environment.getNetwork(),
                ModelServices.NODE_MODELS,
                () -> listPeers(context),
                eventLoop,
                environment.createWorker("controller-model-download"),
                environment.createRandom()));
        new ModelServer(
                        store,
                        eventLoop,
                        environment.createWorker("controller-model-read"),
                        new ModelServer.Policy() {})
                .listen(environment.getNetwork(), ModelServices.NODE_MODELS);
        eventLoop.scheduleRepeating(VERIFICATION_PERIOD, () -> {
            checkedDigests.clear();
            checkRegisteredModels();
        });
    }

    public void onState(ControllerState newState) {
        eventLoop.execute(() -> {
            List<ModelManifest> previouslyAnnounced = state.getAnnouncedModelsList();
            state = newState;
            checkRegisteredModels();
            for (ModelManifest model : previouslyAnnounced) {
                if (!state.getAnnouncedModelsList().contains(model) && !checkedDigests.contains(model.getDigest())) {
                    downloader.cancelDownload(model.getDigest());
                }
            }
            state.getAnnouncedModelsList().stream()
                    .filter(model -> !previouslyAnnounced.contains(model))
                    .forEach(this::fetchModel);
        });
    }

    /** Starts with the newest model, which is the most likely to be requested. */
    private void checkRegisteredModels() {
        for (int index = state.getModelsCount() - 1; index >= 0; index--) {
            ModelManifest model = state.getModels(index).getManifest();
            if (checkedDigests.add(model.getDigest())) {
                BlockingCall.submit(
                        verificationWorker,
                        eventLoop,
                        () -> store.verifyModel(model.getDigest()),
                        intact -> {
                            if (!intact) {
                                fetchModel(model);
                            }
                        },
                        failure -> fetchModel(model));
            }
        }
    }

    /** Restarts a download that is in progress, because it may be in a long backoff. The partial file is kept. */
    private void fetchModel(ModelManifest model) {
        downloader.cancelDownload(model.getDigest());
        downloader.startDownload(
                model.getDigest(), model.getSizeBytes(), () -> LOG.debug("Stored model {}", model.getName()));
    }

    private static List<NodeAddress> listPeers(NodeContext context) {
        return context.directory().getNodeNames(Topology.Node::getController).stream()
                .filter(name -> !name.equals(context.nodeName()))
                .flatMap(name -> context.directory().findAddress(name).stream())
                .toList();
    }
}
