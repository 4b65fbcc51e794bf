package dev.koru.gate.detector.late;

import dev.koru.count.LateBucket;
import dev.koru.gate.design.Layout;
import dev.koru.gate.detector.late.SiteBacklog.Part;
import dev.koru.gate.explanation.EvidenceBuilder;
import dev.koru.protocol.wire.Evidence;
import dev.koru.protocol.wire.MetricDefinition;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Describes the late events of one metric for operators. */
final class LateEvidence {
    private LateEvidence() {}

    /** {@code parts} are those of {@code scope} on the candidate, oldest first. */
    static Evidence.Builder describeParts(
            Layout layout, SiteBacklog backlog, int scope, MetricDefinition definition, List<Part> parts) {
        Evidence.Builder evidence = Evidence.newBuilder()
                .setRule(Evidence.Rule.RULE_LATE_HARM)
                .setScope(layout.describeScope(scope))
                .setMetricId(definition.getId())
                .setMetricName(definition.getName())
                .setHarmProgress(1);
        int metric = layout.findMetric(definition.getId());
        Evidence.Arm.Builder arm = evidence.getCanaryBuilder();
        Map<Integer, Evidence.Contribution.Builder> cohorts = new TreeMap<>();
        for (Part part : parts) {
            LateBucket bucket = part.bucket();
            long incidentCount = 0;
            long rawCount = 0;
            for (int entry = 0; entry < bucket.getEntryCount(); entry++) {
                if (bucket.getMetricId(entry) == definition.getId()) {
                    incidentCount += Math.max(1, backlog.countIncidents(part, entry));
                    rawCount += bucket.getRawCount(entry);
                }
            }
            if (rawCount > 0 && !evidence.hasOnsetMillis()) {
                evidence.setOnsetMillis(part.startMillis());
            }
            double expectedCount = metric < 0 ? 0 : backlog.getExpectedCount(part, metric);
            arm.setEventCount(arm.getEventCount() + incidentCount)
                    .setRawEventCount(arm.getRawEventCount() + rawCount)
                    .setWorkingSeconds(arm.getWorkingSeconds() + bucket.getWorkingSeconds())
                    .setExpectedCount(arm.getExpectedCount() + expectedCount);
            Evidence.Contribution.Builder cohort = cohorts.computeIfAbsent(
                    part.cohort(), index -> Evidence.Contribution.newBuilder().setScope(layout.describeScope(index)));
            cohort.setEventCount(cohort.getEventCount() + incidentCount)
                    .setExpectedCount(cohort.getExpectedCount() + expectedCount)
                    .setRatio(
                            cohort.getExpectedCount() > 0
                                    ? (double) cohort.getEventCount() / cohort.getExpectedCount()
                                    : 0);
        }
        if (arm.getExpectedCount() > 0) {
            evidence.setRatio((double) arm.getEventCount() / arm.getExpectedCount());
        }
        cohorts.values().stream()
                .filter(cohort -> cohort.getEventCount() > 0)
                .sorted(Comparator.comparingDouble(
                        cohort -> cohort.getExpectedCount() - (double) cohort.getEventCount()))
                .limit(EvidenceBuilder.MAX_WORST_COUNT)
                .forEach(evidence::addWorstCohorts);
        return evidence;
    }
}
