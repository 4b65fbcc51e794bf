package dev.koru.ingest.state;

import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.koru.consensus.UnreadableDataException;
import dev.koru.count.history.FleetHistory;
import dev.koru.ingest.encoding.Compression;
import dev.koru.ingest.migration.FirstLevelBatches;
import dev.koru.ingest.proto.PartitionConfiguration;
import dev.koru.ingest.proto.PartitionEntry;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.report.BlockTotals;
import dev.koru.protocol.report.ColumnReader;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricSummaryReader;
import dev.koru.protocol.report.ReportBatchWriter;
import dev.koru.protocol.report.ReportColumn;
import dev.koru.protocol.report.ReportCursor;
import dev.koru.protocol.report.SummaryColumn;
import dev.koru.protocol.wire.ReportBatch;
import dev.koru.protocol.wire.SummaryBatch;
import java.util.Locale;

/**
 * Parses a log entry completely before it changes any state. The leader runs the same parser before it proposes, so a
 * committed entry that does not parse means a damaged or an outdated replica. Not thread-safe.
 */
public final class EntryParser {
    private final ColumnReader<SummaryColumn> summaryColumns = new ColumnReader<>(SummaryColumn.class);
    private final MetricNamesCache metricNames = new MetricNamesCache();
    private final ColumnReader<ReportColumn> reportColumns = new ColumnReader<>(ReportColumn.class);

    /** The effect of an entry. It is valid until the parser reads the next one. */
    @FunctionalInterface
    interface Change {
        ApplyResult applyTo(PartitionState state);
    }

    /** Throws {@link IllegalArgumentException} unless every replica can apply {@code entry}. */
    public void validateEntry(PartitionEntry entry) {
        parseBody(entry, true);
    }

    /** Throws {@link UnreadableDataException}, because skipping the entry would make replicas diverge. */
    static PartitionEntry parseEntry(ByteString command) {
        try {
            PartitionEntry entry = parseMessage(PartitionEntry.parser(), command);
            checkFeatureLevel(entry.getFeatureLevel());
            return entry;
        } catch (InvalidProtocolBufferException e) {
            throw new UnreadableDataException("the log entry is malformed: " + e.getMessage(), e);
        }
    }

    /** Returns false only if {@code command} is known to do nothing but advance the log clock. */
    public static boolean hasBody(ByteString command) {
        try {
            return parseEntry(command).getBodyCase() != PartitionEntry.BodyCase.BODY_NOT_SET;
        } catch (UnreadableDataException e) {
            return true;
        }
    }

    static void checkFeatureLevel(int level) {
        if (level < FeatureLevels.FIRST || level > FeatureLevels.MAX_SUPPORTED) {
            throw new UnreadableDataException(
                    "the partition's data has feature level %d, but this node supports %d to %d"
                            .formatted(level, FeatureLevels.FIRST, FeatureLevels.MAX_SUPPORTED));
        }
    }

    Change parseChange(PartitionEntry entry) {
        try {
            return parseBody(entry, false);
        } catch (IllegalArgumentException e) {
            String message = String.valueOf(e.getMessage());
            if (entry.getFeatureLevel() == FeatureLevels.FIRST) {
                // Those leaders proposed without validating, and every replica refused the entry.
                return state -> ApplyResult.createEmpty(message);
            }
            throw new UnreadableDataException(message, e);
        }
    }

    private Change parseBody(PartitionEntry entry, boolean decodesPayload) {
        try {
            return switch (entry.getBodyCase()) {
                case SUMMARY_BATCH -> parseSummaries(entry, decodesPayload);
                case REPORT_BATCH -> parseReports(entry, decodesPayload);
                case CONFIGURATION -> {
                    PartitionConfiguration change =
                            PartitionConfiguration.parseFrom(Compression.decompress(entry.getConfiguration()));
                    yield state -> state.applyConfiguration(change);
                }
                case HISTORY_IMPORT -> {
                    FleetHistory history = FleetHistory.fromBytes(Compression.decompress(entry.getHistoryImport()));
                    yield state -> {
                        state.counter.importHistory(history);
                        return ApplyResult.APPLIED;
                    };
                }
                case INCIDENT_POSTING -> {
                    entry.getIncidentPosting()
                            .getIncidentsList()
                            .forEach(incident -> MetricNames.checkName(incident.getMetricName()));
                    yield state -> IncidentApplier.applyPosting(state, entry.getIncidentPosting());
                }
                case SPLIT -> state -> state.splits.splitParent(state, entry.getSplit());
                case RELEASED_CHILD_ID -> state -> state.splits.releaseHandoff(entry.getReleasedChildId());
                case HANDOFF_CHUNK -> state -> state.splits.receiveChunk(state, entry.getHandoffChunk());
                case BODY_NOT_SET -> state -> ApplyResult.APPLIED;
            };
        } catch (InvalidProtocolBufferException | IllegalArgumentException | ZstdException e) {
            throw new IllegalArgumentException(
                    entry.getBodyCase().name().toLowerCase(Locale.ROOT) + " is malformed: " + e.getMessage(), e);
        }
    }

    private Change parseSummaries(PartitionEntry entry, boolean decodesPayload) throws InvalidProtocolBufferException {
        SummaryBatch batch =
                parseMessage(SummaryBatch.parser(), entry.getSummaryBatch().getBody());
        if (entry.getFeatureLevel() == FeatureLevels.FIRST) {
            FirstLevelBatches.unpackSummaries(batch.getColumns(), summaryColumns);
        } else {
            summaryColumns.unpackColumns(batch.getColumns());
        }
        BatchRows<SummaryColumn> rows = new BatchRows<>(
                summaryColumns,
                batch.getModelIdsCount(),
                metricNames.parseTable(batch.getMetricNamesList()),
                batch.getMetrics().toByteArray());
        rows.checkReferences(SummaryColumn.MODEL_INDEX, SummaryColumn.METRIC_NAMES_INDEX, SummaryColumn.METRICS_BYTES);
        for (int row = 0, offset = 0; decodesPayload && row < summaryColumns.getRowCount(); row++) {
            int sizeBytes = summaryColumns.getInt(row, SummaryColumn.METRICS_BYTES);
            MetricSummaryReader.validateMetrics(
                    rows.payload(), offset, sizeBytes, rows.countNames(row, SummaryColumn.METRIC_NAMES_INDEX));
            offset += sizeBytes;
        }
        return state -> new SummaryApplier(state, entry.getSummaryBatch(), batch, rows).applyBatch();
    }

    private Change parseReports(PartitionEntry entry, boolean decodesPayload) throws InvalidProtocolBufferException {
        ReportBatch batch =
                parseMessage(ReportBatch.parser(), entry.getReportBatch().getBody());
        if (entry.getFeatureLevel() == FeatureLevels.FIRST) {
            FirstLevelBatches.unpackReports(batch.getColumns(), reportColumns);
        } else {
            reportColumns.unpackColumns(batch.getColumns());
        }
        if (batch.getReportsChecksum() != ReportBatchWriter.computeChecksum(batch)) {
            throw new IllegalArgumentException("reports_checksum does not match the content");
        }
        BatchRows<ReportColumn> rows = new BatchRows<>(
                reportColumns,
                batch.getModelIdsCount(),
                metricNames.parseTable(batch.getMetricNamesList()),
                batch.getReports().toByteArray());
        rows.checkReferences(ReportColumn.MODEL_INDEX, ReportColumn.METRIC_NAMES_INDEX, ReportColumn.SIZE_BYTES);
        for (int row = 0, offset = 0; decodesPayload && row < reportColumns.getRowCount(); row++) {
            int sizeBytes = reportColumns.getInt(row, ReportColumn.SIZE_BYTES);
            // The checksum does not cover the names, so it vouches only for reports without readings.
            if (reportColumns.getInt(row, ReportColumn.METRIC_NAMES_INDEX) != 0 && sizeBytes > 0) {
                BlockTotals.sumReports(
                        new ReportCursor(
                                rows.payload(),
                                offset,
                                sizeBytes,
                                rows.countNames(row, ReportColumn.METRIC_NAMES_INDEX)),
                        reportColumns.getInt(row, ReportColumn.REPORT_COUNT));
            }
            offset += sizeBytes;
        }
        return state -> new ReportApplier(state, entry.getReportBatch(), batch, rows).applyBatch();
    }

    /** Does not copy {@code bytes}. Ignoring an unknown field could lose its data. */
    private static <T extends Message> T parseMessage(Parser<T> parser, ByteString bytes)
            throws InvalidProtocolBufferException {
        CodedInputStream input = bytes.newCodedInput();
        input.enableAliasing(true);
        T message = parser.parseFrom(input);
        if (message.getUnknownFields().getSerializedSize() > 0) {
            throw new InvalidProtocolBufferException("it has the unknown fields "
                    + message.getUnknownFields().asMap().keySet());
        }
        return message;
    }
}
