package dev.koru.ingest.segment;

import static org.assertj.core.api.Assertions.assertThat;

import dev.koru.ingest.proto.SegmentRows;
import dev.koru.ingest.proto.UnwrittenSegment;
import dev.koru.protocol.wire.ReportQuery;
import dev.koru.protocol.wire.StoredReport;
import dev.koru.runtime.Disk;
import dev.koru.runtime.Environment;
import dev.koru.runtime.LocalDisk;
import dev.koru.runtime.ObjectStore;
import dev.koru.testkit.SimulatedDisk;
import dev.koru.testkit.SimulatedMachine;
import dev.koru.testkit.Simulation;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SegmentStoreTest {
    private static final SegmentRows ROWS = SegmentEncoderTest.createJitteredRows(3, 200);

    private final Simulation simulation = new Simulation(6);
    private final SimulatedMachine machine = simulation.addMachine("a");
    private final Environment environment = machine.start();
    private final BlockingWorker worker =
            new BlockingWorker(environment.createWorker("disk"), environment.createEventLoop("partition"));
    private final SegmentFiles files = new SegmentFiles(environment.getDisk(), "partition-0");
    private CompletableFuture<Optional<byte[]>> peerCopy = CompletableFuture.completedFuture(Optional.empty());
    private final SegmentStore store = new SegmentStore(files, worker, 0, id -> peerCopy);
    private final SimulatedDisk archiveDisk = new SimulatedDisk(simulation.getRandom());
    private final SegmentArchive archive =
            new SegmentArchive(new DiskObjectStore(() -> archiveDisk.getRoot(), "a"), "partition-0");

    @Test
    void storesPeerCopyInsteadOfEncoding() throws IOException {
        byte[] content = SegmentEncoder.encodeSegment(SegmentEncoderTest.createJitteredRows(2, 100));
        peerCopy = CompletableFuture.completedFuture(Optional.of(content));
        SegmentId id = sealSegment(0);
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(files.readSegment(id)).isEqualTo(content);
    }

    @Test
    void encodesSegmentIfPeerCopyIsCorrupt() throws IOException {
        peerCopy = CompletableFuture.completedFuture(Optional.of(new byte[100]));
        SegmentId id = sealSegment(0);
        runSeconds(2, () -> store.runMaintenance(expired -> expired));

        assertThat(files.readSegment(id)).isEqualTo(SegmentEncoder.encodeSegment(ROWS));
        assertThat(store.getStorageProblem()).isEmpty();
    }

    @Test
    void discardsPeerCopyThatArrivesAfterDeletion() throws IOException {
        peerCopy = new CompletableFuture<>();
        sealSegment(0);
        simulation.awaitResult(store.deleteAll(), Duration.ofSeconds(1));
        peerCopy.complete(Optional.of(SegmentEncoder.encodeSegment(ROWS)));
        simulation.runFor(Duration.ofSeconds(1));

        assertThat(environment.getDisk().exists("partition-0")).isFalse();
    }

    @Test
    void snapshotMakesPendingSegmentsDurable() throws IOException {
        peerCopy = new CompletableFuture<>();
        SegmentId id = sealSegment(0);

        assertThat(store.capturePendingWrites().call()).isEmpty();
        machine.losePower();

        assertThat(new SegmentFiles(machine.getDisk().getRoot(), "partition-0").readSegment(id))
                .isEqualTo(SegmentEncoder.encodeSegment(ROWS));
    }

    @Test
    void keepsSegmentInMemoryUntilTheDiskAcceptsIt() throws IOException {
        machine.getDisk().setFreeBytes(0);
        SegmentId id = sealSegment(0);
        runSeconds(2, () -> store.runMaintenance(expired -> expired));
        assertThat(store.getStorageProblem()).contains("cannot be written");
        assertThat(store.capturePendingWrites().call())
                .extracting(UnwrittenSegment::getRows)
                .containsExactly(ROWS);
        assertThat(simulation.awaitResult(store.readSegment(id), Duration.ofSeconds(1)))
                .isPresent();

        machine.getDisk().setFreeBytes(1 << 20);
        runSeconds(2, () -> store.runMaintenance(expired -> expired));

        assertThat(store.getStorageProblem()).isEmpty();
        assertThat(listLocalSegments()).containsExactly(id);
    }

    @Test
    void deletesExpiredSegmentsOnlyAfterArchivingThem() throws IOException {
        Runnable maintenance = createArchivingMaintenance();
        SegmentId expired = sealSegment(0);
        SegmentId retained = sealSegment(1);
        store.setCatalog(
                store.getCatalog().withoutPeriodsBefore(Duration.ofMinutes(119).toMillis()));

        archiveDisk.setFreeBytes(0);
        runSeconds(40, maintenance);
        assertThat(listLocalSegments()).containsExactly(expired, retained);

        archiveDisk.setFreeBytes(1 << 20);
        runSeconds(40, maintenance);
        assertThat(listLocalSegments()).containsExactly(retained);
        assertThat(archive.listAllSegments()).containsExactly(expired, retained);
        assertThat(archive.readSegment(expired)).isEqualTo(SegmentEncoder.encodeSegment(ROWS));
    }

    @Test
    void coverageFollowsListingCorruptionRepairAndExpiry() throws IOException {
        List<SegmentId> ids = Stream.of(0, 0, 1, 1, 1, 2).map(this::sealSegment).toList();
        simulation.runFor(Duration.ofSeconds(1));
        byte[] content = files.readSegment(ids.get(3));
        SegmentStore restarted = new SegmentStore(files, worker, 0, id -> peerCopy);
        restarted.setCatalog(store.getCatalog());
        assertThat(restarted.getCoverage(1).missingSegments()).isEqualTo(ids);

        runSeconds(1, () -> restarted.runMaintenance(expired -> expired));
        assertThat(restarted.getCoverage(1).storedNumbers().toBounds()).containsExactly(0L, 5L);

        environment
                .getDisk()
                .openDirectory("partition-0")
                .openDirectory(ids.get(3).directoryName())
                .replaceFile(ids.get(3).getFileName(), new byte[1]);
        simulation.awaitResult(restarted.readSegment(ids.get(3)), Duration.ofSeconds(1));
        assertThat(restarted.getCoverage(1).missingSegments()).containsExactly(ids.get(3));
        assertThat(restarted.getCoverage(1).storedNumbers().toBounds()).containsExactly(0L, 2L, 4L, 5L);
        assertThat(restarted.getCoverage(1).storedBytes()).isEqualTo(5L * content.length);

        simulation.awaitResult(restarted.storeCopy(ids.get(3), content), Duration.ofSeconds(1));
        restarted.setCatalog(
                store.getCatalog().withoutPeriodsBefore(Duration.ofHours(1).toMillis()));
        runSeconds(1, () -> restarted.runMaintenance(expired -> expired));
        assertThat(restarted.getCoverage(1).storedNumbers().toBounds()).containsExactly(2L, 5L);
        assertThat(restarted.getCoverage(1).storedBytes()).isEqualTo(4L * content.length);
    }

    @Test
    void keepsUnreadableSegmentUntilItIsArchived() throws IOException {
        Runnable maintenance = createArchivingMaintenance();
        List<SegmentId> ids = Stream.of(0, 0, 1).map(this::sealSegment).toList();
        runSeconds(2, () -> store.runMaintenance(expired -> Set.of()));
        store.setCatalog(
                store.getCatalog().withoutPeriodsBefore(Duration.ofHours(1).toMillis()));
        Disk directory = environment
                .getDisk()
                .openDirectory("partition-0")
                .openDirectory(ids.get(1).directoryName());

        directory.rename(ids.get(1).getFileName(), "unreadable");
        directory.replaceFile(ids.get(1).getFileName(), new byte[1]);
        runSeconds(40, maintenance);
        assertThat(listLocalSegments()).containsExactly(ids.get(1), ids.get(2));
        directory.rename("unreadable", ids.get(1).getFileName());
        assertThat(archive.listAllSegments()).containsExactly(ids.get(0), ids.get(2));
        runSeconds(40, maintenance);

        assertThat(archive.listAllSegments()).isEqualTo(ids);
        assertThat(listLocalSegments()).containsExactly(ids.get(2));
    }

    @Test
    void listsTheOtherFilesIfOneCannotBeOpened(@TempDir Path directory) throws IOException {
        List<SegmentId> ids = Stream.of(0, 0).map(this::sealSegment).toList();
        SegmentFiles localFiles = new SegmentFiles(LocalDisk.open(directory), "partition-0");
        Files.createDirectories(directory.resolve("partition-0/" + ids.get(0)));
        localFiles.writeSegment(ids.get(1), SegmentEncoder.encodeSegment(ROWS));
        SegmentStore restarted = new SegmentStore(localFiles, worker, 0, id -> peerCopy);
        restarted.setCatalog(store.getCatalog());

        runSeconds(1, () -> restarted.runMaintenance(expired -> expired));

        assertThat(restarted.isListed()).isTrue();
        assertThat(restarted.getCoverage(1).missingSegments()).containsExactly(ids.get(0));
    }

    @Test
    void copiesASegmentAgainIfTheArchiveHasLostItBeforeItExpires() throws IOException {
        Runnable maintenance = createArchivingMaintenance();
        SegmentId id = sealSegment(0);
        runSeconds(40, maintenance);
        archiveDisk.wipe();

        store.setCatalog(
                store.getCatalog().withoutPeriodsBefore(Duration.ofHours(1).toMillis()));
        runSeconds(40, maintenance);

        assertThat(listLocalSegments()).isEmpty();
        assertThat(archive.listAllSegments()).containsExactly(id);
    }

    @Test
    void repairsADamagedArchivedFileBeforeItsSegmentExpires() throws IOException {
        Runnable maintenance = createArchivingMaintenance();
        SegmentId id = sealSegment(0);
        runSeconds(40, maintenance);
        archiveDisk.corruptFile(path -> true);

        expireFirstHour();
        runSeconds(40, maintenance);

        assertThat(listLocalSegments()).isEmpty();
        assertThat(archive.readSegment(id)).isEqualTo(SegmentEncoder.encodeSegment(ROWS));
    }

    @Test
    void keepsACorruptExpiredFileWhileItsArchivedCopyIsCorruptToo() throws IOException {
        Runnable maintenance = createArchivingMaintenance();
        SegmentId id = sealSegment(0);
        runSeconds(40, maintenance);
        archiveDisk.corruptFile(path -> true);
        machine.getDisk().corruptFile(path -> true);

        expireFirstHour();
        runSeconds(40, maintenance);

        assertThat(listLocalSegments()).containsExactly(id);
    }

    /** A forced recovery commits entries of the survivor that the lost majority may have replaced. */
    @Test
    void archivesASegmentBesideADifferentOneWithTheSameId() throws IOException {
        Runnable maintenance = createArchivingMaintenance();
        SegmentId id = sealSegment(0);
        byte[] otherFile = SegmentEncoder.encodeSegment(SegmentEncoderTest.createJitteredRows(3, 100));
        archive.writeSegment(id, otherFile);
        runSeconds(40, maintenance);

        List<StoredReport> reports = new ArrayList<>();
        ArchiveReader.readReports(
                archive.store(), ReportQuery.newBuilder().setLimit(100).build(), reports::addAll);
        assertThat(reports).hasSize(ROWS.getRowCount());
        assertThat(archive.readSegment(id)).isEqualTo(otherFile);

        expireFirstHour();
        runSeconds(40, maintenance);
        assertThat(listLocalSegments()).isEmpty();
        assertThat(archive.listAllSegments()).hasSize(2);
    }

    @Test
    void doesNotReplaceAnArchivedSegmentThatTheStoreFailsToServe() throws IOException {
        SegmentId id = sealSegment(0);
        byte[] otherFile = SegmentEncoder.encodeSegment(SegmentEncoderTest.createJitteredRows(3, 100));
        archive.writeSegment(id, otherFile);
        ObjectStore failingStore = (ObjectStore) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (proxy, method, arguments) -> {
                    if (method.getName().equals("readRange")) {
                        throw new IOException("503 Slow Down");
                    }
                    return method.invoke(archive.store(), arguments);
                });
        SegmentArchiver archiver = new SegmentArchiver(store, new SegmentArchive(failingStore, "partition-0"), worker);
        expireFirstHour();

        runSeconds(50, () -> {
            store.runMaintenance(archiver::confirmArchived);
            archiver.archiveSegments();
        });

        assertThat(archiver.getProblem()).isEqualTo("503 Slow Down");
        assertThat(archive.readSegment(id)).isEqualTo(otherFile);
        assertThat(listLocalSegments()).containsExactly(id);
    }

    /** A recovery from an empty disk restarts the numbers and the log clock. */
    @Test
    void fileOfAnEarlierGenerationDoesNotBlockTheRetention() throws IOException {
        SegmentId formerId = SegmentCatalog.EMPTY
                .withSegment(ROWS, 0, Duration.ofHours(400).toMillis())
                .findSegment(0)
                .orElseThrow();
        files.writeSegment(formerId, SegmentEncoder.encodeSegment(ROWS));
        List<SegmentId> ids = Stream.of(0, 1, 2).map(this::sealSegment).toList();

        store.setCatalog(
                store.getCatalog().withoutPeriodsBefore(Duration.ofHours(2).toMillis()));
        runSeconds(5, () -> store.runMaintenance(expired -> expired));

        assertThat(listLocalSegments()).containsExactlyInAnyOrder(formerId, ids.get(2));
    }

    @Test
    void reportsAnArchiveThatHangs() {
        Queue<Runnable> blockedTasks = new ArrayDeque<>();
        SegmentArchiver archiver =
                new SegmentArchiver(store, archive, new BlockingWorker(blockedTasks::add, worker.eventLoop()));
        runSeconds(30, archiver::archiveSegments);
        assertThat(archiver.getProblem()).isEmpty();

        runSeconds(40, archiver::archiveSegments);
        assertThat(archiver.getProblem()).contains("has not returned");

        blockedTasks.remove().run();
        simulation.runFor(Duration.ofSeconds(1));
        assertThat(archiver.getProblem()).isEmpty();
    }

    @Test
    void deletesACorruptExpiredFileOnceAPeerHasArchivedItsCopy() throws IOException {
        Runnable maintenance = createArchivingMaintenance();
        SegmentId id = sealSegment(0);
        runSeconds(2, () -> store.runMaintenance(expired -> Set.of()));
        machine.getDisk().corruptFile(path -> true);
        store.setCatalog(
                store.getCatalog().withoutPeriodsBefore(Duration.ofHours(1).toMillis()));
        runSeconds(40, maintenance);
        assertThat(listLocalSegments()).containsExactly(id);

        archive.writeSegment(id, SegmentEncoder.encodeSegment(ROWS));
        runSeconds(40, maintenance);

        assertThat(listLocalSegments()).isEmpty();
    }

    @Test
    void findsAllFilesAgainWithinOneScrubPeriodOfATransientFailure() {
        List<SegmentId> ids =
                Collections.nCopies(33, 0).stream().map(this::sealSegment).toList();
        runSeconds(5, () -> store.runMaintenance(expired -> expired));
        machine.getDisk().setErrorProbability(1);
        ids.forEach(id -> simulation.awaitResult(store.readSegment(id), Duration.ofSeconds(1)));
        assertThat(store.getCoverage(1).missingSegments()).isEqualTo(ids);

        machine.getDisk().setErrorProbability(0);
        runSeconds(12, () -> store.runMaintenance(expired -> expired));

        assertThat(store.getCoverage(1).missingSegments()).isEmpty();
    }

    private List<SegmentId> listLocalSegments() throws IOException {
        return new SegmentArchive(new DiskObjectStore(environment::getDisk, "a"), "partition-0").listAllSegments();
    }

    private void expireFirstHour() {
        store.setCatalog(
                store.getCatalog().withoutPeriodsBefore(Duration.ofHours(1).toMillis()));
    }

    private Runnable createArchivingMaintenance() {
        SegmentArchiver archiver = new SegmentArchiver(store, archive, worker);
        return () -> {
            store.runMaintenance(archiver::confirmArchived);
            archiver.archiveSegments();
        };
    }

    private SegmentId sealSegment(int clockHour) {
        long number = store.getCatalog().nextSegmentNumber();
        store.setCatalog(store.getCatalog()
                .withSegment(ROWS, 1, Duration.ofHours(clockHour).toMillis()));
        SegmentId id = store.getCatalog().findSegment(number).orElseThrow();
        store.addSegment(id, ROWS);
        return id;
    }

    private void runSeconds(int secondCount, Runnable maintenance) {
        for (int second = 0; second < secondCount; second++) {
            maintenance.run();
            simulation.runFor(Duration.ofSeconds(1));
        }
    }
}
