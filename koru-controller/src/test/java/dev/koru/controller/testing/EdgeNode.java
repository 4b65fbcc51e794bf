package dev.koru.controller.testing;

import com.google.protobuf.ByteString;
import dev.koru.cluster.ClusterView;
import dev.koru.cluster.ControllerClient;
import dev.koru.cluster.NodeContext;
import dev.koru.controller.state.DesiredStates;
import dev.koru.count.CountedCohort;
import dev.koru.count.PartitionCounter;
import dev.koru.count.history.FleetHistory;
import dev.koru.count.proto.CountUpdate;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.ModelDigests;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.ConfirmationRequest;
import dev.koru.protocol.wire.ConfirmationResponse;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.IngestResponse;
import dev.koru.protocol.wire.NodeHeartbeat;
import dev.koru.protocol.wire.ObservedModels;
import dev.koru.protocol.wire.PartitionStatus;
import dev.koru.protocol.wire.PartitionUpdate;
import dev.koru.protocol.wire.RevertOrder;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntToDoubleFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Stands in for the gateways, the only partition and all robots. It uses the real controller client and the real counter,
 * and its robots switch models as soon as the view changes.
 */
public final class EdgeNode implements ControllerClient.Listener {
    private static final double EVENTS_PER_ROBOT_SECOND = 1.0 / 600;

    private final EventLoop eventLoop;
    private final ControllerClient client;
    private final RandomGenerator random;
    private final PartitionCounter counter = new PartitionCounter();
    private final List<ClusterView> views = new ArrayList<>();
    private final List<RevertOrder> orders = new ArrayList<>();
    private final Map<Long, ClusterView> confirmedViews = new HashMap<>();
    private ClusterView view = ClusterView.EMPTY;
    private List<CountedCohort> cohorts = List.of();
    private IntToDoubleFunction takeoverFactors = cohortId -> 1;
    private Function<IngestRequest, IngestResponse.Builder> queryHandler = request -> IngestResponse.newBuilder();
    private ObservedModels observedModels = ObservedModels.getDefaultInstance();
    private List<Integer> unavailablePartitionIds = List.of();
    private boolean publishing = true;
    private int nextSummaryFlags;
    private long referenceClockId;
    private long secondCount;
    private long requestCount;

    EdgeNode(NodeContext context) {
        eventLoop = context.environment().createEventLoop("edge");
        random = context.environment().createRandom();
        client = new ControllerClient(context, eventLoop, this);
        client.start();
        eventLoop.scheduleRepeating(Duration.ofSeconds(1), this::simulateSecond);
        context.environment()
                .getNetwork()
                .listen(Services.INGEST, List.of(eventLoop), connection -> new ConnectionListener<IngestRequest>() {
                    @Override
                    public void onMessage(IngestRequest request) {
                        connection.send(answerRequest(request)
                                .setRequestId(request.getRequestId())
                                .build());
                    }

                    @Override
                    public void onClose(String reason) {}
                });
    }

    public ClusterView getView() {
        return view;
    }

    public List<ClusterView> getReceivedViews() {
        return views;
    }

    public boolean isCanary(int cohortId) {
        return view.getDesiredState(cohortId).hasCandidate();
    }

    public String getDesiredDigest(int cohortId) {
        return DesiredStates.findDesiredDigest(view.getDesiredState(cohortId)).orElse("");
    }

    public List<Integer> listCanaries() {
        return IntStream.range(0, view.fleet().getCohortsCount())
                .filter(this::isCanary)
                .boxed()
                .toList();
    }

    /** Multiplies the takeover rate of each cohort, whichever model it runs. */
    public void setTakeoverFactors(IntToDoubleFunction factors) {
        takeoverFactors = factors;
    }

    public void harmCanaries() {
        setTakeoverFactors(cohortId -> isCanary(cohortId) ? 30 : 1);
    }

    /** Reports one crash in the next summary. */
    public void crashRobot() {
        nextSummaryFlags = PartitionCounter.CRASHED;
    }

    public void setObservedModels(ObservedModels models) {
        observedModels = models;
    }

    /** Reports a crash that a robot of {@code cohortId} had on "v2", {@code ageMillis} ago. */
    public void reportLateCrash(int cohortId, long ageMillis) {
        counter.addStaleEvents(
                cohortId,
                BuiltInMetrics.CRASH,
                1000 * secondCount - ageMillis,
                ModelDigests.toModelId(ControllerCluster.getDigest("v2")),
                1);
    }

    /** Makes the partition look as if its leader had restarted. */
    public void replaceReferenceClock() {
        referenceClockId++;
    }

    public void setPublishing(boolean enabled) {
        publishing = enabled;
    }

    /** Sets the answers to the queries of reports and robots. */
    public void setQueryHandler(Function<IngestRequest, IngestResponse.Builder> handler) {
        queryHandler = handler;
    }

    public void broadcast(ControllerRequest.Builder request) {
        eventLoop.execute(() -> client.broadcast(request.build()));
    }

    public int countUpdateReceivers() {
        return client.listCountReceivers().size();
    }

    public long requestConfirmation() {
        broadcast(ControllerRequest.newBuilder()
                .setConfirmationRequest(ConfirmationRequest.newBuilder().setRequestId(++requestCount)));
        return requestCount;
    }

    /** Returns the view that this node had when the request was first confirmed. */
    public Optional<ClusterView> findConfirmedView(long requestId) {
        return Optional.ofNullable(confirmedViews.get(requestId));
    }

    public List<RevertOrder> getReceivedOrders() {
        return orders;
    }

    @Override
    public NodeHeartbeat createHeartbeat() {
        return NodeHeartbeat.newBuilder()
                .setConnectedRobotCount(view.fleet().getRobotNamesCount())
                .build();
    }

    @Override
    public void onOrder(RevertOrder order) {
        orders.add(order);
    }

    /** Returns those of the latest confirmation. */
    public List<Integer> getUnavailablePartitionIds() {
        return unavailablePartitionIds;
    }

    @Override
    public void onConfirmation(ConfirmationResponse confirmation) {
        confirmedViews.putIfAbsent(confirmation.getRequestId(), view);
        unavailablePartitionIds = confirmation.getUnavailablePartitionIdsList();
    }

    @Override
    public void onView(ClusterView newView) {
        view = newView;
        views.add(view);
        FleetTable fleet = view.fleet();
        Map<Integer, List<Integer>> robotIds = IntStream.range(0, fleet.getRobotNamesCount())
                .boxed()
                .collect(Collectors.groupingBy(fleet::getRobotCohortIds));
        cohorts = IntStream.range(0, fleet.getCohortsCount())
                .mapToObj(id -> new CountedCohort(id, CountedCohort.ANY_MODEL, robotIds.getOrDefault(id, List.of())))
                .toList();
        counter.configure(cohorts, List.of());
        counter.setCriticalMetrics(view.rollouts().getRolloutsList().stream()
                .flatMap(rollout -> rollout.getCriticalMetricsList().stream())
                .toList());
    }

    private IngestResponse.Builder answerRequest(IngestRequest request) {
        IngestResponse.Builder response = IngestResponse.newBuilder();
        return switch (request.getBodyCase()) {
            case BODY_NOT_SET -> response;
            case HISTORY_QUERY ->
                response.setHistory(
                        ByteString.copyFrom(counter.captureHistory().get().toBytes()));
            case HISTORY_IMPORT -> {
                counter.importHistory(
                        FleetHistory.fromBytes(request.getHistoryImport().toByteArray()));
                yield response;
            }
            case PARTITION_STATUS_QUERY ->
                response.setPartitionStatus(PartitionStatus.newBuilder()
                        .setLeaderName(ControllerCluster.EDGE_NAME)
                        .setFullyReplicated(true));
            default -> queryHandler.apply(request);
        };
    }

    private void simulateSecond() {
        long nowMillis = 1000 * ++secondCount;
        counter.advanceTime(nowMillis);
        for (CountedCohort cohort : cohorts) {
            double factor = takeoverFactors.applyAsDouble(cohort.id());
            long modelId = ModelDigests.toModelId(getDesiredDigest(cohort.id()));
            for (int robotId : cohort.robotIds()) {
                counter.addSummary(
                        robotId,
                        modelId,
                        nowMillis,
                        1000,
                        1000,
                        drawEvent(factor),
                        drawEvent(1),
                        drawEvent(1),
                        drawEvent(1),
                        0,
                        nextSummaryFlags);
                nextSummaryFlags = 0;
            }
        }
        counter.advanceWatermark(nowMillis);
        PartitionUpdate.Builder update = PartitionUpdate.newBuilder()
                .setCounts(counter.createUpdate(0).toBuilder()
                        .setReferenceClock(CountUpdate.ReferenceClock.newBuilder()
                                .setId(referenceClockId)
                                .setTimeMillis(eventLoop.getTimeMillis()))
                        .build()
                        .toByteString())
                .setObservedModels(observedModels);
        if (publishing) {
            broadcast(ControllerRequest.newBuilder().setPartitionUpdate(update));
        }
    }

    private int drawEvent(double factor) {
        return random.nextDouble() < factor * EVENTS_PER_ROBOT_SECOND ? 1 : 0;
    }

    static long countExpectedEvents(long workingSeconds) {
        return Math.round(EVENTS_PER_ROBOT_SECOND * (double) workingSeconds);
    }
}
