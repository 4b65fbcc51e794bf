package dev.koru.controller;

import dev.koru.api.ControllerApi;
import dev.koru.api.Validation;
import dev.koru.api.access.TokenSecrets;
import dev.koru.cluster.NodeContext;
import dev.koru.consensus.GroupAdmin;
import dev.koru.consensus.LogStatus;
import dev.koru.consensus.RaftHost;
import dev.koru.controller.api.AccessService;
import dev.koru.controller.api.ApiServices;
import dev.koru.controller.api.ClusterService;
import dev.koru.controller.api.DownloadService;
import dev.koru.controller.api.EnrollmentService;
import dev.koru.controller.api.FleetService;
import dev.koru.controller.api.HoldService;
import dev.koru.controller.api.MetricService;
import dev.koru.controller.api.ModelService;
import dev.koru.controller.api.PinService;
import dev.koru.controller.api.PolicyService;
import dev.koru.controller.api.RankingRecorder;
import dev.koru.controller.api.ReportService;
import dev.koru.controller.api.RequestExecutor;
import dev.koru.controller.api.RobotService;
import dev.koru.controller.api.RolloutService;
import dev.koru.controller.api.SiteNodeService;
import dev.koru.controller.api.TrustService;
import dev.koru.controller.api.UploadService;
import dev.koru.controller.api.WebhookService;
import dev.koru.controller.gate.FreezeDriver;
import dev.koru.controller.gate.GateRunner;
import dev.koru.controller.gate.PartitionTracker;
import dev.koru.controller.gate.RolloutAdopter;
import dev.koru.controller.model.ModelCopies;
import dev.koru.controller.model.ModelFileMonitor;
import dev.koru.controller.model.ModelReplicator;
import dev.koru.controller.model.PinDriver;
import dev.koru.controller.model.PrefetchDriver;
import dev.koru.controller.model.TransferEstimator;
import dev.koru.controller.model.UploadTracker;
import dev.koru.controller.model.UploadWriter;
import dev.koru.controller.peer.NodeCaller;
import dev.koru.controller.peer.PartitionCaller;
import dev.koru.controller.proto.ControllerState;
import dev.koru.controller.replica.DecisionStateMachine;
import dev.koru.controller.replica.GrantBoundReducer;
import dev.koru.controller.replica.Replica;
import dev.koru.controller.replica.TokenCache;
import dev.koru.controller.service.FeatureLevelRaiser;
import dev.koru.controller.service.LeaderAnnouncer;
import dev.koru.controller.service.LeadershipTransfer;
import dev.koru.controller.service.LocalObservation;
import dev.koru.controller.service.NodeService;
import dev.koru.controller.service.ObservedGeneration;
import dev.koru.controller.service.ReplicaReplacer;
import dev.koru.controller.service.TrustChainRestorer;
import dev.koru.controller.state.Generations;
import dev.koru.controller.state.StateCodec;
import dev.koru.controller.state.SurvivingState;
import dev.koru.count.ComponentCounts;
import dev.koru.protocol.wire.Topology;
import dev.koru.runtime.Disk;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.runtime.Port;
import dev.koru.transfer.ModelStore;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The controller role of a node. The static methods block; all but {@link #start} need the node to be stopped. */
public final class Controller {
    private static final Logger LOG = LoggerFactory.getLogger(Controller.class);
    private static final String MODEL_DIRECTORY_NAME = "registry";
    private static final String RECOVERY_BACKUP_NAME = "controller-before-recovery.backup";
    private static final int CONNECTION_LOOP_COUNT = 2;

    private final Replica replica;
    private final ModelFileMonitor modelFiles;
    private final GateRunner gateRunner;
    private final ControllerApi api;

    private Controller(Replica replica, ModelFileMonitor modelFiles, GateRunner gateRunner, ControllerApi api) {
        this.gateRunner = gateRunner;
        this.modelFiles = modelFiles;
        this.replica = replica;
        this.api = api;
    }

    /** Creates the replica of a new cluster. Call it once on each controller of the initial topology. */
    public static void format(Disk nodeDisk, String nodeName, ClusterBootstrap bootstrap) throws IOException {
        ControllerState state = Generations.createInitialState(
                bootstrap.settings(),
                bootstrap.topology(),
                TokenSecrets.computeDigest(bootstrap.adminToken()),
                bootstrap.time());
        format(nodeDisk, nodeName, state);
    }

    /**
     * Makes this node the only voter of a new generation that continues from {@code backup}. Call it on one controller;
     * the others halt until an operator lets them rejoin. See {@link Generations#createRecoveredState} for the effect on robots,
     * and {@link SurvivingState} for what remains of the node's own log.
     *
     * @throws IllegalArgumentException if the node is not a controller of the restored state
     */
    public static void restore(Disk nodeDisk, String nodeName, InputStream backup, Instant time) throws IOException {
        ControllerState ownState;
        try {
            ownState = replayLog(nodeDisk);
        } catch (IOException | RuntimeException e) {
            // A restore is also the remedy for a log with an entry that this release cannot read or apply.
            LOG.debug("The restore uses only the backup: {}", e.toString());
            ownState = ControllerState.getDefaultInstance();
        }
        startGeneration(nodeDisk, nodeName, StateCodec.readState(backup), new SurvivingState(ownState), time);
    }

    /** Creates a replica that starts from {@code state}. Call it with the same state on each of that state's controllers. */
    public static void format(Disk nodeDisk, String nodeName, ControllerState state) throws IOException {
        formatGroup(nodeDisk, nodeName, listControllers(state), state);
    }

    public static ModelStore openModelStore(Disk nodeDisk) throws IOException {
        return ModelStore.open(nodeDisk.openDirectory(MODEL_DIRECTORY_NAME));
    }

    /** Like {@link #restore}, from this node's own log. That state is first written to a backup file in {@code nodeDisk}. */
    public static void recover(Disk nodeDisk, String nodeName, Instant time) throws IOException {
        recoverState(nodeDisk, nodeName, replayLog(nodeDisk), time);
    }

    /** Like the other overload, but also for a removed controller, which {@code node} adds to the cluster again. */
    public static void recover(Disk nodeDisk, Topology.Node node, Instant time) throws IOException {
        recoverState(nodeDisk, node.getName(), Generations.addRemovedNode(replayLog(nodeDisk), node), time);
    }

    private static void recoverState(Disk nodeDisk, String nodeName, ControllerState state, Instant time)
            throws IOException {
        Validation.require(
                state.hasTopology(),
                "the decision log of node " + nodeName + " is empty; recover another node, or restore a backup");
        nodeDisk.replaceFile(RECOVERY_BACKUP_NAME, StateCodec.encodeState(state));
        startGeneration(nodeDisk, nodeName, state, new SurvivingState(state), time);
    }

    /** Starts the replica. On an unformatted disk it waits until the leader adds it. */
    public static Controller start(NodeContext context, MeterRegistry registry, ControllerOptions options)
            throws IOException {
        Environment environment = context.environment();
        EventLoop replicaLoop = environment.createEventLoop("controller");
        EventLoop peerLoop = environment.createEventLoop("controller-peers");
        ModelStore modelStore = openModelStore(environment.getDisk());

        Replica replica = new Replica(context, replicaLoop);
        PartitionTracker tracker = new PartitionTracker(replicaLoop);
        GateRunner gateRunner = new GateRunner(context, replica, tracker);
        NodeCaller nodes = new NodeCaller(environment.getNetwork(), context.directory(), peerLoop);
        PartitionCaller partitions = new PartitionCaller(context, peerLoop, nodes);
        ModelCopies modelCopies = new ModelCopies(nodes, replica);
        UploadTracker uploadTracker = new UploadTracker(replica);
        ModelReplicator modelReplicator = new ModelReplicator(context, modelStore, peerLoop, uploadTracker);
        ModelFileMonitor modelFiles = new ModelFileMonitor(context, replica, modelReplicator, modelCopies);
        NodeService service = new NodeService(context, replica, gateRunner, tracker, nodes, partitions, modelFiles);
        replica.getReverter().setListener(service::sendOrder);
        // The view is published first, so that nothing else delays a committed rollback.
        replica.addListener(service::onState);
        replica.addListener(gateRunner::onState);
        replica.addListener(new GrantBoundReducer(replica)::onState);
        replica.addListener(modelReplicator::onState);
        TokenCache tokenCache = new TokenCache(environment, replica);
        replica.addListener(tokenCache::onState);
        replica.addListener(new DecisionLogger()::onState);
        replica.start(new RaftHost(
                environment,
                Port.CONTROLLER_RAFT,
                environment.createEventLoop("raft-inbound"),
                context.clusterId(),
                context.nodeName(),
                context.directory(),
                Replica.openLogDirectory(environment.getDisk())));
        gateRunner.start();
        new FreezeDriver(environment, replica).start();
        FeatureLevelRaiser.start(replica, service, nodes);
        TrustChainRestorer.start(context, replica);
        ReplicaReplacer.start(replica, service, partitions);
        LeadershipTransfer.start(replica, tracker, nodes);
        ObservedGeneration.start(environment, replica, service);
        new LeaderAnnouncer(context, replica, service, nodes).start();
        modelFiles.start(peerLoop);
        uploadTracker.start();
        new PrefetchDriver(environment, replica).start();
        new PinDriver(environment, replica).start();
        service.listen(
                environment.getNetwork(),
                IntStream.range(0, CONNECTION_LOOP_COUNT)
                        .mapToObj(index -> environment.createEventLoop("controller-service-" + index))
                        .toList());
        Supplier<LocalObservation> observer = () -> LocalObservation.capture(context, replica, service, tracker);
        ControllerMetrics.start(context, registry, replicaLoop, observer, replica::hasCaughtUp);

        RequestExecutor requests = new RequestExecutor(environment, replica);

        new RolloutAdopter(replica, partitions, requests.getBulkWorker()).start();
        RankingRecorder.start(requests, partitions);
        UploadWriter uploadWriter = new UploadWriter(context, modelStore, modelReplicator, uploadTracker);
        UploadService uploads = new UploadService(context, requests, uploadWriter, uploadTracker, modelCopies, tracker);
        RolloutService rollouts = new RolloutService(
                requests,
                gateRunner,
                partitions,
                tracker,
                observer,
                options.maxHeapBytes(),
                new TransferEstimator(modelStore));
        rollouts.start();
        return new Controller(
                replica,
                modelFiles,
                gateRunner,
                new ApiServices(
                        new FleetService(requests, options.maxHeapBytes()),
                        new ModelService(requests, uploads, tracker),
                        uploads,
                        new DownloadService(requests, partitions),
                        rollouts,
                        new ReportService(requests, partitions, observer, options.maxHeapBytes()),
                        new MetricService(requests, partitions),
                        new RobotService(requests, partitions, tracker),
                        new HoldService(requests),
                        new PinService(requests),
                        new ClusterService(
                                context,
                                requests,
                                observer,
                                nodes,
                                partitions,
                                modelCopies,
                                modelStore,
                                new SiteNodeService(requests, gateRunner)),
                        new AccessService(requests, tokenCache),
                        new EnrollmentService(requests, partitions, context.trust()),
                        new PolicyService(requests, context::trustRoots),
                        new TrustService(context, requests, nodes, partitions),
                        new WebhookService(requests)));
    }

    /** See {@link GateRunner#readCounts}. */
    public <T> CompletableFuture<T> readCounts(Function<ComponentCounts, T> reader) {
        return gateRunner.readCounts(reader);
    }

    public ControllerApi getApi() {
        return api;
    }

    /** Returns whether the replica has copied the log and the model files, has a leader, votes, and can write. Thread-safe. */
    public boolean isReady() {
        return modelFiles.hasCaughtUp()
                && hasLeader()
                && replica.getLogStatus().participation() == LogStatus.Participation.ACTIVE
                && replica.getLogStatus().storageProblem().isEmpty();
    }

    /** Returns whether the replica has a state from which it can issue revert orders. Thread-safe. */
    public boolean canRevert() {
        return replica.getState().hasStamp() && !replica.hasRunningSuccessor();
    }

    /** Thread-safe. */
    public boolean hasLeader() {
        return replica.getLogStatus().leaderName().isPresent();
    }

    private static ControllerState replayLog(Disk nodeDisk) throws IOException {
        DecisionStateMachine stateMachine = new DecisionStateMachine(new DecisionStateMachine.Listener() {});
        GroupAdmin.replayGroup(Replica.openLogDirectory(nodeDisk), Replica.GROUP_NAME, stateMachine);
        return stateMachine.getState();
    }

    private static void startGeneration(
            Disk nodeDisk, String nodeName, ControllerState backup, SurvivingState survivor, Instant time)
            throws IOException {
        ControllerState state = survivor.updateBackup(backup, nodeName);
        List<String> controllerNames = listControllers(state);
        if (!controllerNames.contains(nodeName)) {
            throw new IllegalArgumentException(
                    "node " + nodeName + " is not one of the controllers " + controllerNames);
        }
        long previousGeneration = Math.max(
                Math.max(state.getStamp().getGeneration(), ObservedGeneration.readGeneration(nodeDisk)),
                GroupAdmin.readGeneration(Replica.openLogDirectory(nodeDisk), Replica.GROUP_NAME));
        long generation = GroupAdmin.selectGeneration(
                Generations.getMinimumGeneration(previousGeneration, time), nodeName, controllerNames);
        formatGroup(
                nodeDisk,
                nodeName,
                List.of(nodeName),
                survivor.recoverRevocations(Generations.createRecoveredState(state, time, generation), time));
    }

    private static void formatGroup(Disk nodeDisk, String nodeName, List<String> voterNames, ControllerState state)
            throws IOException {
        GroupAdmin.formatGroup(
                Replica.openLogDirectory(nodeDisk),
                Replica.GROUP_NAME,
                nodeName,
                voterNames,
                state.getStamp().getGeneration(),
                output -> StateCodec.writeState(state, output));
    }

    private static List<String> listControllers(ControllerState state) {
        return state.getTopology().getNodesList().stream()
                .filter(Topology.Node::getController)
                .map(Topology.Node::getName)
                .toList();
    }
}
