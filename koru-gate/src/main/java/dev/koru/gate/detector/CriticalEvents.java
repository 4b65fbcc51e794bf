package dev.koru.gate.detector;

import dev.koru.count.ModelCounts;
import dev.koru.gate.explanation.EvidenceBuilder;
import dev.koru.gate.proto.CriticalEventsRecord;
import dev.koru.gate.proto.GateSpec;
import dev.koru.gate.proto.StageRecord;
import dev.koru.gate.state.Records;
import dev.koru.gate.state.RolloutContext;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.Scope;
import java.util.BitSet;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/** Counts one metric's raw events on the candidate that occurred before its promotion, however late they arrive. */
public final class CriticalEvents {
    public static final String KEY_PREFIX = "critical/";

    private final RolloutContext context;
    private final GateSpec.CriticalEvent spec;
    private final String key;
    private final AttributedEvents attributed;
    private CriticalEventsRecord record = CriticalEventsRecord.getDefaultInstance();
    private final BitSet changedCohorts = new BitSet();

    /** The cohorts that may have unstored events. */
    private final BitSet unstoredCohorts = new BitSet();

    CriticalEvents(RolloutContext context, GateSpec.CriticalEvent spec) {
        this.context = context;
        this.spec = spec;
        attributed = new AttributedEvents(context, spec.getMetric().getId());
        key = KEY_PREFIX + spec.getMetric().getId() + Records.ORIGIN_KEY_SUFFIX;
        changedCohorts.set(0, context.layout.getCohortCount());
    }

    void markChanged(int cohort) {
        changedCohorts.set(cohort);
        attributed.markChanged(cohort);
    }

    /** Saves the events that have arrived. */
    public void readChangedCohorts() {
        CriticalEventsRecord next = addUnreadEvents(cohort -> true);
        unstoredCohorts.or(changedCohorts);
        changedCohorts.clear();
        saveRecord(next);
    }

    /**
     * Returns the evidence if there are enough events for a rollback, and saves nothing. A replica without a leader may lack
     * the promotion, so until it has that, it counts an unsaved event only if the event's partition knows of none either.
     *
     * @param promotedElsewhere whether this replica knows another rollout's promotion of the model, which the partitions
     *     cannot tell from this one's
     */
    public Optional<Evidence> findEvidence(boolean promotedElsewhere) {
        return findEvidence(addUnreadEvents(cohort ->
                promotedElsewhere || context.stage.isPromoted() || context.observations.isCandidateUnpromoted(cohort)));
    }

    /** Like {@link #findEvidence(boolean)}, on the leader and after {@link #readChangedCohorts}. It also counts the events that no partition has stored yet. */
    public Optional<Evidence> findLeaderEvidence() {
        CriticalEventsRecord.Builder events = null;
        for (int cohort = unstoredCohorts.nextSetBit(0); cohort >= 0; cohort = unstoredCohorts.nextSetBit(cohort + 1)) {
            ModelCounts counts = context.observations.getCandidate(cohort);
            int metricId = spec.getMetric().getId();
            long unstoredCount = counts.countUnstoredEvents(metricId, getStartMillis(), getEndMillis());
            unstoredCohorts.set(cohort, unstoredCount > 0);
            // An earlier leader may have saved events that the partition has yet to send here.
            long addedCount = unstoredCount
                    - Math.max(0, record.getReadCountsOrDefault(cohort, 0) - counts.getTotalCount(metricId));
            if (addedCount > 0) {
                events = (events == null ? record.toBuilder() : events)
                        .putEventCounts(cohort, record.getEventCountsOrDefault(cohort, 0) + addedCount);
            }
        }
        return findEvidence(events == null ? record : events.build());
    }

    /** Returns the cohorts with ambiguous events, if those could complete the count and no operator has advanced the rollout since. */
    public int[] listAmbiguousCohorts() {
        return hasUndecidedEvents(record.getOverriddenAmbiguousCount())
                ? attributed.streamAmbiguousCohorts().toArray()
                : new int[0];
    }

    /** Returns the evidence for a page about ambiguous events, and saves that it has been sent. The count must double for another one. */
    public Optional<Evidence> takeAmbiguousEvidence() {
        long pagedCount = record.getPagedAmbiguousCount();
        long overriddenCount = record.getOverriddenAmbiguousCount();
        if (!hasUndecidedEvents(pagedCount > overriddenCount ? 2 * pagedCount - 1 : overriddenCount)) {
            return Optional.empty();
        }
        saveRecord(record.toBuilder()
                .setPagedAmbiguousCount(attributed.countAmbiguousEvents())
                .build());
        Map<Integer, Long> counts = new TreeMap<>();
        attributed.getEventsByCohort().forEach((cohort, events) -> counts.put(cohort, events.getAmbiguousCount()));
        counts.values().removeIf(count -> count == 0);
        return Optional.of(describeEvents(attributed.countAmbiguousEvents(), counts));
    }

    /** Call it when an operator ends a stage. */
    public void overrideAmbiguousEvents() {
        if (listAmbiguousCohorts().length > 0) {
            saveRecord(record.toBuilder()
                    .setOverriddenAmbiguousCount(attributed.countAmbiguousEvents())
                    .build());
        }
    }

    private boolean hasUndecidedEvents(long knownAmbiguousCount) {
        long ambiguousCount = attributed.countAmbiguousEvents();
        return ambiguousCount > knownAmbiguousCount
                && sumCounts(mergeCounts(record)) + ambiguousCount >= spec.getCount();
    }

    private void saveRecord(CriticalEventsRecord next) {
        if (!next.equals(record)) {
            record = next;
            context.records.writeRecord(key, record);
        }
    }

    /** The dated events include the attributed ones, unless a clock has misdated those. Only the dated ones include posted incidents. */
    private Map<Integer, Long> mergeCounts(CriticalEventsRecord dated) {
        if (attributed.getEventsByCohort().isEmpty()) {
            return dated.getEventCountsMap();
        }
        Map<Integer, Long> counts = new TreeMap<>(dated.getEventCountsMap());
        attributed
                .getEventsByCohort()
                .forEach((cohort, events) -> counts.merge(cohort, events.getEventCount(), Math::max));
        counts.values().removeIf(count -> count == 0);
        return counts;
    }

    private long sumCounts(Map<Integer, Long> counts) {
        return (counts.isEmpty()
                        ? 0
                        : counts.values().stream().mapToLong(Long::longValue).sum())
                + (context.assignments.getDestinationCohortIds().isEmpty() ? 0 : countDestinationEvents());
    }

    private Optional<Evidence> findEvidence(CriticalEventsRecord dated) {
        Map<Integer, Long> counts = mergeCounts(dated);
        long eventCount = sumCounts(counts);
        return eventCount < spec.getCount() ? Optional.empty() : Optional.of(describeEvents(eventCount, counts));
    }

    private Evidence describeEvents(long eventCount, Map<Integer, Long> counts) {
        Evidence.Builder evidence = Evidence.newBuilder()
                .setScope(Scope.getDefaultInstance())
                .setMetricId(spec.getMetric().getId())
                .setMetricName(spec.getMetric().getName())
                .setRule(Evidence.Rule.RULE_CRITICAL_EVENT)
                .setHarmProgress(1)
                .setCanary(Evidence.Arm.newBuilder().setEventCount(eventCount).setRawEventCount(eventCount))
                .addNotes("The rollout stops at " + spec.getCount() + " such event(s).");
        counts.entrySet().stream()
                .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
                .limit(EvidenceBuilder.MAX_WORST_COUNT)
                .forEach(entry -> evidence.addWorstCohorts(Evidence.Contribution.newBuilder()
                        .setScope(context.layout.describeScope(entry.getKey()))
                        .setEventCount(entry.getValue())));
        return evidence.build();
    }

    public void restore(Set<String> changedKeys) {
        if (changedKeys.contains(key)) {
            record = context.records
                    .readRecord(key, CriticalEventsRecord.parser())
                    .orElseGet(CriticalEventsRecord::getDefaultInstance);
            changedCohorts.set(0, context.layout.getCohortCount());
        }
    }

    private CriticalEventsRecord addUnreadEvents(IntPredicate cohortFilter) {
        CriticalEventsRecord.Builder next = null;
        for (int cohort = changedCohorts.nextSetBit(0); cohort >= 0; cohort = changedCohorts.nextSetBit(cohort + 1)) {
            long totalCount = context.observations
                    .getCandidate(cohort)
                    .getTotalCount(spec.getMetric().getId());
            long generation = context.observations.getCohort(cohort).getGeneration();
            // The counts of another generation of the log start anew, or from an earlier state.
            boolean restarted = context.observations.getCohort(cohort).isPublished()
                    && record.getReadGenerationsOrDefault(cohort, generation) != generation;
            long readCount = restarted ? 0 : record.getReadCountsOrDefault(cohort, 0);
            boolean lacksGeneration = readCount > 0 && generation != 0 && !record.containsReadGenerations(cohort);
            if ((totalCount > readCount || lacksGeneration) && cohortFilter.test(cohort)) {
                next = (next == null ? record.toBuilder() : next)
                        .putReadCounts(cohort, totalCount)
                        .putReadGenerations(cohort, generation);
                addEvents(next, cohort, countEvents(context.observations.getCandidate(cohort), readCount), restarted);
            }
        }
        return next == null ? record : next.build();
    }

    /**
     * Adds one cohort's events to {@code next}.
     *
     * @param restarted whether they can include counted events, which a recovered log has with the same times
     */
    private void addEvents(
            CriticalEventsRecord.Builder next, int cohort, Map<Long, Long> countsByLogTime, boolean restarted) {
        long previousCount = record.getEventCountsOrDefault(cohort, 0);
        CriticalEventsRecord.LogTimes.Builder times =
                record
                        .getEventLogTimesOrDefault(cohort, CriticalEventsRecord.LogTimes.getDefaultInstance())
                        .toBuilder();
        // Any event can be one that was counted without a time.
        long undatedCount = restarted ? previousCount - times.getLogMillisCount() : 0;
        if (restarted) {
            times.getLogMillisList()
                    .forEach(logMillis ->
                            countsByLogTime.computeIfPresent(logMillis, (key, count) -> count > 1 ? count - 1 : null));
        }
        long addedCount = 0;
        for (Map.Entry<Long, Long> entry : countsByLogTime.entrySet()) {
            addedCount += entry.getValue();
            int datedCount = (int) Math.min(entry.getValue(), Math.max(0, spec.getCount() - times.getLogMillisCount()));
            times.addAllLogMillis(Collections.nCopies(datedCount, entry.getKey()));
        }
        if (addedCount > 0) {
            next.putEventCounts(cohort, previousCount + Math.max(0, addedCount - undatedCount))
                    .putEventLogTimes(cohort, times.build());
        }
    }

    /** These cohorts have no index in the record, so their cumulative counts are read anew each time. */
    private long countDestinationEvents() {
        long modelId = context.layout.getSpec().getCandidateModelId();
        return context.assignments.getDestinationCohortIds().stream()
                .filter(cohortId -> context.stage.isPromoted() || context.counts.isUnpromoted(cohortId, modelId))
                .boxed()
                .flatMap(cohortId ->
                        countEvents(context.counts.getCohort(cohortId).getModel(modelId), 0).values().stream())
                .mapToLong(Long::longValue)
                .sum();
    }

    private Map<Long, Long> countEvents(ModelCounts counts, long readCount) {
        return counts.countEventsByLogTime(spec.getMetric().getId(), readCount, getStartMillis(), getEndMillis());
    }

    private long getEndMillis() {
        StageRecord stage = context.stage.getRecord();
        return stage.hasPromotionMillis()
                ? subtractOutages(stage.getPromotionMillis(), stage.getPromotionSkippedMillis())
                : Long.MAX_VALUE;
    }

    /** Counts by model outlive a rollout, so a retry finds those of the earlier attempt. Otherwise no clock needs to be trusted. */
    private long getStartMillis() {
        StageRecord stage = context.stage.getRecord();
        if (!stage.hasStageIndex()) {
            return Long.MAX_VALUE;
        }
        return context.layout.getSpec().getFirstAssignment()
                ? Long.MIN_VALUE
                : subtractOutages(stage.getRolloutStartMillis(), stage.getStartSkippedMillis());
    }

    /** An event's age includes the outages that the clock has skipped since {@code timeMillis}, so that time must include them too. */
    private long subtractOutages(long timeMillis, long skippedMillis) {
        return timeMillis - Math.max(0, context.observations.getSkippedMillis() - skippedMillis);
    }
}
