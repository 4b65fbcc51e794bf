package dev.koru.cli.report;

import dev.koru.api.Validation;
import dev.koru.api.report.StoredReport;
import dev.koru.cli.common.ConnectionOptions;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.FileLocations;
import dev.koru.cli.common.OutputOptions;
import dev.koru.controller.api.ReportPager;
import dev.koru.ingest.segment.ArchiveReader;
import dev.koru.protocol.wire.ReportQuery;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Write all matching reports, with their late flags, to a file or an S3 store.")
final class ExportCommand implements Callable<Integer> {
    private static final int PAGE_SIZE = 20_000;
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    @Parameters(
            paramLabel = "FILE",
            description =
                    "File or s3://BUCKET/KEY to create. Its name ends in .parquet, .csv, .jsonl, .csv.gz or .jsonl.gz.")
    String file;

    @Option(
            names = "--archive",
            paramLabel = "DIRECTORY",
            description = "Read this segment archive, or s3://BUCKET/PREFIX, instead of a cluster.")
    @Nullable
    String archiveDirectory;

    @Option(names = "--hourly", description = "Write sums by cohort, model and hour instead of single reports.")
    boolean hourly;

    @Mixin
    ReportFilter filter;

    @Mixin
    ConnectionOptions connection;

    @Mixin
    OutputOptions output;

    private long reportCount;
    private long lateReportCount;
    private long postedIncidentCount;
    private long lastProgressNanos = System.nanoTime();

    record ExportResult(String file, long reportCount, long lateReportCount, long postedIncidentCount) {}

    @Override
    public Integer call() throws IOException {
        ExportFormat format = ExportFormat.fromFileName(file);
        Validation.require(
                !hourly || archiveDirectory == null,
                "--hourly needs the cluster's inventory, so it cannot be used with --archive");
        Validation.require(
                filter.rollout == null || archiveDirectory == null,
                "--rollout needs the cluster's decisions, so it cannot be used with --archive");
        FileLocations.createFile(file, stream -> format.writeFile(stream, content -> writeContent(format, content)));
        output.printResult(
                new ExportResult(file, reportCount, lateReportCount, postedIncidentCount),
                result -> "Exported " + result.reportCount() + " reports (" + result.lateReportCount() + " late)"
                        + (result.postedIncidentCount() == 0
                                ? ""
                                : " and " + result.postedIncidentCount() + " posted incidents")
                        + " to " + result.file());
        return ExitCodes.SUCCESS;
    }

    private void writeContent(ExportFormat format, OutputStream stream) throws IOException {
        if (hourly) {
            format.writeSums(
                    filter.sumReports(
                            connection.connect(), sum -> recordProgress(sum.reportCount(), sum.lateReportCount())),
                    stream);
            return;
        }
        RowWriter<StoredReport> writer = format.openReportWriter(stream);
        if (archiveDirectory != null) {
            ReportQuery query =
                    ReportPager.convertQuery(filter.createQuery(PAGE_SIZE)).build();
            FileLocations.readStore(
                    archiveDirectory,
                    archive -> ArchiveReader.readReports(
                            archive,
                            query,
                            rows -> writePage(ReportPager.convertArchivedReports(rows, query.getComponent()), writer)));
        } else {
            writePages(filter.streamPages(connection.connect(), PAGE_SIZE).iterator(), writer);
        }
        writer.finishFile();
    }

    /** Fetches each page while the previous one is written. */
    private void writePages(Iterator<List<StoredReport>> pages, RowWriter<StoredReport> writer) throws IOException {
        Supplier<Optional<List<StoredReport>>> fetcher =
                () -> pages.hasNext() ? Optional.of(pages.next()) : Optional.empty();
        for (Optional<List<StoredReport>> page = fetcher.get(); page.isPresent(); ) {
            CompletableFuture<Optional<List<StoredReport>>> next = CompletableFuture.supplyAsync(fetcher);
            writePage(page.get(), writer);
            page = next.join();
        }
    }

    private void writePage(List<StoredReport> reports, RowWriter<StoredReport> writer) throws IOException {
        writer.writeRows(reports);
        long postedCount = reports.stream().filter(StoredReport::posted).count();
        postedIncidentCount += postedCount;
        recordProgress(
                reports.size() - postedCount,
                reports.stream().filter(StoredReport::late).count());
    }

    private void recordProgress(long addedCount, long addedLateCount) {
        reportCount += addedCount;
        lateReportCount += addedLateCount;
        if (System.nanoTime() - lastProgressNanos >= PROGRESS_INTERVAL_NANOS) {
            lastProgressNanos = System.nanoTime();
            output.printProgress("Exported " + reportCount + " reports so far");
        }
    }
}
