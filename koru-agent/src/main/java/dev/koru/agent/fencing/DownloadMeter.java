package dev.koru.agent.fencing;

import dev.koru.protocol.wire.DownloadStatus;

/** Describes the progress of one download. The description changes rarely, because each change is a status to store. */
final class DownloadMeter {
    private static final long MIN_UPDATE_MILLIS = 5000;

    private DownloadStatus status;
    private int percent;
    private long sampleMillis;

    /** Negative until the first bytes of a period of progress. Those may have been stored before. */
    private long sampleBytes = -1;

    DownloadMeter(long modelId) {
        status = DownloadStatus.newBuilder().setModelId(modelId).build();
    }

    DownloadStatus getStatus() {
        return status;
    }

    void recordProgress(long receivedBytes, long sizeBytes, long nowMillis) {
        percent = (int) Math.min(99, 100.0 * receivedBytes / Math.max(1, sizeBytes));
        if (sampleBytes < 0 || receivedBytes < sampleBytes) {
            status = status.toBuilder().setPercent(percent).build();
            sampleMillis = nowMillis;
            sampleBytes = receivedBytes;
        } else if (nowMillis - sampleMillis >= MIN_UPDATE_MILLIS && percent != status.getPercent()) {
            double bytesPerSecond = 1000.0 * Math.max(1, receivedBytes - sampleBytes) / (nowMillis - sampleMillis);
            status = status.toBuilder()
                    .setPercent(percent)
                    .setRemainingSeconds((int) Math.ceil((sizeBytes - receivedBytes) / bytesPerSecond))
                    .build();
            sampleMillis = nowMillis;
            sampleBytes = receivedBytes;
        }
    }

    /** The time of a pause does not count towards the rate. No later update would carry the progress before it. */
    void recordPause() {
        status = status.toBuilder().setPercent(percent).build();
        sampleBytes = -1;
    }
}
