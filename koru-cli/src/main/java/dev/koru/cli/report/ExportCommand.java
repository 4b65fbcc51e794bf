package dev.koru.cli.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.koru.api.Validation;
import dev.koru.api.csv.HourlySumCsv;
import dev.koru.api.csv.ReportCsv;
import dev.koru.api.json.Json;
import dev.koru.api.report.HourlySum;
import dev.koru.api.report.StoredReport;
import dev.koru.cli.common.ConnectionOptions;
import dev.koru.cli.common.ExitCodes;
import dev.koru.cli.common.OutputFiles;
import dev.koru.cli.common.OutputOptions;
import dev.koru.controller.api.ReportPager;
import dev.koru.ingest.segment.ArchiveReader;
import dev.koru.runtime.LocalDisk;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "export", description = "Write all matching reports, with their late flags, to a file.")
final class ExportCommand implements Callable<Integer> {
    private static final int PAGE_SIZE = 20_000;
    private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

    @Parameters(
            paramLabel = "FILE",
            description =
                    "File to create: CSV if it ends in .csv, JSON Lines if it ends in .jsonl. Append .gz to compress it.")
    Path file;

    @Option(
            names = "--archive",
            paramLabel = "DIRECTORY",
            description = "Read this segment archive instead of a cluster.")
    @Nullable
    Path archiveDirectory;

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
        Validation.require(
                hasExtension(".csv") || hasExtension(".jsonl"),
                "FILE must end in .csv, .jsonl, .csv.gz or .jsonl.gz, but is " + file);
        Validation.require(
                !hourly || archiveDirectory == null,
                "--hourly needs the cluster's inventory, so it cannot be used with --archive");
        OutputFiles.createFile(file, hasExtension(".gz") ? this::writeCompressed : this::writeContent);
        output.printResult(
                new ExportResult(file.toString(), reportCount, lateReportCount, postedIncidentCount),
                result -> "Exported " + result.reportCount() + " reports (" + result.lateReportCount() + " late)"
                        + (result.postedIncidentCount() == 0
                                ? ""
                                : " and " + result.postedIncidentCount() + " posted incidents")
                        + " to " + result.file());
        return ExitCodes.SUCCESS;
    }

    private boolean hasExtension(String extension) {
        String name = file.toString().toLowerCase(Locale.ROOT);
        return name.endsWith(extension) || name.endsWith(extension + ".gz");
    }

    private void writeCompressed(OutputStream stream) throws IOException {
        GZIPOutputStream compressed = new GZIPOutputStream(stream, 1 << 16);
        writeContent(compressed);
        compressed.finish();
    }

    private void writeContent(OutputStream stream) throws IOException {
        if (hourly) {
            Collection<HourlySum> sums = filter.sumReports(
                    connection.connect(), sum -> recordProgress(sum.reportCount(), sum.lateReportCount()));
            stream.write(hasExtension(".csv") ? HourlySumCsv.format(sums) : encodeJsonLines(sums));
        } else {
            writeReports(stream);
        }
    }

    private void writeReports(OutputStream stream) throws IOException {
        if (hasExtension(".csv")) {
            stream.write(ReportCsv.formatHeader().getBytes(UTF_8));
        }
        if (archiveDirectory != null) {
            Validation.require(Files.isDirectory(archiveDirectory), archiveDirectory + " is not a directory");
            ArchiveReader.readReports(
                    LocalDisk.open(archiveDirectory),
                    ReportPager.convertQuery(filter.createQuery(PAGE_SIZE)).build(),
                    rows -> writePage(ReportPager.convertReports(rows, modelId -> Optional.empty()), stream));
            return;
        }
        for (Iterator<List<StoredReport>> pages =
                        filter.streamPages(connection.connect(), PAGE_SIZE).iterator();
                pages.hasNext(); ) {
            writePage(pages.next(), stream);
        }
    }

    private void writePage(List<StoredReport> reports, OutputStream stream) throws IOException {
        stream.write(hasExtension(".csv") ? ReportCsv.formatRows(reports).getBytes(UTF_8) : encodeJsonLines(reports));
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

    private static byte[] encodeJsonLines(Collection<?> rows) {
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        for (Object row : rows) {
            lines.writeBytes(Json.encode(row));
            lines.write('\n');
        }
        return lines.toByteArray();
    }
}
