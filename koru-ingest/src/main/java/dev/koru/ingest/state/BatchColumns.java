package dev.koru.ingest.state;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.koru.protocol.wire.ReportBatch;
import dev.koru.protocol.wire.SummaryBatch;

/** Checks that the columns of a batch are consistent, before any of its rows is applied. */
final class BatchColumns {
    private BatchColumns() {}

    static void validateBatch(SummaryBatch batch) throws InvalidProtocolBufferException {
        checkLengths(
                batch.getRobotIdsCount(),
                batch.getBootIdsCount(),
                batch.getWaitMillisCount(),
                batch.getSequencesCount(),
                batch.getModelIndexesCount(),
                batch.getAgeMillisCount(),
                batch.getWorkingMillisCount(),
                batch.getPickAttemptCountsCount(),
                batch.getEventFlagsCount());
        for (int row = 0; row < batch.getRobotIdsCount(); row++) {
            checkModelIndex(batch.getModelIndexes(row), batch.getModelIdsCount());
        }
    }

    static void validateBatch(ReportBatch batch) throws InvalidProtocolBufferException {
        checkLengths(
                batch.getRobotIdsCount(),
                batch.getEarlierBootsCount(),
                batch.getWaitMillisCount(),
                batch.getSizeBytesCount(),
                batch.getSiteIdsCount(),
                batch.getBootIdsCount(),
                batch.getFirstSequencesCount(),
                batch.getReportCountsCount(),
                batch.getModelIndexesCount(),
                batch.getAgeMillisCount());
        long totalBytes = 0;
        for (int row = 0; row < batch.getRobotIdsCount(); row++) {
            checkModelIndex(batch.getModelIndexes(row), batch.getModelIdsCount());
            totalBytes += Integer.toUnsignedLong(batch.getSizeBytes(row));
        }
        if (totalBytes != batch.getReports().size()) {
            throw new InvalidProtocolBufferException(
                    "reports has " + batch.getReports().size() + " bytes, expected " + totalBytes);
        }
    }

    private static void checkLengths(int rowCount, int... lengths) throws InvalidProtocolBufferException {
        for (int length : lengths) {
            if (length != rowCount) {
                throw new InvalidProtocolBufferException("a column has " + length + " rows, expected " + rowCount);
            }
        }
    }

    private static void checkModelIndex(int index, int modelCount) throws InvalidProtocolBufferException {
        if (index < 0 || index >= modelCount) {
            throw new InvalidProtocolBufferException("model_ids has no index " + index);
        }
    }
}
