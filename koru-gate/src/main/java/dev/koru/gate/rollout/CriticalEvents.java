package dev.koru.gate.rollout;

import dev.koru.gate.count.ModelCounts;
import dev.koru.gate.proto.CriticalEventsRecord;
import dev.koru.gate.proto.GateSpec;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.Scope;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Counts one metric's raw events on the candidate that occurred before its promotion, however late they arrive. */
final class CriticalEvents {
    private final RolloutContext context;
    private final GateSpec.CriticalEvent spec;
    private final String key;
    private CriticalEventsRecord record = CriticalEventsRecord.getDefaultInstance();
    private final BitSet changedCohorts = new BitSet();

    CriticalEvents(RolloutContext context, GateSpec.CriticalEvent spec) {
        this.context = context;
        this.spec = spec;
        key = "critical/" + spec.getMetric().getId() + Gate.ORIGIN_KEY_SUFFIX;
        changedCohorts.set(0, context.layout.getCohortCount());
    }

    void markChanged(int cohort) {
        changedCohorts.set(cohort);
    }

    /** Saves the events that have arrived. */
    void readChangedCohorts() {
        for (int cohort = changedCohorts.nextSetBit(0); cohort >= 0; cohort = changedCohorts.nextSetBit(cohort + 1)) {
            readCohort(cohort);
        }
        changedCohorts.clear();
    }

    /** Returns the evidence if there are enough events for a rollback. */
    Optional<Evidence> findEvidence() {
        long eventCount = record.getEventCountsCount() == 0
                ? 0
                : record.getEventCountsMap().values().stream()
                        .mapToLong(Long::longValue)
                        .sum();
        if (eventCount < spec.getCount()) {
            return Optional.empty();
        }
        Evidence.Builder evidence = Evidence.newBuilder()
                .setScope(Scope.getDefaultInstance())
                .setMetricId(spec.getMetric().getId())
                .setMetricName(spec.getMetric().getName())
                .setRule(Evidence.Rule.RULE_CRITICAL_EVENT)
                .setHarmProgress(1)
                .setCanary(Evidence.Arm.newBuilder().setEventCount(eventCount).setRawEventCount(eventCount))
                .addNotes("The rollout stops at " + spec.getCount() + " such event(s).");
        record.getEventCountsMap().entrySet().stream()
                .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
                .limit(EvidenceBuilder.MAX_WORST_COUNT)
                .forEach(entry -> evidence.addWorstCohorts(Evidence.Contribution.newBuilder()
                        .setScope(context.layout.describeScope(entry.getKey()))
                        .setEventCount(entry.getValue())));
        return Optional.of(evidence.build());
    }

    void restore(Set<String> changedKeys) {
        if (changedKeys.contains(key)) {
            record = context.records
                    .readRecord(key, CriticalEventsRecord.parser())
                    .orElseGet(CriticalEventsRecord::getDefaultInstance);
            changedCohorts.set(0, context.layout.getCohortCount());
        }
    }

    private void readCohort(int cohort) {
        ModelCounts candidate = context.observations.getCandidate(cohort);
        int metricId = spec.getMetric().getId();
        long readCount = record.getReadCountsOrDefault(cohort, 0);
        if (candidate.getTotalCount(metricId) <= readCount) {
            return;
        }
        // Counts by model outlive a rollout, so a retry finds those of the earlier attempt.
        StageState stage = context.stage;
        long eventCount = candidate.countEventsBetween(
                metricId,
                readCount,
                stage.getIndex() >= 0 ? stage.getRecord().getRolloutStartMillis() : Long.MAX_VALUE,
                stage.isPromoted() ? stage.getRecord().getPromotionMillis() : Long.MAX_VALUE);
        CriticalEventsRecord.Builder next = record.toBuilder().putReadCounts(cohort, candidate.getTotalCount(metricId));
        if (eventCount > 0) {
            next.putEventCounts(cohort, record.getEventCountsOrDefault(cohort, 0) + eventCount);
        }
        record = next.build();
        context.records.writeRecord(key, record);
    }
}
