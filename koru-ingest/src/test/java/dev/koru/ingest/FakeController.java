package dev.koru.ingest;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.count.FleetCounts;
import dev.koru.count.proto.CountUpdate;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.Services;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.ControllerHeartbeat;
import dev.koru.protocol.wire.ControllerRequest;
import dev.koru.protocol.wire.ControllerResponse;
import dev.koru.protocol.wire.DesiredState;
import dev.koru.protocol.wire.ModelManifest;
import dev.koru.protocol.wire.ObservedModels;
import dev.koru.protocol.wire.PartitionUpdate;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.ViewUpdate;
import dev.koru.runtime.Connection;
import dev.koru.runtime.ConnectionListener;
import dev.koru.runtime.Environment;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Publishes views and records partition updates, like a controller leader. */
final class FakeController {
    final ViewUpdate.Builder view = ViewUpdate.newBuilder()
            .setStamp(Stamp.newBuilder().setGeneration(1))
            .setSettings(ClusterSettings.newBuilder().setFeatureLevel(FeatureLevels.MAX_SUPPORTED))
            .setFleet(TestFleet.createFleet());
    boolean omitsRecentMoves;
    FleetCounts counts = new FleetCounts();
    PartitionUpdate lastUpdate = PartitionUpdate.getDefaultInstance();
    ObservedModels observedModels = ObservedModels.getDefaultInstance();

    private final List<Connection<ControllerResponse>> subscribers = new ArrayList<>();

    FakeController(Environment environment) {
        DesiredState control = DesiredState.newBuilder()
                .setKnownGood(ModelManifest.newBuilder().setDigest(TestFleet.KNOWN_GOOD_DIGEST))
                .build();
        view.getAssignmentsBuilder()
                .addStates(control)
                .addStates(control.toBuilder()
                        .setCandidate(ModelManifest.newBuilder().setDigest(TestFleet.CANDIDATE_DIGEST)));
        IntStream.range(0, TestFleet.COHORT_COUNT)
                .forEach(
                        id -> view.getAssignmentsBuilder().addCohortStateIndexes(TestFleet.isCanaryCohort(id) ? 1 : 0));
        environment
                .getNetwork()
                .listen(Services.CONTROLLER, List.of(environment.createEventLoop("controller")), Subscriber::new);
    }

    void publishView() {
        view.getStampBuilder().setIndex(view.getStamp().getIndex() + 1);
        subscribers.forEach(this::sendView);
    }

    /** Forgets the counts and closes the connections. */
    void restart() {
        counts = new FleetCounts();
        subscribers.forEach(Connection::close);
    }

    private void applyCounts(ByteString encoded) {
        try {
            CountUpdate update = CountUpdate.parseFrom(encoded);
            counts.applyUpdate(0, update, update.getTimeMillis());
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void sendView(Connection<ControllerResponse> connection) {
        connection.send(ControllerResponse.newBuilder()
                .setViewUpdate(omitsRecentMoves ? view.clone().clearRecentMoves() : view)
                .build());
    }

    private final class Subscriber implements ConnectionListener<ControllerRequest> {
        private final Connection<ControllerResponse> connection;

        Subscriber(Connection<ControllerResponse> connection) {
            this.connection = connection;
        }

        @Override
        public void onOpen() {
            subscribers.add(connection);
            sendView(connection);
        }

        @Override
        public void onMessage(ControllerRequest request) {
            if (request.hasHeartbeat()) {
                connection.send(ControllerResponse.newBuilder()
                        .setHeartbeat(ControllerHeartbeat.newBuilder().setLeader(true))
                        .build());
            } else if (request.hasPartitionUpdate()) {
                lastUpdate = request.getPartitionUpdate();
                applyCounts(lastUpdate.getCounts());
                observedModels = lastUpdate.hasObservedModels() ? lastUpdate.getObservedModels() : observedModels;
            }
        }

        @Override
        public void onClose(String reason) {
            subscribers.remove(connection);
        }
    }
}
