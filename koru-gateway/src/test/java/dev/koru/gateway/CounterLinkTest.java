package dev.koru.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.Capability;
import dev.koru.protocol.wire.ClusterSettings;
import dev.koru.protocol.wire.CounterReceipt;
import dev.koru.protocol.wire.Hello;
import dev.koru.protocol.wire.IncidentCounter;
import dev.koru.protocol.wire.IngestRequest;
import dev.koru.protocol.wire.MetricDebounce;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RobotCounters;
import dev.koru.protocol.wire.Summary;
import dev.koru.protocol.wire.SummaryBatch;
import dev.koru.protocol.wire.Topology;
import dev.koru.protocol.wire.ViewUpdate;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CounterLinkTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final GatewayFixture.Robot robot =
            fixture.connectAgent("canary", Hello.newBuilder().addCapabilities(Capability.CAPABILITY_ACTIVATIONS));
    private int reportCount;

    @Test
    void changedCounterReachesTheControllerWhileThePartitionIsStopped() {
        raiseFeatureLevel();
        fixture.stoppedPartitionId = 0;

        sendSummary(createCounter(BuiltInMetrics.TAKEOVER, 1));
        sendSummary(createCounter(BuiltInMetrics.TAKEOVER, 1).setAgeMillis(1000));

        assertThat(listRawCounts()).containsExactly(1);
    }

    @Test
    void robotsLatestCounterReplacesThoseThatExceedTheWindow() {
        raiseFeatureLevel();
        Topology.Builder topology = GatewayFixture.TOPOLOGY.toBuilder();
        for (int index = 1; index < CounterLink.CLUSTER_WINDOW_SIZE / 2; index++) {
            topology.addNodesBuilder()
                    .setName("gateway-" + index)
                    .setHost("absent")
                    .setGateway(true);
        }
        fixture.publishUpdate(ViewUpdate.newBuilder().setTopology(topology));
        fixture.runForMillis(100);
        fixture.answersCounters = false;

        for (int count = 1; count <= 9; count++) {
            sendSummary(createCounter(BuiltInMetrics.TAKEOVER, count));
        }
        assertThat(listRawCounts()).containsExactly(1, 2);
        fixture.answerCounterBatches();
        fixture.runForMillis(10);

        assertThat(listRawCounts()).containsExactly(1, 2, 9);
    }

    @Test
    void controllerWithStaleCountsGetsGaugesAndNoFailures() {
        fixture.counterReceipt = CounterReceipt.newBuilder()
                .addDelayedPartitionIds(0)
                .addStalePartitionIds(0)
                .build();
        raiseFeatureLevel();

        sendSummary(createCounter(BuiltInMetrics.PICK_FAILURE, 4));
        fixture.runForMillis(1000);

        assertThat(listRawCounts()).isEmpty();
        assertThat(fixture.counterBatches.stream().flatMap(batch -> batch.getGaugesList().stream()))
                .anyMatch(gauges -> gauges.getWorkingCountsList().equals(List.of(1)));
    }

    @Test
    void robotGetsItsCohortsDebounceTimeOnce() {
        raiseFeatureLevel();
        sendSummary();
        fixture.counterReceipt = CounterReceipt.newBuilder()
                .addDebounces(CounterReceipt.CohortDebounce.newBuilder().setDebounceMillis(4000))
                .build();
        fixture.runForMillis(500);
        sendSummary();
        sendSummary();

        assertThat(robot.getAcknowledgements().stream()
                        .flatMap(acknowledgement -> acknowledgement.getDebouncesList().stream())
                        .filter(debounce -> debounce.getMetricId() == BuiltInMetrics.TAKEOVER)
                        .map(MetricDebounce::getDebounceMillis))
                .containsExactly(30_000, 4000);
    }

    @Test
    void partitionGetsOnlyTheCountsThatItCannotDerive() throws InvalidProtocolBufferException {
        raiseFeatureLevel();
        sendSummary();
        sendSummary();
        sendSummary(createCounter(BuiltInMetrics.TAKEOVER, 1));
        reportCount += 5;
        sendSummary();
        fixture.runForMillis(200);

        assertThat(listSummaryBatches().stream()
                        .flatMap(batch -> batch.getCountedRowsList().stream())
                        .map(row -> row.getCounts().getReportCount()))
                .containsExactly(1L, 3L, 9L);
    }

    @Test
    void noServerGetsANewFieldBelowFeatureLevelSeven() throws InvalidProtocolBufferException {
        sendSummary(createCounter(BuiltInMetrics.TAKEOVER, 1));
        fixture.runForMillis(500);

        assertThat(fixture.counterBatches).isEmpty();
        assertThat(robot.getAcknowledgements()).isNotEmpty().noneMatch(Acknowledgement::getReadsActivationCounts);
        assertThat(listSummaryBatches())
                .anyMatch(batch -> batch.getColumns().getRowCount() == 1)
                .allMatch(batch -> batch.getCountedRowsCount() == 0 && batch.getAttributionsCount() == 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, Integer.MAX_VALUE})
    void invalidCounterClosesTheConnection(int rawCount) {
        raiseFeatureLevel();
        sendSummary(createCounter(BuiltInMetrics.TAKEOVER, rawCount));

        assertThat(robot.connection.isOpen()).isFalse();
        assertThat(listRawCounts()).isEmpty();
    }

    private void raiseFeatureLevel() {
        fixture.publishUpdate(ViewUpdate.newBuilder()
                .setSettings(ClusterSettings.newBuilder().setFeatureLevel(FeatureLevels.SEVENTH)));
        fixture.runForMillis(600);
    }

    private static IncidentCounter.Builder createCounter(int metricId, int rawCount) {
        return IncidentCounter.newBuilder().setMetricId(metricId).setRawCount(rawCount);
    }

    private void sendSummary(IncidentCounter.Builder... counters) {
        reportCount++;
        Summary.Builder summary = Summary.newBuilder()
                .setSequence(reportCount)
                .setFirstReportSequence(reportCount)
                .setReportCount(1)
                .setIntervalMillis(1000)
                .setWorkingMillis(1000);
        summary.getAttributionBuilder().setCandidateRolloutId(GatewayFixture.ROLLOUT_ID);
        summary.getActivationCountsBuilder().setFirstReportSequence(1).setReportCount(reportCount);
        List.of(counters).forEach(summary.getActivationCountsBuilder()::addCounters);
        robot.sendFrame(ReportFrame.newBuilder()
                .setLeaseNonce(reportCount)
                .setAcknowledgementRequested(true)
                .addSummaries(summary));
        fixture.runForMillis(30);
    }

    private List<Integer> listRawCounts() {
        return fixture.counterBatches.stream()
                .flatMap(batch -> batch.getCountersList().stream())
                .map(RobotCounters::getCounts)
                .flatMap(counts -> counts.getCountersList().stream())
                .map(IncidentCounter::getRawCount)
                .toList();
    }

    private List<SummaryBatch> listSummaryBatches() throws InvalidProtocolBufferException {
        List<SummaryBatch> batches = new ArrayList<>();
        for (IngestRequest request : fixture.ingestRequests) {
            batches.add(SummaryBatch.parseFrom(request.getSummaryBatch().getBody()));
        }
        return batches;
    }
}
