package dev.koru.agent.report;

import dev.koru.count.Debounce;
import dev.koru.protocol.BuiltInMetrics;
import dev.koru.protocol.report.ActivationLimits;
import dev.koru.protocol.report.MetricNames;
import dev.koru.protocol.report.MetricSummaryReader;
import dev.koru.protocol.wire.Acknowledgement;
import dev.koru.protocol.wire.ActivationCounts;
import dev.koru.protocol.wire.Attribution;
import dev.koru.protocol.wire.MetricDebounce;
import dev.koru.protocol.wire.Summary;
import dev.koru.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;

/**
 * Adds the cumulative counts of the current activation to each summary. Changed counters are repeated until a summary with them is
 * acknowledged, so any summary that arrives makes up for the lost ones. The counts are in memory only: after a crash, the
 * partition reads the spooled reports that they did not cover. Confined to the agent's event loop.
 */
public final class ActivationCounter {
    /** Later reports belong to no activation, so the partition judges each by its age. */
    private static final long MAX_OFFLINE_MILLIS = 10_000;

    /** After this time without an acknowledgement, summaries may be lost. */
    private static final long STALL_MILLIS = 5000;

    private final EventLoop eventLoop;
    private final ObjLongConsumer<Summary.Builder> output;
    private final NavigableMap<Integer, MetricCounter> countersById = new TreeMap<>();
    private Map<String, Integer> customIdsByName = Map.of();
    private MetricNames names = MetricNames.EMPTY;
    private boolean supported;
    private long offlineDeadlineMillis = Long.MIN_VALUE;

    // The current activation. There is none while reportCount is 0.
    private long firstReportSequence;
    private long reportCount;
    private long workingMillis;
    private long modelId;
    private Attribution attribution = Attribution.getDefaultInstance();
    private int siteId;
    private int cohortNumber;
    private long lastEndMillis;
    private long acknowledgedReportCount;

    /** The last summary that changed a counter; 0 once it is acknowledged. */
    private long changeSequence;

    // One unacknowledged summary, which dates the acknowledgements. There is none while probeSequence is 0.
    private long probeSequence;
    private long probeReportCount;
    private long probeMillis;

    /** {@code output} gets each summary with its end time, and must set its sequence number. */
    public ActivationCounter(EventLoop eventLoop, ObjLongConsumer<Summary.Builder> output) {
        this.eventLoop = eventLoop;
        this.output = output;
    }

    public void onConnected() {
        offlineDeadlineMillis = Long.MAX_VALUE;
    }

    public void onDisconnected() {
        offlineDeadlineMillis = Math.min(offlineDeadlineMillis, eventLoop.getTimeMillis() + MAX_OFFLINE_MILLIS);
    }

    public void onAcknowledgement(Acknowledgement acknowledgement) {
        if (acknowledgement.getSummarySequence() >= changeSequence) {
            changeSequence = 0;
        }
        if (probeSequence != 0 && acknowledgement.getSummarySequence() >= probeSequence) {
            acknowledgedReportCount = probeReportCount;
            probeSequence = 0;
        }
        supported = acknowledgement.getReadsActivationCounts();
        if (acknowledgement.getDebouncesCount() > 0) {
            setDebounces(acknowledgement.getDebouncesList());
        }
    }

    int getDebounceMillis(int metricId) {
        MetricCounter counter = countersById.get(metricId);
        return counter == null ? Debounce.MAX_MILLIS : counter.getDebounceMillis();
    }

    int getDebounceMillis(String counterName) {
        return getDebounceMillis(customIdsByName.getOrDefault(counterName, -1));
    }

    /** Passes on the next summary of this boot, which must cover reports. */
    void addSummary(Summary.Builder summary, long endMillis) {
        boolean counts = supported
                && !countersById.isEmpty()
                && !ActivationLimits.hasAmbiguousModel(summary.getAttribution())
                && eventLoop.getTimeMillis() < offlineDeadlineMillis;
        if (!counts || !continuesActivation(summary)) {
            endActivation();
        }
        if (!counts) {
            output.accept(summary, endMillis);
            return;
        }
        if (reportCount == 0) {
            firstReportSequence = summary.getFirstReportSequence();
            modelId = summary.getModelId();
            attribution = summary.getAttribution();
            siteId = summary.getSiteId();
            cohortNumber = summary.getCohortNumber();
        }
        reportCount += summary.getReportCount();
        workingMillis += summary.getWorkingMillis();
        lastEndMillis = endMillis;
        changeSequence = countEvents(summary, endMillis) ? Long.MAX_VALUE : changeSequence;
        output.accept(summary.setActivationCounts(createCounts()), endMillis);
        changeSequence = changeSequence == Long.MAX_VALUE ? summary.getSequence() : changeSequence;
        if (probeSequence == 0) {
            probeSequence = summary.getSequence();
            probeReportCount = reportCount;
            probeMillis = eventLoop.getTimeMillis();
        }
    }

    /** Makes the next summary begin a new activation. The final counts of this one get a summary if they may be lost. */
    void endActivation() {
        if (reportCount == 0) {
            return;
        }
        if (supported && mayLoseCounts()) {
            output.accept(
                    Summary.newBuilder()
                            .setSiteId(siteId)
                            .setModelId(modelId)
                            .setCohortNumber(cohortNumber)
                            .setAttribution(attribution)
                            .setActivationCounts(createCounts()),
                    lastEndMillis);
        }
        reportCount = 0;
        workingMillis = 0;
        acknowledgedReportCount = 0;
        changeSequence = 0;
        probeSequence = 0;
        countersById.values().forEach(MetricCounter::resetCounts);
    }

    private boolean continuesActivation(Summary.Builder summary) {
        return summary.getFirstReportSequence() == firstReportSequence + reportCount
                && summary.getModelId() == modelId
                && summary.getAttribution().equals(attribution)
                && summary.getSiteId() == siteId
                && countersById.values().stream().noneMatch(MetricCounter::isFull);
    }

    private boolean mayLoseCounts() {
        return changeSequence != 0 || (probeSequence != 0 && eventLoop.getTimeMillis() - probeMillis > STALL_MILLIS);
    }

    private ActivationCounts.Builder createCounts() {
        ActivationCounts.Builder counts = ActivationCounts.newBuilder()
                .setFirstReportSequence(firstReportSequence)
                .setReportCount(reportCount)
                .setWorkingMillis(workingMillis)
                .setAcknowledgedReportCount(acknowledgedReportCount);
        for (MetricCounter counter : countersById.values()) {
            if (counter.hasEvents() && mayLoseCounts()) {
                counter.writeTo(counts, lastEndMillis);
            } else if (counter.hasEvents()) {
                counts.setOmitsCounters(true);
            }
        }
        return counts;
    }

    private void setDebounces(List<MetricDebounce> debounces) {
        Map<Integer, MetricCounter> next = new HashMap<>();
        for (MetricDebounce debounce : debounces) {
            MetricCounter counter =
                    countersById.getOrDefault(debounce.getMetricId(), new MetricCounter(debounce.getMetricId()));
            counter.setDebounceMillis(debounce.getDebounceMillis());
            next.put(debounce.getMetricId(), counter);
        }
        // The counters of an activation must cover all of its reports.
        if (!next.keySet().equals(countersById.keySet())) {
            endActivation();
            countersById.clear();
            countersById.putAll(next);
        }
        customIdsByName = debounces.stream()
                .filter(debounce -> debounce.getMetricId() >= BuiltInMetrics.FIRST_CUSTOM_ID)
                .collect(Collectors.toMap(MetricDebounce::getMetricName, MetricDebounce::getMetricId, Math::max));
    }

    /** Returns whether a counter has changed. */
    private boolean countEvents(Summary.Builder summary, long endMillis) {
        Map<Integer, Integer> countsById = new HashMap<>(0);
        addCount(countsById, BuiltInMetrics.TAKEOVER, summary.getTakeoverCount());
        addCount(countsById, BuiltInMetrics.STUCK, summary.getStuckCount());
        addCount(countsById, BuiltInMetrics.SAFETY_STOP, summary.getSafetyStopCount());
        addCount(countsById, BuiltInMetrics.PICK_FAILURE, summary.getPickFailureCount());
        if (!customIdsByName.isEmpty() && !summary.getMetrics().isEmpty()) {
            if (!names.encoded().equals(summary.getMetricNames())) {
                names = MetricNames.parseNames(summary.getMetricNames());
            }
            byte[] metrics = summary.getMetrics().toByteArray();
            MetricSummaryReader.readMetrics(
                    metrics, 0, metrics.length, names.names().size(), new MetricSummaryReader.Listener() {
                        @Override
                        public void onCounter(int nameIndex, int count) {
                            addCount(
                                    countsById,
                                    customIdsByName.getOrDefault(names.names().get(nameIndex), -1),
                                    count);
                        }
                    });
        }
        countersById.forEach((id, counter) -> {
            if (countsById.containsKey(id)) {
                counter.addEvents(countsById.get(id), endMillis);
            }
        });
        return !countsById.isEmpty();
    }

    private void addCount(Map<Integer, Integer> countsById, int metricId, int count) {
        if (count > 0 && countersById.containsKey(metricId)) {
            countsById.put(metricId, count);
        }
    }
}
