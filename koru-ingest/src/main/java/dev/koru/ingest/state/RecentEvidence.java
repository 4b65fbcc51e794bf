package dev.koru.ingest.state;

import dev.koru.ingest.proto.StoredModelChanges;
import dev.koru.ingest.proto.StoredModelChanges.LastStatus;
import dev.koru.ingest.proto.StoredModelChanges.ReportPeriod;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The last status and the latest periods of consecutive reports, whose times {@link ModelRuns} loses when it merges them. */
final class RecentEvidence {
    private static final int MAX_PERIOD_COUNT = 4;

    /** Reports that are further apart leave time for a restart or another model. */
    static final long MAX_GAP_SECONDS = 2;

    /** The time within which the older part of a backlog follows its newer part. */
    private static final long BACKLOG_RETENTION_SECONDS = 600;

    private final List<ReportPeriod> periods;
    private @Nullable LastStatus lastStatus;

    RecentEvidence(StoredModelChanges stored) {
        periods = new ArrayList<>(stored.getReportPeriodsList());
        lastStatus = stored.hasLastStatus() ? stored.getLastStatus() : null;
    }

    /**
     * Returns the time of a status, which is not before that of an earlier one of its boot. Drops the periods that ended
     * before it, or that a wrong wall clock has dated after {@code nowSeconds}. {@code retainsBacklog} keeps a recent backlog.
     */
    long recordStatus(long bootId, long sendSeconds, long nowSeconds, boolean retainsBacklog) {
        long seconds = lastStatus != null && lastStatus.getBootId() == bootId
                ? Math.max(sendSeconds, Math.min(lastStatus.getEpochSeconds(), nowSeconds))
                : sendSeconds;
        lastStatus = LastStatus.newBuilder()
                .setBootId(bootId)
                .setEpochSeconds(seconds)
                .build();
        periods.removeIf(period -> period.getLastSeconds() > nowSeconds
                || (period.getLastSeconds() < seconds && !(retainsBacklog && isRecentBacklog(period, seconds))));
        return seconds;
    }

    private static boolean isRecentBacklog(ReportPeriod period, long statusSeconds) {
        return period.getLastSeconds() - period.getFirstSeconds() > ModelTimeline.MAX_SKEW_SECONDS
                && statusSeconds - period.getLastSeconds() <= BACKLOG_RETENTION_SECONDS;
    }

    void recordReports(long firstSeconds, long lastSeconds, long modelId) {
        ReportPeriod.Builder merged = ReportPeriod.newBuilder()
                .setModelId(modelId)
                .setFirstSeconds(firstSeconds)
                .setLastSeconds(lastSeconds);
        for (ReportPeriod period : List.copyOf(periods)) {
            if (period.getModelId() == modelId
                    && period.getFirstSeconds() <= lastSeconds + MAX_GAP_SECONDS
                    && period.getLastSeconds() >= firstSeconds - MAX_GAP_SECONDS) {
                merged.setFirstSeconds(Math.min(merged.getFirstSeconds(), period.getFirstSeconds()))
                        .setLastSeconds(Math.max(merged.getLastSeconds(), period.getLastSeconds()));
                periods.remove(period);
            }
        }
        periods.add(merged.build());
        periods.sort(Comparator.comparingLong(ReportPeriod::getLastSeconds));
        if (periods.size() > MAX_PERIOD_COUNT) {
            periods.remove(0);
        }
    }

    /** Returns the periods in time order. */
    List<ReportPeriod> listReportPeriods() {
        return periods;
    }

    void writeTo(StoredModelChanges.Builder stored) {
        stored.addAllReportPeriods(periods);
        if (lastStatus != null) {
            stored.setLastStatus(lastStatus);
        }
    }
}
