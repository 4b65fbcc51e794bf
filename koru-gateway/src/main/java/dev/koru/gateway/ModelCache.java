package dev.koru.gateway;

import dev.koru.cluster.NodeContext;
import dev.koru.protocol.Releases;
import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.ModelChunk;
import dev.koru.protocol.wire.ModelChunkRequest;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import dev.koru.transfer.ModelDownloader;
import dev.koru.transfer.ModelServer;
import dev.koru.transfer.ModelServices;
import dev.koru.transfer.ModelStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves the models in use to admitted robots, from a disk cache that the controllers fill. It has its own threads
 * and connections, so a download never delays a directive.
 */
final class ModelCache implements ModelServer.Policy {
    private static final Logger LOG = LoggerFactory.getLogger(ModelCache.class);

    private final NodeContext context;
    private final EventLoop eventLoop;
    private final Executor worker;
    private final ModelStore store;
    private final ModelDownloader downloader;
    private final SiteRateLimiter bandwidthLimiter = new SiteRateLimiter();
    private FleetView view = FleetView.EMPTY;
    private Map<String, Long> modelSizes = Map.of();
    private Map<String, String> modelDigestsByFile = Map.of();

    ModelCache(NodeContext context) throws IOException {
        Environment environment = context.environment();
        this.context = context;
        eventLoop = environment.createEventLoop("gateway-models");
        worker = environment.createWorker("gateway-models-disk");
        store = ModelStore.open(environment.getDisk().openDirectory("model-cache"));
        downloader = new ModelDownloader(new ModelDownloader.Context(
                store,
                environment.getNetwork(),
                ModelServices.NODE_MODELS,
                this::getControllerAddresses,
                eventLoop,
                worker,
                environment.createRandom()));
    }

    void start() {
        new ModelServer(store, eventLoop, worker, this)
                .listen(context.environment().getNetwork(), ModelServices.ROBOT_MODELS);
    }

    /** Any thread may call it. */
    void applyView(FleetView next) {
        eventLoop.execute(() -> {
            view = next;
            Map<String, Long> sizes = new TreeMap<>();
            Map<String, String> owners = new HashMap<>();
            next.getClusterView().assignments().getStatesList().stream()
                    .flatMap(ModelCache::listModels)
                    .forEach(model -> Releases.getFileSizes(model).forEach((digest, sizeBytes) -> {
                        sizes.put(digest, sizeBytes);
                        owners.putIfAbsent(digest, model.getDigest());
                    }));
            modelDigestsByFile = owners;
            if (!sizes.equals(modelSizes)) {
                retainModels(sizes);
            }
        });
    }

    @Override
    public boolean isAuthorized(String robotName, String digest) {
        return view.findRobot(robotName).isPresent() && modelSizes.containsKey(digest);
    }

    @Override
    public void describeCluster(String robotName, ModelChunkRequest request, ModelChunk.Builder response) {
        view.findRobot(robotName).filter(robot -> request.hasAddressListId()).ifPresent(robot -> {
            response.setModelDigest(modelDigestsByFile.getOrDefault(request.getDigest(), ""));
            ClusterAddresses addresses = view.getAddresses().getList(robot.siteId());
            if (addresses.getListId() != request.getAddressListId()) {
                response.setAddresses(addresses);
            }
        });
    }

    @Override
    public boolean tryAcquireBandwidth(String robotName, int byteCount) {
        double bytesPerSecond =
                view.getGatewayShare((double) view.getClusterView().settings().getSiteDownloadBytesPerSecond());
        return view.findRobot(robotName)
                .filter(robot -> bandwidthLimiter.tryAcquire(
                        robot.siteId(), byteCount, bytesPerSecond, ModelStore.CHUNK_BYTES, eventLoop.getTimeMillis()))
                .isPresent();
    }

    @Override
    public void onMiss(String digest) {
        // A rollback can remove the model between the authorization and the failed read.
        Long sizeBytes = modelSizes.get(digest);
        if (sizeBytes != null) {
            downloader.startDownload(digest, sizeBytes, () -> LOG.info("Cached model {}", digest));
        }
    }

    private void retainModels(Map<String, Long> sizes) {
        modelSizes.keySet().stream()
                .filter(digest -> !sizes.containsKey(digest))
                .forEach(downloader::cancelDownload);
        modelSizes = sizes;
        worker.execute(() -> {
            try {
                store.retainModels(sizes.keySet());
            } catch (IOException e) {
                LOG.warn("Cannot delete unused models from the cache: {}", e.toString());
            }
        });
    }

    private List<NodeAddress> getControllerAddresses() {
        return context.directory().getNodeNames(Topology.Node::getController).stream()
                .flatMap(name -> context.directory().findAddress(name).stream())
                .toList();
    }

    private static Stream<ModelManifest> listModels(DesiredState state) {
        return Stream.concat(
                        Stream.of(state.getKnownGood(), state.getCandidate(), state.getPrefetch()),
                        state.getFallbacksList().stream())
                .filter(model -> !model.getDigest().isEmpty());
    }
}
