package dev.koru.ingest.state;

import static dev.koru.protocol.BuiltInMetrics.CRASH;
import static dev.koru.protocol.BuiltInMetrics.TAKEOVER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.koru.count.ComponentCounts;
import dev.koru.count.ModelCounts;
import dev.koru.count.RobotGauge;
import dev.koru.ingest.ReportRow;
import dev.koru.ingest.SummaryRow;
import dev.koru.ingest.TestFleet;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.ingest.segment.ReportFilter;
import dev.koru.protocol.Components;
import dev.koru.protocol.wire.ActivationCounts;
import dev.koru.protocol.wire.Attribution;
import dev.koru.protocol.wire.ComponentModel;
import dev.koru.protocol.wire.IncidentCounter;
import dev.koru.protocol.wire.IncidentPosting;
import dev.koru.protocol.wire.ObservedModels;
import dev.koru.protocol.wire.ReportQuery;
import dev.koru.protocol.wire.RobotCounters;
import dev.koru.protocol.wire.RobotGauges;
import dev.koru.protocol.wire.RobotStatus;
import dev.koru.protocol.wire.RobotStatusPage;
import dev.koru.protocol.wire.RobotStatusQuery;
import dev.koru.protocol.wire.Stamp;
import dev.koru.protocol.wire.StoredReport;
import dev.koru.protocol.wire.WorstRobots;
import dev.koru.protocol.wire.WorstRobotsQuery;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Robot 0 runs the known-good model of "main", and a model of "grasping". */
class ComponentCountersTest {
    private static final String GRASPING = "grasping";
    private static final long MAIN_ID = TestFleet.KNOWN_GOOD_ID;
    private static final long OLD_ID = 71;
    private static final long NEW_ID = 72;

    private final TestPartition partition = new TestPartition();
    private final ComponentCounts controller = new ComponentCounts();
    private long publishedVersion;

    @BeforeEach
    void addComponent() {
        publishCounts();
        partition.components = List.of(GRASPING);
        partition.configure(1, "pick");
        publishCounts();
    }

    @Test
    void eventCountsOnceForEachComponentByWhicheverTransport() throws IOException {
        ActivationCounts counts = ActivationCounts.newBuilder()
                .setFirstReportSequence(1)
                .setReportCount(3)
                .setWorkingMillis(3000)
                .addCounters(IncidentCounter.newBuilder()
                        .setMetricId(TAKEOVER)
                        .setRawCount(2)
                        .setDebouncedCount(1))
                .build();
        RobotCounters copy = RobotCounters.newBuilder()
                .setBootId(TestFleet.BOOT_ID)
                .setModelId(MAIN_ID)
                .setCounts(counts)
                .addAllComponentModels(createAttribution(NEW_ID).getComponentModelsList())
                .build();
        controller.addCounters(copy, 0, modelId -> true);
        assertTakeovers(2);

        SummaryRow.Builder frame = TestFleet.createSummaryFrame(0, 3, 1);
        frame.getSummariesBuilder(0)
                .setFirstReportSequence(3)
                .setReportCount(1)
                .setAttribution(createAttribution(NEW_ID))
                .setActivationCounts(counts);
        partition.applySummaries(1, frame);
        partition.restartFromSnapshot();
        publishedVersion = 0;
        publishCounts();
        controller.addCounters(copy, 0, modelId -> true);

        assertTakeovers(2);
        assertThat(readModel(GRASPING, NEW_ID).getTotalCount(TAKEOVER)).isEqualTo(2);
        assertThat(readModel(GRASPING, NEW_ID).getWorkingSeconds()).isEqualTo(3);
        assertThat(partition
                        .getRobots()
                        .findWorstRobots(WorstRobotsQuery.newBuilder()
                                .setModelId(NEW_ID)
                                .setMetricId(TAKEOVER)
                                .addCohortIds(0)
                                .setLimit(9)
                                .build())
                        .getRobotsList())
                .extracting(WorstRobots.Robot::getEventCount)
                .containsExactly(2);
    }

    @Test
    void lateReportIsStoredOnceAndCountsForEachComponent() {
        ReportRow.Builder frame = TestFleet.createReportFrame(0, 1, 1);
        frame.getBlockBuilder().setScorable(true).setAgeMillis(30_000).setAttribution(createAttribution(NEW_ID));

        partition.applyReports(frame, frame);
        publishCounts();

        assertTakeovers(1);
        assertThat(partition.getCounts().getReportCount()).isEqualTo(1);
    }

    @Test
    void storedReportsNameTheModelOfEachComponent() throws IOException {
        partition.applyReports(TestFleet.createReportFrame(0, 1, 1));
        long sequence = 1;
        for (long modelId : List.of(OLD_ID, NEW_ID, OLD_ID)) {
            ReportRow.Builder frame = TestFleet.createReportFrame(0, ++sequence, 1);
            frame.getBlockBuilder().setAttribution(createAttribution(modelId));
            partition.applyReports(frame);
            partition.restartFromSnapshot();
        }

        assertThat(partition.readReports(ReportFilter.fromQuery(
                        ReportQuery.newBuilder().setComponent(GRASPING).build())))
                .extracting(StoredReport::getModelId)
                .containsExactly(0L, OLD_ID, NEW_ID, OLD_ID);
    }

    @Test
    void historyOmitsTheEventsOfAnotherComponentsCandidate() throws IOException {
        sendTakeover(1, OLD_ID);
        partition.componentCanaryIds = List.of(0);
        partition.configure(1, "pick");
        sendTakeover(2, NEW_ID);
        partition.componentCanaryIds = List.of();
        partition.configure(1, "pick");
        partition.restartFromSnapshot();
        sendTakeover(3, NEW_ID);
        assertThat(countHistoryTakeovers()).isEqualTo(1);

        sendTakeover(4, OLD_ID);
        assertThat(countHistoryTakeovers()).isEqualTo(2);
    }

    /** The events are 45 s apart, so that the debounce drops none. */
    private void sendTakeover(long sequence, long modelId) {
        partition.clockMillis += 45_000;
        SummaryRow.Builder frame = TestFleet.createSummaryFrame(0, sequence, 1);
        frame.getSummariesBuilder(0).setAttribution(createAttribution(modelId));
        partition.applySummaries(1, frame);
    }

    private long countHistoryTakeovers() {
        return partition
                .stateMachine
                .getQueries()
                .captureHistory()
                .get()
                .getDays(0)
                .get(0)
                .getEventCounts(TAKEOVER);
    }

    @Test
    void switchOfOneComponentMakesAReportAmbiguousOnlyForThatOne() {
        Attribution.Builder attribution = createAttribution(NEW_ID);
        attribution.getComponentModelsBuilder(0).getAttributionBuilder().setAmbiguous(true);
        SummaryRow.Builder frame = TestFleet.createSummaryFrame(0, 1, 1);
        frame.getSummariesBuilder(0).setAttribution(attribution);

        partition.applySummaries(1, frame);
        publishCounts();

        assertThat(readModel(Components.MAIN, MAIN_ID).getRawCount(TAKEOVER)).isEqualTo(1);
        assertThat(readModel(GRASPING, NEW_ID).getTotalCount(TAKEOVER)).isZero();
    }

    @Test
    void crashCountsOnlyForItsComponent() {
        SummaryRow.Builder frame = SummaryRow.newBuilder().setBootId(TestFleet.BOOT_ID);
        frame.addSummariesBuilder()
                .setSequence(1)
                .setCrashed(true)
                .setModelId(NEW_ID)
                .setComponent(GRASPING);

        partition.applySummaries(1, frame);
        publishCounts();

        assertThat(readModel(GRASPING, NEW_ID).getRawCount(CRASH)).isEqualTo(1);
        assertThat(controller.getCounts(Components.MAIN).getCohort(0).getRawCount(CRASH))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void unstoredCrashesCountForTheirComponentIfTheControllerMayJudgeTheModel(boolean mayJudge) {
        RobotGauges crashes = RobotGauges.newBuilder()
                .addCrashes(RobotGauges.Crashes.newBuilder()
                        .setModelId(NEW_ID)
                        .setCount(2)
                        .setRunning(true))
                .build();

        controller.setGatewayGauges(
                "gateway",
                RobotGauges.newBuilder().putComponentGauges(GRASPING, crashes).build(),
                modelId -> mayJudge);
        controller.forEach(counts -> counts.setDelayedPartitions(Set.of(0), cohortId -> false));

        assertThat(readModel(GRASPING, NEW_ID).getRobotCount(RobotGauge.FAILED)).isEqualTo(mayJudge ? 1 : 0);
        assertThat(controller.getCounts(Components.MAIN).getCohort(0).getRawCount(CRASH))
                .isZero();
    }

    @Test
    void postedIncidentCountsForEachComponentsModelOfItsTime() throws IOException {
        sendStatus(0, createStatus(1, OLD_ID, 1));
        partition.clockMillis = 20_000;
        sendStatus(0, createStatus(2, NEW_ID, 1));
        partition.clockMillis = 40_000;
        partition.restartFromSnapshot();
        IncidentPosting.Builder posting = IncidentPosting.newBuilder();
        for (long clockMillis : List.of(10_000L, 30_000L, 35_000L)) {
            posting.addIncidentsBuilder()
                    .setRobotName("robot-0")
                    .setMetricId(TAKEOVER)
                    .setMetricName("takeover")
                    .setKeyHash(clockMillis)
                    .setEpochMillis(1_000_000 + clockMillis);
        }

        partition.applyEntry(PartitionEntry.newBuilder().setIncidentPosting(posting));
        publishedVersion = 0;
        publishCounts();

        assertThat(List.of(
                        readModel(GRASPING, OLD_ID), readModel(GRASPING, NEW_ID), readModel(Components.MAIN, MAIN_ID)))
                .extracting(model -> model.getTotalCount(TAKEOVER))
                .containsExactly(1L, 2L, 3L);
    }

    @Test
    void statusQueryReadsItsComponentAndCountsTheAgentsThatLackIt() {
        sendStatus(0, createStatus(1, OLD_ID, 9));
        sendStatus(1, createStatus(1, OLD_ID, 8));
        sendStatus(2, createStatus(1, NEW_ID, 9));
        sendStatus(3, createStatus(1, OLD_ID, 9).clearComponentStatuses());
        sendStatus(4, createStatus(1, OLD_ID, 9).clearComponentStatuses().clearSupportsComponents());
        RobotStatusQuery.Builder query = RobotStatusQuery.newBuilder()
                .setComponent(GRASPING)
                .addCohortIds(0)
                .setLimit(9);
        query.addUnconfirmedRollbacksBuilder().setModelId(NEW_ID).setStamp(createStamp(9));

        RobotStatusPage page = partition.getRobots().getStatuses(query.build());

        assertThat(page.getRobotsList())
                .extracting(
                        RobotStatusPage.Robot::getRobotId,
                        robot -> robot.getStatus().getRunningModelId())
                .containsExactly(tuple(1, OLD_ID), tuple(2, NEW_ID), tuple(3, 0L));
        assertThat(page.getUnsupportedRobotCount()).isEqualTo(1);
        assertThat(partition
                        .getRobots()
                        .countObservedModels()
                        .getComponentModelsOrThrow(GRASPING)
                        .getCountsList())
                .extracting(ObservedModels.Count::getModelId, ObservedModels.Count::getConnectedRobotCount)
                .containsExactly(tuple(OLD_ID, 2), tuple(NEW_ID, 1), tuple(0L, 1));
    }

    private void assertTakeovers(long expectedCount) {
        assertThat(List.of(readModel(Components.MAIN, MAIN_ID), readModel(GRASPING, NEW_ID)))
                .extracting(model -> model.getRawCount(TAKEOVER))
                .containsOnly(expectedCount);
    }

    private ModelCounts readModel(String component, long modelId) {
        return controller.getCounts(component).getCohort(0).getModel(modelId);
    }

    private void publishCounts() {
        PartitionQueries queries = partition.stateMachine.getQueries();
        controller.applyUpdate(0, 1, queries.createCountUpdate(publishedVersion), partition.clockMillis, 0);
        publishedVersion = queries.getCountVersion();
    }

    private void sendStatus(int robotId, RobotStatus.Builder status) {
        partition.applySummaries(
                1,
                SummaryRow.newBuilder()
                        .setRobotId(robotId)
                        .setBootId(TestFleet.BOOT_ID)
                        .setStatus(status));
    }

    private static RobotStatus.Builder createStatus(long sequence, long graspingModelId, long confirmedIndex) {
        return RobotStatus.newBuilder()
                .setSequence(sequence)
                .setRunningModelId(MAIN_ID)
                .setKnownGoodModelId(MAIN_ID)
                .setConfirmedStamp(createStamp(9))
                .setSupportsComponents(true)
                .putComponentStatuses(
                        GRASPING,
                        RobotStatus.newBuilder()
                                .setRunningModelId(graspingModelId)
                                .setKnownGoodModelId(OLD_ID)
                                .setConfirmedStamp(createStamp(confirmedIndex))
                                .build());
    }

    private static Stamp createStamp(long index) {
        return Stamp.newBuilder().setGeneration(1).setIndex(index).build();
    }

    private static Attribution.Builder createAttribution(long graspingModelId) {
        return Attribution.newBuilder()
                .addComponentModels(
                        ComponentModel.newBuilder().setComponent(GRASPING).setModelId(graspingModelId));
    }
}
