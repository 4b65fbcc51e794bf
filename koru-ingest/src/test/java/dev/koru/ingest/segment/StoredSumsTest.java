package dev.koru.ingest.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.ingest.ExpectedSums;
import dev.koru.ingest.proto.CohortPeriod;
import dev.koru.ingest.proto.PartitionInventory;
import dev.koru.ingest.proto.SegmentRows;
import dev.koru.protocol.wire.FleetTable;
import dev.koru.protocol.wire.ReportQuery;
import dev.koru.protocol.wire.StoredReportPage;
import dev.koru.runtime.Disk;
import dev.koru.runtime.Environment;
import dev.koru.runtime.EventLoop;
import dev.koru.testkit.SimulatedMachine;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link SumsStore} and {@link PageReader} on one replica. The first hour has 40 segments, and the second 35. */
class StoredSumsTest {
    private static final int ROBOT_COUNT = 100;
    private static final int SEGMENT_COUNT = 75;
    private static final int FIRST_HOUR_SEGMENT_COUNT = 40;
    private static final int SPAN_MILLIS = 300_000 * SEGMENT_COUNT;

    private final Simulation simulation = new Simulation(6);
    private final SimulatedMachine machine = simulation.addMachine("a");
    private final Map<String, CohortResolver.Moves> moves = new HashMap<>();
    private SegmentStore store;
    private SumsStore sums;
    private long generation = 1;
    private int pageCount;

    @BeforeEach
    void storeSegments() {
        startReplica(SegmentCatalog.EMPTY);
        for (int number = 0; number < SEGMENT_COUNT; number++) {
            SegmentRows rows = RandomSegments.createRows(number, ROBOT_COUNT, 60).toBuilder()
                    .setIndexed(number % 3 > 0)
                    .build();
            long clockMillis =
                    Duration.ofHours(number / FIRST_HOUR_SEGMENT_COUNT).toMillis();
            store.setCatalog(store.getCatalog().withSegment(rows, 1, clockMillis));
            store.addSegment(store.getCatalog().findSegment(number).orElseThrow(), rows);
        }
        runMaintenance(30);
    }

    @Test
    void storesEveryRangeThatCannotGrow() throws IOException {
        assertThat(listSumsFiles())
                .containsExactly(
                        "0000000000-0000000031-g1.sums",
                        "0000000032-0000000039-g1.sums",
                        "0000000040-0000000071-g1.sums");
    }

    /** The moves are recorded after the sums were stored. With 100 of them, a query prefers the segments. */
    @ParameterizedTest
    @ValueSource(ints = {0, 5, 100})
    void equalTheReportsForAnyFilterAndAnyMoves(int movedRobotCount) {
        SplittableRandom random = new SplittableRandom(movedRobotCount);
        for (int robotId = 0; robotId < ROBOT_COUNT; robotId++) {
            List<CohortPeriod> periods = new ArrayList<>(List.of(createPeriod(robotId, "last", Long.MAX_VALUE)));
            for (int index = 0; index < 40 && robotId < movedRobotCount; index++) {
                periods.add(createPeriod(robotId, "task-" + index % 3, drawTime(random)));
            }
            moves.put("robot-" + robotId, new CohortResolver.Moves(periods, List.of()));
        }
        for (ReportQuery.Builder query : List.of(
                ReportQuery.newBuilder(),
                ReportQuery.newBuilder().setComponent("wrist"),
                ReportQuery.newBuilder().setLate(true),
                ReportQuery.newBuilder().addSiteNames("site-0"),
                ReportQuery.newBuilder().addRobotNames("robot-2"),
                ReportQuery.newBuilder().setModelId(-1),
                ReportQuery.newBuilder().setFromEpochMillis(RandomSegments.START_MILLIS + 1000),
                ReportQuery.newBuilder().setToEpochMillis(RandomSegments.START_MILLIS + SPAN_MILLIS / 2),
                ReportQuery.newBuilder()
                        .addBoundaryEpochMillis(drawTime(random))
                        .addBoundaryEpochMillis(drawTime(random)))) {
            assertThat(readSums(query)).as("%s", query).isNotEmpty().isEqualTo(sumReports(query));
        }
    }

    @Test
    void aRestartedReplicaAnswersWithoutReadingTheSummedSegments() {
        Map<String, Double> expected = sumReports(ReportQuery.newBuilder());
        machine.kill();
        machine.getDisk().breakFiles(path -> path.matches(".*/00000000[0-6].\\.segment"));
        startReplica(store.getCatalog());
        runMaintenance(5);

        assertThat(readSums(ReportQuery.newBuilder())).isEqualTo(expected);
    }

    @Test
    void replacesACorruptFile() throws IOException {
        Map<String, Double> expected = sumReports(ReportQuery.newBuilder());
        machine.getDisk().corruptFile(path -> path.endsWith("31-g1.sums"));

        assertThat(readSums(ReportQuery.newBuilder())).isEqualTo(expected);

        runMaintenance(15);
        machine.getDisk().breakFiles(path -> path.endsWith("0000000005.segment"));
        assertThat(readSums(ReportQuery.newBuilder())).isEqualTo(expected);
    }

    /** After a forced recovery, a segment can have other rows under the same id. */
    @Test
    void ignoresTheSumsOfAnotherGeneration() throws IOException {
        Map<String, Double> former = sumReports(ReportQuery.newBuilder());
        generation = 2;
        store.addSegment(store.getCatalog().findSegment(5).orElseThrow(), RandomSegments.createRows(5, 10, 10));
        simulation.runFor(Duration.ofSeconds(1));
        Map<String, Double> expected = sumReports(ReportQuery.newBuilder());

        assertThat(readSums(ReportQuery.newBuilder())).isEqualTo(expected).isNotEqualTo(former);

        runMaintenance(30);
        assertThat(listSumsFiles()).contains("0000000000-0000000031-g2.sums");
        assertThat(readSums(ReportQuery.newBuilder())).isEqualTo(expected);
    }

    @Test
    void expireWithTheirSegments() throws IOException {
        store.setCatalog(
                store.getCatalog().withoutPeriodsBefore(Duration.ofHours(1).toMillis()));
        assertThat(readSums(ReportQuery.newBuilder())).isEqualTo(sumReports(ReportQuery.newBuilder()));

        runMaintenance(30);

        assertThat(listSumsFiles()).containsExactly("0000000040-0000000071-g1.sums");
    }

    @Test
    void omitTheSegmentsThatFollowTheStartOfAQuery() {
        ReportQuery.Builder query = ReportQuery.newBuilder().setIncludeCohorts(true);
        PageReader.Cursor start = new PageReader.Cursor(generation, 0, 3, 50);

        assertThat(ExpectedSums.flattenSums(
                        readPages(query.clone().setSummed(true), start, () -> 0).getSumsList()))
                .isEqualTo(
                        ExpectedSums.sumReports(readPages(query, start, () -> 0).getReportsList(), List.of()));
    }

    @Test
    void aPageEndsAtItsDeadline() {
        AtomicLong clockMillis = new AtomicLong();

        StoredReportPage pages = readPages(
                ReportQuery.newBuilder().setSummed(true),
                new PageReader.Cursor(generation, 0, 0, SEGMENT_COUNT),
                () -> clockMillis.addAndGet(PageReader.MAX_DURATION_MILLIS));

        // Three files of sums and three segments.
        assertThat(pageCount).isEqualTo(6);
        assertThat(ExpectedSums.flattenSums(pages.getSumsList())).isEqualTo(sumReports(ReportQuery.newBuilder()));
    }

    /** A boundary in every second gives most reports their own sum. The clock is constant, so no deadline ends a page. */
    @Test
    void aPageEndsAtTenThousandSums() {
        ReportQuery.Builder query = ReportQuery.newBuilder();
        for (int offsetMillis = 0; offsetMillis < SPAN_MILLIS; offsetMillis += 1000) {
            query.addBoundaryEpochMillis(RandomSegments.START_MILLIS + offsetMillis);
        }

        StoredReportPage pages = readAll(query.clone().setSummed(true));

        assertThat(pages.getSumsCount()).isBetween(11_000, 19_000);
        assertThat(pageCount).isEqualTo(2);
        assertThat(ExpectedSums.flattenSums(pages.getSumsList())).isEqualTo(sumReports(query));
    }

    private static long drawTime(SplittableRandom random) {
        return RandomSegments.START_MILLIS + random.nextInt(SPAN_MILLIS);
    }

    private static CohortPeriod createPeriod(int robotId, String task, long endMillis) {
        return CohortPeriod.newBuilder()
                .setSiteName("site-" + robotId / 10)
                .setTask(task)
                .setEndEpochMillis(endMillis)
                .build();
    }

    private void startReplica(SegmentCatalog catalog) {
        Environment environment = machine.start();
        EventLoop eventLoop = environment.createEventLoop("partition");
        store = new SegmentStore(
                new SegmentFiles(environment.getDisk(), "partition-0"),
                new BlockingWorker(environment.createWorker("disk"), eventLoop),
                0,
                id -> CompletableFuture.completedFuture(Optional.empty()));
        store.setCatalog(catalog);
        sums = new SumsStore(store, new BlockingWorker(environment.createWorker("sums"), eventLoop), 32);
    }

    private void runMaintenance(int secondCount) {
        for (int second = 0; second < secondCount; second++) {
            store.runMaintenance(expired -> expired);
            sums.runMaintenance(generation);
            simulation.runFor(Duration.ofSeconds(1));
        }
    }

    private List<String> listSumsFiles() throws IOException {
        Disk partition = machine.getDisk().getRoot().openDirectory("partition-0");
        List<String> names = new ArrayList<>();
        for (String directoryName : partition.listNames()) {
            names.addAll(partition.openDirectory(directoryName).listNames());
        }
        return names.stream().filter(name -> name.endsWith(".sums")).sorted().toList();
    }

    private Map<String, Double> readSums(ReportQuery.Builder query) {
        return ExpectedSums.flattenSums(readAll(query.clone().setSummed(true)).getSumsList());
    }

    private Map<String, Double> sumReports(ReportQuery.Builder query) {
        return ExpectedSums.sumReports(
                readAll(query.clone().setIncludeCohorts(true)).getReportsList(), query.getBoundaryEpochMillisList());
    }

    private StoredReportPage readAll(ReportQuery.Builder query) {
        return readPages(query, new PageReader.Cursor(generation, 0, 0, SEGMENT_COUNT), () -> 0);
    }

    private StoredReportPage readPages(ReportQuery.Builder query, PageReader.Cursor start, LongSupplier clockMillis) {
        StoredReportPage.Builder all = StoredReportPage.newBuilder();
        SegmentScanner scanner = new SegmentScanner();
        pageCount = 0;
        for (Optional<PageReader.Cursor> cursor = Optional.of(start); cursor.isPresent(); pageCount++) {
            CohortResolver cohorts =
                    new CohortResolver(PartitionInventory.getDefaultInstance(), FleetTable.getDefaultInstance(), moves);
            PageReader reader =
                    new PageReader(query.setLimit(1000).build(), cursor.get(), store, sums, scanner, cohorts);
            assertThat(reader.readLocalSegments(clockMillis)).isEmpty();
            all.mergeFrom(reader.finishPage().build());
            cursor = reader.findNextCursor();
        }
        return all.build();
    }
}
