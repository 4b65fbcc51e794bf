package dev.koru.cli.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.koru.api.ApiException;
import dev.koru.api.csv.HourlySumCsv;
import dev.koru.api.csv.ReportCsv;
import dev.koru.api.json.Json;
import dev.koru.api.report.HourlySum;
import dev.koru.api.report.StoredReport;
import dev.koru.runtime.ContentWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.zip.GZIPOutputStream;

/** The file formats of an export. */
enum ExportFormat {
    PARQUET(".parquet"),
    CSV(".csv"),
    JSON_LINES(".jsonl"),
    COMPRESSED_CSV(".csv.gz"),
    COMPRESSED_JSON_LINES(".jsonl.gz");

    private final String extension;

    ExportFormat(String extension) {
        this.extension = extension;
    }

    static ExportFormat fromFileName(String name) {
        return Arrays.stream(values())
                .filter(format -> name.toLowerCase(Locale.ROOT).endsWith(format.extension))
                .findFirst()
                .orElseThrow(() -> ApiException.invalid(
                        "FILE must end in .parquet, .csv, .jsonl, .csv.gz or .jsonl.gz, but is " + name));
    }

    /** Compresses {@code content} if the format asks for it. */
    void writeFile(OutputStream stream, ContentWriter content) throws IOException {
        if (this == COMPRESSED_CSV || this == COMPRESSED_JSON_LINES) {
            GZIPOutputStream compressed = new GZIPOutputStream(stream, 1 << 16);
            content.writeTo(compressed);
            compressed.finish();
        } else {
            content.writeTo(stream);
        }
    }

    RowWriter<StoredReport> openReportWriter(OutputStream stream) throws IOException {
        return switch (this) {
            case PARQUET -> ParquetRowWriter.openWriter(stream, ParquetSchemas.REPORTS);
            case CSV, COMPRESSED_CSV -> {
                stream.write(ReportCsv.formatHeader().getBytes(UTF_8));
                yield reports -> stream.write(ReportCsv.formatRows(reports).getBytes(UTF_8));
            }
            case JSON_LINES, COMPRESSED_JSON_LINES -> reports -> writeJsonLines(reports, stream);
        };
    }

    void writeSums(Collection<HourlySum> sums, OutputStream stream) throws IOException {
        switch (this) {
            case PARQUET -> {
                RowWriter<HourlySum> writer = ParquetRowWriter.openWriter(stream, ParquetSchemas.HOURLY_SUMS);
                writer.writeRows(List.copyOf(sums));
                writer.finishFile();
            }
            case CSV, COMPRESSED_CSV -> stream.write(HourlySumCsv.format(sums));
            case JSON_LINES, COMPRESSED_JSON_LINES -> writeJsonLines(sums, stream);
        }
    }

    private static void writeJsonLines(Collection<?> rows, OutputStream stream) throws IOException {
        ByteArrayOutputStream lines = new ByteArrayOutputStream();
        for (Object row : rows) {
            lines.writeBytes(Json.encode(row));
            lines.write('\n');
        }
        lines.writeTo(stream);
    }
}
