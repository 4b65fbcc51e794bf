package dev.koru.gateway;

import dev.koru.cluster.NodeContext;
import dev.koru.protocol.DownloadRates;
import dev.koru.protocol.wire.ClusterAddresses;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.ModelChunk;
import dev.koru.protocol.wire.ModelChunkRequest;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.NodeAddress;
import dev.koru.transfer.CacheFiller;
import dev.koru.transfer.FileRequest;
import dev.koru.transfer.ForegroundActivity;
import dev.koru.transfer.ModelDownloader;
import dev.koru.transfer.ModelServer;
import dev.koru.transfer.ModelServices;
import dev.koru.transfer.ModelStore;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;

/**
 * Serves the models in use to admitted robots, from a disk cache that the controllers fill. It has its own threads
 * and connections, so a download never delays a directive.
 */
final class ModelCache implements ModelServer.Policy {
    /** Another gateway may have a file that this one cannot fetch. */
    private static final Duration STALL_TIMEOUT = Duration.ofSeconds(3);

    private final NodeContext context;
    private final EventLoop eventLoop;
    private final Executor worker;
    private final ModelStore store;
    private final CacheFiller filler;
    private final AssignedFiles files;
    private final SiteRateLimiter bandwidthLimiter = new SiteRateLimiter();
    private final SiteRateLimiter cacheLimiter = new SiteRateLimiter();
    private final Map<Integer, ForegroundActivity> activitiesBySite = new HashMap<>();
    private FleetView view = FleetView.EMPTY;

    ModelCache(NodeContext context) throws IOException {
        Environment environment = context.environment();
        this.context = context;
        eventLoop = environment.createEventLoop("gateway-models");
        worker = environment.createWorker("gateway-models-disk");
        store = ModelStore.open(environment.getDisk().openDirectory("model-cache"));
        ModelDownloader.Context downloads = new ModelDownloader.Context(
                store,
                environment.getNetwork(),
                ModelServices.NODE_MODELS,
                this::getControllerAddresses,
                eventLoop,
                environment.createWorker("gateway-models-download"),
                environment.createRandom());
        ModelDownloader downloader = new ModelDownloader(downloads);
        filler = new CacheFiller(downloader, eventLoop, STALL_TIMEOUT);
        files = new AssignedFiles(downloads, downloader, filler::retainFetches);
    }

    void start() {
        new ModelServer(store, eventLoop, worker, this)
                .listen(context.environment().getNetwork(), ModelServices.ROBOT_MODELS);
    }

    /** Any thread may call it. */
    void applyView(FleetView next) {
        eventLoop.execute(() -> {
            view = next;
            files.setAssignments(next.getClusterView());
        });
    }

    @Override
    public boolean isAuthorized(String robotName, String digest) {
        return view.findRobot(robotName).isPresent() && files.findFile(digest).isPresent();
    }

    @Override
    public void describeCluster(String robotName, ModelChunkRequest request, ModelChunk.Builder response) {
        view.findRobot(robotName).filter(robot -> request.hasAddressListId()).ifPresent(robot -> {
            response.setModelDigest(files.findFile(request.getDigest())
                    .map(AssignedFiles.File::modelDigest)
                    .orElse(""));
            ClusterAddresses addresses = view.getAddresses().getList(robot.siteId());
            if (addresses.getListId() != request.getAddressListId()) {
                response.setAddresses(addresses);
            }
        });
    }

    @Override
    public boolean tryAcquireBandwidth(String robotName, int byteCount) {
        return view.findRobot(robotName)
                .filter(robot -> tryAcquireBandwidth(robotName, robot.siteId(), byteCount))
                .isPresent();
    }

    /** Robots spread over all gateways. A site's caches use one each, and its robots then use none. */
    private boolean tryAcquireBandwidth(String robotName, int siteId, int byteCount) {
        ClusterSettings settings = view.getClusterView().settings();
        double siteRate = (double) DownloadRates.getBytesPerSecond(
                settings, view.getClusterView().fleet().getSites(siteId).getName());
        if (siteRate == 0) {
            return true;
        }
        List<ClusterAddresses.Address> caches =
                view.getAddresses().getList(siteId).getSiteCachesList();
        boolean isCache = caches.stream().anyMatch(cache -> cache.getName().equals(robotName));
        return (isCache ? cacheLimiter : bandwidthLimiter)
                .tryAcquire(
                        siteId,
                        byteCount,
                        isCache ? siteRate / caches.size() : view.getGatewayShare(siteRate),
                        ModelStore.CHUNK_BYTES,
                        eventLoop.getTimeMillis());
    }

    @Override
    public boolean defersBackground(String robotName) {
        return findActivity(robotName)
                .filter(activity -> activity.isActive(eventLoop.getTimeMillis()))
                .isPresent();
    }

    @Override
    public void onChunkSent(String robotName, ModelChunkRequest request, int byteCount) {
        findActivity(robotName).ifPresent(activity -> activity.recordChunk(request, eventLoop.getTimeMillis()));
    }

    @Override
    public boolean fetchesBases() {
        return true;
    }

    @Override
    public void onMiss(ModelChunkRequest request) {
        // A rollback can remove the model between the authorization and the failed read.
        files.findFile(request.getDigest())
                .ifPresent(file -> filler.fetchFile(
                        new FileRequest(request.getDigest(), file.sizeBytes()), request.getBackground()));
    }

    @Override
    public Optional<ModelServer.PendingFile> findPendingFile(String digest) {
        return filler.findPendingFile(digest);
    }

    private Optional<ForegroundActivity> findActivity(String robotName) {
        return view.findRobot(robotName)
                .map(robot -> activitiesBySite.computeIfAbsent(robot.siteId(), siteId -> new ForegroundActivity()));
    }

    private List<NodeAddress> getControllerAddresses() {
        return context.directory().getNodeNames(Topology.Node::getController).stream()
                .flatMap(name -> context.directory().findAddress(name).stream())
                .toList();
    }
}
