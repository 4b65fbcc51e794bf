package dev.koru.gateway;

import dev.koru.count.PartitionCounter;
import dev.koru.protocol.FeatureLevels;
import dev.koru.protocol.StableIds;
import dev.koru.protocol.report.ActivationLimits;
import dev.koru.protocol.report.FrameDecoder;
import dev.koru.protocol.report.RobotLimits;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.ActivationCounts;
import dev.koru.protocol.wire.ActivationLog;
import dev.koru.protocol.wire.ComponentModel;
import dev.koru.protocol.wire.IncidentCounter;
import dev.koru.protocol.wire.MetricDebounce;
import dev.koru.protocol.wire.ReportBlock;
import dev.koru.protocol.wire.ReportFrame;
import dev.koru.protocol.wire.RobotCounters;
import dev.koru.protocol.wire.Summary;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Passes the changed counters of one session to the {@link CounterLink}. Runs on its shard's event loop, except where noted. */
final class CounterForwarder implements FrameDecoder.CohortResolver {
    private final RobotSession session;
    private final Shard shard;
    private final long bootId;
    private @Nullable List<MetricDebounce> sentDebounces;
    private @Nullable UnstoredCrashes crashes;

    // The robot's state in its latest summary with counts.
    private long modelId;
    private List<ComponentModel> componentModels = List.of();
    private boolean working;
    private long reportingUntilMillis = Long.MIN_VALUE;

    // The end of the counts that were last written to a batch. Only the lane's thread uses them.
    private long writtenFirstSequence;
    private long writtenNextSequence;

    CounterForwarder(RobotSession session, Shard shard, long bootId) {
        this.session = session;
        this.shard = shard;
        this.bootId = bootId;
    }

    @Override
    public int resolveCohort(int cohortNumber, int stableSiteId, long ageMillis) {
        return isSupported()
                ? shard.getView()
                        .getCohortIds()
                        .resolveCohort(
                                session.getPlacement(), cohortNumber, stableSiteId, ageMillis, session.isViewCurrent())
                : 0;
    }

    /** Returns {@code frame} as the partitions can read it. */
    ReportFrame forwardCounters(ReportFrame frame, long nowMillis) {
        if (!isSupported()) {
            return removeUnsupportedFields(frame);
        }
        for (int index = 0; index < frame.getSummariesCount(); index++) {
            Summary summary = frame.getSummaries(index);
            if (summary.getStopped()) {
                reportingUntilMillis = Long.MIN_VALUE;
            } else if (UnstoredCrashes.isRecentCrash(summary)) {
                crashes = crashes == null ? new UnstoredCrashes() : crashes;
                crashes.addSignal(summary, nowMillis);
            } else if (summary.hasActivationCounts()
                    && !ActivationLimits.endsActivation(summary)
                    && isCurrent(summary)) {
                modelId = summary.getModelId();
                componentModels = summary.getAttribution().getComponentModelsList();
                working = summary.getWorkingMillis() > 0;
                reportingUntilMillis = nowMillis + PartitionCounter.SILENCE_TIMEOUT_MILLIS;
                if (ActivationLimits.hasNewEvents(summary)) {
                    sendCounters(summary, nowMillis - summary.getAgeMillis());
                }
            }
        }
        ActivationLog log = frame.getStatus().getActivationLog();
        if (log.getPeriodsCount() == 0) {
            return frame;
        }
        ReportFrame.Builder resolved = frame.toBuilder();
        resolved.getStatusBuilder()
                .setActivationLog(shard.getView().getCohortIds().resolveCohorts(log));
        return resolved.build();
    }

    /** Forwards the counters that a standby connection has brought. The robot's active gateway counts it in the gauges. */
    void forwardCopy(Summary summary, long nowMillis) {
        if (isSupported() && isCurrent(summary) && ActivationLimits.hasNewEvents(summary)) {
            sendCounters(summary, nowMillis - summary.getAgeMillis());
        }
    }

    /** Returns false if the partition can derive the counts of {@code summary} from the previous row. Call it on the lane's thread, for each row. */
    boolean needsCounts(Summary summary) {
        ActivationCounts counts = summary.getActivationCounts();
        boolean follows = counts.getFirstReportSequence() == writtenFirstSequence
                && summary.getFirstReportSequence() == writtenNextSequence;
        writtenFirstSequence = counts.getFirstReportSequence();
        writtenNextSequence = writtenFirstSequence + counts.getReportCount();
        return !follows || counts.getCountersCount() > 0 || ActivationLimits.endsActivation(summary);
    }

    /** For the active connection of a robot that has {@code CAPABILITY_ACTIVATIONS}. */
    void completeAcknowledgement(Acknowledgement.Builder acknowledgement) {
        if (isSupported()) {
            List<MetricDebounce> debounces = shard.getServices()
                    .counters()
                    .getMetrics()
                    .getDebounces(session.getPlacement().cohortId());
            acknowledgement.setReadsActivationCounts(true);
            if (!debounces.equals(sentDebounces)) {
                acknowledgement.addAllDebounces(debounces);
            }
            sentDebounces = debounces;
        }
    }

    void onSummaryStored(long sequence) {
        if (crashes != null && crashes.removeStored(sequence)) {
            crashes = null;
        }
    }

    /** Counts the robot if it sends counters, and is in one of {@code partitionIds}. */
    void addToGauges(GaugeWriter gauges, Set<Integer> partitionIds, long nowMillis) {
        if (nowMillis < reportingUntilMillis && partitionIds.contains(getPartitionId())) {
            gauges.addRobot(session.getPlacement().cohortId(), modelId, working);
            for (ComponentModel model : componentModels) {
                gauges.getComponent(model.getComponent())
                        .addRobot(session.getPlacement().cohortId(), model.getModelId(), working);
            }
        }
        // The gauges lack the other robots of an agent without counters, so its crashes would look like a majority.
        if (crashes != null && sentDebounces != null && partitionIds.contains(getPartitionId())) {
            int cohortId = session.getPlacement().cohortId();
            crashes.addToGauges(
                    gauges,
                    cohortId,
                    signal -> !shard.getView().isFromEndedAttempt(signal, cohortId),
                    this::mayStillRun,
                    nowMillis);
        }
    }

    private boolean mayStillRun(Summary signal) {
        return reportingUntilMillis == Long.MIN_VALUE
                || modelId == signal.getModelId()
                || componentModels.stream().anyMatch(model -> model.getModelId() == signal.getModelId());
    }

    private boolean isCurrent(Summary summary) {
        return summary.getAgeMillis() <= RobotLimits.LATE_AGE_MILLIS
                && StableIds.toSiteId(summary.getSiteId())
                        == session.getPlacement().siteId();
    }

    private boolean isSupported() {
        return FeatureLevels.supportsActivationCounts(
                shard.getView().getClusterView().settings());
    }

    private int getPartitionId() {
        return shard.getView().getPartitionId(session.getPlacement().siteId());
    }

    private void sendCounters(Summary summary, long endMillis) {
        CounterLink link = shard.getServices().counters();
        RobotCounters.Builder counters = RobotCounters.newBuilder()
                .setRobotId(session.getPlacement().robotId())
                .setBootId(bootId)
                .setCohortId(
                        summary.hasCohortNumber()
                                ? summary.getCohortNumber() - 1
                                : session.getPlacement().cohortId())
                .setModelId(summary.getModelId())
                .addAllComponentModels(summary.getAttribution().getComponentModelsList());
        ActivationCounts.Builder counts = counters.getCountsBuilder()
                .setFirstReportSequence(summary.getActivationCounts().getFirstReportSequence());
        for (IncidentCounter counter : summary.getActivationCounts().getCountersList()) {
            if (link.getMetrics().hasMetric(counter.getMetricId())) {
                counts.addCounters(counter);
            }
        }
        link.addChange(
                new CounterLink.Change(counters.build(), shard.getView().getGeneration(), getPartitionId(), endMillis));
    }

    /** Below feature level 7, the partitions read only the summaries' own counts and model ids. */
    private static ReportFrame removeUnsupportedFields(ReportFrame frame) {
        if (!frame.getStatus().hasActivationLog()
                && frame.getSummariesList().stream()
                        .noneMatch(summary -> summary.hasActivationCounts()
                                || summary.hasAttribution()
                                || !summary.getComponent().isEmpty())
                && frame.getBlocksList().stream().noneMatch(ReportBlock::hasAttribution)) {
            return frame;
        }
        ReportFrame.Builder supported = frame.toBuilder().clearSummaries();
        frame.getSummariesList().stream()
                .filter(summary -> !ActivationLimits.endsActivation(summary)
                        && summary.getComponent().isEmpty())
                .forEach(summary -> supported.addSummaries(
                        summary.toBuilder().clearActivationCounts().clearAttribution()));
        if (frame.hasStatus()) {
            supported.getStatusBuilder().clearActivationLog();
        }
        supported.getBlocksBuilderList().forEach(ReportBlock.Builder::clearAttribution);
        return supported.build();
    }
}
