package dev.koru.benchmark.ingest;

import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.ClusterSettings;
import com.google.protobuf.ByteString;
import dev.koru.controller.state.PartitionPlacement;
import dev.koru.protocol.Services;
import dev.koru.cluster.NodeContext;
import dev.koru.cluster.NodeDirectory;
import dev.koru.cluster.PartitionClient;
import dev.koru.protocol.report.ReportCodec;
import dev.koru.protocol.report.SummaryBatchWriter;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import dev.koru.security.ClusterAuthority;
import dev.koru.security.Credentials;
import dev.koru.netty.FreePorts;
import dev.koru.netty.SystemEnvironment;
import dev.koru.protocol.wire.Assignments;
import dev.koru.protocol.wire.Batch;
import dev.koru.protocol.wire.ControllerHeartbeat;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportCounts;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.Summary;
import dev.koru.protocol.wire.Topology;
import dev.koru.protocol.wire.TotalsQuery;
import dev.koru.protocol.wire.ViewUpdate;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three ingest processes with TLS and fsync. This process plays the gateways, and a controller with a fixed view. */
final class KoruSystem implements IngestSystem {
    private static final String DRIVER_NAME = "driver";
    private static final int REPLICA_COUNT = 3;

    /** As in a gateway, further batches wait at the sender. Their wait counts as latency. */
    private static final int MAX_BATCHES_IN_FLIGHT = 8;

    private record Lane(PartitionClient client, Deque<CompletableFuture<?>> recentResponses) {
        Lane(PartitionClient client) {
            this(client, new ArrayDeque<>(Collections.nCopies(MAX_BATCHES_IN_FLIGHT, CompletableFuture.allOf())));
        }
    }

    private record Lanes(Lane summaries, Lane reports) {}

    private final boolean sendsSummaries;
    private final SystemEnvironment environment;
    private final EventLoop eventLoop;
    private final Lanes[][] lanesByPartition;

    KoruSystem(ServerProcesses processes, Workload workload, boolean sendsSummaries) throws IOException {
        this.sendsSummaries = sendsSummaries;
        Topology topology = createTopology(workload.getPartitionCount());
        ClusterAuthority authority = ClusterAuthority.create();
        Files.write(processes.getDirectory().resolve(KoruNodeProcess.TOPOLOGY_FILE_NAME), topology.toByteArray());
        for (String name : new NodeDirectory(topology).getNodeNames(Topology.Node::getIngest)) {
            Path directory = Files.createDirectory(processes.getDirectory().resolve(name));
            authority
                    .issueNodeCredentials(name, SystemEnvironment.LOOPBACK_HOST)
                    .save(directory);
            processes.startProcess(name, KoruNodeProcess.class.getName(), directory.toString());
        }
        Credentials credentials = authority.issueNodeCredentials(DRIVER_NAME, SystemEnvironment.LOOPBACK_HOST);
        environment = KoruNodeProcess.createEnvironment(processes.getDirectory(), credentials, topology);
        eventLoop = environment.createEventLoop(DRIVER_NAME);
        ViewUpdate view = ViewUpdate.newBuilder()
                .setStamp(Stamp.newBuilder().setGeneration(1))
                .setTopology(topology)
                .setFleet(workload.getFleet()).setSettings(ClusterSettings.newBuilder().setFeatureLevel(FeatureLevels.MAX_SUPPORTED).addAllMetrics(workload.listMetrics()))
                .setAssignments(Assignments.newBuilder()
                        .addStates(DesiredState.getDefaultInstance())
                        .addAllCohortStateIndexes(
                                Collections.nCopies(workload.getFleet().getCohortsCount(), 0)))
                .build();
        environment
                .getNetwork()
                .listen(Services.CONTROLLER, List.of(eventLoop), connection -> new FixedViewSession(connection, view));
        NodeContext context = KoruNodeProcess.createContext(environment, credentials, topology);
        lanesByPartition = IntStream.range(0, workload.getPartitionCount())
                .mapToObj(partition -> Stream.generate(() -> new Lanes(
                                new Lane(new PartitionClient(context, eventLoop, partition)),
                                new Lane(new PartitionClient(context, eventLoop, partition))))
                        .limit(workload.getGatewayCount())
                        .toArray(Lanes[]::new))
                .toArray(Lanes[][]::new);
        for (Lanes[] lanes : lanesByPartition) {
            sendRequest(lanes[0].reports(), IngestRequest.newBuilder().setMinStamp(view.getStamp()))
                    .orTimeout(2, TimeUnit.MINUTES)
                    .join();
        }
    }

    @Override
    public Acknowledgements sendBatch(Workload.GatewayBatch batch) {
        Lanes lanes = lanesByPartition[batch.partition()][batch.gateway()];
        IngestRequest.Builder reportRequest =
                IngestRequest.newBuilder().setReportBatch(wrapBatch(Workload.encodeFrames(batch.frames())));
        Optional<IngestRequest.Builder> summaryRequest = sendsSummaries
                ? Optional.of(IngestRequest.newBuilder().setSummaryBatch(wrapBatch(summarizeBatch(batch))))
                : Optional.empty();
        Optional<CompletableFuture<IngestResponse>> summaries =
                summaryRequest.map(request -> sendRequest(lanes.summaries(), request));
        CompletableFuture<IngestResponse> reports = sendRequest(lanes.reports(), reportRequest);
        return new Acknowledgements(summaries.orElse(reports), reports);
    }

    @Override
    public Workload.Totals readTotals() {
        List<ReportCounts> counts = Arrays.stream(lanesByPartition)
                .map(lanes -> sendRequest(
                                lanes[0].reports(),
                                IngestRequest.newBuilder().setTotalsQuery(TotalsQuery.getDefaultInstance()))
                        .join()
                        .getTotals()
                        .getCounts())
                .toList();
        return new Workload.Totals(
                counts.stream().mapToLong(ReportCounts::getReportCount).sum(),
                counts.stream().mapToLong(ReportCounts::getPickAttemptCount).sum());
    }

    @Override
    public void close() {
        environment.close();
    }

    private CompletableFuture<IngestResponse> sendRequest(Lane lane, IngestRequest.Builder request) {
        CompletableFuture<IngestResponse> response = lane.recentResponses()
                .removeFirst()
                .thenComposeAsync(earlier -> lane.client().send(() -> request), eventLoop);
        lane.recentResponses().add(response);
        return response;
    }

    private static Batch wrapBatch(ByteString body) {
        return Batch.newBuilder().setGeneration(1).setBody(body).build();
    }

    private static ByteString summarizeBatch(Workload.GatewayBatch batch) {
        SummaryBatchWriter summaries = new SummaryBatchWriter(batch.gateway());
        for (Workload.Frame frame : batch.frames()) {
            summaries.addFrame(
                    frame.robotId(),
                    frame.block().getBootId(),
                    frame.waitMillis(),
                    frame.summaryFrame());
        }
        return summaries.finishBatch();
    }

    private static Topology createTopology(int partitionCount) {
        List<Topology.Node> nodes = new ArrayList<>();
        for (int basePort : FreePorts.findBasePorts(REPLICA_COUNT + 1)) {
            boolean isDriver = nodes.isEmpty();
            nodes.add(Topology.Node.newBuilder()
                    .setName(isDriver ? DRIVER_NAME : "node-" + nodes.size())
                    .setHost(SystemEnvironment.LOOPBACK_HOST)
                    .setBasePort(basePort)
                    .setController(isDriver)
                    .setIngest(!isDriver)
                    .build());
        }
        return PartitionPlacement.createTopology(nodes, partitionCount);
    }

    private record FixedViewSession(Connection<ControllerResponse> connection, ViewUpdate view)
            implements ConnectionListener<ControllerRequest> {
        @Override
        public void onOpen() {
            connection.send(ControllerResponse.newBuilder().setViewUpdate(view).build());
        }

        @Override
        public void onMessage(ControllerRequest request) {
            if (request.hasHeartbeat()) {
                connection.send(ControllerResponse.newBuilder()
                        .setHeartbeat(ControllerHeartbeat.newBuilder().setLeader(true))
                        .build());
            }
        }

        @Override
        public void onClose(String reason) {}
    }
}
